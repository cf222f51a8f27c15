# TA8: a node that could write no segment was never replaced if a small write succeeded

**Found by.** A model, as tester.

**Symptom.** Every write of at least 4 KiB in a node's store failed, and it kept its stripes (CORE-13).

**Cause.** A buffered test write of 4 bytes cleared the write error twice a second, which restarted `replace_node_after`.

**Fix.** The test writes and syncs a whole block with direct I/O, as a segment does.

**Test.** Case TA8.

**Cost and limits.** A fault that spares new files of one block still cleared the error (PA2).

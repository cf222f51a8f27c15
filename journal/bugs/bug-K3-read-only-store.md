# K3: A node whose store refused writes was never replaced

Found by a model, as tester of the core. One later crash blocked all submissions.

**Cause.** The error was only returned to the writer.

**Fix.** The node reports it until a test write succeeds, and counts as failed after `replace_node_after`. Reads open
segments read-only. A file system that hangs without an error is still not detected.

**Test.** `damaged_stores::node_that_cannot_write_its_store_is_replaced_until_it_can`.

A file system that hangs was fixed later as K3b: `tests/known_bugs/nodes/hung_file_system_keeps_stripes.py`.

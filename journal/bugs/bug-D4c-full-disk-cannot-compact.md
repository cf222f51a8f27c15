# D4c: A disk without a free block cannot compact its segments

Found by a model, when a new test of the upgrade failed in 15 of 16 runs. Release 0.3.1 alone fails 6 of 6.

**Cause.** The node learns which blobs are released, but a segment with one retained blob is freed only by copying that blob, and
another file has taken the reserved space too.

**Still open.** Punching holes over released records would need no free block. It was not tried.

**Test.** `tests/system/disks/test_upgrade.py::test_node_without_a_free_block_opens_and_deletes_what_is_released`.

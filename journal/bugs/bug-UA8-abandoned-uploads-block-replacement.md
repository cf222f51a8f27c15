# UA8: Abandoned submissions block the replacement of a dead node

**Found by.** A model, as tester.

**Promise.** CORE-13, and docs/runbooks.md: stalled submissions are evicted first.

**Symptom.** Three sites begin and upload nothing, and a node dies. All 49 moves begin, because the stripes fit, and none completes: the
nodes report no disk space for them. Without the begins, the replacement takes seconds.

**Cause.** A move's copies must leave free what pending submissions reserve (`crates/blobs/src/repair.rs`), but `update_node_space` in
`crates/server/src/controller/placement_space.rs` counts that space as spare. `find_shortage` in `disk_space.rs` ignores
`is_repair_blocked`, so nothing is evicted.

**Script.** `tests/known_bugs/nodes/abandoned_uploads_block_replacement.py`.

**Fix.** The leader evicts stalled submissions while a node that has reserved space for pending ones cannot copy a failed node's stripe.

**Cost.** Their sites begin again.

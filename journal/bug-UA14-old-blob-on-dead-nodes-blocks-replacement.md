# UA14: Old blobs that only dead nodes hold block their replacement and all rounds

**Found by.** A model, as tester.

**Promise.** CORE-13, CORE-15, OPS-17.

**Symptom.** One of five nodes misses a round, and is still repairing it after the next publication. Two others are then lost for good. The
latest version exports, but four moves never complete, even after `remove-node`, so submissions get 503. If the first node has missed no
round, the cluster recovers.

**Cause.** `is_absent_from_peers` in `crates/blobs/src/replica.rs` is false while any holder is down, even one that has failed or is being
removed. `scan_store` in `inventory.rs` therefore keeps a move incomplete for the chunks of a published round or the weights of an old
version. Without a majority no round publishes, so retention never releases them.

**Script.** `tests/known_bugs/nodes/old_blob_on_dead_nodes_blocks_replacement.py`.

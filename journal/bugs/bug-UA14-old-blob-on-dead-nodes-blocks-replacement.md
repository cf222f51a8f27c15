# UA14: Old blobs that only dead nodes hold block their replacement and all rounds

**Found by.** A model, as tester.

**Promise.** CORE-13, CORE-15, OPS-17.

**Symptom.** One of five nodes misses a round, and is still repairing it after the next publication. Two others are then lost for good. The
latest version exports, but four moves never complete, even after `remove-node`, so submissions get 503. If the first node has missed no
round, the cluster recovers.

**Cause.** `is_absent_from_peers` in `crates/blobs/src/replica.rs` is false while any holder is down, even one that has failed or is being
removed. `scan_store` in `inventory.rs` therefore keeps a move incomplete for the chunks of a published round or the weights of an old
version. Without a majority no round publishes, so retention never releases them.

**Fix.** A holder that is down, has failed and is being removed no longer prevents the verdict that an old blob is lost. Unpublished chunks
and the latest weights still never count as lost. A failure alone does not suffice: the node may return with the only copy of a pinned
version, and would delete it once its move had completed.

**Test.** `tests/known_bugs/nodes/old_blob_on_dead_nodes_blocks_replacement.py`.

**Cost.** The recovery needs the operator's `remove-node`.

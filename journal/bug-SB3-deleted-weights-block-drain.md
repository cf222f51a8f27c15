# SB3: Deleted weights are never reported as lost, and block a drain

**Found by.** A model, as tester.

**Symptom.** An old version's segments are deleted on every running replica. Every node stays `catching up`, a drain never ends, and the
status says only that the nodes are fetching weights. It names neither the versions nor the restart that ends this state (OPS-17).

**Cause.** The fix of ZC3. `ReadError::may_be_transient` (crates/store/src/segment.rs) holds for `NotFound` without a time limit, so the
blobs never count as absent. `revert_needs_one_replica_of_each_segment_and_deleted_weights_count_as_lost` checked that report on running
nodes, and now restarts them first.

**Test.** Case SB3, tests/known_bugs/nodes/deleted_weights_block_drain.py.

Open: not yet attempted.

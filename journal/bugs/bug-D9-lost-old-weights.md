# D9: Corrupt nodes were ready, and a lost old stripe blocked drains and rounds

Found by a model, as tester of disks and membership. Three restarts in turn lost a stripe of version 0, and a revert to
it stopped all rounds.

**Cause.** Recovery trusted footers, repair had no state for lost blobs, and a revert checked only retention.

**Fix.** A node is ready only after it has read its whole store. An old blob that every holder has lacked for 5 s is
reported, blocks nothing, and makes a revert fail. Cost: each start reads the whole store, which was not timed at full
size. The node serves sites meanwhile.

**Test.** `damaged_stores::restarted_node_is_ready_only_after_it_has_verified_and_repaired_its_store` and
`lost_weights_of_an_old_version_are_reported_and_block_nothing`.

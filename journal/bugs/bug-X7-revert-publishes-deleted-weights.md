# X7: A revert published deleted weights

Found by a model, as tester. A version's segments were deleted on every replica, and a revert to it succeeded.

**Cause.** A missing file counted as a transient error, and the revert relied on what the scrub had found.

**Fix.** Before a revert, the holders read the first and last block of the version's last record in each segment, through a new
peer method. A read of every record made reverts of a model with 24,576 stripes so slow that case O8 timed out. [X7b](bug-X7b-revert-publishes-corrupt-payload.md) covers damage within a payload.

**Test.** `damaged_stores::revert_needs_one_replica_of_each_segment_and_deleted_weights_count_as_lost`.

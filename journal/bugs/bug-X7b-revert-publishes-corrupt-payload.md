# X7b: A revert published weights that were corrupt on every replica

**Found by.** A model, in the review of documented limits.

**Symptom.** If no read or scrub had found the damage, the revert succeeded, and the latest version was unreadable (CORE-12).

**Cause.** The check before a revert read two blocks of each segment, and no payload.

**Fix.** Each replica first verifies the weights that differ from the latest version, for at most 2 s. [X7c](bug-X7c-revert-verifies-for-two-seconds.md) remains.

**Cost.** A revert takes up to 2 s longer.

**Test.** `damaged_stores::revert_needs_one_replica_with_an_intact_payload`.

# ZC1b: A revert counted a replica of an earlier release as having the weights

**Found by.** A model, in the review of documented limits.

**Symptom.** During an upgrade, a revert published a version whose segments were deleted on every replica (CORE-12).

**Cause.** Earlier releases refuse `shard/probe-blobs`, which counted as a confirmation.

**Fix.** The node fetches the changed weights from such a replica, for at most 2 s ([X7c](bug-X7c-revert-verifies-for-two-seconds.md)).
A node of an earlier release that receives the revert itself runs no check, which no later release can change.

**Cost.** During an upgrade, a revert transfers weights for up to 2 s.

**Test.** Case ZC1b.

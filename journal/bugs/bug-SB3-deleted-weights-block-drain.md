# SB3: Deleted weights blocked a drain, and the status did not say why

**Found by.** A model, as tester of the fix of [ZC3](bug-ZC3-drain-deletes-temporarily-absent-segments.md). No release had the bug.

**Symptom.** An old version's files were deleted on every running replica. The nodes stayed `catching up`, a drain never ended, and the
status named no version (OPS-17).

**Cause.** The status named only lost data, and an absent file counts as unreadable, because it may return.

**Fix.** A node also reports the old blobs that it can neither read nor fetch. The status names their versions, the nodes, and the
restart after which deleted files count as lost. The moves still wait, as ZC3 requires.

**Tests.** `damaged_stores::revert_needs_one_replica_of_each_segment_and_deleted_weights_count_as_lost`, and case SB3.

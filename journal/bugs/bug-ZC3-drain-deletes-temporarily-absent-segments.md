# ZC3: A drain deleted segments that were temporarily absent

**Found by.** A model, as tester.

**Symptom.** A pinned version was lost by a drain during which its segment files were in another directory (CORE-12, OPS-12).

**Cause.** The fix of X7 counted `NotFound` as a permanent loss, so the moves completed without the data.

**Fix.** `NotFound` is a read error like any other for a segment. The check before a revert does not depend on that.

**Cost.** Files that were deleted on every replica count as lost only after a restart. A file that is absent at a start is still unknown to that process.
[QA4b](bug-QA4b-absent-archive-file-counts-as-lost.md) covers archive files.

**Test.** `damaged_stores::moves_wait_for_segments_that_are_temporarily_absent`, and case ZC3. The test of X7 now restarts the nodes before it
expects the status to report the loss.

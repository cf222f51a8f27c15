# B10: A drain during read errors deleted a pinned version

Found by a model, as tester of the fixes for disk space. The moves completed without it, and the old nodes deleted their
copies.

**Cause.** The fix of D9 counted an unreadable record as lost.

**Fix.** A holder answers that it lacks a blob only if no I/O error can be hiding it.

**Test.** `damaged_stores::moves_wait_for_old_weights_that_are_unreadable_on_every_replica`.

# I4: an export failed below an unreadable directory

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** It exited with 1. The fix of G5 introduced it.

**Cause.** The parent was opened for an fsync.

**Fix.** A parent that cannot be read is not synced.

**Test.** tests/known_bugs: case I4.

# I1: the restore corrupted an `lru_cache`

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** A full cache returned another patient's value, 191 times the bound. The fix of DP8 introduced it.

**Cause.** Its internal dictionary was restored, but not its native list.

**Fix.** The traversal passes through a cache's values, and leaves its dictionary alone.

**Test.** tests/known_bugs: case I1.

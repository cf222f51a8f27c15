# TA6: the largest base version stopped nodes with overflow checks

**Found by.** A model, as tester.

**Symptom.** After a begin with `base_version` 2^64 - 1, a development build exited with a panic (API-10).

**Cause.** `UploadReport::is_undecided` added 1 to the unchecked base.

**Fix.** It compares the base with the version before the open round.

**Test.** Case TA6.

**Cost and limits.** None.

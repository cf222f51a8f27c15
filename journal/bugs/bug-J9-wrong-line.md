# J9: errors in the list of sites named the wrong line

**Found by.** A model, as tester of the operator's tools.

**Symptom.** As G8.

**Cause.** As G8.

**Fix.** As G8.

**Test.** tests/known_bugs: case J9.

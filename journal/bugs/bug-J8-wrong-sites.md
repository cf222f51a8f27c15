# J8: a comment or an unclosed quote gave wrong sites

**Found by.** A model, as tester of the operator's tools.

**Symptom.** As G6 and G7.

**Cause.** As G6 and G7.

**Fix.** As G6 and G7.

**Test.** tests/known_bugs: case J8.

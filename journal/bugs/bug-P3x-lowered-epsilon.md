# P3x: a slightly lower epsilon dropped a clinic to one expert

**Found by.** A model, as tester of the fixes of the private step.

**Symptom.** From epsilon 8 to 7.9, a clinic went from 19 experts to 1.

**Cause.** The change of the budget discarded the routing census.

**Fix.** As P1x.

**Test.** Case P3x of tests/known_bugs, and the test of P1x.

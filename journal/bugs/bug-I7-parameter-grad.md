# I7: `Parameter.grad` mixed patients

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 11 times the bound.

**Cause.** It was not restored.

**Fix.** Every pass starts without gradients.

**Test.** tests/known_bugs: case I7.

# I9: `requires_grad` mixed patients

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** One patient's pass made all later ones fail.

**Cause.** It was not restored.

**Fix.** It is restored with the values.

**Test.** tests/known_bugs: case I9.

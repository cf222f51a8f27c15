# I12: the globals of code imported inside a method mixed patients

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 132 times the bound.

**Cause.** Only a function's global names were followed.

**Fix.** Its import statements are followed too, to modules that are already loaded. One that is first imported during the passes is covered
only from the next call on.

**Test.** tests/known_bugs: case I12.

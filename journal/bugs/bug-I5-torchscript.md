# I5: TorchScript attributes mixed patients

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 132 times the bound.

**Cause.** They are native, so the garbage collector does not list them.

**Fix.** `_compat.list_script_attributes` lists them.

**Test.** tests/known_bugs: case I5.

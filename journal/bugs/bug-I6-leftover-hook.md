# I6: a failed pass's hook mixed patients

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 339 times the bound.

**Cause.** Hook registries were never restored, because transformers installs its hooks in a first pass.

**Fix.** They are restored, except for frameworks' hooks.

**Test.** tests/known_bugs: case I6.

# I8: any true entry with "hook" in its key survived the restore

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 335 times the bound.

**Cause.** The exception for transformers' flag matched a substring.

**Fix.** It matches that flag's name.

**Test.** tests/known_bugs: case I8.

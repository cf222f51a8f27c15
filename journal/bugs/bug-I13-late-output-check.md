# I13: `run` refused its output only after training

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** The study ran, and nothing was exported. The fix of G14 introduced it.

**Cause.** Only the export examined the directory.

**Fix.** `run` does so before it starts the sites.

**Test.** tests/known_bugs: case I13.

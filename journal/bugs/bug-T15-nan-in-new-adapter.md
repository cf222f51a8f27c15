# T15: one NaN in a new adapter stopped the site for good

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** Every later round was skipped.

**Cause.** The rollback covered only the factors that existed at the load.

**Fix.** A new adapter's A matrix is saved before its first step.

**Test.** tests/known_bugs: case T15.

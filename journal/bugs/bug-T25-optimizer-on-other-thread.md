# T25: an optimizer on another thread was never reset

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** After one NaN, every round was skipped.

**Cause.** Only the loop's thread was observed.

**Fix.** An optimizer of the model's parameters is observed on every thread.

**Test.** tests/known_bugs: case T25.

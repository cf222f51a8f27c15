# T27: the callback replaced a loss assigned to the Trainer

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** The site's loss ran in 0 of 8 steps.

**Cause.** The callback called the class's method.

**Fix.** It wraps the Trainer's current `compute_loss`, and puts it back afterwards.

**Test.** tests/known_bugs: case T27.

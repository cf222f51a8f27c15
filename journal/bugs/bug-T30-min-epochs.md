# T30: the callback overrode `min_epochs`

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** 8 steps ran instead of 24.

**Cause.** It set `max_epochs` to one pass.

**Fix.** That limit is at least `min_epochs`, and rises until `min_steps` is reached.

**Test.** tests/known_bugs: case T30.

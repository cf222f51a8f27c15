# T40: a large statistic ended the loop

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** `submit` raised instead of returning `skipped`. R11 is the same bug.

**Cause.** Statistics were checked against infinity.

**Fix.** They are checked against the cluster's limit.

**Test.** tests/known_bugs: case T40.

# I2: DDP's bucket rebuild was refused

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** After one backward pass before `Site`, the step failed. The fix of S8 introduced it.

**Cause.** The next forward pass broadcasts the buckets' order.

**Fix.** The rebuild runs before collectives are refused.

**Test.** tests/known_bugs: case I2.

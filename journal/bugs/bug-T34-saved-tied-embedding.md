# T34: `modules_to_save` on a tied embedding was published as the head too

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** The published loss was worse than the untrained one.

**Cause.** The copy was sent for the tied tensor, while the head kept the original.

**Fix.** `_check_adapted_tensors` refuses a model that still uses the original under another name.

**Test.** tests/known_bugs: case T34.

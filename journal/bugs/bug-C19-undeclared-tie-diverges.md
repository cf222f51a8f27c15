# C19: undeclared tie diverges

**Found by.** A model, as tester.

**Symptom.** Tensors that the model ties, and the layout does not, diverge under quantized uploads, which a slow link selects.

**Cause, by reading.** `python/moefed/torch/model/binding.py:125` only warns.

**Fix.** `Site` raises `ModelMismatchError` for an undeclared tie of trained tensors. A site of a running study must untie them in its
model, which is then the published one.

**Test.** `test_trained_tensors_that_only_the_model_ties_are_refused` in python/tests/test_binding.py, and case C19 of tests/known_bugs.

# T4: trained model false stale copy

**Found by.** A model, as tester.

**Symptom.** A site whose model object was trained before `Site` opened is refused as if it had restored an outdated copy.

**Cause, by reading.** python/moefed/torch/model/stale_copy.py:274-287 (`_find_initial_weights`) takes initial weights for random if their
cosine with the loaded ones is under 0.3, which is always true for a constant loaded tensor.

**Fix.** Anchors are now observed directly (S10). The test of signs runs only if an exact outdated copy is alive, and either the round has
changed it or the process has compiled code, which hides its use. It skips constant tensors.

**Test.** `test_model_and_optimizer_that_trained_before_the_site_opened_are_no_copy` in python/tests/test_outdated_copies.py, and case T4 of tests/known_bugs.

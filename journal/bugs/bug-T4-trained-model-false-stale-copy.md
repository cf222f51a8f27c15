# T4: trained model false stale copy

**Found by.** A model, as tester.

**Symptom.** A site whose model object was trained before `Site` opened is refused as if it had restored an outdated copy.

**Cause, by reading.** python/moefed/torch/model/stale_copy.py:274-287 (`_find_initial_weights`) takes initial weights for random if their
cosine with the loaded ones is under 0.3, which is always true for a constant loaded tensor.

**Fix.** The test of signs skips constant tensors, and anchors are also observed directly (S10). The first fix ran that test only
if the round had changed an outdated copy or run compiled code. That accepted real anchors
([ZA3](bug-ZA3-initial-weights-anchor-accepted.md)), and was undone. A trained model with near-zero initial weights is
[T4b](bug-T4b-evaluation-copy-false-stale-copy.md).

**Test.** Case T4 of tests/known_bugs. `test_model_and_optimizer_that_trained_before_the_site_opened_are_no_copy` belongs to T4b.

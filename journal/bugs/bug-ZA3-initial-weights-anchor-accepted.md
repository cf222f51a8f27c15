# ZA3: an anchor with the site's random initial weights is now accepted

**Found by.** A model, as tester of the fixes of the PyTorch loop.

- Promise: PY-12, CORE-08. Class: wrong answer. Regression of cbb666d; 14a18a2 refuses all five forms.
- Trigger: the anchor is copied before the loop and applied as `grad += fisher * (p - anchor)` (docs/python.md promises this refusal), `p.lerp_(anchor, 0.03)`, `grad.add_(p).sub_(anchor)`, `(p + c * anchor) / (1 + c)`, or as a loss with a bfloat16 anchor.
- Expected: `InvalidInputError`. Actual: accepted, and the published model moves about 60% of the way to random weights.
- Cause: `_find_initial_weights` (python/moefed/torch/model/stale_copy.py) returns early if all copies are unchanged or none was found, and `_derive_origin` (anchors.py) follows none of these forms.
- Script: initial_weights_anchor_accepted.py

**Fix.** `_find_initial_weights` tests every delta's signs against the initial weights again, without the early return. That
brought back the false refusal T4b.

**Test.** `test_anchor_of_random_initial_weights_is_refused_without_an_observed_difference`, and case ZA3 of tests/known_bugs.

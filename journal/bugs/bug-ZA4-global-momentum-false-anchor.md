# ZA4: global momentum (FedCM) is refused as an outdated anchor

**Found by.** A model, as tester of the fixes of the PyTorch loop.

- Promise: PY-12. Class: crash (false refusal). Regression of cbb666d.
- Trigger: `grad.add_(previous[name] - current[name], alpha=0.5)` in each step, with copies of the last two versions. It moves away from the previous version.
- Expected: accepted, as the same delta is if the difference precedes the first backward pass. Actual: `InvalidInputError` in round 2.
- Cause: `_observe_write` (python/moefed/torch/model/anchors.py:94) ignores the sign, and treats a constant clone as the parameter.
- Script: global_momentum_false_anchor.py

**Fix.** A copy of a parameter that is made before the round's first gradient, needs no gradient and has its own memory no longer
counts as that parameter. Its difference from an earlier version is therefore no anchor.

**Test.** `test_difference_between_two_versions_is_no_anchor`, and case ZA4 of tests/known_bugs.

# T23: disagreeing site false stale copy

**Found by.** A model, as tester.

**Symptom.** A site whose labels disagree with the others' is refused as an outdated copy, if its SGD is a class outside `torch.optim`.

**Cause, by reading.** python/moefed/torch/model/stale_copy.py:165,241.

**Fix.** That of [T10](bug-T10-revert-false-stale-copy.md).

**Test.** `test_training_that_opposes_the_last_merge_is_sent` in python/tests/test_outdated_copies.py, and case T23 of tests/known_bugs.

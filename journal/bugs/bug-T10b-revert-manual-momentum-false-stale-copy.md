# T10b: revert manual momentum false stale copy

**Found by.** A model, as tester.

**Symptom.** T10b: after a revert, a site that applies momentum manually is refused as an outdated copy, on every restart.

**Cause, by reading.** `has_only_descended` in `write_sources.py` accepts only changes against the gradient's sign, so `_find_reversal`
takes retraining for a return to a discarded version.

**Fix.** An element's change also counts as a descent if it continues that element's last change. The sign of a momentum or of Adam's update is
always one of the two. Manual weight decay, Nesterov momentum, and a velocity from an earlier round are still judged by the regression.

**Test.** `test_training_that_opposes_the_last_merge_is_sent` in python/tests/test_outdated_copies.py, and case T10b of tests/known_bugs.

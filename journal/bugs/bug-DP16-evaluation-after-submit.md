# DP16: an evaluation after `submit` cost every second round

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Passes of 0.1 s overran, and the site slept for a period.

**Cause.** It was given the release time that had just passed.

**Fix.** It gets a window of a third of a round.

**Test.** `test_evaluation_after_submit_leaves_most_of_the_next_round` in python/tests/test_private_release.py.

# DP14: a kill lost a charged report

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** After a kill during the wait in `submit`, the step was resumed and the metrics were not.

**Cause.** Only the round that computed a report sent it.

**Fix.** `iterate_rounds` sends the stored reports when it resumes the submissions.

**Test.** `test_restart_sends_the_report_that_was_charged` in python/tests/test_private_release.py.

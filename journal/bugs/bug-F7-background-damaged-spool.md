# F7: `submit_in_background` never replaced a damaged spool

**Found by.** A model, as tester of the site client.

**Symptom.** Every repetition raised `StorageError`.

**Cause.** Only `submit` encoded again, after the upload had failed.

**Fix.** A repeated input verifies its spool while it still has the deltas. Cost: one more read of the spool.

**Test.** `test_background_submission_replaces_a_damaged_spool` in python/tests/test_repeated_submissions.py.

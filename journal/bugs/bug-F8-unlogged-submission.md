# F8: a second submission was missing from the privacy log

**Found by.** A model, as tester of the site client.

**Symptom.** Other deltas with the same counts added no entry.

**Cause.** An entry did not identify its deltas, so it looked like a retry.

**Fix.** Entries have the optional fields `nonce` and `submission_id`. A large submission writes one line before its
early chunks and one with its id, which `site log` joins. Cost: one more fsync for those.

**Test.** `test_log_lists_each_input_that_left_with_its_own_verdict` in python/tests/test_repeated_submissions.py.

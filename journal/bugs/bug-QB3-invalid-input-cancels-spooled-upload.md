# QB3: invalid input cancels spooled upload

**Found by.** A model, as tester of the clients.

**Symptom.** After an input beyond `max_abs_delta` was rejected, `resume_submissions` skipped the valid spooled one. The fix of F20
introduced it.

**Cause.** An input became the latest one before the limit was checked.

**Fix.** A new input is checked first.

**Test.** `input_beyond_the_delta_limit_is_not_begun_and_does_not_replace_a_spooled_one`, and case QB3.

**Limits.** If the cluster is unavailable, or has lowered the limit since the site's last request, the input counts as valid until its
upload.

# QB8: log lists excessive input as sent

**Found by.** A model, as tester of the clients.

**Symptom.** `site log` listed an input beyond `max_abs_delta` as sent, and its manifest reached the cluster.

**Cause.** The log entry and the begin preceded the limit's check.

**Fix.** As for [QB3](bug-QB3-invalid-input-cancels-spooled-upload.md).

**Test.** `input_beyond_the_delta_limit_is_not_begun_and_does_not_replace_a_spooled_one`, and case QB8.

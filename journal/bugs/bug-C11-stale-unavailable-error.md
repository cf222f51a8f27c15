# C11: a second `submit` repeated a stale error

**Found by.** A model, as tester of small clinics.

**Symptom.** It raised `UnavailableError` at once, although the cluster was back.

**Cause.** An `Upload` kept its first error.

**Fix.** The next `wait` starts the upload again from the spool.

**Test.** `test_wait_after_an_outage_resumes_the_upload` in python/tests/test_repeated_submissions.py.

# F25: Python dropped a damaged spool without a message

**Found by.** A model, as tester of the site client.

**Symptom.** `resume_submissions` returned `[]` and logged nothing.

**Cause.** The extension installed no `tracing` subscriber.

**Fix.** Each site's threads queue their warnings, and a waiting call passes them to the `moefed` logger.

**Test.** `test_damaged_spool_that_cannot_be_resumed_is_logged` in python/tests/test_repeated_submissions.py.

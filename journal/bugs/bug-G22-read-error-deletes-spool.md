# G22: one I/O error deleted a complete spool

**Found by.** A model, as tester of the clients.

**Symptom.** After an EIO during an open, `resume_submissions` returned nothing.

**Cause.** Any error in opening or reading the chunks counted as damage.

**Fix.** Only a missing file, a truncation or a wrong hash does. Other errors fail the call and remove nothing.

**Test.** `test_error_in_opening_the_spool_deletes_nothing` in python/tests/test_repeated_submissions.py.

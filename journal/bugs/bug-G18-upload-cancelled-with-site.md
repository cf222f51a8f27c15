# G18: an upload ended with the last reference to its site

**Found by.** A model, as tester of the clients.

**Symptom.** `Site(...).submit_in_background(...).wait()` failed.

**Cause.** The task did not refer to the site, which owns the runtime.

**Fix.** It does, until it has its receipt.

**Test.** `test_upload_gives_every_thread_its_receipt_and_keeps_its_site_open` in
python/tests/test_repeated_submissions.py.

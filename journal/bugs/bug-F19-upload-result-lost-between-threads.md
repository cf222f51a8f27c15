# F19: an accepted upload raised an error in a second thread

**Found by.** A model, as tester of the site client.

**Symptom.** `wait` raised "the call ended without a result".

**Cause.** Only one caller received the result from the channel.

**Fix.** The call stores its result, and every waiter reads it.

**Test.** `test_upload_gives_every_thread_its_receipt_and_keeps_its_site_open` in
python/tests/test_repeated_submissions.py.

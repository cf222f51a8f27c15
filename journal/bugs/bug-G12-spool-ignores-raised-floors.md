# G12: a spool was sent after the floors were raised

**Found by.** A model, as tester of the clients.

**Symptom.** A one-record update, spooled under a `public` kit, was published under a `consortium` one.

**Cause.** Only `differential` mode kept a spool unsent.

**Fix.** The spool records its floors. Under higher ones it is only looked up, with a warning, until the deltas are
submitted again.

**Test.** `test_spool_is_not_resumed_under_higher_floors` in python/tests/test_repeated_submissions.py.

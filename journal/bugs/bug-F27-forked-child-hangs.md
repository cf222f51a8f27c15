# F27: a forked child's own site hung

**Found by.** A model, as tester of the site client.

**Symptom.** It never finished a sync if the parent was submitting at the fork.

**Cause.** The child inherited a semaphore whose permits belonged to the parent's threads.

**Fix.** A forked child does not use that semaphore.

**Test.** `test_child_that_is_forked_during_a_submission_can_use_its_own_site` in
python/tests/test_process_lifecycle.py.

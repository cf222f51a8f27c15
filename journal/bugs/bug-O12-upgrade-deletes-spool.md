# O12: an upgrade during a second study deleted the spool and the cache

**Found by.** A model, as tester of operations.

**Symptom.** A site of 0.2.0 lost both with its first command of 0.3.0. F21 is the same bug.

**Cause.** An absent `study` file meant the first study.

**Fix.** Without that file, the study follows from the stored versions, and the layout's hash confirms it.

**Test.** `test_state_directory_that_names_no_study_keeps_its_spool_and_cache` in python/tests/test_next_study.py.

# W12: a study that a 0.3.0 client had joined lost its spool

**Found by.** A model, as tester of the fixes of the site's client.

**Symptom.** With both releases on one state directory, a sync deleted the open round's spool, and repeating the
accepted input gave `duplicate`. The fix of F10 introduced it.

**Cause.** 0.3.0 updates `study` only. The previous study's incarnation id in `origin` then looked like a repeated
`cluster init`. A `next-origin` from before 0.3.0 joined deleted the spool too.

**Fix.** `origin` is ignored if `study` names another study. `next-origin` removes nothing if the files are already its own.

**Test.** `test_study_that_an_earlier_release_joined_keeps_its_spool_and_cache` in python/tests/test_next_study.py.

# RA2: lowered delta limit ends loop

**Found by.** A model, as tester.

**Symptom.** The operator lowers `max_abs_delta` while a site trains in its own PyTorch loop. If a delta exceeds the new limit, `submit` raises
`InvalidInputError`, which ends the script. The same change before the round gives `skipped`.

**Broken promise.** PY-08: an excessive delta gives `skipped`, and local tensors and adapters return to the round's start.

**Cause, by reading.** `ClusterSession._load_next_version` in python/moefed/torch/loop/session.py reads the limit once a round, but the nodes and the
native client apply a new one at once. `TrainingRound._start_upload` and `submit` skip a round only for `DivergenceError`.

**Test.** tests/known_bugs/review/lowered_delta_limit_ends_loop.py.

**Fix.** As for RA1. It covers `submit`, a background upload, and a spool that is resumed after a restart.

**Regression test.** `test_limit_that_is_lowered_during_a_round_ends_no_loop` in python/tests/test_long_study.py.

# R12: next round duration applied early

**Found by.** A model, as tester.

**Symptom.** OPS-20: the PyTorch loop applies a new `round_duration` to the open round, and so skips a round that has just opened.

**Cause, by reading.** the ledger uses the round's own `duration_ms`, but `crates/python/src/site.rs:193` and
`crates/client/src/budget.rs:88` pass the next round's setting to `python/moefed/torch/loop/session.py:101`. By reading, a shorter setting
cuts the open round's upload plan (`training_round.py:175`).

**Fix.** `GET /v1/round` has a new optional field, `duration_ms`, which the clients and `moefed run` use. With an older node they use the
setting, as before.

**Test.** `test_new_round_duration_applies_from_the_next_round` in python/tests/test_long_study.py, and case R12 of tests/known_bugs.

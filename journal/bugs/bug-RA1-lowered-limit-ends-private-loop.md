# RA1: lowered limit ends private loop

**Found by.** A model, as tester.

**Symptom.** The operator lowers `max_token_count` or `max_abs_delta` while a `differential` site is in its round. The site's loop ends with
`InvalidInputError`. The step is charged and logged, but never merged, and the site has no receipt. Every site above the new limit stops until
someone restarts it. The same change before the round only clamps the counts or deltas.

**Broken promise.** OPS-20 and docs/python.md: a count above `max_token_count` is sent as that limit, and an excessive delta ends no loop (PY-08).

**Cause, by reading.** `PrivateRound._spool_step` in python/moefed/torch/loop/private/round.py uses the limits from the round's start.
`Ledger::validate_manifest` and `register_submission` use the current settings, not those of the open round.

**Test.** tests/known_bugs/privacy/lowered_limit_ends_private_loop.py, also with `--delta`.

**Fix.** The ledger still applies a lower limit at once, so that it stops a faulty site. After an `InvalidInputError`, the loop reads the
current limits (python/moefed/torch/loop/lowered_limits.py). If one is lower than the input assumed, the upload returns the status
`skipped`, and the site trains again on the same base unless a later version is published. The private step stays charged, as after a
refusal: sending it again with lower counts would need a second release under one charge.

**Regression test.** `test_limit_that_is_lowered_during_a_round_ends_no_loop` in python/tests/test_long_study.py covers the shared code.

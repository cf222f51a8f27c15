# TB5: a skipped round leaves its NaN in the state that a script saves

- **Found by:** A model, as tester.
- **Promise:** PY-08: a NaN gives `skipped`; local tensors and adapters return to the round's start, and optimizers lose their state.
- **Symptom:** After `submit` returns `skipped`, and even after the loop has ended and the `Site` is closed, the local head is NaN. A script
  that saves it and restarts with `keep_local=True` has lost its head, and every later round is skipped although its data is clean.
- **Cause:** `_skip_round` (python/moefed/torch/loop/training_round.py) only sets `has_diverged`. The rollback is in
  `WorkingCopy.reset_model`, which runs at the next load.
- **Script:** tests/known_bugs/training/skipped_round_keeps_nan_in_local_state.py.

**Fix.** `submit` rolls the local tensors, adapters and optimizers back before it returns `skipped`.

**Test.** The script, and `test_diverged_round_is_skipped_and_leaves_no_trace` in python/tests/test_long_study.py.

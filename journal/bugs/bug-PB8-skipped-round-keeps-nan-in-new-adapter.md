# PB8: a skipped round leaves its NaN in an adapter that was added in that round

- **Found by:** a model, as tester.
- **Promise:** PY-08: after `skipped`, adapters return to the round's start.
- **Symptom:** A script adds a LoRA adapter inside the round. After `submit` returns `skipped` and the `Site` is closed, its B matrices have
  NaNs.
- **Cause:** `AdapterSet.restore_new_adapters` (python/moefed/torch/model/adapters.py) restores only A. Only the next load sets B to zero.
- **Script:** tests/known_bugs/training/skipped_round_keeps_nan_in_new_adapter.py.

**Fix.** Both factors are copied before the round's first step, and restored.

**Test.** The script.

**Cost.** A copy of the B matrices of the adapters that a round adds.

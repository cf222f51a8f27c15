# OB14: a skipped round with manual updates leaves a NaN in an adapter that it added

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PY-08: after a skipped round, adapters return to the round's start.
- **Symptom:** The next round raises `ModelMismatchError`: the adapter does not start at zero.
- **Cause:** `AdapterSet.record_start` (python/moefed/torch/model/adapters.py) runs only at an optimizer's first step of the round, so the
  initial factors are not stored.
- **Script:** tests/known_bugs/training/skipped_manual_update_keeps_nan_in_new_adapter.py.

**Open.** No fix was tried, for lack of time.

# OM5: a rollback with `load_state_dict(assign=True)` keeps the undone tokens and records (open)

- **Found by:** a model, as tester of OB10's fix. The code before that fix has it too.
- **Promise:** PRIV-15 and P8: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** The submission is accepted with 2,056 tokens instead of 8, and a delta of rank 4 is published.
- **Cause:** The sampler of `RollbackDetector` (python/moefed/torch/observe/rollbacks.py) keeps the replaced parameter objects.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/assigned_rollback_passes_floors.py.

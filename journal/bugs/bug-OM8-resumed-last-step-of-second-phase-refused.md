# OM8: a restarted round cannot submit the last checkpoint of a later phase (open)

- **Found by:** a model, as tester of OB11's fix. The code before that fix has it too.
- **Promise:** docs/python.md: a restarted run may restore a checkpoint of the same round.
- **Symptom:** The site is killed between its last step and `submit`. After the restart, `submit` raises `InvalidInputError`: "no expert has
  tokens".
- **Cause:** `RollbackDetector.find_checkpoint_sampler` (python/moefed/torch/observe/rollbacks.py) ignores the hashes of
  `_derive_restart_hash`.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/resumed_last_step_of_second_phase_is_refused.py.

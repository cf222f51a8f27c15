# OM9: a round that resumes in a later phase misses a rollback to a step before the restart (open)

- **Found by:** a model, as tester of OB11's fix. The code before that fix has it too.
- **Promise:** PRIV-15 and P8: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** The round trains its head and then the whole model, is killed, resumes, and finally restores its best checkpoint. It is
  accepted with 1,029 tokens instead of 2, and one patient is recovered with a cosine of 1.000000.
- **Cause:** `RollbackDetector._find_logged_counts` (python/moefed/torch/observe/rollbacks.py) does not look up
  `_derive_restart_hash(sample_hash)`. A checkpoint of the first phase has no such hash either.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/resumed_second_phase_rollback_passes_floors.py.

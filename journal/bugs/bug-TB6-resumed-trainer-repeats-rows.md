# TB6: after a resumed checkpoint, the next round repeats rows

- **Found by:** A model, as tester.
- **Promise:** PY-21: `DeadlineCallback` continues the pass from where the last round stopped.
- **Symptom:** A `Trainer` is killed after step 7 of 8, and resumes that checkpoint in the same round. That round and the next train 144
  distinct rows of 256, instead of all.
- **Cause:** `_PassSampler` (python/moefed/torch/loop/framework.py) counts only the batches of this process in `trained_row_count`, not
  those that `resume_from_checkpoint` skips.
- **Script:** tests/known_bugs/training/resumed_trainer_repeats_rows.py.

**Fix.** The callback adds the checkpoint's batches to the pass. Lightning had the same mistake, and also repeated those rows within the
resumed run; its pass now advances before the first batch.

**Test.** The script, and `test_lightning_resumes_a_checkpoint_after_its_rows` in python/tests/test_callbacks.py.

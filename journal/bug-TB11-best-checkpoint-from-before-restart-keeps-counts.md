# TB11: a best checkpoint from before a restart passes the floors with undone steps' records

- **Found by:** A model, as tester.
- **Promise:** P8: counts are the tokens that trained each expert. docs/floors.md: a delta of fewer than `min_records` records is withheld.
- **Symptom:** A site is killed, resumes the round from its last checkpoint, and ends by restoring its best one, which the killed process
  wrote. That delta of 4 patients and 8 tokens is published with 1,024 tokens. Without the kill it is withheld.
- **Cause:** `RollbackDetector._observe_change` (python/moefed/torch/observe/rollbacks.py) recognizes only this process's steps.
  `_synchronize_step_log` searches the step log only at a round's first sample, so the restore is taken for further training.
- **Script:** tests/known_bugs/training/best_checkpoint_from_before_restart_keeps_counts.py.

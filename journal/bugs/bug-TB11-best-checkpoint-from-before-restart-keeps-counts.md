# TB11: a best checkpoint from before a restart passes the floors with undone steps' records

- **Found by:** A model, as tester.
- **Promise:** P8: counts are the tokens that trained each expert. docs/floors.md: a delta of fewer than `min_records` records is withheld.
- **Symptom:** A site is killed, resumes the round from its last checkpoint, and ends by restoring its best one, which the killed process
  wrote. That delta of 4 patients and 8 tokens is published with 1,024 tokens. Without the kill it is withheld.
- **Cause:** `RollbackDetector._observe_change` (python/moefed/torch/observe/rollbacks.py) recognizes only this process's steps.
  `_synchronize_step_log` searches the step log only at a round's first sample, so the restore is taken for further training.
- **Script:** tests/known_bugs/training/best_checkpoint_from_before_restart_keeps_counts.py.

**Fix.** Every new sample is looked up in the step log, which now also has the base. A logged step with other token counts than the
present ones is a rollback, to its tokens and no records. With equal counts, deterministic training has repeated that step.

**Test.** The script, and `test_restarted_round_has_the_records_of_the_steps_in_its_delta` in python/tests/test_floors.py.

**Cost.** The log has no records, so such a checkpoint is carried even if enough records had trained it.

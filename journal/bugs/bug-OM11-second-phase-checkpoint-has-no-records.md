# OM11: a checkpoint from early in a later phase has none of that phase's records

- **Found by:** a model, as tester of OB10's fix, which caused it.
- **Promise:** PRIV-15: training is withheld only until 64 records have reached it.
- **Symptom:** A round trains the head for 200 steps and then the experts, and restores their eighth step. It is withheld with "0 of 64
  records", although 1,024 patients trained that checkpoint.
- **Cause:** `RollbackDetector` (python/moefed/torch/observe/rollbacks.py) keeps records at intervals of an eighth of the round's steps, so
  its last snapshot was from before the phase.
- **Fix:** The intervals begin again at one step in each of the first 64 later phases, as after a rollback.
- **Cost:** Each such phase keeps as many snapshots as a round of its length. Their memory was not measured.
- **Test:** `test_early_step_of_a_second_phase_has_its_records_after_a_long_first` in python/tests/test_rollbacks.py.
- **Script:** tests/known_bugs/training/best_checkpoint_of_second_phase_has_no_records.py.

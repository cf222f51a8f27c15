# OB4: a `consortium` site charges a private step after the study has finished

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: a pass that no round would accept is withheld.
- **Symptom:** `moefed study finish` runs during `train_patients`. The step is charged, and refused as `study_finished`.
- **Cause:** The fix of TE1 tested only the base's age. The test of `final_version` was in `OverrunTracker`, which only `differential` mode has.
- **Fix:** `is_base_stale` (python/moefed/torch/loop/private/release.py), which both call, includes that test.
- **Test:** Case OB4.
- **Cost:** None.

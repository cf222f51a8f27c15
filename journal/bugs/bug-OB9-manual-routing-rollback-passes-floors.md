# OB9: with manual routing, a rollback keeps the undone tokens and records

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-15 and docs/floors.md: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** A script restores the base after 512 patients, and trains on 4. The submission is accepted with 1,032 tokens instead of 8.
- **Cause:** `UsageMeter.add_pass` (python/moefed/torch/observe/updates.py) counts a manual pass at once. The weights are then not sampled
  before the step, or the sample is not taken for an assignment.
- **Script:** tests/known_bugs/training/manual_routing_rollback_passes_floors.py.
- **Fix:** The weights are sampled before a step that follows a manual pass. The comparison leaves out the tokens since the last sample,
  and adds them again afterwards.
- **Cost:** One more sample in each step. The fix caused OM1, OM2 and OM2b, and extended OM3. OM1b remains.
- **Tests:** the script, and the tests of manual routing in python/tests/test_rollbacks.py.

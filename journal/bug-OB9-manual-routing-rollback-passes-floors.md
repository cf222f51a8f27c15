# OB9: with manual routing, a rollback keeps the undone tokens and records

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-15 and docs/floors.md: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** A script restores the base after 512 patients, and trains on 4. The submission is accepted with 1,032 tokens instead of 8.
- **Cause:** `UsageMeter.add_pass` (python/moefed/torch/observe/updates.py) counts a manual pass at once. The weights are then not sampled
  before the step, or the sample is not taken for an assignment.
- **Script:** tests/known_bugs/training/manual_routing_rollback_passes_floors.py.

**Open.** No fix was tried, for lack of time. Sampling in `record_routing` would read FSDP's gathered parameters, once for each layer. The
alternative is to defer manual passes until the step.

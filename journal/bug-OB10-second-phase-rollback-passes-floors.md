# OB10: a rollback in a phase that trains other parameters is not detected

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-15 and docs/floors.md: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** A round trains the head, and then only the experts and the gate. That phase is rolled back and continues with 4 patients.
  The submission is accepted with 2,056 tokens instead of 8.
- **Cause:** `RollbackDetector._create_sampler` (python/moefed/torch/observe/rollbacks.py) samples only the parameters that are trainable at
  the round's first step.
- **Script:** tests/known_bugs/training/second_phase_rollback_passes_floors.py.

**Open.** No fix was tried, for lack of time. Sampling every parameter is no fix: a frozen weight average changes in each step, and would
hide a rollback of the trained parameters alone. Each phase needs its own sampler.

# OB10: a rollback in a phase that trains other parameters is not detected

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-15 and docs/floors.md: if the weights return to those of an earlier step, so do the counts.
- **Symptom:** A round trains the head, and then only the experts and the gate. That phase is rolled back and continues with 4 patients.
  The submission is accepted with 2,056 tokens instead of 8.
- **Cause:** `RollbackDetector._create_sampler` (python/moefed/torch/observe/rollbacks.py) samples only the parameters that are trainable at
  the round's first step.
- **Script:** tests/known_bugs/training/second_phase_rollback_passes_floors.py.
- **Fix:** Parameters that become trainable get their own sampler (python/moefed/torch/observe/phases.py). A step's hash includes such a
  sample only if it differs from its first one, so earlier steps keep their hashes. A return of the first phase's parameters alone is still
  a rollback. Sampling every parameter would be no fix: a frozen weight average changes in each step, and would hide a rollback.
- **Cost:** One more sample for each phase, before and after each step.
- **Not covered:** A parameter object that replaces another of the same name is not sampled. A table that was frozen at the first step
  has no history of its own, so its words return only with the rest of its phase.
- **Tests:** the script, and the tests of second phases in python/tests/test_rollbacks.py.

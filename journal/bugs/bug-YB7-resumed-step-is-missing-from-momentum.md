# YB7: a resumed step is missing from the momentum

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: `train_patients` takes one step with momentum.
- **Symptom:** A process is killed between `train_patients` and its release time, which is most of a round. The restart sends that step, but
  the next has 1.00 times its norm instead of 1.36.
- **Cause:** `start_upload` in python/moefed/torch/loop/private/round.py writes the momentum after the release time, not when the step is
  spooled and charged.
- **Script:** tests/known_bugs/privacy/resumed_step_is_missing_from_momentum.py.
- **Fix:** The momentum is written directly after the charge.
- **Test:** Case YB7. Its second process now trains until round 2, because a fast restart repeats round 1 since the fix of XB14.
- **Cost and limit:** The write counts against the time for the passes. A kill during it still loses the momentum: a write before the charge
  could let an uncharged gradient leave in a later step.

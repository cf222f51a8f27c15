# XB5: a restart discards the momentum of private steps

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: `train_patients` takes one step with momentum.
- **Symptom:** After a restart, step 4 has 1.00 times the norm of step 1, instead of 1.87. By the rule's formula, a site that runs one
  process for each round moves 39% as far in a campaign, for the same budget.
- **Cause:** `UpdateRule` in python/moefed/torch/loop/private/update.py keeps the velocities only in memory.
- **Script:** tests/known_bugs/privacy/restart_discards_momentum.py.

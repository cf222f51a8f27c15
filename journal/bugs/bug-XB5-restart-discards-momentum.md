# XB5: a restart discards the momentum of private steps

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: `train_patients` takes one step with momentum.
- **Symptom:** After a restart, step 4 has 1.00 times the norm of step 1, instead of 1.87. By the rule's formula, a site that runs one
  process for each round moves 39% as far in a campaign, for the same budget.
- **Cause:** `UpdateRule` in python/moefed/torch/loop/private/update.py keeps the velocities only in memory.
- **Script:** tests/known_bugs/privacy/restart_discards_momentum.py.
- **Fix:** Once a charged step's upload has begun, the site writes its momentum to `momentum-1.npz`. A later step of the same campaign
  reads it after a restart.
- **Test:** Case XB5, and `test_damaged_momentum_file_is_ignored`.
- **Cost and limit:** One write of the step's tensors in each round, which `submit_in_background` waits for. After a crash between a
  step and its upload, the next step uses the momentum of the step before.

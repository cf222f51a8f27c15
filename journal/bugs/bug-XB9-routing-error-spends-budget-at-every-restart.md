# XB9: the error for an ignored reservation is charged without a limit

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: a charged error spends budget, so a site refuses the call after three failures of the training.
- **Symptom:** A model that does not call its router's module raises `ModelMismatchError` once the site has a reservation. Six of six
  restarts were charged a step each, and nothing was sent.
- **Cause:** `_check_reserved_routing` in python/moefed/torch/loop/private/round.py charges its error, but `_handle_failures` records only
  `FailedPassesError`.
- **Script:** tests/known_bugs/privacy/routing_error_spends_budget_at_every_restart.py.
- **Fix:** That error counts as a charged failure of `train_patients`.
- **Test:** Case XB9.
- **Cost:** None.

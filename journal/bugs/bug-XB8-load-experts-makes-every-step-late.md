# XB8: the private step ignores the time that `load_experts` took

- **Found by:** A model, as tester.
- **Promise:** PRIV-03 and PY-17; docs/private-training.md: the step sends as many experts as the link carries.
- **Symptom:** After `load_experts`, 5.2 s of a 12 s round are left, and the step plans an upload of 5.4 s. The passes of two patients
  overrun the release time, and the step is deferred.
- **Cause:** `_extend_working_set` in python/moefed/torch/loop/training_round.py updates its own window, but not that of `PrivateRound`,
  which `_plan_upload` in python/moefed/torch/loop/private/round.py uses.
- **Script:** tests/known_bugs/privacy/load_experts_makes_every_step_late.py.
- **Fix:** A `load_experts` before the round's first pass restarts the private window.
- **Test:** Case XB8.
- **Cost:** Such a step sends fewer experts.

# XB7: a reservation for another site ends a private loop on a slow downlink

- **Found by:** A model, as tester.
- **Promise:** PY-25; docs/rare-experts.md: another site omits the reserved experts, and sends nothing if all its tokens went there.
- **Symptom:** The operator reserves the two experts that a site uses for another site. `train_patients` raises `InvalidInputError: every
  expert of the working set is in excluded_experts`. The history is not updated, so the next version has the same working set. A restart on
  the same version continues.
- **Cause:** `select_outside_experts` in python/moefed/torch/loop/working_set.py fills the working set with recently used experts, although
  they are excluded. `take_step` in python/moefed/torch/loop/private/round.py treats that as the caller's error.
- **Script:** tests/known_bugs/privacy/reserved_working_set_ends_private_loop.py.
- **Fix:** A differential site downloads its most used sendable expert first. If reservations still leave it none, the step is withheld
  without a charge.
- **Test:** Case XB7.
- **Cost:** That expert can displace an excluded one from the working set.

# PD6: an early restart defers a charged step if other work precedes `submit` (open)

- **Found by:** A model, as tester. It is a regression of the fix of XB14, which that of PB2 does not cover.
- **Promise:** docs/private-training.md, Restarts: after an early restart, the upload keeps its time.
- **Symptom:** A script works for 70% of the round between `train_patients` and `submit`. It is killed after the charge, and restarts
  after 30% of the round. Its step waits for a period, with a warning about the patients' passes, and is `deferred`. With the Python
  code of commit 47c48929 it is `accepted`.
- **Cause:** `ClusterSession._can_repeat_round` (python/moefed/torch/loop/session.py) reserves only the elapsed time for the repetition,
  and the held step is not sent before the script reaches `submit`.
- **Script:** tests/known_bugs/privacy/early_restart_defers_step_before_other_work.py.
- **Open:** XB14's fix stays, because that bug was a leak and this step is merged one round later. No fix was implemented. A site that was
  killed during its passes also reaches `submit` too late, so sending only the held step earlier would reopen XB14. Both uploads would have
  to start without `submit`: in another thread, or in `train_patients`, which would move the script's work into the next round.

# PD6: an early restart defers a charged step if other work precedes `submit`

- **Found by:** A model, as tester. It is a regression of the fix of XB14, which that of PB2 does not cover.
- **Promise:** docs/private-training.md, Restarts: after an early restart, the upload keeps its time.
- **Symptom:** A script works for 70% of the round between `train_patients` and `submit`. It is killed after the charge, and restarts
  after 30% of the round. Its step waits for a period, with a warning about the patients' passes, and is `deferred`. With the Python
  code of commit 47c48929 it is `accepted`.
- **Cause:** `ClusterSession._can_repeat_round` (python/moefed/torch/loop/session.py) reserves only the elapsed time for the repetition,
  and the held step is not sent before the script reaches `submit`.
- **Script:** tests/known_bugs/privacy/early_restart_defers_step_before_other_work.py.
- **Closed, not fixed:** No step is charged before its release time any more, and the promise is gone ([private-round.md](../private-round.md)).
  A restarted script is one that starts late, and is deferred if its work does not fit the rest of the round.

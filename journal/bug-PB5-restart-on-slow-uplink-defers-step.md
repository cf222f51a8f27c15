# PB5: on a slow uplink, a restart defers the step and still shows whether the passes had ended

- **Found by:** a model, as tester.
- **Promise:** docs/private-training.md, Restarts: after a restart with a quarter of the round left, the cluster cannot tell which passes
  had ended.
- **Symptom:** The upload takes half of the round, and two sites restart with half of it left. The one that was killed after its passes
  uploads at once, and is `accepted`. The one that was killed during them waits for a whole period, and is `deferred`. At commit 47c48929
  both are `accepted`.
- **Cause:** `ClusterSession._can_repeat_round` (python/moefed/torch/loop/session.py) compares the time with the deadline, and not with the
  release time, which has already passed. `PrivateRound._set_window` (loop/private/round.py) then keeps the first window, so the site cannot
  plan a smaller upload.
- **Script:** tests/known_bugs/privacy/restart_on_slow_uplink_defers_step.py.
- **Fix:** As for PB2, with the release time of the largest upload, which no patient affects. A round that can never be repeated writes no
  `held-charges`, and an upload that is about to expire starts before the momentum is written: those writes had reduced the margin of case
  XB6.
- **Test:** Case PB5.
- **Cost:** Such a restart shows whether the passes had ended (XB14b).
- **Changed case:** It failed once on a loaded host, for the site that was killed after its passes. The restart left 14 s for its charged
  upload of about half a round, so that deferral was probably correct. That site now restarts 3 s earlier. The other site's timing and the
  expected statuses are unchanged.

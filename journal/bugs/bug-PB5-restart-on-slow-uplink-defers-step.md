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
- **Test:** Case PB5, and `test_restart_on_slow_uplink_meets_the_deadline` in python/tests/test_private_release.py.
- **Cost:** Such a restart shows whether the passes had ended (XB14b).
- **Changed case:** It failed once on a busy host, for the site that was killed after its passes. A trace showed two errors of the case:
  - That site's charged upload of four experts takes 13.8 s, and the restart leaves 15 s. Opening the `Site` took 0.9 s on a busy host,
    and the upload started 0.03 s later. A slightly slower start is therefore deferred, correctly.
  - The test of the uplink takes 5.3 s. If under 21.5 s of the round then remained, the sites planned one expert, and the
    case passed without its trigger. Without a third site, two steps that wait for a second period of the empty round are accepted too.

  Restarting that site 3 s earlier was less strict, and raced the first process's exit. Both restart at half of the round again. The first
  processes now run in a paused round, so they always plan four experts, and a third site closes the round. The case allows a deferral only
  if `iterate_rounds` sent the charged step before any round, or if the repeated passes ended in the round's last quarter. Both occurred on
  overloaded cores. The new test has the same proportions on a simulated clock, and allows no deferral. It fails without the fix, with a
  sleep of 2.5% of the round before the charged upload, and with a plan for twice the window.

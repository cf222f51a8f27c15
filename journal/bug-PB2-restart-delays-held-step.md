# PB2: after a restart, a charged step waits for the loading of the patients, and shows its duration

- **Found by:** a model, as tester.
- **Promise:** docs/private-training.md, Restarts: the upload keeps its time, and the cluster cannot tell which passes had ended.
- **Symptom:** A script loads its patients for 60% of the round, is killed after the charge, and restarts at once. Its step is sent 0.1 s
  after the second loading ends, in the next round, and is `deferred`. Nothing warns that this time depends on the patients. Commit 47c48929
  gets `accepted`. By the code, the charged step is lost in a study's last round and with `max_staleness` 0.
- **Cause:** The held step is sent only when the script reaches `submit`. `PrivateRound._wait_for_release`
  (python/moefed/torch/loop/private/round.py) then sets `overrun_seconds` to 0 for a result of an earlier process, so it neither warns nor
  waits for a later period, as a site whose passes had not ended does.
- **Script:** tests/known_bugs/privacy/restart_delays_held_step_by_loading_time.py.

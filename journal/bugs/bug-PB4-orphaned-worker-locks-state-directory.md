# PB4: the worker of a terminated script locks the state directory until the release time

- **Found by:** a model, as tester.
- **Promise:** PY-09 and docs/private-training.md: after a signal, a script does not wait, and the next `iterate_rounds` sends its metrics.
- **Symptom:** SIGTERM ends the single-threaded parent of a `torch.multiprocessing.spawn` worker that has an open `Site` and charged
  metrics. The worker keeps running, and a restart fails with `state directory ... is in use by another process`. At commit 47c48929 the
  worker exits.
- **Cause:** torch sends the worker SIGINT, catches its `KeyboardInterrupt` and returns. `find_exit_exception`
  (python/moefed/torch/loop/private/exits.py) takes that return of `Process.run` for a normal end, although the parent is dead.
- **Script:** tests/known_bugs/privacy/orphaned_worker_locks_state_directory.py.
- **Fix:** The frame of the worker's own function decides, which also covers Ctrl-C with a parent that is still running.
- **Test:** Case PB4.
- **Cost:** It depends on the name of torch's `_wrap`.

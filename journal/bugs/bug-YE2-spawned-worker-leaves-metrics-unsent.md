# YE2: a spawned worker with an open `Site` leaves charged metrics unsent

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: a script that leaves its `Site` open sends the metrics, unless it calls `sys.exit`.
- **Symptom:** A worker of `torch.multiprocessing.spawn` evaluates, leaves the loop and returns. It is charged, logs a warning and sends
  nothing. A regression of the fix of YB1, and another trigger of XD1b.
- **Cause:** `multiprocessing` calls `sys.exit`, so `find_exit_exception` in python/moefed/torch/loop/private/exits.py finds no return.
- **Script:** tests/known_bugs/privacy/spawned_worker_leaves_metrics_unsent.py.
- **Fix:** In a worker, the frame of `Process.run` decides whether the script returned. A forked worker, which runs no `atexit` handler and
  lost its metrics without a warning, sends them from a finalizer of `multiprocessing`, unless it still has a non-daemon thread.
- **Test:** Case YE2, and `worker` and `worker-error` in python/tests/test_exit_after_evaluation.py.
- **Cost:** Such a worker ends only after the release time.

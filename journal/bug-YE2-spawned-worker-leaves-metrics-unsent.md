# YE2: a spawned worker with an open `Site` leaves charged metrics unsent

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: a script that leaves its `Site` open sends the metrics, unless it calls `sys.exit`.
- **Symptom:** A worker of `torch.multiprocessing.spawn` evaluates, leaves the loop and returns. It is charged, logs a warning and sends
  nothing. A regression of the fix of YB1, and another trigger of XD1b.
- **Cause:** `multiprocessing` calls `sys.exit`, so `find_exit_exception` in python/moefed/torch/loop/private/exits.py finds no return.
- **Script:** tests/known_bugs/privacy/spawned_worker_leaves_metrics_unsent.py.

# YB1: a failed or terminated script waits for the release time

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: after an error or a signal, the next `iterate_rounds` sends the metrics.
- **Symptom:** A script without `with` evaluates, and then calls `sys.exit(1)`, or its SIGTERM handler does. The process does not exit, and
  holds the state directory until the release time, up to a round later. Before the fix of XD1 it exited at once.
- **Cause:** `_send_reports_at_exit` in python/moefed/torch/loop/site.py reads `sys.last_value`, which Python does not set for `SystemExit`,
  so every such exit counts as normal.
- **Script:** tests/known_bugs/privacy/failed_exit_waits_for_release_time.py.
- **Fix:** The `atexit` handler sends the metrics only if the main thread's outermost frame ended with a return instruction.
- **Test:** Case YB1, and `unclosed-failure` and `unclosed-signal` in python/tests/test_exit_after_evaluation.py.
- **Cost:** XD1b: `sys.exit(0)` with an open `Site` also leaves the metrics to the next `iterate_rounds`, with a warning.
- **Changed case:** With nine cases on three busy cores, the interpreter's shutdown took over 15 s, although the site did not wait. The
  timeout now excludes the process's run queue delay, which is about zero on an idle host.

# XD1b: `sys.exit(0)` with an open `Site` leaves charged metrics unsent

- **Found by:** A model, while fixing YB1.
- **Symptom:** A `differential` script evaluates, and calls `sys.exit(0)` before the release time without closing its `Site`. It logs a
  warning, and only the next `iterate_rounds` sends the metrics.
- **Cause:** Python discards a `SystemExit` before the `atexit` handlers run, so they cannot distinguish status 0 from a failure.
- **Fix:** While a `differential` `Site` is open, a wrapper of `sys.exit` records its exception, which the `atexit` handler reads if it was
  not caught. Sending after every `SystemExit` had delayed failed and terminated scripts by up to a round (YB1).
- **Test:** `unclosed-exit`, `unclosed-exit-failure` and `unclosed-caught-exit` in python/tests/test_exit_after_evaluation.py.
- **Cost and limit:** `sys.exit` is replaced in the whole process. An exit that bypasses the wrapper is XD1c.

# XD1b: `sys.exit(0)` with an open `Site` leaves charged metrics unsent

- **Found by:** A model, while fixing YB1.
- **Symptom:** A `differential` script evaluates, and calls `sys.exit(0)` before the release time without closing its `Site`. It logs a
  warning, and only the next `iterate_rounds` sends the metrics.
- **Cause:** Python discards a `SystemExit` before the `atexit` handlers run, so they cannot distinguish status 0 from a failure.
- **Tried:** Sending after every `SystemExit` delayed failed and terminated scripts by up to a round (YB1). Replacing `sys.exit` was
  rejected without a trial: it changes the whole process, and misses `raise SystemExit` and `sys.exit(main())`.
- **Test:** `test_open_site_sends_charged_metrics_after_exit_status_zero`, which is expected to fail.

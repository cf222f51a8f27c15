# XD1c: `raise SystemExit(0)` with an open `Site` leaves charged metrics unsent

- **Found by:** A model, while fixing XD1b.
- **Symptom:** A `differential` script evaluates, leaves its `Site` open, and ends with `raise SystemExit(0)` or `sys.exit(main())`. It logs
  a warning, and only the next `iterate_rounds` sends the metrics.
- **Cause:** Neither calls the wrapper of `sys.exit`: the second reads that attribute before `main` opens the `Site`.
- **Tried:** The wrapper of XD1b. Python 3.11 reports a raised exception only to a trace function, which would slow the whole script and
  displace debuggers, so that was not tried.
- **Test:** `test_open_site_sends_charged_metrics_after_exit_status_zero`, which is expected to fail.

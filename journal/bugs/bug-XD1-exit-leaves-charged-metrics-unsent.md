# XD1: a normal exit leaves charged metrics unsent

**Found by.** A model, as tester, as a lead.

**Symptom.** A `differential` script calls `sys.exit(0)` after `evaluate_patients`. The patients are charged and `site log` lists the
metrics, but the cluster has none, and nothing is logged. The same held for a `Site` that stays open, one in a generator that is
closed, and one inside an `except` block.

**Cause.** Only `close` sent them, and only if no exception of any kind was being handled.

**Fix.** `close` also sends them after a `SystemExit` of status 0 and a `GeneratorExit`, and ignores an exception that precedes the
`Site`. An `atexit` handler does so for an open `Site`. An error, or an exit from a signal handler, logs a warning instead. A forked
child does neither.

**Test.** python/tests/test_exit_after_evaluation.py.

**Cost.** Those exits wait for the release time, which is up to one round. An `atexit` handler cannot see a `SystemExit`, so a script
that leaves its `Site` open waits after every `sys.exit`.

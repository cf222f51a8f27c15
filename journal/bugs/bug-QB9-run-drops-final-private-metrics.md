# QB9: `moefed run` stopped differential sites before they sent the last metrics

**Found by.** A model, as tester of the clients.

**Symptom.** With the defaults, the patients were charged, the run succeeded, and the last version was no candidate for `--best-metric`.

**Cause.** `Site.evaluate_patients` holds its report for half a round, which is longer than the default `--exit-timeout`.

**Fix.** With a differential site, the timeout is one round longer, and starts again at each witnessed charge.

**Test.** python/tests/test_private_run.py.

**Cost.** Such a run waits one round longer for a site that hangs.

# UB8: early stopping drops the charged metrics of the last version

**Found by.** A model, as tester.

**Broken promise.** PRIV-08, PRIV-11, and docs/private-training.md: `evaluate_patients` reports and returns the noisy means.

**Symptom.** The script leaves `iterate_rounds` with `break` once the loss that `evaluate_patients` returned is low enough, and
closes the `Site` normally. The patients are charged and `site log` lists the metrics as sent, but `moefed metrics` has none, so
that version is no candidate for `best_metric`. No warning is logged.

**Cause.** A charged report is sent by `submit`, or by `finish_round` after the `yield` of `iterate_rounds` in
python/moefed/torch/loop/site.py. A `break` skips both, and `Site.close` sends nothing. Only a later `iterate_rounds` would resume
it, within four versions.

**Fix.** `Site.close` sends the last round's charged report at its release time. During the handling of an exception it still returns at
once, and the next `iterate_rounds` sends the report.

**Cost.** Such a `close` waits for up to one round.

**Test.** `test_close_sends_the_charged_report_at_its_release_time` in python/tests/test_private_release.py, and
tests/known_bugs/privacy/early_stop_drops_charged_metrics.py; `--control` omits the trigger.

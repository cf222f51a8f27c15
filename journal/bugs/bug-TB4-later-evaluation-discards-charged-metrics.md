# TB4: a later evaluation discards charged metrics that are not yet sent

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: after a `break`, closing the `Site` sends the metrics, or else the next `iterate_rounds` does.
- **Symptom:** A script evaluates after `submit`, leaves the loop with `break`, and calls `load_latest` and `Site.evaluate_patients`. The
  cluster never receives the charged metrics of the round's version, and nothing warns.
- **Cause:** `Site.evaluate_patients` (python/moefed/torch/loop/site.py) sends neither `_last_private_round`'s report nor those of an
  earlier process. The budget file keeps only the reports of the version that was evaluated last, so the new charge replaces them.
- **Script:** tests/known_bugs/privacy/later_evaluation_discards_charged_metrics.py.
- **Fix:** `Site.evaluate_patients` first sends the charged metrics of any other version, those of an open round at their release time.
- **Test:** Case TB4, and `test_evaluation_of_a_newer_version_first_sends_the_earlier_report` in python/tests/test_private_release.py.
- **Cost:** The call can wait for two release times.

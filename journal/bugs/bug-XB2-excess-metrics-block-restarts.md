# XB2: a charged report above the limit of metrics ends every later loop

- **Found by:** A model, as tester.
- **Promise:** PY-04: after `InvalidInputError`, the caller corrects the input and nothing was submitted. PY-09: a restarted script
  continues.
- **Symptom:** Two `evaluate_patients` calls of 40 metrics each are both charged and return means. `submit` raises `the site has 80 metrics
  for this version`. Every later `iterate_rounds` raises the same, also in a script without evaluations, until other sites have published
  four versions. The report is in `patient-budgets`, which must not be deleted.
- **Cause:** `charge_report` in crates/client/src/site/private_release.rs checks the limit for one call, and the ledger for the version.
  `_resume_reports` in python/moefed/torch/loop/session.py sends the stored reports at every start, and propagates the refusal.
- **Script:** tests/known_bugs/privacy/excess_metrics_block_restarts.py.
- **Fix:** The check before the charge counts all names of the version. A charged report that the cluster finds invalid, such as one
  that an earlier release stored, is skipped with a warning.
- **Test:** Case XB2, `test_evaluation_beyond_the_metric_limit_of_its_version_is_not_charged` and
  `test_charged_report_that_the_cluster_refuses_does_not_end_the_loop`.
- **Cost:** None.

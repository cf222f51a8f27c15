# J1: a backup's best version disagrees with its metrics

- **Found by:** A model, as tester of the operator's tools.
- **Symptom:** A report during the download was restored, but not the best version that it selected.
- **Cause:** Open metrics were read after the weights, and the best version before them.
- **Fix:** `GET /v1/backup` returns the open metrics from the same state.
- **Test:** `backup_has_the_metrics_that_selected_its_best_version_and_no_later_report` (simulated nodes).

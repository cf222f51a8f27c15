# QC4: a renewal read an unrelated `cluster.toml`

- **Found by:** A model, as tester.
- **Symptom:** `renew-certificates` refused a directory of release 0.3.0 because of a file that never provisioned it.
- **Cause:** Without a recorded path, any `cluster.toml` counted as the description.
- **Fix:** It counts only if it has the name and the peer address of a provisioned node.
- **Test:** `renewal_without_a_recorded_description_path_ignores_an_unrelated_description` (end to end), and case QC4.

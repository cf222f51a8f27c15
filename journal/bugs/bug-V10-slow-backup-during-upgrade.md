# V10: a slow backup fails beside a node of 0.1.0

- **Found by:** A model, as tester of recovery.
- **Symptom:** Exit 3, "no retained version contains the weights blob".
- **Cause:** Feature level 1 has no holds.
- **Fix:** At that level the backup pins its version, and unpins it afterwards unless someone else has pinned it too.
- **Test:** `upgrade::backups::backup_outlasts_retention_in_a_cluster_without_holds` (end to end).
- **Cost and limits:** Two more actions in the log. A killed backup leaves its pin.

# O21: `backup repair` cannot copy back recent metrics

- **Found by:** A model, as tester of operations.
- **Symptom:** "Still lost: metrics-0", although the backup had those values. The next backup dropped them.
- **Cause:** Open metrics were saved in format 1 and archived in format 2, and records are matched by hash.
- **Fix:** Both use one encoder. For existing backups, a repair also tries the other format.
- **Test:** `lost_metrics_are_kept_and_repaired_from_a_backup_in_which_they_were_still_open` (simulated nodes).

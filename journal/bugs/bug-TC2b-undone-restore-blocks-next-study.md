# TC2b: an undone restore makes `study start` refuse the old cluster's backups

- **Found by:** A model, as tester. It is the remainder of TC2.
- **Promise:** docs/study.md: the next study starts from the last backup of a finished one.
- **Symptom:** The old disks return after a restore, and the study is finished there. `study start` refuses its last backup.
- **Cause:** `find_backup_defect` in crates/client/src/admin/study.rs took the undone restore's higher version for a later one.
- **Fix:** It ignores the versions of the same study's undone restores, if the backup's incarnation answered last and the backup is newer
  than the last copy of their logs. The new study skips those versions as in OE2.
- **Test:** Case TC2b. Case TC2c checks that an older backup, a missing revocation and an undone study are still refused.
- **Cost and limits:** The cluster's count of each site's charges is the old cluster's, as it was with the earlier remedy of restoring that
  backup. The sites' own budgets are unchanged. The backup's age compares a node's clock with the operator's.

# VA4: a backup by 0.2.0 reopens a finished study that was reverted

- **Found by:** A model, as tester.
- **Promise:** OPS-07; docs/backup.md: a finished study stays finished after a restore. docs/study.md: reverts still work after `study
  finish`.
- **Symptom:** A 0.3.0 cluster finishes its study and then publishes a revert. After the restore of a backup by release 0.2.0, submissions
  are accepted. Without the revert, they are refused.
- **Cause:** `is_finished_at` in crates/client/src/admin/restore.rs requires that the version of `FinishStudy` equals the backup's. A later
  revert raises the backup's version, as does, by reading, a later restore.
- **Script:** tests/known_bugs/operations/backup_by_second_release_reopens_reverted_study.py.
- **Fix:** `FinishStudy` counts at any version from the backup's latest restore up to the backup's version.
- **Test:** Case VA4.
- **Limits:** A `FinishStudy` before that restore is VA4b.

# VA4b: a backup by 0.2.0 reopens a study that was finished before an earlier restore

- **Found by:** A model, as the remainder of VA4.
- **Promise:** OPS-07, docs/backup.md: a finished study stays finished after a restore.
- **Symptom:** A finished study is restored, and release 0.2.0 backs it up. After the restore of that backup, submissions are accepted.
- **Cause:** `is_finished_at` in crates/client/src/admin/restore.rs ignores a `FinishStudy` from before the backup's latest restore.
- **Fix:** In a backup by 0.2.0 it also counts if only restores and reverts have published versions since.
- **Test:** Case VA4b.
- **Cost:** A study that an earlier release's restore had reopened by mistake, and that has had no round since, is finished again.

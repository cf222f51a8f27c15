# RC5: an earlier release writes a backup that verifies but cannot be restored

- **Found by:** A model, as tester.
- **Symptom:** A machine that still has 0.2.0, such as that of a nightly job, backs up a next study. It reports success, and so does this
  release's `backup verify`, but the restore exits with 2: "archive_keys does not match". A backup of a first study restores, but
  without the sites' privacy modes and charge counts. docs/upgrading.md says to upgrade the operator's `moefed`, and nothing enforces it.
- **Promise:** OPS-01, OPS-03 and OPS-05: a verified backup is complete and can be restored.
- **Cause:** `get_backup` in crates/server/src/api/backup.rs ignores the caller's feature level, and 0.2.0 drops the fields that it does not
  know, such as `first_version` and `site_privacy`. `BackupIndex::is_consistent` does not check the keys against the versions.
- **Fix:** `GET /v1/backup` refuses a caller below the cluster's feature level, before it makes a finished study read-only. Level 3
  suffices: 0.3.0 drops only the other searches' best versions, the searches' first versions and the known nodes, which it never saved, and
  a refusal would stop its scheduled backups. A caller without the level's header is served if
  the settings have a field that 0.1.0 rejects. An existing backup by 0.2.0 gets its `first_version` from its keys, and is restored; the
  privacy records that it dropped cannot be recovered (RC5b). UD3 recovers the study's end.
- **Test:** tests/known_bugs/operations/earlier_release_writes_unrestorable_backup.py, with 0.2.0.
  Also `backup_is_refused_to_a_client_below_feature_level_3`,
  `backup_by_release_0_3_at_feature_level_4_is_restored_with_its_privacy_records` and `backup_of_a_next_study_by_release_0_2_is_restored`.

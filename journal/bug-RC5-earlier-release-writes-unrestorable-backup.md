# RC5: an earlier release writes a backup that verifies but cannot be restored

- **Found by:** A model, as tester.
- **Symptom:** A machine that still has 0.2.0, such as that of a nightly job, backs up a next study. It reports success, and so does this
  release's `backup verify`, but the restore exits with 2: "archive_keys does not match". A backup of a first study restores, but
  without the sites' privacy modes and charge counts. docs/upgrading.md says to upgrade the operator's `moefed`, and nothing enforces it.
- **Promise:** OPS-01, OPS-03 and OPS-05: a verified backup is complete and can be restored.
- **Cause:** `get_backup` in crates/server/src/api/backup.rs ignores the caller's feature level, and 0.2.0 drops the fields that it does not
  know, such as `first_version` and `site_privacy`. `BackupIndex::is_consistent` does not check the keys against the versions.
- **Test:** tests/known_bugs/operations/earlier_release_writes_unrestorable_backup.py, with 0.2.0.

Open: not yet attempted.

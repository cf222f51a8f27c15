# RC2: a lost pinned version prevents backups

- **Found by:** A model, as tester.
- **Symptom:** One stripe of an old, pinned version is damaged on every replica. Unless a previous backup has that version, every
  `backup create` exits with 4 after its timeout, so the intact latest version and the receipts have no backup. The error names no version.
- **Promise:** OPS-01. CHANGELOG.md: "A lost old version is named in the status, and blocks nothing."
- **Cause:** `save_versions` in crates/client/src/admin/backup/creation.rs omits an old version only for `released`. A lost stripe gives
  `unavailable`. The same happens with a best version, which only `--best-metric off` releases.
- **Fix:** The status has `lost_versions`. If the download of an old version fails and the status lists it, the backup omits it, and
  `create`, `verify` and `restore` name it. That costs each such backup one timeout. A version that the previous backup has is still copied.
- **Test:** tests/known_bugs/operations/lost_pinned_version_prevents_backups.py.

# UC5: after `restore --version`, sites keep `accepted` for the discarded open round

- **Found by:** A model, as tester.
- **Promise:** OPS-09 and BR-13; docs/backup.md: for a submission that was acknowledged into a later round, `site submit` and `site
  receipts` answer `stale_base`.
- **Symptom:** Version 1 is the highest ever published, and a site is acknowledged into the open round 2. After `backup restore --version
  2`, the model lacks its delta, but `site receipts` and a repeated `site submit` still answer `accepted`, round 2.
- **Cause:** `apply_restores` in crates/client/src/site/restores.rs refuses only rounds with `backup_version < round < version`. Unpublished
  rounds reach the highest version plus 2 (one closing, one open), so they can be at or above `version`. The receipt's `base_version <
  version` would identify them. Sites of 0.2.0 and 0.3.0 need the node's check in crates/server/src/api/restore.rs to leave a margin.
- **Script:** tests/known_bugs/operations/restore_with_next_version_keeps_discarded_receipt.py.
- **Fix:** A receipt counts as discarded if its base precedes the restored version and its round follows the backup's version.
- **Test:** Case UC5.
- **Cost and limits:** Sites of 0.2.0 and 0.3.0 keep the earlier rule, so with them `--version` must be at least 3 above the last published
  version. The node does not know that version, and enforces no margin.

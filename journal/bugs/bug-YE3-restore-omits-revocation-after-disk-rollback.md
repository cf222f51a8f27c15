# YE3: a restore omits a revocation that followed a rollback of the disks

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded account changes.
- **Symptom:** The disks are rolled back to a snapshot that lacks one of the backup's actions. The operator revokes a site and restores that
  backup, in one directory. The site is active and syncs, and the output does not name the revocation. Release 0.3.0 repeats it.
- **Cause:** `list_later_actions` in crates/client/src/admin/history.rs counts every index below the backup's `action_count` as saved, but
  the rolled-back ledger uses those indexes again.
- **Script:** tests/known_bugs/operations/restore_omits_revocation_after_disk_rollback.py.
- **Fix:** An action of the backup's incarnation counts as saved only if the backup has its id or its hash. Its index decides only if the
  backup has a damaged or lost record of an action. The selection is in crates/client/src/admin/later_actions.rs.
- **Test:** Case YE3, and the model test of YE4.
- **Limit:** If the backup's record at the reused index is lost without a hash, the action still counts as saved.

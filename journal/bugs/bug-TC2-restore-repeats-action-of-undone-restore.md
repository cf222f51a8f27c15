# TC2: a restore repeats the actions of an undone restore after later ones

- **Found by:** A model, as tester.
- **Promise:** OPS-07, SEC-05: a restore keeps the backup's revocations, and repeats only later actions.
- **Symptom:** The operator restores a backup and rotates a site's token, then returns to the old disks and revokes that site. The restore
  of a later backup repeats the rotation, so the revoked site is active and submits. `study start` refuses every backup of the old cluster.
- **Cause:** `list_later_actions` and `find_version_since` in crates/client/src/admin/history.rs order the logs by their incarnations'
  versions, although `completed_at_ms` shows that the lower incarnation ran after the higher one. By reading, `list_accounts` does so too.
- **Script:** tests/known_bugs/operations/restore_repeats_action_of_undone_restore.py.
- **Fix:** That of YE4: the return of a known incarnation begins an epoch, so its later actions follow those of the undone restore.
- **Test:** Case TC2, and the model test of YE4.
- **Remainder:** The refusal by `study start` is TC2b.

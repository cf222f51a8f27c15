# YD1: a later action makes the restore omit a rolled-back revocation or suspension

- **Found by:** A model, as tester. It is a regression of the fix of XC7.
- **Promise:** OPS-07, docs/backup.md: the restore repeats the recorded account changes, including those that a disk rollback removed.
- **Symptom:** The operator revokes one site and suspends another. The nodes' disks are rolled back. The operator suspends the first site,
  rotates the second's token and restores. The first is only suspended, and the second is active. Before the fix of XC7, both kept their states.
- **Cause:** `has_same_subject` in crates/client/src/admin/history.rs lets any state change or rotation supersede any other of that account.
  `save_rolled_back_actions` in recording.rs also overwrites the directory's own entries with `is_rolled_back`, so the rule applies to them.
- **Script:** tests/known_bugs/operations/unrelated_action_supersedes_rolled_back_action.py.
- **Fix:** That of XC7b. Also, a later suspension or resumption supersedes a rolled-back revocation only if a rolled-back rotation had ended it.
- **Test:** Case YD1.

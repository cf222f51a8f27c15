# XC7b: a later state change makes the restore omit a rolled-back token rotation

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded account changes.
- **Symptom:** A rollback of the nodes' disks removes another directory's token rotation. The operator suspends and resumes that account,
  and restores a backup. The replaced token is valid, and the new one is not.
- **Cause:** `has_same_subject` in crates/client/src/admin/history.rs, from the fix of XC7, treats an account's token and state as one subject.
- **Fix:** A rotation shares its subject only with a rotation or a revocation of that account.
- **Test:** Case XC7b.

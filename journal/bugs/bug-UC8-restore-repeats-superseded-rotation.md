# UC8: a restore applies an interrupted rotation that its repetition had replaced

- **Found by:** A model, as tester.
- **Promise:** OPS-05 and OPS-07; docs/backup.md: sites keep their tokens, and an action without a response applies only if no command has
  reached the cluster since.
- **Symptom:** `rotate-token` stalls and is interrupted. The operator repeats it and creates a backup within its `--timeout`, and runs no
  later command. The restore reinstates the invalidated first token, and the current kit is refused.
- **Cause:** `is_resolved_by_copy` in crates/client/src/admin/history.rs needs a copy after the entry's deadline. `select_repeated_actions`
  in restore.rs passes only the actions after the backup to `select_effective_actions`, which therefore misses the confirmed action that
  supersedes the entry.
- **Script:** tests/known_bugs/operations/restore_repeats_superseded_rotation.py.
- **Fix:** The restore selects the effective actions from the whole history, and then keeps those that follow the backup.
- **Test:** Case UC8.

# YE4: after a second rollback of the disks, a restore undoes a revocation

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded account changes.
- **Symptom:** A rollback removes a token rotation, and a second one returns to an older snapshot. The operator revokes that account and
  restores. The rotation is repeated after the revocation, and the account is active. Release 0.3.0 keeps it revoked.
- **Cause:** `is_superseded_after_rollback` in crates/client/src/admin/history.rs searches from the rotation's `min_action_index`, which
  the second rollback does not lower.
- **Script:** tests/known_bugs/operations/second_disk_rollback_undoes_revocation.py.

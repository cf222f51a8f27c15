# YE4: after a second rollback of the disks, a restore undoes a revocation

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded account changes.
- **Symptom:** A rollback removes a token rotation, and a second one returns to an older snapshot. The operator revokes that account and
  restores. The rotation is repeated after the revocation, and the account is active. Release 0.3.0 keeps it revoked.
- **Cause:** `is_superseded_after_rollback` in crates/client/src/admin/history.rs searches from the rotation's `min_action_index`, which
  the second rollback does not lower.
- **Script:** tests/known_bugs/operations/second_disk_rollback_undoes_revocation.py.
- **Fix:** Rolled-back actions are no longer repeated last. The history counts epochs, and begins one whenever positions may repeat: the
  log has diverged from its copy, another known incarnation answers, or an acknowledged action is not in the copy. Actions are ordered by
  epoch, and then by position. A restore omits an action only if the backup contains a later one that replaces its effect. One atomic
  write moves the rolled-back actions aside within the log's copy.
- **Test:** Case YE4. crates/client/tests/simulated/operator_history.rs runs seeded series of actions of two directories, failed copies,
  backups, rollbacks to any earlier snapshot and restores of any backup on a real node. A model applies the actions in the order of their
  acknowledgements, and each restore must give its revocations, tokens and settings.
- **Cost:** Each update of the history reads all of its files.
- **Limits:** Another directory's action that is first copied after a rollback counts as newer than the rolled-back ones. Such a rotation
  ends a revocation only if its timestamp is later too. Timestamps also order the actions that only a backup has.

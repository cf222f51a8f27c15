# XC7: `moefed status` after a rollback of the disks makes the restore forget a revocation

- **Found by:** A model, as tester.
- **Promise:** OPS-07, docs/backup.md: the restore applies the actions that the directory has copied. docs/guarantees.md prescribes a
  restore after a majority of the disks is rolled back, and every runbook begins with `moefed status`.
- **Symptom:** Another directory revokes a site, and `moefed status` copies that action. The nodes are then started from earlier disk
  snapshots. The operator runs `moefed status` and restores. The site is active again, and the output claims to know all actions until that
  last status.
- **Cause:** `update_history` in crates/client/src/admin/recording.rs calls `remove_log` when the cluster's log lacks the copy's last
  action. That is meant for a cluster that an earlier release created again, but it also deletes the only record of the actions that a
  rolled-back ledger of the same incarnation has lost. The copy does not store `incarnation_id`, which would distinguish the two.
- **Script:** tests/known_bugs/operations/status_after_disk_rollback_forgets_revocation.py.
- **Fix:** The copy stores `incarnation_id`. If the cluster has the same id or shares an earlier action, each action that it has lost becomes
  an entry of the history before the copy is replaced. A later action on the same subject supersedes that entry.
- **Cost and limits:** `study start` refuses a backup that lacks such an action. Nodes before 0.3.1 report no id, so with them the cluster
  must share an action with the copy.
- **Test:** Case XC7.

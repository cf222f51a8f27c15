# YE1: a ready node refuses all clients after an undone restore

- **Found by:** A model, as tester.
- **Promise:** CORE-12: a node with an empty disk catches up and serves. OPS-30: the status names affected nodes.
- **Symptom:** A member moves a disk from two restores ago aside. The operator undoes the second restore, and deletes that member's
  `ledger` and `store`. It joins and is ready, and the status has no problem, but it refuses every client. A regression of the fix of XE2.
- **Cause:** `check_client_restore` in crates/server/src/fencing.rs applies `min-restored-version`. Readiness and the status ignore it.
- **Script:** tests/known_bugs/operations/ready_node_refuses_clients_after_undone_restore.py.
- **Fix:** A notice lists the restored cluster's other voters, and the member stores them with the version. While it avoids an
  incarnation, it asks them for theirs once a second. If most are in the avoided one, the restored cluster has no majority left, and
  the member joins and serves with them. This also covers an emptied member that had rejected that incarnation (SG1). A node that
  refuses all clients is no longer ready, and the status gives its reason.
- **Test:** Case YE1, and in crates/server/tests/simulated/fencing.rs `member_that_refuses_clients_is_not_ready` and
  `emptied_member_serves_the_old_cluster_only_once_most_other_voters_have_returned_to_it`.
- **Cost and limits:** A new field in the notice and in the probe, which earlier releases ignore. If those voters are stopped instead,
  see [SG1b](bug-SG1b-emptied-node-after-abandoned-restore.md).

# YE1: a ready node refuses all clients after an undone restore

- **Found by:** A model, as tester.
- **Promise:** CORE-12: a node with an empty disk catches up and serves. OPS-30: the status names affected nodes.
- **Symptom:** A member moves a disk from two restores ago aside. The operator undoes the second restore, and deletes that member's
  `ledger` and `store`. It joins and is ready, and the status has no problem, but it refuses every client. A regression of the fix of XE2.
- **Cause:** `check_client_restore` in crates/server/src/fencing.rs applies `min-restored-version`. Readiness and the status ignore it.
- **Script:** tests/known_bugs/operations/ready_node_refuses_clients_after_undone_restore.py.
- **Fixed in part:** A node that refuses all clients is no longer ready, and the status gives its reason
  (`member_that_refuses_clients_is_not_ready`). The script reports the bug if its wait for readiness times out or if
  the sync fails.
- **Attempt:** The member followed the old cluster once most voters of the restore were in it. That list of voters becomes outdated, and
  the member then accepted a submission that was lost (PD4). It was undone, since this bug loses nothing.

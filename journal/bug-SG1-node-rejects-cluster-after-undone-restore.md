# SG1: after an undone restore, a node with an empty ledger rejects its own cluster

**Found by** a tester (a model).

**Symptom.** A member moves its old data to `superseded-ID/` after a restore. The operator undoes the restore by returning every node to
its old data, and rounds continue. When that node later starts without a ledger, as in the runbook of MoefedLedgerDiverged, it stays
down until `rejected-incarnations` is deleted. The status names that file. Release 0.3.0 rejoins. A regression of the fix of SE1.

**Broken promise.** CORE-12: a node with an empty or corrupt disk catches up. The documents do not describe the undoing of a restore.

**Cause.** Nothing removes an id from the file of `record_rejected_incarnation` in `fencing.rs`, not even a start with a ledger of that id.

**Script.** tests/known_bugs/operations/node_rejects_cluster_after_undone_restore.py

Open: there was no time to try a fix.

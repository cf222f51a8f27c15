# SG1: after an undone restore, a node with an empty ledger rejects its own cluster

**Found by** a tester (a model).

**Symptom.** A member moves its old data to `superseded-ID/` after a restore. The operator undoes the restore by returning every node to
its old data, and rounds continue. When that node later starts without a ledger, as in the runbook of MoefedLedgerDiverged, it stays
down until `rejected-incarnations` is deleted. The status names that file. Release 0.3.0 rejoins. A regression of the fix of SE1.

**Broken promise.** CORE-12: a node with an empty or corrupt disk catches up. The documents do not describe the undoing of a restore.

**Cause.** Nothing removes an id from the file of `record_rejected_incarnation` in `fencing.rs`, not even a start with a ledger of that id.

**Fix.** At its start, before it receives notices, a node removes its ledger's own incarnation from the file, unless it has the marker
`ledger/replaced`. The file only ever bound a node without a ledger, so no node serves that did not before (N1). If the restored cluster
still runs, its next notice records the id again, even before the node has applied its log (SE1).

**Test.** Case SG1. `member_whose_old_ledger_was_moved_back_rejects_the_former_majority_after_the_next_notice` checks that SE1 stays fixed.

**Cost and limits.** One write at that start. For a member that is emptied instead of receiving its old ledger, see
[YE1](bug-YE1-ready-node-refuses-clients-after-undone-restore.md).

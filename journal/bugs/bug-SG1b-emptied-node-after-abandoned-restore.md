# SG1b: an emptied node avoids the old cluster after a restore onto other machines is abandoned (open)

**Found by.** A model, as the remainder of SG1 and YE1.

**Symptom.** A node belongs to both clusters, and has moved its old disk aside. The operator stops the restored cluster's other voters,
starts the old nodes, and deletes only this node's `ledger` and `store`. It stays down or refuses clients, and the status names the file.

**Why no fix is safe.** The node has the same files and receives the same messages as one that is cut off from a restored cluster that
still runs, where serving breaks P4 (SE1). Its `node.toml` is no evidence, because a machine can return with its old one. Only the operator
knows, and says so by emptying the whole data directory.

**Test.** `emptied_member_rejoins_the_old_cluster_after_the_other_restored_voters_are_stopped` in
crates/server/tests/simulated/fencing.rs, expected to fail.

# TA5: a running node that received no ledger entry was never replaced

**Found by.** A model, as tester.

**Symptom.** A node that received only small packets answered heartbeats, stored nothing, and kept its stripes and its vote (CORE-13).

**Cause.** A process reports that it is catching up only until it has done so once.

**Fix.** A node is also failed if, for `replace_node_after`, each of its reports is behind the leader and shows no newly applied entry.
It returns when it applies one.

**Test.** Case TA5.

**Cost and limits.** The time counts only while the node is behind, and a new leader counts from zero.

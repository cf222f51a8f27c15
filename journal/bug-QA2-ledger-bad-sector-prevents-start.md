# QA2: An unreadable log segment prevented a node's start

**Found by.** A model, as tester.

**Symptom.** After a power loss, one bad sector kept a node, and with it the ledger, down (CORE-12, CORE-16).

**Cause.** Only a checksum failure started a new generation.

**Fix.** A read error that lasts 3 s does so too, once a majority of the voters report that they have the ledger. Without that condition, a
transient error on a majority would lose committed entries. The node asks them as one with an empty directory would.

**Cost.** Without such a majority the node exits after 30 s instead of at once. SIGTERM ends that wait.

**Tests.** `damaged_stores::node_with_an_unreadable_log_recovers_from_its_peers`, `read_errors::a_majority_with_unreadable_logs_keeps_them`,
and case QA2.

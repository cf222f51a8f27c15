# QA2: An unreadable log segment prevented a node's start

**Found by.** A model, as tester.

**Symptom.** After a power loss, one bad sector kept a node, and with it the ledger, down (CORE-12, CORE-16).

**Cause.** Only a checksum failure started a new generation.

**Fix.** A read error that lasts 3 s does so too, once a leader has committed an entry without this node. The node asks its peers as
one with an empty directory would.

**What remains.** After a power loss no leader exists without this node, so the ledger waits for
`moefed cluster resume --no-disk-was-restored`. Replacing the log unaided can lose acknowledged entries: see
[SB1](bug-SB1-transient-read-error-discards-last-copy.md).

**Cost.** Without such a leader the node exits after 30 s instead of at once. SIGTERM ends that wait.

**Tests.** `damaged_stores::node_with_an_unreadable_log_recovers_from_its_peers`, `read_errors::a_majority_with_unreadable_logs_keeps_them`,
and case QA2, which is expected to fail.

**Narrowed** to a reboot of the other voters' machines. After a restart of their processes they resume on their [boot records](../boot-records.md).

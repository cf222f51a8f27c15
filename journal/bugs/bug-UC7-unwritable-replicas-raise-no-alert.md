# UC7: two replicas that cannot write do not raise MoefedStripesWithoutMajority

- **Found by:** A model, as tester.
- **Promise:** OPS-32; docs/runbooks.md: that alert means that two replicas are down or cannot write.
- **Symptom:** With two read-only stores, every submission gets 503 and the status cites that runbook, but `moefed_stripes_without_majority`
  is 0 on all nodes. Only the warning MoefedNodeNotReady follows, after 15 minutes. Likewise, `moefed_archive_lost_records` stays 0 after a
  restore that skipped damaged records.
- **Cause:** `list_cluster_gauges` in crates/server/src/metrics.rs counts only `view.down_nodes`; the fix of QA9 changed only problems.rs.
  The archive's gauge omits `Ledger::get_lost_records`.
- **Script:** tests/known_bugs/nodes/unwritable_replicas_raise_no_alert.py.
- **Fix:** The leader's heartbeats list the nodes that cannot write, and the gauge counts them like nodes that are down. The archive's gauge
  includes the skipped records that the status names.
- **Test:** Case UC7, and case UL3 for the archive's gauge.
- **Cost:** Heartbeats gain `unwritable_nodes`, which earlier releases ignore.

# XC5: MoefedStripesWithoutMajority does not fire without a quorum

- **Found by:** A model, as tester.
- **Promise:** OPS-32: each alert fires on its stated condition.
- **Symptom:** Two of three nodes are down. The status reports that no stripe has a majority, but `moefed_stripes_without_majority` is 0. In
  a cluster of three nodes, stopped nodes therefore never raise this alert.
- **Cause:** `list_cluster_gauges` in crates/server/src/metrics.rs reads `down_nodes` from the leader's view, which
  crates/server/src/cluster_view.rs discards when no heartbeat renews it.
- **Script:** tests/known_bugs/operations/lost_quorum_hides_stripe_alert.py.
- **Fix:** A node without a quorum probes the others at each scrape. The alert ignores that node's value while another has a quorum, because
  a node that is cut off counts all others as down. deploy/alerts-test.yml checks that rule.
- **Cost:** Such a scrape takes up to 1.2 s longer. With the earlier deploy/alerts.yml, one node that is cut off raises the alert.
- **Test:** Case XC5.

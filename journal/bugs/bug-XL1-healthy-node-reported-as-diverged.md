# XL1: a healthy node is reported as diverged

- **Found by** the test `diverged_node_stops_raises_the_alarm_and_starts_only_without_its_ledger`, when another fix changed its schedule.
- **Symptom.** Beside a diverged node, `moefed_diverged_nodes` was briefly not 1. The status lists the same set of nodes.
- **Cause.** A healthy node reported a new digest before the majority did, and it conflicted with that of the node that was already known
  to have diverged. No node stops for that.
- **Fix.** A diverged node's digest is no evidence against another node.
- **Test.** That test, and `conflict_with_a_diverged_node_marks_no_other_node` in crates/server/src/digest.rs.
- **Cost.** None.

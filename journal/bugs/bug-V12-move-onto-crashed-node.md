# V12: a move completes onto a crashed node

- **Found by** a model, as tester of suspected losses. It was known as N4.
- **Symptom.** The incoming node and one replica crash while `CompleteMoves` is proposed but not committed. Submissions got 503 until
  one of them returned or `replace_node_after` had passed.
- **Cause.** The leader checks the incoming node before it proposes, and cannot withdraw an entry that is in its log. No check can
  close that window, because the same two crashes just after the commit give the same state: two of a stripe's three replicas are down.
  The planner then waited for `replace_node_after`, as it does for a stripe that still has a majority.
- **Fix.** A stripe whose majority has been down for 30 s replaces one of those replicas by an ordinary move. The move adds no zone
  conflict, leaves the headroom of an optional move, and releases no history. The move can still complete onto the crashed node.
- **Cost.** Submissions still wait for 30 s and the copy, and for a node's return if there is no target or the third replica lacks data.
  An outage of two nodes between 30 s and `replace_node_after` now copies the stripes that they share.
- **Tests.** Case V12, `membership::stripes_without_a_majority_replace_a_replica_before_replace_node_after`, and
  `placement::replaceable_nodes_lose_only_the_stripes_with_one_live_replica_and_zones_stay_distinct`.

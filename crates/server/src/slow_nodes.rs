//! The nodes that sites avoid and that do not lead the ledger, because they fall behind the other replicas.
//!
//! At most a minority of any stripe's replicas is slow, so that avoiding them never overloads a single node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::{NodeId, StripePlacement};
use serde::{Deserialize, Serialize};

/// A single reporter may itself be the cause.
const MIN_REPORT_COUNT: usize = 2;
/// Two minutes. A slow node keeps up while it is avoided or uploads pause, and would delay sites again at the next peak.
const LIFETIME_TICK_COUNT: u32 = 800;

/// Each slow node, with the ticks for which it remains so unless it is reported again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct SlowNodes(BTreeMap<NodeId, u32>);

impl SlowNodes {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Returns the state one tick later. `late_replicas` yields a node once for each node that reports it as late.
    pub fn compute_next(&self, late_replicas: impl Iterator<Item = NodeId>, stripes: &[StripePlacement]) -> Self {
        let mut report_counts = BTreeMap::<NodeId, usize>::new();
        late_replicas.for_each(|node| *report_counts.entry(node).or_default() += 1);
        let reported = report_counts.into_iter().filter(|(_, count)| *count >= MIN_REPORT_COUNT);
        let mut candidates: Vec<_> = self.0.iter().map(|(node, tick_count)| (*node, tick_count - 1)).collect();
        candidates.extend(reported.map(|(node, _)| (node, LIFETIME_TICK_COUNT)));
        candidates.retain(|(_, tick_count)| *tick_count > 0);
        // The most recent report wins and, between current ones, the node that is slow already.
        candidates.sort_by_key(|(node, tick_count)| (Reverse(*tick_count), !self.contains(*node)));

        let (mut next, mut excluded_nodes) = (Self::default(), BTreeSet::new());
        for (node, tick_count) in candidates {
            if excluded_nodes.insert(node) {
                next.0.insert(node, tick_count);
                let held_stripes = stripes.iter().filter(|stripe| stripe.is_held_by(node));
                excluded_nodes.extend(held_stripes.flat_map(StripePlacement::iterate_holders));
            }
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Advances `slow_nodes` by one tick in a cluster of two replica sets, and returns the slow nodes.
    fn advance_tick(slow_nodes: &mut SlowNodes, late_replicas: &[u32]) -> Vec<u32> {
        let create_stripe =
            |nodes: [u32; 3]| StripePlacement { replicas: nodes.map(NodeId).to_vec(), replica_move: None, epoch: 0 };
        let stripes = [[0, 1, 2], [3, 4, 5]].map(create_stripe);
        *slow_nodes = slow_nodes.compute_next(late_replicas.iter().copied().map(NodeId), &stripes);
        slow_nodes.iterate_nodes().map(|node| node.0).collect()
    }

    #[test]
    fn node_is_slow_from_two_reports_until_they_expire() {
        let mut slow_nodes = SlowNodes::default();
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 4, 4]), [4]);
        for _ in 1..LIFETIME_TICK_COUNT {
            assert_eq!(advance_tick(&mut slow_nodes, &[]), [4]);
        }
        assert!(advance_tick(&mut slow_nodes, &[]).is_empty());
    }

    #[test]
    fn replica_set_has_one_slow_node_which_is_the_last_reported() {
        let mut slow_nodes = SlowNodes::default();
        assert_eq!(advance_tick(&mut slow_nodes, &[2, 2, 4, 4]), [2, 4]);
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 1, 2, 2]), [2, 4]);
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 1]), [1, 4]);
    }
}

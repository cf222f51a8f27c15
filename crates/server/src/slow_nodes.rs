//! The nodes that sites avoid and that do not lead the ledger, because they fall behind the other replicas.
//!
//! At most a minority of any stripe's replicas is slow, so that avoiding them never overloads a single node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::{NodeId, StripePlacement, StripeTable};
use serde::{Deserialize, Serialize};

/// A single reporter may itself be the cause.
const MIN_REPORT_COUNT: usize = 2;
/// A slow node keeps up while it is avoided or uploads pause, and would delay sites again at the next peak. So each tick
/// in which it is reported keeps it slow for 6 s longer, up to two minutes.
const EXTENSION_TICK_COUNT: u32 = 40;
const MAX_TICK_COUNT: u32 = 800;
/// One delay of a few messages causes reports for several seconds. Only a report at least 6 s after the first confirms it.
const CONFIRMATION_TICK_COUNT: u32 = 40;
/// Without a confirmation, a node is slow for at most 30 s.
const MAX_UNCONFIRMED_TICK_COUNT: u32 = 200;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlowNodes {
    /// Each reported node, with the ticks after which it is forgotten. The highest count in a replica set is slow.
    tick_counts: BTreeMap<NodeId, u32>,
    pub nodes: BTreeSet<NodeId>,
    /// The ticks since the first report of each node that has no confirmation.
    #[serde(default)]
    unconfirmed_ages: BTreeMap<NodeId, u32>,
}

impl SlowNodes {
    /// Yields the slow nodes, and those that lack a confirmation or whose replica set has a slower one.
    pub fn iterate_reported(&self) -> impl Iterator<Item = NodeId> {
        self.tick_counts.keys().copied()
    }

    /// Returns the state one tick later. `late_replicas` yields a node once for each node that reports it as late.
    pub fn compute_next(&self, late_replicas: impl Iterator<Item = NodeId>, stripes: &StripeTable) -> Self {
        let mut report_counts = BTreeMap::<NodeId, usize>::new();
        late_replicas.for_each(|node| *report_counts.entry(node).or_default() += 1);
        let mut tick_counts = self.tick_counts.clone();
        tick_counts.retain(|_, tick_count| {
            *tick_count -= 1;
            *tick_count > 0
        });
        let mut unconfirmed_ages = self.unconfirmed_ages.clone();
        unconfirmed_ages.retain(|node, age| {
            *age += 1;
            tick_counts.contains_key(node)
        });
        for (node, _) in report_counts.into_iter().filter(|(_, count)| *count >= MIN_REPORT_COUNT) {
            if !tick_counts.contains_key(&node) {
                unconfirmed_ages.insert(node, 0);
            } else if unconfirmed_ages.get(&node).is_some_and(|age| *age >= CONFIRMATION_TICK_COUNT) {
                unconfirmed_ages.remove(&node);
            }
            let tick_count = tick_counts.entry(node).or_default();
            *tick_count = MAX_TICK_COUNT.min(*tick_count + EXTENSION_TICK_COUNT);
        }

        let mut candidates: Vec<_> = tick_counts.keys().copied().collect();
        candidates.retain(|node| unconfirmed_ages.get(node).is_none_or(|age| *age < MAX_UNCONFIRMED_TICK_COUNT));
        candidates.sort_by_key(|node| Reverse(tick_counts[node]));
        let (mut nodes, mut excluded_nodes) = (BTreeSet::new(), BTreeSet::new());
        for node in candidates {
            if !excluded_nodes.contains(&node) {
                nodes.insert(node);
                let held_stripes = stripes.iterate_distinct().filter(|stripe| stripe.is_held_by(node));
                excluded_nodes.extend(held_stripes.flat_map(StripePlacement::iterate_holders));
            }
        }
        Self { tick_counts, nodes, unconfirmed_ages }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Advances `slow_nodes` by one tick in a cluster of two replica sets, and returns the slow nodes.
    fn advance_tick(slow_nodes: &mut SlowNodes, late_replicas: &[u32]) -> Vec<u32> {
        let create_stripe = |nodes: [u32; 3]| StripePlacement::new(nodes.map(NodeId).to_vec());
        let stripes = StripeTable::from_iter([[0, 1, 2], [3, 4, 5]].map(create_stripe));
        *slow_nodes = slow_nodes.compute_next(late_replicas.iter().copied().map(NodeId), &stripes);
        slow_nodes.nodes.iter().map(|node| node.0).collect()
    }

    #[test]
    fn node_is_slow_from_two_reports_until_they_expire() {
        let mut slow_nodes = SlowNodes::default();
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 4, 4]), [4]);
        for _ in 1..EXTENSION_TICK_COUNT {
            assert_eq!(advance_tick(&mut slow_nodes, &[]), [4]);
        }
        assert!(advance_tick(&mut slow_nodes, &[]).is_empty());
    }

    /// Advances `slow_nodes` by `tick_count` ticks, and returns the number of those in which a node is slow.
    fn count_slow_ticks(slow_nodes: &mut SlowNodes, late_replicas: &[u32], tick_count: u32) -> usize {
        (0..tick_count).filter(|_| !advance_tick(slow_nodes, late_replicas).is_empty()).count()
    }

    #[test]
    fn reports_for_three_seconds_make_a_node_slow_for_30_seconds() {
        let mut slow_nodes = SlowNodes::default();
        for _ in 0..2 {
            assert_eq!(count_slow_ticks(&mut slow_nodes, &[4, 4], 20), 20);
            assert_eq!(count_slow_ticks(&mut slow_nodes, &[], MAX_TICK_COUNT), 180);
        }
    }

    #[test]
    fn later_report_confirms_the_earlier_reports() {
        let mut slow_nodes = SlowNodes::default();
        count_slow_ticks(&mut slow_nodes, &[4, 4], 20);
        assert_eq!(count_slow_ticks(&mut slow_nodes, &[], 300), 180);
        assert_eq!(advance_tick(&mut slow_nodes, &[4, 4]), [4]);
        assert_eq!(count_slow_ticks(&mut slow_nodes, &[], 500), 500);
    }

    #[test]
    fn reports_for_more_than_six_seconds_make_a_node_slow_for_two_minutes() {
        let mut slow_nodes = SlowNodes::default();
        count_slow_ticks(&mut slow_nodes, &[4, 4], 41);
        assert_eq!(count_slow_ticks(&mut slow_nodes, &[], MAX_TICK_COUNT), 799);
    }

    #[test]
    fn replica_set_has_one_slow_node_which_is_the_most_reported() {
        let mut slow_nodes = SlowNodes::default();
        assert_eq!(advance_tick(&mut slow_nodes, &[2, 2, 4, 4]), [2, 4]);
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 1, 2, 2]), [2, 4]);
        assert_eq!(advance_tick(&mut slow_nodes, &[2, 2]), [2, 4]);
        for _ in 0..2 {
            advance_tick(&mut slow_nodes, &[1, 1]);
        }
        assert_eq!(advance_tick(&mut slow_nodes, &[1, 1]), [1, 4]);
    }
}

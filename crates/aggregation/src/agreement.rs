//! Collects the replicas' hashes for a closed round, on the ledger leader.
//!
//! It keeps no state between calls, so a new leader simply asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use moefed_blobs::Peers;
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, Hash, NodeId, Placement, StripeIndex};
use tokio::time::sleep;

use crate::publisher::{HashRequest, REPORT_HASHES};

const COLLECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_DELAY: Duration = Duration::from_millis(50);

struct HashReports<'a> {
    placement: &'a Placement,
    /// The previous version, in which each agreed hash replaces its predecessor.
    hashes: Vec<Hash>,
    undecided: BTreeSet<StripeIndex>,
    /// The latest report of each node.
    by_node: BTreeMap<NodeId, BTreeMap<StripeIndex, Hash>>,
}

/// Takes time in the counts and the stripes, not in the chunks.
pub(crate) fn list_touched_stripes(plan: &RoundPlan) -> Vec<StripeIndex> {
    let mut is_touched = vec![false; plan.layout.get_expert_count() as usize];
    for manifest in plan.submissions.values() {
        manifest.tokens.iterate_experts().for_each(|expert| is_touched[expert.0 as usize] = true);
    }
    let experts = plan.layout.iterate_experts().filter(|expert| is_touched[expert.0 as usize]);
    if plan.submissions.is_empty() { Vec::new() } else { plan.layout.list_submission_stripes(experts) }
}

impl<'a> HashReports<'a> {
    fn new(plan: &'a RoundPlan) -> Self {
        Self {
            placement: &plan.placement,
            hashes: plan.versions[&plan.get_previous_version()].to_vec(),
            undecided: list_touched_stripes(plan).into_iter().collect(),
            by_node: BTreeMap::new(),
        }
    }

    fn record_report(&mut self, node: NodeId, mut report: BTreeMap<StripeIndex, Hash>) {
        report.retain(|&stripe, &mut hash| {
            let is_undecided = self.undecided.contains(&stripe);
            let has_hash = |holder| holder == node || self.find_hash(stripe, holder) == Some(hash);
            if is_undecided && self.placement.get_stripe(stripe).has_majority(has_hash) {
                self.hashes[stripe.to_usize()] = hash;
                return !self.undecided.remove(&stripe);
            }
            is_undecided
        });
        self.by_node.insert(node, report);
    }

    fn find_hash(&self, stripe: StripeIndex, node: NodeId) -> Option<Hash> {
        self.by_node.get(&node)?.get(&stripe).copied()
    }

    /// Returns the undecided stripes for which `node` and another replica reported different hashes.
    fn list_disputed_stripes(&self, node: NodeId) -> BTreeSet<StripeIndex> {
        let is_disputed = |(stripe, own_hash): &(&StripeIndex, &Hash)| {
            let holders = self.placement.get_stripe(**stripe).iterate_holders().filter(|holder| *holder != node);
            holders.filter_map(|holder| self.find_hash(**stripe, holder)).any(|hash| hash != **own_hash)
        };
        let report = self.by_node.get(&node).into_iter().flatten();
        report.filter(|(stripe, _)| self.undecided.contains(stripe)).filter(is_disputed).map(|(it, _)| *it).collect()
    }

    fn list_undecided_stripes(&self, node: NodeId) -> Vec<StripeIndex> {
        self.undecided.iter().copied().filter(|stripe| self.placement.get_stripe(*stripe).is_held_by(node)).collect()
    }
}

/// Returns the next version's stripe hashes once a majority of each touched stripe's replicas in `plan.placement` has made
/// the same weights durable. Otherwise it fails after about two seconds, naming the experts and nodes that it waits for.
pub async fn collect_round_hashes(plan: &RoundPlan, peers: &Peers) -> Result<Vec<Hash>, ApiError> {
    let mut reports = HashReports::new(plan);
    let poll = |node, stripes, stripes_to_rebuild| async move {
        let (round, placement_epoch) = (plan.round, plan.placement.epoch);
        let request = HashRequest { round, stripes_to_rebuild, placement_epoch, stripes };
        (node, peers.call_node(node, &REPORT_HASHES, &request).await)
    };
    let mut nodes = BTreeSet::new();
    nodes.extend(reports.undecided.iter().flat_map(|stripe| plan.placement.get_stripe(*stripe).iterate_holders()));
    let mut polls: FuturesUnordered<_> = nodes.into_iter().map(|node| poll(node, None, BTreeSet::new())).collect();
    let (mut delays, mut deadline) = (FuturesUnordered::new(), pin!(sleep(COLLECT_TIMEOUT)));
    while !reports.undecided.is_empty() {
        tokio::select! {
            biased;
            Some((node, result)) = polls.next() => {
                result.into_iter().for_each(|report| reports.record_report(node, report));
                delays.push(sleep(POLL_DELAY).map(move |()| node));
            }
            () = &mut deadline => break,
            Some(node) = delays.next() => {
                polls.push(poll(node, Some(reports.list_undecided_stripes(node)), reports.list_disputed_stripes(node)));
            }
        }
    }
    if reports.undecided.is_empty() {
        return Ok(reports.hashes);
    }
    let stripes = Vec::from_iter(reports.undecided.iter().copied());
    let has_reported = |stripe, node| reports.find_hash(stripe, node).is_some();
    Err(ApiError::unavailable(peers.catalog.describe_missing_majority(&stripes, &has_reported)))
}

#[cfg(test)]
mod tests {
    use moefed_protocol::{StripePlacement, StripeTable};

    use super::*;

    const STRIPE: StripeIndex = StripeIndex(0);

    #[test]
    fn different_hashes_are_disputed_until_a_majority_agrees() {
        let placement = StripePlacement::new([0, 1, 2].map(NodeId).to_vec());
        let mut reports = HashReports {
            placement: &Placement { epoch: 0, stripes: StripeTable::from_iter([placement]).into() },
            hashes: vec![Hash::default()],
            undecided: [STRIPE].into(),
            by_node: BTreeMap::new(),
        };
        let (correct_hash, wrong_hash) = (Hash::compute(b"correct"), Hash::compute(b"wrong"));
        reports.record_report(NodeId(0), [(STRIPE, correct_hash)].into());
        reports.record_report(NodeId(3), [(STRIPE, correct_hash)].into());
        assert!(reports.list_disputed_stripes(NodeId(0)).is_empty());
        reports.record_report(NodeId(1), [(STRIPE, wrong_hash)].into());
        assert_eq!(reports.list_disputed_stripes(NodeId(1)), [STRIPE].into());
        assert_eq!(reports.hashes, [Hash::default()]);
        reports.record_report(NodeId(2), [(STRIPE, correct_hash)].into());
        assert!(reports.undecided.is_empty());
        assert_eq!(reports.hashes, [correct_hash]);
    }
}

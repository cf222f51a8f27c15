//! Collects the replicas' hashes for a closed round, on the ledger leader.
//!
//! It keeps no state between calls, so a new leader simply asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_blobs::Peers;
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, Hash, NodeId, StripeIndex, StripePlacement};
use tokio::time::{Instant, sleep, timeout_at};

use crate::publisher::{HashRequest, REPORT_HASHES};

const COLLECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_DELAY: Duration = Duration::from_millis(50);

struct HashReports {
    /// The previous version, in which each agreed hash replaces its predecessor.
    hashes: Vec<Hash>,
    undecided: BTreeMap<StripeIndex, StripePlacement>,
    by_node: BTreeMap<NodeId, BTreeMap<StripeIndex, Hash>>,
}

/// Takes time in the counts and the stripes, not in the chunks.
pub(crate) fn list_touched_stripes(plan: &RoundPlan) -> Vec<StripeIndex> {
    let experts = BTreeSet::from_iter(plan.submissions.values().flat_map(|manifest| manifest.tokens.iterate_experts()));
    if experts.is_empty() { Vec::new() } else { plan.layout.list_submission_stripes(experts) }
}

impl HashReports {
    fn new(plan: &RoundPlan) -> Self {
        let stripes = list_touched_stripes(plan).into_iter();
        Self {
            hashes: plan.versions[&plan.get_previous_version()].to_vec(),
            undecided: stripes.map(|stripe| (stripe, plan.placement.get_stripe(stripe).clone())).collect(),
            by_node: BTreeMap::new(),
        }
    }

    fn record_report(&mut self, node: NodeId, report: BTreeMap<StripeIndex, Hash>) {
        let hashes = report.clone();
        self.by_node.insert(node, report);
        for (stripe, hash) in hashes {
            let Some(placement) = self.undecided.get(&stripe) else { continue };
            if placement.has_majority(|node| self.find_hash(stripe, node) == Some(hash)) {
                self.hashes[stripe.to_usize()] = hash;
                self.undecided.remove(&stripe);
            }
        }
    }

    fn find_hash(&self, stripe: StripeIndex, node: NodeId) -> Option<Hash> {
        self.by_node.get(&node)?.get(&stripe).copied()
    }

    /// Returns the undecided stripes for which `node` and another replica reported different hashes.
    fn list_disputed_stripes(&self, node: NodeId) -> BTreeSet<StripeIndex> {
        let is_disputed = |stripe, placement: &StripePlacement| {
            let mut hashes = placement.iterate_holders().filter_map(|holder| self.find_hash(stripe, holder));
            self.find_hash(stripe, node).is_some_and(|own_hash| hashes.any(|hash| hash != own_hash))
        };
        self.undecided
            .iter()
            .filter(|(stripe, placement)| is_disputed(**stripe, placement))
            .map(|(stripe, _)| *stripe)
            .collect()
    }
}

/// Returns the next version's stripe hashes once a majority of each touched stripe's replicas in `plan.placement` has made
/// the same weights durable. Otherwise it fails after about two seconds, naming the experts and nodes that it waits for.
pub async fn collect_round_hashes(plan: &RoundPlan, peers: &Peers) -> Result<Vec<Hash>, ApiError> {
    let mut reports = HashReports::new(plan);
    if plan.submissions.is_empty() {
        return Ok(reports.hashes);
    }
    let poll = |node, delay: Option<Duration>, stripes_to_rebuild| async move {
        if let Some(delay) = delay {
            sleep(delay).await;
        }
        let request = HashRequest { round: plan.round, placement_epoch: plan.placement.epoch, stripes_to_rebuild };
        (node, peers.call_node(node, &REPORT_HASHES, &request).await)
    };
    let nodes: BTreeSet<_> = reports.undecided.values().flat_map(StripePlacement::iterate_holders).collect();
    let mut polls: FuturesUnordered<_> = nodes.into_iter().map(|node| poll(node, None, BTreeSet::new())).collect();
    let deadline = Instant::now() + COLLECT_TIMEOUT;
    while let Ok(Some((node, result))) = timeout_at(deadline, polls.next()).await {
        if let Ok(report) = result {
            reports.record_report(node, report);
        }
        if reports.undecided.is_empty() {
            return Ok(reports.hashes);
        }
        polls.push(poll(node, Some(POLL_DELAY), reports.list_disputed_stripes(node)));
    }
    let stripes: Vec<_> = reports.undecided.keys().copied().collect();
    let has_reported = |stripe, node| reports.find_hash(stripe, node).is_some();
    Err(ApiError::unavailable(peers.catalog.describe_missing_majority(&stripes, &has_reported)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIPE: StripeIndex = StripeIndex(0);

    #[test]
    fn different_hashes_are_disputed_until_a_majority_agrees() {
        let placement = StripePlacement::new([0, 1, 2].map(NodeId).to_vec());
        let mut reports = HashReports {
            hashes: vec![Hash::default()],
            undecided: [(STRIPE, placement)].into(),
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

//! Collects the replicas' hashes for a closed round, on the ledger leader.
//!
//! It keeps no state between calls, so a new leader simply asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_ledger::Ledger;
use moefed_protocol::{ApiError, Hash, NodeId, StripeIndex, StripePlacement, Version};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Shard;
use crate::ledger_view::{describe_missing_majority, get_layout};
use crate::peer_api::REPORT_HASHES;
use crate::publisher::ReportRequest;

const COLLECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundHashes {
    pub placement_epoch: u64,
    /// One hash for each stripe of the model.
    pub hashes: Vec<Hash>,
}

struct HashReports {
    /// The previous version, in which each agreed hash replaces its predecessor.
    result: RoundHashes,
    undecided: BTreeMap<StripeIndex, StripePlacement>,
    by_node: BTreeMap<NodeId, BTreeMap<StripeIndex, Hash>>,
}

impl HashReports {
    fn new(ledger: &Ledger, round: Version) -> Option<Self> {
        let submissions = &ledger.get_round(round).filter(|_| ledger.get_closing_round() == Some(round))?.submissions;
        let records = submissions.iter().filter_map(|submission| ledger.get_submission(submission));
        let experts: BTreeSet<_> = records.flat_map(|record| record.manifest.tokens.iterate_experts()).collect();
        let (placement, stripes) = (ledger.get_placement(), get_layout(ledger).list_submission_stripes(experts));
        let hashes = ledger.get_version(round.get_previous()?)?.to_vec();
        Some(Self {
            result: RoundHashes { placement_epoch: placement.epoch, hashes },
            undecided: stripes.into_iter().map(|stripe| (stripe, placement.get_stripe(stripe).clone())).collect(),
            by_node: BTreeMap::new(),
        })
    }

    fn record_report(&mut self, node: NodeId, report: BTreeMap<StripeIndex, Hash>) {
        let hashes = report.clone();
        self.by_node.insert(node, report);
        for (stripe, hash) in hashes {
            let Some(placement) = self.undecided.get(&stripe) else { continue };
            if placement.has_majority(|node| self.find_hash(stripe, node) == Some(hash)) {
                self.result.hashes[stripe.to_usize()] = hash;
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

impl Shard {
    /// Returns the next version once a majority of each touched stripe's replicas has made the same weights durable.
    /// Otherwise it fails after about two seconds, naming the experts and nodes that it waits for.
    pub async fn collect_round_hashes(&self, round: Version) -> Result<RoundHashes, ApiError> {
        let reports = self.ledger.read(|ledger| HashReports::new(ledger, round));
        let mut reports = reports.ok_or_else(|| ApiError::unavailable(format!("round {round} is not closing")))?;
        let poll = |node, delay: Option<Duration>, stripes_to_rebuild| async move {
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            (node, self.call_replica(node, REPORT_HASHES, &ReportRequest { round, stripes_to_rebuild }).await)
        };
        let nodes: BTreeSet<_> = reports.undecided.values().flat_map(StripePlacement::iterate_holders).collect();
        let mut polls: FuturesUnordered<_> = nodes.into_iter().map(|node| poll(node, None, BTreeSet::new())).collect();
        let deadline = Instant::now() + COLLECT_TIMEOUT;
        while let Ok(Some((node, result))) = timeout_at(deadline, polls.next()).await {
            if let Ok(report) = result {
                reports.record_report(node, report);
            }
            if reports.undecided.is_empty() {
                return Ok(reports.result);
            }
            polls.push(poll(node, Some(POLL_DELAY), reports.list_disputed_stripes(node)));
        }
        let stripes: Vec<_> = reports.undecided.keys().copied().collect();
        let has_reported = |stripe, node| reports.find_hash(stripe, node).is_some();
        Err(ApiError::unavailable(self.ledger.read(|ledger| describe_missing_majority(ledger, &stripes, has_reported))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIPE: StripeIndex = StripeIndex(0);

    #[test]
    fn different_hashes_are_disputed_until_a_majority_agrees() {
        let placement = StripePlacement { replicas: [0, 1, 2].map(NodeId).to_vec(), replica_move: None, epoch: 0 };
        let mut reports = HashReports {
            result: RoundHashes { placement_epoch: 0, hashes: vec![Hash::default()] },
            undecided: [(STRIPE, placement)].into(),
            by_node: BTreeMap::new(),
        };
        let (correct_hash, wrong_hash) = (Hash::compute(b"correct"), Hash::compute(b"wrong"));
        reports.record_report(NodeId(0), [(STRIPE, correct_hash)].into());
        reports.record_report(NodeId(3), [(STRIPE, correct_hash)].into());
        assert!(reports.list_disputed_stripes(NodeId(0)).is_empty());
        reports.record_report(NodeId(1), [(STRIPE, wrong_hash)].into());
        assert_eq!(reports.list_disputed_stripes(NodeId(1)), [STRIPE].into());
        assert_eq!(reports.result.hashes, [Hash::default()]);
        reports.record_report(NodeId(2), [(STRIPE, correct_hash)].into());
        assert!(reports.undecided.is_empty());
        assert_eq!(reports.result.hashes, [correct_hash]);
    }
}

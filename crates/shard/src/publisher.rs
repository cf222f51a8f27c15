//! Turns the sums of a closed round into durable weights, and reports their hashes.
//!
//! The same task runs [`crate::sum_reconciliation`] while no round is closing, so the sums never serve two rounds at once.
//! A hash is reported only while its weights are durable on this node.
//!
//! A publication needs only a majority of each stripe's replicas. A node therefore first merges the stripes in whose
//! leading majority it is, reports them, and merges the remaining third afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_ledger::Ledger;
use moefed_merge::{BaseGroup, group_by_base};
use moefed_platform::process::{get_core_count, run_sized_compute, spawn};
use moefed_protocol::{ApiError, Hash, ModelLayout, NodeId, StripeIndex, StripePlacement, Version};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use crate::Shard;
use crate::blobs::BlobId;
use crate::sum_reconciliation::RoundPlan;
use crate::sums::{ChunkSet, SharedSum, SumRound};
use crate::weights::Weights;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// After this time a replica reports the hashes that it has, so that the controller can name what is missing.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// New weights that may be in memory, between the start of their computation and their fsync.
const UNSYNCED_WEIGHTS_BYTES: usize = 64 << 20;
/// Bounds the temporary sums of stripes beyond the memory budget.
const MAX_CONCURRENT_MERGES: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct ReportRequest {
    pub round: Version,
    /// Stripes whose replicas reported different hashes.
    pub stripes_to_rebuild: BTreeSet<StripeIndex>,
}

/// The stripes of a round that have been attempted at least once.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Attempted {
    #[default]
    Nothing,
    LeadingStripes,
    AllStripes,
}

#[derive(Default)]
struct Results {
    round: Version,
    hashes: BTreeMap<StripeIndex, Hash>,
    attempted: Attempted,
}

#[derive(Default)]
pub(crate) struct Publisher {
    results: watch::Sender<Results>,
}

impl Publisher {
    /// Returns whether this node is still computing `version`, in which case fetching its weights would be wasted.
    pub fn is_computing(&self, version: Version) -> bool {
        let results = self.results.borrow();
        results.round == version && version > Version(0) && results.attempted < Attempted::AllStripes
    }

    fn record_attempt(&self, attempted: Attempted) {
        self.results.send_modify(|results| results.attempted = attempted.max(results.attempted));
    }
}

/// Returns whether `node` is in the shortest prefix of the stripe's holders that is a majority.
fn is_in_leading_majority(placement: &StripePlacement, node: NodeId) -> bool {
    let iterate_predecessors = || placement.iterate_holders().take_while(|holder| *holder != node);
    !placement.has_majority(|holder| iterate_predecessors().any(|predecessor| predecessor == holder))
}

impl Shard {
    pub(crate) async fn run_publisher(self) {
        loop {
            let (open_round, closing_round) =
                self.ledger.read(|ledger| (ledger.get_open_round(), ledger.get_closing_round()));
            match closing_round {
                Some(round) => self.publish_round(round).await,
                None => tokio::select! {
                    biased;
                    () = self.ledger.wait_for(|ledger| (ledger.get_open_round() != open_round).then_some(())) => {}
                    () = self.follow_open_round(open_round) => {}
                },
            }
        }
    }

    /// Computes this node's stripes of `round`, and retries the failed ones until the round is published.
    async fn publish_round(&self, round: Version) {
        self.publisher.results.send_replace(Results { round, ..Results::default() });
        let find_published = |ledger: &Ledger| (ledger.get_closing_round() != Some(round)).then_some(());
        loop {
            if let Some(plan) = self.plan_round(round).await {
                self.compute_stripes(plan).await;
            }
            self.publisher.record_attempt(Attempted::AllStripes);
            if tokio::time::timeout(RETRY_DELAY, self.ledger.wait_for(find_published)).await.is_ok() {
                break;
            }
        }
        let Some(published) = self.ledger.read(|ledger| ledger.get_version(round).cloned()) else { return };
        for (stripe, hash) in &self.publisher.results.borrow().hashes {
            if published[stripe.to_usize()] != *hash {
                self.raise_mismatch_alarm(round, *stripe);
            }
        }
    }

    async fn compute_stripes(&self, mut plan: RoundPlan) {
        self.sums.begin_round(plan.round);
        let durable_hashes = self.list_durable_hashes(plan.round.round);
        plan.targets.retain(|stripe, _| !durable_hashes.contains_key(stripe));
        let (leading_targets, other_targets) = self.ledger.read(|ledger| {
            let is_leading = |stripe| is_in_leading_majority(ledger.get_placement().get_stripe(stripe), self.node_id);
            plan.targets.into_iter().partition(|(stripe, _)| is_leading(*stripe))
        });
        let mut errors = self.compute_targets(&plan.layout, plan.round, leading_targets).await;
        self.publisher.record_attempt(Attempted::LeadingStripes);
        errors.extend(self.compute_targets(&plan.layout, plan.round, other_targets).await);
        if let Some(error) = errors.first()
            && self.publisher.is_computing(plan.round.round)
        {
            tracing::warn!(%error, round = %plan.round.round, stripe_count = errors.len(), "cannot compute weights");
        }
    }

    /// Merges each stripe, stores its weights and records their hash. Returns the errors of the stripes that failed.
    async fn compute_targets(
        &self,
        layout: &Arc<ModelLayout>,
        round: SumRound,
        targets: BTreeMap<StripeIndex, ChunkSet>,
    ) -> Vec<ApiError> {
        let unsynced_bytes = Arc::new(Semaphore::new(UNSYNCED_WEIGHTS_BYTES));
        let merge_slots = Arc::new(Semaphore::new((2 * get_core_count()).min(MAX_CONCURRENT_MERGES)));
        let mut tasks = Vec::new();
        for (stripe, target) in targets {
            let size_bytes = layout.get_stripe(stripe).get_f32_bytes() as u32;
            let memory = unsynced_bytes.clone().acquire_many_owned(size_bytes).await;
            let merge_slot = merge_slots.clone().acquire_owned().await;
            let (shard, layout) = (self.clone(), layout.clone());
            tasks.push(spawn(async move {
                let sum = shard.sums.get_or_create(&layout, stripe, round.round);
                let sum = sum.unwrap_or_else(|| shard.sums.create_sum(&layout, stripe, round));
                let (hash, weights) = shard.merge_stripe(&layout, stripe, round.round, sum, target).await?;
                drop(merge_slot);
                shard.demote_replaced_weights(stripe, round.round);
                shard.blobs.put_weights(stripe, hash, weights).await?;
                drop(memory);
                shard.publisher.results.send_if_modified(|results| {
                    results.hashes.insert(stripe, hash);
                    false
                });
                Ok::<_, ApiError>(())
            }));
        }
        futures::future::join_all(tasks).await.into_iter().filter_map(|result| result.ok()?.err()).collect()
    }

    /// Lets the new weights displace their own base in the cache, not the base of a stripe that is yet to be merged. The
    /// leader keeps its base, against which it is about to encode the download.
    fn demote_replaced_weights(&self, stripe: StripeIndex, round: Version) {
        let replaced_hash = self.ledger.read(|ledger| {
            let is_leader = ledger.get_placement().get_stripe(stripe).replicas.first() == Some(&self.node_id);
            Some(ledger.get_version(round.get_previous()?).filter(|_| !is_leader)?[stripe.to_usize()])
        });
        if let Some(hash) = replaced_hash {
            self.blobs.demote_weights(stripe, hash);
        }
    }

    async fn merge_stripe(
        &self,
        layout: &ModelLayout,
        stripe: StripeIndex,
        round: Version,
        sum: SharedSum,
        target: ChunkSet,
    ) -> Result<(Hash, Weights), ApiError> {
        let base_version = round.get_previous().expect("round numbers start at 1");
        let base = self.blobs.load_version_weights(stripe, base_version).await?;
        let base_groups = Arc::new(self.load_base_groups(layout, stripe, round, &target).await?);
        let target = Arc::new(target);
        loop {
            self.reconcile_sum(layout, &sum, round, &target).await?;
            let (sum, target, base, base_groups) = (sum.clone(), target.clone(), base.clone(), base_groups.clone());
            let result = run_sized_compute(4 * base.len(), move || {
                let weights = sum.lock().compute_weights(round, &target, &base, &base_groups)?;
                Some((Hash::compute(bytemuck::cast_slice(&weights)), Weights::from_values(weights)))
            });
            // `None` means that an upload which began before the close has added its chunk meanwhile.
            if let Some(result) = result.await {
                return Ok(result);
            }
        }
    }

    /// Loads the base versions that the statistics of `stripe` need.
    async fn load_base_groups(
        &self,
        layout: &ModelLayout,
        stripe: StripeIndex,
        round: Version,
        target: &ChunkSet,
    ) -> Result<Vec<BaseGroup>, ApiError> {
        let rule = self.ledger.read(|ledger| ledger.get_round(round).map(|round| (round.policy, round.feature_level)));
        let (policy, feature_level) =
            rule.ok_or_else(|| ApiError::unavailable(format!("round {round} is released")))?;
        let submissions = target.values().map(|chunk| (chunk.manifest.base_version, chunk.get_capped_tokens(&policy)));
        let tokens_by_base = group_by_base(layout.get_stripe(stripe), feature_level, submissions);
        let mut groups = Vec::new();
        for (version, tokens) in tokens_by_base {
            groups
                .push(BaseGroup { weights: self.blobs.load_version_weights(stripe, version).await?.to_vec(), tokens });
        }
        Ok(groups)
    }

    /// Restores published weights that no replica holds, from the previous version and the round's chunks.
    pub(crate) async fn recompute_weights(&self, blob: BlobId, version: Version) -> Result<(), ApiError> {
        let create_error = || ApiError::unavailable(format!("cannot recompute {blob} from round {version}"));
        let mut plan = self.plan_round(version).await.ok_or_else(create_error)?;
        let target = plan.targets.remove(&blob.stripe).ok_or_else(create_error)?;
        let sum = self.sums.create_sum(&plan.layout, blob.stripe, plan.round);
        match self.merge_stripe(&plan.layout, blob.stripe, version, sum, target).await? {
            (hash, weights) if hash == blob.hash => self.blobs.put_weights(blob.stripe, hash, weights).await,
            _ => Err(create_error()),
        }
    }

    pub(crate) async fn report_hashes(&self, request: ReportRequest) -> Result<BTreeMap<StripeIndex, Hash>, ApiError> {
        for stripe in request.stripes_to_rebuild {
            let discard_hash =
                |results: &mut Results| results.round == request.round && results.hashes.remove(&stripe).is_some();
            if let Some(sum) = self.sums.find_sum(stripe) {
                sum.lock().clear();
                self.sums.request_catch_up();
            }
            if self.publisher.results.send_if_modified(discard_hash) {
                self.raise_mismatch_alarm(request.round, stripe);
            }
        }
        let mut results = self.publisher.results.subscribe();
        let is_attempted = |results: &Results| results.round == request.round && results.attempted > Attempted::Nothing;
        let _ = tokio::time::timeout(REPORT_TIMEOUT, results.wait_for(is_attempted)).await;
        Ok(self.list_durable_hashes(request.round))
    }

    fn list_durable_hashes(&self, round: Version) -> BTreeMap<StripeIndex, Hash> {
        let results = self.publisher.results.borrow();
        let hashes = results.hashes.iter().map(|(stripe, hash)| (*stripe, *hash)).filter(|_| results.round == round);
        hashes.filter(|(stripe, hash)| self.store.contains(&BlobId::for_weights(*stripe, *hash).get_key())).collect()
    }

    fn raise_mismatch_alarm(&self, round: Version, stripe: StripeIndex) {
        tracing::error!(%round, %stripe, "another replica computed different weights; check this node's memory");
        self.reporter.hash_mismatch_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::placement::ReplicaMove;

    use super::*;

    fn list_leading_nodes(replicas: &[u32], replica_move: Option<(u32, u32)>) -> Vec<u32> {
        let replica_move = replica_move
            .map(|(outgoing, incoming)| ReplicaMove { outgoing: NodeId(outgoing), incoming: NodeId(incoming) });
        let placement =
            StripePlacement { replicas: replicas.iter().copied().map(NodeId).collect(), replica_move, epoch: 0 };
        placement
            .iterate_holders()
            .filter(|node| is_in_leading_majority(&placement, *node))
            .map(|node| node.0)
            .collect()
    }

    #[test]
    fn leading_nodes_are_a_majority_before_and_after_a_move() {
        assert_eq!(list_leading_nodes(&[4], None), [4]);
        assert_eq!(list_leading_nodes(&[4, 0], None), [4, 0]);
        assert_eq!(list_leading_nodes(&[4, 0, 1], None), [4, 0]);
        assert_eq!(list_leading_nodes(&[4, 0, 1], Some((1, 2))), [4, 0]);
        assert_eq!(list_leading_nodes(&[4, 0, 1], Some((4, 2))), [4, 0, 1]);
    }
}

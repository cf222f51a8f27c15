//! Turns the sums of a closed round into durable weights, and reports their hashes.
//!
//! A hash is reported only while its weights are durable on this node.
//!
//! A publication needs only a majority of each stripe's replicas. A node therefore first merges the stripes in whose
//! leading majority it is, reports them, and merges the remaining third afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use moefed_blobs::{BlobId, Replica, Weights, WritePriority, get_record_bytes};
use moefed_merge::{BaseGroup, ChunkSet, PlanChunks, group_by_base, group_chunks};
use moefed_platform::Lane;
use moefed_platform::process::{get_core_count, run_sized_compute, spawn};
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, Hash, NodeId, StripeIndex, StripePlacement, Version};
use moefed_rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};

use crate::closing_weights::ClosingWeights;
use crate::new_weights::{MergeBuffers, NewWeights};
use crate::reconciliation::Reconciler;
use crate::sums::{RunningSum, RunningSums, SharedSum};

pub const REPORT_HASHES: Method<HashRequest, BTreeMap<StripeIndex, Hash>> =
    Method::new("shard/report-hashes", Lane::Control);
/// After this time a replica reports the hashes that it has, so that the controller can name what is missing.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// New weights that may be in memory, from the start of their computation until their fsync and their download's encoding.
const UNSYNCED_WEIGHTS_BYTES: usize = 64 << 20;
/// Bounds the temporary sums of stripes beyond the memory budget.
const MAX_CONCURRENT_MERGES: usize = 16;
/// One task merges small stripes with records of up to this size, because a task and a read for each would cost more than
/// the merge (journal/many-stripes.md).
const BATCH_BYTES: usize = 512 << 10;
/// Shorter batches keep all cores busy in a round of few stripes.
const MIN_BATCHES_PER_SLOT: usize = 4;
/// Reads 6 GB, a node's share of the full-size model, in a ninth of the default round.
const PRELOAD_BYTES_PER_SECOND: f64 = 60e6;

#[derive(Serialize, Deserialize)]
pub struct HashRequest {
    pub round: Version,
    /// Stripes whose replicas reported different hashes.
    pub stripes_to_rebuild: BTreeSet<StripeIndex>,
    /// The receiver must have applied this epoch. Under an older one it might be about to release the weights.
    #[serde(default)]
    pub placement_epoch: u64,
    /// Limits the report to these stripes. A node of release 0.3.1 reports all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stripes: Option<Vec<StripeIndex>>,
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

/// Returns whether `node` is in the shortest prefix of the stripe's holders that is a majority without those that are
/// down. Beside substitutes a replica that has returned may lack the whole round, so every holder leads.
fn is_in_leading_majority(placement: &StripePlacement, node: NodeId, is_down: impl Fn(NodeId) -> bool) -> bool {
    let is_predecessor = |other| placement.iterate_holders().take_while(|holder| *holder != node).any(|it| it == other);
    !placement.substitutes.is_empty() || !placement.has_majority(|holder| is_predecessor(holder) && !is_down(holder))
}

pub struct Publisher {
    replica: Arc<Replica>,
    sums: Arc<RunningSums>,
    pub reconciler: Reconciler,
    results: watch::Sender<Results>,
    /// Notifies its receivers when the results that have no disk space change.
    closing_weights: watch::Sender<ClosingWeights>,
    /// Receives the weights of each stripe of a closing round, once they are durable.
    new_weights: mpsc::UnboundedSender<NewWeights>,
    pub hash_mismatch_count: AtomicU64,
}

impl Publisher {
    pub fn new(
        replica: Arc<Replica>,
        sums: Arc<RunningSums>,
        new_weights: mpsc::UnboundedSender<NewWeights>,
        closing_weights: watch::Sender<ClosingWeights>,
    ) -> Self {
        let reconciler = Reconciler { replica: replica.clone(), sums: sums.clone() };
        Self {
            replica,
            sums,
            reconciler,
            results: watch::Sender::default(),
            new_weights,
            closing_weights,
            hash_mismatch_count: 0.into(),
        }
    }

    /// Returns whether this node is still computing `version`, in which case fetching its weights would be wasted.
    pub fn is_computing(&self, version: Version) -> bool {
        let results = self.results.borrow();
        results.round == version && version > Version(0) && results.attempted < Attempted::AllStripes
    }

    /// Waits until this node is not merging stripes that a publication waits for.
    pub async fn wait_for_leading_stripes(&self) {
        let is_attempted = |results: &Results| results.round == Version(0) || results.attempted > Attempted::Nothing;
        let _ = self.results.subscribe().wait_for(is_attempted).await;
    }

    fn update_closing_weights(&self, update: impl FnOnce(&mut ClosingWeights)) {
        self.closing_weights.send_if_modified(|weights| {
            let previous_bytes = weights.unstored_bytes;
            update(weights);
            weights.unstored_bytes != previous_bytes
        });
    }

    fn record_unstored_weights(&self, plan: &RoundPlan) {
        self.update_closing_weights(|weights| {
            let blobs = weights.iterate_hashes().map(|(stripe, hash)| BlobId::for_weights(stripe, hash));
            weights.unstored_bytes = (blobs.filter(|blob| !self.replica.contains_blob(*blob)))
                .map(|blob| get_record_bytes(plan.layout.get_stripe(blob.stripe).get_f32_bytes()) as u64)
                .sum();
            weights.blocked_since =
                (weights.unstored_bytes > 0).then(|| weights.blocked_since.unwrap_or_else(Instant::now));
        });
    }

    fn record_attempt(&self, attempted: Attempted) {
        self.results.send_modify(|results| results.attempted = attempted.max(results.attempted));
    }

    /// Computes and stores this node's stripes of a closing round. A repeated call retries those that failed. No
    /// catch-up may run meanwhile, because the sums serve one round at a time.
    pub async fn compute_stripes(self: &Arc<Self>, plan: Arc<RoundPlan>) {
        let (round, node) = (plan.round, self.replica.peers.node_id);
        if self.results.borrow().round != round {
            self.results.send_replace(Results { round, ..Results::default() });
        }
        self.sums.begin_round(round, plan.policy);
        self.update_closing_weights(|weights| weights.begin_round(&plan));
        let (mut targets, durable_hashes) = (group_chunks(&plan, node), self.list_durable_hashes(round, None));
        targets.retain(|(stripe, _)| !durable_hashes.contains_key(stripe));
        let is_down = |holder| self.replica.peers.is_down(holder);
        let is_leading = |stripe| is_in_leading_majority(plan.placement.get_stripe(stripe), node, is_down);
        let (leading_targets, other_targets) = targets.into_iter().partition(|(stripe, _)| is_leading(*stripe));
        let priority =
            self.closing_weights.borrow().choose_write_priority(self.replica.store.get_usage().available_bytes);
        let mut errors = self.compute_targets(&plan, leading_targets, priority).await;
        self.record_attempt(Attempted::LeadingStripes);
        errors.extend(self.compute_targets(&plan, other_targets, priority).await);
        if let Some(error) = errors.first().filter(|_| self.is_computing(round)) {
            tracing::warn!(%error, %round, stripe_count = errors.len(), "cannot compute weights");
        }
        self.record_unstored_weights(&plan);
        self.record_attempt(Attempted::AllStripes);
    }

    /// Merges each stripe, stores its weights and records their hash. Returns the errors of the stripes that failed.
    async fn compute_targets(
        self: &Arc<Self>,
        plan: &Arc<RoundPlan>,
        targets: Vec<(StripeIndex, Arc<ChunkSet>)>,
        priority: WritePriority,
    ) -> Vec<ApiError> {
        let slot_count = (2 * get_core_count()).min(MAX_CONCURRENT_MERGES);
        let [unsynced_bytes, merge_slots] = [UNSYNCED_WEIGHTS_BYTES, slot_count].map(Semaphore::new).map(Arc::new);
        let get_bytes = |stripe| get_record_bytes(plan.layout.get_stripe(stripe).get_f32_bytes());
        let max_batch_length = targets.len() / (MIN_BATCHES_PER_SLOT * slot_count);
        let (mut targets, mut tasks) = (targets.into_iter().peekable(), Vec::new());
        while targets.peek().is_some() {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while let Some((stripe, target)) = targets.next_if(|(stripe, _)| {
                batch.is_empty() || (batch.len() < max_batch_length && batch_bytes + get_bytes(*stripe) <= BATCH_BYTES)
            }) {
                batch_bytes += get_bytes(stripe);
                let memory = unsynced_bytes.clone().acquire_many_owned(get_bytes(stripe) as u32).await;
                batch.push((stripe, target, memory.expect("the semaphore is never closed")));
            }
            let merge_slot = merge_slots.clone().acquire_owned().await;
            let (publisher, plan) = (self.clone(), plan.clone());
            tasks.push(spawn(async move {
                let hashes = &plan.versions[&plan.get_previous_version()];
                let bases = batch.iter().map(|(stripe, ..)| BlobId::for_weights(*stripe, hashes[stripe.to_usize()]));
                let bases = publisher.replica.prefetch_weights(bases.collect()).await;
                let merge_slot = Arc::new(Mutex::new((merge_slot, bases)));
                let computations = join_all(batch.into_iter().map(|(stripe, target, memory)| {
                    publisher.compute_stripe(&plan, stripe, target, priority, memory, merge_slot.clone())
                }));
                drop(merge_slot);
                Vec::from_iter(computations.await.into_iter().filter_map(Result::err))
            }));
        }
        join_all(tasks).await.into_iter().flatten().flatten().collect()
    }

    /// The stripes of a batch take turns in `merge_slot`, which is freed once all have been merged.
    async fn compute_stripe(
        &self,
        plan: &RoundPlan,
        stripe: StripeIndex,
        target: Arc<ChunkSet>,
        priority: WritePriority,
        memory: OwnedSemaphorePermit,
        merge_slot: Arc<Mutex<impl Send>>,
    ) -> Result<(), ApiError> {
        let merge_slot = merge_slot.lock_owned().await;
        let sum = self.sums.get_or_create(&plan.layout, stripe, plan.round);
        // A sum has advanced already if this stripe's weights were disputed or lost.
        let sum = sum.filter(|sum| sum.lock().round == plan.round);
        let sum = sum.unwrap_or_else(|| RunningSum::create_temporary(plan, stripe));
        let surplus = self.reconciler.split_surplus(plan, stripe, &sum, &target).await;
        let (hash, weights, base) = self.merge_stripe(plan, stripe, sum.clone(), target).await?;
        drop(merge_slot);
        self.update_closing_weights(|weights| weights.record_hash(stripe, hash));
        let blob = BlobId::for_weights(stripe, hash);
        let weights = self.replica.put_weights(blob, weights, priority).await?;
        sum.lock().advance_round(&mut surplus.lock());
        drop(surplus);
        let buffers = Some(MergeBuffers { _weights: [weights, base], _permit: memory });
        let _ = self.new_weights.send(NewWeights { blob, buffers });
        self.results.send_if_modified(|results| {
            results.hashes.insert(stripe, hash);
            false
        });
        Ok(())
    }

    /// Reads the results of the latest round into the page cache, which their writes have bypassed. The next close then
    /// has the disk for its writes.
    pub async fn preload_bases(&self) {
        let round = self.results.borrow().round;
        for (stripe, hash) in self.list_durable_hashes(round, None) {
            let key = BlobId::for_weights(stripe, hash).get_key();
            if !self.replica.cache.contains_key(&key) {
                let size_bytes = self.replica.store.get(&key).await.map_or(0, |data| data.len());
                sleep(Duration::from_secs_f64(size_bytes as f64 / PRELOAD_BYTES_PER_SECOND)).await;
            }
        }
    }

    /// Returns the hash of the new weights, those weights, and the previous ones.
    async fn merge_stripe(
        &self,
        plan: &RoundPlan,
        stripe: StripeIndex,
        mut sum: SharedSum,
        target: Arc<ChunkSet>,
    ) -> Result<(Hash, Weights, Weights), ApiError> {
        let RoundPlan { round, policy, feature_level, ref layout, .. } = *plan;
        let load_weights =
            |version| async move { self.replica.load_weights(stripe, plan.find_weights_hash(stripe, version)?).await };
        let previous = load_weights(plan.get_previous_version()).await?;
        let submissions = target.iter().map(|chunk| (chunk.manifest.base_version, chunk.get_weights(&policy)));
        let (submissions_by_base, mut bases) =
            (group_by_base(layout.get_stripe(stripe), feature_level, submissions), Vec::new());
        for (version, submissions) in submissions_by_base {
            bases.push(BaseGroup { weights: load_weights(version).await?.to_vec(), submissions });
        }
        let bases = Arc::new(bases);
        loop {
            // Its width has exceeded the memory budget.
            if sum.lock().round != round {
                sum = RunningSum::create_temporary(plan, stripe);
            }
            self.reconciler.reconcile_sum(plan, &sum, &target).await?;
            let (sum, target, previous, bases) = (sum.clone(), target.clone(), previous.clone(), bases.clone());
            let result = run_sized_compute(4 * previous.len(), move || {
                let sum = Some(sum.lock()).filter(|sum| sum.round == round);
                let weights = sum?.aggregator.compute_weights(&target, &previous, &bases)?;
                Some((Hash::compute(bytemuck::cast_slice(&weights)), Weights::from_values(weights), previous))
            });
            // `None` means that an upload which began before the close has added its chunk meanwhile.
            if let Some(result) = result.await {
                return Ok(result);
            }
        }
    }

    /// Restores published weights that no replica holds, from the previous version and the round's chunks.
    pub async fn recompute_weights(&self, plan: &RoundPlan, blob: BlobId) -> Result<(), ApiError> {
        let create_error = || ApiError::unavailable(format!("cannot recompute {blob} from round {}", plan.round));
        let target = Arc::new(PlanChunks::new(plan).select_stripe(blob.stripe));
        if target.is_empty() || !plan.placement.get_stripe(blob.stripe).is_held_by(self.replica.peers.node_id) {
            return Err(create_error());
        }
        match self.merge_stripe(plan, blob.stripe, RunningSum::create_temporary(plan, blob.stripe), target).await? {
            (hash, weights, _) if hash == blob.hash => {
                self.replica.put_weights(blob, weights, WritePriority::Publication).await.map(drop)
            }
            _ => Err(create_error()),
        }
    }

    pub async fn report_hashes(&self, request: HashRequest) -> Result<BTreeMap<StripeIndex, Hash>, ApiError> {
        for stripe in request.stripes_to_rebuild {
            let discard_hash =
                |results: &mut Results| results.round == request.round && results.hashes.remove(&stripe).is_some();
            if let Some(sum) = self.sums.find_sum(stripe) {
                sum.lock().aggregator.clear_chunks();
                self.sums.request_full_catch_up();
            }
            if self.results.send_if_modified(discard_hash) {
                self.raise_mismatch_alarm(request.round, stripe);
            }
        }
        let mut results = self.results.subscribe();
        let is_attempted = |results: &Results| results.round == request.round && results.attempted > Attempted::Nothing;
        let _ = tokio::time::timeout(REPORT_TIMEOUT, results.wait_for(is_attempted)).await;
        Ok(self.list_durable_hashes(request.round, request.stripes.as_deref()))
    }

    fn list_durable_hashes(&self, round: Version, stripes: Option<&[StripeIndex]>) -> BTreeMap<StripeIndex, Hash> {
        let results = self.results.borrow();
        let mut hashes = match stripes {
            _ if results.round != round => BTreeMap::new(),
            Some(stripes) => stripes.iter().filter_map(|it| Some((*it, *results.hashes.get(it)?))).collect(),
            None => results.hashes.clone(),
        };
        drop(results);
        hashes.retain(|stripe, hash| self.replica.contains_blob(BlobId::for_weights(*stripe, *hash)));
        hashes
    }

    /// Raises an alarm for each stripe whose published hash differs from the one that this node computed.
    pub fn check_version(&self, round: Version, published_hashes: &[Hash]) {
        let results = self.results.borrow();
        for (stripe, hash) in results.hashes.iter().filter(|_| results.round == round) {
            if published_hashes[stripe.to_usize()] != *hash {
                self.raise_mismatch_alarm(round, *stripe);
            }
        }
    }

    fn raise_mismatch_alarm(&self, round: Version, stripe: StripeIndex) {
        tracing::error!(%round, %stripe, "another replica computed different weights; check this node's memory");
        self.hash_mismatch_count.fetch_add(1, Ordering::Relaxed);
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
            StripePlacement { replica_move, ..StripePlacement::new(replicas.iter().copied().map(NodeId).collect()) };
        placement
            .iterate_holders()
            .filter(|node| is_in_leading_majority(&placement, *node, |_| false))
            .map(|node| node.0)
            .collect()
    }

    #[test]
    fn third_replica_leads_beside_one_that_is_down_and_a_substitute_always_leads() {
        let mut placement = StripePlacement::new([0, 1, 2].map(NodeId).to_vec());
        assert!(is_in_leading_majority(&placement, NodeId(2), |node| node == NodeId(0)));
        placement.set_substitutes(vec![NodeId(3)]);
        assert!(is_in_leading_majority(&placement, NodeId(3), |_| false));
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

//! Removes the difference between the chunks that a running sum contains and those of its round's plan.
//!
//! During the open round that only saves time at the close, and uses only the chunks that this node stores.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use moefed_blobs::Replica;
use moefed_merge::{Chunk, ChunkSet, DeltaLimits, Deltas, PlanChunks, SumChange};
use moefed_platform::process::{get_core_count, run_sized_compute};
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, StripeIndex};

use crate::decoding::{decode_chunk, get_blob};
use crate::sums::{CatchUpRequest, ChunkKey, RunningSum, RunningSums, SharedSum};

const CONCURRENT_CHUNKS_PER_STRIPE: usize = 4;

pub struct Reconciler {
    pub replica: Arc<Replica>,
    pub sums: Arc<RunningSums>,
}

impl Reconciler {
    /// Adds the chunks of `request` that are in the open round and stored here, and subtracts those that are released.
    pub async fn catch_up_sums(&self, plan: &RoundPlan, mut request: CatchUpRequest) {
        let submissions = plan.submissions.iter().take(if request.includes_plan { usize::MAX } else { 0 });
        let planned_chunks = submissions.flat_map(|(id, manifest)| manifest.iterate_stripes().map(|it| (*id, it)));
        let planned_chunks = planned_chunks.filter(|(_, stripe)| self.is_held(plan, *stripe));
        let is_planned = |(id, stripe): &ChunkKey| plan.submissions.contains_key(id) && self.is_held(plan, *stripe);
        request.chunks.retain(|key| !(request.includes_plan && is_planned(key)));
        let chunks = &PlanChunks::new(plan);
        let catch_up = |key| async move {
            tokio::task::consume_budget().await;
            if let Err(error) = self.catch_up_chunk(plan, chunks, key).await {
                tracing::debug!(%error, "cannot update a running sum yet");
                self.sums.request_catch_up([key]);
            }
        };
        let concurrency = get_core_count().max(CONCURRENT_CHUNKS_PER_STRIPE);
        // Boxed, because the compiler cannot prove a future with these closures to be `Send`.
        let keys: Box<dyn Iterator<Item = ChunkKey> + Send> =
            Box::new(request.chunks.into_iter().chain(planned_chunks));
        stream::iter(keys).for_each_concurrent(concurrency, catch_up).await;
    }

    fn is_held(&self, plan: &RoundPlan, stripe: StripeIndex) -> bool {
        plan.placement.get_stripe(stripe).is_held_by(self.replica.peers.node_id)
    }

    async fn catch_up_chunk(&self, plan: &RoundPlan, chunks: &PlanChunks, key: ChunkKey) -> Result<(), ApiError> {
        let (submission, stripe) = key;
        let find_change = || match chunks.find_chunk(submission, stripe).filter(|_| self.is_held(plan, stripe)) {
            Some(chunk) if !self.replica.contains_blob(get_blob(&chunk)) => None,
            Some(chunk) => {
                let sum = self.sums.get_or_create(&plan.layout, stripe, plan.round)?;
                let lacks_chunk = Some(sum.lock())
                    .is_some_and(|sum| sum.round == plan.round && !sum.aggregator.contains_chunk(&chunk));
                lacks_chunk.then_some((sum, SumChange::Add, chunk))
            }
            None => {
                let sum = self.sums.find_sum(stripe)?;
                let chunk = sum.lock().aggregator.get_chunks().find_contributor(&submission)?.get_chunk(stripe);
                Some((sum, SumChange::Subtract, chunk))
            }
        };
        let Some((sum, change, chunk)) = find_change() else { return Ok(()) };
        self.apply_change(plan, &sum, change, chunk).await
    }

    /// Adds and subtracts chunks until `sum` contains those of `target`.
    pub(crate) async fn reconcile_sum(
        &self,
        plan: &RoundPlan,
        sum: &SharedSum,
        target: &ChunkSet,
    ) -> Result<(), ApiError> {
        let changes = sum.lock().aggregator.plan_changes(target);
        if changes.is_empty() {
            return Ok(());
        }
        let apply_change = |(change, chunk)| self.apply_change(plan, sum, change, chunk);
        stream::iter(changes).map(Ok).try_for_each_concurrent(CONCURRENT_CHUNKS_PER_STRIPE, apply_change).await
    }

    /// Moves the chunks that `sum` would have to subtract into a temporary sum, and returns that. They belong to
    /// unfinished submissions, so it is the beginning of the next round's sum, which need not decode them again.
    pub(crate) async fn split_surplus(
        &self,
        plan: &RoundPlan,
        stripe: StripeIndex,
        sum: &SharedSum,
        target: &ChunkSet,
    ) -> SharedSum {
        let surplus = RunningSum::create_temporary(plan, stripe);
        let changes = sum.lock().aggregator.plan_changes(target).into_iter();
        let subtractions = changes.filter(|(change, _)| *change == SumChange::Subtract);
        let chunks: ChunkSet = subtractions.map(|(_, chunk)| chunk).collect();
        if self.reconcile_sum(plan, &surplus, &chunks).await.is_err() {
            // The round does not need these chunks, so the loss of one must not block it.
            sum.lock().aggregator.clear_chunks();
        } else if !chunks.is_empty() {
            let (sum, surplus) = (sum.clone(), surplus.clone());
            let subtract = move || sum.lock().aggregator.subtract_subset(&surplus.lock().aggregator);
            run_sized_compute(plan.layout.get_stripe(stripe).get_f32_bytes(), subtract).await;
        }
        surplus
    }

    async fn apply_change(
        &self,
        plan: &RoundPlan,
        sum: &SharedSum,
        change: SumChange,
        chunk: Chunk,
    ) -> Result<(), ApiError> {
        let (blob, round, limits) = (get_blob(&chunk), plan.round, DeltaLimits::default());
        let (base_hash, target_sum) = (plan.find_weights_hash(blob.stripe, chunk.manifest.base_version), sum.clone());
        let key = (chunk.submission, chunk.stripe);
        let apply =
            move |deltas: Deltas| target_sum.lock().apply_change(round, change, &chunk, deltas, limits).map(drop);
        let load_and_apply = async {
            let encoded = match self.sums.find_unstored_chunk(key) {
                Some(encoded) => encoded,
                None => self.replica.load_chunk(blob).await?,
            };
            decode_chunk(&self.replica, &plan.layout, blob, base_hash, encoded, apply).await
        };
        let result = load_and_apply.await;
        if result.is_err() && change == SumChange::Subtract {
            // The round does not need this chunk, so its loss must not block the round.
            sum.lock().aggregator.clear_chunks();
            self.sums.request_full_catch_up();
        }
        result
    }
}

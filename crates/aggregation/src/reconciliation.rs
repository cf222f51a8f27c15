//! Removes the difference between the chunks that a running sum contains and those of its round's plan.
//!
//! During the open round that only saves time at the close, and uses only the chunks that this node stores.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use moefed_blobs::Replica;
use moefed_merge::{Chunk, ChunkSet, Deltas, SumChange, group_chunks};
use moefed_platform::process::get_core_count;
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, StripeIndex};

use crate::decoding::{decode_chunk, get_blob};
use crate::sums::{RunningSums, SharedSum};

const CONCURRENT_CHUNKS_PER_STRIPE: usize = 4;

pub struct Reconciler {
    pub replica: Arc<Replica>,
    pub sums: Arc<RunningSums>,
}

impl Reconciler {
    /// Adds the open round's stored chunks that were not added on arrival, and subtracts released ones.
    pub async fn catch_up_sums(&self, plan: &RoundPlan) {
        let mut targets = group_chunks(plan, self.replica.peers.node_id);
        for stripe in self.sums.list_stripes() {
            targets.entry(stripe).or_default();
        }
        let catch_up = |(stripe, target)| self.catch_up_stripe(plan, stripe, target);
        stream::iter(targets).for_each_concurrent(get_core_count().div_ceil(4), catch_up).await;
    }

    async fn catch_up_stripe(&self, plan: &RoundPlan, stripe: StripeIndex, mut target: ChunkSet) {
        target.retain(|_, chunk| self.replica.contains_blob(get_blob(chunk)));
        let sum = match target.is_empty() {
            true => self.sums.find_sum(stripe),
            false => self.sums.get_or_create(&plan.layout, stripe, plan.round),
        };
        let Some(sum) = sum else { return };
        // Keep the chunks that are not stored yet, and those that have arrived since the plan was made.
        let is_held = plan.placement.get_stripe(stripe).is_held_by(self.replica.peers.node_id);
        let added_chunks = sum.lock().aggregator.get_chunks().clone();
        for (submission, chunk) in added_chunks {
            if is_held && (plan.submissions.contains_key(&submission) || self.sums.is_recent(&submission)) {
                target.entry(submission).or_insert(chunk);
            }
        }
        if let Err(error) = self.reconcile_sum(plan, &sum, &target).await {
            tracing::debug!(%error, %stripe, "cannot update a running sum yet");
            self.sums.request_catch_up();
        }
    }

    /// Adds and subtracts chunks until `sum` contains those of `target`.
    pub(crate) async fn reconcile_sum(
        &self,
        plan: &RoundPlan,
        sum: &SharedSum,
        target: &ChunkSet,
    ) -> Result<(), ApiError> {
        let changes = sum.lock().aggregator.plan_changes(target);
        let apply_change = |(change, chunk)| async move {
            let result = self.apply_change(plan, sum.clone(), change, chunk).await;
            if result.is_err() && change == SumChange::Subtract {
                // The round does not need this chunk, so its loss must not block the round.
                sum.lock().aggregator.clear_chunks();
            }
            result
        };
        stream::iter(changes).map(Ok).try_for_each_concurrent(CONCURRENT_CHUNKS_PER_STRIPE, apply_change).await
    }

    async fn apply_change(
        &self,
        plan: &RoundPlan,
        sum: SharedSum,
        change: SumChange,
        chunk: Chunk,
    ) -> Result<(), ApiError> {
        let (blob, round) = (get_blob(&chunk), plan.round);
        let encoded = match self.sums.find_unstored_chunk(blob) {
            Some(encoded) => encoded,
            None => self.replica.load_chunk(chunk.submission, chunk.get_info()).await?,
        };
        let base_hash = plan.find_weights_hash(blob.stripe, chunk.manifest.base_version);
        let apply = move |deltas: Deltas| sum.lock().apply_change(round, change, chunk, deltas);
        decode_chunk(&self.replica, &plan.layout, blob, base_hash, encoded, apply).await
    }
}

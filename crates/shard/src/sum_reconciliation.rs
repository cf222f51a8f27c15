//! Removes the difference between the chunks that a running sum contains and those that the ledger lists for its round.
//!
//! During the open round that only saves time at the close, and uses only the chunks that this node stores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use moefed_merge::count_other_tokens;
use moefed_platform::process::get_core_count;
use moefed_protocol::{ApiError, ModelLayout, StripeIndex, Version};

use crate::Shard;
use crate::chunk::Chunk;
use crate::ledger_view::{HeldStripes, get_layout};
use crate::sums::{ChunkSet, Operation, SharedSum, SumRound};

const CATCH_UP_INTERVAL: Duration = Duration::from_millis(250);
const CONCURRENT_CHUNKS_PER_STRIPE: usize = 4;

/// The chunks that each stripe of this node should contain in one round.
pub(crate) struct RoundPlan {
    pub layout: Arc<ModelLayout>,
    pub round: SumRound,
    pub targets: BTreeMap<StripeIndex, ChunkSet>,
}

impl Shard {
    /// Returns `None` if `round` has been released or is a revert. The open round includes the pending submissions.
    pub(crate) async fn plan_round(&self, round: Version) -> Option<RoundPlan> {
        let (layout, policy, held_stripes, mut manifests, archived_ids) = self.ledger.read(|ledger| {
            let policy = ledger.get_round(round)?.policy;
            let manifests: Vec<_> = ledger
                .iterate_submissions()
                .filter(|(_, record)| record.round.unwrap_or(ledger.get_open_round()) == round)
                .map(|(submission, record)| (*submission, record.manifest.clone()))
                .collect();
            let archived = ledger.iterate_archived_submissions().filter(|(_, archived_round)| *archived_round == round);
            let archived_ids: Vec<_> = archived.map(|(submission, _)| submission).collect();
            Some((get_layout(ledger), policy, HeldStripes::new(ledger, self.node_id), manifests, archived_ids))
        })?;
        for submission in archived_ids {
            manifests.push((submission, self.ledger.load_manifest(submission).await.ok()?));
        }
        let mut targets = BTreeMap::<_, ChunkSet>::new();
        let feature_level = self.ledger.read(|ledger| Some(ledger.get_round(round)?.feature_level))?;
        let counts = manifests.iter().map(|(_, manifest)| (manifest.site.as_str(), &manifest.tokens));
        let other_token_counts = count_other_tokens(counts, &policy, feature_level);
        for ((submission, manifest), other_token_count) in manifests.iter().zip(other_token_counts) {
            for mut chunk in Chunk::iterate_held(*submission, manifest, &held_stripes) {
                chunk.other_token_count = other_token_count;
                targets.entry(chunk.get_info().stripe).or_default().insert(*submission, chunk);
            }
        }
        Some(RoundPlan { layout, round: SumRound { round, policy }, targets })
    }

    /// Adds the stored chunks that were not added on arrival, and subtracts released ones. Never returns.
    pub(crate) async fn follow_open_round(&self, round: Version) {
        loop {
            if let Some(policy) = self.ledger.read(|ledger| ledger.get_round(round).map(|round| round.policy)) {
                self.sums.begin_round(SumRound { round, policy });
            }
            if self.sums.take_catch_up_request()
                && let Some(mut plan) = self.plan_round(round).await
            {
                for stripe in self.sums.list_stripes() {
                    plan.targets.entry(stripe).or_default();
                }
                let layout = &plan.layout;
                stream::iter(plan.targets)
                    .for_each_concurrent(get_core_count().div_ceil(4), |(stripe, target)| {
                        self.catch_up_stripe(layout, stripe, round, target)
                    })
                    .await;
            }
            tokio::time::sleep(CATCH_UP_INTERVAL).await;
        }
    }

    async fn catch_up_stripe(
        &self,
        layout: &Arc<ModelLayout>,
        stripe: StripeIndex,
        round: Version,
        mut target: ChunkSet,
    ) {
        target.retain(|_, chunk| self.store.contains(&chunk.get_blob().get_key()));
        let sum =
            if target.is_empty() { self.sums.find_sum(stripe) } else { self.sums.get_or_create(layout, stripe, round) };
        let Some(sum) = sum else { return };
        // Keep what has arrived since the plan was made.
        let mut added_chunks = sum.lock().list_chunks();
        self.ledger.read(|ledger| {
            let is_held = ledger.get_placement().get_stripe(stripe).is_held_by(self.node_id);
            added_chunks.retain(|submission, _| is_held && ledger.get_submission(submission).is_some());
        });
        added_chunks.retain(|submission, _| !target.contains_key(submission));
        target.append(&mut added_chunks);
        if let Err(error) = self.reconcile_sum(layout, &sum, round, &target).await {
            tracing::debug!(%error, %stripe, "cannot update a running sum yet");
            self.sums.request_catch_up();
        }
    }

    /// Adds and subtracts chunks until `sum` contains those of `target`.
    pub(crate) async fn reconcile_sum(
        &self,
        layout: &ModelLayout,
        sum: &SharedSum,
        round: Version,
        target: &ChunkSet,
    ) -> Result<(), ApiError> {
        let operations = sum.lock().plan_operations(target);
        let apply_operation = |(operation, chunk): (Operation, Chunk)| async move {
            let result = async {
                let encoded = match self.blobs.arriving_chunks.find_chunk(chunk.get_blob()) {
                    Some(encoded) => encoded,
                    None => self.blobs.load_chunk(&chunk).await?,
                };
                let (sum, applied_chunk) = (sum.clone(), chunk.clone());
                let apply = move |deltas: &[f32]| sum.lock().apply_operation(round, operation, applied_chunk, deltas);
                chunk.decode_deltas(encoded, layout, &self.blobs, apply).await
            }
            .await;
            if result.is_err() && operation == Operation::Subtract {
                // The round does not need this chunk, so its loss must not block the round.
                sum.lock().clear();
            }
            result
        };
        stream::iter(operations).map(Ok).try_for_each_concurrent(CONCURRENT_CHUNKS_PER_STRIPE, apply_operation).await
    }
}

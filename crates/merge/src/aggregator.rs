//! One stripe's sum, together with the set of chunks that it contains.
//!
//! Weights are computed only when that set equals the round's, so chunks may be added speculatively, repeatedly and in
//! any order. A chunk is added again if another submission of its site changes its counts under the token cap.

use std::sync::Arc;

use moefed_protocol::{ApiError, MergePolicy, ModelLayout, StripeIndex};

use crate::chunk::{Chunk, ChunkSet, Contributor};
use crate::deltas::Deltas;
use crate::policy::BaseGroup;
use crate::stripe_sum::{StripeSum, SumChange};
use crate::validation::{ChunkMagnitude, DeltaLimits, validate_chunk};

pub struct Aggregator {
    layout: Arc<ModelLayout>,
    stripe: StripeIndex,
    policy: MergePolicy,
    /// Allocated by the first addition.
    sum: Option<StripeSum>,
    chunks: ChunkSet,
}

impl Aggregator {
    pub fn new(layout: Arc<ModelLayout>, stripe: StripeIndex, policy: MergePolicy) -> Self {
        Self { layout, stripe, policy, sum: None, chunks: ChunkSet::default() }
    }

    /// Empties the sum and keeps its allocation.
    pub fn reset(&mut self, policy: MergePolicy) {
        self.policy = policy;
        self.clear_chunks();
    }

    pub fn clear_chunks(&mut self) {
        self.chunks = ChunkSet::default();
        self.sum.iter_mut().for_each(|sum| sum.reset(self.policy));
    }

    /// Returns the size of the sum or, before the first addition, its smallest size.
    pub fn get_memory_bytes(&self) -> usize {
        let min_bytes = self.layout.get_stripe(self.stripe).parameter_count * size_of::<i64>();
        self.sum.as_ref().map_or(min_bytes, StripeSum::get_memory_bytes)
    }

    /// See [`StripeSum::add_deferred_chunks`].
    pub fn add_deferred_chunks(&mut self) {
        self.sum.iter_mut().for_each(StripeSum::add_deferred_chunks);
    }

    pub fn get_chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    /// Validates `deltas`, which are those of `chunk`, and returns their magnitude. A change that is repeated or fails
    /// does not affect the sum.
    pub fn apply_change(
        &mut self,
        change: SumChange,
        chunk: &Chunk,
        deltas: Deltas,
        limits: DeltaLimits,
    ) -> Result<ChunkMagnitude, ApiError> {
        match (change, self.chunks.find_contributor(&chunk.submission).cloned()) {
            (SumChange::Add, None) => self.update_sum(change, chunk, deltas, limits),
            (SumChange::Subtract, Some(added_chunk)) => self.update_sum(change, &added_chunk, deltas, limits),
            (SumChange::Add, Some(added_chunk)) if !self.contains_chunk(chunk) => {
                self.update_sum(SumChange::Subtract, &added_chunk, deltas, limits)?;
                self.update_sum(change, chunk, deltas, limits)
            }
            _ => validate_chunk(&self.layout, self.stripe, deltas, limits),
        }
    }

    fn update_sum(
        &mut self,
        change: SumChange,
        chunk: &Contributor,
        deltas: Deltas,
        limits: DeltaLimits,
    ) -> Result<ChunkMagnitude, ApiError> {
        let weights = chunk.get_group_weights(self.layout.get_stripe(self.stripe).group, &self.policy);
        let sum = self.sum.get_or_insert_with(|| StripeSum::new(&self.layout, self.stripe, self.policy));
        let result = sum.apply_change(change, &weights, deltas, limits);
        let magnitude = result.map_err(|error| error.into_api_error(&self.layout, self.stripe))?;
        match change {
            SumChange::Add => self.chunks.insert_contributor(chunk.clone()),
            SumChange::Subtract => self.chunks.remove_chunks(|submission| *submission == chunk.submission),
        }
        Ok(magnitude)
    }

    /// Subtracts the chunks of `subset`, a sum of the same stripe. Does nothing unless this sum contains them all.
    pub fn subtract_subset(&mut self, subset: &Self) {
        let is_subset = self.policy == subset.policy && subset.chunks.iter().all(|chunk| self.contains_chunk(chunk));
        if is_subset && let (Some(sum), Some(subset_sum)) = (&mut self.sum, &subset.sum) {
            sum.subtract_subset(subset_sum);
            self.chunks.remove_chunks(|submission| subset.chunks.contains_submission(submission));
        }
    }

    /// Returns whether the sum contains `chunk` with the same counts.
    pub fn contains_chunk(&self, chunk: &Contributor) -> bool {
        self.chunks.contains_contributor(chunk)
    }

    /// Returns the changes after which the sum contains `target`, starting from zero if that takes fewer.
    pub fn plan_changes(&mut self, target: &ChunkSet) -> Vec<(SumChange, Chunk)> {
        if self.chunks == *target {
            return Vec::new();
        }
        let surplus_chunks = self.chunks.iter().filter(|chunk| !target.contains_submission(&chunk.submission));
        let mut changes: Vec<_> =
            surplus_chunks.map(|chunk| (SumChange::Subtract, chunk.get_chunk(self.stripe))).collect();
        if 2 * changes.len() >= self.chunks.len() {
            changes.clear();
            self.clear_chunks();
        }
        let missing_chunks = target.iter().filter(|chunk| !self.contains_chunk(chunk));
        changes.extend(missing_chunks.map(|chunk| (SumChange::Add, chunk.get_chunk(self.stripe))));
        changes
    }

    /// Returns the stripe's next weights, or `None` unless the sum contains exactly `target`, which is not empty.
    pub fn compute_weights(&self, target: &ChunkSet, previous: &[f32], bases: &[BaseGroup]) -> Option<Vec<f32>> {
        let sum = self.sum.as_ref().filter(|_| self.chunks == *target)?;
        let mut weights = sum.compute_weights(previous);
        sum.write_statistics(&mut weights, bases);
        Some(weights)
    }
}

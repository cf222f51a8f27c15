//! The running sum of each stripe, together with the set of chunks that it contains.
//!
//! A sum and its set change under one lock, and weights are computed only when the set equals the round's. Adding a
//! chunk on arrival is therefore speculative, to save time at the close: a chunk outside the round is subtracted.
//! A chunk is subtracted and added again if another submission of its site changes its counts under the token cap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use moefed_merge::{BaseGroup, StripeSum};
use moefed_protocol::{MergePolicy, ModelLayout, StripeIndex, SubmissionId, Version};
use parking_lot::Mutex;

use crate::chunk::Chunk;

pub(crate) type ChunkSet = BTreeMap<SubmissionId, Chunk>;

/// Returns whether `chunks` has `chunk` with the same counts.
fn contains_chunk(chunks: &ChunkSet, chunk: &Chunk) -> bool {
    chunks.get(&chunk.submission).is_some_and(|member| member.other_token_count == chunk.other_token_count)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SumRound {
    pub round: Version,
    pub policy: MergePolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Add,
    Subtract,
}

pub(crate) struct RunningSum {
    layout: Arc<ModelLayout>,
    stripe: StripeIndex,
    round: SumRound,
    /// Allocated by the first addition, and cleared by the first addition of each round.
    sum: Option<StripeSum>,
    chunks: ChunkSet,
    /// Includes the size of `sum`.
    total_allocated_bytes: Arc<AtomicUsize>,
}

impl Drop for RunningSum {
    fn drop(&mut self) {
        self.total_allocated_bytes.fetch_sub(self.get_allocated_bytes(), Ordering::Relaxed);
    }
}

pub(crate) type SharedSum = Arc<Mutex<RunningSum>>;

impl RunningSum {
    fn get_allocated_bytes(&self) -> usize {
        self.sum.as_ref().map_or(0, StripeSum::get_allocated_bytes)
    }

    /// Does nothing if the sum has moved to another round, or if the operation has been applied already.
    pub fn apply_operation(&mut self, round: Version, operation: Operation, chunk: Chunk, deltas: &[f32]) {
        let is_applied = match operation {
            Operation::Add => contains_chunk(&self.chunks, &chunk),
            Operation::Subtract => !self.chunks.contains_key(&chunk.submission),
        };
        if round != self.round.round || is_applied {
            return;
        }
        let previous_bytes = self.get_allocated_bytes();
        let sum = match &mut self.sum {
            Some(sum) if self.chunks.is_empty() => {
                sum.reset(self.round.policy);
                sum
            }
            sum => sum.get_or_insert_with(|| StripeSum::new(&self.layout, self.stripe, self.round.policy)),
        };
        if let Some(added_chunk) = self.chunks.remove(&chunk.submission) {
            sum.subtract(&added_chunk.get_capped_tokens(&self.round.policy), deltas);
        }
        if operation == Operation::Add {
            sum.add(&chunk.get_capped_tokens(&self.round.policy), deltas);
            self.chunks.insert(chunk.submission, chunk);
        }
        // The addition wraps too, so this also subtracts when a sum becomes narrow again.
        self.total_allocated_bytes.fetch_add(sum.get_allocated_bytes().wrapping_sub(previous_bytes), Ordering::Relaxed);
    }

    pub fn clear(&mut self) {
        self.chunks.clear();
    }

    /// Returns the operations after which the sum contains `target`, starting from zero if that takes fewer.
    pub fn plan_operations(&mut self, target: &ChunkSet) -> Vec<(Operation, Chunk)> {
        let surplus_chunks = self.chunks.values().filter(|chunk| !target.contains_key(&chunk.submission));
        let mut operations: Vec<_> = surplus_chunks.map(|chunk| (Operation::Subtract, chunk.clone())).collect();
        if 2 * operations.len() >= self.chunks.len() {
            operations.clear();
            self.clear();
        }
        let missing_chunks = target.values().filter(|chunk| !contains_chunk(&self.chunks, chunk));
        operations.extend(missing_chunks.map(|chunk| (Operation::Add, chunk.clone())));
        operations
    }

    pub fn list_chunks(&self) -> ChunkSet {
        self.chunks.clone()
    }

    /// Returns `None` unless the sum contains exactly the chunks of `target`, which is not empty.
    pub fn compute_weights(
        &self,
        round: Version,
        target: &ChunkSet,
        previous: &[f32],
        bases: &[BaseGroup],
    ) -> Option<Vec<f32>> {
        let is_exact = round == self.round.round
            && self.chunks.len() == target.len()
            && target.values().all(|chunk| contains_chunk(&self.chunks, chunk));
        let sum = self.sum.as_ref().filter(|_| is_exact)?;
        let mut weights = sum.compute_weights(previous);
        sum.write_statistics(&mut weights, bases);
        Some(weights)
    }
}

#[derive(Default)]
struct Table {
    round: SumRound,
    /// Each sum with its size in bytes.
    sums: BTreeMap<StripeIndex, (u64, SharedSum)>,
}

/// The sums of one node. All of them are for the same round.
pub(crate) struct Sums {
    budget_bytes: u64,
    table: Mutex<Table>,
    memory_bytes: AtomicU64,
    allocated_bytes: Arc<AtomicUsize>,
    needs_catch_up: AtomicBool,
}

impl Sums {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes,
            table: Mutex::default(),
            memory_bytes: 0.into(),
            allocated_bytes: Arc::default(),
            needs_catch_up: false.into(),
        }
    }

    /// Returns the used part of the budget, in which each sum counts at its widest.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns the current size of all sums, including temporary ones.
    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes.load(Ordering::Relaxed)
    }

    /// Returns an empty sum, without a check of the budget.
    pub fn create_sum(&self, layout: &Arc<ModelLayout>, stripe: StripeIndex, round: SumRound) -> SharedSum {
        Arc::new(Mutex::new(RunningSum {
            layout: layout.clone(),
            stripe,
            round,
            sum: None,
            chunks: ChunkSet::new(),
            total_allocated_bytes: self.allocated_bytes.clone(),
        }))
    }

    /// Notes that a sum may lack a stored chunk, or contain a released one.
    pub fn request_catch_up(&self) {
        self.needs_catch_up.store(true, Ordering::Relaxed);
    }

    pub fn take_catch_up_request(&self) -> bool {
        self.needs_catch_up.swap(false, Ordering::Relaxed)
    }

    /// Empties every sum for `round`, and frees those that the previous round did not use.
    pub fn begin_round(&self, round: SumRound) {
        let mut table = self.table.lock();
        if std::mem::replace(&mut table.round, round) == round {
            return;
        }
        table.sums.retain(|_, (size_bytes, sum)| {
            let mut sum = sum.lock();
            sum.round = round;
            let was_used = !std::mem::take(&mut sum.chunks).is_empty();
            if !was_used {
                self.memory_bytes.fetch_sub(*size_bytes, Ordering::Relaxed);
            }
            was_used
        });
        self.request_catch_up();
    }

    /// Returns `None` if the sums are for another round, or if this one would exceed the memory budget.
    pub fn get_or_create(&self, layout: &Arc<ModelLayout>, stripe: StripeIndex, round: Version) -> Option<SharedSum> {
        let mut table = self.table.lock();
        if table.round.round != round {
            return None;
        }
        if let Some((_, sum)) = table.sums.get(&stripe) {
            return Some(sum.clone());
        }
        let size_bytes = StripeSum::get_memory_bytes(layout.get_stripe(stripe).parameter_count) as u64;
        if self.get_memory_bytes() + size_bytes > self.budget_bytes {
            return None;
        }
        self.memory_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let sum = self.create_sum(layout, stripe, table.round);
        table.sums.insert(stripe, (size_bytes, sum.clone()));
        Some(sum)
    }

    pub fn find_sum(&self, stripe: StripeIndex) -> Option<SharedSum> {
        self.table.lock().sums.get(&stripe).map(|(_, sum)| sum.clone())
    }

    pub fn contains_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> bool {
        self.find_sum(stripe).is_some_and(|sum| sum.lock().chunks.contains_key(&submission))
    }

    pub fn list_stripes(&self) -> Vec<StripeIndex> {
        self.table.lock().sums.keys().copied().collect()
    }

    /// Returns whether the chunk was added.
    pub fn add_on_arrival(&self, layout: &Arc<ModelLayout>, round: Version, chunk: Chunk, deltas: &[f32]) -> bool {
        let sum = self.get_or_create(layout, chunk.get_info().stripe, round);
        sum.map(|sum| sum.lock().apply_operation(round, Operation::Add, chunk, deltas)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::layout::Striping;
    use moefed_protocol::{ChunkInfo, Dtype, ExpertIndex, Hash, Manifest, TensorInfo, TensorRole, TokenCounts};

    use super::*;

    const PARAMETER_COUNT: usize = 100;
    const STRIPE: StripeIndex = StripeIndex(0);

    fn create_layout() -> Arc<ModelLayout> {
        let roles =
            [("gate.norm", TensorRole::Shared), ("experts.0.weight", TensorRole::Expert { expert: ExpertIndex(0) })];
        let create_tensor = |(name, role): (&str, _)| TensorInfo {
            name: name.into(),
            dtype: Dtype::F32,
            shape: vec![PARAMETER_COUNT as u64],
            role,
        };
        Arc::new(ModelLayout::new(1, roles.map(create_tensor).into(), Striping::default()).unwrap())
    }

    fn create_chunk(token_count: u32) -> Chunk {
        let manifest = Manifest {
            cluster_id: "test".into(),
            site: "site".into(),
            base_version: Version(0),
            tokens: TokenCounts([(ExpertIndex(0), token_count)].into()),
            chunks: vec![ChunkInfo { stripe: STRIPE, hash: Hash::default(), length: 1 }],
            nonce: 0,
        };
        Chunk::find(manifest.compute_id(), Arc::new(manifest), STRIPE).unwrap()
    }

    #[test]
    fn allocated_bytes_follow_the_width_of_a_sum_until_it_is_freed() {
        let (sums, layout) = (Sums::new(u64::MAX), create_layout());
        let begin_round = |round| sums.begin_round(SumRound { round: Version(round), ..SumRound::default() });
        for (round, token_count, expected_bytes_per_parameter) in [(1, 1, 8), (1, u32::MAX, 16), (2, 1, 8)] {
            begin_round(round);
            assert!(sums.add_on_arrival(&layout, Version(round), create_chunk(token_count), &[1.0; PARAMETER_COUNT]));
            assert_eq!(sums.get_allocated_bytes(), expected_bytes_per_parameter * PARAMETER_COUNT);
        }
        (3..=4).for_each(begin_round);
        assert_eq!(sums.get_allocated_bytes(), 0);
    }
}

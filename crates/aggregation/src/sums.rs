//! The running sums of one node: an [`Aggregator`] for each stripe, within a memory budget and all for the same round.
//!
//! Adding a chunk on arrival is speculative, to save time at the close: a chunk outside the round is subtracted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use moefed_blobs::BlobId;
use moefed_merge::{Aggregator, Chunk, Deltas, StripeSum, SumChange};
use moefed_protocol::{MergePolicy, ModelLayout, StripeIndex, SubmissionId, Version};
use parking_lot::Mutex;

pub(crate) struct RunningSum {
    pub round: Version,
    pub aggregator: Aggregator,
}

pub(crate) type SharedSum = Arc<Mutex<RunningSum>>;

impl RunningSum {
    /// Does nothing if the sum has moved to another round.
    pub fn apply_change(&mut self, round: Version, change: SumChange, chunk: Chunk, deltas: Deltas) {
        if round == self.round {
            self.aggregator.apply_change(change, chunk, deltas);
        }
    }
}

#[derive(Default)]
struct Table {
    round: Version,
    policy: MergePolicy,
    /// Each sum with its size in bytes.
    sums: BTreeMap<StripeIndex, (u64, SharedSum)>,
    /// The submissions with a chunk that arrived after the last catch-up began. Its plan may lack them.
    recent_submissions: BTreeSet<SubmissionId>,
}

#[derive(Default)]
pub struct RunningSums {
    budget_bytes: u64,
    table: Mutex<Table>,
    memory_bytes: AtomicU64,
    needs_catch_up: AtomicBool,
    /// A chunk is added before its fsync. If the round closes in between, the subtraction needs its bytes.
    unstored_chunks: Mutex<BTreeMap<BlobId, Weak<Bytes>>>,
}

impl RunningSums {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, ..Self::default() }
    }

    /// Returns the used part of the budget, in which each sum counts at its widest.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns an empty sum, without a check of the budget.
    pub(crate) fn create_sum(&self, round: Version, aggregator: Aggregator) -> SharedSum {
        Arc::new(Mutex::new(RunningSum { round, aggregator }))
    }

    /// Notes that a sum may lack a stored chunk, or contain a released one.
    pub fn request_catch_up(&self) {
        self.needs_catch_up.store(true, Ordering::Relaxed);
    }

    /// Returns whether a catch-up is due. Its plan must be made after this call.
    pub fn take_catch_up_request(&self) -> bool {
        self.table.lock().recent_submissions.clear();
        self.unstored_chunks.lock().retain(|_, data| data.strong_count() > 0);
        self.needs_catch_up.swap(false, Ordering::Relaxed)
    }

    /// Empties every sum for `round`, and frees those that the previous round did not use.
    pub fn begin_round(&self, round: Version, policy: MergePolicy) {
        let mut table = self.table.lock();
        if (table.round, table.policy) == (round, policy) {
            return;
        }
        (table.round, table.policy) = (round, policy);
        table.sums.retain(|_, (size_bytes, sum)| {
            let mut sum = sum.lock();
            let was_used = !sum.aggregator.get_chunks().is_empty();
            sum.round = round;
            sum.aggregator.reset(policy);
            if !was_used {
                self.memory_bytes.fetch_sub(*size_bytes, Ordering::Relaxed);
            }
            was_used
        });
        self.request_catch_up();
    }

    /// Returns `None` if the sums are for another round, or if this one would exceed the memory budget.
    pub(crate) fn get_or_create(
        &self,
        layout: &Arc<ModelLayout>,
        stripe: StripeIndex,
        round: Version,
    ) -> Option<SharedSum> {
        let mut table = self.table.lock();
        if table.round != round {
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
        let sum = self.create_sum(round, Aggregator::new(layout.clone(), stripe, table.policy));
        table.sums.insert(stripe, (size_bytes, sum.clone()));
        Some(sum)
    }

    pub(crate) fn find_sum(&self, stripe: StripeIndex) -> Option<SharedSum> {
        self.table.lock().sums.get(&stripe).map(|(_, sum)| sum.clone())
    }

    /// Returns whether a released chunk is in no sum, and otherwise schedules its subtraction.
    pub fn release_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> bool {
        let sum = self.find_sum(stripe).filter(|sum| sum.lock().aggregator.get_chunks().contains_key(&submission));
        sum.inspect(|_| self.request_catch_up()).is_none()
    }

    pub(crate) fn list_stripes(&self) -> Vec<StripeIndex> {
        self.table.lock().sums.keys().copied().collect()
    }

    /// Returns whether the chunk was added.
    pub(crate) fn add_on_arrival<'a>(
        &self,
        layout: &Arc<ModelLayout>,
        round: Version,
        chunk: Chunk,
        deltas: impl Into<Deltas<'a>>,
    ) -> bool {
        self.table.lock().recent_submissions.insert(chunk.submission);
        let sum = self.get_or_create(layout, chunk.get_info().stripe, round);
        sum.map(|sum| sum.lock().apply_change(round, SumChange::Add, chunk, deltas.into())).is_some()
    }

    pub(crate) fn is_recent(&self, submission: &SubmissionId) -> bool {
        self.table.lock().recent_submissions.contains(submission)
    }

    /// [`Self::find_unstored_chunk`] returns `data` until the result is dropped.
    pub(crate) fn register_unstored_chunk(&self, blob: BlobId, data: Bytes) -> Arc<Bytes> {
        let mut chunks = self.unstored_chunks.lock();
        // A retry may overlap the first upload of a chunk.
        let data = chunks.get(&blob).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(data));
        chunks.insert(blob, Arc::downgrade(&data));
        data
    }

    pub(crate) fn find_unstored_chunk(&self, blob: BlobId) -> Option<Bytes> {
        self.unstored_chunks.lock().get(&blob)?.upgrade().map(Arc::unwrap_or_clone)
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
            encoding: None,
        };
        Chunk::find(manifest.compute_id(), Arc::new(manifest), STRIPE).unwrap()
    }

    #[test]
    fn sum_counts_at_its_widest_until_a_round_has_not_used_it() {
        let (sums, layout) = (RunningSums::new(u64::MAX), create_layout());
        let begin_round = |round| sums.begin_round(Version(round), MergePolicy::default());
        for (round, token_count) in [(1, 1), (1, u32::MAX), (2, 1)] {
            begin_round(round);
            assert!(sums.add_on_arrival(&layout, Version(round), create_chunk(token_count), &[1.0; PARAMETER_COUNT]));
            assert_eq!(sums.get_memory_bytes(), 16 * PARAMETER_COUNT as u64);
        }
        (3..=4).for_each(begin_round);
        assert_eq!((sums.get_memory_bytes(), sums.list_stripes()), (0, vec![]));
    }
}

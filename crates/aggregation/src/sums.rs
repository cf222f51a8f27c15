//! The running sums of one node: an [`Aggregator`] for each stripe, within a memory budget.
//!
//! Adding a chunk on arrival is speculative, to save time at the close: a chunk outside the round is subtracted.
//!
//! Invariants:
//! - Each sum is for the table's round or, once its weights are durable, for the next.
//! - Each sum of the table counts against the budget at its actual width. One that would widen beyond it is emptied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use moefed_merge::{Aggregator, Chunk, ChunkMagnitude, DeltaLimits, Deltas, SumChange};
use moefed_protocol::plan::RoundPlan;
use moefed_protocol::{ApiError, MergePolicy, ModelLayout, StripeIndex, SubmissionId, Version};
use parking_lot::Mutex;

pub(crate) type ChunkKey = (SubmissionId, StripeIndex);

#[derive(Default)]
struct Budget {
    limit_bytes: AtomicU64,
    used_bytes: AtomicU64,
}

/// A sum's part of the budget, until this is dropped.
struct Reservation {
    budget: Arc<Budget>,
    size_bytes: u64,
}

impl Reservation {
    /// Returns false, and changes nothing, if the budget does not have `size_bytes`.
    fn try_resize(&mut self, size_bytes: usize) -> bool {
        let (Budget { limit_bytes, used_bytes }, size_bytes) = (&*self.budget, size_bytes as u64);
        let limit_bytes = if size_bytes < self.size_bytes { u64::MAX } else { limit_bytes.load(Ordering::Relaxed) };
        let resize = |total: u64| Some(total - self.size_bytes + size_bytes).filter(|total| *total <= limit_bytes);
        let fits = size_bytes == self.size_bytes
            || used_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, resize).is_ok();
        if fits {
            self.size_bytes = size_bytes;
        }
        fits
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.try_resize(0);
    }
}

pub(crate) struct RunningSum {
    pub round: Version,
    pub aggregator: Aggregator,
    /// `None` in a temporary sum.
    reservation: Option<Reservation>,
}

pub(crate) type SharedSum = Arc<Mutex<RunningSum>>;

impl RunningSum {
    /// Returns a sum that does not count against the budget.
    pub fn create_temporary(plan: &RoundPlan, stripe: StripeIndex) -> SharedSum {
        let aggregator = Aggregator::new(plan.layout.clone(), stripe, plan.policy);
        Arc::new(Mutex::new(Self { round: plan.round, aggregator, reservation: None }))
    }

    /// Returns `None`, and does nothing, if the sum is for another round.
    pub fn apply_change(
        &mut self,
        round: Version,
        change: SumChange,
        chunk: &Chunk,
        deltas: Deltas,
        limits: DeltaLimits,
    ) -> Result<Option<ChunkMagnitude>, ApiError> {
        let result = (round == self.round).then(|| self.aggregator.apply_change(change, chunk, deltas, limits));
        self.update_reservation();
        result.transpose()
    }

    /// Begins the round after that of `surplus`, with the chunks of `surplus`.
    pub fn advance_round(&mut self, surplus: &mut RunningSum) {
        self.round = surplus.round.get_next();
        self.aggregator.clear_chunks();
        if !surplus.aggregator.get_chunks().is_empty() {
            std::mem::swap(&mut self.aggregator, &mut surplus.aggregator);
        }
        self.update_reservation();
    }

    fn update_reservation(&mut self) {
        let Some(reservation) = &mut self.reservation else { return };
        if reservation.try_resize(self.aggregator.get_memory_bytes()) {
            return;
        }
        self.aggregator.add_deferred_chunks();
        if !reservation.try_resize(self.aggregator.get_memory_bytes()) {
            // No round has this number, so the stripe is summed at the close.
            self.round = Version(0);
            self.aggregator.clear_chunks();
        }
    }
}

#[derive(Default)]
struct Table {
    round: Version,
    policy: MergePolicy,
    sums: BTreeMap<StripeIndex, SharedSum>,
}

/// The chunks for which the sums may differ from the open round's plan.
#[derive(Default)]
pub struct CatchUpRequest {
    pub(crate) chunks: BTreeSet<ChunkKey>,
    /// Every chunk of the plan, in addition to `chunks`.
    pub(crate) includes_plan: bool,
}

#[derive(Default)]
pub struct RunningSums {
    budget: Arc<Budget>,
    table: Mutex<Table>,
    catch_up_request: Mutex<CatchUpRequest>,
    /// A chunk is added before its fsync. If the round closes in between, the subtraction needs its bytes.
    unstored_chunks: Mutex<BTreeMap<ChunkKey, Weak<Bytes>>>,
}

impl RunningSums {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget: Arc::new(Budget { limit_bytes: budget_bytes.into(), ..Budget::default() }), ..Self::default() }
    }

    /// [`Self::begin_round`] frees the sums beyond a lower limit.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        self.budget.limit_bytes.store(limit_bytes, Ordering::Relaxed);
    }

    /// Returns the used part of the budget.
    pub fn get_memory_bytes(&self) -> u64 {
        self.budget.used_bytes.load(Ordering::Relaxed)
    }

    /// Notes stored chunks that their sums may lack, or released ones that they may contain.
    pub fn request_catch_up(&self, chunks: impl IntoIterator<Item = ChunkKey>) {
        self.catch_up_request.lock().chunks.extend(chunks);
    }

    /// Notes that a sum has been emptied.
    pub(crate) fn request_full_catch_up(&self) {
        self.catch_up_request.lock().includes_plan = true;
    }

    /// Returns the catch-up that is due, if any. Its plan must be made after this call.
    pub fn take_catch_up_request(&self) -> Option<CatchUpRequest> {
        self.unstored_chunks.lock().retain(|_, data| data.strong_count() > 0);
        let request = std::mem::take(&mut *self.catch_up_request.lock());
        (request.includes_plan || !request.chunks.is_empty()).then_some(request)
    }

    /// Empties each sum that is not yet for `round` and `policy`, and frees those that the previous round did not use.
    pub fn begin_round(&self, round: Version, policy: MergePolicy) {
        let mut table = self.table.lock();
        // A freed sum's stripe is summed at the close.
        while self.get_memory_bytes() > self.budget.limit_bytes.load(Ordering::Relaxed)
            && table.sums.pop_last().is_some()
        {}
        if (table.round, table.policy) == (round, policy) {
            return;
        }
        let (is_new_round, is_same_policy) = (table.round != round, table.policy == policy);
        (table.round, table.policy) = (round, policy);
        table.sums.retain(|_, sum| {
            let mut sum = sum.lock();
            let has_advanced = is_new_round && sum.round == round;
            let was_used = has_advanced || !sum.aggregator.get_chunks().is_empty();
            if !(has_advanced && is_same_policy) {
                sum.round = round;
                sum.aggregator.reset(policy);
                sum.update_reservation();
            }
            was_used
        });
        self.request_full_catch_up();
    }

    /// Returns the stripe's sum, which may be for another round. Returns `None` if there is none, and either the table
    /// is for another round or a new sum would exceed the memory budget.
    pub(crate) fn get_or_create(
        &self,
        layout: &Arc<ModelLayout>,
        stripe: StripeIndex,
        round: Version,
    ) -> Option<SharedSum> {
        let mut table = self.table.lock();
        if let Some(sum) = table.sums.get(&stripe) {
            return Some(sum.clone());
        }
        let aggregator = Aggregator::new(layout.clone(), stripe, table.policy);
        let mut reservation = Reservation { budget: self.budget.clone(), size_bytes: 0 };
        if table.round != round || !reservation.try_resize(aggregator.get_memory_bytes()) {
            return None;
        }
        let sum = Arc::new(Mutex::new(RunningSum { round, aggregator, reservation: Some(reservation) }));
        table.sums.insert(stripe, sum.clone());
        Some(sum)
    }

    pub(crate) fn find_sum(&self, stripe: StripeIndex) -> Option<SharedSum> {
        self.table.lock().sums.get(&stripe).cloned()
    }

    /// Returns whether a released chunk is in no sum, and otherwise schedules its subtraction.
    pub fn release_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> bool {
        let sum =
            self.find_sum(stripe).filter(|sum| sum.lock().aggregator.get_chunks().contains_submission(&submission));
        sum.inspect(|_| self.request_catch_up([(submission, stripe)])).is_none()
    }

    /// Empties the sum that contains a released chunk, for a caller that cannot wait for the subtraction.
    pub fn discard_sum_with_chunk(&self, submission: SubmissionId, stripe: StripeIndex) {
        let Some(sum) = self.find_sum(stripe) else { return };
        let aggregator = &mut sum.lock().aggregator;
        if aggregator.get_chunks().contains_submission(&submission) {
            aggregator.clear_chunks();
            self.request_full_catch_up();
        }
    }

    /// Validates and adds the chunk, and returns its magnitude. Returns `None` if its stripe has no sum for `round`.
    pub(crate) fn add_on_arrival(
        &self,
        layout: &Arc<ModelLayout>,
        round: Version,
        chunk: &Chunk,
        deltas: Deltas,
        limits: DeltaLimits,
    ) -> Result<Option<ChunkMagnitude>, ApiError> {
        let sum = self.get_or_create(layout, chunk.stripe, round);
        sum.map_or(Ok(None), |sum| sum.lock().apply_change(round, SumChange::Add, chunk, deltas, limits))
    }

    /// [`Self::find_unstored_chunk`] returns `data` until the result is dropped.
    pub(crate) fn register_unstored_chunk(&self, key: ChunkKey, data: Bytes) -> Arc<Bytes> {
        let mut chunks = self.unstored_chunks.lock();
        // A retry may overlap the first upload of a chunk.
        let data = chunks.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(data));
        chunks.insert(key, Arc::downgrade(&data));
        data
    }

    pub(crate) fn find_unstored_chunk(&self, key: ChunkKey) -> Option<Bytes> {
        self.unstored_chunks.lock().get(&key)?.upgrade().map(Arc::unwrap_or_clone)
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::layout::Striping;
    use moefed_protocol::{
        ChunkInfo, Dtype, ExpertIndex, FeatureLevel, Hash, Manifest, TensorInfo, TensorRole, TokenCounts,
    };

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
            privacy: None,
            unused_tensors: Default::default(),
            training_config_hash: None,
            package_hash: None,
        };
        Chunk::find(manifest.compute_id(), Arc::new(manifest.summarize(FeatureLevel::LATEST)), STRIPE).unwrap()
    }

    /// Returns whether the chunk was validated by an addition.
    fn add_chunk(sums: &RunningSums, round: u64, token_count: u32) -> bool {
        let (chunk, deltas) = (create_chunk(token_count), Deltas::Values(&[1.0; PARAMETER_COUNT]));
        sums.begin_round(Version(round), MergePolicy::default());
        sums.add_on_arrival(&create_layout(), Version(round), &chunk, deltas, DeltaLimits::default()).unwrap().is_some()
    }

    #[test]
    fn sum_counts_at_its_actual_width_until_a_round_has_not_used_it() {
        let sums = RunningSums::new(u64::MAX);
        for (round, token_count, expected_width) in [(1, 1, 8), (1, u32::MAX, 16), (2, 1, 8)] {
            assert!(add_chunk(&sums, round, token_count));
            assert_eq!(sums.get_memory_bytes(), expected_width * PARAMETER_COUNT as u64);
        }
        (3..=4).for_each(|round| sums.begin_round(Version(round), MergePolicy::default()));
        assert_eq!(sums.get_memory_bytes(), 0);
        assert!(sums.find_sum(STRIPE).is_none());
    }

    #[test]
    fn sum_that_would_widen_beyond_the_budget_is_unused_until_the_next_round() {
        let sums = RunningSums::new(15 * PARAMETER_COUNT as u64);
        assert!(add_chunk(&sums, 1, 1) && add_chunk(&sums, 1, u32::MAX));
        assert!(!add_chunk(&sums, 1, 2));
        assert_eq!(sums.find_sum(STRIPE).unwrap().lock().aggregator.get_memory_bytes(), 8 * PARAMETER_COUNT);
        assert_eq!(sums.get_memory_bytes(), 8 * PARAMETER_COUNT as u64);
        assert!(add_chunk(&sums, 2, 2));
    }
}

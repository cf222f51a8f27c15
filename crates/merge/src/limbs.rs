//! The exact sums of consecutive parameters that share their weights. Each is `high * 2^60 + low`.
//!
//! Invariants:
//! - No low limb exceeds `bound` in magnitude, and `bound` is at most [`MAX_LOW_LIMB`].
//! - An addition touches the low limbs alone while the bound allows it. Otherwise it carries into the high limbs, which
//!   resets the bound. Large sums therefore cost more memory, but hardly more time (journal/running-sum.md).
//! - A weight is below 2^48 (65,536 counts below 2^32) and a fixed-point delta is below 2^50, so the limbs hold the sum
//!   of 2^25 submissions.
//! - Deferred chunks count as part of the low limbs, also in `bound`. Adding one chunk is limited by the memory's
//!   bandwidth, so several are added in one pass (journal/noisy-codec.md).

use std::borrow::Cow;
use std::sync::Arc;

use moefed_codec::{LevelFrame, LevelReader, Run, RunLevels, match_levels};

use crate::deltas::{DeltaError, DeltaReader};
use crate::kernels::{self, LOW_LIMB_BITS};

/// Leaves room for the low part of a carrying addition's product.
const MAX_LOW_LIMB: u128 = i64::MAX as u128 - (1 << LOW_LIMB_BITS);

const BATCH_CHUNK_COUNT: usize = kernels::MAX_RUN_COUNT;
/// So many limbs stay in the cache from their initialization to the addition of a batch.
const BATCH_TILE_LENGTH: usize = 8192;

/// A valid chunk of planes in which every level's fixed-point delta is the level times that of its step.
#[derive(Clone)]
pub(crate) struct DeferredChunk {
    pub frame: Arc<LevelFrame<'static>>,
    pub size_bytes: usize,
    pub weight: i64,
}

/// Adds deferred chunks to consecutive tiles of low limbs.
struct BatchReader<'a>(Vec<(LevelReader<'a>, i64)>);

impl<'a> BatchReader<'a> {
    fn new(chunks: &'a [DeferredChunk]) -> Self {
        Self(chunks.iter().map(|chunk| (LevelReader::new(&chunk.frame), chunk.weight)).collect())
    }

    fn add_to_tile(&mut self, mut tile: &mut [i64]) {
        while !tile.is_empty() {
            let length = self.0.iter().map(|(reader, _)| reader.get_max_run_length()).fold(tile.len(), usize::min);
            let low = tile.split_off_mut(..length).expect("the length is at most the tile's");
            let (mut narrow_runs, mut narrow_count) = ([(&[][..], 0); BATCH_CHUNK_COUNT], 0);
            for (reader, weight) in &mut self.0 {
                match reader.read_run::<()>(length, &[]).expect("a deferred chunk has been validated") {
                    Run::Levels { levels: RunLevels::Narrow(levels), step } => {
                        narrow_runs[narrow_count] = (levels, compute_factor(step, *weight));
                        narrow_count += 1;
                    }
                    run => add_run(low, None, run, *weight),
                }
            }
            kernels::accumulate_narrow_levels(low, &narrow_runs[..narrow_count]);
        }
    }
}

/// It wraps only if every level of `step` is 0.
fn compute_factor(step: f32, weight: i64) -> i64 {
    weight.wrapping_mul(kernels::convert_to_fixed_point(step))
}

fn add_run(low: &mut [i64], high: Option<&mut [i64]>, run: Run, weight: i64) {
    match (run, high) {
        (Run::Values(deltas), None) => kernels::accumulate_values(low, deltas, weight),
        (Run::Values(deltas), Some(high)) => kernels::accumulate_values_with_carry(low, high, deltas, weight),
        (Run::Levels { levels, step }, None) => kernels::accumulate_levels(low, levels, compute_factor(step, weight)),
        (Run::Levels { levels, step }, Some(high)) => {
            let factor = i128::from(weight) * i128::from(kernels::convert_to_fixed_point(step));
            match_levels!(levels, |levels| kernels::accumulate_levels_with_carry(low, high, levels, factor))
        }
    }
}

fn compute_max_change(largest_delta: f32, weight: i64) -> u128 {
    u128::from(weight.unsigned_abs()) * u128::from(kernels::convert_to_fixed_point(largest_delta).unsigned_abs())
}

#[derive(Clone)]
pub(crate) struct Limbs {
    length: usize,
    /// The limbs beyond its length are zero. The first addition extends it run by run, which saves a pass over memory.
    low: Vec<i64>,
    /// Empty until the first carry.
    high: Vec<i64>,
    bound: u128,
    deferred_chunks: Vec<DeferredChunk>,
}

impl Limbs {
    pub fn new(length: usize) -> Self {
        Self { length, low: Vec::with_capacity(length), high: Vec::new(), bound: 0, deferred_chunks: Vec::new() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.length + self.high.len()) * size_of::<i64>()
            + self.deferred_chunks.iter().map(|chunk| chunk.size_bytes).sum::<usize>()
    }

    /// Keeps the allocation of the low limbs.
    pub fn clear_sums(&mut self) {
        self.low.clear();
        self.deferred_chunks.clear();
        (self.high, self.bound) = (Vec::new(), 0);
    }

    /// Adds `chunk`, whose weight is positive, now or with later ones. Returns false, and changes nothing, if that could
    /// need a carry.
    pub fn defer_chunk(&mut self, chunk: DeferredChunk, largest_delta: f32) -> bool {
        let bound = self.bound + compute_max_change(largest_delta, chunk.weight);
        if bound > MAX_LOW_LIMB {
            return false;
        }
        self.bound = bound;
        self.deferred_chunks.push(chunk);
        if self.deferred_chunks.len() == BATCH_CHUNK_COUNT {
            self.add_deferred_chunks();
        }
        true
    }

    pub fn add_deferred_chunks(&mut self) {
        let chunks = std::mem::take(&mut self.deferred_chunks);
        let mut batch = BatchReader::new(&chunks);
        for start in (0..self.length).step_by(BATCH_TILE_LENGTH).take_while(|_| !chunks.is_empty()) {
            let end = self.length.min(start + BATCH_TILE_LENGTH);
            self.low.resize(self.low.len().max(end), 0);
            batch.add_to_tile(&mut self.low[start..end]);
        }
    }

    /// Adds `weight` times each delta that `reader` returns below index `end`. A negative weight must reverse an
    /// earlier call with the same deltas.
    pub fn add_deltas(&mut self, reader: &mut DeltaReader, end: usize, weight: i64) -> Result<(), DeltaError> {
        self.add_deferred_chunks();
        // Until the first carry, the bound is the sum of the additions' largest changes.
        let lowers_bound = weight < 0 && self.high.is_empty();
        let (start, mut max_change, mut is_carrying) = (reader.position, 0, false);
        let result = loop {
            if reader.position == end {
                break Ok(());
            }
            let offset = reader.position - start;
            let (run, largest_delta) = match reader.read_run(end, false, &self.low[offset..]) {
                Ok(output) => output,
                Err(error) => break Err(error),
            };
            let range = offset..offset + run.get_length();
            self.low.resize(self.low.len().max(range.end), 0);
            max_change = max_change.max(compute_max_change(largest_delta, weight));
            if !lowers_bound && !is_carrying && self.bound + max_change > MAX_LOW_LIMB {
                is_carrying = true;
                self.high.resize(self.length, 0);
                kernels::propagate_carries(&mut self.low[..offset], &mut self.high);
            }
            add_run(&mut self.low[range.clone()], is_carrying.then(|| &mut self.high[range]), run, weight);
        };
        self.bound = match (is_carrying, lowers_bound) {
            // After an error, the remaining limbs have not carried.
            (true, _) if reader.position - start < self.length => self.bound.max(1 << LOW_LIMB_BITS),
            (true, _) => 1 << LOW_LIMB_BITS,
            (false, true) => self.bound.checked_sub(max_change).expect("subtract must reverse an earlier add"),
            (false, false) => self.bound + max_change,
        };
        result
    }

    /// Subtracts `subset`, each of whose additions this has had too.
    pub fn subtract_subset(&mut self, subset: &Self) {
        let mut subset = Cow::Borrowed(subset);
        if !subset.deferred_chunks.is_empty() {
            subset.to_mut().add_deferred_chunks();
        }
        self.add_deferred_chunks();
        if self.high.is_empty() && subset.high.is_empty() {
            self.bound = self.bound.checked_sub(subset.bound).expect("subtract must reverse an earlier add");
            return kernels::subtract_limbs(&mut self.low, &subset.low);
        }
        self.high.resize(self.length, 0);
        kernels::propagate_carries(&mut self.low, &mut self.high);
        kernels::subtract_limbs(&mut self.low, &subset.low);
        kernels::subtract_limbs(&mut self.high, &subset.high);
        kernels::propagate_carries(&mut self.low, &mut self.high);
        self.bound = 1 << LOW_LIMB_BITS;
    }

    /// Adds each sum, divided by `total_weight`, to its element of `weights`.
    pub fn add_means(&self, weights: &mut [f32], total_weight: f64) {
        let is_complete = self.low.len() == weights.len() || !self.deferred_chunks.is_empty();
        assert!(is_complete, "a sum with a positive total weight has all its limbs");
        let (mut batch, mut tile) = (BatchReader::new(&self.deferred_chunks), Vec::new());
        for (start, weights) in (0..).step_by(BATCH_TILE_LENGTH).zip(weights.chunks_mut(BATCH_TILE_LENGTH)) {
            let mut low = &self.low[start.min(self.low.len())..(start + weights.len()).min(self.low.len())];
            if !self.deferred_chunks.is_empty() {
                low.clone_into(&mut tile);
                tile.resize(weights.len(), 0);
                batch.add_to_tile(&mut tile);
                low = &tile;
            }
            if self.high.is_empty() {
                kernels::add_narrow_means(weights, low, total_weight);
            } else {
                let join_limbs = |(low, high): (&i64, &i64)| (i128::from(*high) << LOW_LIMB_BITS) + i128::from(*low);
                kernels::add_wide_means(weights, low.iter().zip(&self.high[start..]).map(join_limbs), total_weight);
            }
        }
    }
}

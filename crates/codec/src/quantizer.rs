//! Chooses the steps and levels of quantized deltas, and of the rounded copy of weights. See journal/quantization.md.
//!
//! Invariants:
//! - Results depend on the arguments alone: sums have a fixed order, and flush-to-zero mode does not affect them.
//! - A zero stays zero.
//! - The step of a delta is a multiple of 2^-40 and its level has at most 15 bits, so the merge rounds nothing more.

mod line_scales;

use std::ops::{Range, RangeInclusive};

use moefed_protocol::api::Precision;
use moefed_protocol::layout::Slice;
use moefed_protocol::{FeatureLevel, ModelLayout, StripeIndex, TensorRole};

use crate::levels::{
    LevelBlock, Levels, MAX_WEIGHT_LEVEL, MIN_BLOCK_LENGTH, STEP_RANGE, compute_weight_level, round_to_level,
};
use crate::lossy::{get_max_magnitude, round_to_bf16};
use crate::simd::{LANE_COUNT, Simd, dispatch};
use crate::{DeltaOptions, InstructionSet, frame};

const MAX_BLOCK_LENGTH: usize = 8192;
/// The mean magnitude of a delta's level. It bounds the entropy of any distribution at 3.5 bits.
const MEAN_DELTA_LEVEL: f64 = 2.0;
/// The same for a noisy delta. Its rounding error then has a fifth of the noise's variance.
const MEAN_NOISY_DELTA_LEVEL: f64 = 0.5;
/// Noise dithers an interval of up to this many deviations, so that a small signal is not rounded to zero in every round.
const MAX_INTERVAL_PER_DEVIATION: f64 = 3.0;
const MAX_DELTA_LEVEL: f64 = 32_766.0;
/// The resolution of the merge.
const MIN_DELTA_STEP: f64 = 1.0 / (1u64 << 40) as f64;
/// The largest step of a weight, as a multiple of the mean magnitude of its tensor's last update.
const MAX_STEP_PER_UPDATE: f64 = 2.0;
/// The values that a tensor's last update can give its digit of [`Precision`].
const DIGIT_RANGE: RangeInclusive<i32> = 4..=12;
/// For a tensor whose last update is unknown or zero.
const DEFAULT_DIGIT: i32 = 9;
/// A tensor with this digit is not rounded.
const EXACT_DIGIT: i32 = 1;
const DIGIT_COUNT: usize = 16;
/// Like [`MAX_STEP_PER_UPDATE`], if the update was mostly noise. The copy's error is then 0.7 to 1.4 times the update.
const MAX_STEP_PER_NOISY_UPDATE: f64 = 6.0;
/// A [`Precision`] with this lowest digit is that of noisy weights. Its other digits belong to the tensors.
const NOISY_MARKER: u64 = 2;
/// Such a precision stores each digit minus the start of this range.
const NOISY_DIGIT_RANGE: RangeInclusive<i32> = -4..=11;
/// Adding a subnormal term to a sum of at least this value never changes it.
const INITIAL_SUM: f32 = 1.0 / (1u128 << 100) as f32;
/// Vectors up to this length, such as biases and the gains of a normalization, are downloaded exactly.
const MAX_EXACT_VECTOR_LENGTH: u64 = 8192;

/// Routers decide which expert a token trains, and the merge recovers a statistic's value from its delta.
pub fn is_quantizable(slice: &Slice) -> bool {
    slice.router_row.is_none() && slice.statistic.is_none()
}

/// Splits `range` into blocks of nearly equal length. It yields none for a range that is too short.
fn iterate_blocks(range: &Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
    let (start, length) = (range.start, range.len());
    let block_count = if length < MIN_BLOCK_LENGTH { 0 } else { length.div_ceil(MAX_BLOCK_LENGTH) };
    (0..block_count).map(move |index| start + length * index / block_count..start + length * (index + 1) / block_count)
}

/// Returns the mean of `compute_term`, which is never negative, over `values`.
#[inline(always)]
fn compute_mean(values: &[f32], compute_term: impl Fn(f32) -> f32) -> f64 {
    compute_pairwise_mean(values, values, |value, _| compute_term(value))
}

/// Like [`compute_mean`], over the pairs of `values` and `others`, which have the same length.
#[inline(always)]
fn compute_pairwise_mean(values: &[f32], others: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f64 {
    let ((groups, remainder), (other_groups, other_remainder)) =
        (values.as_chunks::<LANE_COUNT>(), others.as_chunks::<LANE_COUNT>());
    let mut sums = [INITIAL_SUM; LANE_COUNT];
    for (group, other_group) in groups.iter().zip(other_groups) {
        for lane in 0..LANE_COUNT {
            sums[lane] += compute_term(group[lane], other_group[lane]);
        }
    }
    // The compiler would otherwise keep each lane in a scalar register for the next sum, and shuffle them in the loop.
    let sums = *std::hint::black_box(&mut sums);
    let last_terms = remainder.iter().zip(other_remainder).map(|(value, other)| compute_term(*value, *other));
    let total: f64 = sums.into_iter().chain(last_terms).map(f64::from).sum();
    total / values.len() as f64
}

/// Leaves a block exact if a delta, before or after rounding, is not below `max_abs_delta` in magnitude.
pub fn quantize_deltas(
    instruction_set: InstructionSet,
    deltas: &[f32],
    tensor_ranges: &[Range<usize>],
    options: DeltaOptions,
) -> Levels {
    let mut levels = Levels { blocks: Vec::new(), words: Vec::with_capacity(deltas.len()) };
    for range in tensor_ranges.iter().flat_map(iterate_blocks) {
        dispatch!(instruction_set, |_simd| { quantize_block(deltas, range.clone(), options, &mut levels) });
    }
    levels
}

/// Returns the width of the deltas that share a level.
fn select_interval(mean_magnitude: f64, noise_deviation: Option<f32>) -> f64 {
    let dithered_interval = MAX_INTERVAL_PER_DEVIATION * f64::from(noise_deviation.unwrap_or(0.0));
    dithered_interval.min(mean_magnitude / MEAN_NOISY_DELTA_LEVEL).max(mean_magnitude / MEAN_DELTA_LEVEL)
}

#[inline(always)]
fn quantize_block(deltas: &[f32], range: Range<usize>, options: DeltaOptions, levels: &mut Levels) {
    let (deltas, max_abs_delta) = (&deltas[range.clone()], options.max_abs_delta);
    let max_magnitude = get_max_magnitude(deltas);
    if max_magnitude.is_nan() || max_magnitude >= max_abs_delta {
        return;
    }
    let min_interval = MIN_DELTA_STEP.max(f64::from(max_magnitude) / MAX_DELTA_LEVEL);
    let scale =
        select_interval(compute_mean(deltas, f32::abs), options.noise_deviation).max(min_interval).recip() as f32;
    let max_level = round_to_level(max_magnitude * scale);
    let mut step = 0.0;
    if max_level > 0 {
        // Rounding shrinks or stretches deltas that lie on a grid, as those of bf16 weights do. With this step, the
        // rounding error is orthogonal to the deltas, so the update keeps its length in their direction.
        let mean_square = compute_mean(deltas, |delta| (delta * scale) * (delta * scale));
        let mean_product = compute_mean(deltas, |delta| (delta * scale) * round_to_level(delta * scale) as f32);
        let unit_count = (mean_square / mean_product).min(2.0) / f64::from(scale) / MIN_DELTA_STEP;
        step = (unit_count.round_ties_even().max(1.0) * MIN_DELTA_STEP) as f32;
        round_to_bf16(std::slice::from_mut(&mut step));
    }
    if max_level as f32 * step < max_abs_delta {
        for (word, delta) in levels.append_block(LevelBlock { range, step }).iter_mut().zip(deltas) {
            *word = round_to_level(delta * scale) as u32;
        }
    }
}

/// Returns `floor(log2(value))` of a positive normal value.
fn get_exponent(value: f64) -> i32 {
    (value.to_bits() >> 52 & 0x7ff) as i32 - 1023
}

fn get_digit(precision: Precision, index: usize) -> i32 {
    (precision.0 >> (4 * index) & 15) as i32
}

/// Yields the digit of each tensor, without end, or `None` for one that stays exact.
fn iterate_tensor_digits(precision: Precision) -> impl Iterator<Item = Option<i32>> {
    let is_noisy = precision.0 & 15 == NOISY_MARKER;
    (usize::from(is_noisy)..DIGIT_COUNT).cycle().map(move |index| match get_digit(precision, index) {
        digit if is_noisy => Some(digit + NOISY_DIGIT_RANGE.start()),
        digit => (digit != EXACT_DIGIT).then_some(digit),
    })
}

fn join_digits(digits: [i32; DIGIT_COUNT]) -> Precision {
    Precision(digits.into_iter().rfold(0, |number, digit| number << 4 | digit as u64))
}

/// Yields the slices that a copy rounds, each with the shape of its tensor, or of one expert of a fused tensor.
fn iterate_rounded_slices(layout: &ModelLayout, stripe: StripeIndex) -> impl Iterator<Item = (&Slice, &[u64])> {
    layout.get_stripe(stripe).slices.iter().filter(|slice| is_quantizable(slice)).filter_map(|slice| {
        let tensor = &layout.get_tensors()[slice.tensor_index];
        let shape = &tensor.shape[usize::from(matches!(tensor.role, TensorRole::FusedExperts { .. }))..];
        let is_short_vector = shape.iter().filter(|extent| **extent > 1).count() <= 1
            && shape.iter().all(|extent| *extent <= MAX_EXACT_VECTOR_LENGTH);
        (!is_short_vector).then_some((slice, shape))
    })
}

/// Rounds the weights of one stripe. The rounded copy is a function of the weights and a [`Precision`].
pub struct WeightQuantizer {
    pub instruction_set: InstructionSet,
    /// The parts of the tensors that are rounded, in order.
    pub tensor_ranges: Vec<Range<usize>>,
}

impl WeightQuantizer {
    pub fn new(layout: &ModelLayout, stripe: StripeIndex) -> Self {
        Self {
            instruction_set: InstructionSet::detect(),
            tensor_ranges: iterate_rounded_slices(layout, stripe)
                .map(|(slice, _)| slice.stripe_range.clone())
                .collect(),
        }
    }

    fn compute_mean_magnitude(&self, values: &[f32]) -> f64 {
        dispatch!(self.instruction_set, |_simd| { compute_mean(values, f32::abs) })
    }

    /// Yields for each tensor the digit of the largest step that is at most `step_per_update` times its mean update.
    fn iterate_update_digits(
        &self,
        weights: &[f32],
        previous: &[f32],
        step_per_update: f64,
    ) -> impl Iterator<Item = i32> {
        self.tensor_ranges.iter().map(move |range| {
            let (weights, previous) = (&weights[range.clone()], &previous[range.clone()]);
            if weights.iter().zip(previous).all(|(weight, previous)| weight - previous == 0.0) {
                return DEFAULT_DIGIT;
            }
            let mean_update = dispatch!(self.instruction_set, |_simd| {
                compute_pairwise_mean(weights, previous, |weight, previous| (weight - previous).abs())
            });
            get_exponent(self.compute_mean_magnitude(weights)) - get_exponent(step_per_update * mean_update)
        })
    }

    /// Returns the precision at which the update from `previous` to `weights` takes about two bits a parameter.
    pub fn select_precision(&self, weights: &[f32], previous: Option<&[f32]>) -> Precision {
        let mut digits = [0; DIGIT_COUNT];
        let tensor_digits = self.iterate_update_digits(weights, previous.unwrap_or(weights), MAX_STEP_PER_UPDATE);
        for (digit, index) in tensor_digits.zip((0..DIGIT_COUNT).cycle()) {
            digits[index] = digits[index].max(digit.clamp(*DIGIT_RANGE.start(), *DIGIT_RANGE.end()));
        }
        join_digits(digits)
    }

    /// For an update in which every delta had privacy noise. It then takes about one bit a parameter, however large it is.
    /// A node below feature level 5 would misread the result.
    pub fn select_noisy_precision(&self, weights: &[f32], previous: &[f32]) -> Precision {
        let (mut digits, (min_digit, max_digit)) = ([0; DIGIT_COUNT], NOISY_DIGIT_RANGE.into_inner());
        digits[0] = NOISY_MARKER as i32;
        let tensor_digits = self.iterate_update_digits(weights, previous, MAX_STEP_PER_NOISY_UPDATE);
        for (digit, index) in tensor_digits.zip((1..DIGIT_COUNT).cycle()) {
            digits[index] = digits[index].max(digit.min(max_digit) - min_digit);
        }
        join_digits(digits)
    }

    /// For weights that a revert or a restore may have published. The change from `previous` is then no update, and may
    /// be far larger than one, so the copy is at least as fine as without it.
    pub fn select_republished_precision(&self, weights: &[f32], previous: Option<&[f32]>) -> Precision {
        let [first, second] = [previous, None].map(|previous| self.select_precision(weights, previous));
        join_digits(std::array::from_fn(|index| get_digit(first, index).max(get_digit(second, index))))
    }

    /// A tensor stays exact if it is all zero or has a weight that is not finite, and a block if a level is too large.
    fn list_blocks(&self, weights: &[f32], precision: Precision) -> Vec<LevelBlock> {
        let mut blocks = Vec::new();
        for (range, digit) in self.tensor_ranges.iter().zip(iterate_tensor_digits(precision)) {
            let Some(digit) = digit else { continue };
            let exponent = get_exponent(self.compute_mean_magnitude(&weights[range.clone()])) - digit;
            let step = f32::from_bits(((exponent + 127).clamp(0, 255) as u32) << 23);
            let is_in_range = |range: &Range<usize>| {
                STEP_RANGE.contains(&step)
                    && dispatch!(self.instruction_set, |_simd| { get_max_magnitude(&weights[range.clone()]) })
                        < MAX_WEIGHT_LEVEL * step
            };
            blocks.extend(iterate_blocks(range).filter(is_in_range).map(|range| LevelBlock { range, step }));
        }
        blocks
    }

    /// Returns a copy of `weights`. `round_copy` changes each block of it while that is in the first-level cache.
    fn copy_blocks(
        &self,
        weights: &[f32],
        precision: Precision,
        mut round_copy: impl FnMut(LevelBlock, &mut [f32]),
    ) -> Vec<f32> {
        let mut copy = Vec::with_capacity(weights.len());
        for block in self.list_blocks(weights, precision) {
            let range = block.range.clone();
            copy.extend_from_slice(&weights[copy.len()..range.end]);
            round_copy(block, &mut copy[range]);
        }
        copy.extend_from_slice(&weights[copy.len()..]);
        copy
    }

    fn quantize_weights(&self, weights: &[f32], precision: Precision, held: Option<&[f32]>) -> (Vec<f32>, Levels) {
        let mut levels = Levels { blocks: Vec::new(), words: Vec::with_capacity(weights.len()) };
        let copy = self.copy_blocks(weights, precision, |block, copy| {
            let (step, held) =
                (block.step, held.map_or(&[0.0; MAX_BLOCK_LENGTH][..], |held| &held[block.range.clone()]));
            let words = levels.append_block(block);
            dispatch!(self.instruction_set, |_simd| { round_block(copy, held, step, words) });
        });
        (copy, levels)
    }

    pub fn round_weights(&self, weights: &[f32], precision: Precision) -> Vec<f32> {
        let mut unused_words = [0; MAX_BLOCK_LENGTH];
        self.copy_blocks(weights, precision, |LevelBlock { step, .. }, copy| {
            dispatch!(self.instruction_set, |_simd| {
                round_block(copy, &[0.0; MAX_BLOCK_LENGTH], step, &mut unused_words)
            })
        })
    }

    /// Returns the rounded copy and its encoding against `held`, which may be any values that the receiver has.
    /// `feature_level` is the receiver's, and does not affect the copy.
    pub fn encode_weights(
        &self,
        weights: &[f32],
        precision: Precision,
        held: Option<&[f32]>,
        feature_level: FeatureLevel,
    ) -> (Vec<f32>, Vec<u8>) {
        let (copy, levels) = self.quantize_weights(weights, precision, held);
        let encoded = frame::encode_levels(self.instruction_set, &levels, &copy, held, feature_level);
        let encoded = encoded.unwrap_or_else(|| self.instruction_set.encode_weights(&copy, held));
        (copy, encoded)
    }
}

/// Rounds `weights` in place, and writes the differences of their levels from those of `held` to `words`.
#[inline(always)]
fn round_block(weights: &mut [f32], held: &[f32], step: f32, words: &mut [u32]) {
    let inverse_step = step.recip();
    for ((weight, held), word) in weights.iter_mut().zip(held).zip(words) {
        let level = round_to_level(*weight * inverse_step);
        *weight = level as f32 * step;
        *word = level.wrapping_sub(compute_weight_level(*held, inverse_step)) as u32;
    }
}

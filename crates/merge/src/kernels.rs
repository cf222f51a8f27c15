//! The loops over a stripe's parameters.
//!
//! Those that vectorize are compiled for AVX-512, AVX2 and the baseline, of which one is selected at run time. They use
//! only integer arithmetic and correctly rounded IEEE 754 operations, so every version gives the same bits.

use moefed_codec::{LevelSizes, RunLevels};
use multiversion::multiversion;
use prefetch_index::prefetch_index;

/// Deltas are rounded to multiples of the inverse of this value.
pub const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;
/// A sum is `high * 2^LOW_LIMB_BITS + low`.
pub const LOW_LIMB_BITS: u32 = 60;
const HIGH_LIMB_UNIT: f64 = (1u64 << LOW_LIMB_BITS) as f64;
pub const MAX_RUN_COUNT: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
const PREFETCH_DISTANCE_BYTES: usize = 4096;

/// Rounds a magnitude below 2^51 to an integer, ties to even.
#[inline(always)]
fn round_to_integer(value: f64) -> i64 {
    // Within 2^51 of this value, consecutive f64 values and their bit patterns both differ by 1. The addition therefore
    // rounds, and no conversion instruction is needed, which AVX2 lacks.
    const OFFSET: f64 = (3u64 << 51) as f64;
    (value + OFFSET).to_bits().wrapping_sub(OFFSET.to_bits()) as i64
}

/// Returns `round_half_even(delta * 2^40)` for a valid delta.
#[inline(always)]
pub fn convert_to_fixed_point(delta: f32) -> i64 {
    round_to_integer(f64::from(delta) * FIXED_POINT_SCALE)
}

/// Returns NaN if any value is NaN, and 0 for no values.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn get_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |max, value| max.max(value.abs().to_bits() as i32)) as u32)
}

/// The order of the additions is fixed, so the result does not depend on the vector width.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn sum_squares(values: &[f32]) -> f64 {
    const LANE_COUNT: usize = 32;
    let square = |value: f32| f64::from(value) * f64::from(value);
    let (blocks, remainder) = values.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    for block in blocks {
        sums = std::array::from_fn(|lane| sums[lane] + square(block[lane]));
    }
    sums.into_iter().chain(remainder.iter().copied().map(square)).sum()
}

/// The sum of squares is correct if no magnitude exceeds 2^15.
pub fn measure_levels(levels: RunLevels) -> LevelSizes {
    let (level_count, (max_magnitude, sum_of_squares)) = match levels {
        RunLevels::Wide(levels) => (levels.len(), measure_wide_levels(levels)),
        RunLevels::Narrow(levels) => (levels.len(), measure_narrow_levels(levels)),
    };
    LevelSizes { level_count, max_magnitude, sum_of_squares }
}

/// A run has at most 2^17 levels, so the sum does not wrap.
#[multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn measure_narrow_levels(levels: &[i8]) -> (u32, u64) {
    let max_level = levels.iter().fold(0, |max, level| level.unsigned_abs().max(max));
    let sum = levels.iter().fold(0i32, |sum, level| sum.wrapping_add(i32::from(*level) * i32::from(*level)));
    (max_level.into(), sum as u64)
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn measure_wide_levels(levels: &[i32]) -> (u32, u64) {
    let get_square = |level: &i32| level.wrapping_mul(*level) as u32;
    let (max_level, wrapped_sum) = levels.iter().fold((0, 0), |(max, sum): (u32, u32), level| {
        (max.max(level.unsigned_abs()), sum.wrapping_add(get_square(level)))
    });
    match u64::from(max_level).pow(2).saturating_mul(levels.len() as u64) <= u32::MAX.into() {
        true => (max_level, wrapped_sum.into()),
        false => (max_level, levels.iter().fold(0, |sum: u64, level| sum.wrapping_add(get_square(level).into()))),
    }
}

/// The sums are rarely in the cache, and the hardware's prefetcher alone leaves a loop waiting for memory; see
/// journal/running-sum.md.
#[inline(always)]
fn prefetch_later_sums<T>(sums: &[T]) {
    for offset in (0..size_of_val(sums)).step_by(CACHE_LINE_BYTES) {
        prefetch_index(sums, (PREFETCH_DISTANCE_BYTES + offset) / size_of::<T>());
    }
}

/// Calls `update` for each sum with its delta.
#[inline(always)]
fn update_sums<T, D: Copy>(sums: &mut [T], deltas: &[D], update: impl Fn(&mut T, D)) {
    const BLOCK_LENGTH: usize = 64;
    let (sum_blocks, last_sums) = sums.as_chunks_mut::<BLOCK_LENGTH>();
    let (delta_blocks, last_deltas) = deltas.as_chunks::<BLOCK_LENGTH>();
    for (sums, deltas) in sum_blocks.iter_mut().zip(delta_blocks) {
        prefetch_later_sums(sums);
        for index in 0..BLOCK_LENGTH {
            update(&mut sums[index], deltas[index]);
        }
    }
    for (sum, delta) in last_sums.iter_mut().zip(last_deltas) {
        update(sum, *delta);
    }
}

/// The caller guarantees that no sum overflows.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_values(sums: &mut [i64], deltas: &[f32], weight: i64) {
    update_sums(sums, deltas, |sum, delta| *sum = sum.wrapping_add(convert_to_fixed_point(delta).wrapping_mul(weight)));
}

/// `factor` is the weight times the fixed-point step. The caller guarantees that no sum overflows.
pub fn accumulate_levels(sums: &mut [i64], levels: RunLevels, factor: i64) {
    match levels {
        RunLevels::Wide(levels) => accumulate_wide_levels(sums, levels, factor),
        RunLevels::Narrow(levels) => accumulate_narrow_levels(sums, &[(levels, factor)]),
    }
}

/// Adds `multiply` of each level and its run's factor, and reads and writes each sum once.
#[inline(always)]
fn accumulate_runs<F: Copy>(sums: &mut [i64], runs: &[(&[i8], F)], multiply: impl Fn(i64, F) -> i64) {
    const GROUP_LENGTH: usize = 32;
    let (groups, last_sums) = sums.as_chunks_mut::<GROUP_LENGTH>();
    for (index, group) in groups.iter_mut().enumerate() {
        prefetch_later_sums(group);
        let mut totals = *group;
        for (levels, factor) in runs {
            let levels = &levels.as_chunks::<GROUP_LENGTH>().0[index];
            totals = std::array::from_fn(|lane| totals[lane].wrapping_add(multiply(levels[lane].into(), *factor)));
        }
        *group = totals;
    }
    for (levels, factor) in runs {
        for (sum, level) in last_sums.iter_mut().zip(levels.as_chunks::<GROUP_LENGTH>().1) {
            *sum = sum.wrapping_add(multiply((*level).into(), *factor));
        }
    }
}

/// Like [`accumulate_levels`] for up to [`MAX_RUN_COUNT`] `runs`: levels of the length of `sums`, and their factor.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_narrow_levels(sums: &mut [i64], runs: &[(&[i8], i64)]) {
    // A step has 8 significant bits. AVX2 multiplies 32-bit numbers in one instruction, and 64-bit ones in seven.
    let mut split_runs = [(&[][..], (0, 0)); MAX_RUN_COUNT];
    for (split_run, (levels, factor)) in split_runs.iter_mut().zip(runs) {
        let shift = factor.trailing_zeros() % i64::BITS;
        let Ok(odd_factor) = i32::try_from(factor >> shift) else {
            return accumulate_runs(sums, runs, i64::wrapping_mul);
        };
        *split_run = (levels, (odd_factor, shift));
    }
    accumulate_runs(sums, &split_runs[..runs.len()], |level, (factor, shift)| (level * i64::from(factor)) << shift)
}

/// The decoder of `levels` has prefetched `sums`.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn accumulate_wide_levels(sums: &mut [i64], levels: &[i32], factor: i64) {
    for (sum, level) in sums.iter_mut().zip(levels) {
        *sum = sum.wrapping_add(i64::from(*level).wrapping_mul(factor));
    }
}

/// Adds a product below 2^100 to a sum, and leaves `low` below 2^60. The product is given modulo 2^64, and as an
/// `estimate` in units of 2^60.
///
/// The rounded estimate goes to `high`. The rest of the product is below 2^60 in magnitude, so its low 64 bits are exact.
#[inline(always)]
fn add_with_carry(low: &mut i64, high: &mut i64, wrapped_product: i64, estimate: f64) {
    let high_part = round_to_integer(estimate);
    let total = low.wrapping_add(wrapped_product.wrapping_sub(high_part << LOW_LIMB_BITS));
    *high = high.wrapping_add(high_part).wrapping_add(total >> LOW_LIMB_BITS);
    *low = total & ((1 << LOW_LIMB_BITS) - 1);
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn propagate_carries(low: &mut [i64], high: &mut [i64]) {
    for (low, high) in low.iter_mut().zip(high) {
        add_with_carry(low, high, 0, 0.0);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_values_with_carry(low: &mut [i64], high: &mut [i64], deltas: &[f32], weight: i64) {
    let scale = weight as f64 * FIXED_POINT_SCALE / HIGH_LIMB_UNIT;
    for ((low, high), delta) in low.iter_mut().zip(high).zip(deltas) {
        add_with_carry(low, high, convert_to_fixed_point(*delta).wrapping_mul(weight), f64::from(*delta) * scale);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_levels_with_carry<T: Copy + Into<i32>>(
    low: &mut [i64],
    high: &mut [i64],
    levels: &[T],
    factor: i128,
) {
    let (wrapped_factor, scale) = (factor as i64, factor as f64 / HIGH_LIMB_UNIT);
    for ((low, high), level) in low.iter_mut().zip(high).zip(levels) {
        let level: i32 = (*level).into();
        add_with_carry(low, high, i64::from(level).wrapping_mul(wrapped_factor), f64::from(level) * scale);
    }
}

pub fn subtract_limbs(limbs: &mut [i64], subtrahends: &[i64]) {
    limbs.iter_mut().zip(subtrahends).for_each(|(limb, subtrahend)| *limb = limb.wrapping_sub(*subtrahend));
}

/// A fixed-point delta of a statistic has up to 76 bits. The sums wrap, so that subtraction is exact for any input.
pub fn accumulate_statistics(sums: &mut [i128], deltas: &[f32], weight: i64) {
    for (sum, delta) in sums.iter_mut().zip(deltas) {
        let fixed_point = (f64::from(*delta) * FIXED_POINT_SCALE).round_ties_even() as i128;
        *sum = sum.wrapping_add(fixed_point.wrapping_mul(weight.into()));
    }
}

#[inline(always)]
fn add_mean(weight: &mut f32, sum: f64, total_weight: f64) {
    *weight = (f64::from(*weight) + sum / (total_weight * FIXED_POINT_SCALE)) as f32;
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn add_narrow_means(weights: &mut [f32], sums: &[i64], total_weight: f64) {
    for (weight, sum) in weights.iter_mut().zip(sums) {
        add_mean(weight, *sum as f64, total_weight);
    }
}

pub fn add_wide_means(weights: &mut [f32], sums: impl Iterator<Item = i128>, total_weight: f64) {
    for (weight, sum) in weights.iter_mut().zip(sums) {
        add_mean(weight, sum as f64, total_weight);
    }
}

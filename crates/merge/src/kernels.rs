//! The loops over a stripe's parameters.
//!
//! Those that vectorize are compiled for AVX-512, AVX2 and the baseline, of which one is selected at run time. They use
//! only integer arithmetic and correctly rounded IEEE 754 operations, so every version gives the same bits.

use multiversion::multiversion;
use prefetch_index::prefetch_index;

/// Deltas are rounded to multiples of the inverse of this value.
pub const FIXED_POINT_SCALE: f64 = (1u64 << 40) as f64;

/// Returns `round_half_even(delta * 2^40)` for a valid delta.
#[inline(always)]
pub fn convert_to_fixed_point(delta: f32) -> i64 {
    // Within 2^51 of this value, consecutive f64 values and their bit patterns both differ by 1. The addition therefore
    // rounds, and no conversion instruction is needed, which AVX2 lacks.
    const OFFSET: f64 = (3u64 << 51) as f64;
    (f64::from(delta) * FIXED_POINT_SCALE + OFFSET).to_bits().wrapping_sub(OFFSET.to_bits()) as i64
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

/// Returns the largest magnitude, and the sum of squares if no magnitude exceeds 2^15.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn measure_levels(levels: &[i32]) -> (u32, u64) {
    levels.iter().fold((0, 0), |(max, sum): (u32, u64), level| {
        (max.max(level.unsigned_abs()), sum.wrapping_add(u64::from(level.wrapping_mul(*level) as u32)))
    })
}

/// Calls `update` for each sum with its delta. The sums are rarely in the cache, and the hardware's
/// prefetcher alone leaves the loop waiting for memory; see journal/running-sum.md.
#[inline(always)]
fn update_sums<T, D: Copy>(sums: &mut [T], deltas: &[D], update: impl Fn(&mut T, D)) {
    const BLOCK_LENGTH: usize = 64;
    const CACHE_LINE_BYTES: usize = 64;
    const PREFETCH_DISTANCE_BYTES: usize = 4096;
    let (sum_blocks, last_sums) = sums.as_chunks_mut::<BLOCK_LENGTH>();
    let (delta_blocks, last_deltas) = deltas.as_chunks::<BLOCK_LENGTH>();
    for (sums, deltas) in sum_blocks.iter_mut().zip(delta_blocks) {
        for offset in (0..size_of_val(sums)).step_by(CACHE_LINE_BYTES) {
            prefetch_index(&*sums, (PREFETCH_DISTANCE_BYTES + offset) / size_of::<T>());
        }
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
pub fn accumulate_narrow(sums: &mut [i64], deltas: &[f32], weight: i64) {
    update_sums(sums, deltas, |sum, delta| *sum = sum.wrapping_add(convert_to_fixed_point(delta).wrapping_mul(weight)));
}

pub fn accumulate_wide(sums: &mut [i128], deltas: &[f32], weight: i64) {
    update_sums(sums, deltas, |sum, delta| *sum += i128::from(convert_to_fixed_point(delta)) * i128::from(weight));
}

/// `factor` is the weight times the fixed-point step. The caller guarantees that no sum overflows.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_narrow_levels(sums: &mut [i64], levels: &[i32], factor: i64) {
    update_sums(sums, levels, |sum, level| *sum = sum.wrapping_add(i64::from(level).wrapping_mul(factor)));
}

pub fn accumulate_wide_levels(sums: &mut [i128], levels: &[i32], factor: i128) {
    update_sums(sums, levels, |sum, level| *sum += i128::from(level) * factor);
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

pub fn add_wide_means(weights: &mut [f32], sums: &[i128], total_weight: f64) {
    for (weight, sum) in weights.iter_mut().zip(sums) {
        add_mean(weight, *sum as f64, total_weight);
    }
}

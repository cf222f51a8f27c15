//! The loops over a stripe's parameters.
//!
//! Each is written once and compiled for AVX-512, AVX2 and the baseline, of which one is selected at run time. They use
//! only integer arithmetic and correctly rounded IEEE 754 operations, so every version gives the same bits.

use multiversion::multiversion;

use crate::FIXED_POINT_SCALE;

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

/// The caller guarantees that no sum overflows.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub fn accumulate_narrow(sums: &mut [i64], deltas: &[f32], weight: i64) {
    for (sum, delta) in sums.iter_mut().zip(deltas) {
        *sum = sum.wrapping_add(convert_to_fixed_point(*delta).wrapping_mul(weight));
    }
}

pub fn accumulate_wide(sums: &mut [i128], deltas: &[f32], weight: i64) {
    for (sum, delta) in sums.iter_mut().zip(deltas) {
        *sum += i128::from(convert_to_fixed_point(*delta)) * i128::from(weight);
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

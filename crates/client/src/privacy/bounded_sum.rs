//! A fixed-point sum to which each patient adds one vector of bounded norm.
//!
//! Invariant: a patient of cost `c` adds an integer vector whose L2 norm is at most `sqrt(cost_share) * mu(c)` noise
//! deviations, whatever the values are. Integer addition is exact, so that is the sum's sensitivity to the patient. It
//! wraps, which is a function of the true sum plus its noise, and so reveals nothing more.

use std::ops::Range;

use rand::CryptoRng;

use super::accountant::{Cost, compute_mu};
use super::noise::{NOISE_DEVIATION, iterate_noise};

/// Adding it to a value below 2^51 leaves the nearest integer in the low bits. Unlike a cast, that is vectorized.
const ROUNDING_OFFSET: f64 = (3u64 << 51) as f64;
/// Exceeds the relative error of an f64 norm of 2^32 elements, and of the few operations after it.
const NORM_TOLERANCE: f64 = 1e-6;
const LANE_COUNT: usize = 16;

pub struct BoundedSum {
    pub values: Vec<i64>,
    /// The share of each patient's cost that this sum uses.
    pub(super) cost_share: f64,
    min_norm: f64,
}

impl BoundedSum {
    /// Each patient's vector is divided by the larger of its norm and `min_norm`.
    pub fn new(length: usize, cost_share: f64, min_norm: f64) -> Self {
        assert!(cost_share > 0.0 && cost_share <= 1.0 && min_norm > 0.0 && length <= u32::MAX as usize);
        Self { values: vec![0; length], cost_share, min_norm }
    }

    /// Adds one patient's vector, which is zero outside `segments`. They are offsets with their values, in order.
    /// `weight` is clamped to [0, 1], and multiplies the bounded vector. A vector that is not finite, or whose weight is
    /// NaN, counts as zero.
    pub fn add_patient(&mut self, cost: Cost, segments: &[(usize, &[f32])], weight: f64) {
        let get_range = |(offset, values): &(usize, &[f32])| -> Range<usize> { *offset..offset + values.len() };
        assert!(segments.is_sorted_by(|left, right| get_range(left).end <= right.0), "the segments overlap");
        let norm = segments.iter().map(|(_, values)| sum_squares(values)).sum::<f64>().sqrt();
        let max_norm = self.get_max_norm(cost) * (1.0 - NORM_TOLERANCE);
        // Rounding moves each element by at most a half.
        let target_norm = (max_norm - (self.values.len() as f64).sqrt() / 2.0) * weight.clamp(0.0, 1.0);
        let scale = target_norm / norm.max(self.min_norm);
        if !(norm.is_finite() && scale.is_finite() && scale > 0.0) {
            return;
        }
        for segment in segments {
            for (sum, value) in self.values[get_range(segment)].iter_mut().zip(segment.1) {
                let bits = (f64::from(*value) * scale + ROUNDING_OFFSET).to_bits();
                *sum = sum.wrapping_add(bits.wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64);
            }
        }
    }

    fn get_max_norm(&self, cost: Cost) -> f64 {
        self.cost_share.sqrt() * compute_mu(cost) * NOISE_DEVIATION
    }

    /// Returns the noisy sum and its noise's deviation, in units in which a patient of `unit_cost` has a norm of 1.
    pub(super) fn add_noise(self, unit_cost: Cost, generator: impl CryptoRng) -> (Vec<f32>, f64) {
        let scale = self.get_max_norm(unit_cost).recip();
        let pairs = self.values.iter().zip(iterate_noise(generator));
        (pairs.map(|(sum, noise)| (sum.wrapping_add(noise) as f64 * scale) as f32).collect(), NOISE_DEVIATION * scale)
    }
}

fn sum_squares(values: &[f32]) -> f64 {
    let (chunks, remainder) = values.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    let mut add_squares = |chunk: &[f32]| {
        sums.iter_mut().zip(chunk).for_each(|(sum, value)| *sum += f64::from(*value) * f64::from(*value));
    };
    chunks.iter().for_each(|chunk| add_squares(chunk));
    add_squares(remainder);
    sums.iter().sum()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_vector_moves_the_sum_beyond_the_bound() {
        let mut generator = StdRng::seed_from_u64(0);
        for _ in 0..9000 {
            let (length, cost) =
                (generator.random_range(1..400), 1 + (generator.random::<u64>() >> generator.random_range(4..64)));
            let constant = f32::from_bits(generator.random());
            let values = match generator.random() {
                true => vec![constant; length],
                false => (0..length).map(|_| f32::from_bits(generator.random())).collect(),
            };
            let weights = [1.0, 0.5, -2.0, f64::NAN, f64::INFINITY, f64::from_bits(generator.random())];
            let weight = weights[generator.random_range(..weights.len())];
            let mut sum = BoundedSum::new(length, 1.0, 1e-30);
            sum.add_patient(cost, &[(0, &values[..length / 2]), (length / 2, &values[length / 2..])], weight);
            let squared_norm: u128 = sum.values.iter().map(|value| u128::from(value.unsigned_abs()).pow(2)).sum();
            let squared_bound = u128::from(cost) << 28;
            assert!(squared_norm <= squared_bound, "{squared_norm} exceeds {squared_bound}");
            if !values.iter().all(|value| value.is_finite()) || weight.is_nan() || weight <= 0.0 {
                assert_eq!(squared_norm, 0);
            } else if values.iter().any(|value| value.abs() > 1e-30) {
                let relative_norm = (squared_norm as f64 / squared_bound as f64).sqrt();
                assert!((relative_norm - weight.min(1.0)).abs() < 0.005, "norm {relative_norm} for weight {weight}");
            }
        }
    }
}

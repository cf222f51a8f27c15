//! SplitMix64. A workload must be identical on every machine and in every release, which `rand` does not guarantee.

use std::ops::{Range, RangeInclusive};

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns a key that depends on every element of `path` and on their order.
pub fn derive_key(path: &[u64]) -> u64 {
    path.iter().fold(0, |key, element| mix_bits(key.wrapping_add(INCREMENT) ^ element))
}

pub struct RandomStream(u64);

impl RandomStream {
    pub fn new(path: &[u64]) -> Self {
        Self(derive_key(path))
    }

    /// Returns a uniform value in (0, 1).
    pub fn draw_fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(INCREMENT);
        ((mix_bits(self.0) >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    /// Returns a uniform value in `range`, rounded down to a whole number of milliseconds.
    pub fn draw_seconds(&mut self, range: Range<f64>) -> f64 {
        ((range.start + self.draw_fraction() * (range.end - range.start)) * 1000.0).floor() / 1000.0
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + (self.draw_fraction() * (range.end() - range.start() + 1) as f64) as usize
    }

    /// Returns `count` distinct elements of `candidates`, with probability inversely proportional to rank (Zipf).
    pub fn draw_by_rank<T: Copy>(&mut self, candidates: &[T], count: usize) -> Vec<T> {
        let mut weights: Vec<f64> = (1..=candidates.len()).map(|rank| 1.0 / rank as f64).collect();
        let mut draw_one = || {
            let mut remaining = self.draw_fraction() * weights.iter().sum::<f64>();
            let mut index = 0;
            for (candidate_index, weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > 0.0) {
                index = candidate_index;
                remaining -= weight;
                if remaining <= 0.0 {
                    break;
                }
            }
            weights[index] = 0.0;
            candidates[index]
        };
        (0..count.min(candidates.len())).map(|_| draw_one()).collect()
    }
}

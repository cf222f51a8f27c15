//! Adds noise to a fixed-point sum, to which each patient has added one integer vector of at most [`compute_max_norm`].
//!
//! python/moefed/torch/loop/private/bounded_sum.py keeps that bound. Integer addition is exact, so it is the sum's
//! sensitivity to the patient. It wraps, which is a function of the true sum plus its noise, and so reveals nothing more.
//!
//! Invariant: each sample of noise is added to one element, once, and no element is returned without one.

use std::thread::{self, JoinHandle};

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::accountant::{Cost, compute_mu};
use super::noise::{NOISE_DEVIATION, iterate_noise};

const MIN_THREAD_SAMPLE_COUNT: usize = 1 << 20;

/// Returns the bound on the vector of a patient who pays `cost_share` of `cost` for it.
pub fn compute_max_norm(cost_share: f64, cost: Cost) -> f64 {
    cost_share.sqrt() * compute_mu(cost) * NOISE_DEVIATION
}

/// A sample has 35 bits. The result replaces its low word, so an element takes 5 bytes.
#[derive(Default)]
struct Samples {
    low_words: Vec<u32>,
    high_bytes: Vec<i8>,
}

/// Each thread has its own stream, seeded by the operating system.
fn draw_samples(length: usize) -> Samples {
    let (mut low_words, mut high_bytes) = (vec![0; length], vec![0; length]);
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let chunk_length = length.div_ceil(core_count).max(MIN_THREAD_SAMPLE_COUNT);
    thread::scope(|scope| {
        for (words, bytes) in low_words.chunks_mut(chunk_length).zip(high_bytes.chunks_mut(chunk_length)) {
            scope.spawn(|| {
                for ((word, byte), sample) in words.iter_mut().zip(bytes).zip(iterate_noise(StdRng::from_os_rng())) {
                    (*word, *byte) = (sample as u32, (sample >> 32) as i8);
                }
            });
        }
    });
    Samples { low_words, high_bytes }
}

/// Draws its noise in the background from its creation, while the patients' passes run.
pub struct NoisySumBuilder {
    sampler: Option<JoinHandle<Samples>>,
    samples: Samples,
    added_count: usize,
    scale: f64,
}

impl NoisySumBuilder {
    /// The result is in units of `unit_norm`.
    pub(super) fn start(length: usize, unit_norm: f64) -> Self {
        // The bound's tolerance covers the rounding of a norm of this many elements.
        assert!(length <= u32::MAX as usize && unit_norm > 0.0);
        let sampler = Some(thread::spawn(move || draw_samples(length)));
        Self { sampler, samples: Samples::default(), added_count: 0, scale: unit_norm.recip() }
    }

    pub fn get_deviation(&self) -> f64 {
        NOISE_DEVIATION * self.scale
    }

    /// Takes the next elements of the exact sum.
    pub fn add_values(&mut self, sums: &[i64]) {
        if let Some(sampler) = self.sampler.take() {
            self.samples = sampler.join().expect("the sampler has failed");
        }
        let (range, scale) = (self.added_count..self.added_count + sums.len(), self.scale);
        let samples = self.samples.low_words[range.clone()].iter_mut().zip(&self.samples.high_bytes[range]);
        for ((word, byte), sum) in samples.zip(sums) {
            let noise = i64::from(*byte) << 32 | i64::from(*word);
            *word = ((sum.wrapping_add(noise) as f64 * scale) as f32).to_bits();
        }
        self.added_count += sums.len();
    }

    pub fn finish(mut self) -> Vec<f32> {
        self.add_values(&[]);
        assert_eq!(self.added_count, self.samples.low_words.len(), "the sum is incomplete");
        bytemuck::cast_vec(self.samples.low_words)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_element_gets_independent_noise_of_the_reported_deviation() {
        let sums = Vec::from_iter((0..3 * MIN_THREAD_SAMPLE_COUNT as i64).map(|index| (index % 1001 - 500) << 30));
        let mut builder = NoisySumBuilder::start(sums.len(), NOISE_DEVIATION / 2.0);
        sums.chunks(700_001).for_each(|chunk| builder.add_values(chunk));
        assert_eq!(builder.get_deviation(), 2.0);
        let results = builder.finish().into_iter().zip(sums);
        let scores = Vec::from_iter(results.map(|(value, sum)| f64::from(value) / 2.0 - (sum >> 30) as f64));
        // The moments have deviations of at most 0.001, and the fourth of 0.006.
        for (power, expected) in [(1, 0.0), (2, 1.0), (4, 3.0)] {
            let moment = scores.iter().map(|score| score.powi(power)).sum::<f64>() / scores.len() as f64;
            assert!((moment - expected).abs() < 0.01 * f64::from(power), "moment {power} is {moment}");
        }
        let products = scores.iter().zip(&scores[MIN_THREAD_SAMPLE_COUNT..]).map(|(left, right)| left * right);
        assert!((products.sum::<f64>() / scores.len() as f64).abs() < 0.01, "two threads have one stream");
    }

    #[test]
    #[should_panic(expected = "the sum is incomplete")]
    fn noise_is_not_returned_without_its_sum() {
        let mut builder = NoisySumBuilder::start(2, 1.0);
        builder.add_values(&[0]);
        builder.finish();
    }
}

//! The synthetic model and deltas, which compress like real fine-tuning deltas:
//!
//! ```text
//! initial = f32(0.02 * N(0,1))
//! trained = f32(base + 0.0004 * (sqrt(0.33) * shared + sqrt(0.67) * own))     shared, own ~ N(0,1)
//! delta   = f32(trained - base)
//! ```
//!
//! In a private workload, `own` is the site's noise and has the factor 0.006 instead.
//!
//! Each value is a function of (seed, round, site, stripe, position) and of its base, so any stripe of any site's delta
//! can be regenerated alone. Only integer and correctly rounded float operations are used, and Rust never fuses them,
//! so every CPU produces the same bits.

use moefed_client::StripeSource;
use moefed_protocol::layout::{LayoutError, Slice, Striping};
use moefed_protocol::{Dtype, ExpertIndex, ModelLayout, StripeIndex, TensorInfo, TensorRole, TokenCounts, Version};
use multiversion::multiversion;

use crate::random::derive_key;
use crate::workload::ModelShape;

const INITIAL_DEVIATION: f32 = 0.02;
/// 0.0004 * sqrt(0.33).
const SHARED_DEVIATION: f32 = 2.297_825e-4;
/// 0.0004 * sqrt(0.67).
const OWN_DEVIATION: f32 = 3.274_141e-4;
/// The private loop's default rate gives this much noise to an expert of 10 million parameters, with momentum.
pub const NOISE_DEVIATION: f32 = 0.006;

/// Returns one tensor per expert, and a gate of which up to three quarters are the router and the rest is shared.
pub fn build_layout(model: &ModelShape) -> Result<ModelLayout, LayoutError> {
    let create_tensor = |name: String, shape, role| TensorInfo { name, dtype: Dtype::F32, shape, role };
    let expert_count = u64::from(model.expert_count);
    let gate_length = model.gate_bytes / 4;
    let router_width = gate_length * 3 / 4 / expert_count;
    let shared_shape = vec![gate_length - router_width * expert_count];
    let mut tensors = vec![create_tensor("gate.shared".into(), shared_shape, TensorRole::Shared)];
    if router_width > 0 {
        let role = TensorRole::Router { first_expert: ExpertIndex(0) };
        tensors.push(create_tensor("gate.weight".into(), vec![expert_count, router_width], role));
    }
    tensors.extend((0..model.expert_count).map(ExpertIndex).map(|expert| {
        create_tensor(format!("experts.{expert}.weight"), vec![model.expert_bytes / 4], TensorRole::Expert { expert })
    }));
    let max_stripe_bytes = model.stripe_bytes.unwrap_or(Striping::default().max_stripe_bytes);
    ModelLayout::new(model.expert_count, tensors, Striping { max_stripe_bytes, ..Striping::default() })
}

#[derive(Clone, Copy, Debug)]
pub struct SyntheticGenerator {
    seed: u64,
    is_private: bool,
}

impl SyntheticGenerator {
    pub fn new(seed: u64, is_private: bool) -> Self {
        Self { seed, is_private }
    }

    /// A private step has zeros in the router rows of the experts that it does not send.
    pub fn clear_unsent_rows(self, slices: &[Slice], tokens: &TokenCounts, delta: &mut [f32]) {
        let is_unsent = |slice: &&Slice| slice.router_row.is_some_and(|expert| !tokens.0.contains_key(&expert));
        for slice in slices.iter().filter(|_| self.is_private).filter(is_unsent) {
            delta[slice.stripe_range.clone()].fill(0.0);
        }
    }

    pub fn fill_initial_weights(self, stripe: StripeIndex, output: &mut [f32]) {
        fill_normal(derive_key(&[self.seed, 0, stripe.0.into()]), INITIAL_DEVIATION, output);
    }

    /// Writes the part of the update that all sites of `round` have in common.
    pub fn fill_shared_update(self, round: Version, stripe: StripeIndex, output: &mut [f32]) {
        fill_normal(derive_key(&[self.seed, 1, round.0, stripe.0.into()]), SHARED_DEVIATION, output);
    }

    /// Writes the delta of `site` in `round`. `shared` is the result of [`Self::fill_shared_update`].
    pub fn fill_delta(
        self,
        round: Version,
        site: usize,
        stripe: StripeIndex,
        base: &[f32],
        shared: &[f32],
        output: &mut [f32],
    ) {
        assert!(base.len() == output.len() && shared.len() == output.len());
        let deviation = if self.is_private { NOISE_DEVIATION } else { OWN_DEVIATION };
        fill_normal(derive_key(&[self.seed, 2, round.0, site as u64, stripe.0.into()]), deviation, output);
        for ((value, base), shared) in output.iter_mut().zip(base).zip(shared) {
            *value = (base + (shared + *value)) - base;
        }
    }
}

/// The model that a cluster imports as version 0.
impl StripeSource for SyntheticGenerator {
    fn read_stripe(&self, stripe: StripeIndex, output: &mut [f32]) -> Result<(), String> {
        self.fill_initial_weights(stripe, output);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn fill_normal(key: u64, deviation: f32, output: &mut [f32]) {
    for (position, value) in output.iter_mut().enumerate() {
        let bits = mix_word(mix_word((position as u32).wrapping_add(key as u32)) ^ (key >> 32) as u32);
        *value = deviation * convert_to_normal(bits);
    }
}

/// A 32-bit xorshift-multiply permutation, with the constants of Wellons' `lowbias32`.
#[inline(always)]
fn mix_word(mut bits: u32) -> u32 {
    bits = (bits ^ (bits >> 16)).wrapping_mul(0x7feb_352d);
    bits = (bits ^ (bits >> 15)).wrapping_mul(0x846c_a68b);
    bits ^ (bits >> 16)
}

/// Maps uniform bits to a standard normal value by the inverse distribution function, without branches. It is the
/// rational approximation 26.2.23 of Abramowitz and Stegun, whose absolute error is below 4.5e-4.
#[inline(always)]
fn convert_to_normal(bits: u32) -> f32 {
    const SIGN_BIT: u32 = 1 << 31;
    let tail_probability = ((bits & !SIGN_BIT) as i32 as f32 + 0.5) * (1.0 / 4_294_967_296.0);
    let root = (-2.0 * compute_logarithm(tail_probability)).sqrt();
    let numerator = 2.515_517 + root * (0.802_853 + root * 0.010_328);
    let denominator = 1.0 + root * (1.432_788 + root * (0.189_269 + root * 0.001_308));
    f32::from_bits((root - numerator / denominator).to_bits() ^ (bits & SIGN_BIT))
}

/// Returns the natural logarithm of a positive normal `value`: its exponent, plus the atanh series of its mantissa.
#[inline(always)]
fn compute_logarithm(value: f32) -> f32 {
    let exponent = (value.to_bits() >> 23) as i32 - 127;
    let mantissa = f32::from_bits(value.to_bits() & 0x007f_ffff | 0x3f80_0000);
    let ratio = (mantissa - 1.0) / (mantissa + 1.0);
    let square = ratio * ratio;
    let series = 2.0 + square * (2.0 / 3.0 + square * (2.0 / 5.0 + square * (2.0 / 7.0 + square * (2.0 / 9.0))));
    exponent as f32 * std::f32::consts::LN_2 + ratio * series
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 200_000;

    fn compute_moment(values: &[f32], power: i32) -> f64 {
        values.iter().map(|value| f64::from(*value).powi(power)).sum::<f64>() / values.len() as f64
    }

    #[test]
    fn generated_values_have_the_moments_of_a_standard_normal() {
        let mut values = vec![0.0; LENGTH];
        fill_normal(derive_key(&[1]), 1.0, &mut values);
        for (power, expected, tolerance) in [(1, 0.0, 0.01), (2, 1.0, 0.01), (3, 0.0, 0.03), (4, 3.0, 0.07)] {
            let moment = compute_moment(&values, power);
            assert!((moment - expected).abs() < tolerance, "moment {power} is {moment}");
        }
    }

    #[test]
    fn vectorized_generation_equals_scalar_generation() {
        let mut values = vec![0.0; 1001];
        fill_normal(7, 1.0, &mut values);
        for (position, value) in (0..).zip(values) {
            let bits = std::hint::black_box(mix_word(mix_word(position + 7)));
            assert_eq!(value.to_bits(), convert_to_normal(bits).to_bits());
        }
    }

    #[test]
    fn deltas_of_two_sites_have_the_specified_deviation_and_correlation() {
        let (generator, stripe, round) = (SyntheticGenerator::new(3, false), StripeIndex(5), Version(1));
        let [mut base, mut shared, mut first, mut second] = [(); 4].map(|()| vec![0.0; LENGTH]);
        generator.fill_initial_weights(stripe, &mut base);
        generator.fill_shared_update(round, stripe, &mut shared);
        generator.fill_delta(round, 0, stripe, &base, &shared, &mut first);
        generator.fill_delta(round, 1, stripe, &base, &shared, &mut second);
        let products: Vec<f32> = first.iter().zip(&second).map(|(first, second)| first * second).collect();
        assert!((compute_moment(&base, 2).sqrt() / 0.02 - 1.0).abs() < 0.01);
        assert!((compute_moment(&first, 2).sqrt() / 0.0004 - 1.0).abs() < 0.01);
        assert!((compute_moment(&products, 1) / compute_moment(&first, 2) - 0.33).abs() < 0.01);
    }

    #[test]
    fn layout_has_the_requested_sizes_even_if_the_gate_is_smaller_than_a_router() {
        for gate_bytes in [4, 40, 250_000] {
            let layout =
                build_layout(&ModelShape { expert_count: 16, expert_bytes: 1_004, gate_bytes, stripe_bytes: None })
                    .unwrap();
            let length: usize = layout.iterate_stripes().map(|stripe| layout.get_stripe(stripe).parameter_count).sum();
            assert_eq!(4 * length as u64, 16 * 1_004 + gate_bytes);
        }
    }
}

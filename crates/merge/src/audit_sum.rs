//! A literal, scalar transcription of the merge rule, with which audits check [`crate::StripeSum`].
//!
//! The two share no code. Their duplication is deliberate: a defect in a kernel, or in the assignment
//! of weights to parameters, must not affect both.

use std::ops::Range;

use moefed_protocol::tensor::Statistic;
use moefed_protocol::{ExpertIndex, GateWeighting, Group, MergePolicy, ModelLayout, StripeIndex};
use multiversion::multiversion;

use crate::kernels::FIXED_POINT_SCALE;
use crate::policy::{BaseGroup, SubmissionWeights};

/// The parameters of one slice, which have the same weight in each submission.
#[derive(Clone, Debug)]
struct SliceSum {
    stripe_range: Range<usize>,
    /// The expert whose count is the weight, or `None` for the total of all counts.
    expert: Option<ExpertIndex>,
    tensor_index: u32,
    statistic: Option<Statistic>,
    weighted_sums: Vec<i128>,
    total_weight: u128,
}

impl SliceSum {
    fn get_weight(&self, submission: &SubmissionWeights, total_count: u64) -> u64 {
        if submission.unused_tensors.0.iter().any(|[start, end]| (*start..*end).contains(&self.tensor_index)) {
            return 0;
        }
        self.expert.map_or(total_count, |expert| submission.tokens.0.get(&expert).copied().map_or(0, u64::from))
    }

    /// Yields each parameter's index in the stripe, and its mean delta.
    fn iterate_mean_deltas(&self) -> impl Iterator<Item = (usize, f64)> {
        let divisor = self.total_weight as f64 * FIXED_POINT_SCALE;
        self.stripe_range.clone().zip(self.weighted_sums.iter().map(move |sum| *sum as f64 / divisor))
    }
}

/// Without SSE4.1, the rounding is a library call that takes five times as long as everything else.
#[multiversion(targets("x86_64+sse4.1"))]
fn add_weighted_deltas(sums: &mut [i128], deltas: &[f32], weight: u64) {
    for (sum, delta) in sums.iter_mut().zip(deltas) {
        let value = (f64::from(*delta) * FIXED_POINT_SCALE).round_ties_even();
        // Both casts give the same integer, but that to i128 is a library call.
        let fixed_point = if value.abs() < i64::MAX as f64 { i128::from(value as i64) } else { value as i128 };
        *sum = sum.wrapping_add(i128::from(weight) * fixed_point);
    }
}

/// The methods have the contracts of the [`crate::StripeSum`] methods of the same names.
#[derive(Clone, Debug)]
pub struct AuditSum {
    parameter_count: usize,
    slices: Vec<SliceSum>,
}

impl AuditSum {
    pub fn new(layout: &ModelLayout, stripe: StripeIndex, policy: MergePolicy) -> Self {
        let stripe = layout.get_stripe(stripe);
        let mut slices = Vec::new();
        for slice in &stripe.slices {
            let expert = match (stripe.group, policy.gate_weighting) {
                (Group::Expert(expert), _) => Some(expert),
                (Group::Gate, GateWeighting::PerRow) => slice.router_row,
                (Group::Gate, GateWeighting::Total) => None,
                (Group::Frozen, _) => panic!("a frozen stripe cannot be merged"),
            };
            slices.push(SliceSum {
                stripe_range: slice.stripe_range.clone(),
                expert,
                tensor_index: slice.tensor_index as u32,
                statistic: slice.statistic,
                weighted_sums: vec![0; slice.stripe_range.len()],
                total_weight: 0,
            });
        }
        Self { parameter_count: stripe.parameter_count, slices }
    }

    pub fn add(&mut self, submission: impl Into<SubmissionWeights>, deltas: &[f32]) {
        assert_eq!(deltas.len(), self.parameter_count, "deltas must have the stripe's parameter count");
        let submission = submission.into();
        let total_count = submission.tokens.get_total();
        for slice in &mut self.slices {
            let weight = slice.get_weight(&submission, total_count);
            add_weighted_deltas(&mut slice.weighted_sums, &deltas[slice.stripe_range.clone()], weight);
            slice.total_weight += u128::from(weight);
        }
    }

    pub fn compute_weights(&self, base: &[f32]) -> Vec<f32> {
        assert_eq!(base.len(), self.parameter_count, "base must have the stripe's parameter count");
        let mut weights = base.to_vec();
        for slice in self.slices.iter().filter(|slice| slice.total_weight > 0) {
            for (index, mean_delta) in slice.iterate_mean_deltas() {
                weights[index] = (f64::from(base[index]) + mean_delta) as f32;
            }
        }
        weights
    }

    pub fn write_statistics(&self, weights: &mut [f32], bases: &[BaseGroup]) {
        if bases.is_empty() {
            return;
        }
        for slice in self.slices.iter().filter(|slice| slice.statistic.is_some() && slice.total_weight > 0) {
            let compute_share = |base: &BaseGroup| {
                let weights = base.submissions.iter().map(|it| u128::from(slice.get_weight(it, it.tokens.get_total())));
                weights.sum::<u128>() as f64 / slice.total_weight as f64
            };
            let shares = Vec::from_iter(bases.iter().map(compute_share));
            for (index, mean_delta) in slice.iterate_mean_deltas() {
                let mut mean_base = 0.0;
                for (base, share) in bases.iter().zip(&shares) {
                    mean_base += share * f64::from(base.weights[index]);
                }
                weights[index] = (mean_base + mean_delta) as f32;
                if slice.statistic == Some(Statistic::Variance) {
                    weights[index] = weights[index].abs();
                }
            }
        }
    }
}

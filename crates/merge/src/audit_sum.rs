//! A literal, scalar transcription of the merge rule, with which audits check [`crate::StripeSum`].
//!
//! The two share only [`apply_token_cap`]. Their duplication is deliberate: a defect in a kernel, or in the assignment
//! of weights to parameters, must not affect both.

use moefed_protocol::limits::MAX_ABS_DELTA;
use moefed_protocol::{ExpertIndex, GateWeighting, Group, MergePolicy, ModelLayout, StripeIndex, TokenCounts};

use crate::{FIXED_POINT_SCALE, apply_token_cap};

#[derive(Clone, Debug)]
struct Parameter {
    /// The expert whose count is the weight, or `None` for the total of all counts.
    expert: Option<ExpertIndex>,
    weighted_sum: i128,
    total_weight: u128,
}

/// The methods have the contracts of the [`crate::StripeSum`] methods of the same names.
#[derive(Clone, Debug)]
pub struct AuditSum {
    policy: MergePolicy,
    parameters: Vec<Parameter>,
}

impl AuditSum {
    pub fn new(layout: &ModelLayout, stripe: StripeIndex, policy: MergePolicy) -> Self {
        let stripe = layout.get_stripe(stripe);
        let mut parameters = Vec::with_capacity(stripe.parameter_count);
        for slice in &stripe.slices {
            let expert = match (stripe.group, policy.gate_weighting) {
                (Group::Expert(expert), _) => Some(expert),
                (Group::Gate, GateWeighting::PerRow) => slice.router_row,
                (Group::Gate, GateWeighting::Total) => None,
                (Group::Frozen, _) => panic!("a frozen stripe cannot be merged"),
            };
            parameters.resize(slice.stripe_range.end, Parameter { expert, weighted_sum: 0, total_weight: 0 });
        }
        Self { policy, parameters }
    }

    pub fn add(&mut self, tokens: &TokenCounts, deltas: &[f32]) {
        assert_eq!(deltas.len(), self.parameters.len(), "deltas must have the stripe's parameter count");
        let counts = apply_token_cap(tokens, &self.policy);
        let total_count: u64 = counts.values().copied().map(u64::from).sum();
        for (parameter, delta) in self.parameters.iter_mut().zip(deltas) {
            assert!(delta.abs() < MAX_ABS_DELTA, "delta {delta} must be below {MAX_ABS_DELTA} in magnitude");
            let weight = match parameter.expert {
                Some(expert) => counts.get(&expert).copied().map_or(0, u64::from),
                None => total_count,
            };
            let fixed_point = (f64::from(*delta) * FIXED_POINT_SCALE).round_ties_even() as i64;
            parameter.weighted_sum += i128::from(weight) * i128::from(fixed_point);
            parameter.total_weight += u128::from(weight);
        }
    }

    pub fn compute_weights(&self, base: &[f32]) -> Vec<f32> {
        assert_eq!(base.len(), self.parameters.len(), "base must have the stripe's parameter count");
        let merge_parameter = |(parameter, base): (&Parameter, &f32)| {
            if parameter.total_weight == 0 {
                return *base;
            }
            let mean = parameter.weighted_sum as f64 / (parameter.total_weight as f64 * FIXED_POINT_SCALE);
            (f64::from(*base) + mean) as f32
        };
        self.parameters.iter().zip(base).map(merge_parameter).collect()
    }
}

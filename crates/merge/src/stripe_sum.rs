//! The exact running sum of one stripe.
//!
//! Invariants:
//! - The sums are exact. They are 64 bits wide while a bound proves that they cannot overflow, and 128 bits wide from
//!   then until the next reset. The width never affects a result.
//! - A weight is below 2^48 (65,536 counts below 2^32) and a fixed-point delta is below 2^50, so 128 bits hold the sum
//!   of 2^29 submissions.

use std::ops::Range;

use moefed_protocol::limits::MAX_ABS_DELTA;
use moefed_protocol::{ExpertIndex, GateWeighting, Group, MergePolicy, ModelLayout, StripeIndex, TokenCounts};

use crate::{apply_token_cap, kernels};

/// The count that weights a range of parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weighting {
    Expert(ExpertIndex),
    RouterRow(ExpertIndex),
    Total,
}

/// Consecutive parameters with one weighting.
#[derive(Clone, Debug)]
struct Segment {
    range: Range<usize>,
    weighting: Weighting,
    total_weight: u128,
}

#[derive(Clone, Debug)]
enum Sums {
    /// No sum exceeds `bound` in magnitude, and `bound` is at most `i64::MAX`.
    Narrow {
        sums: Vec<i64>,
        bound: u128,
    },
    Wide(Vec<i128>),
}

impl Sums {
    fn new(parameter_count: usize) -> Self {
        Self::Narrow { sums: vec![0; parameter_count], bound: 0 }
    }

    /// Widens the sums unless each can still change by `max_change` without overflow.
    fn reserve_range(&mut self, max_change: u128) {
        if let Self::Narrow { sums, bound } = self {
            *bound += max_change;
            if *bound > i64::MAX as u128 {
                *self = Self::Wide(sums.iter().copied().map(i128::from).collect());
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Operation {
    Add,
    Subtract,
}

/// The weighted sum of a set of submissions' deltas for one stripe.
#[derive(Clone, Debug)]
pub struct StripeSum {
    policy: MergePolicy,
    parameter_count: usize,
    segments: Vec<Segment>,
    sums: Sums,
}

impl StripeSum {
    /// Returns an empty sum.
    ///
    /// # Panics
    /// If `stripe` is frozen or is not in `layout`.
    pub fn new(layout: &ModelLayout, stripe: StripeIndex, policy: MergePolicy) -> Self {
        let stripe = layout.get_stripe(stripe);
        let mut segments = Vec::<Segment>::new();
        for slice in &stripe.slices {
            let weighting = match stripe.group {
                Group::Expert(expert) => Weighting::Expert(expert),
                Group::Gate => slice.router_row.map_or(Weighting::Total, Weighting::RouterRow),
                Group::Frozen => panic!("a frozen stripe cannot be merged"),
            };
            match segments.last_mut() {
                Some(last) if last.weighting == weighting => last.range.end = slice.stripe_range.end,
                _ => segments.push(Segment { range: slice.stripe_range.clone(), weighting, total_weight: 0 }),
            }
        }
        Self { policy, parameter_count: stripe.parameter_count, segments, sums: Sums::new(stripe.parameter_count) }
    }

    /// Returns the size of the sums at their widest. They take half of it while the token counts times the largest
    /// deltas add up to less than 2^23.
    pub const fn get_memory_bytes(parameter_count: usize) -> usize {
        parameter_count * size_of::<i128>()
    }

    /// Returns the size of the sums at their current width.
    pub fn get_allocated_bytes(&self) -> usize {
        match &self.sums {
            Sums::Narrow { sums, .. } => size_of_val(&sums[..]),
            Sums::Wide(sums) => size_of_val(&sums[..]),
        }
    }

    /// Empties the sum and sets its policy. The allocation is kept unless the sums were widened.
    pub fn reset(&mut self, policy: MergePolicy) {
        self.policy = policy;
        self.segments.iter_mut().for_each(|segment| segment.total_weight = 0);
        match &mut self.sums {
            Sums::Narrow { sums, bound } => {
                sums.fill(0);
                *bound = 0;
            }
            Sums::Wide(_) => self.sums = Sums::new(self.parameter_count),
        }
    }

    /// Adds one submission. `tokens` holds all its counts, before the policy's cap.
    ///
    /// # Panics
    /// If `deltas` does not have the stripe's length, or [`crate::find_invalid_delta`] finds an invalid delta.
    pub fn add(&mut self, tokens: &TokenCounts, deltas: &[f32]) {
        self.accumulate_submission(tokens, deltas, Operation::Add);
    }

    /// Reverses an earlier [`Self::add`] with the same arguments, exactly.
    ///
    /// # Panics
    /// Like [`Self::add`], and if a total weight would become negative.
    pub fn subtract(&mut self, tokens: &TokenCounts, deltas: &[f32]) {
        self.accumulate_submission(tokens, deltas, Operation::Subtract);
    }

    fn accumulate_submission(&mut self, tokens: &TokenCounts, deltas: &[f32], operation: Operation) {
        assert_eq!(deltas.len(), self.parameter_count, "deltas must have the stripe's parameter count");
        let max_delta = kernels::get_max_magnitude(deltas);
        assert!(max_delta < MAX_ABS_DELTA, "delta {max_delta} must be below {MAX_ABS_DELTA} in magnitude");
        let counts = apply_token_cap(tokens, &self.policy);
        let total_count: u64 = counts.values().copied().map(u64::from).sum();
        let get_weight = |weighting| match (weighting, self.policy.gate_weighting) {
            (Weighting::Expert(expert), _) | (Weighting::RouterRow(expert), GateWeighting::PerRow) => {
                counts.get(&expert).copied().map_or(0, u64::from)
            }
            (Weighting::RouterRow(_), GateWeighting::Total) | (Weighting::Total, _) => total_count,
        };
        let max_weight = self.segments.iter().map(|segment| get_weight(segment.weighting)).max().unwrap_or(0);
        self.sums.reserve_range(u128::from(max_weight) * kernels::convert_to_fixed_point(max_delta) as u128);
        for Segment { range, weighting, total_weight } in &mut self.segments {
            let weight = match (get_weight(*weighting) as i64, operation) {
                (0, _) => continue,
                (weight, Operation::Add) => weight,
                (weight, Operation::Subtract) => -weight,
            };
            *total_weight =
                total_weight.checked_add_signed(weight.into()).expect("subtract must reverse an earlier add");
            let deltas = &deltas[range.clone()];
            match &mut self.sums {
                Sums::Narrow { sums, .. } => kernels::accumulate_narrow(&mut sums[range.clone()], deltas, weight),
                Sums::Wide(sums) => kernels::accumulate_wide(&mut sums[range.clone()], deltas, weight),
            }
        }
    }

    /// Returns `base` plus the weighted mean of the deltas. A parameter that no submission weights keeps its bits.
    ///
    /// # Panics
    /// If `base` does not have the stripe's length.
    pub fn compute_weights(&self, base: &[f32]) -> Vec<f32> {
        assert_eq!(base.len(), self.parameter_count, "base must have the stripe's parameter count");
        let mut weights = base.to_vec();
        for Segment { range, total_weight, .. } in self.segments.iter().filter(|segment| segment.total_weight > 0) {
            let (weights, total_weight) = (&mut weights[range.clone()], *total_weight as f64);
            match &self.sums {
                Sums::Narrow { sums, .. } => kernels::add_narrow_means(weights, &sums[range.clone()], total_weight),
                Sums::Wide(sums) => kernels::add_wide_means(weights, &sums[range.clone()], total_weight),
            }
        }
        weights
    }
}

//! The exact running sum of one stripe.
//!
//! Invariants:
//! - The sums are exact, so their width never affects a result.
//! - A chunk is decoded, validated and added in one pass. If it proves invalid, the part that was added is subtracted.
//!   A chunk of bit planes is only validated at first, if one weight applies to all of it, and is added with later ones.
//! - Statistics have separate 128-bit sums, so their large deltas never widen the others. A fixed-point delta of a
//!   statistic is below 2^76, so those sums are exact while the total weight is below 2^51.

use std::ops::Range;
use std::sync::Arc;

use moefed_codec::Run;
use moefed_protocol::layout::Slice;
use moefed_protocol::tensor::Statistic;
use moefed_protocol::{MergePolicy, ModelLayout, StripeIndex};

use crate::deltas::{DeltaError, DeltaReader, Deltas};
use crate::kernels::{self, FIXED_POINT_SCALE};
use crate::limbs::{DeferredChunk, Limbs};
use crate::policy::{BaseGroup, SubmissionWeights, Weighting};
use crate::validation::{ChunkMagnitude, DeltaLimits};

/// Consecutive parameters with one weighting and one kind of statistic.
#[derive(Clone)]
struct Segment {
    range: Range<usize>,
    weighting: Weighting,
    total_weight: u128,
    statistic: Option<Statistic>,
    /// Empty unless the segment is a statistic.
    statistic_sums: Vec<i128>,
    /// Empty if the segment is a statistic.
    sums: Limbs,
}

impl Segment {
    fn new(range: Range<usize>, weighting: Weighting, statistic: Option<Statistic>) -> Self {
        let statistic_count = if statistic.is_some() { range.len() } else { 0 };
        let (statistic_sums, sums) = (vec![0; statistic_count], Limbs::new(range.len() - statistic_count));
        Self { range, weighting, total_weight: 0, statistic, statistic_sums, sums }
    }

    /// Adds `weight` times each delta that `reader` returns below index `end`.
    fn add_deltas(&mut self, reader: &mut DeltaReader, end: usize, weight: i64) -> Result<(), DeltaError> {
        if weight == 0 {
            return reader.skip_deltas(end, self.statistic.is_some());
        }
        if self.statistic.is_none() {
            return self.sums.add_deltas(reader, end, weight);
        }
        while reader.position < end {
            let sums = &mut self.statistic_sums[reader.position - self.range.start..];
            let (Run::Values(deltas), _) = reader.read_run::<()>(end, true, &[])? else {
                unreachable!("the deltas of a statistic are values")
            };
            kernels::accumulate_statistics(sums, deltas, weight);
        }
        Ok(())
    }

    /// `deltas` has the segment's length. Returns `None`, and changes nothing, if they must be added at once.
    fn defer_deltas(
        &mut self,
        deltas: Deltas,
        weight: i64,
        limits: DeltaLimits,
    ) -> Result<Option<ChunkMagnitude>, DeltaError> {
        let (Deltas::Levels(frame), 1.., None) = (deltas, weight, self.statistic) else { return Ok(None) };
        let Some((frame, size_bytes)) = frame.clone_planes() else { return Ok(None) };
        let mut reader = DeltaReader::new(deltas, limits);
        reader.skip_deltas(self.range.end, false)?;
        let chunk = DeferredChunk { frame: Arc::new(frame), size_bytes, weight };
        let is_deferred = !reader.has_converted_levels && self.sums.defer_chunk(chunk, reader.magnitude.largest_delta);
        Ok(is_deferred.then_some(reader.magnitude))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SumChange {
    Add,
    Subtract,
}

/// The weighted sum of a set of submissions' deltas for one stripe.
#[derive(Clone)]
pub struct StripeSum {
    policy: MergePolicy,
    parameter_count: usize,
    segments: Vec<Segment>,
}

impl StripeSum {
    /// Returns an empty sum.
    ///
    /// # Panics
    /// If `stripe` is frozen or is not in `layout`.
    pub fn new(layout: &ModelLayout, stripe: StripeIndex, policy: MergePolicy) -> Self {
        let stripe = layout.get_stripe(stripe);
        let get_kind = |slice: &Slice| (Weighting::for_slice(stripe.group, slice), slice.statistic);
        let segments = stripe.slices.chunk_by(|left, right| get_kind(left) == get_kind(right)).map(|slices| {
            let (weighting, statistic) = get_kind(&slices[0]);
            Segment::new(slices[0].stripe_range.start..slices[slices.len() - 1].stripe_range.end, weighting, statistic)
        });
        Self { policy, parameter_count: stripe.parameter_count, segments: segments.collect() }
    }

    /// Returns the size of the sums: 8 bytes a parameter, and 16 for a statistic, or once the token counts times the
    /// largest deltas add up to 7 * 2^20. It includes up to seven deferred chunks.
    pub fn get_memory_bytes(&self) -> usize {
        let get_bytes = |segment: &Segment| segment.sums.get_memory_bytes() + size_of_val(&segment.statistic_sums[..]);
        self.segments.iter().map(get_bytes).sum()
    }

    /// Frees the memory of the deferred chunks. The sum keeps its value.
    pub fn add_deferred_chunks(&mut self) {
        self.segments.iter_mut().for_each(|segment| segment.sums.add_deferred_chunks());
    }

    /// Empties the sum and sets its policy. It keeps the memory of a new sum.
    pub fn reset(&mut self, policy: MergePolicy) {
        self.policy = policy;
        for segment in &mut self.segments {
            segment.total_weight = 0;
            segment.statistic_sums.fill(0);
            segment.sums.clear_sums();
        }
    }

    /// Adds one submission.
    ///
    /// # Panics
    /// If `deltas` does not have the stripe's length, or a delta is invalid.
    pub fn add<'a>(&mut self, submission: impl Into<SubmissionWeights>, deltas: impl Into<Deltas<'a>>) {
        let result = self.apply_change(SumChange::Add, &submission.into(), deltas.into(), DeltaLimits::default());
        result.unwrap_or_else(|error| panic!("{error}"));
    }

    /// Reverses an earlier [`Self::add`] with the same arguments, exactly.
    ///
    /// # Panics
    /// Like [`Self::add`], and if a total weight would become negative.
    pub fn subtract<'a>(&mut self, submission: impl Into<SubmissionWeights>, deltas: impl Into<Deltas<'a>>) {
        let result = self.apply_change(SumChange::Subtract, &submission.into(), deltas.into(), DeltaLimits::default());
        result.unwrap_or_else(|error| panic!("{error}"));
    }

    /// Like [`Self::add`] or [`Self::subtract`], but validates `deltas` too. After an error the sum has its previous value.
    pub fn apply_change(
        &mut self,
        change: SumChange,
        submission: &SubmissionWeights,
        deltas: Deltas,
        limits: DeltaLimits,
    ) -> Result<ChunkMagnitude, DeltaError> {
        assert_eq!(deltas.get_length(), self.parameter_count, "deltas must have the stripe's parameter count");
        let sign = if change == SumChange::Add { 1 } else { -1 };
        let get_weight = |segment: &Segment| sign * segment.weighting.get_weight(submission, &self.policy) as i64;
        if let [segment] = &mut self.segments[..]
            && let weight = get_weight(segment)
            && let Some(magnitude) = segment.defer_deltas(deltas, weight, limits)?
        {
            segment.total_weight += u128::from(weight.unsigned_abs());
            return Ok(magnitude);
        }
        let mut reader = DeltaReader::new(deltas, limits);
        let add_segment =
            |segment: &mut Segment| segment.add_deltas(&mut reader, segment.range.end, get_weight(segment));
        if let Err(error) = self.segments.iter_mut().try_for_each(add_segment) {
            let (end, mut reader) = (reader.position, DeltaReader::new(deltas, limits));
            for segment in self.segments.iter_mut().take_while(|segment| segment.range.start < end) {
                let result = segment.add_deltas(&mut reader, end.min(segment.range.end), -get_weight(segment));
                result.expect("these deltas have been read before");
            }
            return Err(error);
        }
        for segment in &mut self.segments {
            let total_weight = segment.total_weight.checked_add_signed(get_weight(segment).into());
            segment.total_weight = total_weight.expect("subtract must reverse an earlier add");
        }
        Ok(reader.magnitude)
    }

    /// Subtracts each submission of `subset`, a sum of the same stripe and policy.
    pub fn subtract_subset(&mut self, subset: &Self) {
        for (segment, other) in self.segments.iter_mut().zip(&subset.segments) {
            let total_weight = segment.total_weight.checked_sub(other.total_weight);
            segment.total_weight = total_weight.expect("subtract must reverse an earlier add");
            segment.sums.subtract_subset(&other.sums);
            let pairs = segment.statistic_sums.iter_mut().zip(&other.statistic_sums);
            pairs.for_each(|(sum, subtrahend)| *sum = sum.wrapping_sub(*subtrahend));
        }
    }

    /// Returns `base` plus the weighted mean of the deltas. A parameter that no submission weights keeps its bits.
    ///
    /// # Panics
    /// If `base` does not have the stripe's length.
    pub fn compute_weights(&self, base: &[f32]) -> Vec<f32> {
        assert_eq!(base.len(), self.parameter_count, "base must have the stripe's parameter count");
        let mut weights = base.to_vec();
        for segment in self.iterate_used_segments() {
            let (range, total_weight) = (segment.range.clone(), segment.total_weight as f64);
            match segment.statistic {
                Some(_) => {
                    kernels::add_wide_means(&mut weights[range], segment.statistic_sums.iter().copied(), total_weight)
                }
                None => segment.sums.add_means(&mut weights[range], total_weight),
            }
        }
        weights
    }

    /// Sets the statistics in `weights`, a result of [`Self::compute_weights`], to the weighted mean of the sites'
    /// values. `bases` covers exactly the added submissions, in ascending order of version. Does nothing if it is empty.
    pub fn write_statistics(&self, weights: &mut [f32], bases: &[BaseGroup]) {
        for segment in self.iterate_used_segments() {
            let Some(statistic) = segment.statistic.filter(|_| !bases.is_empty()) else { continue };
            let total_weight = segment.total_weight as f64;
            let get_weight = |submission| u128::from(segment.weighting.get_weight(submission, &self.policy));
            let mut mean_bases = vec![0.0; segment.range.len()];
            for base in bases {
                let share = base.submissions.iter().map(get_weight).sum::<u128>() as f64 / total_weight;
                let pairs = mean_bases.iter_mut().zip(&base.weights[segment.range.clone()]);
                pairs.for_each(|(mean, value)| *mean += share * f64::from(*value));
            }
            for ((index, mean_base), sum) in segment.range.clone().zip(mean_bases).zip(&segment.statistic_sums) {
                let value = (mean_base + *sum as f64 / (total_weight * FIXED_POINT_SCALE)) as f32;
                weights[index] = if statistic == Statistic::Variance { value.abs() } else { value };
            }
        }
    }

    fn iterate_used_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().filter(|segment| segment.total_weight > 0)
    }
}

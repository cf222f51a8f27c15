//! The limits on deltas, and their magnitude.

use std::collections::BTreeMap;

use moefed_protocol::limits::{MAX_ABS_DELTA, MAX_ABS_STATISTIC_DELTA};
use moefed_protocol::{ApiError, FeatureLevel, Magnitude, ModelLayout, StripeIndex};
use serde::{Deserialize, Serialize};

use crate::deltas::Deltas;

/// Exclusive upper bounds on the magnitude of a delta. The defaults are the largest that the sums accept.
#[derive(Clone, Copy, Debug)]
pub struct DeltaLimits {
    pub parameter: f32,
    pub statistic: f32,
}

impl Default for DeltaLimits {
    fn default() -> Self {
        Self { parameter: MAX_ABS_DELTA, statistic: MAX_ABS_STATISTIC_DELTA }
    }
}

impl DeltaLimits {
    /// `max_abs_delta` is the setting. At feature level 1 it also limits statistics.
    pub fn new(max_abs_delta: f32, feature_level: FeatureLevel) -> Self {
        let parameter = max_abs_delta.min(MAX_ABS_DELTA);
        Self {
            parameter,
            statistic: if feature_level >= FeatureLevel::V2 { MAX_ABS_STATISTIC_DELTA } else { parameter },
        }
    }
}

/// The size of a chunk's deltas. It excludes statistics, whose size follows from a site's data, not from its training.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChunkMagnitude {
    largest_delta: f32,
    sum_of_squares: f64,
    delta_count: u64,
}

impl ChunkMagnitude {
    fn add_part(&mut self, part: Self) {
        self.largest_delta = self.largest_delta.max(part.largest_delta);
        self.sum_of_squares += part.sum_of_squares;
        self.delta_count += part.delta_count;
    }

    fn compute_rms(&self) -> f32 {
        (self.sum_of_squares / self.delta_count.max(1) as f64).sqrt() as f32
    }
}

/// Returns the magnitude of a submission from those of all its `chunks`.
pub fn combine_magnitudes(layout: &ModelLayout, chunks: &BTreeMap<StripeIndex, ChunkMagnitude>) -> Magnitude {
    let (mut total, mut groups) = (ChunkMagnitude::default(), BTreeMap::<_, ChunkMagnitude>::new());
    for (stripe, chunk) in chunks {
        total.add_part(*chunk);
        groups.entry(layout.get_stripe(*stripe).group).or_default().add_part(*chunk);
    }
    let group_rms = groups.values().map(ChunkMagnitude::compute_rms).fold(0.0, f32::max);
    Magnitude { largest_delta: total.largest_delta, rms: total.compute_rms(), group_rms }
}

/// Returns the magnitude of the decoded chunk `deltas`, or an error that names its first invalid delta.
pub fn validate_chunk<'a>(
    layout: &ModelLayout,
    stripe: StripeIndex,
    deltas: impl Into<Deltas<'a>>,
    limits: DeltaLimits,
) -> Result<ChunkMagnitude, ApiError> {
    let (deltas, mut magnitude) = (deltas.into(), ChunkMagnitude::default());
    for (range, is_statistic) in layout.get_stripe(stripe).iterate_ranges() {
        let limit = if is_statistic { limits.statistic } else { limits.parameter };
        let is_invalid = |delta: f32| delta.is_nan() || delta.abs() >= limit;
        for (range, run) in deltas.iterate_runs(range) {
            let largest_delta = run.get_max_magnitude();
            if is_invalid(largest_delta)
                && let Some(index) = (0..range.len()).find(|index| is_invalid(run.get_delta(*index)))
            {
                let (tensor, offset) = layout.locate_parameter(stripe, range.start + index);
                return Err(ApiError::invalid_input(format!(
                    "element {offset} of tensor {} is {}, expected a finite delta with a magnitude below {limit}",
                    tensor.name,
                    run.get_delta(index)
                )));
            }
            if !is_statistic {
                let (sum_of_squares, delta_count) = (run.sum_squares(), range.len() as u64);
                magnitude.add_part(ChunkMagnitude { largest_delta, sum_of_squares, delta_count });
            }
        }
    }
    Ok(magnitude)
}

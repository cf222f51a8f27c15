//! The deltas of one stripe, read in validated runs. Those of a quantized chunk are decoded run by run, and stay integers.
//!
//! A level's fixed-point delta is exactly the level times its step's, so a sum is the same in either form.

use moefed_codec::{CodecError, LevelFrame, LevelReader, LevelSizes, Run, match_levels};
use moefed_protocol::limits::MAX_ABS_DELTA;

use crate::kernels::{self, FIXED_POINT_SCALE};
use crate::validation::{ChunkMagnitude, DeltaLimits};

/// The product of such a level and a bf16 step has at most 23 significant bits, so an f32 holds it exactly.
const MAX_LEVEL: u32 = 1 << 15;
/// Values stay in the first-level cache from their validation to their addition.
const MAX_VALUE_RUN_LENGTH: usize = 4096;

#[derive(Clone, Copy)]
pub enum Deltas<'a> {
    Values(&'a [f32]),
    Levels(&'a LevelFrame<'a>),
}

impl<'a, T: AsRef<[f32]> + ?Sized> From<&'a T> for Deltas<'a> {
    fn from(values: &'a T) -> Self {
        Self::Values(values.as_ref())
    }
}

impl Deltas<'_> {
    pub(crate) fn get_length(self) -> usize {
        match self {
            Self::Values(values) => values.len(),
            Self::Levels(frame) => frame.get_parameter_count(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DeltaError {
    #[error(transparent)]
    Malformed(#[from] CodecError),
    #[error("delta {delta} at index {index} must be below {limit} in magnitude")]
    OutOfRange { index: usize, delta: f32, limit: f32 },
}

enum Source<'a> {
    Values(&'a [f32]),
    Levels(LevelReader<'a>),
}

pub(crate) struct DeltaReader<'a> {
    source: Source<'a>,
    limits: DeltaLimits,
    /// The values of levels that cannot be summed as levels, which only another client's encoder produces.
    converted_values: Vec<f32>,
    pub has_converted_levels: bool,
    /// The number of deltas that have been returned.
    pub position: usize,
    pub magnitude: ChunkMagnitude,
}

/// Returns `None` unless each value is below `limit`, and is exact both as an f32 and as a fixed-point delta.
fn measure_levels(sizes: LevelSizes, step: f32, limit: f32) -> Option<ChunkMagnitude> {
    let largest_delta = sizes.max_magnitude as f32 * step;
    let is_exact = sizes.max_magnitude <= MAX_LEVEL
        && step < MAX_ABS_DELTA
        && kernels::convert_to_fixed_point(step) as f64 == f64::from(step) * FIXED_POINT_SCALE;
    (is_exact && largest_delta < limit).then(|| ChunkMagnitude {
        largest_delta,
        sum_of_squares: sizes.sum_of_squares as f64 * f64::from(step) * f64::from(step),
        delta_count: sizes.level_count as u64,
    })
}

impl<'a> DeltaReader<'a> {
    pub fn new(deltas: Deltas<'a>, limits: DeltaLimits) -> Self {
        let source = match deltas {
            Deltas::Values(values) => Source::Values(values),
            Deltas::Levels(frame) => Source::Levels(LevelReader::new(frame)),
        };
        Self {
            source,
            limits,
            converted_values: Vec::new(),
            has_converted_levels: false,
            position: 0,
            magnitude: ChunkMagnitude::default(),
        }
    }

    /// Validates and measures the deltas below index `end`.
    pub fn skip_deltas(&mut self, end: usize, is_statistic: bool) -> Result<(), DeltaError> {
        while self.position < end {
            let measure_tile = |sizes, step| measure_levels(sizes, step, self.limits.parameter);
            if let (Source::Levels(reader), false) = (&mut self.source, is_statistic)
                && let Some(part) = reader.skip_tile(end - self.position, measure_tile)
            {
                self.magnitude.add_part(part);
                self.position += part.delta_count as usize;
            } else {
                self.read_run::<()>(end, is_statistic, &[])?;
            }
        }
        Ok(())
    }

    /// Returns the next deltas below index `end`, and their largest magnitude. Those of a statistic are values. `sums`
    /// are those of the next deltas, and are prefetched.
    pub fn read_run<T>(&mut self, end: usize, is_statistic: bool, sums: &[T]) -> Result<(Run<'_>, f32), DeltaError> {
        let limit = if is_statistic { self.limits.statistic } else { self.limits.parameter };
        let run = match &mut self.source {
            Source::Values(values) => {
                Run::Values(&values[self.position..end.min(self.position + MAX_VALUE_RUN_LENGTH)])
            }
            Source::Levels(reader) => reader.read_run(end - self.position, sums)?,
        };
        let values = match run {
            Run::Values(values) => values,
            Run::Levels { levels, step } => {
                if let Some(part) =
                    measure_levels(kernels::measure_levels(levels), step, limit).filter(|_| !is_statistic)
                {
                    self.magnitude.add_part(part);
                    self.position += run.get_length();
                    return Ok((run, part.largest_delta));
                }
                self.has_converted_levels = true;
                self.converted_values.clear();
                match_levels!(levels, |levels| self
                    .converted_values
                    .extend(levels.iter().map(|level| *level as f32 * step)));
                &self.converted_values
            }
        };
        let (largest_delta, is_invalid) =
            (kernels::get_max_magnitude(values), |delta: &f32| delta.is_nan() || delta.abs() >= limit);
        if is_invalid(&largest_delta)
            && let Some(offset) = values.iter().position(is_invalid)
        {
            return Err(DeltaError::OutOfRange { index: self.position + offset, delta: values[offset], limit });
        }
        if !is_statistic {
            let (sum_of_squares, delta_count) = (kernels::sum_squares(values), values.len() as u64);
            self.magnitude.add_part(ChunkMagnitude { largest_delta, sum_of_squares, delta_count });
        }
        self.position += values.len();
        Ok((Run::Values(values), largest_delta))
    }
}

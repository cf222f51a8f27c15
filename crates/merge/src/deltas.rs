//! The decoded deltas of one stripe. Those of a quantized chunk stay integers through validation and addition.
//!
//! A level's fixed-point delta is exactly the level times its block's multiplier, so a sum is the same in either form.

use std::ops::Range;
use std::sync::Arc;

use moefed_protocol::layout::Stripe;
use moefed_protocol::limits::MAX_ABS_DELTA;

use crate::kernels::{self, FIXED_POINT_SCALE};

/// The product of such a level and a bf16 step has at most 23 significant bits, so an f32 holds it exactly.
const MAX_LEVEL: u32 = 1 << 15;

pub(crate) struct LevelBlock {
    range: Range<usize>,
    step: f32,
    /// The step as a fixed-point delta.
    pub multiplier: i64,
    max_magnitude: f32,
    sum_of_squares: f64,
}

/// Consecutive deltas in one form.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    Values(&'a [f32]),
    Levels(&'a [i32], &'a LevelBlock),
}

impl Run<'_> {
    /// Returns NaN if any delta is NaN.
    pub fn get_max_magnitude(self) -> f32 {
        match self {
            Self::Values(values) => kernels::get_max_magnitude(values),
            Self::Levels(_, block) => block.max_magnitude,
        }
    }

    pub fn sum_squares(self) -> f64 {
        match self {
            Self::Values(values) => kernels::sum_squares(values),
            Self::Levels(_, block) => block.sum_of_squares,
        }
    }

    pub fn get_delta(self, index: usize) -> f32 {
        match self {
            Self::Values(values) => values[index],
            Self::Levels(levels, block) => levels[index] as f32 * block.step,
        }
    }
}

#[derive(Clone)]
pub struct Deltas<'a> {
    /// Within `blocks`, the bits of i32 levels.
    pub(crate) words: &'a [f32],
    /// Each lies within one slice, which is not a statistic.
    blocks: Arc<[LevelBlock]>,
}

impl<'a, T: AsRef<[f32]> + ?Sized> From<&'a T> for Deltas<'a> {
    fn from(values: &'a T) -> Self {
        Self { words: values.as_ref(), blocks: Default::default() }
    }
}

impl<'a> Deltas<'a> {
    /// `words` holds the bits of i32 levels in the ranges of `blocks`, which are in order and come with their bf16 steps.
    /// A block that cannot be summed as levels, which only another client's encoder produces, is converted to values.
    pub fn from_levels(
        stripe: &Stripe,
        words: &'a mut [f32],
        blocks: impl Iterator<Item = (Range<usize>, f32)>,
    ) -> Self {
        let measure_block = |(range, step): (Range<usize>, f32)| {
            let slice = &stripe.slices[stripe.slices.partition_point(|slice| slice.stripe_range.end <= range.start)];
            let is_trained = range.end <= slice.stripe_range.end && slice.statistic.is_none();
            let (max_level, level_squares) = kernels::measure_levels(bytemuck::cast_slice(&words[range.clone()]));
            let multiplier = f64::from(step) * FIXED_POINT_SCALE;
            if !is_trained || max_level > MAX_LEVEL || step >= MAX_ABS_DELTA || multiplier.fract() != 0.0 {
                words[range].iter_mut().for_each(|word| *word = word.to_bits() as i32 as f32 * step);
                return None;
            }
            let sum_of_squares = level_squares as f64 * f64::from(step) * f64::from(step);
            Some(LevelBlock {
                range,
                step,
                multiplier: multiplier as i64,
                max_magnitude: max_level as f32 * step,
                sum_of_squares,
            })
        };
        Self { blocks: blocks.filter_map(measure_block).collect(), words }
    }

    /// Splits `range`, which consists of whole slices of the stripe.
    pub(crate) fn iterate_runs(&self, mut range: Range<usize>) -> impl Iterator<Item = (Range<usize>, Run<'_>)> {
        let first_index = self.blocks.partition_point(|block| block.range.start < range.start);
        let mut blocks = self.blocks[first_index..].iter().peekable();
        std::iter::from_fn(move || {
            let start = (!range.is_empty()).then_some(range.start)?;
            let block = blocks.next_if(|block| block.range.start == start);
            let values_end = blocks.peek().map_or(range.end, |next| next.range.start.min(range.end));
            range.start = block.map_or(values_end, |block| block.range.end);
            let words = &self.words[start..range.start];
            Some((
                start..range.start,
                block.map_or(Run::Values(words), |block| Run::Levels(bytemuck::cast_slice(words), block)),
            ))
        })
    }
}

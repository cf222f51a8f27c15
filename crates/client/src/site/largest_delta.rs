//! The delta with the largest magnitude, which is compared with the cluster's limit before an upload.

use std::ops::Range;

use moefed_protocol::{ModelLayout, StripeIndex};
use serde::{Deserialize, Serialize};

use crate::{ClientError, Result};

const BLOCK_LENGTH: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LargestDelta {
    stripe: StripeIndex,
    position: usize,
    value: f32,
}

/// Orders values by magnitude, with a NaN above all others. It is never negative, so a difference cannot overflow.
fn get_magnitude(value: f32) -> i32 {
    value.abs().to_bits().cast_signed()
}

impl LargestDelta {
    /// Returns the first of the largest `deltas` in `range`.
    pub fn find_in_range(stripe: StripeIndex, deltas: &[f32], range: Range<usize>) -> Self {
        let mut largest = Self { stripe, position: 0, value: 0.0 };
        for (block, start) in deltas[range.clone()].chunks(BLOCK_LENGTH).zip(range.step_by(BLOCK_LENGTH)) {
            // Few blocks hold a new maximum. This test has no early exit, so the compiler vectorizes it.
            let magnitude = largest.get_magnitude();
            if block.iter().fold(0, |union, value| union | magnitude.wrapping_sub(get_magnitude(*value))) >= 0 {
                continue;
            }
            for (position, &value) in (start..).zip(block) {
                if get_magnitude(value) > largest.get_magnitude() {
                    largest = Self { stripe, position, value };
                }
            }
        }
        largest
    }

    pub fn get_magnitude(&self) -> i32 {
        get_magnitude(self.value)
    }

    pub fn check_limit(&self, layout: &ModelLayout, max_abs_delta: f32) -> Result<()> {
        if self.value.abs() < max_abs_delta {
            return Ok(());
        }
        let (tensor, offset) = layout.locate_parameter(self.stripe, self.position);
        Err(ClientError::InvalidInput(format!(
            "element {offset} of the delta of tensor {} is {:?}, expected a finite magnitude below {max_abs_delta}",
            tensor.name, self.value
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_of_the_largest_magnitudes_is_found_at_every_position() {
        const LENGTH: usize = 2 * BLOCK_LENGTH + 7;
        for value in [-0.6, 0.6, f32::NEG_INFINITY, f32::NAN, -f32::NAN] {
            for position in 0..LENGTH {
                let mut deltas: Vec<f32> = (0..LENGTH).map(|index| (index as f32).sin() / 2.0).collect();
                deltas[LENGTH - 1] = -value;
                deltas[position] = value;
                let largest = LargestDelta::find_in_range(StripeIndex(0), &deltas, 0..LENGTH);
                assert_eq!((largest.position, largest.value.to_bits()), (position, value.to_bits()));
            }
        }
    }
}

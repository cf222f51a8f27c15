//! Rounding to bf16 and to block-wise int8.
//!
//! Results do not depend on the processor's flush-to-zero mode, which training frameworks may enable.

use std::ops::Range;

pub const BLOCK_LENGTH: usize = 64;
const MAX_LEVEL: f32 = 127.0;
const SIGN_MASK: u32 = 1 << 31;
/// Rounding adds less than 1% to a magnitude, so one below this value stays below the limit on deltas.
const MAX_ROUNDABLE_MAGNITUDE: f32 = 0.99 * moefed_protocol::limits::MAX_ABS_DELTA;
/// A block whose magnitudes are all below this value becomes zero. Above it, every subnormal value has level 0.
const MIN_BLOCK_MAGNITUDE: f32 = 256.0 * f32::MIN_POSITIVE;

/// Adding this value to a small f32 rounds it to an integer, ties to even. Subtracting it again never gives -0.0.
pub const ROUNDING_OFFSET: f32 = (3 << 22) as f32;

/// A little-endian bf16 value.
pub type Scale = [u8; 2];
const UNIT_SCALE: Scale = ((1f32.to_bits() >> 16) as u16).to_le_bytes();

/// Rounds each value to the nearest bf16 value, ties to even. A NaN stays a NaN, and a bf16 value keeps its bits.
pub fn round_to_bf16(values: &mut [f32]) {
    for value in values {
        let bits = value.to_bits();
        let rounded = match value.is_nan() {
            false => bits.wrapping_add(0x7fff + (bits >> 16 & 1)),
            true => bits | u32::from(bits & 0xffff != 0) << 22,
        };
        *value = f32::from_bits(rounded & 0xffff_0000);
    }
}

/// Returns `values` after [`round_to_bf16`], with the original bits in `exact_ranges`.
pub fn round_to_bf16_except(values: &[f32], exact_ranges: &[Range<usize>]) -> Vec<f32> {
    let mut rounded = values.to_vec();
    round_to_bf16(&mut rounded);
    exact_ranges.iter().for_each(|range| rounded[range.clone()].copy_from_slice(&values[range.clone()]));
    rounded
}

/// Returns whether at least three quarters of `values` are bf16 values. A bf16 difference escapes the others.
pub fn is_mostly_bf16(values: &[f32]) -> bool {
    let mut other_count = 0;
    values.chunks(1024).all(|block| {
        other_count +=
            block.iter().map(|value| u32::from(value.to_bits() & 0xffff != 0)).fold(0, u32::wrapping_add) as usize;
        other_count <= values.len() / 4
    })
}

/// Returns whether all `deltas` outside `exact_ranges` are valid and remain so after either rounding.
pub fn can_round(deltas: &[f32], exact_ranges: &[Range<usize>]) -> bool {
    iterate_gaps(exact_ranges.iter(), deltas.len()).all(|gap| get_max_magnitude(&deltas[gap]) < MAX_ROUNDABLE_MAGNITUDE)
}

/// Yields the range before each of `ranges`, which are disjoint and in order, and the one up to `length`. Any may be empty.
pub fn iterate_gaps<'a>(
    ranges: impl Iterator<Item = &'a Range<usize>> + Clone,
    length: usize,
) -> impl Iterator<Item = Range<usize>> + Clone {
    let starts = std::iter::once(0).chain(ranges.clone().map(|range| range.end));
    starts.zip(ranges.map(|range| range.start).chain([length])).map(|(start, end)| start..end)
}

/// Returns NaN if any value is NaN.
#[inline(always)]
pub fn get_max_magnitude(values: &[f32]) -> f32 {
    let mut max_bits = 0;
    for value in values {
        max_bits = max_bits.max((value.to_bits() & !SIGN_MASK) as i32);
    }
    f32::from_bits(max_bits as u32)
}

/// Returns one scale for each block, and for each delta the nearest multiple of that scale, an integer from -127 to 127.
/// A block that overlaps `exact_ranges` has the scale 1 and its deltas as levels, with subnormal ones as zero.
pub fn quantize_blocks(deltas: &[f32], exact_ranges: &[Range<usize>]) -> (Vec<Scale>, Vec<f32>) {
    let mut levels = vec![0.0; deltas.len()];
    let blocks = deltas.chunks(BLOCK_LENGTH).zip(levels.chunks_mut(BLOCK_LENGTH));
    let scales = blocks.map(|(block, levels)| {
        let max_magnitude = get_max_magnitude(block);
        if max_magnitude < MIN_BLOCK_MAGNITUDE {
            return [0, 0];
        }
        let scale = ((max_magnitude / MAX_LEVEL).to_bits().div_ceil(1 << 16) as u16).to_le_bytes();
        let divisor = convert_scale(scale);
        for (level, delta) in levels.iter_mut().zip(block) {
            *level = (delta / divisor + ROUNDING_OFFSET) - ROUNDING_OFFSET;
        }
        scale
    });
    let mut scales: Vec<_> = scales.collect();
    for range in exact_ranges {
        let blocks = range.start / BLOCK_LENGTH..range.end.div_ceil(BLOCK_LENGTH);
        for index in blocks.start * BLOCK_LENGTH..deltas.len().min(blocks.end * BLOCK_LENGTH) {
            levels[index] = if deltas[index].is_subnormal() { 0.0 } else { deltas[index] };
        }
        scales[blocks].fill(UNIT_SCALE);
    }
    (scales, levels)
}

/// Multiplies each block of `levels` by its scale. The products are exact: they have at most 15 significant bits.
pub fn scale_blocks(levels: &mut [f32], scales: &[Scale]) {
    for (block, scale) in levels.chunks_mut(BLOCK_LENGTH).zip(scales) {
        let factor = convert_scale(*scale);
        block.iter_mut().for_each(|level| *level *= factor);
    }
}

pub fn convert_scale(scale: Scale) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(scale)) << 16)
}

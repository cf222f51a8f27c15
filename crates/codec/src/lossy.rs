//! Rounding to bf16 and to block-wise int8.
//!
//! Results do not depend on the processor's flush-to-zero mode, which training frameworks may enable.

pub const BLOCK_LENGTH: usize = 64;
const MAX_LEVEL: f32 = 127.0;
const SIGN_MASK: u32 = 1 << 31;
/// Rounding adds less than 1% to a magnitude, so one below this value stays below the limit on deltas.
const MAX_ROUNDABLE_MAGNITUDE: f32 = 0.99 * moefed_protocol::limits::MAX_ABS_DELTA;
/// A block whose magnitudes are all below this value becomes zero. Above it, every subnormal value has level 0.
const MIN_BLOCK_MAGNITUDE: f32 = 256.0 * f32::MIN_POSITIVE;

/// A little-endian bf16 value.
pub type Scale = [u8; 2];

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

pub fn is_bf16(values: &[f32]) -> bool {
    values.chunks(1024).all(|block| block.iter().fold(0, |union, value| union | value.to_bits()) & 0xffff == 0)
}

/// Returns whether all `deltas` are valid and remain so after either rounding.
pub fn can_round(deltas: &[f32]) -> bool {
    get_max_magnitude(deltas) < MAX_ROUNDABLE_MAGNITUDE
}

/// Returns NaN if any value is NaN.
fn get_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |max, value| max.max((value.to_bits() & !SIGN_MASK) as i32)) as u32)
}

/// Returns one scale for each block, and for each delta the nearest multiple of that scale, an integer from -127 to 127.
pub fn quantize_blocks(deltas: &[f32]) -> (Vec<Scale>, Vec<f32>) {
    /// Adding this value to a small f32 rounds it to an integer, ties to even. Subtracting it again never gives -0.0.
    const ROUNDING_OFFSET: f32 = (3 << 22) as f32;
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
    (scales.collect(), levels)
}

/// Multiplies each block of `levels` by its scale. The products are exact: they have at most 15 significant bits.
pub fn scale_blocks(levels: &mut [f32], scales: &[Scale]) {
    for (block, scale) in levels.chunks_mut(BLOCK_LENGTH).zip(scales) {
        let factor = convert_scale(*scale);
        block.iter_mut().for_each(|level| *level *= factor);
    }
}

fn convert_scale(scale: Scale) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(scale)) << 16)
}

//! The body of methods 6 to 9: blocks of integer levels, each with a step, between values that are sent exactly.
//!
//! The body describes its own blocks, so a decoder needs no model layout. `quantizer` chooses them, and `level_reader`
//! decodes them.

use std::ops::{Range, RangeInclusive};

use crate::huffman::Code;
use crate::lossy::{ROUNDING_OFFSET, iterate_gaps};
use crate::model::SignedLevel;
use crate::simd::LANE_COUNT;
use crate::{InstructionSet, stream};

/// A shorter block would save nothing, and the limit bounds the memory of a decoded block table.
pub const MIN_BLOCK_LENGTH: usize = 16;
/// Within this range no product of a level and a step is subnormal, so flush-to-zero mode has no effect.
pub const STEP_RANGE: RangeInclusive<f32> = 1.0 / (1u128 << 64) as f32..=(1u128 << 64) as f32;
/// The exclusive limit on the magnitude of a weight's level.
pub const MAX_WEIGHT_LEVEL: f32 = (1 << 21) as f32;
/// In place of a step, it marks exact values.
pub const EXACT_MARKER: [u8; 2] = [0xff; 2];
/// Fewer levels take less space as bytes than with the states of a stream.
const MIN_STREAM_LEVEL_COUNT: usize = 768;
/// In place of a level's byte, it precedes the level's four bytes.
pub const WIDE_LEVEL_MARKER: i8 = i8::MIN;

/// Consecutive values, each the product of an integer level and `step`.
#[derive(Clone, Debug, PartialEq)]
pub struct LevelBlock {
    pub range: Range<usize>,
    /// A bf16 value. If it is 0, all levels are 0 and none is stored.
    pub step: f32,
}

pub struct Levels {
    /// Disjoint and in order.
    pub blocks: Vec<LevelBlock>,
    /// The bits of the i32 levels of the blocks whose step is not 0.
    pub words: Vec<u32>,
}

impl Levels {
    /// Returns the words for the caller to fill.
    #[inline(always)]
    pub fn append_block(&mut self, block: LevelBlock) -> &mut [u32] {
        let start = self.words.len();
        self.words.resize(start + block.count_stored_levels(), 0);
        self.blocks.push(block);
        &mut self.words[start..]
    }

    /// Yields those of each block.
    pub fn iterate_stored_levels(&self) -> impl Iterator<Item = &[i32]> {
        let levels = bytemuck::cast_slice(&self.words);
        self.blocks.iter().scan(levels, |levels, block| levels.split_off(..block.count_stored_levels()))
    }
}

impl LevelBlock {
    pub fn count_stored_levels(&self) -> usize {
        if self.step == 0.0 { 0 } else { self.range.len() }
    }
}

/// Rounds a magnitude below 2^22 to an integer, ties to even.
#[inline(always)]
pub fn round_to_level(quotient: f32) -> i32 {
    (quotient + ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i32
}

/// Returns the level of a weight, or 0 if that is out of range.
#[inline(always)]
pub fn compute_weight_level(weight: f32, inverse_step: f32) -> i32 {
    let quotient = weight * inverse_step;
    if quotient.abs() < MAX_WEIGHT_LEVEL { round_to_level(quotient) } else { 0 }
}

fn iterate_exact_ranges(blocks: &[LevelBlock], length: usize) -> impl Iterator<Item = Range<usize>> + Clone {
    iterate_gaps(blocks.iter().map(|block| &block.range), length)
}

pub fn collect_exact_values(blocks: &[LevelBlock], values: &[f32]) -> Vec<f32> {
    iterate_exact_ranges(blocks, values.len()).map(|range| &values[range]).collect::<Vec<_>>().concat()
}

pub fn count_stream_levels(level_count: usize) -> usize {
    if level_count < MIN_STREAM_LEVEL_COUNT { 0 } else { level_count - level_count % LANE_COUNT }
}

/// Appends the table of `blocks`, and the `values` outside them, to `output`.
pub fn encode_blocks(
    instruction_set: InstructionSet,
    blocks: &[LevelBlock],
    values: &[f32],
    base: Option<&[f32]>,
    output: &mut Vec<u8>,
) {
    let mut remaining_blocks = blocks.iter();
    for range in iterate_exact_ranges(blocks, values.len()) {
        let exact_entries = values[range].chunks(u16::MAX.into()).map(|values| (values.len(), EXACT_MARKER));
        let entry = remaining_blocks
            .next()
            .map(|block| (block.range.len(), ((block.step.to_bits() >> 16) as u16).to_le_bytes()));
        for (length, step) in exact_entries.chain(entry) {
            let length = u16::try_from(length).expect("a block has at most u16::MAX values");
            output.extend([length.to_le_bytes(), step].as_flattened());
        }
    }
    let exact_values = collect_exact_values(blocks, values);
    if !exact_values.is_empty() {
        let exact_base = base.map(|base| collect_exact_values(blocks, base));
        let nested_frame = instruction_set.encode_weights(&exact_values, exact_base.as_deref());
        output.extend(u32::try_from(nested_frame.len()).expect("a stripe is below 4 GiB").to_le_bytes());
        output.extend(nested_frame);
    }
}

/// Appends the levels of methods 6 and 7 to `output`. Returns false if they do not compress.
pub fn encode_huffman_levels(instruction_set: InstructionSet, words: &[u32], output: &mut Vec<u8>) -> bool {
    let (stream_words, other_words) = words.split_at(count_stream_levels(words.len()));
    for word in other_words {
        let byte = i8::try_from(*word as i32).unwrap_or(WIDE_LEVEL_MARKER);
        output.push(byte as u8);
        if byte == WIDE_LEVEL_MARKER {
            output.extend(word.to_le_bytes());
        }
    }
    stream_words.is_empty() || {
        let code = Code::build(&stream::sample_keys::<SignedLevel>(instruction_set, stream_words, &[]));
        stream::encode_stream::<SignedLevel>(instruction_set, stream_words, &[], &code, output)
    }
}

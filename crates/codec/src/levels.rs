//! The body of methods 6 and 7: blocks of integer levels, each with a step, between values that are sent exactly.
//!
//! The body describes its own blocks, so a decoder needs no model layout. `quantizer` chooses them.

use std::ops::{Range, RangeInclusive};

use bytemuck::cast_slice_mut;

use crate::frame::{self, Method};
use crate::huffman::Code;
use crate::lossy::{ROUNDING_OFFSET, convert_scale, iterate_gaps};
use crate::model::SignedLevel;
use crate::simd::{LANE_COUNT, Simd, dispatch};
use crate::{CodecError, InstructionSet, stream};

/// A shorter block would save nothing, and the limit bounds the memory of a decoded block table.
pub const MIN_BLOCK_LENGTH: usize = 16;
/// Within this range no product of a level and a step is subnormal, so flush-to-zero mode has no effect.
pub const STEP_RANGE: RangeInclusive<f32> = 1.0 / (1u128 << 64) as f32..=(1u128 << 64) as f32;
/// The exclusive limit on the magnitude of a weight's level.
pub const MAX_WEIGHT_LEVEL: f32 = (1 << 21) as f32;
/// In place of a step, it marks exact values.
const EXACT_MARKER: [u8; 2] = [0xff; 2];
/// Fewer levels take less space as bytes than with the states of a stream.
const MIN_STREAM_LEVEL_COUNT: usize = 768;
/// In place of a level's byte, it precedes the level's four bytes.
const WIDE_LEVEL_MARKER: i8 = i8::MIN;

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
}

impl LevelBlock {
    fn count_stored_levels(&self) -> usize {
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

fn collect_exact_values(blocks: &[LevelBlock], values: &[f32]) -> Vec<f32> {
    iterate_exact_ranges(blocks, values.len()).map(|range| &values[range]).collect::<Vec<_>>().concat()
}

fn count_stream_levels(level_count: usize) -> usize {
    if level_count < MIN_STREAM_LEVEL_COUNT { 0 } else { level_count - level_count % LANE_COUNT }
}

/// Appends `levels`, and the `values` outside their blocks, to `output`. Returns false if the levels do not compress.
pub fn encode_body(
    instruction_set: InstructionSet,
    levels: &Levels,
    values: &[f32],
    base: Option<&[f32]>,
    output: &mut Vec<u8>,
) -> bool {
    let mut blocks = levels.blocks.iter();
    for range in iterate_exact_ranges(&levels.blocks, values.len()) {
        let exact_entries = values[range].chunks(u16::MAX.into()).map(|values| (values.len(), EXACT_MARKER));
        let entry = blocks.next().map(|block| (block.range.len(), ((block.step.to_bits() >> 16) as u16).to_le_bytes()));
        for (length, step) in exact_entries.chain(entry) {
            output.extend([(length as u16).to_le_bytes(), step].as_flattened());
        }
    }
    let exact_values = collect_exact_values(&levels.blocks, values);
    if !exact_values.is_empty() {
        let exact_base = base.map(|base| collect_exact_values(&levels.blocks, base));
        let nested_frame = instruction_set.encode_weights(&exact_values, exact_base.as_deref());
        output.extend((nested_frame.len() as u32).to_le_bytes());
        output.extend(nested_frame);
    }
    let (stream_words, other_words) = levels.words.split_at(count_stream_levels(levels.words.len()));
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

fn take_bytes<const N: usize>(body: &mut &[u8], section: &'static str) -> Result<[u8; N], CodecError> {
    let bytes;
    (bytes, *body) = body.split_first_chunk().ok_or(CodecError::Truncated { section })?;
    Ok(*bytes)
}

fn parse_blocks(body: &mut &[u8], parameter_count: usize) -> Result<Vec<LevelBlock>, CodecError> {
    let (mut blocks, mut position) = (Vec::new(), 0);
    while position < parameter_count {
        let length = usize::from(u16::from_le_bytes(take_bytes(body, "block table")?));
        let step = Some(take_bytes(body, "block table")?).filter(|step| *step != EXACT_MARKER).map(convert_scale);
        let is_valid =
            step.is_none_or(|step| length >= MIN_BLOCK_LENGTH && (step.to_bits() == 0 || STEP_RANGE.contains(&step)));
        if !is_valid || !(1..=parameter_count - position).contains(&length) {
            return Err(CodecError::InvalidBlock { position });
        }
        blocks.extend(step.map(|step| LevelBlock { range: position..position + length, step }));
        position += length;
    }
    Ok(blocks)
}

/// Writes the exact values to `output`, and in the returned blocks the bits of i32 levels.
pub fn decode_body(
    instruction_set: InstructionSet,
    mut body: &[u8],
    base: Option<&[f32]>,
    output: &mut [f32],
) -> Result<Vec<LevelBlock>, CodecError> {
    let blocks = parse_blocks(&mut body, output.len())?;
    let exact_ranges = iterate_exact_ranges(&blocks, output.len());
    let mut exact_values = vec![0.0; exact_ranges.clone().map(|range| range.len()).sum()];
    if !exact_values.is_empty() {
        let section = "exact values";
        let length = u32::from_le_bytes(take_bytes(&mut body, section)?) as usize;
        let nested_frame = body.split_off(..length).ok_or(CodecError::Truncated { section })?;
        if let method @ (Method::Levels | Method::LevelDifference) = frame::parse_header(nested_frame)?.0.method {
            return Err(CodecError::NestedLevels(method as u8));
        }
        let exact_base = base.map(|base| collect_exact_values(&blocks, base));
        instruction_set.decode(nested_frame, exact_base.as_deref(), &mut exact_values)?;
    }
    let words: &mut [u32] = cast_slice_mut(output);
    let mut level_count = blocks.iter().map(LevelBlock::count_stored_levels).sum();
    decode_stored_levels(instruction_set, body, &mut words[..level_count])?;
    // Last to first, because a block moves toward the end.
    for block in blocks.iter().rev() {
        level_count -= block.count_stored_levels();
        if block.step == 0.0 {
            words[block.range.clone()].fill(0);
        } else if level_count != block.range.start {
            words.copy_within(level_count..level_count + block.range.len(), block.range.start);
        }
    }
    if let Some(base) = base {
        add_base_levels(instruction_set, &blocks, base, words);
    }
    let mut exact_values = &exact_values[..];
    for range in exact_ranges {
        let values = exact_values.split_off(..range.len()).expect("exact_values has the length of exact_ranges");
        output[range].copy_from_slice(values);
    }
    Ok(blocks)
}

fn decode_stored_levels(instruction_set: InstructionSet, mut body: &[u8], words: &mut [u32]) -> Result<(), CodecError> {
    let (stream_words, other_words) = words.split_at_mut(count_stream_levels(words.len()));
    for word in other_words {
        *word = match i8::from_le_bytes(take_bytes(&mut body, "levels")?) {
            WIDE_LEVEL_MARKER => u32::from_le_bytes(take_bytes(&mut body, "levels")?),
            level => i32::from(level) as u32,
        };
    }
    match (stream_words.is_empty(), body.is_empty()) {
        (false, _) => stream::decode_stream::<SignedLevel>(instruction_set, body, &[], stream_words),
        (true, true) => Ok(()),
        (true, false) => Err(CodecError::InvalidStream),
    }
}

fn add_base_levels(instruction_set: InstructionSet, blocks: &[LevelBlock], base: &[f32], words: &mut [u32]) {
    dispatch!(instruction_set, |_simd| {
        for LevelBlock { range, step } in blocks {
            let inverse_step = step.recip();
            for (word, weight) in words[range.clone()].iter_mut().zip(&base[range.clone()]) {
                *word = word.wrapping_add_signed(compute_weight_level(*weight, inverse_step));
            }
        }
    });
}

/// Replaces the levels in `blocks` by their values.
pub fn scale_levels(instruction_set: InstructionSet, blocks: &[LevelBlock], values: &mut [f32]) {
    dispatch!(instruction_set, |_simd| {
        for &LevelBlock { ref range, step } in blocks {
            for value in &mut values[range.clone()] {
                *value = value.to_bits() as i32 as f32 * step;
            }
        }
    });
}

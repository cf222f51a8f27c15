//! Decodes the body that `levels` describes, in runs that fit the first-level cache.
//!
//! A consumer therefore needs no buffer of a stripe's size. In exchange, it learns of a malformed stream only at the run
//! in which the decoder does. Readers of one frame that get the same arguments return the same runs and errors.

use std::sync::Arc;

use bytemuck::cast_slice;

use crate::frame::{self, Method};
use crate::levels::{
    EXACT_MARKER, LevelBlock, MIN_BLOCK_LENGTH, STEP_RANGE, WIDE_LEVEL_MARKER, collect_exact_values,
    compute_weight_level, count_stream_levels,
};
use crate::lossy::convert_scale;
use crate::model::SignedLevel;
use crate::planes::{LevelSizes, PlaneCursor, TILE_LENGTH};
use crate::simd::{LANE_COUNT, Lanes, Simd, dispatch};
use crate::stream::{Stream, StreamCursor};
use crate::{CodecError, InstructionSet};

/// 8 KiB of levels, whose sums take 16 KiB.
const MAX_RUN_LENGTH: usize = 2048;

const _: () = assert!(TILE_LENGTH == size_of::<LevelBuffer>());

#[derive(Clone, Copy)]
pub enum RunLevels<'a> {
    Wide(&'a [i32]),
    /// From -127 to 127.
    Narrow(&'a [i8]),
}

/// Evaluates `body` with `levels` bound to the slice of a [`RunLevels`], whose elements convert to `i32`.
#[macro_export]
macro_rules! match_levels {
    ($run_levels:expr, |$levels:ident| $body:expr) => {
        match $run_levels {
            $crate::RunLevels::Wide($levels) => $body,
            $crate::RunLevels::Narrow($levels) => $body,
        }
    };
}

/// Consecutive values in one form.
#[derive(Clone, Copy)]
pub enum Run<'a> {
    Values(&'a [f32]),
    /// Each value is the product of its level and `step`, a bf16 value.
    Levels {
        levels: RunLevels<'a>,
        step: f32,
    },
}

impl Run<'_> {
    pub fn get_length(self) -> usize {
        match self {
            Self::Values(values) => values.len(),
            Self::Levels { levels, .. } => match_levels!(levels, |levels| levels.len()),
        }
    }
}

enum StoredLevels<'a> {
    Huffman {
        stream: Option<Box<Stream<'a>>>,
        /// The levels that follow those of the stream.
        last_levels: Vec<u32>,
    },
    Planes {
        bytes: Arc<[u8]>,
        level_count: usize,
    },
}

/// A quantized stripe in which everything except the stream of levels has been decoded.
pub struct LevelFrame<'a> {
    instruction_set: InstructionSet,
    parameter_count: usize,
    blocks: Vec<LevelBlock>,
    exact_values: Vec<f32>,
    levels: StoredLevels<'a>,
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

fn parse_level(body: &mut &[u8]) -> Result<u32, CodecError> {
    Ok(match i8::from_le_bytes(take_bytes(body, "levels")?) {
        WIDE_LEVEL_MARKER => u32::from_le_bytes(take_bytes(body, "levels")?),
        level => i32::from(level) as u32,
    })
}

fn parse_huffman_levels(
    instruction_set: InstructionSet,
    mut body: &[u8],
    level_count: usize,
) -> Result<StoredLevels<'_>, CodecError> {
    let stream_length = count_stream_levels(level_count);
    let last_levels = (stream_length..level_count).map(|_| parse_level(&mut body)).collect::<Result<_, _>>()?;
    let stream = match (stream_length, body) {
        (1.., _) => Some(Stream::parse::<SignedLevel>(instruction_set, body, stream_length / LANE_COUNT, &mut [])?),
        (0, []) => None,
        (0, _) => return Err(CodecError::InvalidStream),
    };
    Ok(StoredLevels::Huffman { stream: stream.map(Box::new), last_levels })
}

impl<'a> LevelFrame<'a> {
    pub(crate) fn parse(
        instruction_set: InstructionSet,
        method: Method,
        mut body: &'a [u8],
        base: Option<&[f32]>,
        parameter_count: usize,
    ) -> Result<Self, CodecError> {
        let blocks = parse_blocks(&mut body, parameter_count)?;
        let mut exact_values = vec![0.0; parameter_count - blocks.iter().map(|block| block.range.len()).sum::<usize>()];
        if !exact_values.is_empty() {
            let section = "exact values";
            let length = u32::from_le_bytes(take_bytes(&mut body, section)?) as usize;
            let nested_frame = body.split_off(..length).ok_or(CodecError::Truncated { section })?;
            let nested_method = frame::parse_header(nested_frame)?.0.method;
            if nested_method.has_levels() {
                return Err(CodecError::NestedLevels(nested_method as u8));
            }
            let exact_base = base.map(|base| collect_exact_values(&blocks, base));
            instruction_set.decode(nested_frame, exact_base.as_deref(), &mut exact_values)?;
        }
        let level_count = blocks.iter().map(LevelBlock::count_stored_levels).sum();
        let levels = match method.has_planes() && level_count > 0 {
            true => StoredLevels::Planes { bytes: body.into(), level_count },
            false => parse_huffman_levels(instruction_set, body, level_count)?,
        };
        Ok(Self { instruction_set, parameter_count, blocks, exact_values, levels })
    }

    /// Returns the frame without its lifetime, and its size in memory, if it has planes. Those decode fast enough to be
    /// decoded twice.
    pub fn clone_planes(&self) -> Option<(LevelFrame<'static>, usize)> {
        let Self { instruction_set, parameter_count, ref blocks, ref exact_values, ref levels } = *self;
        let StoredLevels::Planes { ref bytes, level_count } = *levels else { return None };
        let size_bytes = size_of::<Self>() + bytes.len() + size_of_val(&blocks[..]) + size_of_val(&exact_values[..]);
        let levels = StoredLevels::Planes { bytes: bytes.clone(), level_count };
        let (blocks, exact_values) = (blocks.clone(), exact_values.clone());
        Some((LevelFrame { instruction_set, parameter_count, blocks, exact_values, levels }, size_bytes))
    }

    pub fn get_parameter_count(&self) -> usize {
        self.parameter_count
    }

    /// Writes every value to `output`. With `base`, the levels are differences from those of `base`.
    pub(crate) fn decode_values(&self, base: Option<&[f32]>, output: &mut [f32]) -> Result<(), CodecError> {
        let mut reader = LevelReader::new(self);
        while reader.position < output.len() {
            let start = reader.position;
            let (output, base) = (&mut output[start..], base.map(|base| &base[start..]));
            match reader.read_run(output.len(), output)? {
                Run::Values(values) => output[..values.len()].copy_from_slice(values),
                Run::Levels { levels, step } => {
                    dispatch!(self.instruction_set, |_simd| {
                        match_levels!(levels, |levels| scale_levels(levels, step, base, output))
                    })
                }
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn scale_levels(levels: &[impl Copy + Into<i32>], step: f32, base: Option<&[f32]>, output: &mut [f32]) {
    let (pairs, inverse_step) = (output.iter_mut().zip(levels.iter().map(|level| (*level).into())), step.recip());
    match base {
        None => pairs.for_each(|(value, level)| *value = level as f32 * step),
        Some(base) => {
            for ((value, level), weight) in pairs.zip(base) {
                *value = level.wrapping_add(compute_weight_level(*weight, inverse_step)) as f32 * step;
            }
        }
    }
}

#[repr(align(64))]
struct LevelBuffer([Lanes; MAX_RUN_LENGTH / LANE_COUNT]);

enum LevelCursor<'a> {
    Huffman { cursor: Option<Box<StreamCursor<'a>>>, last_levels: &'a [u32] },
    Planes(PlaneCursor<'a>),
}

pub struct LevelReader<'a> {
    frame: &'a LevelFrame<'a>,
    /// The index of the next value. The next four fields hold what is yet to be read.
    position: usize,
    blocks: &'a [LevelBlock],
    exact_values: &'a [f32],
    cursor: LevelCursor<'a>,
    buffered_range: std::ops::Range<usize>,
    buffer: Box<LevelBuffer>,
}

impl<'a> LevelReader<'a> {
    pub fn new(frame: &'a LevelFrame<'a>) -> Self {
        Self {
            frame,
            position: 0,
            blocks: &frame.blocks,
            exact_values: &frame.exact_values,
            cursor: match &frame.levels {
                StoredLevels::Huffman { stream, last_levels } => {
                    LevelCursor::Huffman { cursor: stream.as_deref().map(StreamCursor::new).map(Box::new), last_levels }
                }
                StoredLevels::Planes { bytes, level_count } => {
                    LevelCursor::Planes(PlaneCursor::new(frame.instruction_set, bytes, *level_count))
                }
            },
            buffered_range: 0..0,
            buffer: Box::new(LevelBuffer([[0; LANE_COUNT]; _])),
        }
    }

    /// Returns the block of the next value, or `None` if that is exact.
    fn find_block(&self) -> Option<&'a LevelBlock> {
        self.blocks.first().filter(|block| block.range.start <= self.position)
    }

    /// Returns an upper bound on the length of the next run. For a frame with planes, it is that length.
    pub fn get_max_run_length(&self) -> usize {
        match self.find_block() {
            Some(block) => TILE_LENGTH.min(block.range.end - self.position).min(match self.buffered_range.len() {
                buffered_count @ 1.. if block.step != 0.0 => buffered_count,
                _ => usize::MAX,
            }),
            None => {
                let end = self.blocks.first().map_or(self.frame.parameter_count, |block| block.range.start);
                MAX_RUN_LENGTH.min(end - self.position)
            }
        }
    }

    fn advance_in_block(&mut self, length: usize) {
        self.position += length;
        if self.position == self.blocks[0].range.end {
            self.blocks = &self.blocks[1..];
        }
    }

    /// Skips the next run without decoding its levels, if it is a tile of at most `max_length` levels, and `check` returns
    /// a value for their sizes and their step. Otherwise, also in a malformed stream, it does nothing.
    pub fn skip_tile<T>(&mut self, max_length: usize, check: impl FnOnce(LevelSizes, f32) -> Option<T>) -> Option<T> {
        let (length, step) = (self.get_max_run_length(), self.find_block()?.step);
        let LevelCursor::Planes(mut cursor) = self.cursor else { return None };
        if length > max_length || step == 0.0 || !self.buffered_range.is_empty() {
            return None;
        }
        let result = check(cursor.read_tile(length, None).ok()?, step)?;
        self.cursor = LevelCursor::Planes(cursor);
        self.advance_in_block(length);
        Some(result)
    }

    /// Returns the next 1 to `max_length` values. The caller asks for no more values than the frame has.
    ///
    /// `destination` is where the caller will use these values, one element each. The Huffman decoder prefetches it,
    /// even beyond its length, because that leaves the memory bus idle.
    pub fn read_run<T>(&mut self, max_length: usize, destination: &[T]) -> Result<Run<'_>, CodecError> {
        let mut length = max_length.min(self.get_max_run_length());
        let Some(&LevelBlock { step, .. }) = self.find_block() else {
            self.position += length;
            return Ok(Run::Values(self.exact_values.split_off(..length).expect("exact values fill every gap")));
        };
        if step == 0.0 {
            self.advance_in_block(length);
            return Ok(Run::Levels { levels: RunLevels::Narrow(&[0; TILE_LENGTH][..length]), step });
        }
        if self.buffered_range.is_empty() {
            self.buffered_range = 0..self.fill_buffer(destination)?;
            length = length.min(self.buffered_range.len());
        }
        let range = self.buffered_range.start..self.buffered_range.start + length;
        self.buffered_range.start += length;
        self.advance_in_block(length);
        let levels = match self.cursor {
            LevelCursor::Huffman { .. } => RunLevels::Wide(&cast_slice(&self.buffer.0)[range]),
            LevelCursor::Planes(_) => RunLevels::Narrow(&cast_slice(&self.buffer.0)[range]),
        };
        Ok(Run::Levels { levels, step })
    }

    /// Returns the number of levels in the buffer.
    fn fill_buffer<T>(&mut self, destination: &[T]) -> Result<usize, CodecError> {
        let (tile_length, groups) = (self.get_max_run_length(), &mut self.buffer.0);
        let (cursor, last_levels) = match &mut self.cursor {
            LevelCursor::Huffman { cursor, last_levels } => (cursor, *last_levels),
            LevelCursor::Planes(cursor) => {
                return Ok(cursor.read_tile(tile_length, Some(groups.as_flattened_mut()))?.level_count);
            }
        };
        if let Some(cursor) = cursor
            && let group_count @ 1.. = cursor.decode_groups::<SignedLevel, T>(&[], groups, destination)?
        {
            return Ok(group_count * LANE_COUNT);
        }
        groups.as_flattened_mut()[..last_levels.len()].copy_from_slice(last_levels);
        Ok(last_levels.len())
    }
}

//! The stream of methods 8 and 9: small levels as bit planes. See journal/noisy-codec.md.
//!
//! A prefix code spends at least one bit on each level, and most levels of a noisy stripe are 0. Here a level has a bit in
//! a plane only if its bit in the previous plane is set, and a sparse plane is folded: its halves are replaced by their
//! union, which selects the bits that are stored. That stays within 2 to 5% of the entropy, and needs no table.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};

use crate::simd::{ByteLanes, LANE_COUNT, Simd, dispatch};
use crate::{CodecError, InstructionSet};

/// The largest number of levels that share their planes. A tile belongs to one block.
pub const TILE_LENGTH: usize = 8192;
const WORD_COUNT: usize = TILE_LENGTH / LANE_COUNT;
/// Above this mean magnitude, the Huffman code is smaller.
const MAX_MEAN_MAGNITUDE: f64 = 0.7;
const FOLD_COUNT_BITS: u32 = 3;
/// A magnitude of at least this value is stored by itself.
const MIN_LARGE_MAGNITUDE: u8 = 3;
const MAX_MAGNITUDE: u8 = i8::MAX as u8;
/// Four planes, the longest code of a magnitude, and the planes' headers.
const MAX_TILE_WORD_COUNT: usize = (4 + 13) * WORD_COUNT + 2;

pub type Tile = [ByteLanes; WORD_COUNT];

/// Returns the lowest `count` bits of `bits`. `count` is 1 to 64.
#[inline(always)]
fn truncate_bits(bits: u64, count: u32) -> u64 {
    bits & u64::MAX >> (u64::BITS - count)
}

/// Clears the bits beyond `length`, which is positive, in the word of the last bit.
#[inline(always)]
fn truncate_plane(plane: &mut [u64], length: usize) {
    let last_index = (length - 1) / LANE_COUNT;
    plane[last_index] = truncate_bits(plane[last_index], (length - last_index * LANE_COUNT) as u32);
}

#[inline(always)]
fn count_ones(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

/// Writes bits, the least significant first. `words` has room for one word beyond the last bit.
struct BitWriter<'a> {
    words: &'a mut [u64],
    position: usize,
    /// The bits of the word at `position`.
    partial_word: u64,
}

impl BitWriter<'_> {
    /// `bits` has no set bit at or above `count`.
    #[inline(always)]
    fn write_bits(&mut self, bits: u64, count: u32) {
        let offset = self.position as u32 % u64::BITS;
        let word = self.partial_word | bits << offset;
        self.words[self.position / LANE_COUNT] = word;
        self.partial_word = if offset + count < u64::BITS { word } else { bits >> 1 >> (u64::BITS - 1 - offset) };
        self.position += count as usize;
    }

    /// Writes the bits of `words` that `masks` selects.
    #[inline(always)]
    fn write_selected_bits(&mut self, simd: impl Simd, words: &[u64], masks: &[u64]) {
        for (word, mask) in words.iter().zip(masks) {
            self.write_bits(simd.extract_bits(*word, *mask), mask.count_ones());
        }
    }

    /// Returns the number of bits in `words`.
    #[inline(always)]
    fn flush_bits(self) -> usize {
        self.words[self.position / LANE_COUNT] = self.partial_word;
        self.position
    }

    /// Writes the first `length` bits of `plane`. Its other bits are zero.
    #[inline(always)]
    fn write_plane(&mut self, simd: impl Simd, plane: &[u64], length: usize) {
        // The plane and each of its unions, with a zero word after each.
        let mut words = [0; 2 * WORD_COUNT + 16];
        let mut ranges: [Range<usize>; 1 << FOLD_COUNT_BITS] = Default::default();
        ranges[0] = 0..length.div_ceil(LANE_COUNT);
        words[ranges[0].clone()].copy_from_slice(&plane[ranges[0].clone()]);
        let (mut fold_count, mut one_count) = (0, count_ones(&words[ranges[0].clone()]));
        self.write_bits((one_count > 0).into(), 1);
        if one_count == 0 {
            return;
        }
        // Folding saves bits while the share of ones is below (3 - sqrt(5)) / 2.
        while ranges[fold_count].len() > 1 && 8 * one_count < 3 * LANE_COUNT * ranges[fold_count].len() {
            let Range { start, end } = ranges[fold_count];
            let (half_count, (source, union)) =
                ((end - start).div_ceil(2), words[start..].split_at_mut(end + 1 - start));
            let (first, second) = source.split_at(half_count);
            for ((union, first), second) in union.iter_mut().zip(first).zip(second) {
                *union = first | second;
            }
            (fold_count, one_count) = (fold_count + 1, count_ones(&union[..half_count]));
            ranges[fold_count] = end + 1..end + 1 + half_count;
        }
        self.write_bits(fold_count as u64, FOLD_COUNT_BITS);
        for (index, word) in words[ranges[fold_count].clone()].iter().enumerate() {
            self.write_bits(*word, (length - index * LANE_COUNT).min(LANE_COUNT) as u32);
        }
        for index in (0..fold_count).rev() {
            let union = &words[ranges[index + 1].clone()];
            let (first, second) = words[ranges[index].start..].split_at(union.len());
            self.write_selected_bits(simd, first, union);
            self.write_selected_bits(simd, second, first);
        }
    }

    /// Writes the bits of `plane` that `masks` selects, as a plane.
    #[inline(always)]
    fn write_selected_plane(&mut self, simd: impl Simd, plane: &[u64], masks: &[u64]) {
        let mut selection = [0; WORD_COUNT + 1];
        let mut writer = BitWriter { words: &mut selection, position: 0, partial_word: 0 };
        writer.write_selected_bits(simd, plane, masks);
        let length = writer.flush_bits();
        self.write_plane(simd, &selection, length);
    }

    /// The levels of `groups` beyond the first `length` are zero.
    #[inline(always)]
    fn write_tile(&mut self, simd: impl Simd, groups: &[ByteLanes], length: usize) {
        let mut planes = [[0; WORD_COUNT]; 4];
        let [signs, ones, twos, threes] = planes.each_mut().map(|plane| &mut plane[..groups.len()]);
        for (index, levels) in groups.iter().enumerate() {
            signs[index] = simd.collect_signs(levels);
            for (plane, magnitude) in [(&mut *ones, 0i8), (&mut *twos, 1), (&mut *threes, 2)] {
                let mut differences = [0; LANE_COUNT];
                for lane in 0..LANE_COUNT {
                    differences[lane] = magnitude.wrapping_sub(levels[lane].wrapping_abs());
                }
                plane[index] = simd.collect_signs(&differences);
            }
        }
        self.write_plane(simd, ones, length);
        self.write_selected_bits(simd, signs, ones);
        self.write_selected_plane(simd, twos, ones);
        self.write_selected_plane(simd, threes, twos);
        for (levels, mut mask) in groups.iter().zip(threes.iter().copied()) {
            while mask != 0 {
                let number = u64::from(levels[mask.trailing_zeros() as usize].unsigned_abs() - MIN_LARGE_MAGNITUDE + 1);
                let exponent = number.ilog2();
                self.write_bits(((number ^ 1 << exponent) << 1 | 1) << exponent, 2 * exponent + 1);
                mask &= mask - 1;
            }
        }
    }
}

/// Returns whether planes can store `levels`, and are likely smaller than the Huffman code.
pub fn is_suitable(instruction_set: InstructionSet, levels: &[i32]) -> bool {
    let mut remaining_total = (MAX_MEAN_MAGNITUDE * levels.len() as f64) as i64;
    levels.chunks(TILE_LENGTH).all(|levels| {
        // Captured by reference, the two variables would keep the loop from being vectorized.
        let (max_magnitude, total) = dispatch!(instruction_set, |_simd| {
            let (mut max_magnitude, mut total) = (0, 0u32);
            for level in levels {
                max_magnitude = level.unsigned_abs().max(max_magnitude);
                total = total.wrapping_add(level.unsigned_abs());
            }
            (max_magnitude, total)
        });
        remaining_total -= i64::from(total);
        max_magnitude <= MAX_MAGNITUDE.into() && remaining_total >= 0
    })
}

/// Appends the levels of each of `blocks`, which satisfy [`is_suitable`], to `output`.
pub fn encode_stream<'a>(
    instruction_set: InstructionSet,
    blocks: impl Iterator<Item = &'a [i32]>,
    output: &mut Vec<u8>,
) {
    let (mut tile, mut words): (Tile, _) = ([[0; LANE_COUNT]; WORD_COUNT], vec![0; MAX_TILE_WORD_COUNT]);
    // The last incomplete word of a tile is the first of the next.
    let (mut position, mut partial_word) = (0, 0);
    for levels in blocks.flat_map(|levels| levels.chunks(TILE_LENGTH)) {
        let groups = &mut tile[..levels.len().div_ceil(LANE_COUNT)];
        groups[groups.len() - 1] = [0; LANE_COUNT];
        let bit_count = dispatch!(instruction_set, |simd| {
            for (byte, level) in groups.as_flattened_mut().iter_mut().zip(levels) {
                *byte = *level as i8;
            }
            let mut writer = BitWriter { words: &mut words, position, partial_word };
            writer.write_tile(simd, groups, levels.len());
            writer.flush_bits()
        });
        output.extend_from_slice(cast_slice(&words[..bit_count / LANE_COUNT]));
        (position, partial_word) = (bit_count % LANE_COUNT, words[bit_count / LANE_COUNT]);
    }
    output.extend_from_slice(&partial_word.to_le_bytes()[..position.div_ceil(8)]);
}

/// Reads zeros beyond the end of `bytes`.
#[derive(Clone, Copy)]
struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

/// Returns the 64 bits of `bytes` from bit `offset`, which is below 8.
#[inline(always)]
fn shift_bytes(bytes: &[u8; 9], offset: usize) -> u64 {
    let ([first @ .., _], [_, last @ ..]) = (bytes, bytes);
    u64::from_le_bytes(*first) >> offset | u64::from_le_bytes(*last) << (8 - offset)
}

#[cold]
fn load_last_word(bytes: &[u8], position: usize) -> u64 {
    shift_bytes(&std::array::from_fn(|index| bytes.get(position / 8 + index).copied().unwrap_or(0)), position % 8)
}

impl BitReader<'_> {
    /// Returns the next 64 bits, and consumes `count` of them.
    #[inline(always)]
    fn read_word(&mut self, count: u32) -> u64 {
        let (position, start) = (self.position, self.position / 8);
        self.position += count as usize;
        match self.bytes.get(start..start + 9) {
            Some(bytes) => shift_bytes(bytes.try_into().expect("the range has 9 bytes"), position % 8),
            None => load_last_word(self.bytes, position),
        }
    }

    /// Fills `words` with the next bits.
    #[inline(always)]
    fn peek_words(mut self, words: &mut [u64]) {
        let (start, offset) = (self.position / 8, self.position % 8);
        let Some(bytes) = self.bytes.get(start..=start + size_of_val(words)) else {
            return words.fill_with(|| self.read_word(u64::BITS));
        };
        for ((word, first), last) in words.iter_mut().zip(bytes.as_chunks().0).zip(bytes[1..].as_chunks().0) {
            *word = u64::from_le_bytes(*first) >> offset | u64::from_le_bytes(*last) << (8 - offset);
        }
    }

    /// `count` is 1 to 64.
    #[inline(always)]
    fn read_bits(&mut self, count: u32) -> u64 {
        truncate_bits(self.read_word(count), count)
    }

    /// Returns the next bits at the positions that `mask` selects.
    #[inline(always)]
    fn read_selected_bits(&mut self, simd: impl Simd, mask: u64) -> u64 {
        simd.deposit_bits(self.read_word(mask.count_ones()), mask)
    }

    /// Reads a plane of `length` bits into `plane`, which is zero, and returns the number of its ones.
    #[inline(always)]
    fn read_plane(&mut self, simd: impl Simd, length: usize, plane: &mut [u64]) -> usize {
        if self.read_bits(1) == 0 || length == 0 {
            return 0;
        }
        let fold_count = self.read_bits(FOLD_COUNT_BITS);
        let count_words = |fold_count: u64| (((length - 1) / LANE_COUNT) >> fold_count) + 1;
        let (root, bit_count) =
            (&mut plane[..count_words(fold_count)], length.min(LANE_COUNT * count_words(fold_count)));
        self.peek_words(root);
        self.position += bit_count;
        truncate_plane(root, bit_count);
        for half_count in (1..=fold_count).rev().map(count_words) {
            let (first, second) = plane.split_at_mut(half_count);
            // In one loop, the position of each word would depend on the previous word's deposit.
            for (first, second) in first.iter_mut().zip(&mut *second) {
                let union = *first;
                *first = self.read_selected_bits(simd, union);
                *second = union ^ *first;
            }
            for (first, second) in first.iter().zip(second) {
                *second |= self.read_selected_bits(simd, *first);
            }
        }
        truncate_plane(plane, length);
        count_ones(&plane[..count_words(0)])
    }

    /// Returns `None` if the magnitude is out of range.
    #[inline(always)]
    fn read_large_magnitude(&mut self) -> Option<i8> {
        let exponent = self.read_word(0).trailing_zeros().min(u8::BITS);
        let number = self.read_bits(2 * exponent + 1) >> exponent >> 1 | 1 << exponent;
        i8::try_from(number + u64::from(MIN_LARGE_MAGNITUDE) - 1).ok()
    }

    /// Reads a tile, and writes its levels to `tile` if there is one. Returns `None` if a magnitude is out of range.
    #[inline(always)]
    fn read_tile(&mut self, simd: impl Simd, length: usize, tile: Option<&mut Tile>) -> Option<LevelSizes> {
        // Two more words keep the readers of the last two planes from their slow path.
        let [mut ones, mut twos, mut threes] = [[0; WORD_COUNT + 2]; 3];
        let one_count = self.read_plane(simd, length, &mut ones);
        let mut sign_reader = *self;
        self.position += one_count;
        let two_count = self.read_plane(simd, one_count, &mut twos);
        let three_count = self.read_plane(simd, two_count, &mut threes);
        let mut magnitude_reader = *self;
        let mut sizes = LevelSizes {
            level_count: length,
            max_magnitude: u32::from(one_count > 0) + u32::from(two_count > 0),
            sum_of_squares: (one_count + 3 * two_count - 4 * three_count) as u64,
        };
        for _ in 0..three_count {
            let magnitude = self.read_large_magnitude()? as u32;
            sizes.max_magnitude = sizes.max_magnitude.max(magnitude);
            sizes.sum_of_squares += u64::from(magnitude * magnitude);
        }
        let Some(tile) = tile else { return Some(sizes) };
        let [mut two_reader, mut three_reader] =
            [&twos, &threes].map(|plane| BitReader { bytes: cast_slice(plane), position: 0 });
        // The plane of ones becomes that of twos.
        let masks = &mut ones[..length.div_ceil(LANE_COUNT)];
        for (levels, mask) in tile.iter_mut().zip(&mut *masks) {
            let (ones, signs) =
                (simd.expand_bits(*mask), simd.expand_bits(sign_reader.read_selected_bits(simd, *mask)));
            *mask = two_reader.read_selected_bits(simd, *mask);
            let twos = simd.expand_bits(*mask);
            for lane in 0..LANE_COUNT {
                levels[lane] = signs[lane].wrapping_sub(ones[lane].wrapping_add(twos[lane]) ^ signs[lane]);
            }
        }
        for (levels, mask) in tile.iter_mut().zip(masks).take_while(|_| three_count > 0) {
            let mut mask = three_reader.read_selected_bits(simd, *mask);
            while mask != 0 {
                let level = &mut levels[mask.trailing_zeros() as usize];
                *level = level.signum() * magnitude_reader.read_large_magnitude()?;
                mask &= mask - 1;
            }
        }
        Some(sizes)
    }
}

/// What the validation of a run needs to know about its levels.
#[derive(Clone, Copy)]
pub struct LevelSizes {
    pub level_count: usize,
    pub max_magnitude: u32,
    pub sum_of_squares: u64,
}

/// The position of a decoder in a stream.
#[derive(Clone, Copy)]
pub struct PlaneCursor<'a> {
    instruction_set: InstructionSet,
    reader: BitReader<'a>,
    remaining_count: usize,
}

impl<'a> PlaneCursor<'a> {
    pub fn new(instruction_set: InstructionSet, bytes: &'a [u8], level_count: usize) -> Self {
        Self { instruction_set, reader: BitReader { bytes, position: 0 }, remaining_count: level_count }
    }

    /// Reads the next tile, which has `length` levels. Without a `buffer` for them, that takes a third of the time.
    pub fn read_tile(&mut self, length: usize, buffer: Option<&mut [u32]>) -> Result<LevelSizes, CodecError> {
        let tile = buffer.map(|it| cast_slice_mut::<_, ByteLanes>(it).first_chunk_mut().expect("it holds a tile"));
        let result = dispatch!(self.instruction_set, |simd| {
            // The compiler keeps the position of a local reader in a register.
            let mut reader = self.reader;
            reader.read_tile(simd, length, tile).map(|sizes| (reader, sizes))
        });
        let (reader, sizes) = result.ok_or(CodecError::InvalidStream)?;
        let unread_count = reader.bytes.len().checked_sub(reader.position.div_ceil(8));
        if unread_count.is_none_or(|count| count > 0 && length == self.remaining_count) {
            return Err(CodecError::InvalidStream);
        }
        (self.reader, self.remaining_count) = (reader, self.remaining_count - length);
        Ok(sizes)
    }
}

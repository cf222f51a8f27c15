//! The codes that lost against folded planes. Each takes a multiple of 64 levels, and trusts its input.

use bytemuck::{cast_slice, cast_slice_mut};

use crate::simd::{ByteLanes, InstructionSet, Simd, dispatch};

#[derive(Default)]
struct BitWriter {
    words: Vec<u64>,
    position: usize,
    partial_word: u64,
}

impl BitWriter {
    fn new(max_bit_count: usize) -> Self {
        Self { words: vec![0; max_bit_count / 64 + 2], ..Self::default() }
    }

    #[inline(always)]
    fn write_bits(&mut self, bits: u64, count: u32) {
        let offset = self.position as u32 % 64;
        let word = self.partial_word | bits << offset;
        self.words[self.position / 64] = word;
        self.partial_word = if offset + count < 64 { word } else { bits >> 1 >> (63 - offset) };
        self.position += count as usize;
    }

    /// The result ends with 16 bytes of padding.
    fn into_bytes(mut self) -> Vec<u8> {
        self.words[self.position / 64] = self.partial_word;
        [&cast_slice(&self.words)[..self.position.div_ceil(8)], &[0; 16]].concat()
    }
}

#[inline(always)]
fn load_bits(bytes: &[u8], position: usize) -> u64 {
    (u128::from_le_bytes(*bytes[position / 8..].first_chunk().unwrap()) >> (position % 8)) as u64
}

/// A unary code in bit planes. With `HAS_SIGNS`, it codes magnitudes, and is a bitmap with signs. Otherwise it codes
/// 0, -1, 1, -2 and so on, and is the Rice code without raw bits.
pub fn encode_unary<const HAS_SIGNS: bool>(instruction_set: InstructionSet, levels: &[i8]) -> Vec<u8> {
    let mut writer = BitWriter::new(3 * levels.len());
    dispatch!(instruction_set, |simd| {
        for groups in levels.as_chunks::<64>().0.chunks(128) {
            let mut masks = [u64::MAX; 128];
            for plane in 0i8.. {
                let mut union = 0;
                for (levels, mask) in groups.iter().zip(&mut masks) {
                    let mut differences = [0; 64];
                    for lane in 0..64 {
                        let level = levels[lane];
                        differences[lane] = plane - if HAS_SIGNS { level.abs() } else { level << 1 ^ level >> 7 };
                    }
                    let bits = simd.collect_signs(&differences);
                    writer.write_bits(simd.extract_bits(bits, *mask), mask.count_ones());
                    if HAS_SIGNS && plane == 0 {
                        writer.write_bits(simd.extract_bits(simd.collect_signs(levels), bits), bits.count_ones());
                    }
                    (*mask, union) = (bits, union | bits);
                }
                if union == 0 {
                    break;
                }
            }
        }
    });
    writer.into_bytes()
}

pub fn decode_unary<const HAS_SIGNS: bool>(instruction_set: InstructionSet, bytes: &[u8], levels: &mut [i8]) {
    dispatch!(instruction_set, |simd| {
        let mut position = 0;
        for groups in cast_slice_mut::<_, ByteLanes>(levels).chunks_mut(128) {
            let (mut masks, mut signs) = ([u64::MAX; 128], [0; 128]);
            groups.fill([0; 64]);
            for plane in 0.. {
                let mut union = 0;
                for ((counts, mask), signs) in groups.iter_mut().zip(&mut masks).zip(&mut signs) {
                    let bits = simd.deposit_bits(load_bits(bytes, position), *mask);
                    position += mask.count_ones() as usize;
                    if HAS_SIGNS && plane == 0 {
                        *signs = simd.deposit_bits(load_bits(bytes, position), bits);
                        position += bits.count_ones() as usize;
                    }
                    let ones = simd.expand_bits(bits);
                    (0..64).for_each(|lane| counts[lane] -= ones[lane]);
                    (*mask, union) = (bits, union | bits);
                }
                if union == 0 {
                    break;
                }
            }
            for (counts, signs) in groups.iter_mut().zip(signs) {
                let signs = simd.expand_bits(signs);
                for lane in 0..64 {
                    let count = counts[lane];
                    counts[lane] =
                        if HAS_SIGNS { (count ^ signs[lane]) - signs[lane] } else { count >> 1 ^ -(count & 1) };
                }
            }
        }
    })
}

/// Four levels from -4 to 3 are one symbol.
const SYMBOL_COUNT: usize = 1 << 12;
const TABLE_BITS: u32 = 13;
const STREAM_COUNT: usize = 4;

/// Returns the symbols and their counts.
#[inline(always)]
fn group_levels(levels: &[i8]) -> (Vec<u16>, Vec<u32>) {
    let pack = |word: &u32| (word & 7 | word >> 5 & 0o70 | word >> 10 & 0o700 | word >> 15 & 0o7000) as u16;
    let (symbols, mut counts) = (Vec::from_iter(cast_slice(levels).iter().map(pack)), vec![0; SYMBOL_COUNT]);
    symbols.iter().for_each(|symbol| counts[usize::from(*symbol) % SYMBOL_COUNT] += 1);
    (symbols, counts)
}

fn unpack_symbol(symbol: usize) -> u32 {
    u32::from_le_bytes([0, 3, 6, 9].map(|shift| (((symbol >> shift) as i8) << 5 >> 5) as u8))
}

/// The table counts as one byte for each used symbol, and each stream as four bytes beyond its content.
pub struct GroupedCode {
    /// The number of entries of the decoding table for each symbol.
    frequencies: Vec<u32>,
    streams: Vec<Vec<u8>>,
}

impl GroupedCode {
    pub fn count_bytes(&self) -> usize {
        let table_bytes = self.frequencies.iter().filter(|frequency| **frequency > 0).count();
        table_bytes + self.streams.iter().map(|stream| stream.len() - 16 + 4).sum::<usize>()
    }
}

/// Yields each used symbol with its first table entry, the most frequent first.
fn iterate_entries(frequencies: &[u32]) -> impl Iterator<Item = (usize, u32)> {
    let mut symbols = Vec::from_iter((0..SYMBOL_COUNT).filter(|symbol| frequencies[*symbol] > 0));
    symbols.sort_by_key(|symbol| std::cmp::Reverse(frequencies[*symbol]));
    symbols.into_iter().scan(0, |end, symbol| Some((symbol, std::mem::replace(end, *end + frequencies[symbol]))))
}

/// A length-limited prefix code: it doubles the frequency that gains most until the table is full.
pub fn encode_grouped_prefix(instruction_set: InstructionSet, levels: &[i8]) -> GroupedCode {
    let (symbols, counts) = dispatch!(instruction_set, |_simd| { group_levels(levels) });
    let mut frequencies = Vec::from_iter(counts.iter().map(|count| (*count).min(1)));
    let mut free_count = (1 << TABLE_BITS) - frequencies.iter().sum::<u32>();
    let mut gains: std::collections::BinaryHeap<_> =
        (0..).zip(&counts).map(|(symbol, count)| (count << 8, symbol)).collect();
    while let Some((gain @ 1.., symbol)) = gains.pop() {
        if frequencies[symbol] <= free_count {
            free_count -= frequencies[symbol];
            frequencies[symbol] *= 2;
            gains.push((gain / 2, symbol));
        }
    }
    let mut codes = [(0, 0); SYMBOL_COUNT];
    for (symbol, start) in iterate_entries(&frequencies) {
        codes[symbol] = (start.reverse_bits() >> (32 - TABLE_BITS), TABLE_BITS - frequencies[symbol].ilog2());
    }
    let encode_stream = |symbols: &[u16]| {
        let mut writer = BitWriter::new(TABLE_BITS as usize * symbols.len());
        dispatch!(instruction_set, |_simd| {
            for group in symbols.as_chunks::<4>().0 {
                let group_codes = group.map(|symbol| codes[usize::from(symbol) % SYMBOL_COUNT]);
                let (bits, count) = group_codes
                    .iter()
                    .fold((0, 0), |(bits, count), code| (bits | u64::from(code.0) << count, count + code.1));
                writer.write_bits(bits, count);
            }
        });
        writer.into_bytes()
    };
    GroupedCode { streams: symbols.chunks(symbols.len() / STREAM_COUNT).map(encode_stream).collect(), frequencies }
}

pub fn decode_grouped_prefix(instruction_set: InstructionSet, code: &GroupedCode, levels: &mut [i8]) {
    let (mut words, mut lengths) = ([0; 1 << TABLE_BITS], [0; 1 << TABLE_BITS]);
    for (symbol, start) in iterate_entries(&code.frequencies) {
        let (word, length) = (unpack_symbol(symbol), TABLE_BITS - code.frequencies[symbol].ilog2());
        for index in (start.reverse_bits() as usize >> (32 - TABLE_BITS)..1 << TABLE_BITS).step_by(1 << length) {
            (words[index], lengths[index]) = (word, length as u8);
        }
    }
    let output = cast_slice_mut::<_, [u32; 4]>(levels);
    let (group_count, mut positions) = (output.len() / STREAM_COUNT, [0; STREAM_COUNT]);
    let streams: [&[u8]; STREAM_COUNT] = std::array::from_fn(|index| &code.streams[index][..]);
    dispatch!(instruction_set, |_simd| {
        for index in 0..group_count {
            for stream in 0..STREAM_COUNT {
                let mut bits = load_bits(streams[stream], positions[stream]);
                for word in &mut output[stream * group_count + index] {
                    let entry = bits as usize % (1 << TABLE_BITS);
                    (*word, bits) = (words[entry], bits >> lengths[entry]);
                    positions[stream] += usize::from(lengths[entry]);
                }
            }
        }
    })
}

/// rANS over the same symbols, with 64-bit states that take turns on one stream of 32-bit words.
pub fn encode_grouped_rans(instruction_set: InstructionSet, levels: &[i8]) -> GroupedCode {
    let (symbols, counts) = dispatch!(instruction_set, |_simd| { group_levels(levels) });
    let spare_count = (1 << TABLE_BITS) - counts.iter().filter(|count| **count > 0).count() / 2;
    let scale_count = |count: &u32| ((*count as usize * spare_count / symbols.len()) as u32).max((*count).min(1));
    let mut frequencies = Vec::from_iter(counts.iter().map(scale_count));
    frequencies[0] = (1 << TABLE_BITS) - frequencies[1..].iter().sum::<u32>();
    let mut starts = [0; SYMBOL_COUNT];
    iterate_entries(&frequencies).for_each(|(symbol, start)| starts[symbol] = start);
    let (mut states, mut words, mut count) = ([1u64 << 31; STREAM_COUNT], vec![0u32; symbols.len()], 0);
    for group in symbols.as_chunks::<STREAM_COUNT>().0.iter().rev() {
        for (state, symbol) in states.iter_mut().zip(group.map(usize::from)).rev() {
            let frequency = u64::from(frequencies[symbol]);
            let is_full = *state >= frequency << (63 - TABLE_BITS);
            (words[count], count) = (*state as u32, count + usize::from(is_full));
            *state >>= 32 * u32::from(is_full);
            *state = ((*state / frequency) << TABLE_BITS) + *state % frequency + u64::from(starts[symbol]);
        }
    }
    words[..count].reverse();
    GroupedCode {
        frequencies,
        streams: vec![[cast_slice(&states), cast_slice(&words[..count]), &[0u8; 16][..]].concat()],
    }
}

pub fn decode_grouped_rans(instruction_set: InstructionSet, code: &GroupedCode, levels: &mut [i8]) {
    let mut entries = [(0, 0, 0); 1 << TABLE_BITS];
    for (symbol, start) in iterate_entries(&code.frequencies) {
        let (word, frequency) = (unpack_symbol(symbol), code.frequencies[symbol]);
        (0..frequency).for_each(|offset| entries[(start + offset) as usize] = (word, frequency as u16, offset as u16));
    }
    let (states, words) = code.streams[0].split_at(8 * STREAM_COUNT);
    dispatch!(instruction_set, |_simd| {
        let (mut states, mut position): ([u64; STREAM_COUNT], _) = (bytemuck::pod_read_unaligned(states), 0);
        for group in cast_slice_mut::<_, [u32; STREAM_COUNT]>(levels) {
            for (state, output) in states.iter_mut().zip(group) {
                let (word, frequency, offset) = entries[*state as usize % (1 << TABLE_BITS)];
                (*output, *state) = (word, u64::from(frequency) * (*state >> TABLE_BITS) + u64::from(offset));
                let refilled = *state << 32 | u64::from(u32::from_le_bytes(words.as_chunks().0[position]));
                let is_empty = *state < 1 << 31;
                position += usize::from(is_empty);
                *state = std::hint::select_unpredictable(is_empty, refilled, *state);
            }
        }
    })
}

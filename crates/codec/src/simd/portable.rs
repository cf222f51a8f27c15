//! [`Simd`] for any CPU. It defines the results of the other implementations.

use bytemuck::cast;

use super::{ByteLanes, LANE_COUNT, Lanes, Simd, Word};

const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// Results for one byte. The first two are indexed by the mask and then by the bits.
struct ByteTables {
    deposits: [[u8; 256]; 256],
    extracts: [[u8; 256]; 256],
    /// The baseline of x86-64 has no instruction for it.
    one_counts: [u8; 256],
    expansions: [u64; 256],
}

static TABLES: ByteTables = {
    let (deposits, extracts) = ([[0; 256]; 256], [[0; 256]; 256]);
    let mut tables = ByteTables { deposits, extracts, one_counts: [0; 256], expansions: [0; 256] };
    let mut mask: usize = 1;
    while mask < 256 {
        let (position, other_mask, mut bits) = (mask.trailing_zeros(), mask & (mask - 1), 0);
        tables.one_counts[mask] = tables.one_counts[other_mask] + 1;
        tables.expansions[mask] = tables.expansions[other_mask] | 0xff << (8 * position);
        while bits < 256 {
            tables.deposits[mask][bits] = tables.deposits[other_mask][bits >> 1] | (bits as u8 & 1) << position;
            tables.extracts[mask][bits] = tables.extracts[other_mask][bits] << 1 | (bits as u8 >> position) & 1;
            bits += 1;
        }
        mask += 1;
    }
    tables
};

#[derive(Clone, Copy, Debug)]
pub struct Portable;

impl Simd for Portable {
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline(always)]
    fn gather_entries<const N: usize>(self, table: &[u32; N], indexes: &Lanes) -> Lanes {
        indexes.map(|index| table[index as usize % N])
    }

    #[inline(always)]
    fn push_words(self, mask: &Lanes, values: &Lanes, words: &mut [Word]) -> usize {
        let mut word_count = 0;
        for lane in 0..LANE_COUNT {
            words[word_count] = values[lane].to_le_bytes();
            word_count += (mask[lane] & 1) as usize;
        }
        word_count
    }

    #[inline(always)]
    fn pop_words(self, mask: &Lanes, words: &[Word], position: usize, values: &mut Lanes) -> Option<usize> {
        let start = position.checked_sub(mask.iter().map(|selection| selection & 1).sum::<u32>() as usize)?;
        let mut index = start;
        for lane in 0..LANE_COUNT {
            values[lane] = u32::from_le_bytes(words[index]) & mask[lane] | values[lane] & !mask[lane];
            index += (mask[lane] & 1) as usize;
        }
        Some(start)
    }

    #[inline(always)]
    fn collect_signs(self, bytes: &ByteLanes) -> u64 {
        // The multiplication moves the lowest bit of byte `i` to bit `56 + i`.
        let collect_byte = |word: u64| ((word >> 7 & LOW_BITS).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        u64::from_le_bytes(cast::<_, [u64; 8]>(*bytes).map(collect_byte))
    }

    #[inline(always)]
    fn expand_bits(self, bits: u64) -> ByteLanes {
        cast(bits.to_le_bytes().map(|byte| TABLES.expansions[usize::from(byte)]))
    }

    #[inline(always)]
    fn deposit_bits(self, mut bits: u64, mask: u64) -> u64 {
        let mut result = 0;
        for (index, mask) in mask.to_le_bytes().map(usize::from).into_iter().enumerate() {
            result |= u64::from(TABLES.deposits[mask][usize::from(bits as u8)]) << (8 * index);
            bits >>= TABLES.one_counts[mask];
        }
        result
    }

    #[inline(always)]
    fn extract_bits(self, bits: u64, mask: u64) -> u64 {
        let pairs = bits.to_le_bytes().map(usize::from).into_iter().zip(mask.to_le_bytes().map(usize::from));
        pairs
            .rfold(0, |result, (bits, mask)| result << TABLES.one_counts[mask] | u64::from(TABLES.extracts[mask][bits]))
    }
}

//! [`Simd`] for any CPU. It defines the results of the other implementations.

use super::{LANE_COUNT, Lanes, Simd, Word};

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
}

//! The token counts of a round's contributions, as its permanent record stores them.
//!
//! Each contribution has its number of experts, the gaps between their indexes, and their counts. Each of the two lists
//! begins with the order of its exponential Golomb code. Bits fill each byte from the lowest.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ExpertIndex, TokenCounts};

const ORDER_BIT_COUNT: u32 = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
#[schema(value_type = String, format = Binary)]
pub struct PackedTokens(Bytes);

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    pending_bits: u64,
    pending_count: u32,
}

impl BitWriter {
    /// `value` has at most `bit_count` bits, which is at most 56.
    fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.pending_bits |= value << self.pending_count;
        self.pending_count += bit_count;
        while self.pending_count >= 8 {
            self.bytes.push(self.pending_bits as u8);
            (self.pending_bits, self.pending_count) = (self.pending_bits >> 8, self.pending_count - 8);
        }
    }

    fn write_value(&mut self, value: u32, order: u32) {
        let offset_value = u64::from(value) + (1 << order);
        let bit_count = offset_value.ilog2();
        self.write_bits(1 << (bit_count - order), bit_count - order + 1);
        self.write_bits(offset_value - (1 << bit_count), bit_count);
    }

    /// The order is the values' mean logarithm, which is near the best and needs one pass.
    fn write_list(&mut self, values: &[u32]) {
        let logarithm_sum: u64 = values.iter().map(|value| u64::from((value | 1).ilog2())).sum();
        let order = ((logarithm_sum + values.len() as u64 / 2) / values.len().max(1) as u64) as u32;
        self.write_bits(order.into(), ORDER_BIT_COUNT);
        values.iter().for_each(|value| self.write_value(*value, order));
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl BitReader<'_> {
    /// Returns at least the next 56 bits, with zeros beyond the end.
    fn peek_bits(&self) -> u64 {
        let remainder = &self.bytes[self.position / 8..];
        let word = remainder.first_chunk().copied();
        let word = word.unwrap_or_else(|| std::array::from_fn(|index| remainder.get(index).copied().unwrap_or(0)));
        u64::from_le_bytes(word) >> (self.position % 8)
    }

    fn read_bits(&mut self, bit_count: u32) -> Option<u64> {
        let end =
            Some(self.position + bit_count as usize).filter(|end| bit_count <= 56 && *end <= 8 * self.bytes.len())?;
        let value = self.peek_bits() & ((1 << bit_count) - 1);
        self.position = end;
        Some(value)
    }

    fn read_value(&mut self, order: u32) -> Option<u32> {
        let zero_count = self.peek_bits().trailing_zeros();
        self.read_bits(zero_count + 1)?;
        let bit_count = zero_count + order;
        u32::try_from(self.read_bits(bit_count)? + (1 << bit_count) - (1 << order)).ok()
    }

    fn read_list(&mut self, length: u32) -> Option<Vec<u32>> {
        let order = self.read_bits(ORDER_BIT_COUNT)? as u32;
        (0..length).map(|_| self.read_value(order)).collect()
    }

    fn read_counts(&mut self) -> Option<TokenCounts> {
        let (expert_count, mut next_index) = (self.read_value(0)?, 0);
        let (gaps, counts) = (self.read_list(expert_count)?, self.read_list(expert_count)?);
        let experts = gaps.into_iter().map(|gap| {
            next_index += u64::from(gap) + 1;
            u32::try_from(next_index - 1).ok().map(ExpertIndex)
        });
        experts.zip(counts).map(|(expert, count)| Some((expert?, count))).collect::<Option<_>>().map(TokenCounts)
    }
}

impl FromIterator<TokenCounts> for PackedTokens {
    fn from_iter<I: IntoIterator<Item = TokenCounts>>(contributions: I) -> Self {
        let mut writer = BitWriter::default();
        for TokenCounts(counts) in contributions {
            let mut next_index = 0;
            let gaps =
                counts.keys().map(|expert| expert.0 - std::mem::replace(&mut next_index, expert.0.wrapping_add(1)));
            writer.write_value(counts.len() as u32, 0);
            writer.write_list(&Vec::from_iter(gaps));
            writer.write_list(&Vec::from_iter(counts.into_values()));
        }
        writer.write_bits(0, 7);
        Self(writer.bytes.into())
    }
}

impl PackedTokens {
    /// Returns `None` unless the bytes have the counts of exactly `contribution_count` contributions.
    pub(crate) fn unpack_counts(&self, contribution_count: usize) -> Option<Vec<TokenCounts>> {
        let mut reader = BitReader { bytes: &self.0, position: 0 };
        let counts = (0..contribution_count).map(|_| reader.read_counts()).collect::<Option<_>>()?;
        (reader.position.div_ceil(8) == self.0.len()).then_some(counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hash;

    fn create_counts(pairs: impl IntoIterator<Item = (u32, u32)>) -> TokenCounts {
        TokenCounts(pairs.into_iter().map(|(expert, count)| (ExpertIndex(expert), count)).collect())
    }

    #[test]
    fn extreme_counts_are_restored_and_every_truncation_is_refused() {
        let counts = [
            create_counts([(0, 1), (1, u32::MAX), (65_535, 0), (u32::MAX, 7)]),
            create_counts([]),
            create_counts([(3, u32::MAX), (4, u32::MAX)]),
        ];
        let packed = PackedTokens::from_iter(counts.clone());
        assert_eq!(packed.unpack_counts(3), Some(counts.to_vec()));
        assert_eq!([2, 4].map(|count| packed.unpack_counts(count)), [None, None]);
        for length in 0..packed.0.len() {
            assert_eq!(PackedTokens(packed.0.slice(..length)).unpack_counts(3), None);
        }
    }

    #[test]
    fn stored_bytes_never_change() {
        assert_eq!(PackedTokens::from_iter([create_counts([(2, 5), (3, 300)])]).0, [0x0e, 0x52, 0x59, 0x90, 0x09][..]);
    }

    #[test]
    fn sixth_of_the_experts_with_counts_from_16_to_4096_takes_two_bytes_each() {
        let draw_pair = |expert: u32| {
            let [selector, exponent, mantissa, ..] = Hash::compute(&expert.to_le_bytes()).0.map(u32::from);
            (selector % 6 == 0).then_some((expert, ((256 + mantissa) << (exponent % 8)) >> 4))
        };
        let counts = create_counts((0..6144).filter_map(draw_pair));
        let packed = PackedTokens::from_iter([counts.clone()]);
        assert!(packed.0.len() <= 2 * counts.0.len(), "{} bytes for {} experts", packed.0.len(), counts.0.len());
        assert_eq!(packed.unpack_counts(1), Some(vec![counts]));
    }
}

//! [`Simd`] for AVX-512, which has an instruction for each operation.

use std::arch::x86_64::*;

use bytemuck::{bytes_of, cast, pod_read_unaligned};

use super::{ByteLanes, LANE_COUNT, Lanes, Simd, Word};
use crate::huffman::{DecodingTable, SUBTABLE_PREFIX_LENGTHS};

const WIDTH: usize = 16;
pub type Vectors = [__m512i; LANE_COUNT / WIDTH];

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512cd")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }

    /// Returns `table[index % 64]` for each index.
    #[inline(always)]
    pub fn permute_table(self, table: [u16; 64], indexes: __m512i) -> __m512i {
        const LOW_HALVES: __mmask32 = 0x5555_5555;
        let [first_half, second_half]: [__m512i; 2] = cast(table);
        // SAFETY: `self` proves that the CPU has AVX-512BW. No memory is accessed.
        unsafe { _mm512_maskz_permutex2var_epi16(LOW_HALVES, first_half, indexes, second_half) }
    }

    /// [`Simd::pop_words`] for one vector.
    #[inline(always)]
    pub fn pop_vector(
        self,
        selection: __mmask16,
        words: &[Word],
        position: usize,
        vector: &mut __m512i,
    ) -> Option<usize> {
        let position = position.checked_sub(selection.count_ones() as usize)?;
        let packed = pod_read_unaligned(words[position..][..WIDTH].as_flattened());
        // SAFETY: `self` proves that the CPU has AVX-512F. No memory is accessed.
        *vector = unsafe { _mm512_mask_expand_epi32(*vector, selection, packed) };
        Some(position)
    }
}

impl Simd for Avx512 {
    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,avx512cd,avx512dq,bmi2,popcnt")]
        fn call_function<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` proves that the CPU has these features.
        unsafe { call_function(function) }
    }

    #[inline(always)]
    fn gather_entries<const N: usize>(self, table: &[u32; N], indexes: &Lanes) -> Lanes {
        const { assert!(N.is_power_of_two() && N <= 1 << 30) };
        let mut vectors: Vectors = cast(*indexes);
        // In the order of `pop_words`, which completes the decoder's last vector first.
        for vector in vectors.iter_mut().rev() {
            // SAFETY: `self` proves that the CPU has AVX-512F, and the mask keeps every index below `N`.
            *vector = unsafe {
                let indexes = _mm512_and_si512(*vector, _mm512_set1_epi32(N as i32 - 1));
                _mm512_i32gather_epi32::<4>(indexes, table.as_ptr().cast())
            };
        }
        cast(vectors)
    }

    /// Uses permutations of registers if the code allows it. They are faster than a gather.
    #[inline(always)]
    fn look_up_codes(self, table: &DecodingTable, bits: &Lanes) -> Lanes {
        let Some(subtables) = &table.subtables else { return self.gather_entries(&table.entries, bits) };
        let mut vectors: Vectors = cast(*bits);
        for vector in vectors.iter_mut().rev() {
            // SAFETY: `self` proves that the CPU has AVX-512F. No memory is accessed.
            *vector = unsafe {
                let mut entries = _mm512_setzero_si512();
                for (subtable, prefix_length) in subtables.0.iter().zip(SUBTABLE_PREFIX_LENGTHS) {
                    let prefix = _mm512_set1_epi32((1 << prefix_length) - 1);
                    let has_prefix = _mm512_cmpeq_epi32_mask(_mm512_and_si512(*vector, prefix), prefix);
                    let indexes = _mm512_srlv_epi32(*vector, _mm512_set1_epi32(prefix_length as i32));
                    let candidates = self.permute_table(*subtable, indexes);
                    entries = _mm512_mask_mov_epi32(entries, has_prefix, candidates);
                }
                // Copies bit 15 to bit 16, which restores the escape key.
                _mm512_or_si512(entries, _mm512_slli_epi32::<16>(_mm512_srli_epi32::<15>(entries)))
            };
        }
        cast(vectors)
    }

    #[inline(always)]
    fn push_words(self, mask: &Lanes, values: &Lanes, words: &mut [Word]) -> usize {
        let (mask, values): (Vectors, Vectors) = (cast(*mask), cast(*values));
        let mut word_count = 0;
        for index in 0..mask.len() {
            // SAFETY: `self` proves that the CPU has AVX-512F and AVX-512DQ. No memory is accessed.
            let (selection, packed) = unsafe {
                let selection = _mm512_movepi32_mask(mask[index]);
                (selection, _mm512_mask_compress_epi32(values[index], selection, values[index]))
            };
            words[word_count..][..WIDTH].as_flattened_mut().copy_from_slice(bytes_of(&packed));
            word_count += selection.count_ones() as usize;
        }
        word_count
    }

    #[inline(always)]
    fn pop_words(self, mask: &Lanes, words: &[Word], mut position: usize, values: &mut Lanes) -> Option<usize> {
        let (mask, mut vectors): (Vectors, Vectors) = (cast(*mask), cast(*values));
        for index in (0..mask.len()).rev() {
            // SAFETY: `self` proves that the CPU has AVX-512DQ. No memory is accessed.
            let selection = unsafe { _mm512_movepi32_mask(mask[index]) };
            position = self.pop_vector(selection, words, position, &mut vectors[index])?;
        }
        *values = cast(vectors);
        Some(position)
    }

    #[inline(always)]
    fn collect_signs(self, bytes: &ByteLanes) -> u64 {
        // SAFETY: `self` proves that the CPU has AVX-512BW. No memory is accessed.
        unsafe { _mm512_movepi8_mask(cast(*bytes)) }
    }

    #[inline(always)]
    fn expand_bits(self, bits: u64) -> ByteLanes {
        // SAFETY: `self` proves that the CPU has AVX-512BW. No memory is accessed.
        cast(unsafe { _mm512_movm_epi8(bits) })
    }

    #[inline(always)]
    fn deposit_bits(self, bits: u64, mask: u64) -> u64 {
        // SAFETY: `self` proves that the CPU has BMI2. No memory is accessed.
        unsafe { _pdep_u64(bits, mask) }
    }

    #[inline(always)]
    fn extract_bits(self, bits: u64, mask: u64) -> u64 {
        // SAFETY: `self` proves that the CPU has BMI2. No memory is accessed.
        unsafe { _pext_u64(bits, mask) }
    }
}

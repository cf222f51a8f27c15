//! [`Simd`] for AVX-512, which has an instruction for each operation.

use std::arch::x86_64::*;

use bytemuck::{bytes_of, cast, pod_read_unaligned};

use super::{LANE_COUNT, Lanes, Simd, Word};

const WIDTH: usize = 16;
type Vectors = [__m512i; LANE_COUNT / WIDTH];

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512cd")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }
}

impl Simd for Avx512 {
    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512cd,avx512dq,popcnt")]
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
        for vector in &mut vectors {
            // SAFETY: `self` proves that the CPU has AVX-512F, and the mask keeps every index below `N`.
            *vector = unsafe {
                let indexes = _mm512_and_si512(*vector, _mm512_set1_epi32(N as i32 - 1));
                _mm512_i32gather_epi32::<4>(indexes, table.as_ptr().cast())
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
            position = position.checked_sub(selection.count_ones() as usize)?;
            let packed = pod_read_unaligned(words[position..][..WIDTH].as_flattened());
            // SAFETY: `self` proves that the CPU has AVX-512F. No memory is accessed.
            vectors[index] = unsafe { _mm512_mask_expand_epi32(vectors[index], selection, packed) };
        }
        *values = cast(vectors);
        Some(position)
    }
}

//! [`Simd`] for AVX2, which moves the selected lanes with permutations from a table.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use bytemuck::{bytes_of, cast, pod_read_unaligned};

use super::portable::Portable;
use super::{ByteLanes, LANE_COUNT, Lanes, Simd, Word};

const WIDTH: usize = 8;
type Vectors = [__m256i; LANE_COUNT / WIDTH];

/// Permutations, indexed by the bit set of the selected lanes.
#[repr(align(32))]
struct Permutations {
    /// The lane that each word comes from.
    push: [[u32; WIDTH]; 1 << WIDTH],
    /// The word that each lane comes from.
    pop: [[u32; WIDTH]; 1 << WIDTH],
}

static PERMUTATIONS: Permutations = {
    let mut permutations = Permutations { push: [[0; WIDTH]; 1 << WIDTH], pop: [[0; WIDTH]; 1 << WIDTH] };
    let mut index = 0;
    while index < WIDTH << WIDTH {
        let (selection, lane) = (index / WIDTH, index % WIDTH);
        if selection >> lane & 1 == 1 {
            let word_index = (selection % (1 << lane)).count_ones();
            permutations.push[selection][word_index as usize] = lane as u32;
            permutations.pop[selection][lane] = word_index;
        }
        index += 1;
    }
    permutations
};

#[derive(Clone, Copy, Debug)]
pub struct Avx2 {
    has_fast_deposit: bool,
}

/// Before family 25, the processors of AMD and Hygon run `pdep` and `pext` as microcode, which is slower than tables.
fn detect_fast_deposit() -> bool {
    const FIRST_FAST_FAMILY: u32 = 25;
    let signature = __cpuid(1).eax;
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    !matches!(&__cpuid(0).ebx.to_le_bytes(), b"Auth" | b"Hygo") || family >= FIRST_FAST_FAMILY
}

impl Avx2 {
    pub fn detect() -> Option<Self> {
        // In a virtual machine, `cpuid` takes microseconds.
        static HAS_FAST_DEPOSIT: LazyLock<bool> = LazyLock::new(detect_fast_deposit);
        let is_supported =
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("popcnt");
        is_supported.then(|| Self { has_fast_deposit: *HAS_FAST_DEPOSIT })
    }
}

impl Simd for Avx2 {
    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,bmi2,popcnt")]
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
            // SAFETY: `self` proves that the CPU has AVX2, and the mask keeps every index below `N`.
            *vector = unsafe {
                let indexes = _mm256_and_si256(*vector, _mm256_set1_epi32(N as i32 - 1));
                _mm256_i32gather_epi32::<4>(table.as_ptr().cast(), indexes)
            };
        }
        cast(vectors)
    }

    #[inline(always)]
    fn push_words(self, mask: &Lanes, values: &Lanes, words: &mut [Word]) -> usize {
        let (mask, values): (Vectors, Vectors) = (cast(*mask), cast(*values));
        let mut word_count = 0;
        for index in 0..mask.len() {
            let selection = self.get_selection(mask[index]);
            // SAFETY: `self` proves that the CPU has AVX2. No memory is accessed.
            let packed = unsafe { _mm256_permutevar8x32_epi32(values[index], cast(PERMUTATIONS.push[selection])) };
            words[word_count..][..WIDTH].as_flattened_mut().copy_from_slice(bytes_of(&packed));
            word_count += selection.count_ones() as usize;
        }
        word_count
    }

    #[inline(always)]
    fn pop_words(self, mask: &Lanes, words: &[Word], mut position: usize, values: &mut Lanes) -> Option<usize> {
        let (mask, mut vectors): (Vectors, Vectors) = (cast(*mask), cast(*values));
        for index in (0..mask.len()).rev() {
            let selection = self.get_selection(mask[index]);
            position = position.checked_sub(selection.count_ones() as usize)?;
            let packed = pod_read_unaligned(words[position..][..WIDTH].as_flattened());
            // SAFETY: `self` proves that the CPU has AVX2. No memory is accessed.
            vectors[index] = unsafe {
                let unpacked = _mm256_permutevar8x32_epi32(packed, cast(PERMUTATIONS.pop[selection]));
                _mm256_blendv_epi8(vectors[index], unpacked, mask[index])
            };
        }
        *values = cast(vectors);
        Some(position)
    }

    #[inline(always)]
    fn collect_signs(self, bytes: &ByteLanes) -> u64 {
        let [low, high]: [__m256i; 2] = cast(*bytes);
        // SAFETY: `self` proves that the CPU has AVX2. No memory is accessed.
        cast(unsafe { [_mm256_movemask_epi8(low), _mm256_movemask_epi8(high)] })
    }

    #[inline(always)]
    fn expand_bits(self, bits: u64) -> ByteLanes {
        let byte_indexes: [__m256i; 2] = cast([0u8, 1, 2, 3, 4, 5, 6, 7].map(|index| [index; 8]));
        let lane_bits: __m256i = cast([0x8040_2010_0804_0201_u64; 4]);
        let mut vectors = byte_indexes;
        for vector in &mut vectors {
            // SAFETY: `self` proves that the CPU has AVX2. No memory is accessed.
            *vector = unsafe {
                let bytes = _mm256_shuffle_epi8(_mm256_set1_epi64x(bits as i64), *vector);
                _mm256_cmpeq_epi8(_mm256_and_si256(bytes, lane_bits), lane_bits)
            };
        }
        cast(vectors)
    }

    #[inline(always)]
    fn deposit_bits(self, bits: u64, mask: u64) -> u64 {
        // SAFETY: `self` proves that the CPU has BMI2. No memory is accessed.
        if self.has_fast_deposit { unsafe { _pdep_u64(bits, mask) } } else { Portable.deposit_bits(bits, mask) }
    }

    #[inline(always)]
    fn extract_bits(self, bits: u64, mask: u64) -> u64 {
        // SAFETY: `self` proves that the CPU has BMI2. No memory is accessed.
        if self.has_fast_deposit { unsafe { _pext_u64(bits, mask) } } else { Portable.extract_bits(bits, mask) }
    }
}

impl Avx2 {
    /// Returns the bit set of the lanes that `mask` selects.
    #[inline(always)]
    fn get_selection(self, mask: __m256i) -> usize {
        // SAFETY: `self` proves that the CPU has AVX2. No memory is accessed.
        usize::from(unsafe { _mm256_movemask_ps(cast(mask)) } as u8)
    }
}

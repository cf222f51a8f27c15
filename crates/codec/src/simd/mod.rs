//! Run-time selection of vector instructions, and the operations that the compiler cannot vectorize by itself.
//!
//! All unsafe code of this crate is in the `avx` modules. A value of `Avx2` or `Avx512` proves that the CPU has its
//! features. Every implementation gives the same results as `portable`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
pub mod avx512_levels;
mod portable;

use crate::huffman::DecodingTable;

/// Part of the format. Four AVX-512 vectors overlap their dependency chains; see journal/codec.md.
pub const LANE_COUNT: usize = 64;

pub type Lanes = [u32; LANE_COUNT];
pub type ByteLanes = [i8; LANE_COUNT];
/// An unaligned little-endian `u32`.
pub type Word = [u8; 4];

/// A `mask` is all ones in each selected lane and zero in the others.
pub trait Simd: Copy {
    /// Calls `function`, compiled for this instruction set if it is inlined.
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R;

    /// Returns `table[index % N]` for each index. `N` is a power of two.
    fn gather_entries<const N: usize>(self, table: &[u32; N], indexes: &Lanes) -> Lanes;

    /// Returns the entry for the code in the low bits of each lane of `bits`.
    #[inline(always)]
    fn look_up_codes(self, table: &DecodingTable, bits: &Lanes) -> Lanes {
        self.gather_entries(&table.entries, bits)
    }

    /// Writes the selected `values` to the start of `words` and returns their count. It may overwrite up to
    /// [`LANE_COUNT`] words, and `words` must be at least that long.
    fn push_words(self, mask: &Lanes, values: &Lanes, words: &mut [Word]) -> usize;

    /// The inverse of [`Self::push_words`] for words that end at `position`. Returns the position at which they begin,
    /// or `None` if it would be negative. `words` must extend [`LANE_COUNT`] words beyond `position`.
    fn pop_words(self, mask: &Lanes, words: &[Word], position: usize, values: &mut Lanes) -> Option<usize>;

    /// Returns the word whose bit `i` is the sign of lane `i`.
    fn collect_signs(self, bytes: &ByteLanes) -> u64;

    /// Returns -1 in lane `i` if bit `i` is set, and otherwise 0.
    fn expand_bits(self, bits: u64) -> ByteLanes;

    /// Moves the lowest bits of `bits` to the positions that `mask` selects. The other positions are zero.
    fn deposit_bits(self, bits: u64, mask: u64) -> u64;

    /// The inverse of [`Self::deposit_bits`].
    fn extract_bits(self, bits: u64, mask: u64) -> u64;
}

#[derive(Clone, Copy, Debug)]
pub enum Backend {
    Portable(portable::Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
}

/// An instruction set that this CPU supports. All of them produce the same bytes.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(pub(crate) Backend);

impl InstructionSet {
    /// Returns the fastest supported instruction set.
    pub fn detect() -> Self {
        Self::iterate_supported().next().expect("the portable instruction set is always supported")
    }

    /// Yields the supported instruction sets, fastest first.
    pub fn iterate_supported() -> impl Iterator<Item = Self> {
        let backends = [
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect().map(Backend::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Backend::Avx2),
            Some(Backend::Portable(portable::Portable)),
        ];
        backends.into_iter().flatten().map(Self)
    }

    pub fn get_name(self) -> &'static str {
        match self.0 {
            Backend::Portable(_) => "portable",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2(_) => "avx2",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx512(_) => "avx512",
        }
    }
}

/// Compiles `body` once for each backend and evaluates the one that `instruction_set` selects, with `simd` bound to its
/// [`Simd`] implementation. Functions that `body` calls must be `#[inline(always)]` to be vectorized.
macro_rules! dispatch {
    ($instruction_set:expr, |$simd:ident| $body:block) => {
        match $instruction_set.0 {
            $crate::simd::Backend::Portable($simd) => dispatch!(@run $simd $body),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Backend::Avx2($simd) => dispatch!(@run $simd $body),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Backend::Avx512($simd) => dispatch!(@run $simd $body),
        }
    };
    (@run $simd:ident $body:block) => {
        $simd.run_vectorized(#[inline(always)] || $body)
    };
}
pub(crate) use dispatch;

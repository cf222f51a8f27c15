//! Encodings of one stripe of deltas or weights. This crate performs no I/O. Its README.md specifies the bytes.
//!
//! Invariants:
//! - An encoding depends on the arguments alone, never on the CPU.
//! - An encoding is at most [`get_max_encoded_bytes`] long.
//! - Decoding never panics, and succeeds only if the checksum that the encoder computed matches.
//!
//! A value passes through `model` (key and raw bits), `huffman` (key to code) and `stream` (bits to bytes). `frame`
//! adds the header and selects the model. `quantizer` first turns values into integers, which `levels` stores,
//! in such a stream or, if most are 0, in `planes`.

#[cfg(not(target_endian = "little"))]
compile_error!("moefed-codec requires a little-endian target");

mod error;
mod frame;
mod huffman;
mod level_reader;
mod levels;
mod lossy;
mod model;
mod planes;
mod quantizer;
mod simd;
mod stream;

use moefed_protocol::layout::Slice;
use moefed_protocol::limits::MAX_ABS_DELTA;
use moefed_protocol::{Encoding, FeatureLevel};

pub use error::CodecError;
pub use level_reader::{LevelFrame, LevelReader, Run, RunLevels};
pub use lossy::{round_to_bf16, round_to_bf16_except};
pub use planes::LevelSizes;
pub use quantizer::WeightQuantizer;
pub use simd::InstructionSet;

use frame::Method;

/// The size of quantized deltas that consist mostly of their declared noise, as a fraction of their f32 size.
pub const NOISY_DELTA_FRACTION: f64 = 1.7 / 32.0;

/// What the chunks of one submission depend on, besides their deltas.
#[derive(Clone, Copy, Debug)]
pub struct DeltaOptions {
    pub encoding: Encoding,
    /// `Quantized` never rounds a magnitude up to it.
    pub max_abs_delta: f32,
    /// The manifest's `delta_deviation`, if the deltas are a noisy release. `Quantized` then rounds them more coarsely.
    pub noise_deviation: Option<f32>,
    /// Limits the methods. The decoded values do not depend on it.
    pub feature_level: FeatureLevel,
}

impl From<Encoding> for DeltaOptions {
    fn from(encoding: Encoding) -> Self {
        Self { encoding, max_abs_delta: MAX_ABS_DELTA, noise_deviation: None, feature_level: FeatureLevel::LATEST }
    }
}

/// Encodes one stripe of deltas. `base` holds the weights that the deltas were trained from.
///
/// `Lossless` and `Raw` preserve every bit pattern. `Bf16` and `Int8` encode a stripe losslessly if it has a value that
/// is not finite or is close to the limit on deltas, so that rounding neither hides nor creates an invalid delta.
/// `Quantized` does the same for each block.
///
/// # Panics
/// If `base` and `deltas` differ in length.
pub fn encode_delta(deltas: &[f32], base: Option<&[f32]>, options: impl Into<DeltaOptions>) -> Vec<u8> {
    InstructionSet::detect().encode_delta(deltas, base, options)
}

/// Like [`encode_delta`], for a stripe that consists of `slices`. No encoding rounds a statistic. `Quantized` does not
/// round a router either.
pub fn encode_slices(deltas: &[f32], base: Option<&[f32]>, slices: &[Slice], options: DeltaOptions) -> Vec<u8> {
    InstructionSet::detect().encode_slices(deltas, base, slices, options)
}

/// Decodes a chunk into `output`, whose length is the stripe's parameter count. `base` is read only if
/// [`requires_base`] is true. The values are not validated, and `output` is unspecified after an error.
pub fn decode_delta(encoded: &[u8], base: Option<&[f32]>, output: &mut [f32]) -> Result<(), CodecError> {
    InstructionSet::detect().decode(encoded, base, output)
}

/// Prepares a quantized chunk for a [`LevelReader`], which needs no buffer. Returns `None` for any other chunk.
pub fn parse_levels(encoded: &[u8], parameter_count: usize) -> Result<Option<LevelFrame<'_>>, CodecError> {
    InstructionSet::detect().parse_levels(encoded, parameter_count)
}

/// Returns whether the header is that of a quantized chunk.
pub fn has_levels(encoded: &[u8]) -> bool {
    frame::parse_header(encoded).is_ok_and(|(header, _)| header.method.has_levels() && !header.method.requires_base())
}

/// Encodes any bit patterns losslessly, as differences from `held` if that is smaller.
///
/// # Panics
/// If `held` and `weights` differ in length.
pub fn encode_weights(weights: &[f32], held: Option<&[f32]>) -> Vec<u8> {
    InstructionSet::detect().encode_weights(weights, held)
}

/// Decodes the result of [`encode_weights`], under the conditions of [`decode_delta`]. It also decodes that of
/// [`WeightQuantizer::encode_weights`], for which it does not detect a wrong `held`: the caller must compare a hash.
pub fn decode_weights(encoded: &[u8], held: Option<&[f32]>, output: &mut [f32]) -> Result<(), CodecError> {
    InstructionSet::detect().decode(encoded, held, output)
}

/// Fails if the header names a method that does not exist at `level`. Any other defect is left to the decoder.
pub fn check_method(encoded: &[u8], level: FeatureLevel) -> Result<(), CodecError> {
    match frame::parse_header(encoded) {
        Ok((header, _)) if header.method.get_required_level() > level => {
            Err(CodecError::UnknownMethod(header.method as u8))
        }
        Err(error @ CodecError::UnknownMethod(_)) => Err(error),
        _ => Ok(()),
    }
}

/// Returns whether decoding needs the `base` or `held` weights. It is false for a malformed header.
pub fn requires_base(encoded: &[u8]) -> bool {
    frame::parse_header(encoded).is_ok_and(|(header, _)| header.method.requires_base())
}

/// Returns an upper bound on the length of any encoding of `parameter_count` values.
pub const fn get_max_encoded_bytes(parameter_count: usize) -> usize {
    moefed_protocol::limits::get_max_chunk_bytes(parameter_count)
}

/// The functions of this crate on a chosen instruction set, for tests and benchmarks.
impl InstructionSet {
    /// See [`encode_delta`].
    pub fn encode_delta(self, deltas: &[f32], base: Option<&[f32]>, options: impl Into<DeltaOptions>) -> Vec<u8> {
        let slice = Slice {
            tensor_index: 0,
            tensor_offset: 0,
            stripe_range: 0..deltas.len(),
            router_row: None,
            statistic: None,
        };
        self.encode_slices(deltas, base, &[slice], options.into())
    }

    fn encode_slices(self, deltas: &[f32], base: Option<&[f32]>, slices: &[Slice], options: DeltaOptions) -> Vec<u8> {
        let list_ranges = |is_selected: fn(&Slice) -> bool| -> Vec<_> {
            slices.iter().filter(|slice| is_selected(slice)).map(|slice| slice.stripe_range.clone()).collect()
        };
        // A variance that shrinks is far smaller than the rounding error of its delta.
        let exact_ranges = &list_ranges(|slice| slice.statistic.is_some());
        let encode_lossless = || frame::encode_smallest(self, deltas, base, &[Method::TrailingZeros, Method::BaseUlp]);
        match options.encoding {
            Encoding::Raw => frame::encode_smallest(self, deltas, None, &[]),
            Encoding::Bf16 if lossy::can_round(deltas, exact_ranges) => {
                let rounded = round_to_bf16_except(deltas, exact_ranges);
                frame::encode_smallest(self, &rounded, None, &[Method::TrailingZeros])
            }
            Encoding::Int8 if lossy::can_round(deltas, exact_ranges) => frame::encode_int8(self, deltas, exact_ranges),
            Encoding::Quantized => {
                let levels = quantizer::quantize_deltas(self, deltas, &list_ranges(quantizer::is_quantizable), options);
                frame::encode_levels(self, &levels, deltas, None, options.feature_level).unwrap_or_else(encode_lossless)
            }
            _ => encode_lossless(),
        }
    }

    /// See [`encode_weights`].
    pub fn encode_weights(self, weights: &[f32], held: Option<&[f32]>) -> Vec<u8> {
        let is_bf16 = held.is_some_and(lossy::is_mostly_bf16) && lossy::is_mostly_bf16(weights);
        let difference = if is_bf16 { Method::Bf16Difference } else { Method::F32Difference };
        frame::encode_smallest(self, weights, held, &[Method::TrailingZeros, difference])
    }

    /// See [`decode_delta`] and [`decode_weights`].
    pub fn decode(self, encoded: &[u8], base: Option<&[f32]>, output: &mut [f32]) -> Result<(), CodecError> {
        frame::decode_frame(self, encoded, base, output)
    }

    /// See [`parse_levels`].
    pub fn parse_levels(self, encoded: &[u8], parameter_count: usize) -> Result<Option<LevelFrame<'_>>, CodecError> {
        frame::parse_levels(self, encoded, parameter_count)
    }
}

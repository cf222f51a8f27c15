//! The header of an encoding, and the selection of its method.
//!
//! The checksum covers the decoded values, not the encoded bytes, so it also detects a wrong base. That of levels
//! covers their bytes, because a node never converts them to values. A body is never longer than the raw values.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use moefed_protocol::FeatureLevel;

use crate::huffman::Code;
use crate::level_reader::LevelFrame;
use crate::levels::{self, Levels};
use crate::model::{BaseUlp, IntegerDifference, TrailingZeros};
use crate::{CodecError, InstructionSet, lossy, planes, stream};

pub const FORMAT_VERSION: u8 = 1;
const CHECKSUM_OFFSET: usize = 6;
const HEADER_BYTES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Raw = 0,
    TrailingZeros = 1,
    BaseUlp = 2,
    F32Difference = 3,
    Bf16Difference = 4,
    Int8 = 5,
    Levels = 6,
    LevelDifference = 7,
    Planes = 8,
    PlaneDifference = 9,
}

impl Method {
    const ALL: [Self; 10] = [
        Self::Raw,
        Self::TrailingZeros,
        Self::BaseUlp,
        Self::F32Difference,
        Self::Bf16Difference,
        Self::Int8,
        Self::Levels,
        Self::LevelDifference,
        Self::Planes,
        Self::PlaneDifference,
    ];

    pub fn get_required_level(self) -> FeatureLevel {
        match self {
            Self::Raw
            | Self::TrailingZeros
            | Self::BaseUlp
            | Self::F32Difference
            | Self::Bf16Difference
            | Self::Int8 => FeatureLevel::V1,
            Self::Levels | Self::LevelDifference => FeatureLevel::V2,
            Self::Planes | Self::PlaneDifference => FeatureLevel::V5,
        }
    }

    pub fn requires_base(self) -> bool {
        matches!(
            self,
            Self::BaseUlp | Self::F32Difference | Self::Bf16Difference | Self::LevelDifference | Self::PlaneDifference
        )
    }

    pub fn has_planes(self) -> bool {
        matches!(self, Self::Planes | Self::PlaneDifference)
    }

    pub fn has_levels(self) -> bool {
        matches!(self, Self::Levels | Self::LevelDifference) || self.has_planes()
    }
}

/// Calls a function of `stream` with the model that `method` names.
macro_rules! call_with_model {
    ($method:expr, $function:ident($($argument:expr),*)) => {
        match $method {
            Method::TrailingZeros => stream::$function::<TrailingZeros>($($argument),*),
            Method::BaseUlp => stream::$function::<BaseUlp>($($argument),*),
            Method::F32Difference => stream::$function::<IntegerDifference<0>>($($argument),*),
            Method::Bf16Difference => stream::$function::<IntegerDifference<16>>($($argument),*),
            _ => unreachable!("method {:?} is not a model", $method),
        }
    };
}

pub struct Header {
    pub method: Method,
    parameter_count: usize,
    checksum: u32,
}

/// Returns the header and the body.
pub fn parse_header(encoded: &[u8]) -> Result<(Header, &[u8]), CodecError> {
    let (header, body) =
        encoded.split_first_chunk::<HEADER_BYTES>().ok_or(CodecError::Truncated { section: "header" })?;
    let [version, method, fields @ ..] = *header;
    if version != FORMAT_VERSION {
        return Err(CodecError::UnsupportedVersion(version));
    }
    let method =
        Method::ALL.into_iter().find(|known| *known as u8 == method).ok_or(CodecError::UnknownMethod(method))?;
    let [parameter_count, checksum]: [u32; 2] = bytemuck::cast(fields);
    Ok((Header { method, parameter_count: parameter_count as usize, checksum }, body))
}

/// Returns a header in a buffer with the capacity of a raw frame.
fn create_header(method: Method, values: &[f32], checksum: u32) -> Vec<u8> {
    let parameter_count = u32::try_from(values.len()).expect("a stripe has fewer than 2^32 parameters");
    let mut frame = Vec::with_capacity(HEADER_BYTES + size_of_val(values));
    frame.extend([FORMAT_VERSION, method as u8]);
    frame.extend(parameter_count.to_le_bytes());
    frame.extend(checksum.to_le_bytes());
    frame
}

fn create_frame(method: Method, values: &[f32]) -> Vec<u8> {
    create_header(method, values, crc32fast::hash(cast_slice(values)))
}

/// Replaces the body by the raw `values` if it is incomplete or not shorter than they are.
fn finish_frame(mut frame: Vec<u8>, is_complete: bool, values: &[f32]) -> Vec<u8> {
    if !is_complete || frame.len() >= HEADER_BYTES + size_of_val(values) {
        frame.truncate(HEADER_BYTES);
        frame[1] = Method::Raw as u8;
        frame.extend_from_slice(cast_slice(values));
    }
    frame.shrink_to_fit();
    frame
}

/// Encodes with the candidate whose estimated size is the smallest, the first among equals. Without `base`, the
/// candidates that require one are skipped.
pub fn encode_smallest(
    instruction_set: InstructionSet,
    values: &[f32],
    base: Option<&[f32]>,
    candidates: &[Method],
) -> Vec<u8> {
    assert!(base.is_none_or(|base| base.len() == values.len()), "base and values differ in length");
    let (words, base_words) = (cast_slice(values), cast_slice(base.unwrap_or_default()));
    let smallest = candidates
        .iter()
        .filter(|method| base.is_some() || !method.requires_base())
        .map(|&method| (method, call_with_model!(method, sample_keys(instruction_set, words, base_words))))
        .min_by_key(|(_, histogram)| histogram.estimate_bit_count());
    let Some((method, histogram)) = smallest else {
        return finish_frame(create_frame(Method::Raw, values), false, values);
    };
    let mut frame = create_frame(method, values);
    let code = Code::build(&histogram);
    let is_complete = call_with_model!(method, encode_stream(instruction_set, words, base_words, &code, &mut frame));
    finish_frame(frame, is_complete, values)
}

/// Encodes the scales of [`lossy::quantize_blocks`], then its levels as f32 values.
pub fn encode_int8(instruction_set: InstructionSet, deltas: &[f32], exact_ranges: &[Range<usize>]) -> Vec<u8> {
    let (scales, levels) = lossy::quantize_blocks(deltas, exact_ranges);
    let mut values = levels.clone();
    lossy::scale_blocks(&mut values, &scales);
    let mut frame = create_frame(Method::Int8, &values);
    frame.extend(scales.as_flattened());
    let words = cast_slice(&levels);
    let code = Code::build(&stream::sample_keys::<TrailingZeros>(instruction_set, words, &[]));
    let is_complete = stream::encode_stream::<TrailingZeros>(instruction_set, words, &[], &code, &mut frame);
    finish_frame(frame, is_complete, &values)
}

/// Encodes `levels`, which are differences if there is a `base`, and the `values` outside their blocks. Returns `None` if
/// there is no block, or if the result is not shorter than the raw values.
pub fn encode_levels(
    instruction_set: InstructionSet,
    levels: &Levels,
    values: &[f32],
    base: Option<&[f32]>,
    feature_level: FeatureLevel,
) -> Option<Vec<u8>> {
    if levels.blocks.is_empty() {
        return None;
    }
    let has_planes = feature_level >= Method::Planes.get_required_level()
        && planes::is_suitable(instruction_set, cast_slice(&levels.words));
    let method = match (has_planes, base) {
        (false, None) => Method::Levels,
        (false, Some(_)) => Method::LevelDifference,
        (true, None) => Method::Planes,
        (true, Some(_)) => Method::PlaneDifference,
    };
    let mut frame = create_header(method, values, 0);
    levels::encode_blocks(instruction_set, &levels.blocks, values, base, &mut frame);
    if has_planes {
        planes::encode_stream(instruction_set, levels.iterate_stored_levels(), &mut frame);
    }
    let is_complete = has_planes || levels::encode_huffman_levels(instruction_set, &levels.words, &mut frame);
    (is_complete && frame.len() < HEADER_BYTES + size_of_val(values)).then(|| {
        let checksum = compute_byte_checksum(&frame).to_le_bytes();
        [&frame[..CHECKSUM_OFFSET], &checksum, &frame[HEADER_BYTES..]].concat()
    })
}

/// Covers every byte of `frame` except its checksum field.
fn compute_byte_checksum(frame: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&frame[..CHECKSUM_OFFSET]);
    hasher.update(&frame[HEADER_BYTES..]);
    hasher.finalize()
}

fn compare_checksums(actual: u32, expected: u32) -> Result<(), CodecError> {
    if actual == expected { Ok(()) } else { Err(CodecError::ChecksumMismatch { actual, expected }) }
}

/// Like [`parse_header`], and checks the parameter count.
fn parse_stripe_header(encoded: &[u8], expected: usize) -> Result<(Header, &[u8]), CodecError> {
    match parse_header(encoded)? {
        (Header { parameter_count: actual, .. }, _) if actual != expected => {
            Err(CodecError::ParameterCountMismatch { actual, expected })
        }
        parts => Ok(parts),
    }
}

/// Returns `None` if the method has no levels, or requires a base.
pub fn parse_levels(
    instruction_set: InstructionSet,
    encoded: &[u8],
    parameter_count: usize,
) -> Result<Option<LevelFrame<'_>>, CodecError> {
    let (Header { method, checksum, .. }, body) = parse_stripe_header(encoded, parameter_count)?;
    if !method.has_levels() || method.requires_base() {
        return Ok(None);
    }
    compare_checksums(compute_byte_checksum(encoded), checksum)?;
    LevelFrame::parse(instruction_set, method, body, None, parameter_count).map(Some)
}

pub fn decode_frame(
    instruction_set: InstructionSet,
    encoded: &[u8],
    base: Option<&[f32]>,
    output: &mut [f32],
) -> Result<(), CodecError> {
    let (Header { method, parameter_count, checksum }, body) = parse_stripe_header(encoded, output.len())?;
    let base_words = match base {
        _ if !method.requires_base() => &[],
        Some(base) if base.len() == parameter_count => cast_slice(base),
        Some(base) => return Err(CodecError::BaseLengthMismatch { actual: base.len(), expected: parameter_count }),
        None => return Err(CodecError::MissingBase),
    };
    match method {
        Method::Raw if body.len() == size_of_val(output) => cast_slice_mut(output).copy_from_slice(body),
        Method::Raw => return Err(CodecError::RawLengthMismatch { actual: body.len(), expected: size_of_val(output) }),
        _ if method.has_levels() => {
            compare_checksums(compute_byte_checksum(encoded), checksum)?;
            let base = base.filter(|_| method.requires_base());
            return LevelFrame::parse(instruction_set, method, body, base, parameter_count)?
                .decode_values(base, output);
        }
        Method::Int8 => {
            let scale_bytes = size_of::<lossy::Scale>() * parameter_count.div_ceil(lossy::BLOCK_LENGTH);
            let (scales, body) =
                body.split_at_checked(scale_bytes).ok_or(CodecError::Truncated { section: "scales" })?;
            stream::decode_stream::<TrailingZeros>(instruction_set, body, &[], cast_slice_mut(output))?;
            lossy::scale_blocks(output, scales.as_chunks().0);
        }
        _ => call_with_model!(method, decode_stream(instruction_set, body, base_words, cast_slice_mut(output)))?,
    }
    compare_checksums(crc32fast::hash(cast_slice(output)), checksum)
}

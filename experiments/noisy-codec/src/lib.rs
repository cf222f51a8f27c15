//! The product's rounding as C functions, for experiments/private_training/rounding.py.

use std::slice::{from_raw_parts, from_raw_parts_mut};

use moefed_codec::{DeltaOptions, InstructionSet, WeightQuantizer};
use moefed_protocol::layout::Slice;
use moefed_protocol::{Encoding, FeatureLevel};

/// Replaces `deltas` by what a node would merge, and returns the chunk's length. A `deviation` of 0 declares no noise.
///
/// # Safety
/// `ends` has the end of each of an expert's four tensors, and `deltas` has `ends[3]` values.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn round_deltas(deltas: *mut f32, ends: &[usize; 4], deviation: f32) -> usize {
    let deltas = unsafe { from_raw_parts_mut(deltas, ends[3]) };
    let create_slice = |(start, end)| Slice {
        tensor_index: 0,
        tensor_offset: 0,
        stripe_range: start..end,
        router_row: None,
        statistic: None,
    };
    let slices = Vec::from_iter([0].into_iter().chain(*ends).zip(*ends).map(create_slice));
    let options = DeltaOptions { noise_deviation: Some(deviation), ..Encoding::Quantized.into() };
    let encoded = moefed_codec::encode_slices(deltas, None, &slices, options);
    moefed_codec::decode_delta(&encoded, None, deltas).unwrap();
    encoded.len()
}

/// Replaces `copy` by the rounded copy of `weights`, and returns the length of their difference.
///
/// # Safety
/// As for [`round_deltas`], with the same length for the three arrays. The second and fourth tensor are biases.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn round_copy(
    copy: *mut f32,
    weights: *const f32,
    previous: *const f32,
    ends: &[usize; 4],
    is_noisy: bool,
) -> usize {
    let copy = unsafe { from_raw_parts_mut(copy, ends[3]) };
    let [weights, previous] = [weights, previous].map(|values| unsafe { from_raw_parts(values, ends[3]) });
    let quantizer = WeightQuantizer {
        instruction_set: InstructionSet::detect(),
        tensor_ranges: vec![0..ends[0], ends[1]..ends[2]],
    };
    let precision = match is_noisy {
        true => quantizer.select_noisy_precision(weights, previous),
        false => quantizer.select_precision(weights, Some(previous)),
    };
    let (_, encoded) = quantizer.encode_weights(weights, precision, Some(copy), FeatureLevel::LATEST);
    moefed_codec::decode_weights(&encoded, Some(&copy.to_vec()), copy).unwrap();
    assert!(copy == quantizer.round_weights(weights, precision));
    encoded.len()
}

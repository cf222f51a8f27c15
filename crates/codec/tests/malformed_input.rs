//! A decoder gives an error that names the cause, or the original values. It never panics.

mod synthetic;

use moefed_codec::{
    CodecError, DeltaOptions, InstructionSet, WeightQuantizer, decode_delta, encode_delta, encode_weights,
    requires_base,
};
use moefed_fuzzing::run_mutants;
use moefed_protocol::api::Precision;
use moefed_protocol::{Encoding, FeatureLevel};
use rand::{Rng, SeedableRng, rngs::StdRng};
use synthetic::{STRIPE_LENGTH, Training, copy_as_bf16, generate_training};

const LENGTH: usize = 1500;

/// Returns an encoding and its base for each method, in the order of the methods' numbers.
fn encode_with_each_method(length: usize) -> Vec<(Vec<u8>, Vec<f32>)> {
    let Training { base, trained, deltas } = generate_training(0, length);
    let bf16_base = copy_as_bf16(&base);
    let quantizer =
        WeightQuantizer { instruction_set: InstructionSet::detect(), tensor_ranges: vec![0..20, 100..length] };
    let noisy_options = DeltaOptions { noise_deviation: Some(4e-4), ..Encoding::Quantized.into() };
    let cases = vec![
        (encode_delta(&deltas, None, Encoding::Raw), base.clone()),
        (encode_delta(&deltas, None, Encoding::Lossless), base.clone()),
        (encode_delta(&deltas, Some(&base), Encoding::Lossless), base.clone()),
        (encode_weights(&trained, Some(&base)), base.clone()),
        (encode_weights(&copy_as_bf16(&trained), Some(&bf16_base)), bf16_base),
        (encode_delta(&deltas, None, Encoding::Int8), base.clone()),
        (encode_delta(&deltas, None, Encoding::Quantized), base.clone()),
        (quantizer.encode_weights(&trained, Precision(6), Some(&base), FeatureLevel::V4).1, base.clone()),
        (encode_delta(&deltas, None, noisy_options), base.clone()),
        (quantizer.encode_weights(&trained, Precision(3), Some(&base), FeatureLevel::V5).1, base),
    ];
    assert!(cases.iter().map(|(encoded, _)| encoded[1]).eq(0..10));
    cases
}

/// Returns the decoded bits, after checking that all instruction sets agree, on errors too.
fn decode_on_each_instruction_set(encoded: &[u8], base: &[f32]) -> Result<Vec<u32>, CodecError> {
    let mut results = InstructionSet::iterate_supported().map(|instruction_set| {
        let mut output = vec![0.0; base.len()];
        instruction_set.decode(encoded, Some(base), &mut output)?;
        Ok(output.into_iter().map(f32::to_bits).collect())
    });
    let first = results.next().unwrap();
    results.for_each(|other| assert_eq!(other, first));
    first
}

#[test]
fn every_truncation_and_extension_is_refused() {
    for (encoded, base) in encode_with_each_method(LENGTH) {
        for length in (0..encoded.len() + 300).filter(|length| *length != encoded.len()) {
            let mut resized = encoded.clone();
            resized.resize(length, 0);
            assert!(decode_on_each_instruction_set(&resized, &base).is_err(), "method {}, length {length}", encoded[1]);
        }
    }
}

#[test]
fn seeded_mutations_give_an_error_or_the_original_values() {
    // The lengths lie on both sides of a multiple of the vector width.
    let cases: Vec<_> = [1023, 1024, LENGTH].into_iter().flat_map(encode_with_each_method).collect();
    let decode_case = |(encoded, base): &(Vec<u8>, Vec<f32>)| decode_on_each_instruction_set(encoded, base).unwrap();
    let expected_values: Vec<_> = cases.iter().map(decode_case).collect();
    run_mutants(80_000, |mutator| {
        let index = mutator.choose_index(cases.len());
        let (encoded, base) = &cases[index];
        let mut mutant = mutator.mutate_bytes(encoded);
        if let Some(method) = mutant.get_mut(1).filter(|_| mutator.choose_index(7) == 0) {
            *method = mutator.choose_index(11) as u8;
        }
        let decoded = decode_on_each_instruction_set(&mutant, base);
        decoded.map(|values| assert!(values == expected_values[index], "method {}", encoded[1])).is_ok()
    });
}

#[test]
fn any_key_in_a_valid_code_table_is_refused_without_a_panic() {
    let mut random = StdRng::seed_from_u64(2);
    let base: Vec<f32> = (0..128).map(|_| f32::from_bits(random.random())).collect();
    for method in 1..=4 {
        for key in 0..8176u32 {
            let mut encoded = vec![1, method, 128, 0, 0, 0, 0, 0, 0, 0];
            // `key` and the escape key, 8191, each get a code of one bit.
            for gap in [key, 8190 - key] {
                encoded.extend(std::iter::repeat_n(0, gap as usize / 16).chain([(gap as u8) << 4 | 1]));
            }
            encoded.extend((0..4 * 300).map(|_| random.random::<u8>()));
            assert_eq!(decode_on_each_instruction_set(&encoded, &base), Err(CodecError::InvalidStream));
        }
    }
}

#[test]
fn errors_name_their_cause() {
    let Training { base, trained, deltas } = generate_training(3, STRIPE_LENGTH);
    let encoded = encode_delta(&deltas, Some(&base), Encoding::Lossless);
    let get_error = |encoded: &[u8], base, length| decode_delta(encoded, base, &mut vec![0.0; length]).unwrap_err();
    let get_error_with_byte = |index: usize, byte| {
        let mut changed = encoded.clone();
        changed[index] = byte;
        get_error(&changed, Some(&base), STRIPE_LENGTH)
    };
    assert_eq!(get_error(&[], None, 1), CodecError::Truncated { section: "header" });
    assert!(!requires_base(&[]));
    assert_eq!(get_error_with_byte(0, 2), CodecError::UnsupportedVersion(2));
    assert_eq!(get_error_with_byte(1, 10), CodecError::UnknownMethod(10));
    assert!(matches!(get_error_with_byte(6, !encoded[6]), CodecError::ChecksumMismatch { .. }));
    assert_eq!(get_error_with_byte(10, 0x0f), CodecError::InvalidCodeTable);
    assert_eq!(get_error(&encoded, None, 7), CodecError::ParameterCountMismatch { actual: STRIPE_LENGTH, expected: 7 });
    assert_eq!(get_error(&encoded, None, STRIPE_LENGTH), CodecError::MissingBase);
    assert_eq!(
        get_error(&encoded, Some(&base[..9]), STRIPE_LENGTH),
        CodecError::BaseLengthMismatch { actual: 9, expected: STRIPE_LENGTH }
    );
    assert_eq!(get_error(&encoded, Some(&trained), STRIPE_LENGTH), CodecError::InvalidStream);
}

#[test]
fn weight_diff_is_refused_if_one_held_bit_differs() {
    let Training { mut base, trained, .. } = generate_training(4, LENGTH);
    let encoded = encode_weights(&trained, Some(&base));
    base[100] = base[100].next_up();
    assert!(matches!(decode_on_each_instruction_set(&encoded, &base), Err(CodecError::ChecksumMismatch { .. })));
}

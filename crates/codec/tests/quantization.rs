//! Quantized deltas and weights meet their sizes and error bounds, and their levels sum like their values.

#[path = "../../merge/tests/layouts/mod.rs"]
mod layouts;
mod synthetic;

use bytemuck::cast_slice;
use layouts::{create_layout, create_tokens};
use moefed_codec::{
    CodecError, DeltaOptions, InstructionSet, NOISY_DELTA_FRACTION, WeightQuantizer, check_method, encode_slices,
    parse_levels,
};
use moefed_fuzzing::run_mutants;
use moefed_merge::{DeltaLimits, Deltas, StripeSum, SumChange, combine_magnitudes, validate_chunk};
use moefed_protocol::api::Precision;
use moefed_protocol::tensor::Statistic;
use moefed_protocol::{Encoding, FeatureLevel, Hash, MergePolicy, ModelLayout, StripeIndex};
use synthetic::{STRIPE_LENGTH, Training, copy_as_bf16, generate_normal, generate_training};

const GATE_STRIPE: StripeIndex = StripeIndex(0);
const EXPERT_STRIPE: StripeIndex = StripeIndex(1);

/// Returns the result that all instruction sets agree on.
fn run_on_each_instruction_set<T: PartialEq>(run: impl Fn(InstructionSet) -> T) -> T {
    let mut results = InstructionSet::iterate_supported().map(run);
    let first = results.next().unwrap();
    assert!(results.all(|other| other == first));
    first
}

fn decode_values(encoded: &[u8], held: Option<&[f32]>, length: usize) -> Result<Vec<f32>, CodecError> {
    let words = run_on_each_instruction_set(|instruction_set| {
        let mut words = vec![u32::MAX; length];
        instruction_set.decode(encoded, held, bytemuck::cast_slice_mut(&mut words)).map(|()| words)
    });
    Ok(cast_slice(&words?).to_vec())
}

fn encode_deltas(deltas: &[f32]) -> Vec<u8> {
    run_on_each_instruction_set(|instruction_set| instruction_set.encode_delta(deltas, None, Encoding::Quantized))
}

/// Returns the copy and its encoding, after checking that one decodes to the other.
fn encode_copy(weights: &[f32], precision: Precision, held: Option<&[f32]>) -> (Vec<f32>, Vec<u8>) {
    let copy = create_quantizer(weights.len()).round_weights(weights, precision);
    let encoded = run_on_each_instruction_set(|instruction_set| {
        WeightQuantizer { instruction_set, ..create_quantizer(weights.len()) }
            .encode_weights(weights, precision, held, FeatureLevel::V4)
            .1
    });
    assert!(
        cast_slice::<_, u32>(&decode_values(&encoded, held, weights.len()).unwrap()) == cast_slice::<_, u32>(&copy)
    );
    (copy, encoded)
}

fn create_quantizer(length: usize) -> WeightQuantizer {
    WeightQuantizer { instruction_set: InstructionSet::detect(), tensor_ranges: Vec::from_iter(Some(0..length)) }
}

fn count_bits(encoded: &[u8]) -> f64 {
    8.0 * encoded.len() as f64 / STRIPE_LENGTH as f64
}

fn combine_values(left: &[f32], right: &[f32], combine: impl Fn(f32, f32) -> f32) -> Vec<f32> {
    left.iter().zip(right).map(|(left, right)| combine(*left, *right)).collect()
}

fn compute_dot(left: &[f32], right: &[f32]) -> f64 {
    left.iter().zip(right).map(|(left, right)| f64::from(*left) * f64::from(*right)).sum()
}

#[test]
fn deltas_of_any_distribution_keep_their_length_and_zeros_in_under_3_7_bits() {
    let Training { base, deltas: normal, .. } = generate_training(0, STRIPE_LENGTH);
    let mut cases = vec![
        ("normal".to_owned(), normal.clone()),
        ("product of normals".into(), combine_values(&normal, &base, |delta, weight| delta * weight)),
        ("log-normal scales".into(), combine_values(&normal, &base, |delta, weight| delta * (75.0 * weight).exp())),
        ("sparse".into(), combine_values(&normal, &base, |delta, weight| if weight > 0.04 { delta } else { 0.0 })),
        ("signs".into(), normal.iter().map(|delta| 1e-3f32.copysign(*delta)).collect()),
        ("signs and zeros".into(), normal.iter().map(|delta| (delta * 1e4).trunc().clamp(-1.0, 1.0) / 999.0).collect()),
    ];
    for (name, offset, scales) in [("weights", 0.0, [0.02, 0.1, 0.4, 1.0]), ("gains", 0.75, [4.0, 10.0, 17.0, 24.0])] {
        let held = copy_as_bf16(&Vec::from_iter(base.iter().map(|weight| weight + offset)));
        for scale in scales {
            let trained = copy_as_bf16(&combine_values(&held, &normal, |weight, delta| weight + scale * delta));
            cases.push((format!("bf16 {name} x {scale}"), combine_values(&trained, &held, |new, old| new - old)));
        }
    }
    for (name, deltas) in cases {
        let encoded = encode_deltas(&deltas);
        let decoded = decode_values(&encoded, None, STRIPE_LENGTH).unwrap();
        let errors = combine_values(&decoded, &deltas, |decoded, delta| decoded - delta);
        let [bias, squared_error] =
            [&deltas, &errors].map(|other| compute_dot(&errors, other) / compute_dot(&deltas, &deltas));
        let figures =
            format!("{name}: {:.3} bits, bias {bias:+.4}, error {:.3}", count_bits(&encoded), squared_error.sqrt());
        println!("{figures}");
        assert!(count_bits(&encoded) < 3.65 && bias.abs() < 0.004 && squared_error < 0.025, "{figures}");
        assert!(deltas.iter().zip(&decoded).all(|(delta, decoded)| *delta != 0.0 || *decoded == 0.0), "{name}");
    }
    assert!(encode_deltas(&vec![1e-13; STRIPE_LENGTH]).len() < 50);
}

fn encode_noisy_deltas(deltas: &[f32], deviation: f32, feature_level: FeatureLevel) -> Vec<u8> {
    let options = DeltaOptions { noise_deviation: Some(deviation), feature_level, ..Encoding::Quantized.into() };
    run_on_each_instruction_set(|instruction_set| instruction_set.encode_delta(deltas, None, options))
}

#[test]
fn noisy_deltas_take_at_most_1_7_bits_keep_their_signal_and_grow_by_a_tenth() {
    const LENGTH: usize = 1 << 19;
    let (noise, direction) = (generate_normal(0, LENGTH, 0.005), generate_normal(1, LENGTH, 0.005));
    for signal_ratio in [0.2, 1.0] {
        let deltas = combine_values(&noise, &direction, |noise, direction| noise + signal_ratio * direction);
        let encoded = encode_noisy_deltas(&deltas, 0.005, FeatureLevel::V4);
        assert!(encoded.len() as f64 <= NOISY_DELTA_FRACTION * 4.0 * LENGTH as f64, "{} bytes", encoded.len());
        let decoded = decode_values(&encoded, None, LENGTH).unwrap();
        let signal_gain = compute_dot(&decoded, &direction) / compute_dot(&deltas, &direction);
        let rms_ratio = (compute_dot(&decoded, &decoded) / compute_dot(&deltas, &deltas)).sqrt();
        assert!((signal_gain - 1.0).abs() < 0.01 && rms_ratio < 1.11, "gain {signal_gain}, RMS ratio {rms_ratio}");
    }
}

#[test]
fn deltas_far_above_their_declared_noise_are_rounded_like_those_without_noise() {
    let deltas = generate_normal(0, STRIPE_LENGTH, 0.005);
    for deviation in [0.0, 0.0005] {
        assert!(encode_noisy_deltas(&deltas, deviation, FeatureLevel::LATEST) == encode_deltas(&deltas));
    }
}

#[test]
fn encodings_have_the_recorded_bytes_and_require_feature_level_2() {
    let Training { base, trained, deltas } = generate_training(0, STRIPE_LENGTH);
    let (held, whole) = encode_copy(&base, Precision(9), None);
    let encodings = [encode_deltas(&deltas), whole, encode_copy(&trained, Precision(5), Some(&held)).1];
    for encoded in &encodings {
        assert_eq!(check_method(encoded, FeatureLevel::V1), Err(CodecError::UnknownMethod(encoded[1])));
    }
    assert_eq!(
        encodings.map(|encoded| format!("{:.12}", Hash::compute(&encoded))),
        ["329ad646933c", "89115c911b3f", "17569862dacf"]
    );
}

#[test]
fn every_length_round_trips() {
    for length in (0..70).chain([767, 768, 769, 831, 832, 8192, 8193, 70_001]) {
        let Training { base, trained, deltas } = generate_training(length as u64, length);
        let decoded = decode_values(&encode_deltas(&deltas), None, length).unwrap();
        assert!(decoded.iter().zip(&deltas).all(|(decoded, delta)| (decoded - delta).abs() < 2e-4), "length {length}");
        let (held, _) = encode_copy(&base, Precision(12), None);
        encode_copy(&trained, Precision(6), Some(&held));
    }
}

#[test]
fn routers_statistics_and_invalid_deltas_stay_exact_and_no_delta_is_rounded_up_to_the_limit() {
    let layout = create_layout(2, 40_000, 1 << 20);
    let (mut slices, length) =
        (layout.get_stripe(GATE_STRIPE).slices.clone(), layout.get_stripe(GATE_STRIPE).parameter_count);
    (slices[4].router_row, slices[4].statistic) = (None, Some(Statistic::Signed));
    let shared_range = slices[2].stripe_range.clone();
    let mut rounded_count = 0;
    let limits = (70..90).map(|hundredths| hundredths as f32 * 1e-5);
    for (limit, noise_deviation) in limits.flat_map(|limit| [(limit, None), (limit, Some(4e-4))]) {
        let mut deltas = generate_normal(0, length, 4e-4);
        deltas.iter_mut().for_each(|delta| *delta = delta.clamp(-limit.next_down(), limit.next_down()));
        (deltas[10], deltas[9000]) = (f32::NAN, limit);
        let encoded = encode_slices(
            &deltas,
            None,
            &slices,
            DeltaOptions { max_abs_delta: limit, noise_deviation, ..Encoding::Quantized.into() },
        );
        for (index, decoded) in decode_values(&encoded, None, length).unwrap().into_iter().enumerate() {
            let is_rounded = decoded.to_bits() != deltas[index].to_bits();
            assert!(
                !is_rounded || shared_range.contains(&index) && decoded.abs() < limit && deltas[index].abs() < limit
            );
            rounded_count += usize::from(is_rounded);
        }
    }
    assert!(rounded_count > 100_000);
}

#[test]
fn rounded_copy_follows_updates_of_any_size_in_about_two_bits_and_its_error_does_not_accumulate() {
    for deviation in [1e-7, 1e-5, 7e-5, 4e-4, 2e-3] {
        let (quantizer, mut weights) = (create_quantizer(STRIPE_LENGTH), generate_normal(0, STRIPE_LENGTH, 0.021));
        let (mut held, whole) = encode_copy(&weights, quantizer.select_precision(&weights, None), None);
        assert!(count_bits(&whole) < 12.0);
        for round in 1..8 {
            let next =
                combine_values(&weights, &generate_normal(round, STRIPE_LENGTH, deviation), |left, right| left + right);
            let precision = quantizer.select_precision(&next, Some(&weights));
            let (copy, encoded) = encode_copy(&next, precision, Some(&held));
            let max_step = (1.61 * deviation as f32).clamp(0.017 / 4096.0, 0.017 / 16.0);
            assert!(copy.iter().zip(&next).all(|(rounded, weight)| (rounded - weight).abs() <= max_step / 2.0));
            let max_bits = if round == 1 || deviation > 1e-3 { 3.6 } else { 2.7 };
            assert!(count_bits(&encoded) < max_bits, "{deviation}, round {round}: {} bits", count_bits(&encoded));
            (weights, held) = (next, copy);
        }
    }
}

#[test]
fn copy_keeps_routers_vectors_and_unroundable_tensors_exact() {
    let list_ranges = |width, stripe| WeightQuantizer::new(&create_layout(2, width, 1 << 20), stripe).tensor_ranges;
    assert_eq!([list_ranges(8192, GATE_STRIPE), list_ranges(8192, EXPERT_STRIPE)], [[], []]);
    assert_eq!([list_ranges(8193, GATE_STRIPE), list_ranges(8193, EXPERT_STRIPE)].concat(), [2..8195, 0..8193]);
    let weights = generate_normal(0, 2000, 0.02);
    for special_value in [f32::NAN, f32::NEG_INFINITY, f32::MAX, 1e9] {
        let special = [&[special_value], &weights[1..]].concat();
        assert!(encode_copy(&special, Precision(12), Some(&weights)).0[1..] == special[1..]);
        assert!(encode_copy(&weights, Precision(12), Some(&special)).0 != weights);
    }
    assert_eq!(encode_copy(&[1e-30; 100], Precision(4), None).0, [1e-30; 100]);
}

/// Returns whether `encoded` is a valid chunk.
fn compare_level_and_value_sums(layout: &ModelLayout, encoded: &[u8]) -> bool {
    let stripe = layout.get_stripe(GATE_STRIPE);
    let base = generate_normal(1, stripe.parameter_count, 1e-3);
    let Ok(values) = decode_values(encoded, Some(&base), base.len()) else {
        if let Ok(Some(frame)) = &parse_levels(encoded, base.len()) {
            let (mut sum, tokens) =
                (StripeSum::new(layout, GATE_STRIPE, MergePolicy::default()), create_tokens([(0, 7)]));
            sum.add(&tokens, &base);
            let expected = sum.compute_weights(&base);
            sum.apply_change(SumChange::Add, &(&tokens).into(), Deltas::Levels(frame), DeltaLimits::default())
                .unwrap_err();
            assert!(sum.compute_weights(&base) == expected, "a malformed stream changed the sum");
        }
        return false;
    };
    let frame = parse_levels(encoded, base.len()).unwrap();
    let levels = frame.as_ref().map_or(Deltas::from(&values), Deltas::Levels);
    let [actual, expected] = [levels, Deltas::from(&values)].map(|deltas| {
        let magnitude = validate_chunk(layout, GATE_STRIPE, deltas, DeltaLimits::default());
        let magnitude = combine_magnitudes(layout, &[(GATE_STRIPE, magnitude.map_err(|error| error.message)?)].into());
        let mut sum = StripeSum::new(layout, GATE_STRIPE, MergePolicy::default());
        // The second count widens the sums.
        let weights = [7, u32::MAX].map(|count| {
            sum.add(&create_tokens([(0, count), (1, count)]), deltas);
            sum.add(&create_tokens([(0, 3)]), deltas);
            sum.subtract(&create_tokens([(0, 3)]), &values);
            sum.compute_weights(&vec![0.0; base.len()])
        });
        Ok::<_, String>((magnitude, weights))
    });
    assert!(actual == expected);
    actual.is_ok()
}

#[test]
fn mutants_with_a_valid_checksum_are_refused_or_sum_like_their_values() {
    let create_case = |(width, has_statistic): (u64, bool)| {
        let layout = create_layout(2, width, 1 << 20);
        let (stripe, mut spec) = (layout.get_stripe(GATE_STRIPE), layout.get_spec().clone());
        let deltas = generate_normal(0, stripe.parameter_count, 0.01);
        spec.statistics.extend(has_statistic.then(|| "gate.shared".into()));
        (ModelLayout::try_from(spec).unwrap(), encode_slices(&deltas, None, &stripe.slices, Encoding::Quantized.into()))
    };
    let mut cases = Vec::from([(20, false), (20, true), (900, false)].map(create_case));
    // Another client's block may span several tensors.
    cases.push((cases[0].0.clone(), encode_deltas(&generate_normal(0, 62, 0.01))));
    assert!(cases.iter().all(|(layout, encoded)| encoded[1] == 6 && compare_level_and_value_sums(layout, encoded)));
    run_mutants(20_000, |mutator| {
        let (layout, encoded) = &cases[mutator.choose_index(cases.len())];
        let (mut header, body) = (encoded[..6].to_vec(), mutator.mutate_bytes(&encoded[10..]));
        header[1] += mutator.choose_index(2) as u8;
        let checksum = crc32fast::hash(&[&header[..], &body].concat());
        compare_level_and_value_sums(layout, &[&header[..], &checksum.to_le_bytes(), &body].concat())
    });
}

//! Lossless encodings preserve every bit, lossy ones stay within their error bounds, and all meet their size targets.
//! Every case runs on each instruction set of this CPU.

mod synthetic;

use moefed_codec::{InstructionSet, get_max_encoded_bytes, requires_base, round_to_bf16};
use moefed_protocol::layout::Slice;
use moefed_protocol::tensor::Statistic;
use moefed_protocol::{Encoding, Hash};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use synthetic::{STRIPE_LENGTH, Training, copy_as_bf16, generate_normal, generate_training};

const SPECIAL_VALUES: [u32; 14] = [
    0,
    0x8000_0000,
    1,
    0x807f_ffff,
    0x0080_0000,
    0x3f80_0000,
    0x447f_ffff,
    0x4480_0000,
    0x7f7f_ffff,
    0x7f80_0000,
    0xff80_0000,
    0x7f80_0001,
    0x7fc0_0000,
    0xffff_ffff,
];

struct RoundTrip {
    encoded: Vec<u8>,
    decoded: Vec<f32>,
}

impl RoundTrip {
    fn get_bits_per_parameter(&self) -> f64 {
        8.0 * self.encoded.len() as f64 / self.decoded.len() as f64
    }
}

fn get_bits(values: &[f32]) -> &[u32] {
    bytemuck::cast_slice(values)
}

/// Checks that all instruction sets give the same bytes and the same decoded values.
fn run_round_trip(length: usize, base: Option<&[f32]>, encode: impl Fn(InstructionSet) -> Vec<u8>) -> RoundTrip {
    let mut results = InstructionSet::iterate_supported().map(|instruction_set| {
        let encoded = encode(instruction_set);
        assert!(encoded.len() <= get_max_encoded_bytes(length));
        let mut decoded = vec![f32::NAN; length];
        instruction_set.decode(&encoded, base.filter(|_| requires_base(&encoded)), &mut decoded).unwrap();
        RoundTrip { encoded, decoded }
    });
    let first = results.next().unwrap();
    for other in results {
        assert!(other.encoded == first.encoded && get_bits(&other.decoded) == get_bits(&first.decoded));
    }
    first
}

fn run_delta_round_trip(deltas: &[f32], base: Option<&[f32]>, encoding: Encoding) -> RoundTrip {
    run_round_trip(deltas.len(), base, |instruction_set| instruction_set.encode_delta(deltas, base, encoding))
}

fn check_lossless_delta(deltas: &[f32], base: Option<&[f32]>) -> RoundTrip {
    let result = run_delta_round_trip(deltas, base, Encoding::Lossless);
    assert!(get_bits(&result.decoded) == get_bits(deltas));
    result
}

fn check_weights(weights: &[f32], held: Option<&[f32]>) -> RoundTrip {
    let result = run_round_trip(weights.len(), held, |instruction_set| instruction_set.encode_weights(weights, held));
    assert!(get_bits(&result.decoded) == get_bits(weights));
    result
}

#[test]
fn synthetic_stripe_meets_the_size_targets() {
    let Training { base, trained, deltas } = generate_training(0, STRIPE_LENGTH);
    let (bf16_base, bf16_trained) = (copy_as_bf16(&base), copy_as_bf16(&trained));
    for (name, result, max_bits) in [
        ("delta", check_lossless_delta(&deltas, Some(&base)), 21.1),
        ("delta without a base", check_lossless_delta(&deltas, None), 22.4),
        ("bf16 delta", run_delta_round_trip(&deltas, Some(&base), Encoding::Bf16), 10.8),
        ("int8 delta", run_delta_round_trip(&deltas, Some(&base), Encoding::Int8), 8.2),
        ("weight diff", check_weights(&trained, Some(&base)), 21.3),
        ("whole weights", check_weights(&trained, None), 26.9),
        ("bf16 weight diff", check_weights(&bf16_trained, Some(&bf16_base)), 5.5),
        ("whole bf16 weights", check_weights(&bf16_trained, None), 10.8),
        ("zero deltas", check_lossless_delta(&vec![0.0; STRIPE_LENGTH], Some(&base)), 1.2),
    ] {
        assert!(result.get_bits_per_parameter() <= max_bits, "{name}: {} bits", result.get_bits_per_parameter());
    }
}

/// Stored chunks and spools outlive a release, and a submission's id covers its chunks' hashes. A change to what the
/// bytes mean needs a new format version.
#[test]
fn encodings_of_format_version_1_do_not_change() {
    let Training { base, trained, deltas } = generate_training(0, STRIPE_LENGTH);
    let results = [
        run_delta_round_trip(&deltas, None, Encoding::Raw),
        check_lossless_delta(&deltas, None),
        check_lossless_delta(&deltas, Some(&base)),
        check_weights(&trained, Some(&base)),
        check_weights(&copy_as_bf16(&trained), Some(&copy_as_bf16(&base))),
        run_delta_round_trip(&deltas, None, Encoding::Int8),
    ];
    let hashes = results.map(|result| format!("{:.12}", Hash::compute(&result.encoded)));
    assert_eq!(
        hashes,
        ["c1b9620dc70d", "75029e57cb36", "1068f083bfb2", "4e54c505093a", "6a35b7d4f784", "8c801fe6e18a"]
    );
}

#[test]
fn every_length_round_trips() {
    for length in (0..200).chain([1023, 1024, 1025, 4097, 28_671, 28_672, 1 << 20]) {
        let Training { base, trained, deltas } = generate_training(length as u64, length);
        check_lossless_delta(&deltas, Some(&base));
        check_lossless_delta(&deltas, None);
        check_weights(&trained, Some(&base));
        let raw = run_delta_round_trip(&deltas, Some(&base), Encoding::Raw);
        assert!(raw.encoded.ends_with(bytemuck::cast_slice(&deltas)) && raw.decoded == deltas);
        assert!(run_delta_round_trip(&deltas, None, Encoding::Bf16).decoded == copy_as_bf16(&deltas));
        check_int8_error(&deltas);
    }
}

#[test]
fn any_share_of_arbitrary_bit_patterns_round_trips() {
    let mut random = StdRng::seed_from_u64(1);
    for seed in 0..300 {
        let Training { mut base, mut trained, mut deltas } = generate_training(seed, random.random_range(1..40_000));
        if seed % 3 == 0 {
            (base, trained) = (copy_as_bf16(&base), copy_as_bf16(&trained));
        }
        for values in [&mut base, &mut trained, &mut deltas] {
            let share = *[0.0, 0.001, 0.05, 0.3, 1.0].choose(&mut random).unwrap();
            let special_share = *[0.0, 0.5, 1.0].choose(&mut random).unwrap();
            let mask = if seed % 3 == 0 { 0xffff_0000 } else { u32::MAX };
            for value in values {
                if random.random_bool(share) {
                    let special = *SPECIAL_VALUES.choose(&mut random).unwrap();
                    let bits = if random.random_bool(special_share) { special } else { random.random() };
                    *value = f32::from_bits(bits & mask);
                }
            }
        }
        check_lossless_delta(&deltas, Some(&base));
        check_lossless_delta(&deltas, None);
        check_weights(&trained, Some(&base));
    }
}

#[test]
fn values_that_the_sample_misses_round_trip() {
    // The code is built from every seventh group of 64 values, and those groups are all zero here.
    let Training { base, mut deltas, .. } = generate_training(2, STRIPE_LENGTH);
    deltas.chunks_mut(64).step_by(7).for_each(|group| group.fill(0.0));
    check_lossless_delta(&deltas, Some(&base));
}

#[test]
fn base_is_required_only_if_it_reduces_the_size() {
    let Training { base, trained, deltas } = generate_training(3, STRIPE_LENGTH);
    assert!(requires_base(&check_lossless_delta(&deltas, Some(&base)).encoded));
    assert!(requires_base(&check_weights(&trained, Some(&base)).encoded));
    let scaled_deltas: Vec<f32> = deltas.iter().map(|delta| 0.9 * delta).collect();
    assert_eq!(
        check_lossless_delta(&scaled_deltas, Some(&base)).encoded,
        check_lossless_delta(&scaled_deltas, None).encoded
    );
    assert!(!requires_base(&check_weights(&trained, Some(&vec![0.0; STRIPE_LENGTH])).encoded));
}

fn check_int8_error(deltas: &[f32]) {
    let decoded = run_delta_round_trip(deltas, None, Encoding::Int8).decoded;
    for (block, decoded_block) in deltas.chunks(64).zip(decoded.chunks(64)) {
        let max_magnitude = block.iter().fold(0.0f32, |max, delta| max.max(delta.abs()));
        let tolerance = (max_magnitude / 251.0).max(256.0 * f32::MIN_POSITIVE);
        for (delta, decoded) in block.iter().zip(decoded_block) {
            assert!((delta - decoded).abs() <= tolerance, "{delta:e} was decoded as {decoded:e}");
        }
    }
}

#[test]
fn int8_error_is_within_half_a_level_at_every_magnitude() {
    for deviation in [0.0, 1e-42, 1e-36, 1e-20, 1e-4, 100.0] {
        check_int8_error(&generate_normal(4, 5000, deviation));
    }
}

#[test]
fn lossy_encodings_neither_hide_nor_create_an_invalid_delta() {
    for encoding in [Encoding::Bf16, Encoding::Int8] {
        for value in [1013.7, -1013.8, 1023.0, 1024f32.next_down(), 1024.0, f32::INFINITY, f32::NAN] {
            let mut deltas = generate_normal(5, 5000, 0.01);
            deltas[77] = value;
            let decoded = run_delta_round_trip(&deltas, None, encoding).decoded;
            assert_eq!(decoded[77].abs() < 1024.0, value.abs() < 1024.0, "{encoding:?} of {value}");
        }
    }
}

#[test]
fn bf16_rounding_is_to_nearest_even() {
    for (bits, expected) in [
        (0x3f80_7fff, 0x3f80_0000),
        (0x3f80_8000, 0x3f80_0000),
        (0x3f80_8001, 0x3f81_0000),
        (0xbf81_8000, 0xbf82_0000),
        (0x8000_0001, 0x8000_0000),
        (0x7f7f_ffff, 0x7f80_0000),
        (0x7f80_0001, 0x7fc0_0000),
        (0x7f81_0000, 0x7f81_0000),
        (0xffff_ffff, 0xffff_0000),
    ] {
        let mut values = [f32::from_bits(bits)];
        round_to_bf16(&mut values);
        assert_eq!(values[0].to_bits(), expected, "input {bits:08x}");
    }
}

#[test]
fn exact_ranges_keep_their_values_and_the_stripe_stays_small() {
    let Training { base, mut deltas, .. } = generate_training(0, STRIPE_LENGTH);
    let exact_ranges = [100..300, STRIPE_LENGTH - 5..STRIPE_LENGTH];
    let bounds = [0, 100, 300, STRIPE_LENGTH - 5, STRIPE_LENGTH];
    let create_slice = |pair: &[usize]| {
        let statistic = exact_ranges.contains(&(pair[0]..pair[1])).then_some(Statistic::Signed);
        Slice { tensor_index: 0, tensor_offset: 0, stripe_range: pair[0]..pair[1], router_row: None, statistic }
    };
    let slices: Vec<_> = bounds.windows(2).map(create_slice).collect();
    let encodings = [Encoding::Bf16, Encoding::Int8, Encoding::Quantized];
    let plain_lengths = encodings.map(|encoding| moefed_codec::encode_delta(&deltas, None, encoding).len());
    deltas[100] = 2034.567;
    for (encoding, plain_length) in encodings.into_iter().zip(plain_lengths) {
        let encoded = moefed_codec::encode_slices(&deltas, None, &slices, encoding.into());
        let mut decoded = vec![0.0; STRIPE_LENGTH];
        moefed_codec::decode_delta(&encoded, None, &mut decoded).unwrap();
        exact_ranges.iter().for_each(|range| assert_eq!(decoded[range.clone()], deltas[range.clone()]));
        assert!(encoded.len() < plain_length + 2000, "{encoding:?} takes {} bytes, not {plain_length}", encoded.len());
    }
    let trained: Vec<f32> = base.iter().zip(&deltas).map(|(base, delta)| base + delta).collect();
    let [plain_length, exact_length] = [&[][..], &exact_ranges].map(|ranges| {
        let [weights, held] = [&trained, &base].map(|values| moefed_codec::round_to_bf16_except(values, ranges));
        moefed_codec::encode_weights(&weights, Some(&held)).len()
    });
    assert!(exact_length < plain_length + 2000, "the download takes {exact_length} bytes, not {plain_length}");
}

//! Bit planes decode to the values of the Huffman methods, meet their sizes, and sum like their values in any batch.

#[path = "../../merge/tests/layouts/mod.rs"]
mod layouts;
#[expect(dead_code, reason = "the other tests use the rest")]
mod synthetic;

use bytemuck::cast_slice;
use layouts::{create_layout, create_tokens};
use moefed_codec::{CodecError, DeltaOptions, InstructionSet, WeightQuantizer, check_method, parse_levels};
use moefed_fuzzing::run_mutants;
use moefed_merge::{DeltaLimits, Deltas, StripeSum, SumChange, combine_magnitudes};
use moefed_protocol::api::Precision;
use moefed_protocol::{Encoding, FeatureLevel, Hash, MergePolicy, StripeIndex};
use rand::{Rng, SeedableRng, rngs::StdRng};
use synthetic::{STRIPE_LENGTH, generate_normal};

const DEVIATION: f64 = 0.005;
const EXPERT_STRIPE: StripeIndex = StripeIndex(1);

fn run_on_each_instruction_set<T: PartialEq>(run: impl Fn(InstructionSet) -> T) -> T {
    let results = Vec::from_iter(InstructionSet::iterate_supported().map(run));
    assert!(results.iter().all(|result| *result == results[0]));
    results.into_iter().next().unwrap()
}

fn decode_values(encoded: &[u8], held: Option<&[f32]>, length: usize) -> Result<Vec<f32>, CodecError> {
    run_on_each_instruction_set(|instruction_set| {
        let mut words = vec![u32::MAX; length];
        instruction_set.decode(encoded, held, bytemuck::cast_slice_mut(&mut words)).map(|()| words)
    })
    .map(|words| cast_slice(&words).to_vec())
}

fn encode_noise(seed: u64, length: usize, feature_level: FeatureLevel) -> Vec<u8> {
    let deltas = generate_normal(seed, length, DEVIATION);
    let options = DeltaOptions { noise_deviation: Some(DEVIATION as f32), feature_level, ..Encoding::Quantized.into() };
    run_on_each_instruction_set(|instruction_set| instruction_set.encode_delta(&deltas, None, options))
}

fn create_quantizer(instruction_set: InstructionSet, length: usize) -> WeightQuantizer {
    WeightQuantizer { instruction_set, tensor_ranges: Vec::from_iter(Some(0..length)) }
}

/// Returns the copy and its encoding, after checking that one decodes to the other.
fn encode_copy(
    weights: &[f32],
    precision: Precision,
    held: Option<&[f32]>,
    level: FeatureLevel,
) -> (Vec<f32>, Vec<u8>) {
    let (copy, encoded) = run_on_each_instruction_set(|instruction_set| {
        create_quantizer(instruction_set, weights.len()).encode_weights(weights, precision, held, level)
    });
    assert!(decode_values(&encoded, held, weights.len()).unwrap() == copy);
    (copy, encoded)
}

/// Returns a difference that stores exactly `levels`.
fn encode_levels(levels: &[i32]) -> Vec<u8> {
    let held = Vec::from_iter(levels.iter().map(|level| (1 - level) as f32));
    encode_copy(&vec![1.0; levels.len()], Precision(0), Some(&held), FeatureLevel::V5).1
}

fn count_bits(encoded: &[u8]) -> f64 {
    8.0 * encoded.len() as f64 / STRIPE_LENGTH as f64
}

#[test]
fn encodings_have_the_recorded_bytes_and_require_feature_level_5() {
    let levels = Vec::from_iter(generate_normal(0, 20_000, 0.5).into_iter().map(|value| value.powi(3) as i32));
    let encodings = [encode_noise(0, STRIPE_LENGTH, FeatureLevel::V5), encode_levels(&levels)];
    for (encoded, method) in encodings.iter().zip([8, 9]) {
        assert_eq!(check_method(encoded, FeatureLevel::V4), Err(CodecError::UnknownMethod(method)));
        assert_eq!(check_method(encoded, FeatureLevel::V5), Ok(()));
    }
    assert_eq!(encodings.map(|encoded| format!("{:.12}", Hash::compute(&encoded))), ["9956c1e93b14", "145aab864dbc"]);
}

#[test]
fn noisy_deltas_take_under_1_56_bits_and_decode_to_the_same_values_at_each_feature_level() {
    for length in (16..200).chain([8191, 8192, 8193, 16_385, STRIPE_LENGTH]) {
        let [huffman, planes] = [FeatureLevel::V4, FeatureLevel::V5].map(|level| encode_noise(1, length, level));
        assert_eq!([huffman[1], planes[1]], [6, 8]);
        assert!(decode_values(&planes, None, length).unwrap() == decode_values(&huffman, None, length).unwrap());
        assert!(planes.len() < huffman.len() && (length != STRIPE_LENGTH || count_bits(&planes) < 1.56));
    }
}

#[test]
fn levels_of_any_density_and_length_round_trip_and_large_ones_select_the_huffman_code() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..1000 {
        let (length, density) = (random.random_range(100..20_000), 0.6 * random.random::<f64>().powi(6));
        let mut levels = Vec::from_iter((0..length).map(|_| i32::from(random.random_bool(density))));
        levels.iter_mut().for_each(|level| *level *= [1, -1][random.random_range(0..2)]);
        levels[random.random_range(0..length)] = random.random_range(-3..=3);
        let large_level = random.random_range(-130..=130);
        levels[random.random_range(0..length)] = large_level;
        let is_small = levels.iter().map(|level| level.abs()).sum::<i32>() <= (0.7 * length as f64) as i32;
        assert_eq!(encode_levels(&levels)[1], if is_small && large_level.abs() < 128 { 9 } else { 7 });
    }
    // The longest codes fill one tile.
    assert_eq!(encode_levels(&[vec![-127; 8192], vec![0; 190 * 8192]].concat())[1], 9);
    assert!(encode_levels(&[0; STRIPE_LENGTH]).len() < 50);
}

#[test]
fn copy_follows_noisy_updates_of_any_size_in_1_4_bits_and_its_error_does_not_accumulate() {
    let quantizer = create_quantizer(InstructionSet::detect(), STRIPE_LENGTH);
    for deviation in [1e-5, 3e-4, 0.002, 0.004, 0.005, 0.006, 0.014, 0.5] {
        let (mut weights, mut held, mut bit_counts) = (generate_normal(0, STRIPE_LENGTH, 0.02), None, Vec::new());
        for round in 1..=8 {
            // The sites that train an expert change, and so does its noise.
            let deviation = deviation * [1.0, 1.1, 0.9][round % 3];
            let update = generate_normal(round as u64, STRIPE_LENGTH, deviation);
            let next = Vec::from_iter(weights.iter().zip(update).map(|(weight, update)| weight + update));
            let precision = quantizer.select_noisy_precision(&next, &weights);
            let (copy, encoded) = encode_copy(&next, precision, held.as_deref(), FeatureLevel::V5);
            let (old_copy, old_encoded) = encode_copy(&next, precision, held.as_deref(), FeatureLevel::V4);
            assert!(old_copy == copy && check_method(&old_encoded, FeatureLevel::V2).is_ok());
            assert!(
                copy.iter().zip(&next).all(|(rounded, weight)| f64::from(rounded - weight).abs() < 2.42 * deviation)
            );
            bit_counts.push(count_bits(&encoded));
            (weights, held) = (next, Some(copy));
        }
        let mean_bit_count = bit_counts[1..].iter().sum::<f64>() / 7.0;
        println!("{deviation}: whole {:.2} bits, difference {mean_bit_count:.2}", bit_counts[0]);
        assert!(mean_bit_count < 1.4 && (deviation < 0.004 || bit_counts[0] < 3.0), "{deviation}: {bit_counts:?}");
    }
}

/// A sum of chunks, and the sum of their decoded values.
struct SumPair([StripeSum; 2]);

impl SumPair {
    fn new(length: usize) -> Self {
        let layout = create_layout(1, length as u64, 1 << 20);
        Self([(); 2].map(|()| StripeSum::new(&layout, EXPERT_STRIPE, MergePolicy::default())))
    }

    /// Returns whether the chunk is valid, after checking that both sums agree.
    fn apply_change(&mut self, change: SumChange, encoded: &[u8], length: usize, token_count: u32) -> bool {
        let Ok(Some(frame)) = parse_levels(encoded, length) else { return false };
        let (weights, limits) = ((&create_tokens([(0, token_count)])).into(), DeltaLimits::default());
        let magnitude = self.0[0].apply_change(change, &weights, Deltas::Levels(&frame), limits).ok();
        let values = decode_values(encoded, None, length).ok();
        let expected =
            values.and_then(|values| self.0[1].apply_change(change, &weights, (&values).into(), limits).ok());
        let layout = create_layout(1, length as u64, 1 << 20);
        let [magnitude, expected] =
            [magnitude, expected].map(|it| Some(combine_magnitudes(&layout, &[(EXPERT_STRIPE, it?)].into())));
        assert_eq!(magnitude, expected);
        let [actual, expected] = self.0.each_ref().map(|sum| sum.compute_weights(&vec![0.0; length]));
        assert!(actual == expected);
        magnitude.is_some()
    }
}

#[test]
fn deferred_chunks_sum_like_their_values_through_subtractions_and_carries() {
    const LENGTH: usize = 9000;
    let chunks = Vec::from_iter((0..5).map(|seed| encode_noise(seed, LENGTH, FeatureLevel::V5)));
    let mut random = StdRng::seed_from_u64(0);
    for max_token_count in [100, 1 << 26, 1 << 28, u32::MAX].repeat(5) {
        let (mut sums, mut added) = (SumPair::new(LENGTH), Vec::<(&[u8], u32)>::new());
        for _ in 0..60 {
            match random.random_range(0..20) {
                0 if !added.is_empty() => {
                    let (chunk, token_count) = added.swap_remove(random.random_range(0..added.len()));
                    assert!(sums.apply_change(SumChange::Subtract, chunk, LENGTH, token_count));
                }
                1 => {
                    let mut subset = SumPair::new(LENGTH);
                    for (chunk, token_count) in added.split_off(random.random_range(0..=added.len())) {
                        assert!(subset.apply_change(SumChange::Add, chunk, LENGTH, token_count));
                    }
                    sums.0.iter_mut().zip(&subset.0).for_each(|(sum, subset)| sum.subtract_subset(subset));
                }
                _ => {
                    let (chunk, token_count) =
                        (&chunks[random.random_range(0..5)], random.random_range(1..=max_token_count));
                    assert!(sums.apply_change(SumChange::Add, chunk, LENGTH, token_count));
                    added.push((chunk, token_count));
                }
            }
        }
    }
}

#[test]
fn deferred_chunks_count_as_memory_until_the_eighth_is_added() {
    let (mut sums, chunk) = (SumPair::new(STRIPE_LENGTH), encode_noise(0, STRIPE_LENGTH, FeatureLevel::V5));
    for expected_count in (1..8).chain(0..3) {
        assert!(sums.apply_change(SumChange::Add, &chunk, STRIPE_LENGTH, 1));
        assert_eq!((sums.0[0].get_memory_bytes() - 8 * STRIPE_LENGTH) / chunk.len(), expected_count);
    }
    sums.0[0].add_deferred_chunks();
    assert_eq!(sums.0[0].get_memory_bytes(), 8 * STRIPE_LENGTH);
}

#[test]
fn mutants_with_a_valid_checksum_are_refused_or_sum_like_their_values() {
    let heavy_tails = Vec::from_iter(generate_normal(0, 700, 0.6).into_iter().map(|value| value.powi(5) as i32));
    let cases = [20, 130, 8300].map(|length| (length, encode_noise(0, length, FeatureLevel::V5)));
    let cases = [&cases[..], &[(700, encode_levels(&heavy_tails))]].concat();
    assert!(cases.iter().all(|(_, encoded)| encoded[1] >= 8));
    run_mutants(20_000, |mutator| {
        let (length, encoded) = &cases[mutator.choose_index(cases.len())];
        let (header, body) = ([&[1, 8], &encoded[2..6]].concat(), mutator.mutate_bytes(&encoded[10..]));
        let checksum = crc32fast::hash(&[&header[..], &body].concat()).to_le_bytes();
        SumPair::new(*length).apply_change(SumChange::Add, &[&header[..], &checksum, &body].concat(), *length, 7)
    });
}

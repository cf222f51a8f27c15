//! Throughput in bytes of f32 on one core.

#[path = "../../merge/tests/layouts/mod.rs"]
mod layouts;
#[path = "../tests/synthetic/mod.rs"]
mod synthetic;

use std::time::Duration;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use moefed_codec::{InstructionSet, WeightQuantizer, encode_delta};
use moefed_merge::{DeltaLimits, Deltas, StripeSum, SumChange};
use moefed_protocol::api::Precision;
use moefed_protocol::{Encoding, FeatureLevel, MergePolicy};
use synthetic::{STRIPE_LENGTH, Training, copy_as_bf16, generate_training};

/// A replica's work for one chunk: decode, validate and add. The chunk, the base and the sum are out of cache.
fn measure_ingest(criterion: &mut Criterion) {
    const LENGTH: usize = 8 * STRIPE_LENGTH;
    const STRIPE_COUNT: usize = 64;
    let Training { base, deltas, .. } = generate_training(0, LENGTH);
    let layout = layouts::create_layout(1, LENGTH as u64, 4 << 20);
    let stripe = layout.iterate_stripes().last().unwrap();
    let mut output = vec![0.0; LENGTH];
    let mut indexes = (0..STRIPE_COUNT).cycle();
    let mut group = criterion.benchmark_group("ingest");
    group.throughput(Throughput::BytesDecimal(4 * LENGTH as u64));
    // Sums carry after about 4 million, 400 and 4 additions of these counts.
    let cases = [Encoding::Lossless, Encoding::Quantized]
        .map(|encoding| [1_000, 10_000_000, 1_000_000_000].map(|count| (encoding, count)));
    for (encoding, token_count) in cases.into_iter().flatten() {
        let tokens = layouts::create_tokens([(0, token_count)]);
        let mut sum = StripeSum::new(&layout, stripe, MergePolicy::default());
        (0..500).for_each(|_| sum.add(&tokens, &deltas));
        let mut stripes = vec![(encode_delta(&deltas, Some(&base), encoding), base.clone(), sum); STRIPE_COUNT];
        for set in InstructionSet::iterate_supported() {
            group.bench_function(format!("{encoding:?}/{token_count}_tokens/{}", set.get_name()), |bencher| {
                bencher.iter(|| {
                    let (encoded, base, sum) = &mut stripes[indexes.next().unwrap()];
                    let frame = set.parse_levels(encoded, LENGTH).unwrap();
                    if frame.is_none() {
                        set.decode(encoded, Some(base), &mut output).unwrap();
                    }
                    let deltas = frame.as_ref().map_or(Deltas::Values(&output), Deltas::Levels);
                    sum.apply_change(SumChange::Add, &(&tokens).into(), deltas, DeltaLimits::default()).unwrap()
                })
            });
        }
    }
}

fn encode_copy(instruction_set: InstructionSet, weights: &[f32], held: Option<&[f32]>) -> Vec<u8> {
    let quantizer = WeightQuantizer { instruction_set, tensor_ranges: Vec::from_iter(Some(0..weights.len())) };
    quantizer.encode_weights(weights, Precision(5), held, FeatureLevel::LATEST).1
}

/// Each encoding on 2 MB of stripes, which stay in the last-level cache. It also prints the bits per parameter.
fn measure_codec(criterion: &mut Criterion) {
    for length in [STRIPE_LENGTH / 5, STRIPE_LENGTH, 8 * STRIPE_LENGTH] {
        // Several stripes take turns, so that the branch predictor cannot memorize one.
        let stripes: Vec<Training> =
            (0..8 * STRIPE_LENGTH / length).map(|seed| generate_training(seed as u64, length)).collect();
        let bf16_stripes: Vec<Training> = stripes
            .iter()
            .map(|stripe| Training {
                base: copy_as_bf16(&stripe.base),
                trained: copy_as_bf16(&stripe.trained),
                deltas: vec![],
            })
            .collect();
        type Encoder = fn(InstructionSet, &Training) -> Vec<u8>;
        let cases: [(&str, &[Training], Encoder); 11] = [
            ("delta", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, Some(&stripe.base), Encoding::Lossless)),
            ("delta_no_base", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Lossless)),
            ("delta_bf16", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Bf16)),
            ("delta_int8", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Int8)),
            ("delta_quantized", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Quantized)),
            ("weights_quantized_diff", &stripes, |set, stripe| encode_copy(set, &stripe.trained, Some(&stripe.base))),
            ("weights_quantized_whole", &stripes, |set, stripe| encode_copy(set, &stripe.trained, None)),
            ("delta_raw", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Raw)),
            ("weights_diff", &stripes, |set, stripe| set.encode_weights(&stripe.trained, Some(&stripe.base))),
            ("weights_whole", &stripes, |set, stripe| set.encode_weights(&stripe.trained, None)),
            ("weights_bf16_diff", &bf16_stripes, |set, stripe| set.encode_weights(&stripe.trained, Some(&stripe.base))),
        ];
        for (name, stripes, encode_stripe) in cases {
            let mut group = criterion.benchmark_group(format!("{length}/{name}"));
            group.throughput(Throughput::BytesDecimal(4 * length as u64));
            let encodings: Vec<_> =
                stripes.iter().map(|stripe| encode_stripe(InstructionSet::detect(), stripe)).collect();
            println!("{length}/{name}: {:.3} bits per parameter", 8.0 * encodings[0].len() as f64 / length as f64);
            let mut output = vec![0.0; length];
            for set in InstructionSet::iterate_supported() {
                let mut inputs = stripes.iter().zip(&encodings).cycle();
                group.bench_function(format!("encode/{}", set.get_name()), |bencher| {
                    bencher.iter(|| encode_stripe(set, inputs.next().unwrap().0))
                });
                group.bench_function(format!("decode/{}", set.get_name()), |bencher| {
                    bencher.iter(|| {
                        let (stripe, encoded) = inputs.next().unwrap();
                        set.decode(encoded, Some(&stripe.base), &mut output).unwrap()
                    })
                });
            }
        }
    }
}

criterion_group! {
    name = benches;
    config = Criterion::default().warm_up_time(Duration::from_millis(100)).measurement_time(Duration::from_millis(400)).sample_size(20).nresamples(2000);
    targets = measure_ingest, measure_codec
}
criterion_main!(benches);

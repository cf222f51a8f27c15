//! Throughput in bytes of f32 on one core, for one stripe in cache. Each case also prints its bits per parameter.

#[path = "../tests/synthetic/mod.rs"]
mod synthetic;

use std::time::Duration;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use moefed_codec::InstructionSet;
use moefed_protocol::Encoding;
use synthetic::{STRIPE_LENGTH, Training, copy_as_bf16, generate_training};

fn measure_codec(criterion: &mut Criterion) {
    for length in [STRIPE_LENGTH, 8 * STRIPE_LENGTH] {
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
        let cases: [(&str, &[Training], Encoder); 8] = [
            ("delta", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, Some(&stripe.base), Encoding::Lossless)),
            ("delta_no_base", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Lossless)),
            ("delta_bf16", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Bf16)),
            ("delta_int8", &stripes, |set, stripe| set.encode_delta(&stripe.deltas, None, Encoding::Int8)),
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
    targets = measure_codec
}
criterion_main!(benches);

//! Throughput in bytes of f32 on one core. The sums are out of cache and the deltas are in cache, as on a node that
//! has just decoded a chunk.

#[path = "../tests/layouts/mod.rs"]
mod layouts;

use std::time::Duration;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use layouts::{create_layout, create_tokens};
use moefed_merge::{AuditSum, DeltaLimits, StripeSum, validate_chunk};
use moefed_protocol::{ExpertIndex, Group, MergePolicy};
use rand::{Rng, SeedableRng, rngs::StdRng};

const STRIPE_LENGTH: usize = 62_500;
const SUM_COUNT: usize = 1024;

fn measure_merge(criterion: &mut Criterion) {
    let layout = create_layout(1, STRIPE_LENGTH as u64, 1 << 20);
    let stripe = layout.iterate_group_stripes(Group::Expert(ExpertIndex(0))).next().unwrap();
    let mut random = StdRng::seed_from_u64(0);
    let deltas: Vec<f32> = (0..STRIPE_LENGTH).map(|_| random.random_range(-0.002..0.002)).collect();
    let mut group = criterion.benchmark_group("merge");
    group.throughput(Throughput::BytesDecimal(4 * STRIPE_LENGTH as u64));
    group.bench_function("validate_chunk", |bencher| {
        bencher.iter(|| validate_chunk(&layout, stripe, &deltas, DeltaLimits::default()))
    });
    for (width, count) in [("64_bit", 10_000), ("128_bit", u32::MAX)] {
        let tokens = create_tokens([(0, count)]);
        let mut sum = StripeSum::new(&layout, stripe, MergePolicy::default());
        sum.add(&tokens, &deltas);
        let mut sums = vec![sum; SUM_COUNT];
        let mut indexes = (0..SUM_COUNT).cycle();
        group.bench_function(format!("add/{width}"), |bencher| {
            bencher.iter(|| sums[indexes.next().unwrap()].add(&tokens, &deltas))
        });
        group.bench_function(format!("compute_weights/{width}"), |bencher| {
            bencher.iter(|| sums[indexes.next().unwrap()].compute_weights(&deltas))
        });
    }
    let (mut sum, tokens) = (AuditSum::new(&layout, stripe, MergePolicy::default()), create_tokens([(0, 10_000)]));
    group.bench_function("add/audit", |bencher| bencher.iter(|| sum.add(&tokens, &deltas)));
}

criterion_group! {
    name = benches;
    config = Criterion::default().warm_up_time(Duration::from_millis(200)).measurement_time(Duration::from_secs(1)).sample_size(20);
    targets = measure_merge
}
criterion_main!(benches);

//! Prints the bits and the thread's CPU time of each code, and of the product's calls, for stripes of 2 MiB.
#![allow(dead_code, reason = "the product's private modules are compiled in")]

mod candidates;
#[path = "../../../crates/codec/src/huffman.rs"]
mod huffman;
#[path = "../../../crates/merge/tests/layouts/mod.rs"]
mod layouts;
#[path = "../../../crates/codec/src/model.rs"]
mod model;
#[path = "../../../crates/codec/src/planes.rs"]
mod planes;
#[path = "../../../crates/codec/src/simd/mod.rs"]
mod simd;
#[path = "../../../crates/codec/src/stream.rs"]
mod stream;
#[path = "../../../crates/codec/tests/synthetic/mod.rs"]
mod synthetic;

use std::hint::black_box;

use bytemuck::{cast_slice, cast_slice_mut};
use candidates::*;
use model::SignedLevel;
use moefed_codec::{CodecError, DeltaOptions, WeightQuantizer};
use moefed_merge::{DeltaLimits, Deltas, StripeSum, SumChange};
use moefed_protocol::{Encoding, FeatureLevel, MergePolicy};
use simd::InstructionSet;
use synthetic::generate_normal;

const LENGTH: usize = 1 << 19;
const DEVIATION: f64 = 0.005;

fn get_cpu_microseconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Returns the median of five passes, in microseconds for each of the `count` calls of a pass.
fn time_calls<T>(count: usize, mut call: impl FnMut(usize) -> T) -> f64 {
    let mut times = [(); 5].map(|()| {
        let start = get_cpu_microseconds();
        (0..count).for_each(|index| drop(black_box(call(index))));
        (get_cpu_microseconds() - start) / count as f64
    });
    times.sort_by(f64::total_cmp);
    times[2]
}

fn compare_code<L: Copy + Default + PartialEq, E>(
    name: &str,
    levels: &[L],
    encode: impl Fn(InstructionSet, &[L]) -> E,
    decode: impl Fn(InstructionSet, &E, &mut [L]),
    count_bytes: impl Fn(&E) -> usize,
) {
    let encoded = encode(InstructionSet::detect(), levels);
    print!("| {name} | {:.3} |", 8.0 * count_bytes(&encoded) as f64 / LENGTH as f64);
    for set in InstructionSet::iterate_supported() {
        let mut output = vec![L::default(); LENGTH];
        let decoding_time = time_calls(20, |_| decode(set, &encoded, &mut output));
        assert!(output == levels, "{name}");
        print!(" {:.0} / {decoding_time:.0} |", time_calls(20, |_| encode(set, levels)));
    }
    println!();
}

fn compare_codes(name: &str, levels: &[i8]) {
    let shares = (-4..4).map(|level| levels.iter().filter(|other| **other == level).count() as f64 / LENGTH as f64);
    let entropy: f64 = shares.filter(|share| *share > 0.0).map(|share| -share * share.log2()).sum();
    println!("\n| {name}; entropy {entropy:.3} | Bits | Encode / decode on each instruction set, the fastest first |");
    let wide_levels = Vec::from_iter(levels.iter().map(|level| i32::from(*level)));
    let encode_huffman = |set, levels: &[i32]| {
        let (words, mut output) = (cast_slice(levels), Vec::with_capacity(4 * LENGTH));
        let code = huffman::Code::build(&stream::sample_keys::<SignedLevel>(set, words, &[]));
        assert!(stream::encode_stream::<SignedLevel>(set, words, &[], &code, &mut output));
        output
    };
    let decode_huffman = |set, bytes: &Vec<u8>, levels: &mut [i32]| {
        stream::decode_stream::<SignedLevel>(set, bytes, &[], cast_slice_mut(levels)).unwrap()
    };
    compare_code("Huffman", &wide_levels, encode_huffman, decode_huffman, Vec::len);
    compare_code(
        "Rice planes",
        levels,
        encode_unary::<false>,
        |set, it, output| decode_unary::<false>(set, it, output),
        Vec::len,
    );
    compare_code(
        "Bitmap, signs",
        levels,
        encode_unary::<true>,
        |set, it, output| decode_unary::<true>(set, it, output),
        Vec::len,
    );
    compare_code("Prefix code of 4", levels, encode_grouped_prefix, decode_grouped_prefix, GroupedCode::count_bytes);
    compare_code("rANS of 4", levels, encode_grouped_rans, decode_grouped_rans, GroupedCode::count_bytes);
    let encode_planes = |set, _: &[i8]| {
        let mut output = Vec::with_capacity(LENGTH);
        planes::encode_stream(set, [&wide_levels[..]].into_iter(), &mut output);
        output
    };
    let decode_planes = |set, bytes: &Vec<u8>, levels: &mut [i8]| {
        let mut cursor = planes::PlaneCursor::new(set, bytes, LENGTH);
        levels.chunks_mut(planes::TILE_LENGTH).for_each(|tile| drop(cursor.read_tile(tile.len(), Some(cast_slice_mut(tile)))));
    };
    compare_code("Folded planes", levels, encode_planes, decode_planes, Vec::len);
}

/// `measure` times the product's call on one instruction set.
fn print_row(name: &str, bytes: &[u8], mut measure: impl FnMut(moefed_codec::InstructionSet) -> f64) {
    print!("| {name} | {:.3} |", 8.0 * bytes.len() as f64 / LENGTH as f64);
    moefed_codec::InstructionSet::iterate_supported().for_each(|set| print!(" {:.0} |", measure(set)));
    println!();
}

fn time_uploads(name: &str, options: DeltaOptions) {
    // The sums take 256 MiB, which exceeds the last-level cache.
    const STRIPE_COUNT: usize = 64;
    let deltas = [0, 1, 2].map(|seed| generate_normal(seed, LENGTH, DEVIATION));
    let chunks = deltas.each_ref().map(|deltas| moefed_codec::encode_delta(deltas, None, options));
    print_row(&format!("{name}: round and encode"), &chunks[0], |set| {
        time_calls(12, |index| set.encode_delta(&deltas[index % 3], None, options))
    });
    let (layout, tokens) = (layouts::create_layout(1, LENGTH as u64, 4 << 20), layouts::create_tokens([(0, 12_345)]));
    let mut sums = vec![StripeSum::new(&layout, layout.iterate_stripes().last().unwrap(), MergePolicy::default()); STRIPE_COUNT];
    let mut time_changes = |set: moefed_codec::InstructionSet, change| {
        time_calls(8 * STRIPE_COUNT, |index| {
            let (frame, limits) =
                (set.parse_levels(&chunks[index % 3], LENGTH).unwrap().unwrap(), DeltaLimits::default());
            sums[index % STRIPE_COUNT].apply_change(change, &(&tokens).into(), Deltas::Levels(&frame), limits).unwrap()
        })
    };
    print_row(&format!("{name}: validate and add"), &chunks[0], |set| time_changes(set, SumChange::Add));
    // A subtraction costs what an addition would without batches.
    print_row(&format!("{name}: validate and subtract"), &chunks[0], |set| time_changes(set, SumChange::Subtract));
}

/// `versions` has consecutive weights. The site holds the copy of the first, and fetches the last.
fn time_downloads(name: &str, versions: &[Vec<f32>], is_noisy: bool, level: FeatureLevel) {
    let create_quantizer =
        |instruction_set| WeightQuantizer { instruction_set, tensor_ranges: Vec::from_iter(Some(0..LENGTH)) };
    let select_precision = |quantizer: &WeightQuantizer, weights: &[f32], previous: &[f32]| match is_noisy {
        true => quantizer.select_noisy_precision(weights, previous),
        false => quantizer.select_precision(weights, Some(previous)),
    };
    let ([.., previous, weights], quantizer) = (versions, create_quantizer(moefed_codec::InstructionSet::detect()))
    else {
        return;
    };
    let held_precision = select_precision(&quantizer, &versions[0], &versions[1]);
    let encode = |quantizer: &WeightQuantizer| {
        let held = quantizer.round_weights(&versions[0], held_precision);
        (quantizer.encode_weights(weights, select_precision(quantizer, weights, previous), Some(&held), level).1, held)
    };
    let ((encoded, held), mut output) = (encode(&quantizer), vec![0.0; LENGTH]);
    print_row(&format!("{name}: round both and encode"), &encoded, |set| {
        time_calls(12, |_| encode(&create_quantizer(set)))
    });
    print_row(&format!("{name}: decode"), &encoded, |set| {
        time_calls(12, |_| set.decode(&encoded, Some(&held), &mut output).unwrap())
    });
}

fn main() {
    let noise = generate_normal(0, LENGTH, 1.0);
    compare_codes("Upload", &Vec::from_iter(noise.iter().map(|value| (value / 1.596).round() as i8)));
    for step in [3.0, 6.0] {
        let pairs = generate_normal(1, LENGTH, 10.0).into_iter().zip(&noise);
        let differences =
            pairs.map(|(weight, update)| ((weight + 1.253 * update / step).round() - weight.round()) as i8);
        compare_codes(&format!("Download, step of {step} mean updates"), &Vec::from_iter(differences));
    }
    println!("\n| Call | Bits | Microseconds on each instruction set of the codec |");
    let options = DeltaOptions { noise_deviation: Some(DEVIATION as f32), ..Encoding::Quantized.into() };
    time_uploads("Fine levels", Encoding::Quantized.into());
    time_uploads("Noisy, Huffman", DeltaOptions { feature_level: FeatureLevel::V4, ..options });
    time_uploads("Noisy, planes", options);
    // Consecutive updates have the correlation of the private step's momentum.
    let (mut versions, mut update) = (vec![generate_normal(9, LENGTH, 0.02)], generate_normal(8, LENGTH, DEVIATION));
    for seed in 0..3 {
        update
            .iter_mut()
            .zip(generate_normal(seed, LENGTH, DEVIATION))
            .for_each(|(old, new)| *old = 0.6 * *old + 0.8 * new);
        versions.push(versions[seed as usize].iter().zip(&update).map(|(weight, update)| weight + update).collect());
    }
    time_downloads("Fine copy", &versions[..2], false, FeatureLevel::V4);
    time_downloads("Noisy copy, Huffman", &versions[..2], true, FeatureLevel::V4);
    for skipped_count in 0..3 {
        time_downloads(
            &format!("Noisy copy, {skipped_count} skipped"),
            &versions[..skipped_count + 2],
            true,
            FeatureLevel::V5,
        );
    }
}

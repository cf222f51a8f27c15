//! Compares the encodings of moefed-codec with general-purpose compressors, on the files of generate_inputs.py.
//!
//! Each stripe is encoded independently, and every lossless result is verified bit for bit.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytemuck::{cast_slice, cast_slice_mut};
use moefed_codec::{decode_delta, encode_delta, encode_weights};
use moefed_protocol::Encoding;
use zstd::zstd_safe::CParameter;

const REPETITION_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Input {
    Deltas,
    LossyDeltas,
    Weights,
}

/// Both functions take the values or bytes first and the base second.
struct Codec {
    name: &'static str,
    input: Input,
    encode: fn(&[f32], &[f32]) -> Vec<u8>,
    decode: fn(&[u8], &[f32], &mut [f32]),
}

/// Rotates the exponent into one byte, and compresses each of the four byte planes with zstd's Huffman stage. The
/// large minimum match length keeps its match finder out of the way.
fn encode_planes(words: impl Iterator<Item = u32> + Clone) -> Vec<u8> {
    let mut compressor = zstd::bulk::Compressor::new(1).unwrap();
    compressor.set_parameter(CParameter::MinMatch(7)).unwrap();
    compressor.set_parameter(CParameter::HashLog(6)).unwrap();
    let compress_plane = |plane: u32| {
        let bytes: Vec<u8> = words.clone().map(|word| (word.rotate_left(1) >> (8 * plane)) as u8).collect();
        compressor.compress(&bytes).unwrap()
    };
    (0..4).map(compress_plane).collect::<Vec<_>>().concat()
}

fn decode_planes(encoded: &[u8], output: &mut [u32]) {
    let bytes = zstd::bulk::decompress(encoded, 4 * output.len()).unwrap();
    let [first, second, third, fourth] = std::array::from_fn(|plane| &bytes[plane * output.len()..][..output.len()]);
    for index in 0..output.len() {
        output[index] = u32::from_le_bytes([first[index], second[index], third[index], fourth[index]]).rotate_right(1);
    }
}

fn list_codecs() -> Vec<Codec> {
    let decode: fn(&[u8], &[f32], &mut [f32]) =
        |encoded, base, output| decode_delta(encoded, Some(base), output).unwrap();
    let create_own_codec = |name, input, encode| Codec { name, input, encode, decode };
    vec![
        Codec {
            name: "zstd 3",
            input: Input::Deltas,
            encode: |values, _| zstd::bulk::compress(cast_slice(values), 3).unwrap(),
            decode: |encoded, _, output| {
                zstd::bulk::decompress_to_buffer(encoded, cast_slice_mut(output)).unwrap();
            },
        },
        Codec {
            name: "byte planes",
            input: Input::Deltas,
            encode: |values, _| encode_planes(values.iter().map(|value| value.to_bits())),
            decode: |encoded, _, output| decode_planes(encoded, cast_slice_mut(output)),
        },
        Codec {
            name: "pco",
            input: Input::Deltas,
            encode: |values, _| pco::standalone::simple_compress(values, &pco::ChunkConfig::default()).unwrap(),
            decode: |encoded, _, output| {
                pco::standalone::simple_decompress_into(encoded, output).unwrap();
            },
        },
        create_own_codec("base-free", Input::Deltas, |values, _| encode_delta(values, None, Encoding::Lossless)),
        create_own_codec("base-aware", Input::Deltas, |values, base| {
            encode_delta(values, Some(base), Encoding::Lossless)
        }),
        create_own_codec("bf16", Input::LossyDeltas, |values, _| encode_delta(values, None, Encoding::Bf16)),
        create_own_codec("int8", Input::LossyDeltas, |values, _| encode_delta(values, None, Encoding::Int8)),
        create_own_codec("whole weights", Input::Weights, |values, _| encode_weights(values, None)),
        Codec {
            name: "XOR planes",
            input: Input::Weights,
            encode: |values, base| {
                encode_planes(values.iter().zip(base).map(|(value, base)| value.to_bits() ^ base.to_bits()))
            },
            decode: |encoded, base, output| {
                let words = cast_slice_mut(output);
                decode_planes(encoded, words);
                words.iter_mut().zip(base).for_each(|(word, base)| *word ^= base.to_bits());
            },
        },
        create_own_codec("weight diff", Input::Weights, |values, base| encode_weights(values, Some(base))),
    ]
}

#[derive(Default)]
struct Measurement {
    encoded_bytes: usize,
    encode_time: Duration,
    decode_time: Duration,
    squared_error: f64,
}

fn measure_codec(codec: &Codec, values: &[f32], base: &[f32], stripe_length: usize) -> Measurement {
    let mut measurement = Measurement::default();
    let mut buffer = vec![0.0; stripe_length];
    for (values, base) in values.chunks(stripe_length).zip(base.chunks(stripe_length)) {
        let output = &mut buffer[..values.len()];
        let start = Instant::now();
        let encoded = (codec.encode)(values, base);
        let middle = Instant::now();
        (codec.decode)(&encoded, base, output);
        measurement.decode_time += middle.elapsed();
        measurement.encode_time += middle - start;
        measurement.encoded_bytes += encoded.len();
        assert!(codec.input == Input::LossyDeltas || cast_slice::<_, u32>(output) == cast_slice::<_, u32>(values));
        measurement.squared_error +=
            values.iter().zip(output).map(|(value, decoded)| f64::from(value - *decoded).powi(2)).sum::<f64>();
    }
    measurement
}

fn read_values(path: &Path) -> Vec<f32> {
    std::fs::read(path).unwrap().as_chunks().0.iter().copied().map(f32::from_le_bytes).collect()
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, input_directory, stripe_bytes] = &arguments[..] else {
        panic!("usage: codec-comparison INPUT_DIRECTORY STRIPE_BYTES")
    };
    let stripe_length = stripe_bytes.parse::<usize>().unwrap() / 4;
    let mut paths: Vec<PathBuf> =
        std::fs::read_dir(input_directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "base"));
    paths.sort();
    let codecs = list_codecs();
    println!(
        "input,codec,bits_per_parameter,relative_error,encode_gb_s_min,encode_gb_s_max,decode_gb_s_min,decode_gb_s_max"
    );
    for path in paths {
        let (base, trained) = (read_values(&path), read_values(&path.with_extension("trained")));
        let deltas: Vec<f32> = trained.iter().zip(&base).map(|(trained, base)| trained - base).collect();
        let squared_norm: f64 = deltas.iter().map(|delta| f64::from(*delta).powi(2)).sum();
        let run_codec = |codec: &Codec| {
            measure_codec(codec, if codec.input == Input::Weights { &trained } else { &deltas }, &base, stripe_length)
        };
        let repetitions: Vec<Vec<Measurement>> =
            (0..REPETITION_COUNT).map(|_| codecs.iter().map(run_codec).collect()).collect();
        for (index, codec) in codecs.iter().enumerate() {
            let format_rates = |get_time: fn(&Measurement) -> Duration| {
                let times = repetitions.iter().map(|measurements| get_time(&measurements[index]));
                let get_rate = |time: Option<Duration>| 4.0 * base.len() as f64 / time.unwrap().as_nanos() as f64;
                format!("{:.2},{:.2}", get_rate(times.clone().max()), get_rate(times.min()))
            };
            println!(
                "{},{},{:.2},{:.4},{},{}",
                path.file_stem().unwrap().display(),
                codec.name,
                8.0 * repetitions[0][index].encoded_bytes as f64 / base.len() as f64,
                (repetitions[0][index].squared_error / squared_norm).sqrt(),
                format_rates(|measurement| measurement.encode_time),
                format_rates(|measurement| measurement.decode_time),
            );
        }
    }
}

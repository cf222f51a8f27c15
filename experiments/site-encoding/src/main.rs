//! Times variants of the pass that precedes a submission's begin, on 1.6 GB of synthetic deltas and their base.
//! journal/site-encoding.md has the results.
//!
//!     taskset -c 0-3 cargo run --release -- DIRECTORY_ON_A_DISK

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytemuck::{cast_slice, cast_slice_mut};
use moefed_codec::{decode_delta, encode_delta};
use moefed_protocol::{Encoding, Hash};
use rustix::fs::{Advice, fadvise};

const STRIPE_COUNT: usize = 800;
const PARAMETER_COUNT: usize = 500_000;
const STRIPE_BYTES: u64 = 4 * PARAMETER_COUNT as u64;
const READ_AHEAD_STRIPE_COUNT: usize = 32;
const REPEAT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    /// The work of the client's first pass.
    Current,
    UnverifiedBase,
    ReusedBuffers,
    SixteenThreads,
    ReadAhead,
    /// The client's half of a manifest of the decoded values' hashes.
    DecodedHashes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Eviction {
    Nothing,
    /// A site that has just produced its deltas.
    Base,
    /// A site that has read its base ahead while it waited.
    Deltas,
    Both,
}

struct Input {
    directory: PathBuf,
    deltas: File,
}

/// Returns nearly normal values.
fn generate_values(deviation: f32) -> Vec<f32> {
    let generate_value = |_| (rand::random::<[f32; 3]>().iter().sum::<f32>() - 1.5) * 2.0 * deviation;
    (0..PARAMETER_COUNT).map(generate_value).collect()
}

fn generate_stripe() -> (Vec<f32>, Vec<f32>) {
    let base = generate_values(0.02);
    let deltas = base.iter().zip(generate_values(0.0004)).map(|(base, update)| (base + update) - base).collect();
    (base, deltas)
}

impl Input {
    fn create_files(directory: PathBuf) -> io::Result<Self> {
        fs::create_dir(&directory)?;
        let mut deltas_file = File::create_new(directory.join("deltas"))?;
        for stripe in 0..STRIPE_COUNT {
            let (base, deltas) = generate_stripe();
            fs::write(directory.join(stripe.to_string()), cast_slice(&base))?;
            deltas_file.write_all(cast_slice(&deltas))?;
        }
        rustix::fs::syncfs(&deltas_file)?;
        Ok(Self { directory, deltas: deltas_file })
    }

    fn open_base(&self, stripe: usize) -> io::Result<File> {
        File::open(self.directory.join(stripe.to_string()))
    }

    fn set_page_cache(&self, eviction: Eviction) -> io::Result<()> {
        if eviction != Eviction::Both {
            self.time_pass(Variant::UnverifiedBase)?;
        }
        if matches!(eviction, Eviction::Deltas | Eviction::Both) {
            fadvise(&self.deltas, 0, None, Advice::DontNeed)?;
        }
        if matches!(eviction, Eviction::Base | Eviction::Both) {
            for stripe in 0..STRIPE_COUNT {
                fadvise(self.open_base(stripe)?, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    fn process_stripe(&self, variant: Variant, stripe: usize, buffers: &mut [Vec<f32>; 2]) -> io::Result<()> {
        let later_stripe = stripe + READ_AHEAD_STRIPE_COUNT;
        if variant == Variant::ReadAhead && later_stripe < STRIPE_COUNT {
            let offset = later_stripe as u64 * STRIPE_BYTES;
            fadvise(&self.deltas, offset, NonZeroU64::new(STRIPE_BYTES), Advice::WillNeed)?;
            fadvise(self.open_base(later_stripe)?, 0, None, Advice::WillNeed)?;
        }
        let [base, deltas] = buffers;
        let read_values = |file: &File, offset, values: &mut Vec<f32>| {
            if variant != Variant::ReusedBuffers {
                values.fill(0.0);
            }
            file.read_exact_at(cast_slice_mut(values), offset)
        };
        read_values(&self.deltas, stripe as u64 * STRIPE_BYTES, deltas)?;
        black_box(Hash::compute(cast_slice(deltas)));
        if variant == Variant::DecodedHashes {
            return Ok(());
        }
        read_values(&self.open_base(stripe)?, 0, base)?;
        if variant != Variant::UnverifiedBase {
            black_box(Hash::compute(cast_slice(base)));
        }
        black_box(Hash::compute(&encode_delta(deltas, Some(base), Encoding::Lossless)));
        Ok(())
    }

    /// Returns seconds.
    fn time_pass(&self, variant: Variant) -> io::Result<f64> {
        let (next_stripe, started_at) = (AtomicUsize::new(0), Instant::now());
        let process_stripes = || {
            let mut buffers = [(); 2].map(|()| vec![0.0; PARAMETER_COUNT]);
            std::iter::repeat_with(|| next_stripe.fetch_add(1, Ordering::Relaxed))
                .take_while(|stripe| *stripe < STRIPE_COUNT)
                .try_for_each(|stripe| self.process_stripe(variant, stripe, &mut buffers))
        };
        let thread_count = if variant == Variant::SixteenThreads { 16 } else { 4 };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(process_stripes)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
        })?;
        Ok(started_at.elapsed().as_secs_f64())
    }
}

/// Returns the CPU seconds per GB of deltas in which one replica hashes and decodes chunks.
fn time_replica(hashes_decoded_values: bool) -> f64 {
    let (base, mut deltas) = generate_stripe();
    let (encoded, started_at) = (encode_delta(&deltas, Some(&base), Encoding::Lossless), Instant::now());
    for _ in 0..STRIPE_COUNT {
        black_box(Hash::compute(black_box(&encoded)));
        decode_delta(&encoded, Some(&base), &mut deltas).expect("the chunk is valid");
        if hashes_decoded_values {
            black_box(Hash::compute(cast_slice(&deltas)));
        }
    }
    started_at.elapsed().as_secs_f64() * 1e9 / (STRIPE_COUNT as f64 * STRIPE_BYTES as f64)
}

fn main() -> io::Result<()> {
    use Variant::*;

    let directory = PathBuf::from(std::env::args_os().nth(1).expect("usage: site-encoding DIRECTORY"));
    let input = Input::create_files(directory.join("site-encoding"))?;
    let variants = [Current, UnverifiedBase, ReusedBuffers, SixteenThreads, ReadAhead, DecodedHashes];
    for eviction in [Eviction::Nothing, Eviction::Base, Eviction::Deltas, Eviction::Both] {
        let mut durations = variants.map(|variant| (variant, Vec::new()));
        for _ in 0..REPEAT_COUNT {
            for (variant, seconds) in &mut durations {
                input.set_page_cache(eviction)?;
                seconds.push(input.time_pass(*variant)?);
            }
        }
        durations.iter().for_each(|(variant, seconds)| println!("evicted {eviction:?}, {variant:?}: {seconds:.2?} s"));
    }
    for _ in 0..REPEAT_COUNT {
        println!("replica: {:.3} s/GB, with decoded hashes {:.3} s/GB", time_replica(false), time_replica(true));
    }
    fs::remove_dir_all(&input.directory)
}

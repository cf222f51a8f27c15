//! Seeded mutations of valid input, for the tests of parsers.
//!
//! A test runs the seeds from 0 up to its own count. `MOEFED_FUZZ_FACTOR` multiplies every count, for a long run.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Boundary values, and the syntax of JSON, TOML, CSV and layout patterns.
#[rustfmt::skip]
const TEXT_FRAGMENTS: &[&str] = &[
    "", "0", "1", "3,0", "-1", "0.5", "1e308", "1e-320", "4294967295", "4294967296", "18446744073709551615", "null", "I64",
    "*", "\\", "\"", "[", "]", "{", "}", ":", ",", ";", "#", "/", " ", "\t", "\r", "\n", "\0", "\u{e9}", "\u{feff}",
    "{layer}", "{expert}",
];
/// The ends of a binary format hold its headers, code tables and footers.
const END_BYTES: usize = 200;

/// Names its seed if the test panics.
pub struct Mutator {
    seed: u64,
    generator: StdRng,
}

impl Drop for Mutator {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the failing mutation has seed {}", self.seed);
        }
    }
}

impl Mutator {
    /// Returns an index below `count`.
    pub fn choose_index(&mut self, count: usize) -> usize {
        self.generator.random_range(0..count)
    }

    /// Replaces one or two short ranges, so that much of the result is still well-formed.
    pub fn mutate_text(&mut self, text: impl AsRef<[u8]>) -> Vec<u8> {
        let mut mutant = text.as_ref().to_vec();
        for _ in 0..=self.choose_index(2) {
            let start = self.choose_index(mutant.len() + 1);
            let end = mutant.len().min(start + self.choose_index(4));
            let replacement = match self.generator.random_bool(0.2) {
                true => vec![self.generator.random()],
                false => TEXT_FRAGMENTS.choose(&mut self.generator).expect("the list is not empty").as_bytes().to_vec(),
            };
            mutant.splice(start..end, replacement);
        }
        mutant
    }

    /// Applies one to three edits: a flipped bit, or a range that is overwritten, removed, repeated or cut off.
    pub fn mutate_bytes(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut mutant = bytes.to_vec();
        for _ in 0..=self.choose_index(3) {
            if !mutant.is_empty() {
                self.edit_range(&mut mutant);
            }
        }
        mutant
    }

    fn edit_range(&mut self, bytes: &mut Vec<u8>) {
        let start = match self.choose_index(4) {
            0 => self.choose_index(bytes.len().min(END_BYTES)),
            1 => bytes.len() - 1 - self.choose_index(bytes.len().min(END_BYTES)),
            _ => self.choose_index(bytes.len()),
        };
        let max_length = if self.generator.random_bool(0.7) { 8 } else { bytes.len() };
        let length = 1 + self.choose_index(max_length.min(bytes.len() - start));
        let (range, source_start) = (start..start + length, self.choose_index(bytes.len() - length + 1));
        match self.choose_index(9) {
            0 | 1 => bytes[start] ^= 1 << self.choose_index(8),
            2 => self.generator.fill(&mut bytes[range]),
            3 => bytes[range].fill(0),
            4 => bytes[range].fill(0xff),
            5 => bytes.copy_within(source_start..source_start + length, start),
            6 => drop(bytes.drain(range)),
            7 => drop(bytes.splice(start..start, bytes[source_start..][..length].to_vec())),
            _ => bytes.truncate(start),
        }
    }
}

/// Returns the seeds of a test that runs `seed_count` of them by default.
pub fn list_seeds(seed_count: u64) -> std::ops::Range<u64> {
    let factor = std::env::var("MOEFED_FUZZ_FACTOR")
        .map_or(1, |factor| factor.parse().expect("MOEFED_FUZZ_FACTOR must be a positive integer"));
    0..seed_count * factor
}

pub fn iterate_mutators(seed_count: u64) -> impl Iterator<Item = Mutator> {
    list_seeds(seed_count).map(|seed| Mutator { seed, generator: StdRng::seed_from_u64(seed) })
}

/// Calls `check_mutant`, which returns whether the parser accepted its mutant, once for each seed.
pub fn run_mutants(seed_count: u64, mut check_mutant: impl FnMut(&mut Mutator) -> bool) {
    assert_both_outcomes(iterate_mutators(seed_count).map(|mut mutator| check_mutant(&mut mutator)));
}

/// Requires accepted and refused mutants, so that a test cannot pass without reaching its assertions.
pub fn assert_both_outcomes(outcomes: impl IntoIterator<Item = bool>) {
    let mut counts = [0u64; 2];
    outcomes.into_iter().for_each(|is_accepted| counts[usize::from(is_accepted)] += 1);
    let [refused_count, accepted_count] = counts;
    println!("{accepted_count} mutants were accepted and {refused_count} were refused");
    assert!(accepted_count > 0 && refused_count > 0, "expected both outcomes");
}

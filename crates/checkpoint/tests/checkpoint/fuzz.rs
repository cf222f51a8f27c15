//! Seeded mutations of each parsed format. A mutant is refused with an error, or else it imports and exports intact.

use moefed_checkpoint::{Backbone, Checkpoint, CheckpointError, ExportOptions, LayoutOptions, Preset};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use safetensors::Dtype;

use crate::files::{INDEX_NAME, write_shards};
use crate::fixtures::*;

const SEED_COUNT: u64 = 3000;
const FRAGMENTS: [&str; 16] = [
    "0",
    "1",
    "3,0",
    "-1",
    "4294967296",
    "18446744073709551615",
    "*",
    "\\",
    "\"",
    "[",
    "{layer}",
    "{expert}",
    "\u{e9}",
    "I64",
    "null",
    "",
];

fn mutate_text(text: &[u8], seed: u64) -> Vec<u8> {
    let mut generator = StdRng::seed_from_u64(seed);
    let mut mutant = text.to_vec();
    for _ in 0..generator.random_range(1..=2) {
        let start = generator.random_range(0..mutant.len());
        let end = mutant.len().min(start + generator.random_range(0..4));
        let replacement = match generator.random_bool(0.2) {
            true => vec![generator.random()],
            false => FRAGMENTS.choose(&mut generator).unwrap().as_bytes().to_vec(),
        };
        mutant.splice(start..end, replacement);
    }
    mutant
}

/// Runs `check_mutant` for each seed, and requires that the mutants exercise both outcomes.
fn run_mutants(text: &[u8], check_mutant: impl Fn(&[u8]) -> Result<(), CheckpointError>) {
    let accepted_count = (0..SEED_COUNT).filter(|seed| check_mutant(&mutate_text(text, *seed)).is_ok()).count() as u64;
    assert!((1..SEED_COUNT).contains(&accepted_count), "{accepted_count} mutants were accepted");
}

fn copy_through_stripes(checkpoint: &Checkpoint, options: &LayoutOptions) -> Result<Tensors, CheckpointError> {
    let (layout, directory) = (checkpoint.build_layout(options)?, TestDirectory::new());
    export_checkpoint(checkpoint, &layout, ExportOptions::default(), &directory.get_path("export"));
    Ok(load_tensors(&directory.get_path("export")))
}

#[test]
fn mutated_headers_are_refused_or_round_trip() {
    let (directory, file) = (TestDirectory::new(), serialize_tensors(&create_fused_model(Dtype::F32)));
    let (header, data) = file[8..].split_at(u64::from_le_bytes(file[..8].try_into().unwrap()) as usize);
    run_mutants(header, |mutant| {
        let path = directory.write_file("mutant", [&(mutant.len() as u64).to_le_bytes(), mutant, data].concat());
        let options = create_options(Preset::Fused, Some(Backbone::Frozen));
        assert_eq!(copy_through_stripes(&Checkpoint::open(&path)?, &options)?, load_tensors(&path));
        Ok(())
    });
}

#[test]
fn mutated_indexes_are_refused_or_round_trip() {
    let (directory, tensors) = (TestDirectory::new(), create_default_model(Dtype::F16));
    let index = serde_json::json!({"metadata": {"total_size": 512}, "weight_map": write_shards(&directory, &tensors)});
    run_mutants(index.to_string().as_bytes(), |mutant| {
        let checkpoint = Checkpoint::open(directory.write_file(INDEX_NAME, mutant))?;
        assert_eq!(copy_through_stripes(&checkpoint, &LayoutOptions::default())?, tensors);
        Ok(())
    });
}

#[test]
fn mutated_layout_files_are_refused_or_round_trip() {
    let (directory, tensors) = (TestDirectory::new(), create_fused_model(Dtype::BF16));
    let checkpoint = open_tensors(&tensors).unwrap();
    let text = "format = 1\nbackbone = 'shared'\nrule = [{pattern = '{layer}.experts.*', role = 'fused_experts'}, \
                {pattern = '{layer}.gate.weight', role = 'router'}]";
    run_mutants(text.as_bytes(), |mutant| {
        let options =
            LayoutOptions { layout_file: Some(directory.write_file("layout.toml", mutant)), ..Default::default() };
        assert_eq!(copy_through_stripes(&checkpoint, &options)?, tensors);
        Ok(())
    });
}

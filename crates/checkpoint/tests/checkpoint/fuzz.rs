//! Seeded mutations of each parsed format. A mutant is refused with an error, or else it imports and exports intact.

use moefed_checkpoint::{Backbone, Checkpoint, CheckpointError, ExportOptions, LayoutOptions, Preset};
use moefed_fuzzing::run_mutants;
use safetensors::Dtype;

use crate::files::{INDEX_NAME, write_shards};
use crate::fixtures::*;

fn check_mutants(text: &[u8], check_mutant: impl Fn(&[u8]) -> Result<(), CheckpointError>) {
    run_mutants(3000, |mutator| check_mutant(&mutator.mutate_text(text)).is_ok());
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
    check_mutants(header, |mutant| {
        let path = directory.write_file("mutant", [&(mutant.len() as u64).to_le_bytes(), mutant, data].concat());
        let options = create_options(Preset::Fused, Some(Backbone::Frozen));
        assert_eq!(copy_through_stripes(&Checkpoint::open(&path)?, &options)?, load_tensors(&path));
        Ok(())
    });
}

#[test]
fn mutated_files_are_refused_or_round_trip() {
    let (directory, file) = (TestDirectory::new(), serialize_tensors(&create_fused_model(Dtype::F32)));
    let options = create_options(Preset::Fused, Some(Backbone::Frozen));
    run_mutants(2000, |mutator| {
        let path = directory.write_file("mutant", mutator.mutate_bytes(&file));
        let copy = Checkpoint::open(&path).and_then(|checkpoint| copy_through_stripes(&checkpoint, &options));
        copy.map(|tensors| assert_eq!(tensors, load_tensors(&path))).is_ok()
    });
}

#[test]
fn mutated_indexes_are_refused_or_round_trip() {
    let (directory, tensors) = (TestDirectory::new(), create_default_model(Dtype::F16));
    let index = serde_json::json!({"metadata": {"total_size": 512}, "weight_map": write_shards(&directory, &tensors)});
    check_mutants(index.to_string().as_bytes(), |mutant| {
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
    check_mutants(text.as_bytes(), |mutant| {
        let options =
            LayoutOptions { layout_file: Some(directory.write_file("layout.toml", mutant)), ..Default::default() };
        assert_eq!(copy_through_stripes(&checkpoint, &options)?, tensors);
        Ok(())
    });
}

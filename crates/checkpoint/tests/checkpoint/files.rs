//! Sharded checkpoints, directories, and files that are not safetensors.

use std::collections::BTreeMap;

use moefed_checkpoint::{Checkpoint, ExportOptions};
use safetensors::Dtype;
use serde_json::json;

use crate::fixtures::*;

pub const INDEX_NAME: &str = "model.safetensors.index.json";
const SHARD_NAMES: [&str; 2] = ["model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"];

/// Assigns the tensors to the shards alternately, so that expert 1 spans both. Returns the weight map.
pub fn write_shards(directory: &TestDirectory, tensors: &Tensors) -> BTreeMap<String, String> {
    let mut weight_map = BTreeMap::new();
    for (shard_index, shard_name) in SHARD_NAMES.into_iter().enumerate() {
        let shard: Tensors = tensors.clone().into_iter().skip(shard_index).step_by(2).collect();
        directory.write_file(shard_name, serialize_tensors(&shard));
        weight_map.extend(shard.into_keys().map(|name| (name, shard_name.to_owned())));
    }
    weight_map
}

fn write_index(directory: &TestDirectory, weight_map: &BTreeMap<String, String>) -> std::path::PathBuf {
    let index = json!({"metadata": {"total_size": 1}, "weight_map": weight_map});
    directory.write_file(INDEX_NAME, format!("\u{feff}{index}\r\n"))
}

#[test]
fn sharded_checkpoint_opens_by_index_and_by_directory() {
    let (directory, tensors) = (TestDirectory::new(), create_default_model(Dtype::BF16));
    let index_path = write_index(&directory, &write_shards(&directory, &tensors));
    directory.write_file("consolidated.safetensors", "a copy for another runtime");
    for path in [&index_path, directory.0.path()] {
        let checkpoint = Checkpoint::open(path).unwrap();
        let layout = checkpoint.build_layout(&Default::default()).unwrap();
        export_checkpoint(&checkpoint, &layout, ExportOptions::default(), &directory.get_path("export"));
        assert_eq!(load_tensors(&directory.get_path("export")), tensors);
    }
    assert_error_contains(Checkpoint::open(directory.get_path(SHARD_NAMES[0])), "one shard of a checkpoint");
    directory.write_file("model.safetensors", serialize_tensors(&tensors));
    assert_error_contains(Checkpoint::open(directory.0.path()), "has both model.safetensors and");
}

#[test]
fn index_must_agree_with_its_shards() {
    let directory = TestDirectory::new();
    let weight_map = write_shards(&directory, &create_default_model(Dtype::F32));
    for (name, shard_name, expected_text) in [
        ("absent", SHARD_NAMES[0], "tensor absent is missing from"),
        ("experts.0.weight", SHARD_NAMES[1], "holds tensor experts.0.weight"),
        ("absent", "../other.safetensors", "must be a file name"),
        ("absent", "absent.safetensors", "absent.safetensors: No such file"),
    ] {
        let mut weight_map = weight_map.clone();
        weight_map.insert(name.into(), shard_name.into());
        assert_error_contains(Checkpoint::open(write_index(&directory, &weight_map)), expected_text);
    }
}

#[test]
fn foreign_and_damaged_files_are_identified() {
    let directory = TestDirectory::new();
    assert_error_contains(Checkpoint::open(directory.0.path()), "has no *.safetensors");
    let model = serialize_tensors(&create_default_model(Dtype::F32));
    for (contents, expected_text) in [
        (&b""[..], "only 0 bytes"),
        (b"PK\x03\x04\0\0\x08\x08 archive", "torch.save"),
        (b"version https://git-lfs.github.com/spec/v1", "git lfs pull"),
        (b"GGUF\x03\0\0\0", "GGUF"),
        (&[0xff; 16], "header length"),
        (b"\x02\0\0\0\0\0\0\0[]", "invalid safetensors header"),
        (&model[..model.len() - 1], "truncated"),
    ] {
        assert_error_contains(Checkpoint::open(directory.write_file("model.safetensors", contents)), expected_text);
    }
}

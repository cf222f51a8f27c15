//! Finds the files of a checkpoint and parses their headers.
//!
//! Every tensor returned lies within its file, so a later read fails only if the file changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use moefed_protocol::Dtype;
use moefed_protocol::limits::MAX_TENSOR_COUNT;
use regex::Regex;
use serde::Deserialize;

use crate::error::{CheckpointError, Result};
use crate::model_files::parse_config;
use crate::reader::{Checkpoint, Storage, StoredTensor};
use crate::text_file::read_text;

/// The limit that the safetensors format sets on a header. It also applies to an index.
const MAX_HEADER_BYTES: u64 = 100_000_000;
const MAX_CONFIG_BYTES: u64 = 16 << 20;
const INDEX_SUFFIX: &str = ".safetensors.index.json";

struct FileStorage {
    path: PathBuf,
    file: File,
}

impl Storage for FileStorage {
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(output, offset).map_err(CheckpointError::from_read(&self.path))
    }
}

#[derive(Deserialize)]
struct ShardIndex {
    weight_map: BTreeMap<String, String>,
}

pub(crate) fn open_checkpoint(path: &Path) -> Result<Checkpoint> {
    let path = if path.is_dir() { find_checkpoint_file(path)? } else { path.to_owned() };
    let shard_name = Regex::new(r"-[0-9]+-of-0*([2-9]|[1-9][0-9]+)\.safetensors$").expect("the pattern is valid");
    if shard_name.is_match(&path.to_string_lossy()) {
        let message = format!("this is one shard of a checkpoint; pass its *{INDEX_SUFFIX} file");
        return Err(CheckpointError::invalid_file(&path, message));
    }
    let is_index = path.extension().is_some_and(|extension| extension == "json");
    let checkpoint = if is_index { open_shards(&path)? } else { open_file(&path)? };
    let config = read_text(&path.with_file_name("config.json"), MAX_CONFIG_BYTES).ok();
    Ok(Checkpoint { config: config.and_then(|text| parse_config(&text).ok()).unwrap_or_default(), ..checkpoint })
}

fn find_checkpoint_file(directory: &Path) -> Result<PathBuf> {
    let entries = directory.read_dir().and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let entries = entries.map_err(CheckpointError::from_read(directory))?;
    let mut names: BTreeSet<String> = entries.iter().filter_map(|entry| entry.file_name().into_string().ok()).collect();
    // `from_pretrained` reads only these names, and a release may hold a second copy for another runtime.
    let is_standard = |name: &String| name == "model.safetensors" || name == "model.safetensors.index.json";
    if names.iter().any(is_standard) {
        names.retain(is_standard);
    }
    let has_index = names.iter().any(|name| name.ends_with(INDEX_SUFFIX));
    let is_candidate = |name: &&String| {
        name.ends_with(INDEX_SUFFIX) || name.ends_with(".safetensors") && !(has_index && name.contains("-of-"))
    };
    let message = match names.iter().filter(is_candidate).collect::<Vec<_>>()[..] {
        [name] => return Ok(directory.join(name)),
        [] => format!("the directory has no *.safetensors or *{INDEX_SUFFIX} file"),
        [first, second, ..] => format!("the directory has both {first} and {second}; pass one file or one index"),
    };
    Err(CheckpointError::invalid_file(directory, message))
}

fn open_shards(index_path: &Path) -> Result<Checkpoint> {
    let create_error = |message: String| CheckpointError::invalid_file(index_path, message);
    let index: ShardIndex = serde_json::from_str(&read_text(index_path, MAX_HEADER_BYTES)?)
        .map_err(|error| create_error(format!("invalid safetensors index: {error}")))?;
    check_tensor_count(index_path, index.weight_map.len())?;
    let mut checkpoint = Checkpoint::default();
    for shard_name in index.weight_map.values().collect::<BTreeSet<_>>() {
        if Path::new(shard_name).file_name() != Some(shard_name.as_ref()) {
            return Err(create_error(format!("shard {shard_name:?} must be a file name in the index's directory")));
        }
        let shard = open_file(&index_path.with_file_name(shard_name))?;
        if let Some(name) = shard.tensors.keys().find(|name| index.weight_map.get(*name) != Some(shard_name)) {
            return Err(create_error(format!("{shard_name} holds tensor {name}, which weight_map does not map to it")));
        }
        checkpoint.tensors.extend(shard.tensors);
        checkpoint.metadata.extend(shard.metadata);
    }
    match index.weight_map.iter().find(|(name, _)| !checkpoint.tensors.contains_key(*name)) {
        Some((name, shard_name)) => Err(create_error(format!("tensor {name} is missing from {shard_name}"))),
        None => Ok(checkpoint),
    }
}

fn check_tensor_count(path: &Path, tensor_count: usize) -> Result<()> {
    if tensor_count <= MAX_TENSOR_COUNT {
        return Ok(());
    }
    Err(CheckpointError::invalid_file(path, format!("{tensor_count} tensors exceed the limit of {MAX_TENSOR_COUNT}")))
}

fn open_file(path: &Path) -> Result<Checkpoint> {
    let create_error = |message: String| CheckpointError::invalid_file(path, message);
    let file = File::open(path).map_err(CheckpointError::from_read(path))?;
    let file_bytes = file.metadata().map_err(CheckpointError::from_read(path))?.len();
    if file_bytes < 8 {
        return Err(create_error(format!("not a safetensors file: it has only {file_bytes} bytes")));
    }
    let storage = Arc::new(FileStorage { path: path.to_owned(), file });
    let mut prefix = [0; 8];
    storage.read_bytes(0, &mut prefix)?;
    let header_bytes = u64::from_le_bytes(prefix);
    if header_bytes > MAX_HEADER_BYTES.min(file_bytes - 8) {
        return Err(create_error(format!("not a safetensors file: {}", describe_foreign_file(prefix))));
    }
    let mut header = vec![0; header_bytes as usize];
    storage.read_bytes(8, &mut header)?;
    let header: safetensors::tensor::Metadata = serde_json::from_slice(&header)
        .map_err(|error| create_error(format!("invalid safetensors header: {error}")))?;
    let data_offset = 8 + header_bytes;
    let (expected_bytes, actual_bytes) = (header.data_len() as u64, file_bytes - data_offset);
    if expected_bytes != actual_bytes {
        return Err(create_error(format!(
            "the header describes {expected_bytes} bytes of tensor data, but the file has {actual_bytes}; \
             it is truncated or damaged"
        )));
    }
    let entries: BTreeMap<_, _> = header.tensors().into_iter().collect();
    check_tensor_count(path, entries.len())?;
    let mut tensors = BTreeMap::new();
    for (name, entry) in entries {
        let tensor = StoredTensor {
            dtype: convert_dtype(&name, entry.dtype)?,
            shape: entry.shape.iter().map(|extent| *extent as u64).collect(),
            storage: storage.clone(),
            offset: data_offset + entry.data_offsets.0 as u64,
        };
        tensors.insert(name, tensor);
    }
    let metadata = header.metadata().clone().into_iter().flatten().collect();
    Ok(Checkpoint { tensors, metadata, config: Default::default() })
}

fn describe_foreign_file(prefix: [u8; 8]) -> String {
    match &prefix {
        [b'P', b'K', 3, 4, ..] | [0x80, 2..=5, ..] => {
            "it is a zip archive or a pickle, as torch.save writes; save it with safetensors.torch.save_model".into()
        }
        b"version " => "it is a Git LFS pointer; run `git lfs pull`".into(),
        [b'G', b'G', b'U', b'F', ..] => "it is a GGUF file; use the model's unquantised safetensors release".into(),
        _ => format!(
            "its header length of {} bytes exceeds the file or the limit of {MAX_HEADER_BYTES}",
            u64::from_le_bytes(prefix)
        ),
    }
}

fn convert_dtype(name: &str, dtype: safetensors::Dtype) -> Result<Dtype> {
    // Both enumerations serialize as the format's dtype names.
    serde_json::to_value(dtype).and_then(serde_json::from_value).map_err(|_| match dtype.bitsize() {
        ..=8 => CheckpointError::Quantised { evidence: format!("tensor {name} has dtype {dtype}") },
        _ => CheckpointError::invalid_tensor(name, format!("has the unsupported dtype {dtype}")),
    })
}

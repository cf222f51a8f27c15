//! Reads the configuration and tokenizer files beside a checkpoint. Other files in its directory are never read.

use std::path::Path;

use moefed_protocol::Hash;
use moefed_protocol::model_files::ModelFiles;
use regex::Regex;
use serde_json::Value;

use crate::error::{CheckpointError, Result};
use crate::text_file::read_text;

const FILE_NAME_PATTERN: &str = r"(?x)^(
    (generation_|tokenizer_|(video_)?(pre)?processor_)?config\.json
    | (tokenizer|tekken|special_tokens_map|added_tokens|normalizer|vocab|chat_template)\.json
    | (vocab|merges)\.txt | chat_template\.jinja
    | (tokenizer|spiece|spm|sentencepiece|sentencepiece\.bpe|tiktoken)\.model | [[:word:]]+\.(spm|tiktoken)
    | (configuration|modeling|tokenization|(image_)?processing)_[[:word:]]+\.py
)$";
const MAX_CONFIG_BYTES: u64 = 4 << 20;
const MAX_TOTAL_BYTES: u64 = 128 << 20;
const BLOCK_BYTES: usize = 256 << 10;

/// Returns the files' description and their blocks. There are none unless `config.json` has a `model_type`: a file of
/// that name may belong to another program, and sites can read it.
pub fn read_model_files(checkpoint_path: &Path) -> Result<(ModelFiles, Vec<Vec<u8>>)> {
    let directory = if checkpoint_path.is_dir() { checkpoint_path } else { &checkpoint_path.with_file_name(".") };
    let config_path = directory.join("config.json");
    let config = if config_path.is_file() { read_text(&config_path, MAX_CONFIG_BYTES)? } else { String::new() };
    if !config.contains("\"model_type\"") {
        return Ok(Default::default());
    }
    // Python writes non-finite numbers, which JSON lacks.
    let parsed_config: Value = serde_json::from_str(&config.replace("Infinity", "0").replace("NaN", "0"))
        .map_err(|error| CheckpointError::invalid_file(&config_path, format!("invalid JSON: {error}")))?;
    if !parsed_config["model_type"].is_string() {
        return Ok(Default::default());
    }
    let pattern = Regex::new(FILE_NAME_PATTERN).expect("the pattern is valid");
    let (mut files, mut blocks, mut total_bytes) = (ModelFiles { config, ..Default::default() }, Vec::new(), 0);
    for entry in directory.read_dir().map_err(CheckpointError::from_read(directory))? {
        let entry = entry.map_err(CheckpointError::from_read(directory))?;
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        if !(pattern.is_match(&name) && path.is_file()) {
            continue;
        }
        total_bytes += path.metadata().map_err(CheckpointError::from_read(&path))?.len();
        if total_bytes > MAX_TOTAL_BYTES {
            let message = format!("the configuration and tokenizer files exceed the limit of {MAX_TOTAL_BYTES} bytes");
            return Err(CheckpointError::invalid_file(&path, message));
        }
        let contents = std::fs::read(&path).map_err(CheckpointError::from_read(&path))?;
        files.block_hashes.insert(name, contents.chunks(BLOCK_BYTES).map(Hash::compute).collect());
        blocks.extend(contents.chunks(BLOCK_BYTES).map(Vec::from));
    }
    Ok((files, blocks))
}

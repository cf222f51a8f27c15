//! Reads the configuration and tokenizer files beside a checkpoint, and writes them beside an export.
//!
//! Files are chosen by name, because the directory may also hold patients' data. No other file is opened, but the export
//! names each. The cluster stores flat file names, so an index maps them to any other paths.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Component, Path};

use moefed_protocol::Hash;
use moefed_protocol::limits::validate_name;
use moefed_protocol::model_files::ModelFiles;
use regex::Regex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::error::{CheckpointError, Result};
use crate::text_file::read_text;
use crate::writer::{create_temporary_file, persist_file, sync_directory};

/// The entry of an export's safetensors metadata that names its cluster.
pub const CLUSTER_ID_KEY: &str = "moefed.cluster_id";
/// The entry that names its version.
pub const VERSION_KEY: &str = "moefed.version";
const FILE_NAME_PATTERN: &str = r"(?x)(^|/)(
    (generation_|tokenizer_|audio_tokenizer_|sentence_bert_|(video_)?(pre)?processor_)?config\.json
    | (tokenizer|tekken|special_tokens_map|added_tokens|normalizer|chat_template|byte_maps|emoji)\.json
    | (word_shape|word_pronunciation|modules|config_sentence_transformers|(entity_|target_)?vocab(-src|-tgt)?)\.json
    | (vocab|merges|dict)\.txt | bpe\.codes | [^/]+\.(jinja|spm|tiktoken|tokenizer)
    | (tokenizer|spiece|spm|spm_char|sentencepiece|sentencepiece\.bpe|tiktoken)\.model(\.v[0-9]+)?
    | (configuration|modeling|tokenization|feature_extraction|(image_|video_)?processing)_[[:word:]]+\.py
    | custom_generate/generate\.py | (LICEN[CS]E[A-Z_-]*|NOTICE|USE_POLICY|README)(\.md|\.txt)?
)$";
/// The subdirectories that `save_pretrained` writes.
const DIRECTORY_NAME_PATTERN: &str =
    r"^(additional_chat_templates|custom_generate|[[:word:]]*(tokenizer|processor)|[0-9]+_Pooling)$";
/// A class in `auto_map` or `custom_pipelines`, or a relative import. The group that matches is the module.
const MODULE_PATTERN: &str = r#"(?m)"(\w+)\.[A-Z]\w*"|^\s*from\s+\.(\w+)\s|^\s*from\s+\.\s+import\s+(\w+)"#;
/// The number is the format version.
const INDEX_NAME: &str = "moefed-index-1.json";
const MAX_OMITTED_PATH_COUNT: usize = 100;
const MAX_CONFIG_BYTES: u64 = 4 << 20;
const MAX_TOTAL_BYTES: u64 = 128 << 20;
const BLOCK_BYTES: usize = 256 << 10;

type FileContents = BTreeMap<String, Vec<u8>>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct FileIndex {
    /// The relative path of each file that is stored under another name.
    paths: BTreeMap<String, String>,
    omitted_paths: Vec<String>,
}

/// Returns the files' description and their blocks. There are none unless `config.json` has a `model_type`: a file of
/// that name may belong to another program, and sites can read it.
pub fn read_model_files(checkpoint_path: &Path) -> Result<(ModelFiles, Vec<Vec<u8>>)> {
    let directory = if checkpoint_path.is_dir() { checkpoint_path } else { &checkpoint_path.with_file_name(".") };
    let config_path = directory.join("config.json");
    let config = if config_path.is_file() { read_text(&config_path, MAX_CONFIG_BYTES)? } else { String::new() };
    if !config.contains("\"model_type\"") {
        return Ok(Default::default());
    }
    let parsed_config = parse_config(&config)
        .map_err(|error| CheckpointError::invalid_file(&config_path, format!("invalid JSON: {error}")))?;
    if !parsed_config["model_type"].is_string() {
        return Ok(Default::default());
    }
    let (contents, omitted_paths) = read_selected_files(directory)?;
    let (mut stored_files, mut index) = (BTreeMap::new(), FileIndex { omitted_paths, ..FileIndex::default() });
    for (mut name, bytes) in contents {
        if validate_name("file", &name).is_err() {
            let path = std::mem::replace(&mut name, format!("moefed-file-{}", index.paths.len()));
            index.paths.insert(name.clone(), path);
        }
        stored_files.insert(name, bytes);
    }
    if index != FileIndex::default() {
        stored_files.insert(INDEX_NAME.into(), serde_json::to_vec(&index).expect("the index has string keys"));
    }
    let (mut files, mut blocks) = (ModelFiles { config, ..Default::default() }, Vec::new());
    for (name, bytes) in stored_files {
        files.block_hashes.insert(name, bytes.chunks(BLOCK_BYTES).map(Hash::compute).collect());
        blocks.extend(bytes.chunks(BLOCK_BYTES).map(Vec::from));
    }
    Ok((files, blocks))
}

/// Python writes non-finite numbers, which JSON lacks. They are read as 0.
pub(crate) fn parse_config(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str(&text.replace("Infinity", "0").replace("NaN", "0"))
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// Returns the names in `directory`, apart from hidden ones.
fn list_names(directory: &Path) -> Result<Vec<String>> {
    let entries = directory.read_dir().and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let entries = entries.map_err(CheckpointError::from_read(directory))?;
    let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
    Ok(names.filter(|name| !name.starts_with('.') && name != "__pycache__").collect())
}

/// Returns the relative paths in `directory` and in its subdirectories for model files, apart from those of weights.
fn list_paths(directory: &Path) -> Result<BTreeSet<String>> {
    let (directory_pattern, mut paths) = (compile_pattern(DIRECTORY_NAME_PATTERN), BTreeSet::new());
    for name in list_names(directory)? {
        if directory_pattern.is_match(&name) && directory.join(&name).is_dir() {
            paths.extend(list_names(&directory.join(&name))?.iter().map(|child| format!("{name}/{child}")));
        } else if !name.contains(".safetensors") {
            paths.insert(name);
        }
    }
    Ok(paths)
}

/// Returns the contents of the model's files by relative path, and the other paths, apart from those of weights.
fn read_selected_files(directory: &Path) -> Result<(FileContents, Vec<String>)> {
    let [file_pattern, module_pattern] = [FILE_NAME_PATTERN, MODULE_PATTERN].map(compile_pattern);
    let mut unread_names = list_paths(directory)?;
    let mut selected_names = Vec::from_iter(unread_names.iter().filter(|name| file_pattern.is_match(name)).cloned());
    let (mut contents, mut total_bytes) = (BTreeMap::new(), 0);
    while let Some(name) = selected_names.pop() {
        let path = directory.join(&name);
        if !(unread_names.contains(&name) && path.is_file()) {
            continue;
        }
        unread_names.remove(&name);
        total_bytes += path.metadata().map_err(CheckpointError::from_read(&path))?.len();
        if total_bytes > MAX_TOTAL_BYTES {
            let message = format!("the configuration and tokenizer files exceed the limit of {MAX_TOTAL_BYTES} bytes");
            return Err(CheckpointError::invalid_file(&path, message));
        }
        let bytes = std::fs::read(&path).map_err(CheckpointError::from_read(&path))?;
        if name.ends_with(".py") || name.ends_with("config.json") {
            let parent = &name[..name.rfind('/').map_or(0, |index| index + 1)];
            for captures in module_pattern.captures_iter(&String::from_utf8_lossy(&bytes)) {
                let (_, [module]) = captures.extract();
                selected_names.push(format!("{parent}{module}.py"));
            }
        }
        contents.insert(name, bytes);
    }
    Ok((contents, unread_names.into_iter().take(MAX_OMITTED_PATH_COUNT).collect()))
}

/// The files of an export, by their original paths.
pub struct ExportedFiles {
    contents: FileContents,
    /// The paths that the import did not read.
    pub omitted_paths: Vec<String>,
}

impl ExportedFiles {
    pub fn from_stored_files(mut stored_files: FileContents) -> Result<Self> {
        let create_error = |cause: String| CheckpointError::InvalidExport(format!("{INDEX_NAME}: {cause}"));
        let index = stored_files.remove(INDEX_NAME).map(|bytes| serde_json::from_slice::<FileIndex>(&bytes));
        let index = index.transpose().map_err(|error| create_error(error.to_string()))?.unwrap_or_default();
        let mut contents = FileContents::new();
        for (name, bytes) in stored_files {
            let path = index.paths.get(&name).unwrap_or(&name);
            if !Path::new(path).components().all(|component| matches!(component, Component::Normal(_))) {
                return Err(create_error(format!("{path:?} is outside the output directory")));
            }
            contents.insert(path.clone(), bytes);
        }
        Ok(Self { contents, omitted_paths: index.omitted_paths })
    }

    /// `config` replaces the imported config.json.
    pub fn write_files(&self, directory: &Path, config: Option<&str>) -> Result<()> {
        for (relative_path, bytes) in &self.contents {
            let bytes = config.filter(|_| relative_path == "config.json").map_or(bytes.as_slice(), str::as_bytes);
            let path = directory.join(relative_path);
            std::fs::create_dir_all(path.parent().unwrap_or(directory)).map_err(CheckpointError::from_write(&path))?;
            let mut file = create_temporary_file(&path)?;
            file.write_all(bytes).map_err(CheckpointError::from_write(&path))?;
            persist_file(file, &path)?;
        }
        // The entries of new subdirectories, and that of `directory` itself.
        sync_directory(directory)?;
        let parent = directory.join("..");
        // A directory can be synced only by a process that may read it.
        if parent.read_dir().is_ok() { sync_directory(&parent) } else { Ok(()) }
    }
}

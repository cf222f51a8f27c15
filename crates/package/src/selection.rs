//! Reads the files that `study.toml` selects. No other file is opened, because the directory may hold patients' data.

use std::path::Path;

use glob::{MatchOptions, Pattern};
use regex::bytes::Regex;
use walkdir::{DirEntry, WalkDir};

use crate::error::ensure_valid;
use crate::package::{Files, validate_size};
use crate::{PackageError, Result, SPEC_FILE, StudySpec};

/// Hidden directories are skipped too.
const SKIPPED_DIRECTORIES: [&str; 2] = ["__pycache__", "moefed-runs"];
/// A subdirectory with one of these is a virtual environment, a cache or another package.
const MARKER_FILES: [&str; 4] = ["pyvenv.cfg", "conda-meta", "CACHEDIR.TAG", SPEC_FILE];
/// A token, as in every kit, a reviewer's key, or a private key in PEM.
const SECRET_PATTERN: &str = "moefed_[a-z_]*[0-9a-f]{64}|-----BEGIN [A-Z ]*PRIVATE KEY-----";
const MATCH_OPTIONS: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

fn is_skipped(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    let has_marker = || MARKER_FILES.iter().any(|marker| entry.path().join(marker).exists());
    name.starts_with('.') || (entry.file_type().is_dir() && (SKIPPED_DIRECTORIES.contains(&&*name) || has_marker()))
}

pub(crate) fn read_selected_files(directory: &Path) -> Result<Files> {
    let spec = StudySpec::load(directory)?;
    let parse_pattern = |pattern: &String| {
        Pattern::new(pattern)
            .map_err(|error| PackageError::Invalid(format!("{SPEC_FILE}: files: {pattern:?}: {error}")))
    };
    let patterns = spec.files.iter().map(parse_pattern).collect::<Result<Vec<_>>>()?;
    let secret_pattern = Regex::new(SECRET_PATTERN).expect("the pattern is valid");
    let (mut files, mut byte_count) = (Files::new(), 0);
    for entry in WalkDir::new(directory).min_depth(1).into_iter().filter_entry(|entry| !is_skipped(entry)) {
        let entry = entry.map_err(|error| PackageError::wrap_io(directory)(error.into()))?;
        let path = entry.path().strip_prefix(directory).expect("the walk starts there").to_string_lossy().into_owned();
        let is_selected = path == SPEC_FILE
            || spec.dependencies.as_ref() == Some(&path)
            || spec.is_synthetic_file(&path)
            || patterns.iter().any(|pattern| pattern.matches_with(&path, MATCH_OPTIONS));
        if !is_selected || entry.file_type().is_dir() {
            continue;
        }
        ensure_valid!(entry.file_type().is_file(), "{path} is a link or a special file, expected a regular file");
        byte_count += entry.metadata().map_err(|error| PackageError::wrap_io(entry.path())(error.into()))?.len();
        validate_size(files.len() + 1, byte_count)?;
        let contents = std::fs::read(entry.path()).map_err(PackageError::wrap_io(entry.path()))?;
        ensure_valid!(
            !secret_pattern.is_match(&contents),
            "{path} contains a token or a private key, and every site can read the package. Move it out of {}",
            directory.display()
        );
        files.insert(path, contents);
    }
    for pattern in &patterns {
        let has_match = files.keys().any(|path| pattern.matches_with(path, MATCH_OPTIONS));
        ensure_valid!(has_match, "{SPEC_FILE}: files: {:?} selects no file", pattern.as_str());
    }
    Ok(files)
}

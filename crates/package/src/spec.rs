//! `study.toml`, which describes a package.

use std::path::{Path, PathBuf};

use moefed_protocol::config::ConfigFormat;
use moefed_protocol::limits::validate_name;
use moefed_protocol::package::is_valid_epsilon;
use serde::{Deserialize, Serialize};

use crate::error::ensure_valid;
use crate::package::validate_path;
use crate::{PackageError, Result};

pub const SPEC_FILE: &str = "study.toml";

/// Paths are relative to the package's directory, with `/` as the separator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StudySpec {
    #[serde(default)]
    pub format: ConfigFormat,
    /// The program and its arguments. It runs in the package's directory.
    pub command: Vec<String>,
    /// The name that each hospital's kit maps to a local path.
    pub dataset: String,
    /// A file or directory in the form of the data set.
    pub synthetic_patients: String,
    /// The part of each patient's budget that the study requests.
    pub epsilon: f64,
    /// A requirements file in which every line has an exact version and hashes.
    pub dependencies: Option<String>,
    /// The Python version, such as `3.12`.
    pub python: Option<String>,
    /// Glob patterns that select the package's other files.
    #[serde(default = "list_default_patterns")]
    pub files: Vec<String>,
    pub model: Option<ModelSource>,
}

/// Where a local run finds version 0. The weights are not part of the package.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelSource {
    pub path: PathBuf,
    pub preset: Option<String>,
    pub layout: Option<PathBuf>,
    pub backbone: Option<String>,
}

fn list_default_patterns() -> Vec<String> {
    vec!["**/*.py".into()]
}

impl StudySpec {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(SPEC_FILE);
        let contents = std::fs::read(&path);
        Self::parse(
            &contents.map_err(|error| PackageError::Invalid(format!("cannot read {}: {error}", path.display())))?,
        )
    }

    pub(crate) fn parse(contents: &[u8]) -> Result<Self> {
        let create_error = |error: &dyn std::fmt::Display| PackageError::Invalid(format!("{SPEC_FILE}: {error}"));
        let spec: Self = toml::from_slice(contents).map_err(|error| create_error(&error))?;
        ensure_valid!(
            spec.command.first().is_some_and(|program| !program.is_empty() && !program.starts_with('-')),
            "{SPEC_FILE}: command must begin with a program, as in [\"python\", \"train.py\"]"
        );
        validate_name("dataset", &spec.dataset).map_err(|error| create_error(&error))?;
        ensure_valid!(
            is_valid_epsilon(spec.epsilon),
            "{SPEC_FILE}: epsilon is {}, expected a positive number",
            spec.epsilon
        );
        if let Some(version) = &spec.python {
            ensure_valid!(
                version.split('.').all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit())),
                "{SPEC_FILE}: python is {version:?}, expected a version such as \"3.12\""
            );
        }
        spec.dependencies.iter().chain([&spec.synthetic_patients]).try_for_each(|path| validate_path(path))?;
        Ok(spec)
    }

    pub fn is_synthetic_file(&self, path: &str) -> bool {
        Path::new(path).starts_with(&self.synthetic_patients)
    }
}

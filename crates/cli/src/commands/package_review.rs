//! What a reviewer is shown of a package. Every text of the package is escaped.

use std::fmt;

use moefed_package::{FileChange, Package, compare_packages, escape_text};
use moefed_protocol::Hash;
use serde::Serialize;

use crate::describe::{format_bytes, format_list, format_optional, format_table, format_variant};

#[derive(Serialize)]
pub struct PackageReview {
    package_hash: Hash,
    /// The package with which `files` are compared.
    previous_hash: Option<Hash>,
    dataset: String,
    command: Vec<String>,
    python: Option<String>,
    dependencies: Vec<String>,
    epsilon: f64,
    files: Vec<FileChange>,
}

impl PackageReview {
    pub fn new(previous: Option<&Package>, package: &Package) -> Self {
        let (spec, requirements) = (package.get_spec().clone(), package.get_requirements().iter());
        Self {
            package_hash: package.get_hash(),
            previous_hash: previous.map(Package::get_hash),
            dataset: spec.dataset,
            command: spec.command,
            python: spec.python,
            dependencies: requirements.map(|it| format!("{}=={}", it.name, it.version)).collect(),
            epsilon: spec.epsilon,
            files: compare_packages(previous, package),
        }
    }

    /// Returns the table of files and the package's terms, without the diff.
    pub fn format_summary(&self) -> String {
        let rows = self.files.iter().map(|file| {
            let note = if file.is_binary { "BINARY, NOT SHOWN" } else { "" };
            [file.path.clone(), format_variant(file.change), format_bytes(file.byte_count as u64), note.into()]
        });
        let terms = [
            ("Package", self.package_hash.to_string()),
            ("Compared with", format_optional(self.previous_hash)),
            ("Data set", self.dataset.clone()),
            ("Command", escape_text(format!("{:?}", self.command).as_bytes())),
            ("Python", format_optional(self.python.as_ref())),
            ("Dependencies", format_list(&self.dependencies)),
            ("Requests", format!("epsilon {}", self.epsilon)),
        ];
        let lines = terms.map(|(name, value)| format_term(name, value));
        format!("{}\n\n{}", format_table(["FILE", "CHANGE", "SIZE", ""], rows), lines.join("\n"))
    }
}

/// `study` is the identity that the cluster offers.
pub fn format_approve_command(hash: Hash, study: &str) -> String {
    format!("moefed site approve {hash} --study {}", study.split_once('@').map_or(study, |(name, _)| name))
}

pub fn format_term(name: &str, value: impl fmt::Display) -> String {
    format!("{name:15}{value}")
}

/// The summary comes last, so that a long diff cannot scroll it away.
impl fmt::Display for PackageReview {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let diff = String::from_iter(self.files.iter().map(|file| file.diff.as_str()));
        write!(formatter, "{diff}\n{}", self.format_summary())
    }
}

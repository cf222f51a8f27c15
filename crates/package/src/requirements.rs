//! Checks that a requirements file is locked: the package's hash must determine what is installed.
//!
//! The grammar is a subset of pip's. It has no URLs, paths, nested files, variables or index options, so the hospital
//! alone chooses the index, and an index can only supply the files that were hashed.

use regex::Regex;

use crate::Result;
use crate::error::ensure_valid;

const REQUIREMENT_PATTERN: &str = r#"(?x)^
    (?<name> [A-Za-z0-9][A-Za-z0-9._-]* ) (\[[A-Za-z0-9._,\ -]+\])? == (?<version> [0-9][A-Za-z0-9.!+]* )
    ( \ *; ( [A-Za-z0-9_.\ <>=!~()] | '[A-Za-z0-9_.*]*(-[A-Za-z0-9_.]+)*' | "[A-Za-z0-9_.*]*(-[A-Za-z0-9_.]+)*" )+ )?
    ( \ +--hash=sha256:[0-9a-f]{64} )+
$"#;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requirement {
    pub name: String,
    pub version: String,
    /// With its marker and its hashes, and without comments or line continuations.
    pub line: String,
}

pub(crate) fn list_requirements(path: &str, contents: &[u8]) -> Result<Vec<Requirement>> {
    let text = String::from_utf8_lossy(contents).replace("\r\n", "\n");
    // Installers disagree on other line separators, and on whether a comment can be continued.
    ensure_valid!(
        text.bytes().all(|byte| byte == b'\n' || (b' '..=b'~').contains(&byte)),
        "{path} has a character other than printable ASCII and newline"
    );
    let pattern = Regex::new(REQUIREMENT_PATTERN).expect("the pattern is valid");
    let mut requirements = Vec::new();
    for line in text.replace("\\\n", "\0").lines() {
        let (requirement, comment) = line.split_once('#').unwrap_or((line, ""));
        ensure_valid!(!comment.contains('\0'), "{path} has a comment that ends with a backslash");
        let requirement = requirement.replace('\0', "");
        if requirement.trim().is_empty() {
            continue;
        }
        let captures = pattern.captures(requirement.trim());
        ensure_valid!(
            captures.is_some(),
            "{path} is not locked: expected NAME==VERSION --hash=sha256:HASH, found {}. Create it with `uv pip compile \
             --generate-hashes`",
            moefed_protocol::quote_excerpt(requirement.trim())
        );
        requirements.extend(captures.map(|captures| {
            let [name, version] = ["name", "version"].map(|group| captures[group].to_owned());
            Requirement { name, version, line: captures[0].into() }
        }));
    }
    Ok(requirements)
}

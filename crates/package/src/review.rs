//! The difference between two packages, in a form that hides nothing on a terminal.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::{Duration, Instant};

use moefed_protocol::Hash;
use serde::Serialize;
use similar::udiff::UnifiedHunkHeader;
use similar::{Algorithm, capture_diff_slices_deadline, group_diff_ops};

use crate::Package;

/// After this time the diff of one file is still correct, but no longer minimal.
const DIFF_TIMEOUT: Duration = Duration::from_millis(500);
const CONTEXT_LINE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Added,
    Changed,
    Removed,
    Unchanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileChange {
    pub path: String,
    pub change: ChangeKind,
    /// These three describe the new file, or the previous one if it was removed.
    pub byte_count: usize,
    pub hash: Hash,
    pub is_binary: bool,
    /// An escaped unified diff. It omits the contents of a binary file.
    pub diff: String,
}

/// Escapes every byte but printable ASCII, tab and newline. That covers control sequences, bidirectional overrides,
/// invisible characters and homoglyphs without a list of them.
pub fn escape_text(contents: &[u8]) -> String {
    let mut text = String::with_capacity(contents.len());
    for chunk in contents.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                ' '..='~' | '\t' | '\n' => text.push(character),
                _ => text.extend(character.escape_default()),
            }
        }
        write!(text, "{}", chunk.invalid().escape_ascii()).expect("writing to memory cannot fail");
    }
    text
}

/// A valid package has no such script or module.
pub(crate) fn is_binary(contents: &[u8]) -> bool {
    contents.contains(&0)
}

/// Compares the lines before it escapes them, because different bytes can have the same escaped text.
fn format_diff(path: &str, previous: Option<&[u8]>, current: Option<&[u8]>) -> String {
    let [previous_lines, current_lines] = [previous, current].map(|contents| {
        let contents = contents.filter(|contents| !is_binary(contents)).unwrap_or_default();
        Vec::from_iter(contents.split_inclusive(|byte| *byte == b'\n'))
    });
    let deadline = Some(Instant::now() + DIFF_TIMEOUT);
    let operations = capture_diff_slices_deadline(Algorithm::Myers, &previous_lines, &current_lines, deadline);
    let mut text = String::new();
    for hunk in group_diff_ops(operations, CONTEXT_LINE_COUNT) {
        text += &format!("{}\n", UnifiedHunkHeader::new(&hunk));
        for change in hunk.iter().flat_map(|operation| operation.iter_changes(&previous_lines, &current_lines)) {
            let line = change.value();
            text += &format!("{}{}\n", change.tag(), escape_text(line.strip_suffix(b"\n").unwrap_or(line)));
        }
    }
    if text.is_empty() { text } else { format!("--- a/{path}\n+++ b/{path}\n{text}") }
}

/// Lists every file of either package. Without `previous`, every file is added.
pub fn compare_packages(previous: Option<&Package>, current: &Package) -> Vec<FileChange> {
    let paths = BTreeSet::from_iter(previous.into_iter().chain([current]).flat_map(|it| it.get_files().keys()));
    let compare_file = |path: &String| {
        let [previous, current] = [previous, Some(current)].map(|it| it?.get_files().get(path).map(Vec::as_slice));
        let change = match (previous, current) {
            (None, _) => ChangeKind::Added,
            (_, None) => ChangeKind::Removed,
            _ if previous == current => ChangeKind::Unchanged,
            _ => ChangeKind::Changed,
        };
        let contents = current.or(previous).unwrap_or_default();
        FileChange {
            path: path.clone(),
            change,
            byte_count: contents.len(),
            hash: Hash::compute(contents),
            is_binary: is_binary(contents),
            diff: format_diff(path, previous, current),
        }
    };
    paths.into_iter().map(compare_file).collect()
}

//! The site's permanent log of what it sent and what it withheld. It holds counts, and no identifier of a record.
//!
//! An entry is one line of JSON, and is durable before any of its deltas is sent. A line that a crash cut short
//! therefore describes nothing that left the site, and is skipped.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use moefed_platform::file_system::get_parent_directory;
use moefed_platform::process::{get_unix_millis, run_blocking};
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::config::{PrivacyFloors, SiteConfig};
use moefed_protocol::{ExpertIndex, TokenCounts, Version};
use serde::{Deserialize, Serialize};

use super::floors::{RecordCounts, Withheld};
use super::{Site, SubmissionInput};
use crate::{ClientError, Result};

const LOG_FILE: &str = "privacy-log.jsonl";
const LOG_FORMAT: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivacyLogEntry {
    pub unix_ms: u64,
    pub format: u32,
    pub base_version: Version,
    /// `None` if the floors are off, or if the caller gave no record counts.
    pub floors: Option<PrivacyFloors>,
    /// The sent experts. The gate is sent with them, except for what is withheld.
    pub tokens: TokenCounts,
    /// A lower bound on each sent expert's records, if the floors were applied.
    pub records: BTreeMap<ExpertIndex, u32>,
    pub withheld: Withheld,
}

impl Site {
    /// Applies the floors to `input` if there are `counts`, and logs what remains and what is withheld, which begins as
    /// what the caller has withheld itself. The caller then submits `input`, unless it has no expert left.
    pub async fn screen_submission(
        &self,
        input: &mut SubmissionInput,
        counts: Option<RecordCounts>,
        mut withheld: Withheld,
    ) -> Result<Withheld> {
        if let Some(counts) = &counts {
            self.apply_floors(input, counts, &mut withheld).await?;
        }
        let counts = counts.filter(|_| self.config.privacy != PrivacyFloors::OFF);
        let get_records = |expert| Some((expert, counts.as_ref()?.experts.get(&expert)?.records));
        let entry = PrivacyLogEntry {
            unix_ms: get_unix_millis(),
            format: LOG_FORMAT,
            base_version: input.base_version,
            floors: counts.is_some().then_some(self.config.privacy),
            tokens: input.tokens.clone(),
            records: input.tokens.iterate_experts().filter_map(get_records).collect(),
            withheld: withheld.clone(),
        };
        let (directory, _guard) = (self.directory.clone(), self.state.prepare_lock.lock().await);
        let append =
            move || directory.access_path(LOG_FILE, |file_system, path| append_entry(file_system, path, &entry));
        run_blocking(append).await.map(|()| withheld)
    }
}

/// A retry, which differs from the last entry only in its time, is not appended.
fn append_entry(file_system: &dyn FileSystem, path: &Path, entry: &PrivacyLogEntry) -> io::Result<()> {
    let file = match file_system.open(path, OpenMode::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => file_system.open(path, OpenMode::Create)?,
        result => result?,
    };
    let (line, length) = (serde_json::to_string(entry)? + "\n", file.get_length()?);
    if length == 0 {
        file_system.sync_directory(get_parent_directory(path))?;
    }
    let (_, text_after_time) = line.split_once(',').expect("unix_ms is the first of several fields");
    let mut tail = vec![0; text_after_time.len().min(length as usize)];
    file.read_exact_at(&mut tail, length.saturating_sub(text_after_time.len() as u64))?;
    if tail != text_after_time.as_bytes() {
        let separator = if tail.last().is_none_or(|byte| *byte == b'\n') { "" } else { "\n" };
        file.write_all_at([separator, &line].concat().as_bytes(), length)?;
    }
    file.sync()
}

/// Returns the log, oldest entry first. It blocks, and works while another process has the site open.
pub fn read_privacy_log(config: &SiteConfig, file_system: &dyn FileSystem) -> Result<Vec<PrivacyLogEntry>> {
    let path = config.state_directory.join(LOG_FILE);
    let contents = match file_system.read_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.map_err(ClientError::wrap_io(&path))?,
    };
    let mut entries = Vec::new();
    for (line, line_number) in contents.split_inclusive(|byte| *byte == b'\n').zip(1u64..) {
        match serde_json::from_slice(line) {
            Ok(entry) => entries.push(entry),
            Err(error) => tracing::warn!(path = %path.display(), line_number, %error, "skipping an unreadable entry"),
        }
    }
    Ok(entries)
}

//! The site's log of what it sent and what it withheld, in all studies. It holds counts, and no identifier of a record.
//!
//! An entry is one line of JSON, and is durable before any of its deltas is sent. A line that a crash cut short
//! therefore describes nothing that left the site, and is skipped. When the file exceeds its limit, one atomic write
//! replaces the older half of the entries by their totals, on the first line.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use moefed_platform::file_system::get_parent_directory;
use moefed_platform::process::get_unix_millis;
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::config::SiteConfig;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::privacy::{PrivacyConfig, PrivacyFloors, PrivacyMode};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{ExpertIndex, SubmissionId, TokenCounts, Version};
use serde::{Deserialize, Serialize};

use super::floors::{RecordCounts, Withheld};
use crate::site::state_directory::ignore_missing;
use crate::{ClientError, Result};

pub(super) const LOG_FILE: &str = "privacy-log.jsonl";
pub(crate) const LOG_FORMAT: u32 = 1;
const MAX_LOG_BYTES: u64 = 128 << 20;
/// Two lines of one submission that are further apart are listed separately.
const MAX_INTERLEAVED_ENTRY_COUNT: usize = 16;
/// A report that is sent again after this much of the log is listed again.
const MAX_REPORT_SEARCH_BYTES: u64 = 1 << 20;

#[derive(Debug, Default)]
pub struct PrivacyLog {
    pub summary: Option<PrivacyLogSummary>,
    /// Oldest first.
    pub entries: Vec<PrivacyLogEntry>,
    pub reports: Vec<ReportLogEntry>,
}

impl PrivacyLog {
    /// Returns whether a delta or a metric has left the site without a private step's noise, so that no epsilon bounds it.
    pub fn has_exact_release(&self) -> bool {
        self.summary.as_ref().is_some_and(|summary| !summary.is_all_private)
            || self.entries.iter().any(|entry| entry.max_epsilon.is_none() && !entry.tokens.0.is_empty())
            || self.reports.iter().any(|entry| entry.max_epsilon.is_none() && entry.is_sent)
    }

    /// Joins the line of a submission's early chunks with the later one that has its id.
    fn add_entry(&mut self, entry: PrivacyLogEntry) {
        let mut recent_entries = self.entries.iter_mut().rev().take(MAX_INTERLEAVED_ENTRY_COUNT);
        match recent_entries.find(|earlier| entry.nonce.is_some() && earlier.nonce == entry.nonce) {
            Some(earlier) if earlier.submission_id.is_none() => earlier.submission_id = entry.submission_id,
            // A retry, which another study's line has separated from the first attempt.
            Some(earlier) if earlier.submission_id == entry.submission_id => {}
            _ => self.entries.push(entry),
        }
    }
}

/// The totals of the entries that the log no longer lists.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PrivacyLogSummary {
    pub format: u32,
    pub first_unix_ms: u64,
    pub last_unix_ms: u64,
    pub entry_count: u64,
    pub experts: BTreeMap<ExpertIndex, ExpertSummary>,
    #[serde(default)]
    pub sent_report_count: u64,
    /// Whether everything that these entries sent had a private step's noise. Totals from before release 0.4.0 do not say.
    #[serde(default)]
    pub is_all_private: bool,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpertSummary {
    pub sent_count: u64,
    pub sent_without_floors_count: u64,
    pub withheld_count: u64,
    pub token_count: u64,
    /// The fewest records with which it was sent under the floors.
    pub min_records: Option<u32>,
}

impl PrivacyLogSummary {
    fn count_entry(&mut self, unix_ms: u64) {
        if self.entry_count == 0 || unix_ms < self.first_unix_ms {
            (self.format, self.first_unix_ms) = (LOG_FORMAT, unix_ms);
        }
        (self.entry_count, self.last_unix_ms) = (self.entry_count + 1, self.last_unix_ms.max(unix_ms));
    }

    fn add_entry(&mut self, entry: &PrivacyLogEntry) {
        self.count_entry(entry.unix_ms);
        for (expert, token_count) in &entry.tokens.0 {
            let (summary, records) = (self.experts.entry(*expert).or_default(), entry.records.get(expert).copied());
            summary.sent_count += 1;
            summary.sent_without_floors_count += u64::from(entry.floors.is_none());
            summary.token_count += u64::from(*token_count);
            summary.min_records = summary.min_records.into_iter().chain(records).min();
        }
        entry.withheld.experts.keys().for_each(|expert| self.experts.entry(*expert).or_default().withheld_count += 1);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivacyLogEntry {
    pub unix_ms: u64,
    pub format: u32,
    #[serde(default = "get_default_study")]
    pub study: String,
    /// `None` in the entries of release 0.2.0.
    pub mode: Option<PrivacyMode>,
    /// For a result with noise, the most that any patient can have spent with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_epsilon: Option<f64>,
    pub base_version: Version,
    /// The submission's nonce, from release 0.3.1 on. Without `submission_id`, only early chunks were sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submission_id: Option<SubmissionId>,
    /// `None` if no floors were applied.
    pub floors: Option<PrivacyFloors>,
    /// The sent experts. The gate is sent with them, except for what is withheld.
    pub tokens: TokenCounts,
    /// A lower bound on each sent expert's records, if the floors were applied.
    pub records: BTreeMap<ExpertIndex, u32>,
    pub withheld: Withheld,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLogEntry {
    pub unix_ms: u64,
    pub format: u32,
    #[serde(default = "get_default_study")]
    pub study: String,
    pub mode: Option<PrivacyMode>,
    /// For a result with noise, the most that any patient can have spent with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_epsilon: Option<f64>,
    pub report: MetricReport,
    /// Each expert's share of the site's tokens, which goes with the error share of a fit report.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routing: Vec<f32>,
    pub min_records: u32,
    pub is_sent: bool,
}

impl ReportLogEntry {
    pub(super) fn for_charged_report(report: MetricReport, max_epsilon: Option<f64>) -> Self {
        Self {
            unix_ms: get_unix_millis(),
            format: LOG_FORMAT,
            study: String::new(),
            mode: None,
            max_epsilon,
            report,
            routing: Vec::new(),
            min_records: 0,
            is_sent: true,
        }
    }
}

/// Entries of releases up to 0.3.1 name no study.
fn get_default_study() -> String {
    DEFAULT_STUDY_NAME.into()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogEntry {
    Submission(PrivacyLogEntry),
    Report(ReportLogEntry),
}

impl From<PrivacyLogEntry> for LogEntry {
    fn from(entry: PrivacyLogEntry) -> Self {
        Self::Submission(entry)
    }
}

impl From<ReportLogEntry> for LogEntry {
    fn from(entry: ReportLogEntry) -> Self {
        Self::Report(entry)
    }
}

impl LogEntry {
    pub(super) fn set_origin(&mut self, study_name: &str, privacy_mode: PrivacyMode) {
        let (Self::Submission(PrivacyLogEntry { study, mode, .. }) | Self::Report(ReportLogEntry { study, mode, .. })) =
            self;
        (*study, *mode) = (study_name.into(), Some(privacy_mode));
    }

    fn format_line(&self) -> serde_json::Result<String> {
        match self {
            Self::Submission(entry) => serde_json::to_string(entry),
            Self::Report(entry) => serde_json::to_string(entry),
        }
    }
}

impl PrivacyLogEntry {
    pub fn new(
        config: &PrivacyConfig,
        base_version: Version,
        tokens: TokenCounts,
        counts: Option<RecordCounts>,
        withheld: Withheld,
    ) -> Self {
        let counts = counts.filter(|_| config.get_floors() != PrivacyFloors::OFF);
        let get_records = |expert| Some((expert, counts.as_ref()?.experts.get(&expert)?.records));
        Self {
            unix_ms: get_unix_millis(),
            format: LOG_FORMAT,
            study: String::new(),
            mode: Some(config.get_mode()),
            max_epsilon: None,
            base_version,
            nonce: None,
            submission_id: None,
            floors: counts.is_some().then_some(config.get_floors()),
            records: tokens.iterate_experts().filter_map(get_records).collect(),
            tokens,
            withheld,
        }
    }
}

/// A retry, which differs from the last entry only in its time, is not appended.
pub(super) fn append_entry(file_system: &dyn FileSystem, path: &Path, entry: &LogEntry) -> io::Result<()> {
    let file = match file_system.open(path, OpenMode::Existing) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => file_system.open(path, OpenMode::Create)?,
        result => result?,
    };
    let (line, length) = (entry.format_line()? + "\n", file.get_length()?);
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
    file.sync()?;
    if length > MAX_LOG_BYTES { summarize_older_half(file_system, path) } else { Ok(()) }
}

/// Returns whether the end of the log durably lists `report` as sent in `study`.
pub(super) fn has_sent_report(
    file_system: &dyn FileSystem,
    path: &Path,
    study: &str,
    report: &MetricReport,
) -> io::Result<bool> {
    let Some(file) = ignore_missing(file_system.open(path, OpenMode::Existing))? else { return Ok(false) };
    file.sync()?;
    let length = file.get_length()?;
    let mut tail = vec![0; length.min(MAX_REPORT_SEARCH_BYTES) as usize];
    file.read_exact_at(&mut tail, length.saturating_sub(MAX_REPORT_SEARCH_BYTES))?;
    // Parsing may change the last bit of a mean, so the text is compared.
    let report_text = serde_json::to_string(report)?;
    let is_sent =
        |line| serde_json::from_str(line).is_ok_and(|entry: ReportLogEntry| entry.is_sent && entry.study == study);
    Ok(String::from_utf8_lossy(&tail).lines().any(|line| line.contains(&report_text) && is_sent(line)))
}

fn summarize_older_half(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    let mut contents = file_system.read_file(path)?;
    let Some(end) = contents[..contents.len() / 2].iter().rposition(|byte| *byte == b'\n') else { return Ok(()) };
    let log = parse_log(path, &contents[..end]);
    let is_all_private = !log.has_exact_release();
    let PrivacyLog { summary, entries, reports } = log;
    let mut summary = PrivacyLogSummary { is_all_private, ..summary.unwrap_or_default() };
    entries.iter().for_each(|entry| summary.add_entry(entry));
    for entry in reports {
        summary.count_entry(entry.unix_ms);
        summary.sent_report_count += u64::from(entry.is_sent);
    }
    tracing::warn!(path = %path.display(), entry_count = entries.len(), "replacing the oldest entries by their totals");
    contents.splice(..end, serde_json::to_vec(&summary)?);
    file_system.write_file_atomically(path, &contents)
}

/// It blocks, and works while another process has the site open.
pub fn read_privacy_log(config: &SiteConfig, file_system: &dyn FileSystem) -> Result<PrivacyLog> {
    let path = config.state_directory.join(LOG_FILE);
    let contents = ignore_missing(file_system.read_file(&path)).map_err(ClientError::wrap_io(&path))?;
    Ok(parse_log(&path, &contents.unwrap_or_default()))
}

fn parse_log(path: &Path, contents: &[u8]) -> PrivacyLog {
    let mut log = PrivacyLog::default();
    for (line, line_number) in contents.split_inclusive(|byte| *byte == b'\n').zip(1u64..) {
        match serde_json::from_slice(line).map_err(|error| (error, serde_json::from_slice(line))) {
            Ok(entry) => log.add_entry(entry),
            Err((_, Ok(summary))) => log.summary = Some(summary),
            Err((error, _)) => match serde_json::from_slice(line) {
                Ok(entry) => log.reports.push(entry),
                Err(_) => tracing::warn!(path = %path.display(), line_number, %error, "skipping an unreadable entry"),
            },
        }
    }
    log
}

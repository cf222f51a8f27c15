//! The keys and encoding of the immutable records that leave the ledger's state. Each key is written once,
//! and only those of manifests and of deleted studies are deleted.

use std::borrow::Cow;
use std::collections::BTreeMap;

use moefed_protocol::round::{PACKED_ROUND_FORMAT, RoundRecord};
use moefed_protocol::{FeatureLevel, StudyIndex, SubmissionId, Version};
use moefed_record::{RecordError, decode_record, encode_record};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::BaseHistory;
pub use crate::metric_records::{MetricRecord, encode_metrics};

const ARCHIVE_FORMAT: u32 = 1;
/// Only records of metrics and of rounds have this format, which is the latest.
pub(crate) const METRIC_TABLES_FORMAT: u32 = 2;

/// Keys with their encoded values. An empty value deletes its key.
pub type ArchiveRecords = Vec<(String, Vec<u8>)>;

/// The final histories of one base version, by site.
pub type SiteHistories = BTreeMap<String, BaseHistory>;

/// The key of a base's [`SiteHistories`]. A base that no site used has no record.
pub fn format_history_key(base_version: Version) -> String {
    format!("receipts-{base_version}")
}

pub fn parse_history_key(key: &str) -> Option<Version> {
    key.strip_prefix("receipts-")?.parse().ok()
}

/// The key of a published round's [`RoundRecord`].
pub fn format_round_key(round: Version) -> String {
    format!("round-{round}")
}

pub(crate) fn parse_round_key(key: &str) -> Option<Version> {
    key.strip_prefix("round-")?.parse().ok()
}

/// The key of a version's final [`MetricRecord`]. A version without reports has no record.
pub fn format_evaluation_key(version: Version) -> String {
    format!("metrics-{version}")
}

pub fn parse_evaluation_key(key: &str) -> Option<Version> {
    key.strip_prefix("metrics-")?.parse().ok()
}

/// The key of an [`moefed_protocol::admin::ActionRecord`]. Actions are numbered from zero.
pub fn format_action_key(action_index: u64) -> String {
    format!("action-{action_index}")
}

pub(crate) fn is_action_key(key: &str) -> bool {
    key.starts_with("action-")
}

/// The key of the [`moefed_protocol::ManifestSummary`] of a submission whose round is published and retained.
pub fn format_manifest_key(id: SubmissionId) -> String {
    format!("manifest-{id}")
}

/// Returns the key under which the cluster's archive holds the record `key` of `study`.
pub fn format_study_key(study: StudyIndex, key: &str) -> Cow<'_, str> {
    if study == StudyIndex::DEFAULT { key.into() } else { format!("{study}/{key}").into() }
}

/// The inverse of [`format_study_key`].
pub fn parse_study_key(key: &str) -> (StudyIndex, &str) {
    let parts = key.split_once('/').and_then(|(study, key)| Some((study.parse().ok()?, key)));
    parts.unwrap_or((StudyIndex::DEFAULT, key))
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    encode_record(ARCHIVE_FORMAT, value)
}

pub(crate) fn encode_round(mut record: RoundRecord, level: FeatureLevel) -> Vec<u8> {
    if level < FeatureLevel::V5 || record.contributions.is_empty() {
        return encode_value(&record);
    }
    record.pack_tokens();
    encode_record(PACKED_ROUND_FORMAT, &record)
}

pub fn decode_value<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, RecordError> {
    decode_record(METRIC_TABLES_FORMAT, encoded)
}

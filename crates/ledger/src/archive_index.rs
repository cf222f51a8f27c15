//! Rebuilds from archive records what a backup, or a state below feature level 4, lacks: the executed requests, the
//! reverts, and the scores of the retained versions. A restore also rebuilds `archived_late_refusals`.
//!
//! A restore indexes the records as it imports them. After an upgrade, the leader reads them and proposes them.

use bytes::Bytes;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::evaluation::SiteMetrics;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{FeatureLevel, Version};

use crate::archive::{
    MetricRecord, decode_value, format_action_key, format_evaluation_key, format_round_key, is_action_key,
    parse_evaluation_key, parse_history_key, parse_round_key,
};
use crate::{Ledger, Outcome, Response};

pub(crate) fn decode_reports(value: &[u8]) -> Option<SiteMetrics> {
    decode_value::<MetricRecord>(value).ok().map(Into::into)
}

impl Ledger {
    /// Yields the keys of the records that [`crate::Operation::IndexArchiveRecords`] has yet to bring.
    pub fn iterate_unindexed_keys(&self) -> impl Iterator<Item = &String> {
        self.unindexed_keys.iter()
    }

    /// Returns the version from which on the searches have every score that they consider. At feature level 3, they
    /// lack only the scores from before the rise to that level and from before a restore.
    pub(crate) fn get_first_scored_version(&self) -> Version {
        let min_version = self.get_min_reportable_version();
        if self.feature_level < FeatureLevel::V3 {
            return min_version;
        }
        let upgraded_version = self.version_series.get_upgraded_version();
        upgraded_version.max(self.get_restored_version()).unwrap_or_default().min(min_version)
    }

    /// Follows the rise to feature level 4. The metrics from `first_scored_version` on are not indexed, because a search
    /// that lacks one of their scores began later.
    pub(crate) fn begin_archive_indexing(&mut self, first_scored_version: Version) {
        let final_versions = self.versions.range(..first_scored_version).map(|(version, _)| *version);
        self.unindexed_keys = (0..self.get_action_count())
            .map(format_action_key)
            .chain(final_versions.map(format_evaluation_key))
            .chain(self.restores.keys().copied().map(format_round_key))
            .collect();
        if let Some(revert) = self.revert {
            self.exclude_reverted_versions(revert.round, revert.target);
        }
    }

    pub(crate) fn index_archive_records(&mut self, mut records: Vec<(String, Bytes)>) -> Response {
        records.retain(|(key, _)| self.unindexed_keys.remove(key));
        records.iter().for_each(|(key, value)| self.index_record(key, value));
        if !records.is_empty() && self.unindexed_keys.is_empty() {
            self.replace_reverted_results();
        }
        Ok(Outcome::Applied)
    }

    /// Ignores a `value` that does not decode, such as that of a lost record.
    pub(crate) fn index_record(&mut self, key: &str, value: &[u8]) {
        if let Some(version) = parse_evaluation_key(key) {
            self.import_score(version, || decode_reports(value));
        }
        if self.feature_level < FeatureLevel::V4 {
            return;
        }
        if self.feature_level >= FeatureLevel::V5
            && !self.is_open()
            && parse_round_key(key).is_some_and(|round| self.restores.get(&self.latest_version) == Some(&round))
            && let Ok(record) = decode_value(value)
        {
            self.restore_learning_rates(&record);
        }
        if is_action_key(key)
            && let Ok(record) = decode_value::<ActionRecord>(value)
        {
            self.index_action(&record);
            // If a restore discarded the revert's round, the restore's own record says what it published.
            if let (AdminAction::RevertModel { version: target }, Some(round)) = (record.action, record.version)
                && self.iterate_published_versions(round).next() == Some(round)
                && !self.restores.contains_key(&round)
            {
                self.evaluations.best_versions.reverts.insert(round, target);
            }
        } else if let Some(version) = parse_history_key(key)
            && let Ok(histories) = decode_value(value)
        {
            self.index_late_refusals(version, &histories);
        } else if parse_round_key(key).is_some_and(|round| self.restores.contains_key(&round))
            && let Ok(RoundRecord { round, reverted_to: Some(target), .. }) = decode_value(value)
        {
            self.evaluations.best_versions.reverts.insert(round, target);
        }
    }
}

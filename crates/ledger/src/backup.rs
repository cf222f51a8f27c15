//! A backup of the ledger, and the import of its archive into a restored cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use moefed_protocol::backup::{Backup, LOST_RECORD, parse_version_key};
use moefed_protocol::{ApiError, FeatureLevel, Hash, Receipt, RefusalReason, TimelineId, Version};
use moefed_record::{RecordError, decode_message};

use crate::archive::{
    ArchiveRecords, SiteHistories, decode_value, encode_metrics, encode_value, format_action_key,
    format_evaluation_key, format_history_key, format_round_key, parse_evaluation_key, parse_history_key,
};
use crate::archive_index::decode_reports;
use crate::receipts::create_refusal;
use crate::state::{check_hash_count, create_conflict};
use crate::{BaseHistory, Ledger, Outcome, Response};

fn create_record_error(key: &str, error: impl std::fmt::Display) -> ApiError {
    ApiError::invalid_input(format!("archive record {key}: {error}"))
}

impl Ledger {
    /// Yields the study's versions up to `last_version`, newest first. A restore skips version numbers.
    pub fn iterate_published_versions(&self, last_version: Version) -> impl Iterator<Item = Version> {
        let find_published = |version: Version| match self.restores.range(version.get_next()..).next() {
            Some((_, backup_version)) => version.min(*backup_version),
            None => version,
        };
        let newest_version = find_published(last_version.min(self.latest_version));
        std::iter::successors(Some(newest_version), move |version| version.get_previous().map(find_published))
            .take_while(|version| *version >= self.first_version)
    }

    pub(crate) fn iterate_archive_keys(&self, last_version: Version) -> impl Iterator<Item = String> {
        let rounds = self.iterate_published_versions(last_version);
        let history_keys = self.iterate_published_versions(last_version).map(format_history_key);
        history_keys
            .chain(rounds.map(format_round_key))
            .chain((0..self.get_action_count()).map(format_action_key))
            .chain(self.iterate_evaluated_versions(last_version).map(format_evaluation_key))
            .chain(self.layout.iter().flat_map(|layout| layout.get_spec().files.iterate_block_keys()))
            .chain(self.packages.block_hashes.iter().copied().map(moefed_protocol::package::format_package_block_key))
    }

    pub fn create_backup(&self, time_ms: u64) -> Result<Backup, ApiError> {
        self.check_open()?;
        let revert_target = self.revert.map(|revert| revert.target);
        let best_version = self.find_backup_result();
        let versions = self.pinned_versions.iter().chain([&self.latest_version]).chain(&revert_target);
        let other_best_versions = self.list_other_best_versions();
        let versions =
            versions.chain(best_version.iter().chain(other_best_versions.values()).map(|best| &best.version));
        let versions = versions.copied().chain(self.iterate_sparse_best_versions());
        Ok(Backup {
            cluster_id: self.cluster_id.clone(),
            created_at_ms: time_ms,
            layout: self.layout.as_deref().expect("an open cluster has a layout").clone(),
            settings: self.settings.clone(),
            accounts: self.iterate_accounts().filter(|_| self.is_default_study()).cloned().collect(),
            first_version: self.first_version,
            version: self.latest_version,
            pinned_versions: self.pinned_versions.clone(),
            stripe_hashes: versions.map(|version| (version, self.versions[&version].to_vec())).collect(),
            restores: self.restores.clone(),
            earlier_first_versions: self.earlier_first_versions.clone(),
            is_finished: self.get_final_version().is_some(),
            action_count: self.get_action_count(),
            archive_keys: self.iterate_archive_keys(self.latest_version).collect(),
            best_version,
            other_best_versions,
            search_first_versions: self.list_search_first_versions(),
            open_metrics: BTreeMap::new(),
            merged_outliers: (self.merged_outliers.range(..=self.latest_version))
                .filter(|_| self.feature_level >= FeatureLevel::V4)
                .map(|(round, sites)| (*round, sites.clone()))
                .collect(),
            timeline_ids: self.timelines.random_ids.clone(),
            revoked_token_hashes: self
                .get_revoked_token_hashes()
                .iter()
                .filter(|_| self.is_default_study())
                .copied()
                .collect(),
            known_nodes: if self.is_default_study() { self.list_known_nodes() } else { Vec::new() },
            site_privacy: self.list_latest_charges(),
            packages: self.packages.clone(),
            study: self.study_name.clone(),
            members: self.members.clone(),
            named_studies: (self.studies.by_index.values().filter(|study| study.is_open()))
                .map(|study| study.get_study_name().into())
                .collect(),
            site_sizes: (self.feature_level >= FeatureLevel::V3).then(|| (*self.site_sizes).clone()),
        })
    }

    /// Returns the histories of a base that is not stale, as the archive would hold them.
    pub fn collect_histories(&self, base_version: Version) -> SiteHistories {
        let histories =
            self.histories.iter().filter_map(|(site, histories)| Some((site, histories.get(&base_version)?)));
        histories.map(|(site, history)| (site.clone(), history.clone())).collect()
    }

    /// Returns the record of a version that still accepts reports, as the archive would hold it.
    pub fn encode_open_metrics(&self, version: Version) -> Option<Vec<u8>> {
        let sites = self.get_open_evaluations().get(&version);
        let is_open = (self.get_min_reportable_version()..=self.latest_version).contains(&version);
        let encoded = sites.map(|sites| encode_metrics(sites, self.feature_level));
        encoded.or_else(|| is_open.then(|| encode_value(&SiteHistories::new())))
    }

    pub fn get_lost_records(&self) -> &BTreeMap<String, Option<Hash>> {
        &self.lost_records
    }

    /// Also accepts `value` for a lost record whose hash is unknown. The proposer must know that it is that record.
    pub(crate) fn import_archive_record(
        &mut self,
        key: String,
        value: Bytes,
        archive: &mut ArchiveRecords,
    ) -> Response {
        if self.feature_level >= FeatureLevel::V4 && self.lacks_lost_record_hash(&key) && value != LOST_RECORD {
            self.convert_record(&key, &value).map_err(|error| create_record_error(&key, error))?;
            Arc::make_mut(&mut self.lost_records).insert(key.clone(), Some(Hash::compute(&value)));
        }
        self.import_archive_records(vec![(key, value)], archive)
    }

    /// Returns whether `key` is lost and its hash is unknown, as after the restore of a backup by release 0.3.0.
    pub fn lacks_lost_record_hash(&self, key: &str) -> bool {
        self.lost_records.get(key) == Some(&None)
    }

    /// Skips a record that has been imported, unless it replaces a lost one, and one that neither the backup nor the
    /// layout lists.
    pub(crate) fn import_archive_records(
        &mut self,
        mut records: Vec<(String, Bytes)>,
        archive: &mut ArchiveRecords,
    ) -> Response {
        let has_files = self.layout.as_ref().is_some_and(|layout| !layout.get_spec().files.block_hashes.is_empty());
        if self.restores.is_empty() && !has_files {
            return Err(create_conflict("the cluster was not restored from a backup"));
        }
        records.retain(|(key, value)| {
            self.missing_archive_keys.contains(key)
                || self.lost_records.get(key).is_some_and(|hash| *hash == Some(Hash::compute(value)))
        });
        let mut versions = Vec::new();
        for (key, value) in records.extract_if(.., |(key, _)| parse_version_key(key).is_some()) {
            let hashes: Arc<[Hash]> = decode_message(&value).map_err(|error| create_record_error(&key, error))?;
            check_hash_count(&hashes, self.placement.stripes.len())?;
            versions.push((key, hashes));
        }
        let records = records.into_iter().map(|(key, value)| match self.convert_record(&key, &value) {
            Ok(value) => Ok((key, value)),
            Err(error) => Err(create_record_error(&key, error)),
        });
        let records = records.collect::<Result<ArchiveRecords, _>>()?;
        for (key, hashes) in versions {
            self.missing_archive_keys.remove(&key);
            Arc::make_mut(&mut self.lost_records).remove(&key);
            self.versions.extend(parse_version_key(&key).map(|version| (version, hashes)));
        }
        if !self.is_open() {
            records.iter().for_each(|(key, value)| self.index_record(key, value));
        } else if self.feature_level >= FeatureLevel::V4 && !records.is_empty() {
            for (key, value) in &records {
                match parse_evaluation_key(key) {
                    Some(version) => self.import_repaired_score(version, || decode_reports(value)),
                    None => self.index_record(key, value),
                }
            }
            self.replace_reverted_results();
        }
        for (key, value) in records {
            let (is_missing, lost_records) =
                (self.missing_archive_keys.remove(&key), Arc::make_mut(&mut self.lost_records));
            let was_lost = value != LOST_RECORD && lost_records.remove(&key).is_some();
            if is_missing && value == LOST_RECORD && self.feature_level >= FeatureLevel::V4 {
                lost_records.entry(key.clone()).or_default();
            }
            archive.extend((is_missing || was_lost).then_some((key, value)));
        }
        Ok(Outcome::Applied)
    }

    /// Returns the value that this restored cluster stores for a record of its backup.
    fn convert_record(&self, key: &str, value: &[u8]) -> Result<Vec<u8>, RecordError> {
        if value == LOST_RECORD {
            return Ok(value.to_vec());
        }
        if parse_history_key(key).is_none() {
            return decode_value::<serde::de::IgnoredAny>(value).map(|_| value.to_vec());
        }
        let backup_version = self.restores.values().next_back().copied().unwrap_or_default();
        // A backup may have kept a lost record's copy from before an earlier restore.
        let is_discarded = |round: Version| {
            let next_restore = self.restores.range(round..).next().filter(|_| self.feature_level >= FeatureLevel::V4);
            round > backup_version || next_restore.is_some_and(|(_, saved_version)| round > *saved_version)
        };
        let mut histories: SiteHistories = decode_value(value)?;
        histories.values_mut().for_each(|history| history.discard_rounds(is_discarded, self.get_receipt_timeline()));
        Ok(encode_value(&histories))
    }
}

impl BaseHistory {
    /// Turns the receipts that depend on a discarded round into `stale_base` refusals: the model does not contain them.
    fn discard_rounds(&mut self, is_round_discarded: impl Fn(Version) -> bool, timeline: Option<TimelineId>) {
        self.pending.clear();
        let is_discarded =
            |receipt: &Receipt| receipt.original.as_deref().unwrap_or(receipt).round.is_some_and(&is_round_discarded);
        self.refusals.extend(self.acknowledged.take_if(|receipt| is_discarded(receipt)));
        for receipt in self.refusals.iter_mut().filter(|receipt| is_discarded(receipt)) {
            *receipt = create_refusal(
                &receipt.site,
                receipt.submission_id,
                receipt.base_version,
                RefusalReason::StaleBase,
                timeline,
            );
        }
    }
}

//! A backup of the ledger, and the import of its archive into a restored cluster.

use moefed_protocol::backup::Backup;
use moefed_protocol::{ApiError, Receipt, RefusalReason, Version};

use crate::archive::{
    ArchiveRecords, SiteHistories, decode_value, encode_value, format_action_key, format_history_key, format_round_key,
    parse_history_key,
};
use crate::receipts::create_refusal;
use crate::state::create_conflict;
use crate::{BaseHistory, Ledger, Outcome, Response};

impl Ledger {
    /// Yields the versions published up to `last_version`, newest first. A restore skips version numbers.
    pub fn iterate_published_versions(&self, last_version: Version) -> impl Iterator<Item = Version> {
        let find_published = |version: Version| match self.restores.range(version.get_next()..).next() {
            Some((_, backup_version)) => version.min(*backup_version),
            None => version,
        };
        let newest_version = find_published(last_version.min(self.latest_version));
        std::iter::successors(Some(newest_version), move |version| version.get_previous().map(find_published))
    }

    pub(crate) fn iterate_archive_keys(&self, last_version: Version) -> impl Iterator<Item = String> {
        let rounds = self.iterate_published_versions(last_version);
        let history_keys = self.iterate_published_versions(last_version).map(format_history_key);
        history_keys.chain(rounds.map(format_round_key)).chain((0..self.get_action_count()).map(format_action_key))
    }

    pub fn create_backup(&self, time_ms: u64) -> Result<Backup, ApiError> {
        self.check_open()?;
        let revert_target = self.revert.map(|revert| revert.target);
        let versions = self.pinned_versions.iter().chain([&self.latest_version]).chain(&revert_target);
        Ok(Backup {
            cluster_id: self.cluster_id.clone(),
            created_at_ms: time_ms,
            layout: self.layout.as_deref().expect("an open cluster has a layout").clone(),
            settings: self.settings.clone(),
            accounts: self.iterate_accounts().cloned().collect(),
            version: self.latest_version,
            pinned_versions: self.pinned_versions.clone(),
            stripe_hashes: versions.map(|version| (*version, self.versions[version].to_vec())).collect(),
            restores: self.restores.clone(),
            action_count: self.get_action_count(),
            archive_keys: self.iterate_archive_keys(self.latest_version).collect(),
        })
    }

    /// Returns the histories of a base that is not stale, as the archive would hold them.
    pub fn collect_histories(&self, base_version: Version) -> SiteHistories {
        let histories =
            self.histories.iter().filter_map(|(site, histories)| Some((site, histories.get(&base_version)?)));
        histories.map(|(site, history)| (site.clone(), history.clone())).collect()
    }

    /// Does nothing if the record has been imported, or the backup does not list it.
    pub(crate) fn import_archive_record(
        &mut self,
        key: String,
        value: &[u8],
        archive: &mut ArchiveRecords,
    ) -> Response {
        let Some((_, backup_version)) = self.restores.last_key_value() else {
            return Err(create_conflict("the cluster was not restored from a backup"));
        };
        if self.missing_archive_keys.contains(&key) {
            let create_error = |error| ApiError::invalid_input(format!("archive record {key}: {error}"));
            let value = if parse_history_key(&key).is_some() {
                let mut histories: SiteHistories = decode_value(value).map_err(create_error)?;
                histories.values_mut().for_each(|history| history.discard_rounds_after(*backup_version));
                encode_value(&histories)
            } else {
                decode_value::<serde::de::IgnoredAny>(value).map_err(create_error)?;
                value.to_vec()
            };
            self.missing_archive_keys.remove(&key);
            archive.push((key, value));
        }
        Ok(Outcome::Applied)
    }
}

impl BaseHistory {
    /// Turns the receipts that depend on a later round into `stale_base` refusals: the model does not contain them.
    fn discard_rounds_after(&mut self, version: Version) {
        self.pending.clear();
        let is_discarded = |receipt: &Receipt| receipt.original.as_deref().unwrap_or(receipt).round > Some(version);
        self.refusals.extend(self.acknowledged.take_if(|receipt| is_discarded(receipt)));
        for receipt in self.refusals.iter_mut().filter(|receipt| is_discarded(receipt)) {
            *receipt =
                create_refusal(&receipt.site, receipt.submission_id, receipt.base_version, RefusalReason::StaleBase);
        }
    }
}

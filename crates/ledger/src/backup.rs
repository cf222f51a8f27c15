//! A backup of the ledger, and the creation of a cluster from one.
//!
//! A restore publishes the backup's weights under a higher version than any site has seen, like a revert. Every earlier
//! base is then stale. A receipt survives exactly if its round was published when the backup was taken.

use std::collections::BTreeSet;

use moefed_protocol::admin::{AccountSpec, Genesis, Role};
use moefed_protocol::backup::{Backup, Restore};
use moefed_protocol::round::{RoundRecord, compute_version_hash};
use moefed_protocol::{ApiError, FeatureLevel, Hash, Receipt, RefusalReason, Version};
use moefed_record::encode_message;

use crate::archive::{
    ArchiveRecords, SiteHistories, decode_value, encode_value, format_action_key, format_history_key, format_round_key,
    parse_history_key,
};
use crate::receipts::create_refusal;
use crate::state::{check_hash_count, create_conflict};
use crate::{BaseHistory, Ledger, Outcome, Response};

/// Leaves version numbers for later rounds, and keeps versions exact in JSON parsers that use f64.
const MAX_RESTORED_VERSION: Version = Version(1 << 52);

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

    fn iterate_archive_keys(&self, last_version: Version) -> impl Iterator<Item = String> {
        let rounds = self.iterate_published_versions(last_version);
        let history_keys = self.iterate_published_versions(last_version).map(format_history_key);
        history_keys.chain(rounds.map(format_round_key)).chain((0..self.get_action_count()).map(format_action_key))
    }

    pub fn create_backup(&self, time_ms: u64) -> Result<Backup, ApiError> {
        self.check_open()?;
        let versions = self.pinned_versions.iter().chain([&self.latest_version]);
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

    /// Returns the version that the most recent restore published.
    pub fn get_restored_version(&self) -> Option<Version> {
        self.restores.last_key_value().map(|(version, _)| *version)
    }

    fn from_restore(restore: &Restore, feature_level: FeatureLevel) -> Result<Self, ApiError> {
        let (backup, version) = (&restore.backup, restore.version);
        if version <= backup.version || version > MAX_RESTORED_VERSION {
            return Err(ApiError::invalid_input(format!(
                "version is {version}, expected above the backup's version {} and at most {MAX_RESTORED_VERSION}",
                backup.version
            )));
        }
        let get_hashes = |version: &Version| {
            let hashes = backup.stripe_hashes.get(version).map_or(&[][..], Vec::as_slice);
            check_hash_count(hashes, backup.layout.get_stripe_count()).map(|()| hashes)
        };
        let mut accounts: Vec<_> = backup.accounts.iter().map(|account| account.spec.clone()).collect();
        let token_hash = restore.operator_token_hash;
        if !accounts.iter().any(|account| account.token_hash == token_hash) {
            accounts.push(AccountSpec { name: format!("restore-{version}"), role: Role::Operator, token_hash });
        }
        let genesis = Genesis {
            cluster_id: backup.cluster_id.clone(),
            layout: backup.layout.clone(),
            stripe_hashes: get_hashes(&backup.version)?.to_vec(),
            nodes: restore.nodes.clone(),
            accounts,
            settings: backup.settings.clone(),
        };
        let mut ledger = Self::from_genesis(&genesis, feature_level)?;
        for account in &backup.accounts {
            ledger.accounts.set_state(&account.spec.name, account.state)?;
        }
        let operator = ledger.find_account_by_token(&token_hash).expect("the caller's token has an account");
        ledger.accounts.check_role(&operator.spec.name, Role::Operator)?;
        // A retry may choose another version, and must still be recognized.
        ledger.genesis_hash = Some(Hash::compute(&encode_message(&(backup, &restore.nodes))));
        ledger.versions = [(version, get_hashes(&backup.version)?.into())].into();
        for retained_version in backup.pinned_versions.range(..backup.version).chain([&backup.version]) {
            ledger.versions.insert(*retained_version, get_hashes(retained_version)?.into());
        }
        ledger.pinned_versions = backup.pinned_versions.range(..=backup.version).copied().collect();
        ledger.restores = backup.restores.clone();
        ledger.restores.insert(version, backup.version);
        (ledger.latest_version, ledger.min_base, ledger.open_round) = (version, version, version.get_next());
        // Sites reload the placement when its epoch differs from the one that they know.
        ledger.placement.epoch = version.0;
        ledger.actions.action_count = backup.action_count;
        if !ledger.iterate_archive_keys(backup.version).eq(backup.archive_keys.iter().cloned()) {
            return Err(ApiError::invalid_input("archive_keys does not match the backup's versions and action_count"));
        }
        ledger.missing_archive_keys = BTreeSet::from_iter(backup.archive_keys.iter().cloned());
        Ok(ledger)
    }

    pub(crate) fn restore_cluster(
        &mut self,
        restore: &Restore,
        feature_level: FeatureLevel,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        if self.adopt_first_state(Self::from_restore(restore, feature_level)?)? {
            let record = RoundRecord {
                round: restore.version,
                policy: self.settings.policy,
                contributions: Vec::new(),
                reverted_to: Some(restore.backup.version),
                opened_at_ms: time_ms,
                due_at_ms: Some(time_ms),
                closed_at_ms: Some(time_ms),
                published_at_ms: Some(time_ms),
                deadline_extension_ms: 0,
                version_hash: Some(compute_version_hash(&self.versions[&restore.version])),
            };
            archive.push((format_round_key(restore.version), encode_value(&record)));
        }
        Ok(Outcome::Applied)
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

//! The creation of a cluster from a backup.
//!
//! A restore publishes the backup's weights under a higher version than any site has seen, like a revert. Every earlier
//! base is then stale. A receipt survives exactly if its round was published when the backup was taken.

use std::collections::BTreeSet;

use moefed_protocol::admin::{AccountSpec, Genesis, Role};
use moefed_protocol::backup::Restore;
use moefed_protocol::round::{RoundRecord, compute_version_hash};
use moefed_protocol::{ApiError, FeatureLevel, Hash, Version};
use moefed_record::encode_message;

use crate::archive::{ArchiveRecords, encode_value, format_round_key};
use crate::state::check_hash_count;
use crate::{Ledger, Outcome, Response};

/// Leaves version numbers for later rounds, and keeps versions exact in JSON parsers that use f64.
const MAX_RESTORED_VERSION: Version = Version(1 << 52);

impl Ledger {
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
        for retained_version in backup
            .pinned_versions
            .iter()
            .chain(backup.stripe_hashes.keys())
            .filter(|retained| **retained <= backup.version)
        {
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
                feature_level,
                version_hash: Some(compute_version_hash(&self.versions[&restore.version])),
            };
            archive.push((format_round_key(restore.version), encode_value(&record)));
        }
        Ok(Outcome::Applied)
    }
}

//! The creation of a cluster from a backup.
//!
//! A restore publishes the backup's weights under a higher version than any site has seen, like a revert. Every earlier
//! base is then stale. A receipt survives exactly if its round was published when the backup was taken.
//!
//! A restore without a timeline is an entry of a log from below feature level 5. Only those have later actions to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::admin::{
    AccountSpec, AccountState, ActionRecord, AdminAction, OPERATOR_NAME, Role, find_bootstrap_operator,
};
use moefed_protocol::backup::{Restore, format_version_key};
use moefed_protocol::round::{RoundRecord, compute_version_hash};
use moefed_protocol::timeline::UnconfirmedRestore;
use moefed_protocol::{ApiError, FeatureLevel, Hash, NodeSpec, RequiredLevel, Version};
use moefed_record::encode_message;

use crate::archive::{ArchiveRecords, encode_value, format_round_key, parse_evaluation_key};
use crate::state::{check_hash_count, create_conflict};
use crate::{Ledger, Outcome, Response};

/// Leaves version numbers for later rounds, and keeps versions exact in JSON parsers that use f64.
pub(crate) const MAX_RESTORED_VERSION: Version = Version(1 << 52);

/// Returns whether the last of `later_actions` that changes the settings was sent at feature level 3 or above. Its
/// `outlier_rms_factor` is then no default of level 2.
fn has_later_level_3_settings(restore: &Restore) -> bool {
    let last_settings = restore.later_actions.iter().rev().find_map(|record| match &record.action {
        AdminAction::UpdateSettings { settings } => Some(settings),
        _ => None,
    });
    last_settings.is_some_and(|settings| settings.get_required_level() >= FeatureLevel::V3)
}

/// Identifies a restore. A retry may have another version and timeline, and other accounts if it has a timeline.
fn compute_restore_hash(restore: &Restore) -> Hash {
    let mut backup = restore.backup.clone();
    if restore.timeline.is_some() {
        (backup.accounts, backup.revoked_token_hashes) = Default::default();
    }
    Hash::compute(&encode_message(&(&backup, &restore.nodes)))
}

impl Ledger {
    /// Returns the version that the most recent restore published.
    pub fn get_restored_version(&self) -> Option<Version> {
        self.restores.last_key_value().map(|(version, _)| *version)
    }

    /// Returns, for each restore, the version that it published and the version of its backup.
    pub fn get_restores(&self) -> &BTreeMap<Version, Version> {
        &self.restores
    }

    /// Returns the nodes that the most recent restore or study left out. They may have been added again since.
    pub fn get_former_nodes(&self) -> &[NodeSpec] {
        &self.former_nodes
    }

    /// Returns the members and the former nodes, or none below the feature level whose backups list them.
    pub(crate) fn list_known_nodes(&self) -> Vec<NodeSpec> {
        let nodes = self.iterate_nodes().map(|node| &node.spec).chain(&self.former_nodes);
        nodes.filter(|_| self.feature_level >= FeatureLevel::V4).cloned().collect()
    }

    fn from_restore(
        restore: &Restore,
        feature_level: FeatureLevel,
        archive: &mut ArchiveRecords,
    ) -> Result<Self, ApiError> {
        let backup = &restore.backup;
        if let Some(study) = &backup.study {
            return Err(ApiError::invalid_input(format!("the backup is of study {study}, and has no accounts")));
        }
        let accounts = Vec::from_iter(backup.accounts.iter().map(|account| account.spec.clone()));
        let mut ledger = Self::create_cluster(&backup.cluster_id, &restore.nodes, &accounts, feature_level)?;
        for account in &backup.accounts {
            ledger.accounts.set_state(&account.spec.name, account.state)?;
        }
        ledger.genesis_hash = Some(compute_restore_hash(restore));
        ledger.members = backup.members.clone();
        ledger.former_nodes = restore.former_nodes.clone();
        ledger.load_backup(restore, archive)?;
        ledger.accounts.revoke_tokens(&backup.revoked_token_hashes);
        ledger.expire_invitations()?;
        let Some(timeline) = restore.timeline else {
            return ledger.authorize_caller(restore.operator_token_hash).map(|()| ledger);
        };
        let operator = ledger.authenticate_token(&restore.operator_token_hash)?.spec.name.clone();
        ledger.accounts.check_role(&operator, Role::Operator)?;
        ledger.timelines.random_ids.insert(restore.version, timeline);
        ledger.timelines.unconfirmed_restore =
            Some(UnconfirmedRestore { operator, backup_created_at_ms: backup.created_at_ms });
        Ok(ledger)
    }

    /// Fills a new named study from the backup of any study of this cluster.
    pub(crate) fn restore_study(
        &mut self,
        restore: &Restore,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Result<(), ApiError> {
        if restore.backup.cluster_id != self.cluster_id || !restore.later_actions.is_empty() {
            let message = format!("expected a backup of cluster {}, and no later_actions", self.cluster_id);
            return Err(ApiError::invalid_input(message));
        }
        self.load_backup(restore, archive)?;
        self.archive_restore(restore, time_ms, archive);
        Ok(())
    }

    /// Takes the study's part of the backup.
    fn load_backup(&mut self, restore: &Restore, archive: &mut ArchiveRecords) -> Result<(), ApiError> {
        let (backup, version, feature_level) = (&restore.backup, restore.version, self.feature_level);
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
        let published_hashes = get_hashes(&restore.reverted_to.unwrap_or(backup.version))?;
        self.initialize_model(&backup.layout, published_hashes, &backup.settings.upgrade_to(feature_level))?;
        self.versions = [(version, published_hashes.into())].into();
        let mut deferred_keys = Vec::new();
        for retained_version in backup
            .pinned_versions
            .iter()
            .chain(backup.stripe_hashes.keys())
            .filter(|retained| **retained <= backup.version)
        {
            if feature_level >= FeatureLevel::V4
                && backup.stripe_hashes.get(retained_version).is_some_and(Vec::is_empty)
            {
                // No weights have this hash, so no node takes the version as complete before its import.
                self.versions.insert(*retained_version, vec![Hash::default(); published_hashes.len()].into());
                deferred_keys.push(format_version_key(*retained_version));
            } else {
                self.versions.insert(*retained_version, get_hashes(retained_version)?.into());
            }
        }
        self.pinned_versions = backup.pinned_versions.range(..=backup.version).copied().collect();
        self.restores = backup.restores.clone();
        self.restores.insert(version, backup.version);
        self.skip_to_version(version);
        self.first_version = backup.first_version;
        self.earlier_first_versions = backup.earlier_first_versions.clone();
        (self.is_finished, self.is_paused) = (backup.is_finished, backup.is_finished);
        self.actions.action_count = backup.action_count;
        self.evaluations.first_version = backup.archive_keys.iter().filter_map(|key| parse_evaluation_key(key)).min();
        self.evaluations.final_best =
            backup.best_version.clone().filter(|best| self.versions.contains_key(&best.version));
        backup.other_best_versions.iter().for_each(|(criterion, best)| self.resume_search(criterion, best.clone()));
        self.migrate_best_version();
        self.evaluations.best_versions.first_versions = backup.search_first_versions.clone();
        if let Some(target) = restore.reverted_to {
            self.exclude_reverted_versions(version, target);
        }
        self.packages = backup.packages.clone();
        if !self.iterate_archive_keys(backup.version).eq(backup.archive_keys.iter().cloned()) {
            return Err(ApiError::invalid_input("archive_keys does not match the backup's versions and action_count"));
        }
        self.missing_archive_keys = BTreeSet::from_iter(backup.archive_keys.iter().cloned().chain(deferred_keys));
        let damaged_records =
            restore.damaged_records.iter().filter(|(key, _)| self.missing_archive_keys.contains(*key));
        self.lost_records = Arc::new(damaged_records.map(|(key, hash)| (key.clone(), Some(*hash))).collect());
        self.privacy.sites = backup.site_privacy.clone();
        self.merged_outliers = backup.merged_outliers.clone();
        self.repeat_actions(&restore.later_actions, archive);
        match &backup.site_sizes {
            Some(site_sizes) => *self.site_sizes = site_sizes.clone(),
            None if feature_level >= FeatureLevel::V4 && has_later_level_3_settings(restore) => {}
            None => self.migrate_outlier_factor(),
        }
        restore.reverted_to.into_iter().for_each(|target| self.revert_sizes(target));
        self.timelines.random_ids = backup.timeline_ids.clone();
        Ok(())
    }

    /// Applies the revocations of a repeated `restore`, which may be more than those of its first request.
    fn revoke_further_tokens(&mut self, restore: &Restore) -> Result<(), ApiError> {
        let Some(unconfirmed) = self.get_unconfirmed_restore() else { return Ok(()) };
        let (name, token_hashes) = (&unconfirmed.operator, &restore.backup.revoked_token_hashes);
        if token_hashes.contains(&self.get_account(name)?.spec.token_hash) {
            let message =
                format!("account {name} began this restore with a token that is now revoked: empty the nodes");
            return Err(create_conflict(message));
        }
        self.accounts.revoke_tokens(token_hashes);
        Ok(())
    }

    /// Makes `version` the latest one of a ledger that is not open yet, and every earlier base stale.
    pub(crate) fn skip_to_version(&mut self, version: Version) {
        (self.latest_version, self.min_base, self.open_round) = (version, version, version.get_next());
        // Sites reload the placement when its epoch differs from the one that they know.
        self.placement.epoch = version.0;
    }

    /// Skips an action that fails, and one that concerned the rounds or the nodes of the old cluster.
    fn repeat_actions(&mut self, records: &[ActionRecord], archive: &mut ArchiveRecords) {
        // Every version of the backup is imported, including those that an action releases.
        let imported_versions = self.versions.clone();
        for record in records {
            let is_in_effect = match &record.action {
                AdminAction::RevertModel { version } => {
                    self.restores.get(&self.latest_version) <= Some(version) || imported_versions.contains_key(version)
                }
                AdminAction::FinishStudy | AdminAction::ResumeRounds if self.feature_level < FeatureLevel::V4 => false,
                action @ (AdminAction::FinishStudy | AdminAction::ResumeRounds) => {
                    self.is_finished = *action == AdminAction::FinishStudy;
                    self.is_paused = self.is_finished;
                    true
                }
                action => action.outlasts_restore() && self.perform_action(action, record.time_ms, archive).is_ok(),
            };
            if is_in_effect {
                self.archive_action(record, archive);
            }
            self.versions.clone_from(&imported_versions);
        }
    }

    /// Repeats the actions that invalidate a token, and that a resumed `restore` has after those of its earlier requests.
    fn repeat_new_invalidations(&mut self, restore: &Restore, archive: &mut ArchiveRecords) -> Result<(), ApiError> {
        let first_index = restore.later_actions.iter().rposition(|it| self.has_action(it)).map_or(0, |index| index + 1);
        let mut records = restore.later_actions[first_index..].to_vec();
        records.retain(|record| match &record.action {
            // A resumption can end a suspension of `records`, but not the ledger's, which may be newer.
            AdminAction::SetAccountState { name, state: AccountState::Active } => {
                self.get_account(name).is_ok_and(|account| account.state == AccountState::Active)
            }
            AdminAction::SetAccountState { .. } => true,
            // The revocation may be newer, and the rotation would end it.
            AdminAction::RotateToken { name, .. } => {
                self.get_account(name).is_ok_and(|account| account.state != AccountState::Revoked)
            }
            _ => false,
        });
        if records.is_empty() {
            return Ok(());
        }
        // A request that would deactivate its own caller has no effect.
        let (mut ledger, mut action_records) = (self.clone(), ArchiveRecords::new());
        ledger.repeat_actions(&records, &mut action_records);
        ledger.authorize_caller(restore.operator_token_hash)?;
        *self = ledger;
        archive.extend(action_records);
        Ok(())
    }

    /// The caller needs an operator's rights for the import.
    fn authorize_caller(&mut self, token_hash: Hash) -> Result<(), ApiError> {
        if let Some(account) = self.find_account_by_token(&token_hash) {
            return self.accounts.check_role(&account.spec.name, Role::Operator);
        }
        if self.feature_level >= FeatureLevel::V4
            && let Some(account) = find_bootstrap_operator(self.iterate_accounts()).cloned()
        {
            return self.accounts.rotate_token(&account.spec.name, token_hash);
        }
        if self.feature_level == FeatureLevel::V1 || self.get_account(OPERATOR_NAME).is_err() {
            let name = format!("restore-{}", self.latest_version);
            return self.accounts.add_accounts(&[AccountSpec { name, role: Role::Operator, token_hash }]);
        }
        self.accounts.rotate_token(OPERATOR_NAME, token_hash)?;
        self.accounts.check_role(OPERATOR_NAME, Role::Operator)
    }

    fn archive_restore(&self, restore: &Restore, time_ms: u64, archive: &mut ArchiveRecords) {
        let record = RoundRecord {
            round: restore.version,
            policy: self.settings.policy,
            reverted_to: restore.reverted_to.or(Some(restore.backup.version)),
            opened_at_ms: time_ms,
            due_at_ms: Some(time_ms),
            closed_at_ms: Some(time_ms),
            published_at_ms: Some(time_ms),
            feature_level: self.feature_level.get_merge_level(),
            version_hash: Some(compute_version_hash(&self.versions[&restore.version])),
            ..RoundRecord::default()
        };
        archive.push((format_round_key(restore.version), encode_value(&record)));
    }

    pub(crate) fn restore_cluster(
        &mut self,
        restore: &Restore,
        feature_level: FeatureLevel,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        let mut action_records = ArchiveRecords::new();
        // Once a round has followed, a repeated request is a new restore, and no longer a retry.
        let has_later_round = feature_level > FeatureLevel::V1
            && self.get_restored_version().is_some_and(|version| version < self.latest_version);
        let result = self.adopt_first_state(Self::from_restore(restore, feature_level, &mut action_records)?);
        let message = "the cluster already exists on these nodes: stop all of them, and empty their data directories";
        if result.ok().filter(|_| !has_later_round).ok_or_else(|| create_conflict(message))? {
            archive.extend(action_records);
            self.archive_restore(restore, time_ms, archive);
        } else if restore.timeline.is_some() {
            self.revoke_further_tokens(restore)?;
        } else if self.feature_level >= FeatureLevel::V4 && !self.is_open() {
            self.repeat_new_invalidations(restore, archive)?;
        }
        Ok(Outcome::Applied)
    }
}

//! Starts the next study on empty nodes, from the backup of a finished one or from the operator's history alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::{Account, AccountState, PreviousStudy, Role};
use moefed_protocol::backup::{Backup, choose_first_version};
use moefed_protocol::{FeatureLevel, Version};

use super::history::get_incarnation;
use super::{Admin, BackupDirectory, ClusterSpec, OperatorHistory};
use crate::{ClientError, Result, StripeSource};

/// A version that exceeds the known one by this much follows a restore or a study that the history lacks.
const MAX_UNRECORDED_ROUND_COUNT: u64 = 1_000_000;

/// Returns the history of `returned_incarnation`, without the restores that its return has undone.
fn remove_undone_restores(history: &OperatorHistory, returned_incarnation: Option<Version>) -> OperatorHistory {
    let mut history = history.clone();
    if let Some(incarnation) = returned_incarnation {
        history.truncate_at(incarnation.get_next());
    }
    history
}

/// Inserts a study without rounds above every version of `history`. Sites then discard the receipts of the undone
/// restores, and no node takes the one in its `restored-version.json` for a restore that the caller has no record of.
fn skip_undone_versions(previous: &mut PreviousStudy, history: &OperatorHistory) {
    // Versions stay below the Unix time, so this also exceeds the undone rounds that `history` lacks.
    let min_version = Version(history.get_completion_time_ms().unwrap_or(0));
    let version = history.get_known_version().max(previous.final_version).get_next().max(min_version);
    previous.restores.insert(version, std::mem::replace(&mut previous.final_version, version));
    previous.earlier_first_versions.insert(version);
}

/// Returns the incarnation of `backup` if it has undone restores of its own study, and `backup` is newer than those.
fn find_returned_incarnation_of(backup: &Backup, history: &OperatorHistory) -> Option<Version> {
    let incarnation = history.find_returned_incarnation().filter(|it| *it == get_incarnation(&backup.restores))?;
    let mut undone_logs = history.logs.range(incarnation.get_next()..).map(|(_, log)| log);
    undone_logs
        .all(|log| log.first_version == backup.first_version && log.completed_at_ms < Some(backup.created_at_ms))
        .then_some(incarnation)
}

/// Returns whether `incarnation` has continued after the start of every later study. Reading its disks discards none.
fn has_replaced_later_studies(history: &OperatorHistory, incarnation: Version) -> bool {
    let first_version = history.logs[&incarnation].first_version;
    // An entry without a log, as from release 0.3.0, may be the start of a study.
    history.iterate_restores().all(|(_, version)| version <= incarnation || history.logs.contains_key(&version))
        && (history.logs.range(incarnation.get_next()..))
            .all(|(_, log)| log.first_version == first_version || history.has_continued_after(incarnation, log))
}

/// Returns whether the incarnation before `first_version` has continued after that start. The entry of `first_version`
/// in `restores` then discards published rounds.
fn has_discarded_rounds(
    history: &OperatorHistory,
    restores: &BTreeMap<Version, Version>,
    first_version: Version,
) -> bool {
    let incarnation = restores.range(..first_version).next_back().map(|(version, _)| *version).unwrap_or_default();
    history.logs.range(first_version..).next().is_some_and(|(_, log)| history.has_continued_after(incarnation, log))
}

impl Admin {
    /// Like [`Self::create_cluster`], with the accounts of `backup` in place of those of `spec`. Returns the version of
    /// `model`. The backup must be the study's last state, or a revoked site or a witnessed charge could be forgotten.
    pub async fn start_next_study(
        &self,
        backup: &BackupDirectory,
        history: &OperatorHistory,
        spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let mut history = history.clone();
        history.remove_unsent_actions();
        if let Some(cause) = self.find_backup_defect(backup, &history).await? {
            return Err(ClientError::InvalidInput(format!("cannot start a study from this backup: {cause}")));
        }
        let ledger = backup.get_ledger();
        let first_versions = ledger.earlier_first_versions.iter().copied().chain([ledger.first_version]);
        let mut previous_study = PreviousStudy {
            final_version: ledger.version,
            restores: ledger.restores.clone(),
            earlier_first_versions: first_versions.collect(),
            site_privacy: ledger.site_privacy.clone(),
            former_nodes: history.list_former_nodes(&spec.nodes, backup.list_nodes().await?),
            ..PreviousStudy::default()
        };
        if find_returned_incarnation_of(ledger, &history).is_some() {
            skip_undone_versions(&mut previous_study, &history);
        }
        self.import_next_model(previous_study, &history, &ledger.accounts, spec, model).await
    }

    /// Like [`Self::start_next_study`] without a backup. The history supplies the accounts' states and tokens.
    pub async fn recreate_cluster(
        &self,
        history: &OperatorHistory,
        spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let exported_version = model.get_exported_version(self.get_cluster_id());
        // A model that was exported from the restored cluster continues that one.
        let returned_incarnation = history.find_returned_incarnation().filter(|incarnation| {
            has_replaced_later_studies(history, *incarnation)
                && (exported_version < Some(history.get_restored_version())
                    || exported_version <= Some(history.logs[incarnation].latest_version))
        });
        let continued_history = remove_undone_restores(history, returned_incarnation);
        let logs = &continued_history.logs;
        let first_versions =
            logs.values().flat_map(|log| log.earlier_first_versions.iter().chain([&log.first_version]));
        let mut previous_study = PreviousStudy {
            final_version: self.find_final_version(&continued_history, &*model),
            restores: logs.values().next_back().map(|log| log.restores.clone()).unwrap_or_default(),
            earlier_first_versions: first_versions.copied().collect(),
            former_nodes: history.list_former_nodes(&spec.nodes, Vec::new()),
            ..PreviousStudy::default()
        };
        if returned_incarnation.is_some() {
            skip_undone_versions(&mut previous_study, history);
        }
        self.check_former_nodes(&previous_study.former_nodes, &spec.nodes).await?;
        let (mut history, token_hash) = (history.clone(), self.get_operator()?.token_hash);
        let caller = spec.accounts.iter().find(|account| account.token_hash == token_hash);
        history.remove_unconfirmed_rotations(|name, new_hash| {
            new_hash != token_hash && caller.is_some_and(|account| account.name == name)
        });
        let accounts = history.list_accounts(spec.accounts.clone());
        self.import_next_model(previous_study, &history, &accounts, spec, model).await
    }

    /// Returns the highest version of the last known incarnation that `history` or an exported model shows as published.
    fn find_final_version(&self, history: &OperatorHistory, model: &dyn StripeSource) -> Version {
        let known_version = history.get_known_version();
        let later_versions = known_version.0..known_version.0.saturating_add(MAX_UNRECORDED_ROUND_COUNT);
        let exported_version = model.get_exported_version(self.get_cluster_id());
        exported_version.filter(|version| later_versions.contains(&version.0)).unwrap_or(known_version)
    }

    async fn import_next_model(
        &self,
        mut previous: PreviousStudy,
        history: &OperatorHistory,
        accounts: &[Account],
        mut spec: ClusterSpec,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let caller = (self.get_operator()?.token_hash, Role::Operator, AccountState::Active);
        if accounts.iter().all(|account| (account.spec.token_hash, account.spec.role, account.state) != caller) {
            let message = "none of the previous study's active operators has the configuration's operator_token";
            return Err(ClientError::InvalidInput(message.into()));
        }
        self.require_feature_level(FeatureLevel::V3, "continue the versions and revocations of an earlier study")
            .await?;
        spec.accounts = accounts.iter().map(|account| account.spec.clone()).collect();
        previous.account_states = accounts.iter().map(|account| (account.spec.name.clone(), account.state)).collect();
        previous.earlier_first_versions.retain(|version| {
            previous.restores.contains_key(version) && !has_discarded_rounds(history, &previous.restores, *version)
        });
        previous.next_first_version = choose_first_version(previous.final_version, get_unix_millis());
        self.import_model(spec, Some(previous), model).await?;
        // After an interruption, the cluster keeps the version of the first call.
        Ok(self.get_round().await?.first_version)
    }

    async fn find_backup_defect(&self, backup: &BackupDirectory, history: &OperatorHistory) -> Result<Option<String>> {
        const REMEDY: &str = "use the last backup, or restore this one, run `moefed study finish` and create a new one";
        let (connection, ledger) = (self.get_operator()?, backup.get_ledger());
        let has_later_action = (backup.list_later_actions(history).await?.iter())
            .any(|later| later.known.is_confirmed || later.known.record.time_ms > ledger.created_at_ms);
        let history = remove_undone_restores(history, find_returned_incarnation_of(ledger, history));
        Ok(Some(if ledger.cluster_id != connection.cluster_id {
            format!("it is of cluster {}, but the configuration is for {}", ledger.cluster_id, connection.cluster_id)
        } else if !ledger.is_finished {
            format!("its study was not finished; {REMEDY}")
        } else if has_later_action || history.find_version_since(get_incarnation(&ledger.restores)) > ledger.version {
            format!("an operator's action, a restore or another study has followed it; {REMEDY}")
        } else {
            return Ok(None);
        }))
    }
}

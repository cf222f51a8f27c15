//! Creates a cluster from a backup and from the actions that the operator has recorded since.
//!
//! The steps are plan, begin and complete. After an interruption, the same three calls finish the restore.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::TransferProgress;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::api::LOG_INDEX_HEADER;
use moefed_protocol::backup::{Backup, Restore, RestoreOutcome, create_running_node_error};
use moefed_protocol::evaluation::MAX_REPORT_AGE;
use moefed_protocol::{ErrorCode, FeatureLevel, NodeSpec, Version};

use super::history::{get_action_id, get_added_node, get_incarnation, select_effective_actions};
use super::later_actions::LaterAction;
use super::{Admin, BackupDamage, BackupDirectory, OperatorHistory};
use crate::connection::{Request, parse_json};
use crate::{ClientError, Result};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// About 7 MB of JSON. Nodes before release 0.3.1 need every hash in the request, so fewer are not deferred.
const MAX_INLINE_HASH_COUNT: usize = 100_000;

impl BackupDirectory {
    /// Returns the actions after this backup that were sent without a response, and may or may not have taken effect.
    pub async fn list_unconfirmed_actions(&self, history: &OperatorHistory) -> Result<Vec<ActionRecord>> {
        let actions = self.list_later_actions(history).await?.into_iter().map(|later| later.known);
        Ok(actions.filter(|action| !action.is_confirmed).map(|action| action.record.clone()).collect())
    }

    /// Returns the backup's `search_first_versions`. Releases before 0.3.1 omit them. The current search then considers
    /// no version whose metrics were final when `best_metric` last changed from `off`, but always its best version.
    async fn find_search_first_versions(&self, saved_actions: &[ActionRecord]) -> BTreeMap<String, Version> {
        let ledger = self.get_ledger();
        let changes = Vec::from_iter(saved_actions.iter().filter_map(|record| match &record.action {
            AdminAction::UpdateSettings { settings } => Some((record.time_ms, settings.best_metric.as_deref())),
            _ => None,
        }));
        if ledger.search_first_versions.is_empty()
            && let Some(criterion) = &ledger.settings.best_metric
            && let Some([_, (time_ms, _)]) = changes.windows(2).rfind(|pair| pair[0].1 == Some("off"))
            && let Some(version) = self.find_latest_version_before(*time_ms).await
        {
            let first_version = Version(version.0.saturating_sub(MAX_REPORT_AGE));
            let first_version = ledger.best_version.iter().map(|best| best.version).fold(first_version, Version::min);
            if ledger.stripe_hashes.keys().any(|version| *version < first_version) {
                return [(criterion.clone(), first_version)].into();
            }
        }
        ledger.search_first_versions.clone()
    }

    /// Returns the members and the former nodes that this backup names, possibly more than once.
    pub(super) async fn list_nodes(&self) -> Result<Vec<NodeSpec>> {
        let actions = self.read_actions().await?;
        Ok(self.get_ledger().known_nodes.iter().cloned().chain(actions.iter().filter_map(get_added_node)).collect())
    }
}

/// Returns those of `later_actions` that a restore of `backup` repeats. Only accounts are common to all studies.
fn select_repeated_actions(
    history: &OperatorHistory,
    later_actions: &[LaterAction],
    backup: &Backup,
) -> Vec<ActionRecord> {
    let mut is_finished = backup.is_finished;
    // An action in the backup can supersede one that got no response.
    let mut actions = select_effective_actions(&history.list_actions(Some(backup)));
    let repeated_actions: BTreeMap<_, _> =
        later_actions.iter().map(|later| (get_action_id(later.known.record), &later.repeated_action)).collect();
    actions.retain(|action| repeated_actions.contains_key(&get_action_id(action.record)));
    actions.retain(|known| match &known.record.action {
        AdminAction::AddAccounts { .. } | AdminAction::SetAccountState { .. } | AdminAction::RotateToken { .. } => true,
        _ if known.first_version != backup.first_version => false,
        AdminAction::FinishStudy | AdminAction::ResumeRounds if known.may_precede(backup) => false,
        AdminAction::FinishStudy => !std::mem::replace(&mut is_finished, true),
        AdminAction::ResumeRounds => std::mem::take(&mut is_finished),
        action => action.outlasts_restore(),
    });
    let records = actions.into_iter().map(|action| action.record);
    records.map(|it| ActionRecord { action: repeated_actions[&get_action_id(it)].clone(), ..it.clone() }).collect()
}

/// Returns whether `saved_actions` finished the study with a final version that follows `backup_version`.
fn has_unpublished_final_version(saved_actions: &[ActionRecord], backup_version: Version) -> bool {
    let mut is_unpublished = false;
    for record in saved_actions.iter().rev() {
        match record.action {
            AdminAction::ResumeRounds => break,
            AdminAction::RevertModel { .. } => is_unpublished |= record.version > Some(backup_version),
            AdminAction::FinishStudy => return is_unpublished || record.version > Some(backup_version),
            _ => {}
        }
    }
    false
}

/// Returns the latest version of `backup` that neither a restore nor a revert has published.
fn find_last_round(saved_actions: &[ActionRecord], backup: &Backup) -> Version {
    let reverts = saved_actions.iter().filter(|record| matches!(record.action, AdminAction::RevertModel { .. }));
    let mut predecessors = backup.restores.clone();
    predecessors.extend(reverts.filter_map(|record| record.version).map(|it| (it, Version(it.0.saturating_sub(1)))));
    let steps = predecessors.into_iter().rev().take_while(|(version, _)| *version > backup.first_version);
    steps.fold(backup.version, |latest, (version, predecessor)| if version == latest { predecessor } else { latest })
}

/// Returns whether `saved_actions` finished the study in the incarnation of `backup`, or with its last round. Release
/// 0.2.0 omits `is_finished` and `site_sizes` from its backup of a later release's cluster.
fn is_finished_at(saved_actions: &[ActionRecord], backup: &Backup) -> bool {
    let last_round = if backup.site_sizes.is_none() { find_last_round(saved_actions, backup) } else { backup.version };
    let versions = Some(get_incarnation(&backup.restores).min(last_round))..=Some(backup.version);
    let mut records =
        saved_actions.iter().rev().take_while(|record| !matches!(record.action, AdminAction::ResumeRounds));
    records.any(|record| matches!(record.action, AdminAction::FinishStudy) && versions.contains(&record.version))
}

/// Returns the version before `backup_version` that the reverts published after it lead back to, if there is one.
fn find_revert_target(actions: &[&ActionRecord], backup_version: Version) -> Option<Version> {
    let mut ancestor = Version(u64::MAX);
    for record in actions.iter().rev() {
        if let (AdminAction::RevertModel { version: target }, Some(version)) = (&record.action, record.version)
            && backup_version < version
            && version <= ancestor
        {
            ancestor = *target;
        }
    }
    (ancestor < backup_version).then_some(ancestor)
}

impl Admin {
    /// Verifies `backup`, and returns the request that restores its intact parts onto `nodes`. It sends nothing.
    pub async fn plan_restore(
        &self,
        backup: &BackupDirectory,
        nodes: Vec<NodeSpec>,
        history: &OperatorHistory,
    ) -> Result<(Restore, BackupDamage)> {
        let (connection, ledger) = (self.get_operator()?, backup.get_ledger());
        if ledger.cluster_id != connection.cluster_id {
            return Err(ClientError::InvalidInput(format!(
                "the backup is of cluster {}, but the configuration is for cluster {}",
                ledger.cluster_id, connection.cluster_id
            )));
        }
        let damage = backup.find_damage().await?;
        let saved_actions = backup.read_actions().await?;
        let later_actions = backup.list_later_actions(history).await?;
        // A damaged record may be a revert that was published after the backup.
        let has_all_actions = saved_actions.len() as u64 == ledger.action_count;
        let mut study_actions = if has_all_actions {
            later_actions.iter().map(|later| later.known).collect()
        } else {
            history.list_actions(Some(ledger))
        };
        study_actions.retain(|action| action.first_version == ledger.first_version);
        let actions: Vec<_> = saved_actions.iter().chain(study_actions.iter().map(|action| action.record)).collect();
        let is_finished = ledger.is_finished
            || has_unpublished_final_version(&saved_actions, ledger.version)
            || (has_all_actions && is_finished_at(&saved_actions, ledger));
        let search_first_versions = backup.find_search_first_versions(&saved_actions).await;
        let ledger = &Backup { is_finished, search_first_versions, ..ledger.clone() };
        let mut restore = Restore {
            backup: ledger.clone(),
            version: Version(0),
            operator_token_hash: connection.token_hash,
            known_version: history.get_known_version(),
            reverted_to: find_revert_target(&actions, ledger.version),
            later_actions: select_repeated_actions(history, &later_actions, ledger),
            former_nodes: history.list_former_nodes(&nodes, backup.list_nodes().await?),
            damaged_records: backup.collect_record_hashes(&damage.record_keys),
            nodes,
            timeline: None,
        };
        damage.versions.iter().for_each(|version| restore.backup.remove_version(*version));
        Ok((restore, damage))
    }

    /// Creates the ledger on empty nodes, and returns the restored version. No site sees it before the restore is
    /// complete, so the caller can record it first.
    pub async fn begin_restore(&self, restore: &Restore, damage: &BackupDamage) -> Result<Version> {
        let weights_version = restore.reverted_to.unwrap_or(restore.backup.version);
        if damage.versions.contains(&weights_version) {
            return Err(ClientError::InvalidInput(format!(
                "cannot restore version {weights_version}: {}. Restore another backup, or pass --weights-version with \
                 one of this backup's intact versions: {:?}",
                damage.causes.join("; "),
                Vec::from_iter(restore.backup.stripe_hashes.keys().map(|version| version.0))
            )));
        }
        self.check_former_nodes(&restore.former_nodes, &restore.nodes).await?;
        // Release 0.1.0 refuses version 0 itself, but would create a ledger with any other.
        if restore.version != Version(0) {
            self.require_feature_level(FeatureLevel::V2, "import a backup's records from this release's `moefed`")
                .await?;
        }
        let mut restore = restore.clone();
        if restore.backup.stripe_hashes.values().map(Vec::len).sum::<usize>() > MAX_INLINE_HASH_COUNT {
            restore.defer_stripe_hashes();
        }
        let request = Request::post_json("/v1/cluster/restore".into(), &restore);
        let response = self.send_creation_request(&request).await;
        let error_code = response.as_ref().err().and_then(ClientError::get_api_code);
        if restore.version == Version(0) && error_code == Some(ErrorCode::InvalidInput) {
            self.require_feature_level(FeatureLevel::V2, "choose the version of a restore").await?;
        }
        Ok(parse_json::<RestoreOutcome>(&request, &response?)?.version)
    }

    /// Fails if one of `former_nodes` answers and has a ledger.
    pub(super) async fn check_former_nodes(&self, former_nodes: &[NodeSpec], members: &[NodeSpec]) -> Result<()> {
        let connection = self.get_operator()?;
        let check_node = async |node: &NodeSpec| {
            if members.iter().any(|member| member.api_address == node.api_address) {
                return Ok(());
            }
            let request = Request::get("/healthz".into());
            let response = connection.send_to_address(&node.api_address, &request, TransferProgress::default());
            match tokio::time::timeout(PROBE_TIMEOUT, response).await {
                Ok(Ok(response)) if response.headers().get(LOG_INDEX_HEADER).is_some_and(|index| index != "0") => {
                    Err(create_running_node_error(node))
                }
                _ => Ok(()),
            }
        };
        Ok(join_all(former_nodes.iter().map(check_node)).await.into_iter().collect::<Result<(), _>>()?)
    }

    /// Imports the backup's records and weights, and opens the first round.
    pub async fn complete_restore(&self, backup: &BackupDirectory, damage: &BackupDamage) -> Result<()> {
        self.import_backup(backup, damage).await?;
        self.open_cluster().await
    }
}

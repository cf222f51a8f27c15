//! Creates a cluster from a backup. Only the accounts come from elsewhere too.
//!
//! The steps are plan, begin and complete. After an interruption, the same three calls finish the restore. The cluster
//! then serves other accounts once the caller executes [`AdminAction::ConfirmRestore`].

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::TransferProgress;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::api::LOG_INDEX_HEADER;
use moefed_protocol::backup::{Backup, Restore, RestoreOutcome, create_running_node_error};
use moefed_protocol::evaluation::MAX_REPORT_AGE;
use moefed_protocol::{NodeSpec, Version};

use super::{Admin, BackupDamage, BackupDirectory, Predecessor};
use crate::connection::{Request, parse_json};
use crate::{ClientError, Result};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// About 7 MB of JSON. More hashes than these are imported as records.
const MAX_INLINE_HASH_COUNT: usize = 100_000;

impl BackupDirectory {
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
        let added_nodes = self.read_actions().await?.into_iter().filter_map(|record| match record.action {
            AdminAction::AddNode { node } => Some(node),
            _ => None,
        });
        Ok(self.get_ledger().known_nodes.iter().cloned().chain(added_nodes).collect())
    }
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

/// Returns whether `saved_actions` finished the study in the timeline of `backup`, or with its last round. Release
/// 0.2.0 omits `is_finished` and `site_sizes` from its backup of a later release's cluster.
fn is_finished_at(saved_actions: &[ActionRecord], backup: &Backup) -> bool {
    let last_round = if backup.site_sizes.is_none() { find_last_round(saved_actions, backup) } else { backup.version };
    let initial_version = backup.restores.keys().next_back().copied().unwrap_or_default();
    let versions = Some(initial_version.min(last_round))..=Some(backup.version);
    let mut records =
        saved_actions.iter().rev().take_while(|record| !matches!(record.action, AdminAction::ResumeRounds));
    records.any(|record| matches!(record.action, AdminAction::FinishStudy) && versions.contains(&record.version))
}

/// Returns the version before `backup_version` that the reverts published after it lead back to, if there is one.
fn find_revert_target(actions: &[ActionRecord], backup_version: Version) -> Option<Version> {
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

/// Returns `restore` as it is sent. Fails if the weights that it would publish are damaged.
pub(super) fn prepare_request(restore: &Restore, damage: &BackupDamage) -> Result<Restore> {
    let weights_version = restore.reverted_to.unwrap_or(restore.backup.version);
    if damage.versions.contains(&weights_version) {
        return Err(ClientError::InvalidInput(format!(
            "cannot restore version {weights_version}: {}. Restore another backup, or pass --weights-version with \
                 one of this backup's intact versions: {:?}",
            damage.causes.join("; "),
            Vec::from_iter(restore.backup.stripe_hashes.keys().map(|version| version.0))
        )));
    }
    let mut restore = restore.clone();
    if restore.backup.stripe_hashes.values().map(Vec::len).sum::<usize>() > MAX_INLINE_HASH_COUNT {
        restore.defer_stripe_hashes();
    }
    Ok(restore)
}

impl Admin {
    /// Verifies `backup`, and returns the request that restores its intact parts onto `nodes`. It sends nothing.
    pub async fn plan_restore(
        &self,
        backup: &BackupDirectory,
        nodes: Vec<NodeSpec>,
        predecessor: &Predecessor,
    ) -> Result<(Restore, BackupDamage)> {
        self.check_cluster_id(backup)?;
        let (ledger, damage, saved_actions) =
            (backup.get_ledger(), backup.find_damage().await?, backup.read_actions().await?);
        let has_all_actions = saved_actions.len() as u64 == ledger.action_count;
        let is_finished = ledger.is_finished
            || has_unpublished_final_version(&saved_actions, ledger.version)
            || (has_all_actions && is_finished_at(&saved_actions, ledger));
        let mut restore = Restore {
            backup: Backup {
                is_finished,
                search_first_versions: backup.find_search_first_versions(&saved_actions).await,
                accounts: predecessor.accounts.list_accounts(),
                revoked_token_hashes: predecessor.accounts.get_revoked_token_hashes().clone(),
                ..ledger.clone()
            },
            version: Version(0),
            operator_token_hash: self.get_operator()?.token_hash,
            known_version: predecessor.known_version,
            reverted_to: find_revert_target(&saved_actions, ledger.version),
            later_actions: Vec::new(),
            former_nodes: predecessor.list_former_nodes(&nodes, backup.list_nodes().await?),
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
        let restore = prepare_request(restore, damage)?;
        self.check_former_nodes(&restore.former_nodes, &restore.nodes).await?;
        self.require_current_nodes("a restore").await?;
        let request = Request::post_json("/v1/cluster/restore".into(), &restore);
        Ok(parse_json::<RestoreOutcome>(&request, &self.send_creation_request(&request).await?)?.version)
    }

    pub(super) fn check_cluster_id(&self, backup: &BackupDirectory) -> Result<()> {
        let (saved_id, cluster_id) = (&backup.get_ledger().cluster_id, self.get_cluster_id());
        if saved_id == cluster_id {
            return Ok(());
        }
        let message = format!("the backup is of cluster {saved_id}, but the configuration is for cluster {cluster_id}");
        Err(ClientError::InvalidInput(message))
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

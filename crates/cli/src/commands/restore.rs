//! `moefed backup restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{BackupDirectory, ClientError};
use moefed_platform::OsFileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::{AccountSpec, AccountState, ActionRecord, AdminAction, OPERATOR_NAME, Role};
use moefed_protocol::backup::{Backup, Restore};
use moefed_protocol::{ErrorCode, Hash, Version};
use moefed_provision::Deployment;
use serde::Serialize;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{describe_action, format_list, format_time};
use crate::exit::{ExitStatus, create_error};

/// Create the cluster from a backup on running, empty nodes; rounds after the backup are discarded
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed backup restore backups/2027-01-06 --config admin.toml")]
pub struct RestoreCommand {
    #[command(flatten)]
    admin: AdminOptions,
    directory: PathBuf,
    /// The version that publishes the backup's weights; it must exceed every version that a site has seen
    /// [default: the nodes' Unix time in milliseconds, or 10,000,000 above the highest known version if that is later]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    version: Option<u64>,
    /// Publish the backup's latest weights although a revert has undone them
    #[arg(long)]
    ignore_revert: bool,
    /// Publish the weights of this pinned or best version of the backup, as when its latest weights are damaged
    #[arg(long, value_name = "VERSION", conflicts_with = "ignore_revert")]
    weights_version: Option<Version>,
}

#[derive(Serialize)]
struct RestoreReport {
    version: Version,
    backup_version: Version,
    /// The version whose weights were published. A revert makes it lower than `backup_version`.
    weights_version: Version,
    /// The first error in each damaged file of the backup.
    damage: Vec<String>,
    /// The records and the versions that are not restored because of it.
    damaged_records: BTreeSet<String>,
    /// The records that the cluster had lost when the backup was taken.
    lost_records: Vec<String>,
    damaged_versions: BTreeSet<Version>,
    /// The versions that were damaged on every replica when the backup was taken.
    lost_versions: BTreeSet<Version>,
    repeated_actions: Vec<String>,
    failed_actions: Vec<String>,
    /// Sent after the backup without a response. Those that invalidate a token are among `repeated_actions` too.
    unconfirmed_actions: Vec<String>,
    /// The accounts whose token in this directory is not the one that the cluster accepts.
    outdated_accounts: Vec<String>,
    is_caller_token_replaced: bool,
    unknown: String,
}

/// A command that could not read the current settings has recorded the defaults as a placeholder.
fn describe_attempt(action: &AdminAction) -> String {
    match action {
        AdminAction::UpdateSettings { settings } if *settings == Default::default() => "change the settings".into(),
        action => describe_action(action),
    }
}

impl RestoreCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect(context)?;
        let backup = BackupDirectory::open(&self.directory, Arc::new(OsFileSystem)).await?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let client = self.admin.prepare_bootstrap_client(context, client, &mut deployment).await?;
        let history = deployment.read_history()?;
        let (mut restore, damage) = client.plan_restore(&backup, deployment.list_nodes(), &history).await?;
        self.apply_options(&mut restore, backup.get_ledger())?;
        let mut outdated_accounts = deployment.list_accounts();
        let token_hashes = reconcile_tokens(&mut restore, &backup.read_actions().await?, &outdated_accounts);
        outdated_accounts.retain(|account| token_hashes.get(&account.name) != Some(&account.token_hash));
        let version = client
            .begin_restore(&restore, &damage)
            .await
            .map_err(|error| add_inactive_caller_remedy(error, &restore, &token_hashes))?;
        deployment.record_restore(version)?;
        check_resumed_option("--version", self.version.map(Version), version)?;
        client.complete_restore(&backup, &damage).await?;

        let weights_version = client.get_round_record(version).await?.reverted_to.unwrap_or(restore.backup.version);
        let archived_ids: BTreeSet<_> = client.list_actions().await?.iter().map(|record| record.request_id).collect();
        let describe_actions = |is_archived| {
            let records = restore.later_actions.iter();
            let records = records.filter(|record| archived_ids.contains(&record.request_id) == is_archived);
            records.map(|record| describe_action(&record.action)).collect()
        };
        // A token that no record knows may have been rotated away, so its rights end with the restore.
        let is_caller_token_replaced = token_hashes.values().all(|hash| *hash != restore.operator_token_hash);
        if is_caller_token_replaced {
            let mut operators = client.list_accounts().await?;
            operators.retain(|account| (account.role, account.state) == (Role::Operator, AccountState::Active));
            // The ledger has given the caller's token to the bootstrap operator.
            let name = operators.into_iter().map(|account| account.name).min_by_key(|name| name != OPERATOR_NAME);
            if let Some((name, &token_hash)) = name.and_then(|name| token_hashes.get_key_value(&name)) {
                if outdated_accounts.extract_if(.., |account| account.name == *name).count() > 0 {
                    deployment.rotate_token(&client, name, Role::Operator).await?;
                } else {
                    client.execute(AdminAction::RotateToken { name: name.clone(), token_hash }).await?;
                }
            }
        }
        let expected_weights = self.weights_version.or(self.ignore_revert.then_some(restore.backup.version));
        check_resumed_option("the weights of version", expected_weights, weights_version)?;
        let unconfirmed_actions = backup.list_unconfirmed_actions(&history).await?;
        let known_until_ms = history.get_completion_time_ms().unwrap_or(0).max(restore.backup.created_at_ms);
        let report = RestoreReport {
            version,
            backup_version: restore.backup.version,
            weights_version,
            damage: damage.causes,
            damaged_records: damage.record_keys,
            lost_records: backup.list_lost_records().into_iter().map(String::from).collect(),
            damaged_versions: damage.versions,
            lost_versions: backup.get_lost_versions().clone(),
            repeated_actions: describe_actions(true),
            failed_actions: describe_actions(false),
            unconfirmed_actions: unconfirmed_actions.iter().map(|record| describe_attempt(&record.action)).collect(),
            outdated_accounts: outdated_accounts.into_iter().map(|account| account.name).collect(),
            is_caller_token_replaced,
            unknown: format!(
                "Actions from other directories, through the API or with release 0.1.0 are known until {}. Repeat any \
                 later revocation, token rotation, revert or change of settings. Keep the old nodes stopped: only \
                 those that could be reached were checked.",
                format_time(known_until_ms)
            ),
        };
        context.print_result(&report, || describe_report(&report))
    }

    fn apply_options(&self, restore: &mut Restore, backup: &Backup) -> Result<()> {
        restore.version = self.version.map_or(restore.version, Version);
        if let Some(version) = self.weights_version.filter(|version| !backup.stripe_hashes.contains_key(version)) {
            let versions = format_list(backup.stripe_hashes.keys());
            let message = format!("--weights-version is {version}, expected one of the backup's versions: {versions}");
            return Err(create_error(ExitStatus::BadInput, message));
        }
        if self.ignore_revert || self.weights_version.is_some() {
            restore.reverted_to = self.weights_version;
            restore.later_actions.retain(|record| !matches!(record.action, AdminAction::RevertModel { .. }));
        }
        let Some(target) = restore.reverted_to.filter(|target| !backup.stripe_hashes.contains_key(target)) else {
            return Ok(());
        };
        let message = format!(
            "a revert to version {target} has undone this backup's version {}, and the backup lacks version {target}: \
             restore a backup of version {target} or earlier, or pass --ignore-revert",
            restore.backup.version
        );
        Err(create_error(ExitStatus::Refused, message))
    }
}

/// Adds the remedy to `error` if it refuses a caller whom one of `restore.later_actions` deactivates.
fn add_inactive_caller_remedy(
    error: ClientError,
    restore: &Restore,
    token_hashes: &BTreeMap<String, Hash>,
) -> anyhow::Error {
    let deactivation = restore.later_actions.iter().rfind(|record| {
        matches!(&record.action, AdminAction::SetAccountState { name, state }
            if *state != AccountState::Active && token_hashes.get(name) == Some(&restore.operator_token_hash))
    });
    match (deactivation, error.get_api_code()) {
        (Some(record), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)) => anyhow::Error::from(error).context(format!(
            "the restore repeats {:?}, so pass the file of the first active operator as --config accounts/NAME.toml",
            describe_action(&record.action)
        )),
        _ => error.into(),
    }
}

/// The cluster keeps the choices of the first run of a restore.
fn check_resumed_option(name: &str, requested_version: Option<Version>, actual_version: Version) -> Result<()> {
    let Some(requested_version) = requested_version.filter(|version| *version != actual_version) else { return Ok(()) };
    let message = format!(
        "an earlier run began this restore with {name} {actual_version}, not {requested_version}: omit the option, or \
         restore onto empty nodes"
    );
    Err(create_error(ExitStatus::Refused, message))
}

/// Returns the token that `records` last assign to each account.
fn collect_assigned_tokens<'a>(records: impl Iterator<Item = &'a ActionRecord>) -> BTreeMap<String, Hash> {
    let assignments = records.flat_map(|record| match &record.action {
        AdminAction::AddAccounts { accounts } => {
            accounts.iter().map(|account| (account.name.clone(), account.token_hash)).collect()
        }
        AdminAction::RotateToken { name, token_hash } => vec![(name.clone(), *token_hash)],
        _ => Vec::new(),
    });
    assignments.collect()
}

/// Returns each account's token after the restore, to which it adds the rotations that only the inventory shows. If an
/// account still has its first token in the backup, any other token in the inventory is newer. A revoked account is left
/// as it is, because that rotation may precede the revocation.
fn reconcile_tokens(
    restore: &mut Restore,
    saved_actions: &[ActionRecord],
    inventory: &[AccountSpec],
) -> BTreeMap<String, Hash> {
    let assigned_hashes = collect_assigned_tokens(saved_actions.iter().chain(&restore.later_actions));
    let accounts = restore.backup.accounts.iter();
    let mut token_hashes: BTreeMap<_, _> =
        accounts.map(|account| (account.spec.name.clone(), account.spec.token_hash)).collect();
    // An unreadable record, or one of an earlier study, may be the rotation that replaced the inventory's token.
    let has_all_actions =
        saved_actions.len() as u64 == restore.backup.action_count && restore.backup.first_version == Version(0);
    for AccountSpec { name, token_hash, .. } in inventory.iter().cloned() {
        if has_all_actions
            && !assigned_hashes.contains_key(&name)
            && token_hashes.get(&name).is_some_and(|hash| *hash != token_hash)
            && !restore.backup.accounts.iter().any(|it| it.spec.name == name && it.state == AccountState::Revoked)
        {
            let record = ActionRecord {
                // A repeated command must find its record again.
                request_id: u64::from_le_bytes(*token_hash.0.first_chunk().expect("a hash has 32 bytes")),
                operator: OPERATOR_NAME.into(),
                time_ms: get_unix_millis(),
                action: AdminAction::RotateToken { name, token_hash },
                version: None,
            };
            restore.later_actions.insert(0, record);
        }
    }
    token_hashes.extend(collect_assigned_tokens(restore.later_actions.iter()));
    token_hashes
}

fn describe_report(report: &RestoreReport) -> String {
    let mut lines = vec![format!(
        "The weights of version {} are published as version {}. Rounds after version {} are discarded.",
        report.weights_version, report.version, report.backup_version
    )];
    if !report.damage.is_empty() {
        lines.push(format!(
            "The backup is damaged: {}. Versions left out: {}. Records lost: {}, among them {}. To get them, empty the \
             nodes and restore an intact copy.",
            report.damage.join("; "),
            format_list(&report.damaged_versions),
            report.damaged_records.len(),
            format_list(report.damaged_records.iter().take(8))
        ));
    }
    if !report.lost_records.is_empty() {
        let (count, keys) = (report.lost_records.len(), format_list(report.lost_records.iter().take(8)));
        lines.push(format!("The backup lacks {count} records that the cluster had lost, among them {keys}."));
    }
    if !report.lost_versions.is_empty() {
        let versions = format_list(&report.lost_versions);
        lines.push(format!("The backup lacks pinned or best versions that the cluster had lost: {versions}."));
    }
    lines.extend(report.repeated_actions.iter().map(|action| format!("Repeated: {action}.")));
    lines.extend(report.failed_actions.iter().map(|action| format!("Could not repeat: {action}.")));
    for action in report.unconfirmed_actions.iter().filter(|action| !report.failed_actions.contains(action)) {
        let outcome = if report.repeated_actions.contains(action) { "repeated" } else { "not repeated" };
        lines.push(format!("Sent without a response, and {outcome}: {action}."));
    }
    if report.is_caller_token_replaced {
        lines.push(
            "The token that ran this command was unknown and no longer works. This directory has the current one."
                .into(),
        );
    }
    if !report.outdated_accounts.is_empty() {
        lines.push(format!(
            "The cluster does not know this directory's tokens of {}: run `moefed account add` or `rotate-token`.",
            format_list(&report.outdated_accounts)
        ));
    }
    lines.push(report.unknown.clone());
    lines.join("\n")
}

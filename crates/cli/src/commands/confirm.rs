//! `moefed backup confirm`, and the review of a restored cluster that precedes it.

use std::collections::BTreeMap;

use anyhow::Result;
use moefed_client::Admin;
use moefed_protocol::Settings;
use moefed_protocol::admin::{AccountInfo, AccountState, AdminAction};
use moefed_protocol::study::StudyMembers;
use moefed_provision::{Deployment, LoggedCommand};
use serde::Serialize;
use serde_json::json;

use super::study::format_members;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_list, format_table, format_time, format_variant, list_settings};
use crate::exit::ExitStatus;

/// Let a restored cluster serve its sites, once you have checked its accounts and settings
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed backup confirm --config admin.toml")]
pub struct ConfirmCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// Only print the accounts, the settings, the studies' members and this directory's commands since the backup
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
pub struct Review {
    accounts: Vec<AccountInfo>,
    /// The active accounts whose token in this directory is not the one that the cluster accepts.
    outdated_accounts: Vec<String>,
    settings: Settings,
    /// With the members of their backups, some of whom may have been removed since.
    study_members: BTreeMap<String, StudyMembers>,
    backup_created_at_ms: u64,
    commands: Vec<LoggedCommand>,
}

impl Review {
    /// Returns `None` unless a restore awaits its confirmation.
    pub async fn collect(client: &Admin, deployment: &Deployment) -> Result<Option<Self>> {
        let round = client.get_round().await?;
        let Some(restore) = round.unconfirmed_restore else { return Ok(None) };
        let own_hashes =
            BTreeMap::from_iter(deployment.list_accounts().into_iter().map(|spec| (spec.name, spec.token_hash)));
        let (mut accounts, mut outdated_accounts) = (client.list_accounts().await?, Vec::new());
        for AccountInfo { name, state, token_hash, .. } in &mut accounts {
            let is_outdated =
                token_hash.take().zip(own_hashes.get(name)).is_some_and(|(hash, own_hash)| hash != *own_hash);
            outdated_accounts.extend((is_outdated && *state == AccountState::Active).then(|| name.clone()));
        }
        let backup_created_at_ms = restore.backup_created_at_ms;
        let commands = deployment.list_commands(backup_created_at_ms)?;
        let studies = client.list_studies().await?.into_iter();
        let study_members = studies.map(|study| (study.name, study.members.unwrap_or_default())).collect();
        Ok(Some(Self {
            accounts,
            outdated_accounts,
            settings: round.settings,
            study_members,
            backup_created_at_ms,
            commands,
        }))
    }

    pub fn format_text(&self) -> String {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for account in &self.accounts {
            names.entry([format_variant(account.state), format_variant(account.role)]).or_default().push(&account.name);
        }
        let account_rows = names.into_iter().map(|([state, role], names)| [state, role, format_list(names)]);
        let mut sections = vec![
            format_table(["STATE", "ROLE", "ACCOUNTS"], account_rows),
            format_table(["SETTING", "VALUE"], list_settings(&self.settings)),
        ];
        sections.extend(self.study_members.iter().map(|(name, it)| format!("Study {name}\n{}", format_members(it))));
        if !self.outdated_accounts.is_empty() {
            sections.push(format!("This directory has replaced tokens of: {}.", format_list(&self.outdated_accounts)));
        }
        let commands =
            self.commands.iter().map(|logged| format!("\n  {}  {}", format_time(logged.time_ms), logged.command));
        sections.push(format!(
            "{} commands of this directory followed the backup of {}. Only their revocations and rotations are restored, \
             and the added accounts and suspensions that got a response.{}",
            self.commands.len(),
            format_time(self.backup_created_at_ms),
            String::from_iter(commands)
        ));
        Vec::from_iter(sections.iter().map(|section| section.trim_end())).join("\n\n")
    }
}

impl ConfirmCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let (client, deployment) = (self.admin.connect(context)?, Deployment::open_beside(&self.admin.config)?);
        // A revocation may have been attempted while the restore was incomplete.
        if !self.dry_run && client.get_round().await?.unconfirmed_restore.is_some() {
            for name in deployment.copy_accounts(&client).await? {
                client.execute(AdminAction::SetAccountState { name, state: AccountState::Revoked }).await?;
            }
        }
        let Some(review) = Review::collect(&client, &deployment).await? else {
            context.print_result(&json!({"is_confirmed": true}), || "No restore awaits its confirmation.".into())?;
            return Ok(ExitStatus::Success);
        };
        if !self.dry_run {
            client.execute(AdminAction::ConfirmRestore).await?;
        }
        let mut report = json!(review);
        report["is_confirmed"] = json!(!self.dry_run);
        let outcome =
            if self.dry_run { "The restore is not confirmed." } else { "Confirmed: the cluster serves its sites." };
        context.print_result(&report, || format!("{}\n{outcome}", review.format_text()))?;
        Ok(ExitStatus::Success)
    }
}

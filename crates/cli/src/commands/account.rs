//! `moefed account`: the sites, operators and auditors of a running cluster.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use moefed_client::{Admin, ClientError};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::ErrorCode;
use moefed_protocol::admin::{AccountState, AdminAction, Role};
use moefed_protocol::invitation::find_invitation_expiry;
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_provision::site_list::read_site_names;
use moefed_provision::{Deployment, LockedDeployment};
use serde_json::json;

use super::invite::InviteCommand;
use crate::admin_options::{AdminOptions, print_action};
use crate::context::Context;
use crate::describe::{format_table, format_variant};
use crate::exit::{ExitStatus, create_error};

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    Invite(InviteCommand),
    Add(AddCommand),
    /// List every account with its role and state
    #[command(after_help = "Example:\n  moefed account list --config admin.toml")]
    List(AdminOptions),
    /// Refuse an account's requests until it is resumed
    #[command(after_help = "Example:\n  moefed account suspend st-marys --config admin.toml")]
    Suspend(AccountArguments),
    /// End a suspension
    #[command(after_help = "Example:\n  moefed account resume st-marys --config admin.toml")]
    Resume(AccountArguments),
    /// Invalidate an account's token for good
    #[command(after_help = "Example:\n  moefed account revoke st-marys --config admin.toml")]
    Revoke(AccountArguments),
    RotateToken(RotateCommand),
}

#[derive(clap::Args)]
pub struct AccountArguments {
    #[command(flatten)]
    admin: AdminOptions,
    /// The name of a site, an operator or an auditor
    name: String,
}

/// Replace an account's token; the old one stops working at once
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed account rotate-token st-marys --config admin.toml")]
pub struct RotateCommand {
    #[command(flatten)]
    account: AccountArguments,
    /// For a site that has lost its kit: write one in the mode differential, unless this directory still has it
    #[arg(long)]
    new_kit: bool,
}

/// Write credentials for new accounts and register them; existing accounts are left unchanged
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed account add st-marys --config admin.toml
  moefed account add --from-csv sites.csv --config admin.toml
  moefed account add alice --role operator --config admin.toml")]
pub struct AddCommand {
    #[command(flatten)]
    admin: AdminOptions,
    #[arg(required_unless_present = "from_csv")]
    names: Vec<String>,
    /// A list with a column called "site" or "name"
    #[arg(long, value_name = "FILE")]
    from_csv: Option<PathBuf>,
    #[arg(long, default_value = "site", value_parser = PossibleValuesParser::new(["site", "operator", "auditor", "study_operator"])
        .try_map(|text| serde_json::from_value::<Role>(text.into())))]
    role: Role,
    /// The new kits' privacy mode: differential, consortium or public. A kit without one is differential
    #[arg(long = "privacy", value_name = "MODE")]
    privacy_mode: Option<PrivacyMode>,
}

impl AccountCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let is_named = context.study.as_ref().is_some_and(|study| !["", DEFAULT_STUDY_NAME].contains(&study.as_str()));
        if is_named && !matches!(self, Self::List(_)) {
            let message = "an account belongs to the cluster, and a new site is in every study that lists no sites: omit \
                           --study, and use `moefed study members` for one study";
            return Err(create_error(ExitStatus::BadInput, message));
        }
        match self {
            Self::Invite(command) => command.run(context).await,
            Self::Add(command) => command.run(context).await,
            Self::List(admin) => list_accounts(context, &admin).await,
            Self::Suspend(account) => account.set_state(context, AccountState::Suspended).await,
            Self::Resume(account) => account.set_state(context, AccountState::Active).await,
            Self::Revoke(account) => account.set_state(context, AccountState::Revoked).await,
            Self::RotateToken(command) => command.run(context).await,
        }
    }
}

impl AddCommand {
    async fn run(mut self, context: &Context) -> Result<ExitStatus> {
        if self.privacy_mode.is_some() && self.role != Role::Site {
            return Err(create_error(ExitStatus::BadInput, "--privacy requires --role site"));
        }
        if let Some(path) = &self.from_csv {
            self.names.extend(read_site_names(path)?);
        }
        let client = self.admin.connect_for_change(context)?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let mut new_names: BTreeSet<_> = self.names.into_iter().collect();
        for account in client.list_accounts().await?.into_iter().filter(|account| account.role == self.role) {
            new_names.remove(&account.name);
        }
        let names = Vec::from_iter(new_names.clone());
        deployment.create_accounts(&names, self.role)?;
        deployment.set_privacy_mode(&names, self.privacy_mode)?;
        let mut accounts = deployment.list_accounts();
        accounts.retain(|account| new_names.contains(&account.name));
        deployment.add_accounts(&client, &accounts).await?;
        context.print_result(&json!({"added_accounts": new_names}), || {
            if new_names.is_empty() {
                return "No new accounts: the cluster has every name already.".into();
            }
            let get_path = |name| deployment.get_credentials_path(name, self.role).display().to_string();
            let lines: String = new_names.iter().map(|name| format!("{name}: {}\n", get_path(name))).collect();
            format!("{lines}New accounts: {}. Each needs its file and the ca.pem beside it.", new_names.len())
        })?;
        Ok(ExitStatus::Success)
    }
}

impl AccountArguments {
    async fn set_state(self, context: &Context, state: AccountState) -> Result<ExitStatus> {
        let Some(deployment) = Deployment::open_writable_beside(&self.admin.config)? else {
            return self.admin.execute_action(context, AdminAction::SetAccountState { name: self.name, state }).await;
        };
        let client = self.admin.connect_for_change(context)?;
        print_action(context, &deployment.set_account_state(&client, &self.name, state).await?)
    }
}

impl RotateCommand {
    async fn run(self, context: &Context) -> Result<ExitStatus> {
        let AccountArguments { admin, name } = &self.account;
        let mut deployment = Deployment::open_beside(&admin.config)?.lock()?;
        let mut client = admin.connect_for_change(context)?;
        // The token of an interrupted rotation may have been in use, so it may be the one that must be invalidated.
        if deployment.read_pending_token(name)?.is_some() {
            self.rotate_token(&mut deployment, &client).await?;
            client = admin.connect(context)?;
        }
        let (role, path) = self.rotate_token(&mut deployment, &client).await?;
        let mut text = format!("The new token of {name} is in {}. The old one no longer works.", path.display());
        let mut report = json!({"name": name, "file": path});
        if role == Role::Site {
            text += " The site replaces the `token` line of its kit.";
            if let Some(mode) = deployment.read_privacy_mode(name)? {
                text += &format!(" This directory's kit has the privacy mode {mode}.");
                report["privacy_mode"] = json!(mode);
            }
        }
        context.print_result(&report, || text)?;
        Ok(ExitStatus::Success)
    }

    /// An interrupted rotation of the caller's own token may have left only the pending token valid.
    async fn rotate_token(&self, deployment: &mut LockedDeployment, client: &Admin) -> Result<(Role, PathBuf)> {
        let AccountArguments { admin, name } = &self.account;
        let result = deployment.rotate_token(client, name, self.new_kit).await;
        if get_api_code(&result) == Some(ErrorCode::Unauthenticated)
            && let Some(token) = deployment.read_pending_token(name)?
        {
            let client = client.reconnect_with_token(&admin.config, token)?;
            let resumed_result = deployment.rotate_token(&client, name, self.new_kit).await;
            if !matches!(get_api_code(&resumed_result), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)) {
                return resumed_result;
            }
        }
        result
    }
}

fn get_api_code<T>(result: &Result<T>) -> Option<ErrorCode> {
    result.as_ref().err()?.downcast_ref::<ClientError>()?.get_api_code()
}

async fn list_accounts(context: &Context, admin: &AdminOptions) -> Result<ExitStatus> {
    let accounts = admin.connect(context)?.list_accounts().await?;
    let rows = Vec::from_iter(accounts.into_iter().map(|account| {
        let state = match (account.state, account.token_hash.as_ref().and_then(find_invitation_expiry)) {
            (AccountState::Active, Some(expires_at_ms)) if expires_at_ms > get_unix_millis() => "invited".into(),
            (AccountState::Active, Some(_)) => "invitation_expired".into(),
            (state, _) => format_variant(state),
        };
        [account.name, format_variant(account.role), state]
    }));
    let accounts =
        Vec::from_iter(rows.iter().map(|[name, role, state]| json!({"name": name, "role": role, "state": state})));
    context.print_result(&json!({"accounts": accounts}), || format_table(["NAME", "ROLE", "STATE"], rows.clone()))?;
    Ok(ExitStatus::Success)
}

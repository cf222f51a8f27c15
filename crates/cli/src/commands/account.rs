//! `moefed account`: the sites, operators and auditors of a running cluster.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use moefed_client::{Admin, ClientError};
use moefed_protocol::ErrorCode;
use moefed_protocol::admin::{AccountSpec, AccountState, AdminAction, Role};
use moefed_protocol::privacy::PrivacyMode;
use moefed_provision::site_list::read_site_names;
use moefed_provision::{Deployment, LockedDeployment, generate_unused_token_hash};
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_table, format_variant};
use crate::exit::{ExitStatus, create_error};

/// Keeps a request well below the limit on request bodies.
const ACCOUNTS_PER_REQUEST: usize = 5000;

#[derive(clap::Subcommand)]
pub enum AccountCommand {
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
    /// Replace an account's token and rewrite its file; the old token stops working at once
    #[command(after_help = "Example:\n  moefed account rotate-token st-marys --config admin.toml")]
    RotateToken(AccountArguments),
}

#[derive(clap::Args)]
pub struct AccountArguments {
    #[command(flatten)]
    admin: AdminOptions,
    /// The name of a site, an operator or an auditor
    name: String,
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
    #[arg(long, default_value = "site", value_parser = PossibleValuesParser::new(["site", "operator", "auditor"])
        .try_map(|text| serde_json::from_value::<Role>(text.into())))]
    role: Role,
    /// The new kits' privacy mode: differential, consortium or public. A kit without one is differential
    #[arg(long = "privacy", value_name = "MODE")]
    privacy_mode: Option<PrivacyMode>,
}

impl AccountCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Add(command) => command.run(context).await,
            Self::List(admin) => list_accounts(context, &admin).await,
            Self::Suspend(account) => account.set_state(context, AccountState::Suspended).await,
            Self::Resume(account) => account.set_state(context, AccountState::Active).await,
            Self::Revoke(account) => account.set_state(context, AccountState::Revoked).await,
            Self::RotateToken(account) => account.rotate_token(context).await,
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
        let client = self.admin.connect(context)?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let mut new_names: BTreeSet<_> = self.names.into_iter().collect();
        let create_spec = |name: &String| AccountSpec {
            name: name.clone(),
            role: self.role,
            token_hash: generate_unused_token_hash(),
        };
        let attempt = AdminAction::AddAccounts { accounts: new_names.iter().map(create_spec).collect() };
        let existing_accounts = client.record_attempt(attempt, client.list_accounts()).await?;
        for account in existing_accounts.into_iter().filter(|account| account.role == self.role) {
            new_names.remove(&account.name);
        }
        let names = Vec::from_iter(new_names.clone());
        deployment.create_accounts(&names, self.role)?;
        deployment.set_privacy_mode(&names, self.privacy_mode)?;
        let mut accounts = deployment.list_accounts();
        accounts.retain(|account| new_names.contains(&account.name));
        for batch in accounts.chunks(ACCOUNTS_PER_REQUEST) {
            client.execute(AdminAction::AddAccounts { accounts: batch.to_vec() }).await?;
        }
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
        self.admin.execute_action(context, AdminAction::SetAccountState { name: self.name, state }).await
    }

    async fn rotate_token(self, context: &Context) -> Result<ExitStatus> {
        let name = &self.name;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let client = self.admin.connect(context)?;
        let resumed_token = deployment.read_pending_token(name)?;
        let (role, path) = self.run_rotation(&mut deployment, &client).await?;
        // The token of an earlier command may have been in use, so it may be the one that this command must invalidate.
        if let Some(token) = resumed_token {
            let mut result = self.run_rotation(&mut deployment, &client).await;
            if role == Role::Operator && get_api_code(&result) == Some(ErrorCode::Unauthenticated) {
                let client = client.reconnect_with_token(&self.admin.config, token)?;
                result = self.run_rotation(&mut deployment, &client).await;
            }
            result?;
        }
        let mut text = format!("The new token of {name} is in {}. The old one no longer works.", path.display());
        let mut report = json!({"name": name, "file": path});
        if role == Role::Site {
            let mode = deployment.read_site_privacy(name)?.get_mode();
            text += &format!(" The kit's privacy mode is {mode}.");
            report["privacy_mode"] = json!(mode);
        }
        context.print_result(&report, || text)?;
        Ok(ExitStatus::Success)
    }

    /// Completes an interrupted rotation, or else performs a new one.
    async fn run_rotation(&self, deployment: &mut LockedDeployment, client: &Admin) -> Result<(Role, PathBuf)> {
        let result = rotate_account_token(deployment, client, &self.name).await;
        // A rotation of the caller's own token whose response was lost leaves only the pending token valid.
        if get_api_code(&result) == Some(ErrorCode::Unauthenticated)
            && let Some(token) = deployment.read_pending_token(&self.name)?
        {
            let client = client.reconnect_with_token(&self.admin.config, token)?;
            let resumed_result = rotate_account_token(deployment, &client, &self.name).await;
            if !matches!(get_api_code(&resumed_result), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden)) {
                return resumed_result;
            }
        }
        result
    }
}

async fn rotate_account_token(
    deployment: &mut LockedDeployment,
    client: &Admin,
    name: &str,
) -> Result<(Role, PathBuf)> {
    // No token has this hash. A restore that applies the attempt invalidates the old token, and asks for a rotation.
    let attempt = AdminAction::RotateToken { name: name.into(), token_hash: generate_unused_token_hash() };
    let account =
        client.record_attempt(attempt, client.list_accounts()).await?.into_iter().find(|account| account.name == name);
    let account = account.ok_or_else(|| create_error(ExitStatus::BadInput, format!("no account is named {name:?}")))?;
    Ok((account.role, deployment.rotate_token(client, name, account.role).await?))
}

fn get_api_code<T>(result: &Result<T>) -> Option<ErrorCode> {
    result.as_ref().err()?.downcast_ref::<ClientError>()?.get_api_code()
}

async fn list_accounts(context: &Context, admin: &AdminOptions) -> Result<ExitStatus> {
    let mut accounts = admin.connect(context)?.list_accounts().await?;
    accounts.iter_mut().for_each(|account| account.token_hash = None);
    context.print_result(&json!({"accounts": accounts}), || {
        let rows = accounts
            .iter()
            .map(|account| [account.name.clone(), format_variant(account.role), format_variant(account.state)]);
        format_table(["NAME", "ROLE", "STATE"], rows)
    })?;
    Ok(ExitStatus::Success)
}

//! The `--config` option of operator commands, and the client that it configures.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use moefed_client::{Admin, ClientError, ClientOptions};
use moefed_platform::process::get_unix_millis;
use moefed_protocol::ErrorCode;
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_provision::{Deployment, LoggedCommand};

use crate::context::Context;
use crate::describe::{describe_action, format_list};
use crate::exit::{ExitStatus, get_exit_status};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest delay of a command's exit, if the cluster fails after the command's own requests.
const ACCOUNT_COPY_TIMEOUT: Duration = Duration::from_secs(5);

/// The client that copies the cluster's accounts to the deployment directory of its file once the command has ended.
#[derive(Clone, Default)]
pub struct AccountCopier(Arc<Mutex<Option<(Admin, PathBuf)>>>);

impl AccountCopier {
    pub fn replace_client(&self, client: Option<(Admin, PathBuf)>) -> Option<(Admin, PathBuf)> {
        std::mem::replace(&mut self.0.lock().expect("no holder of the lock panics"), client)
    }

    /// Does nothing if the command has failed with `error` and the cluster is not known to be available.
    pub async fn copy_accounts(&self, error: Option<&anyhow::Error>) {
        let Some((client, config_path)) = self.replace_client(None) else { return };
        if error.is_some_and(|error| !client.has_reached_ledger() || get_exit_status(error) == ExitStatus::Unavailable)
        {
            return;
        }
        let copy = async {
            let Some(deployment) = Deployment::open_writable_beside(&config_path)? else { return Ok(Vec::new()) };
            deployment.copy_accounts(&client).await
        };
        match tokio::time::timeout(ACCOUNT_COPY_TIMEOUT, copy).await {
            Ok(Ok(names)) if !names.is_empty() => tracing::warn!(
                "the cluster accepts tokens that this directory has revoked: run `moefed account revoke` or \
                 `rotate-token` for {}",
                format_list(names)
            ),
            Ok(Err(error)) if !error.is::<ClientError>() => tracing::warn!("cannot record the accounts: {error:#}"),
            result => tracing::debug!(?result, "the copy of the accounts has ended"),
        }
    }
}

/// Prints the record of an action that the command has executed.
pub fn print_action(context: &Context, record: &ActionRecord) -> Result<ExitStatus> {
    context.print_result(record, || format!("Recorded: {}.", describe_action(&record.action)))?;
    Ok(ExitStatus::Success)
}

#[derive(clap::Args)]
pub struct AdminOptions {
    /// The operator's or auditor's configuration
    #[arg(long, value_name = "FILE", env = "MOEFED_ADMIN_CONFIG", default_value = "admin.toml")]
    pub config: PathBuf,
}

impl AdminOptions {
    pub fn connect(&self, context: &Context) -> Result<Admin> {
        let options = ClientOptions { timeout: context.timeout.unwrap_or(DEFAULT_TIMEOUT), ..ClientOptions::default() };
        let client = Admin::connect(&self.config, options)?;
        context.account_copier.replace_client(Some((client.clone(), self.config.clone())));
        Ok(client)
    }

    /// Like [`Self::connect`] for a command that changes the cluster. It logs the command for `moefed backup confirm`.
    pub fn connect_for_change(&self, context: &Context) -> Result<Admin> {
        let client = self.connect(context)?;
        if let Some(deployment) = Deployment::open_writable_beside(&self.config)? {
            let arguments =
                Vec::from_iter(std::env::args_os().skip(1).map(|argument| argument.to_string_lossy().into_owned()));
            let command = format!("moefed {}", arguments.join(" "));
            deployment.log_command(&LoggedCommand { time_ms: get_unix_millis(), command })?;
        }
        Ok(client)
    }

    /// Calls `read`, which either role may run. If the `operator_token` is refused, it is repeated as the auditor.
    pub async fn read_with_either_role<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        context: &Context,
        read: impl Fn(Admin) -> F,
    ) -> Result<T> {
        let client = self.connect(context)?;
        let is_refused = |error: &anyhow::Error| {
            let code = error.downcast_ref().and_then(ClientError::get_api_code);
            matches!(code, Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden))
        };
        match (read(client.clone()).await.map_err(Into::into), client.restrict_to_auditor()) {
            (Err(error), Some(auditor)) if is_refused(&error) => read(auditor).await.map_err(Into::into),
            (result, _) => result,
        }
    }

    /// Executes `action` and prints its record.
    pub async fn execute_action(&self, context: &Context, action: AdminAction) -> Result<ExitStatus> {
        print_action(context, &self.connect_for_change(context)?.execute(action).await?)
    }
}

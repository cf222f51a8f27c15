//! The `--config` option of operator commands, and the client that it configures.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use moefed_client::{Admin, ClientError, ClientOptions};
use moefed_platform::load_config;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::AdminConfig;
use moefed_protocol::{ErrorCode, Hash};
use moefed_provision::{LockedDeployment, can_update_history, connect_admin};

use crate::context::Context;
use crate::describe::describe_action;
use crate::exit::{ExitStatus, get_exit_status};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest delay of a command's exit, if the cluster fails after the command's own requests.
const HISTORY_UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

/// The client that copies the cluster's new actions to its deployment directory once the command has ended.
#[derive(Clone, Default)]
pub struct HistoryClient(Arc<Mutex<Option<Admin>>>);

impl HistoryClient {
    pub fn replace_client(&self, client: Option<Admin>) -> Option<Admin> {
        std::mem::replace(&mut self.0.lock().expect("no holder of the lock panics"), client)
    }

    /// Does nothing if the command has failed with `error` and the cluster is not known to be available.
    pub async fn update_history(&self, error: Option<&anyhow::Error>) {
        if let Some(client) = self.replace_client(None)
            && error
                .is_none_or(|error| client.has_reached_ledger() && get_exit_status(error) != ExitStatus::Unavailable)
        {
            client.try_update_history(HISTORY_UPDATE_TIMEOUT).await;
        }
    }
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
        let client = connect_admin(&self.config, options)?;
        context.history_client.replace_client(can_update_history(&self.config).then(|| client.clone()));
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
            (Err(error), Some(auditor)) if is_refused(&error) => {
                context.history_client.replace_client(can_update_history(&self.config).then(|| auditor.clone()));
                read(auditor).await.map_err(Into::into)
            }
            (result, _) => result,
        }
    }

    /// Returns the client with which a command creates or restores the cluster on empty nodes.
    pub async fn prepare_bootstrap_client(
        &self,
        context: &Context,
        client: Admin,
        deployment: &mut LockedDeployment,
    ) -> Result<Admin> {
        let mut client = self.resume_own_rotation(context, client, deployment).await?;
        let Some(token_hash) = self.read_operator_token_hash()? else { return Ok(client) };
        for token in deployment.list_bootstrap_candidates(token_hash)? {
            let candidate = client.reconnect_with_token(&self.config, token)?;
            client = client.with_bootstrap_candidate(candidate);
        }
        Ok(client)
    }

    fn read_operator_token_hash(&self) -> Result<Option<Hash>> {
        Ok(load_config::<AdminConfig>(&self.config)?.operator_token.map(|token| token.compute_hash()))
    }

    /// Completes an interrupted rotation of the caller's token if a node accepts the new one, and returns the client to
    /// use. It is for nodes without a ledger, on which `rotate-token` cannot be repeated.
    async fn resume_own_rotation(
        &self,
        context: &Context,
        client: Admin,
        deployment: &mut LockedDeployment,
    ) -> Result<Admin> {
        let token_hash = self.read_operator_token_hash()?;
        let caller = deployment.list_accounts().into_iter().find(|account| Some(account.token_hash) == token_hash);
        let Some(caller) = caller else { return Ok(client) };
        let Some(token) = deployment.read_pending_token(&caller.name)? else { return Ok(client) };
        let rotated_client = client.reconnect_with_token(&self.config, token)?;
        // The nodes may still be starting, and one that missed the rotation accepts the old token.
        let is_accepted = tokio::select! {
            _ = client.get_status() => false,
            status = rotated_client.get_status() => status.is_ok(),
        };
        if !is_accepted && !rotated_client.is_token_accepted().await? {
            return Ok(client);
        }
        let rotation = deployment.begin_rotation(&caller.name, caller.role)?;
        deployment.complete_rotation(rotation)?;
        context.history_client.replace_client(can_update_history(&self.config).then(|| rotated_client.clone()));
        Ok(rotated_client)
    }

    /// Executes `action` and prints its record.
    pub async fn execute_action(&self, context: &Context, action: AdminAction) -> Result<ExitStatus> {
        let record = self.connect(context)?.execute(action).await?;
        context.print_result(&record, || format!("Recorded: {}.", describe_action(&record.action)))?;
        Ok(ExitStatus::Success)
    }
}

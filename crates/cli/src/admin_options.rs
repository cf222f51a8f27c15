//! The `--config` option of operator commands, and the client that it configures.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use moefed_client::{Admin, ClientOptions};
use moefed_protocol::admin::AdminAction;
use moefed_provision::ActionRecorder;

use crate::context::Context;
use crate::describe::describe_action;
use crate::exit::ExitStatus;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct AdminOptions {
    /// The operator's or auditor's configuration
    #[arg(long, value_name = "FILE", env = "MOEFED_ADMIN_CONFIG", default_value = "admin.toml")]
    pub config: PathBuf,
}

impl AdminOptions {
    pub fn connect(&self, context: &Context) -> Result<Admin> {
        let options = ClientOptions {
            observer: Some(Arc::new(ActionRecorder { admin_config_path: self.config.clone() })),
            timeout: context.timeout.unwrap_or(DEFAULT_TIMEOUT),
            ..ClientOptions::default()
        };
        Ok(Admin::connect(&self.config, options)?)
    }

    /// Executes `action` and prints its record.
    pub async fn execute_action(&self, context: &Context, action: AdminAction) -> Result<ExitStatus> {
        let record = self.connect(context)?.execute(action).await?;
        context.print_result(&record, || format!("Recorded: {}.", describe_action(&record.action)))?;
        Ok(ExitStatus::Success)
    }
}

//! `moefed model`: published versions.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use moefed_checkpoint::ExportDtype;
use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
use serde_json::json;

use super::model_inspect::InspectCommand;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::model_file::export_version;

#[derive(clap::Subcommand)]
pub enum ModelCommand {
    Inspect(InspectCommand),
    Export(ExportCommand),
    /// Keep a version's weights beyond the retention period
    #[command(after_help = "Example:\n  moefed model pin --version 5 --config admin.toml")]
    Pin(VersionArguments),
    /// Let retention release a pinned version
    #[command(after_help = "Example:\n  moefed model unpin --version 5 --config admin.toml")]
    Unpin(VersionArguments),
    /// Publish the open round, then a retained version's weights as a new, higher version
    #[command(after_help = "Example:\n  moefed model revert --version 5 --config admin.toml")]
    Revert(VersionArguments),
}

/// Write a retained version as a safetensors file, or as a directory that from_pretrained loads
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed model export --version 5 --output model.safetensors --config admin.toml")]
pub struct ExportCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// [default: the latest]
    #[arg(long)]
    version: Option<Version>,
    /// A directory, or a name without an extension, also receives the imported configuration and tokenizer files
    #[arg(long, value_name = "FILE|DIR")]
    output: PathBuf,
    #[arg(long, value_enum, default_value_t)]
    dtype: ExportDtype,
}

#[derive(clap::Args)]
pub struct VersionArguments {
    #[command(flatten)]
    admin: AdminOptions,
    /// A retained version
    #[arg(long)]
    version: Version,
}

impl ModelCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Inspect(command) => command.run(context),
            Self::Export(command) => command.run(context).await,
            Self::Pin(VersionArguments { admin, version }) => {
                admin.execute_action(context, AdminAction::PinVersion { version }).await
            }
            Self::Unpin(VersionArguments { admin, version }) => {
                admin.execute_action(context, AdminAction::UnpinVersion { version }).await
            }
            Self::Revert(VersionArguments { admin, version }) => revert_model(context, &admin, version).await,
        }
    }
}

impl ExportCommand {
    async fn run(self, context: &Context) -> Result<ExitStatus> {
        let client = self.admin.connect(context)?;
        let version = resolve_version(&client, self.version).await?;
        export_version(&client, version, &self.output, self.dtype).await?;
        context.print_result(&json!({"version": version, "output": self.output}), || {
            format!("Wrote version {version} to {}.", self.output.display())
        })?;
        Ok(ExitStatus::Success)
    }
}

/// Returns `version`, or the latest if it is absent.
pub async fn resolve_version(client: &moefed_client::Admin, version: Option<Version>) -> Result<Version> {
    match version {
        Some(version) => Ok(version),
        None => Ok(client.get_round().await?.version),
    }
}

async fn revert_model(context: &Context, admin: &AdminOptions, target: Version) -> Result<ExitStatus> {
    let client = admin.connect(context)?;
    let record = client.execute(AdminAction::RevertModel { version: target }).await?;
    let version = record.version.context("the record of the revert names no version")?;
    client.wait_for_version(version).await?;
    context.print_result(&json!({"version": version, "reverted_to": target}), || {
        format!("Published the weights of version {target} as version {version}.")
    })?;
    Ok(ExitStatus::Success)
}

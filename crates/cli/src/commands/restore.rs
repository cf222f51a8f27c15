//! `moefed backup restore`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::BackupDirectory;
use moefed_platform::OsFileSystem;
use moefed_protocol::Version;
use moefed_provision::Deployment;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;

/// Create the cluster from a backup on running, empty nodes; rounds after the backup are discarded
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed backup restore backups/2027-01-06 --config admin.toml")]
pub struct RestoreCommand {
    #[command(flatten)]
    admin: AdminOptions,
    directory: PathBuf,
    /// The version that publishes the backup's weights; it must exceed every version that a site has seen
    /// [default: the Unix time in seconds]
    #[arg(long)]
    version: Option<Version>,
}

impl RestoreCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect(context)?;
        let backup = BackupDirectory::open(&self.directory, Arc::new(OsFileSystem)).await?;
        let nodes = Deployment::open_beside(&self.admin.config)?.list_nodes();
        let (version, backup_version) =
            (client.restore_backup(&backup, nodes, self.version).await?, backup.get_ledger().version);
        context.print_result(&json!({"version": version, "backup_version": backup_version}), || {
            format!(
                "The weights of version {backup_version} are published as version {version}. Repeat any \
                 revocation, token rotation or change of settings that followed the backup."
            )
        })
    }
}

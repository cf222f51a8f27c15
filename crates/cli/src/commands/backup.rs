//! `moefed backup`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::BackupDirectory;
use moefed_platform::OsFileSystem;
use serde_json::json;

use super::restore::RestoreCommand;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::ExitStatus;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Save the latest and the pinned versions, the accounts, and all receipts and records, while rounds run
    #[command(after_help = "Example:\n  moefed backup create backups/2027-01-06 --config admin.toml")]
    Create {
        #[command(flatten)]
        admin: AdminOptions,
        /// A new or empty directory
        directory: PathBuf,
    },
    /// Check every byte of a backup against its hashes, without a cluster
    #[command(after_help = "Example:\n  moefed backup verify backups/2027-01-06")]
    Verify {
        directory: PathBuf,
    },
    Restore(RestoreCommand),
}

impl BackupCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let file_system = Arc::new(OsFileSystem);
        match self {
            Self::Create { admin, directory } => {
                print_contents(
                    context,
                    &admin.connect(context)?.create_backup(&directory, file_system).await?,
                    "Saved",
                )?;
            }
            Self::Verify { directory } => {
                let backup = BackupDirectory::open(&directory, file_system).await?;
                backup.verify_contents().await?;
                print_contents(context, &backup, "Verified")?;
            }
            Self::Restore(command) => command.run(context).await?,
        }
        Ok(ExitStatus::Success)
    }
}

fn print_contents(context: &Context, backup: &BackupDirectory, verb: &str) -> Result<()> {
    let ledger = backup.get_ledger();
    let contents = json!({
        "cluster_id": ledger.cluster_id,
        "created_at_ms": ledger.created_at_ms,
        "version": ledger.version,
        "pinned_versions": ledger.pinned_versions,
    });
    context.print_result(&contents, || {
        format!(
            "{verb} version {} of cluster {}, with {} pinned versions, {} accounts and {} records.",
            ledger.version,
            ledger.cluster_id,
            ledger.pinned_versions.len(),
            ledger.accounts.len(),
            ledger.archive_keys.len()
        )
    })?;
    Ok(())
}

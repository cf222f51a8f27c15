//! `moefed backup`.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{Admin, BackupDirectory, BackupOutcome};
use moefed_platform::OsFileSystem;
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use serde_json::json;

use super::confirm::ConfirmCommand;
use super::restore::RestoreCommand;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_bytes, format_list};
use crate::exit::ExitStatus;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Save the latest and the pinned versions, the accounts, and all receipts and records, while rounds run;
    /// without --study, of every study
    #[command(after_help = "Example:\n  moefed backup create backups/2027-01-06 --config admin.toml")]
    Create {
        #[command(flatten)]
        admin: AdminOptions,
        /// A new or empty directory
        directory: PathBuf,
        /// The backup whose unchanged contents are copied instead of downloaded [default: the newest one beside DIRECTORY]
        #[arg(long, value_name = "DIRECTORY")]
        previous: Option<PathBuf>,
        /// Share unchanged files with the previous backup; this saves space, but damage to one then affects both
        #[arg(long, conflicts_with = "full")]
        hard_links: bool,
        /// Download everything
        #[arg(long, conflicts_with = "previous")]
        full: bool,
    },
    /// Copy the receipts and records that every node has lost from a backup to the running cluster
    #[command(after_help = "Example:\n  moefed backup repair backups/2027-01-06 --config admin.toml")]
    Repair {
        #[command(flatten)]
        admin: AdminOptions,
        directory: PathBuf,
    },
    /// Check every byte of a backup against its hashes, without a cluster
    #[command(after_help = "Example:\n  moefed backup verify backups/2027-01-06")]
    Verify {
        directory: PathBuf,
    },
    Restore(RestoreCommand),
    Confirm(ConfirmCommand),
}

impl BackupCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let file_system = Arc::new(OsFileSystem);
        match self {
            Self::Create { admin, directory, previous, hard_links, full } => {
                let client = admin.connect(context)?;
                let previous = match previous {
                    Some(path) => Some(BackupDirectory::open(&path, file_system.clone()).await?),
                    None if full => None,
                    None => find_previous_backup(&directory, &client).await,
                };
                let previous = previous.map(|backup| if hard_links { backup.with_shared_files() } else { backup });
                let BackupOutcome { backup, added_bytes } =
                    client.create_incremental_backup(&directory, file_system, previous.as_ref()).await?;
                print_contents(context, &backup, Some(added_bytes))?;
            }
            Self::Repair { admin, directory } => {
                let (client, mut backup) =
                    (admin.connect(context)?, BackupDirectory::open(&directory, file_system).await?);
                if backup.get_ledger().named_studies.contains(client.get_study_name()) {
                    backup = backup.open_study(client.get_study_name()).await?;
                }
                return repair_records(context, &client, &backup).await;
            }
            Self::Verify { directory } => {
                let backup = BackupDirectory::open(&directory, file_system).await?;
                backup.verify_contents().await?;
                print_contents(context, &backup, None)?;
            }
            Self::Restore(command) => command.run(context).await?,
            Self::Confirm(command) => return command.run(context).await,
        }
        Ok(ExitStatus::Success)
    }
}

/// Returns the newest backup of the client's study beside `directory`. Another user's is skipped, because records are appended
/// to its archive.
async fn find_previous_backup(directory: &Path, client: &Admin) -> Option<BackupDirectory> {
    let siblings = std::fs::read_dir(std::path::absolute(directory).ok()?.parent()?).ok()?;
    let candidates = siblings.flatten().filter_map(|entry| {
        entry.metadata().ok().filter(|metadata| metadata.uid() == rustix::process::geteuid().as_raw())?;
        Some((entry.path().join("index").metadata().ok()?.modified().ok()?, entry.path()))
    });
    for (_, path) in BTreeSet::from_iter(candidates).into_iter().rev() {
        if let Ok(backup) = BackupDirectory::open(&path, Arc::new(OsFileSystem)).await
            && backup.get_ledger().cluster_id == client.get_cluster_id()
            && backup.get_ledger().study.as_deref().unwrap_or(DEFAULT_STUDY_NAME) == client.get_study_name()
        {
            return Some(backup);
        }
    }
    None
}

async fn repair_records(context: &Context, client: &Admin, backup: &BackupDirectory) -> Result<ExitStatus> {
    let lost_keys = client.list_lost_records().await?;
    client.repair_records(backup, &lost_keys).await?;
    // The other nodes fetch the records from the repaired one, usually within a second.
    let mut remaining_keys = lost_keys.clone();
    for _ in 0..10 {
        if !remaining_keys.is_empty() {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            remaining_keys = client.list_lost_records().await?;
        }
    }
    let repaired_count = lost_keys.difference(&remaining_keys).count();
    context.print_result(&json!({"repaired_count": repaired_count, "lost_records": remaining_keys}), || {
        format!("Repaired {repaired_count} records. Still lost: {}.", format_list(&remaining_keys))
    })?;
    Ok(if remaining_keys.is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
}

/// `added_bytes` is absent for a backup that was verified, not created.
fn print_contents(context: &Context, backup: &BackupDirectory, added_bytes: Option<u64>) -> Result<()> {
    let (ledger, lost_keys) = (backup.get_ledger(), backup.list_lost_records());
    // Like the status, this counts the best version as pinned.
    let mut pinned_versions = ledger.pinned_versions.clone();
    pinned_versions.extend(ledger.best_version.as_ref().map(|best| best.version));
    let contents = json!({
        "cluster_id": ledger.cluster_id,
        "study": ledger.study.as_deref().unwrap_or(DEFAULT_STUDY_NAME),
        "named_studies": ledger.named_studies,
        "created_at_ms": ledger.created_at_ms,
        "version": ledger.version,
        "pinned_versions": pinned_versions,
        "lost_records": lost_keys,
        "lost_versions": backup.get_lost_versions(),
    });
    if let Some(added_bytes) = added_bytes {
        eprintln!("Downloaded {} of new weights and records.", format_bytes(added_bytes));
    }
    if !lost_keys.is_empty() {
        eprintln!("warning: the backup lacks records that every node had lost: {}", format_list(&lost_keys));
    }
    if !backup.get_lost_versions().is_empty() {
        let versions = format_list(backup.get_lost_versions());
        eprintln!("warning: the backup lacks versions that were damaged on every replica: {versions}");
    }
    context.print_result(&contents, || {
        let studies = match &ledger.study {
            Some(name) => format!(" It has only study {name}."),
            None if ledger.named_studies.is_empty() => String::new(),
            None => format!(" It also has these studies: {}.", format_list(&ledger.named_studies)),
        };
        format!(
            "{} version {} of cluster {}, with {} pinned versions, {} accounts and {} records.{studies}",
            if added_bytes.is_some() { "Saved" } else { "Verified" },
            ledger.version,
            ledger.cluster_id,
            pinned_versions.len(),
            ledger.accounts.len(),
            ledger.archive_keys.len() - lost_keys.len()
        )
    })?;
    Ok(())
}

//! `moefed backup restore` and `moefed study restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use moefed_client::{Admin, BackupDamage, BackupDirectory, Predecessor};
use moefed_platform::OsFileSystem;
use moefed_protocol::Version;
use moefed_protocol::backup::{Backup, Restore};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_provision::Deployment;
use serde::Serialize;

use super::confirm::Review;
use super::study::{MemberOptions, format_members};
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::format_list;
use crate::exit::{ExitStatus, create_error};

/// Create the cluster from a backup on running, empty nodes; it serves sites after `backup confirm`
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed backup restore backups/2027-01-06 --config admin.toml")]
pub struct RestoreCommand {
    #[command(flatten)]
    admin: AdminOptions,
    directory: PathBuf,
    #[command(flatten)]
    options: RestoreOptions,
}

/// Add the study of a backup to the running cluster, whose nodes and accounts stay as they are
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed study restore backups/sepsis
  moefed study restore backups/2027-01-06/studies/sepsis --name sepsis-january")]
pub struct StudyRestoreCommand {
    #[command(flatten)]
    admin: AdminOptions,
    directory: PathBuf,
    /// A name that no study has [default: the one in the backup]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    members: MemberOptions,
    #[command(flatten)]
    options: RestoreOptions,
}

#[derive(clap::Args)]
struct RestoreOptions {
    /// The version that publishes the backup's weights; it must exceed every version that a site has seen
    /// [default: the nodes' Unix time in milliseconds, or 10,000,000 above the highest known version if that is later]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    version: Option<u64>,
    /// Publish the backup's latest weights although it records a revert that was not yet published
    #[arg(long)]
    ignore_revert: bool,
    /// Publish the weights of this pinned or best version of the backup, as when its latest weights are damaged
    #[arg(long, value_name = "VERSION", conflicts_with = "ignore_revert")]
    weights_version: Option<Version>,
}

#[derive(Serialize)]
struct RestoreReport {
    version: Version,
    backup_version: Version,
    /// The version whose weights were published. A revert makes it lower than `backup_version`.
    weights_version: Version,
    /// The first error in each damaged file of the backup.
    damage: Vec<String>,
    /// The records and the versions that are not restored because of it.
    damaged_records: BTreeSet<String>,
    /// The records that the cluster had lost when the backup was taken.
    lost_records: Vec<String>,
    damaged_versions: BTreeSet<Version>,
    /// The versions that were damaged on every replica when the backup was taken.
    lost_versions: BTreeSet<Version>,
    is_caller_token_replaced: bool,
    /// The version of each named study that was restored with the cluster.
    studies: BTreeMap<String, Version>,
    /// `None` if an earlier run has been confirmed.
    #[serde(flatten)]
    review: Option<Review>,
}

/// Fails for the backup of one named study, which has no accounts.
pub async fn open_cluster_backup(path: &Path) -> Result<BackupDirectory> {
    let backup = BackupDirectory::open(path, Arc::new(OsFileSystem)).await?;
    let Some(name) = &backup.get_ledger().study else { return Ok(backup) };
    let message = format!("{path:?} has only study {name}: `moefed study restore` adds it to a running cluster");
    Err(create_error(ExitStatus::BadInput, message))
}

impl RestoreCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect(context)?;
        let backup = open_cluster_backup(&self.directory).await?;
        if client.get_study_name() != DEFAULT_STUDY_NAME {
            let message = "`backup restore` restores the whole cluster: omit --study, or use `moefed study restore`";
            return Err(create_error(ExitStatus::BadInput, message));
        }
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let bootstrap = deployment.prepare_bootstrap(&client, &self.admin.config, Some(&backup)).await?;
        let client = &bootstrap.client;
        let (mut restore, damage) =
            client.plan_restore(&backup, deployment.list_nodes(), &bootstrap.predecessor).await?;
        self.options.apply_options(&mut restore, backup.get_ledger())?;
        let version = client.begin_restore(&restore, &damage).await?;
        deployment.complete_bootstrap(&bootstrap, version)?;
        check_resumed_option("--version", self.options.version.map(Version), version)?;
        client.complete_restore(&backup, &damage).await?;

        let mut report = self.options.build_report(client, &backup, damage, version).await?;
        let mut failures = Vec::new();
        for (name, result) in client.restore_named_studies(&backup, version).await {
            match result {
                Ok((version, damage)) => {
                    damage.causes.iter().for_each(|cause| tracing::warn!("study {name} lacks damaged parts: {cause}"));
                    report.studies.insert(name, version);
                }
                Err(error) => failures.push(format!("study {name}: {error}")),
            }
        }
        if !failures.is_empty() {
            bail!(
                "the cluster is restored without {}. Repeat this command, or run `moefed study restore` on its directory \
                 under {:?}, and then `moefed backup confirm`",
                failures.join("; "),
                self.directory.join("studies")
            );
        }
        report.is_caller_token_replaced = bootstrap.is_caller_token_replaced();
        report.review = Review::collect(client, &deployment).await?;
        context.print_result(&report, || describe_report(&report))
    }
}

impl StudyRestoreCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect_for_change(context)?;
        let backup = BackupDirectory::open(&self.directory, Arc::new(OsFileSystem)).await?;
        let name = self.name.as_ref().or(backup.get_ledger().study.as_ref()).ok_or_else(|| {
            create_error(ExitStatus::BadInput, "the backup is of the default study: pass --name with a new name")
        })?;
        let (mut restore, damage) = client.plan_restore(&backup, Vec::new(), &Predecessor::default()).await?;
        restore.backup.members = self.members.apply_to(restore.backup.members)?;
        self.options.apply_options(&mut restore, backup.get_ledger())?;
        let version = client.restore_study(name, &backup, &restore, &damage).await?;
        check_resumed_option("--version", self.options.version.map(Version), version)?;
        let report = self.options.build_report(&client.select_study(name)?, &backup, damage, version).await?;
        let members = format_members(&client.select_study(name)?.get_study().await?.members.unwrap_or_default());
        context.print_result(&report, || format!("Study {name} is restored. {}\n{members}", describe_report(&report)))
    }
}

impl RestoreOptions {
    async fn build_report(
        &self,
        client: &Admin,
        backup: &BackupDirectory,
        damage: BackupDamage,
        version: Version,
    ) -> Result<RestoreReport> {
        let backup_version = backup.get_ledger().version;
        let weights_version = client.get_round_record(version).await?.reverted_to.unwrap_or(backup_version);
        let expected_weights = self.weights_version.or(self.ignore_revert.then_some(backup_version));
        check_resumed_option("the weights of version", expected_weights, weights_version)?;
        Ok(RestoreReport {
            version,
            backup_version,
            weights_version,
            damage: damage.causes,
            damaged_records: damage.record_keys,
            lost_records: backup.list_lost_records().into_iter().map(String::from).collect(),
            damaged_versions: damage.versions,
            lost_versions: backup.get_lost_versions().clone(),
            is_caller_token_replaced: false,
            studies: BTreeMap::new(),
            review: None,
        })
    }

    fn apply_options(&self, restore: &mut Restore, backup: &Backup) -> Result<()> {
        restore.version = self.version.map_or(restore.version, Version);
        if let Some(version) = self.weights_version.filter(|version| !backup.stripe_hashes.contains_key(version)) {
            let versions = format_list(backup.stripe_hashes.keys());
            let message = format!("--weights-version is {version}, expected one of the backup's versions: {versions}");
            return Err(create_error(ExitStatus::BadInput, message));
        }
        if self.ignore_revert || self.weights_version.is_some() {
            restore.reverted_to = self.weights_version;
        }
        let Some(target) = restore.reverted_to.filter(|target| !backup.stripe_hashes.contains_key(target)) else {
            return Ok(());
        };
        let message = format!(
            "a revert to version {target} has undone this backup's version {}, and the backup lacks version {target}: \
             restore a backup of version {target} or earlier, or pass --ignore-revert",
            restore.backup.version
        );
        Err(create_error(ExitStatus::Refused, message))
    }
}

/// The cluster keeps the choices of the first run of a restore.
fn check_resumed_option(name: &str, requested_version: Option<Version>, actual_version: Version) -> Result<()> {
    let Some(requested_version) = requested_version.filter(|version| *version != actual_version) else { return Ok(()) };
    let message = format!(
        "an earlier run began this restore with {name} {actual_version}, not {requested_version}: omit the option, or \
         restore onto empty nodes"
    );
    Err(create_error(ExitStatus::Refused, message))
}

fn describe_report(report: &RestoreReport) -> String {
    let mut lines = vec![format!(
        "The weights of version {} are published as version {}. Rounds after version {} are discarded.",
        report.weights_version, report.version, report.backup_version
    )];
    if !report.studies.is_empty() {
        lines.push(format!("Also restored, each as of its own backup: {}.", format_list(report.studies.keys())));
    }
    if !report.damage.is_empty() {
        lines.push(format!(
            "The backup is damaged: {}. Versions left out: {}. Records lost: {}, among them {}. To get them, empty the \
             nodes and restore an intact copy.",
            report.damage.join("; "),
            format_list(&report.damaged_versions),
            report.damaged_records.len(),
            format_list(report.damaged_records.iter().take(8))
        ));
    }
    if !report.lost_records.is_empty() {
        let (count, keys) = (report.lost_records.len(), format_list(report.lost_records.iter().take(8)));
        lines.push(format!("The backup lacks {count} records that the cluster had lost, among them {keys}."));
    }
    if !report.lost_versions.is_empty() {
        let versions = format_list(&report.lost_versions);
        lines.push(format!("The backup lacks pinned or best versions that the cluster had lost: {versions}."));
    }
    if report.is_caller_token_replaced {
        lines.push("The token that ran this command is revoked or replaced. Its file now has a new one.".into());
    }
    if let Some(review) = &report.review {
        lines.push(review.format_text());
        lines.push(
            "The cluster serves no other account yet. Repeat what should still hold, including any revocation from \
             another directory or the API, and run `moefed backup confirm`. Keep the old nodes stopped."
                .into(),
        );
    }
    lines.join("\n")
}

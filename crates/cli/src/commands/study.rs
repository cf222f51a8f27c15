//! `moefed study`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use moefed_checkpoint::LayoutOptions;
use moefed_client::{BackupDirectory, StudySpec};
use moefed_platform::OsFileSystem;
use moefed_protocol::Settings;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::study::{DEFAULT_STUDY_NAME, StudyInfo, StudyMembers, StudyState};
use moefed_provision::Deployment;
use moefed_provision::site_list::read_site_names;
use serde_json::json;

use super::restore::{StudyRestoreCommand, open_cluster_backup};
use super::settings::SettingsOptions;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::describe::{format_list, format_table, format_variant};
use crate::exit::{ExitStatus, create_error};
use crate::model_file::open_model;

#[derive(clap::Subcommand)]
pub enum StudyCommand {
    Publish(super::package::PublishCommand),
    Create(CreateCommand),
    /// List the studies with their states and versions
    #[command(after_help = "Example:\n  moefed study list --config admin.toml")]
    List(AdminOptions),
    /// Print or replace the study's sites and study operators
    #[command(after_help = "Example:\n  moefed study members --study sepsis --sites sites.csv --operators alice")]
    Members {
        #[command(flatten)]
        admin: AdminOptions,
        #[command(flatten)]
        members: MemberOptions,
    },
    /// Publish the open round, refuse further submissions and end the sites' loops; `round resume` reopens the study
    ///
    /// A private step that arrives later is refused, and stays charged.
    #[command(after_help = "Example:\n  moefed study finish --config admin.toml")]
    Finish(AdminOptions),
    Restore(StudyRestoreCommand),
    Delete(DeleteCommand),
    Start(StartCommand),
    Report(crate::report::study::ReportCommand),
}

/// Replace the default study: create the cluster again on emptied nodes, with the accounts of a finished study
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed study start --after backups/first-study --model next.safetensors")]
pub struct StartCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// The backup that was created after `study finish`
    #[arg(long, value_name = "DIR")]
    after: PathBuf,
    /// A safetensors file, an index file or a directory
    #[arg(long)]
    model: PathBuf,
    #[command(flatten)]
    layout: LayoutOptions,
}

impl StartCommand {
    async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect(context)?;
        let backup = open_cluster_backup(&self.after).await?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let (layout, model) = open_model(&self.model, &self.layout)?;
        let (expert_count, spec) = (layout.get_expert_count(), deployment.build_cluster_spec(layout));
        let bootstrap = deployment.prepare_bootstrap(&client, &self.admin.config, Some(&backup)).await?;
        let version = bootstrap.client.start_next_study(&backup, &bootstrap.predecessor, spec, model).await?;
        deployment.complete_bootstrap(&bootstrap, version)?;
        for name in &backup.get_ledger().named_studies {
            let path = self.after.join("studies").join(name);
            tracing::warn!("study {name} is only in the backup: `moefed study restore {}` adds it", path.display());
        }
        context.print_result(&json!({"version": version, "expert_count": expert_count}), || {
            format!(
                "The study is open at version {version}, with {expert_count} experts and the settings of the cluster's \
                 description. Sites keep their kits."
            )
        })
    }
}

impl StudyCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Publish(command) => command.run(context).await?,
            Self::Create(command) => command.run(context).await?,
            Self::List(admin) => {
                let studies = admin.read_with_either_role(context, async |client| client.list_studies().await).await?;
                context.print_result(&json!({"studies": studies}), || format_studies(&studies))?;
            }
            Self::Members { admin, members } => change_members(context, &admin, &members).await?,
            Self::Restore(command) => command.run(context).await?,
            Self::Delete(command) => command.run(context).await?,
            Self::Start(command) => command.run(context).await?,
            Self::Report(command) => return command.run(context).await,
            Self::Finish(admin) => {
                let version = admin.connect_for_change(context)?.finish_study().await?;
                context.print_result(&json!({"version": version}), || {
                    format!("The study is finished at version {version}.")
                })?;
            }
        }
        Ok(ExitStatus::Success)
    }
}

/// Add a study to the running cluster, with its own model, rounds, settings and sites
#[derive(clap::Args)]
#[command(after_help = "Examples:
  moefed study create sepsis --model model.safetensors --sites sites.csv
  moefed study create sepsis-fast --model model.safetensors --like sepsis --round-duration 5m")]
pub struct CreateCommand {
    #[command(flatten)]
    admin: AdminOptions,
    name: String,
    /// A safetensors file, an index file or a directory
    #[arg(long)]
    model: PathBuf,
    /// Start from the settings and members of this study, without its reservations [default: the default settings]
    #[arg(long, value_name = "STUDY")]
    like: Option<String>,
    #[command(flatten)]
    members: MemberOptions,
    #[command(flatten)]
    layout: LayoutOptions,
    #[command(flatten)]
    settings: Box<SettingsOptions>,
}

#[derive(clap::Args)]
pub struct MemberOptions {
    /// The sites that take part: a list with a column called "site" or "name" [in a new study: all sites]
    #[arg(long, value_name = "FILE")]
    sites: Option<PathBuf>,
    /// Every site takes part, including those that are added later
    #[arg(long, conflicts_with = "sites")]
    all_sites: bool,
    /// The accounts with the role study_operator that operate the study; an empty value removes all
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    operators: Option<Vec<String>>,
}

impl MemberOptions {
    pub fn apply_to(&self, members: StudyMembers) -> Result<StudyMembers> {
        let sites = self.sites.as_deref().map(read_site_names).transpose()?.map(BTreeSet::from_iter);
        let collect_names = |names: &Vec<String>| names.iter().filter(|name| !name.is_empty()).cloned().collect();
        Ok(StudyMembers {
            sites: sites.or(members.sites).filter(|_| !self.all_sites),
            operators: self.operators.as_ref().map_or(members.operators, collect_names),
        })
    }
}

impl CreateCommand {
    async fn run(self, context: &Context) -> Result<()> {
        let client = self.admin.connect_for_change(context)?;
        let (mut settings, mut members) = <(Settings, StudyMembers)>::default();
        if let Some(name) = &self.like {
            let template = client.select_study(name)?;
            members = template.get_study().await?.members.unwrap_or_default();
            let (reservations, automatic_reservations) = (settings.reservations, settings.automatic_reservations);
            settings = Settings { reservations, automatic_reservations, ..template.get_round().await?.settings };
        }
        let (settings, members) = (self.settings.apply_to(settings)?, self.members.apply_to(members)?);
        let (layout, model) = open_model(&self.model, &self.layout)?;
        let (name, expert_count) = (&self.name, layout.get_expert_count());
        let client = client.create_study(StudySpec { name: name.clone(), members, layout, settings }, model).await?;
        let study = client.get_study().await?;
        context.print_result(&study, || {
            format!(
                "Study {name} is open, with {expert_count} experts. Sites and commands select it with --study {name}."
            )
        })
    }
}

/// Delete a finished or partly imported study with its weights and records; its patients' spent budgets stay
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed study delete sepsis --backup backups/sepsis")]
pub struct DeleteCommand {
    #[command(flatten)]
    admin: AdminOptions,
    name: String,
    /// A backup of the finished study. It is verified first
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,
    /// Delete the only copy of the study. It may be paused instead of finished, as when its round cannot be published
    #[arg(long, conflicts_with = "backup")]
    without_backup: bool,
}

/// `path` is the backup of `study`, or one of the cluster that contains it.
async fn verify_final_backup(path: &Path, study: &StudyInfo) -> Result<()> {
    let mut backup = BackupDirectory::open(path, Arc::new(OsFileSystem)).await?;
    if backup.get_ledger().named_studies.contains(&study.name) {
        backup = backup.open_study(&study.name).await?;
    }
    let ledger = backup.get_ledger();
    if ledger.get_ancestry().get_root().id != study.id || ledger.version != study.version || !ledger.is_finished {
        let StudyInfo { name, version, .. } = study;
        let message = format!(
            "{path:?} is not a backup of the finished study {name} at version {version}: run `moefed backup create \
             DIRECTORY --study {name}`"
        );
        return Err(create_error(ExitStatus::Refused, message));
    }
    Ok(backup.verify_contents().await?)
}

impl DeleteCommand {
    async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (self.admin.connect_for_change(context)?, &self.name);
        let study = client.select_study(name)?.get_study().await?;
        let refusal = match (study.state, &self.backup) {
            _ if name == DEFAULT_STUDY_NAME => Some("cannot be deleted".into()),
            (StudyState::Paused, None) if self.without_backup => None,
            (StudyState::Open | StudyState::Paused, _) => Some(format!(
                "is not finished: run `moefed study finish --study {name}`, or pause it and pass --without-backup"
            )),
            (StudyState::Finished, Some(path)) => verify_final_backup(path, &study).await.map(|()| None)?,
            (StudyState::Finished, None) if !self.without_backup => {
                Some("may be the only copy of its model and receipts: pass --backup DIR or --without-backup".into())
            }
            _ => None,
        };
        if let Some(reason) = refusal {
            return Err(create_error(ExitStatus::Refused, format!("study {name} {reason}")));
        }
        client.delete_study(&study).await?;
        context.print_result(&study, || format!("Study {name} is deleted."))
    }
}

fn format_studies(studies: &[StudyInfo]) -> String {
    let rows = studies.iter().map(|study| {
        let StudyMembers { sites, operators } = study.members.clone().unwrap_or_default();
        let sites = sites.map_or("all".into(), |sites| sites.len().to_string());
        [study.name.clone(), format_variant(study.state), study.version.to_string(), sites, format_list(operators)]
    });
    format_table(["STUDY", "STATE", "VERSION", "SITES", "STUDY OPERATORS"], rows)
}

async fn change_members(context: &Context, admin: &AdminOptions, options: &MemberOptions) -> Result<()> {
    let changes_sites = options.sites.is_some() || options.all_sites;
    let is_change = changes_sites || options.operators.is_some();
    let client = if is_change { admin.connect_for_change(context)? } else { admin.connect(context)? };
    let StudyMembers { sites, operators } = options.apply_to(StudyMembers::default())?;
    if options.operators.is_some() {
        client.execute(AdminAction::SetStudyOperators { operators }).await?;
    }
    if changes_sites {
        client.execute(AdminAction::SetStudySites { sites }).await?;
    }
    let members = client.get_study().await?.members.unwrap_or_default();
    context.print_result(&members, || format_members(&members))
}

pub fn format_members(members: &StudyMembers) -> String {
    let sites = members.sites.as_ref().map_or("all".into(), format_list);
    format!("Sites: {sites}\nStudy operators: {}", format_list(&members.operators))
}

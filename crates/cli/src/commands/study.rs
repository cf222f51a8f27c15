//! `moefed study`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_checkpoint::LayoutOptions;
use moefed_client::BackupDirectory;
use moefed_platform::OsFileSystem;
use moefed_provision::Deployment;
use serde_json::json;

use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::model_file::open_model;

#[derive(clap::Subcommand)]
pub enum StudyCommand {
    Publish(super::package::PublishCommand),
    /// Publish the open round, refuse further submissions and end the sites' loops; `round resume` reopens the study
    #[command(after_help = "Example:\n  moefed study finish --config admin.toml")]
    Finish(AdminOptions),
    Start(StartCommand),
}

/// Start the next study on running, empty nodes, with another model and the accounts of a finished study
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
        let backup = BackupDirectory::open(&self.after, Arc::new(OsFileSystem)).await?;
        let mut deployment = Deployment::open_beside(&self.admin.config)?.lock()?;
        let (layout, model) = open_model(&self.model, &self.layout)?;
        let (expert_count, spec) = (layout.get_expert_count(), deployment.build_cluster_spec(layout));
        let bootstrap = deployment.prepare_bootstrap(&client, &self.admin.config, Some(&backup)).await?;
        let version = bootstrap.client.start_next_study(&backup, &bootstrap.predecessor, spec, model).await?;
        deployment.complete_bootstrap(&bootstrap, version)?;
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
            Self::Start(command) => command.run(context).await?,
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

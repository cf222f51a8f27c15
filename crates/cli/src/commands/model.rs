//! `moefed model`: published versions.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use moefed_client::Admin;
use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::evaluation::{EvaluationQuery, MAX_REPORT_AGE, describe_unreported_metric, find_best_metric};
use serde_json::json;

use super::model_inspect::InspectCommand;
use crate::admin_options::AdminOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::export::{ExportChoice, describe_export, export_version};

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
///
/// If experts are reserved, the output lacks them, and each group of sites gets its model beside it, as NAME-group-1.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed model export --version 5 --output model.safetensors --config admin.toml")]
pub struct ExportCommand {
    #[command(flatten)]
    admin: AdminOptions,
    /// A retained version, or the best one by the setting best_metric
    #[arg(long, value_name = "NUMBER|best|latest", default_value = "latest")]
    version: VersionSelector,
    /// An empty directory, or a name without an extension, also receives the imported configuration and tokenizer files
    #[arg(long, value_name = "FILE|DIR")]
    output: PathBuf,
    #[command(flatten)]
    choice: ExportChoice,
}

#[derive(clap::Args)]
pub struct VersionArguments {
    #[command(flatten)]
    admin: AdminOptions,
    /// A retained version, or the best one by the setting best_metric
    #[arg(long, value_name = "NUMBER|best|latest")]
    version: VersionSelector,
}

#[derive(Clone, Copy)]
pub enum VersionSelector {
    Number(Version),
    Best,
    Latest,
}

impl std::str::FromStr for VersionSelector {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "best" => Ok(Self::Best),
            "latest" => Ok(Self::Latest),
            _ => text.parse().map(Self::Number).map_err(|_| "expected a version number, best or latest"),
        }
    }
}

impl VersionSelector {
    pub async fn resolve_version(self, client: &Admin) -> Result<Version> {
        match self {
            Self::Number(version) => Ok(version),
            Self::Best => find_best_version(client).await,
            Self::Latest => Ok(client.get_round().await?.version),
        }
    }
}

async fn find_best_version(client: &Admin) -> Result<Version> {
    let round = client.get_round().await?;
    let from_version = Some(Version(round.version.0.saturating_sub(MAX_REPORT_AGE)));
    let page = client.list_evaluations(EvaluationQuery { from_version, ..EvaluationQuery::default() }).await?;
    page.best.map(|best| best.version).ok_or_else(|| {
        let reported_names = page.versions.iter().flat_map(|evaluation| evaluation.means.keys());
        let cause = match find_best_metric(&round.settings) {
            Some((name, _)) => describe_unreported_metric(name, reported_names),
            None => "best_metric is off. Set it with `moefed settings set --best-metric`".into(),
        };
        create_error(ExitStatus::Refused, format!("there is no best version: {cause}"))
    })
}

impl ModelCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Inspect(command) => command.run(context),
            Self::Export(command) => command.run(context).await,
            Self::Pin(VersionArguments { admin, version }) => {
                let version = version.resolve_version(&admin.connect(context)?).await?;
                admin.execute_action(context, AdminAction::PinVersion { version }).await
            }
            Self::Unpin(VersionArguments { admin, version }) => {
                let version = version.resolve_version(&admin.connect(context)?).await?;
                admin.execute_action(context, AdminAction::UnpinVersion { version }).await
            }
            Self::Revert(VersionArguments { admin, version }) => revert_model(context, &admin, version).await,
        }
    }
}

impl ExportCommand {
    async fn run(self, context: &Context) -> Result<ExitStatus> {
        let export_model = async |client| {
            let version = self.version.resolve_version(&client).await?;
            export_version(&client, version, &self.output, &self.choice).await.map(|models| (version, models))
        };
        let (version, models) = self.admin.read_with_either_role(context, export_model).await?;
        context.print_result(&json!({"version": version, "output": self.output, "models": models}), || {
            describe_export(version, &models)
        })?;
        Ok(ExitStatus::Success)
    }
}

async fn revert_model(context: &Context, admin: &AdminOptions, target: VersionSelector) -> Result<ExitStatus> {
    let client = admin.connect_for_change(context)?;
    let target = target.resolve_version(&client).await?;
    let record = client.execute(AdminAction::RevertModel { version: target }).await?;
    let version = record.version.context("the record of the revert names no version")?;
    let publication = client.wait_for_publication(version).await;
    publication.with_context(|| format!("the revert is recorded, and will be published as version {version}"))?;
    context.print_result(&json!({"version": version, "reverted_to": target}), || {
        format!("Published the weights of version {target} as version {version}. Sites lose the step that they have begun, even if it is charged.")
    })?;
    Ok(ExitStatus::Success)
}

//! `moefed site review`, `approve`, `withdraw` and `approvals`. None of them sends the hospital's decision anywhere.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{PackageClient, PrivacySettings, load_site_config};
use moefed_package::{ALL_STUDIES, Approval, ApprovalAction, Approvals, Package};
use moefed_platform::OsFileSystem;
use moefed_protocol::Hash;
use moefed_protocol::config::SiteConfig;
use moefed_protocol::package::is_valid_epsilon;
use moefed_protocol::privacy::PrivacyMode;
use serde::Serialize;
use serde_json::json;

use super::{SiteConfigOption, create_client_options};
use crate::commands::package_review::{PackageReview, format_approve_command, format_term};
use crate::context::{Context, print_line};
use crate::describe::{format_table, format_time};
use crate::exit::{ExitStatus, create_error};

/// Show the study's latest package, and its difference from the last approved one; approves nothing
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site review --extract code --config site.toml")]
pub struct ReviewCommand {
    #[command(flatten)]
    site: SiteConfigOption,
    /// The study's current or next package [default: the later one]
    hash: Option<Hash>,
    /// Also write the files to this new directory
    #[arg(long, value_name = "DIRECTORY")]
    extract: Option<PathBuf>,
}

/// Let the agent run a package in this study
///
/// It first prints what `moefed site review` prints, and on a terminal it asks for confirmation.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site approve HASH --max-epsilon 4 --config site.toml")]
pub struct ApproveCommand {
    #[command(flatten)]
    site: SiteConfigOption,
    /// All 64 digits of the study's current or next package
    hash: Hash,
    /// The most that the study may spend of a patient's budget [default and maximum: the package's request]
    #[arg(long, value_name = "EPSILON", value_parser = parse_epsilon)]
    max_epsilon: Option<f64>,
}

/// Stop the agent from running a package, even with a reviewer's signature; needs no network
///
/// Without --study, it applies to every study.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  moefed site withdraw HASH --config site.toml")]
pub struct WithdrawCommand {
    #[command(flatten)]
    site: SiteConfigOption,
    hash: Hash,
}

fn parse_epsilon(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|epsilon| is_valid_epsilon(*epsilon)).ok_or_else(|| "expected a positive number".into())
}

fn open_approvals(config: &SiteConfig) -> Approvals {
    Approvals::new(config, Arc::new(OsFileSystem))
}

#[derive(Serialize)]
struct SiteReview {
    cluster_id: String,
    study: String,
    privacy: PrivacySettings,
    #[serde(flatten)]
    review: PackageReview,
    approval: Option<Approval>,
    #[serde(skip)]
    package: Package,
}

impl SiteReview {
    async fn fetch(context: &Context, config: &SiteConfig, hash: Option<Hash>) -> Result<Self> {
        let (client, approvals) =
            (PackageClient::connect(config, create_client_options(context))?, open_approvals(config));
        let offer = client.get_offer().await?;
        let Some(published) = offer.iterate_packages().rfind(|package| hash.is_none_or(|hash| hash == package.hash))
        else {
            let subject = hash.map_or("any package".into(), |hash| format!("package {hash}; see `moefed site review`"));
            return Err(create_error(ExitStatus::Refused, format!("study {} does not offer {subject}", offer.study)));
        };
        let package = client.download_package(published).await?;
        Ok(Self {
            cluster_id: config.cluster_id.clone(),
            privacy: PrivacySettings::from(&config.privacy),
            review: PackageReview::new(approvals.load_last_approved(&offer.study, published.hash)?.as_ref(), &package),
            approval: approvals.find_approval(&offer.study, &package, &published.signatures)?,
            study: offer.study,
            package,
        })
    }

    fn format_text(&self) -> String {
        let [cluster, study] = [format_term("Cluster", &self.cluster_id), format_term("Study", &self.study)];
        format!("{}\n{cluster}\n{study}\n\n{}", self.review, self.privacy)
    }

    fn describe_limit(&self, max_epsilon: f64) -> String {
        match self.privacy.mode {
            PrivacyMode::Differential => format!("up to epsilon {max_epsilon}"),
            mode => format!(
                "with no bound on the privacy loss ({mode} mode allows results without noise; only private steps stop at \
                 epsilon {max_epsilon})"
            ),
        }
    }

    fn describe_approval(&self) -> String {
        let Some(Approval { study, max_epsilon, reviewer, .. }) = &self.approval else {
            return format!(
                "Not approved. To approve it: {}",
                format_approve_command(self.package.get_hash(), &self.study)
            );
        };
        let source = reviewer.as_ref().map_or("this hospital".into(), |name| format!("reviewer {name}"));
        format!("Approved by {source} for study {study}, {}.", self.describe_limit(*max_epsilon))
    }
}

impl ReviewCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let review = SiteReview::fetch(context, &load_site_config(&self.site.config)?, self.hash).await?;
        self.extract.iter().try_for_each(|directory| review.package.extract(directory))?;
        context.print_result(&review, || format!("{}\n{}", review.format_text(), review.describe_approval()))?;
        Ok(ExitStatus::Success)
    }
}

impl ApproveCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        let config = load_site_config(&self.site.config)?;
        let review = SiteReview::fetch(context, &config, Some(self.hash)).await?;
        if !context.json {
            print_line(&review.format_text())?;
            let max_epsilon = self.max_epsilon.unwrap_or(f64::INFINITY).min(review.package.get_spec().epsilon);
            if std::io::stdin().is_terminal() && std::io::stdout().is_terminal() {
                eprint!("Let this code read the data set, {}? [y/N] ", review.describe_limit(max_epsilon));
                let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
                if !["y", "yes"].contains(&answer.trim().to_lowercase().as_str()) {
                    return Err(create_error(ExitStatus::Failure, "nothing was approved"));
                }
            }
        }
        let approval = open_approvals(&config).approve(&review.study, &review.package, self.max_epsilon)?;
        let review = SiteReview { approval: Some(approval), ..review };
        context.print_result(&review, || review.describe_approval())?;
        Ok(ExitStatus::Success)
    }
}

impl WithdrawCommand {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        let (approvals, hash) = (open_approvals(&load_site_config(&self.site.config)?), self.hash);
        let approval_count = approvals.list_approvals()?.len();
        approvals.withdraw(context.study.as_deref().unwrap_or(ALL_STUDIES), hash)?;
        let withdrawn_count = approval_count.saturating_sub(approvals.list_approvals()?.len());
        context.print_result(&json!({"package_hash": hash, "withdrawn_count": withdrawn_count}), || {
            match withdrawn_count {
                0 => format!("Package {hash} had no approval. No signature can approve it from now on."),
                _ => format!("Withdrew the approval of package {hash}."),
            }
        })?;
        Ok(ExitStatus::Success)
    }
}

pub fn print_approvals(context: &Context, option: &SiteConfigOption) -> Result<ExitStatus> {
    let approvals = open_approvals(&load_site_config(&option.config)?);
    let events = approvals.list_events()?;
    context.print_result(&json!({"approvals": approvals.list_approvals()?, "events": events}), || {
        let rows = events.iter().map(|event| {
            let action = match &event.action {
                ApprovalAction::Approved { max_epsilon } => format!("approved, up to epsilon {max_epsilon}"),
                ApprovalAction::Signed { max_epsilon, reviewer } => {
                    format!("signed by {reviewer}, up to epsilon {max_epsilon}")
                }
                ApprovalAction::Withdrawn => "withdrawn".into(),
            };
            [format_time(event.time_ms), event.study.clone(), event.package_hash.to_string(), action]
        });
        format_table(["TIME", "STUDY", "PACKAGE", "EVENT"], rows)
    })?;
    Ok(ExitStatus::Success)
}

//! `moefed site`: the commands of a training site.

mod agent;
mod approve;
mod check;
mod enrol;
mod exclude;
mod failure;
mod log;
mod progress;
mod record_file;
mod submit;
mod sync;
mod token_file;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use moefed_client::{ClientOptions, RETAINED_BASE_COUNT, Site, fetch_receipts, load_site_config, read_receipts};
use moefed_platform::{LinkShape, OsFileSystem};
use serde_json::json;

use self::progress::ProgressObserver;
use crate::context::Context;
use crate::describe::format_receipts;
use crate::exit::ExitStatus;
use crate::report::OutputOptions;
use crate::report::site::write_site_report;

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    Agent(agent::AgentCommand),
    Enrol(enrol::EnrolCommand),
    Sync(sync::SyncCommand),
    Submit(submit::SubmitCommand),
    /// List this site's recent receipts; needs no network, except with --all
    #[command(after_help = "Example:\n  moefed site receipts --config site.toml")]
    Receipts {
        #[command(flatten)]
        site: SiteConfigOption,
        /// Fetch all receipts from the cluster
        #[arg(long)]
        all: bool,
    },
    /// Show what left this site in each round, in all studies or that of --study, and what the privacy floors withheld; needs no network
    #[command(after_help = "Example:\n  moefed site log --config site.toml")]
    Log(SiteConfigOption),
    /// Write the site's report for a privacy officer: budget, approvals, releases, and a comparison with the ledger
    ///
    /// The exit status is 1 if the site's records differ from the ledger's, and 4 if the cluster does not answer.
    #[command(after_help = "Example:\n  moefed site report --output report.html --config site.toml")]
    Report {
        #[command(flatten)]
        site: SiteConfigOption,
        #[command(flatten)]
        output: OutputOptions,
    },
    Check(check::CheckCommand),
    Exclude(exclude::ExcludeCommand),
    Review(approve::ReviewCommand),
    Approve(approve::ApproveCommand),
    Withdraw(approve::WithdrawCommand),
    /// List this hospital's approvals, the signatures that it accepted and its withdrawals; needs no network
    #[command(after_help = "Example:\n  moefed site approvals --config site.toml")]
    Approvals(SiteConfigOption),
    Failure(failure::FailureCommand),
}

impl SiteCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Enrol(command) => command.run(context).await,
            Self::Agent(command) => command.run(context).await,
            Self::Sync(command) => command.run(context).await,
            Self::Submit(command) => command.run(context).await,
            Self::Receipts { site, all } => print_receipts(context, &site, all).await,
            Self::Log(option) => log::print_log(context, &option),
            Self::Exclude(command) => command.run(context).await,
            Self::Report { site, output } => write_site_report(context, load_site_config(&site.config)?, &output).await,
            Self::Check(command) => command.run(context).await,
            Self::Review(command) => command.run(context).await,
            Self::Approve(command) => command.run(context).await,
            Self::Withdraw(command) => command.run(context),
            Self::Approvals(option) => approve::print_approvals(context, &option),
            Self::Failure(command) => command.run(context),
        }
    }
}

#[derive(clap::Args)]
pub struct SiteConfigOption {
    /// The site's configuration
    #[arg(long, value_name = "FILE", env = "MOEFED_SITE_CONFIG", default_value = "site.toml")]
    config: PathBuf,
}

#[derive(clap::Args)]
struct SiteOptions {
    #[command(flatten)]
    site: SiteConfigOption,
    #[command(flatten)]
    link: LinkOptions,
}

#[derive(clap::Args)]
pub struct LinkOptions {
    /// Limit a site's upload rate, in Mbit/s
    #[arg(long, value_name = "RATE", env = "MOEFED_UPLINK_MBPS", value_parser = parse_rate)]
    pub uplink_mbps: Option<f64>,
    /// Limit a site's download rate, in Mbit/s
    #[arg(long, value_name = "RATE", env = "MOEFED_DOWNLINK_MBPS", value_parser = parse_rate)]
    pub downlink_mbps: Option<f64>,
}

fn parse_rate(text: &str) -> Result<f64, String> {
    let rate = text.trim().parse().ok().filter(|rate: &f64| rate.is_finite() && *rate >= 0.01);
    rate.ok_or_else(|| "expected a number of at least 0.01".into())
}

impl SiteOptions {
    fn get_link_shape(&self) -> LinkShape {
        let LinkOptions { uplink_mbps, downlink_mbps } = self.link;
        LinkShape { uplink_mbps, downlink_mbps, round_trip: Duration::ZERO }
    }

    async fn connect(&self, options: ClientOptions) -> Result<Site> {
        Ok(Site::connect(&self.site.config, options, self.get_link_shape()).await?)
    }
}

fn create_client_options(context: &Context) -> ClientOptions {
    let defaults = ClientOptions::default();
    let observer = Arc::new(ProgressObserver::default());
    ClientOptions { timeout: context.timeout.unwrap_or(defaults.timeout), observer: Some(observer), ..defaults }
}

async fn print_receipts(context: &Context, option: &SiteConfigOption, lists_all: bool) -> Result<ExitStatus> {
    let config = load_site_config(&option.config)?;
    let receipts = match lists_all {
        true => fetch_receipts(&config, create_client_options(context)).await?.0,
        false => read_receipts(&config, Arc::new(OsFileSystem))?,
    };
    if !lists_all && receipts.len() >= RETAINED_BASE_COUNT {
        eprintln!("The state directory keeps recent receipts only. --all fetches every receipt from the cluster.");
    }
    context.print_result(&json!({"receipts": receipts}), || format_receipts(&receipts))?;
    Ok(ExitStatus::Success)
}

//! The subcommands, one module for each group.

mod account;
mod audit;
mod backup;
mod cluster;
mod cluster_shape;
mod completions;
mod confirm;
mod demo;
mod experts;
mod invite;
mod local_cluster;
mod metrics;
mod model;
mod model_inspect;
mod node;
mod package;
mod package_review;
mod records;
mod restore;
mod round;
mod run;
mod settings;
mod simulate;
mod site;
mod sites;
mod statistics;
mod status;
mod study;

use anyhow::Result;
use moefed_platform::process::get_core_count;

pub use self::model::VersionSelector;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};

/// Large computations have their own threads. More async workers only add wake-ups.
const MAX_WORKER_COUNT: usize = 8;
/// The blocking threads beyond one for each core, which bounds the concurrent file operations of a busy node.
const MAX_FILE_THREAD_COUNT: usize = 64;
/// tokio wakes idle blocking threads in turn, so a pool keeps as many threads as it gets calls within this time.
const THREAD_KEEP_ALIVE: std::time::Duration = std::time::Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::DemoCommand),
    Run(Box<run::RunCommand>),
    /// Provision, create and resize a cluster, or run a local one
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Download the model and submit deltas, as a training site
    #[command(subcommand)]
    Site(site::SiteCommand),
    Node(node::NodeCommand),
    Status(status::StatusCommand),
    Sites(sites::SitesCommand),
    /// Close, pause, resume and look up rounds
    #[command(subcommand)]
    Round(round::RoundCommand),
    /// Finish the study, and start the next one on the same nodes and kits
    #[command(subcommand)]
    Study(study::StudyCommand),
    /// Inspect, download and sign the code that a study's sites run
    #[command(subcommand)]
    Package(package::PackageCommand),
    /// Inspect a checkpoint; export, pin and revert published versions
    #[command(subcommand)]
    Model(model::ModelCommand),
    Metrics(metrics::MetricsCommand),
    Statistics(statistics::StatisticsCommand),
    /// Reserve experts for some sites, and release them
    #[command(subcommand)]
    Experts(experts::ExpertsCommand),
    Audit(audit::AuditCommand),
    /// Add, suspend and revoke sites, operators and auditors, and rotate their tokens
    #[command(subcommand)]
    Account(account::AccountCommand),
    /// Show or change the round length, the merge policy and the limits
    #[command(subcommand)]
    Settings(settings::SettingsCommand),
    /// Save the model and the ledger, and restore them onto new machines
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    Receipts(records::ReceiptsCommand),
    Actions(records::ActionsCommand),
    Simulate(Box<simulate::SimulateCommand>),
    Completions(completions::CompletionsCommand),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        match self {
            Self::Demo(command) => block_on_command(context, command.run(context)),
            Self::Run(command) => block_on_command(context, command.run(context)),
            Self::Cluster(command) => block_on_command(context, command.run(context)),
            Self::Site(command) => block_on_command(context, command.run(context)),
            Self::Node(_) | Self::Completions(_) if context.timeout.is_some() => {
                Err(create_error(ExitStatus::BadInput, "--timeout does not apply to this command"))
            }
            Self::Completions(_) if context.json => {
                Err(create_error(ExitStatus::BadInput, "--json does not apply to a completion script"))
            }
            Self::Node(command) => block_on_command(context, command.run()),
            Self::Status(command) => block_on_command(context, command.run(context)),
            Self::Round(command) => block_on_command(context, command.run(context)),
            Self::Study(command) => block_on_command(context, command.run(context)),
            Self::Package(command) => block_on_command(context, command.run(context)),
            Self::Sites(command) => block_on_command(context, command.run(context)),
            Self::Model(command) => block_on_command(context, command.run(context)),
            Self::Metrics(command) => block_on_command(context, command.run(context)),
            Self::Statistics(command) => block_on_command(context, command.run(context)),
            Self::Experts(command) => block_on_command(context, command.run(context)),
            Self::Audit(command) => block_on_command(context, command.run(context)),
            Self::Account(command) => block_on_command(context, command.run(context)),
            Self::Settings(command) => block_on_command(context, command.run(context)),
            Self::Backup(command) => block_on_command(context, command.run(context)),
            Self::Receipts(command) => block_on_command(context, command.run(context)),
            Self::Actions(command) => block_on_command(context, command.run(context)),
            Self::Simulate(command) => command.run(context),
            Self::Completions(command) => command.run(),
        }
    }

    pub fn get_default_log_filter(&self) -> &'static str {
        // The consensus crate logs what matters of openraft's events, which include one for each failed heartbeat.
        match self {
            Self::Node(_) => "info,openraft=off",
            Self::Site(site::SiteCommand::Agent(agent)) if !agent.is_local_run => "info",
            _ => "warn",
        }
    }
}

fn block_on_command(context: &Context, command: impl Future<Output = Result<ExitStatus>>) -> Result<ExitStatus> {
    block_on(async {
        let result = command.await;
        context.account_copier.copy_accounts(result.as_ref().err()).await;
        result
    })
}

fn create_runtime(thread_name: &str) -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .thread_name(thread_name)
        .worker_threads(get_core_count().min(MAX_WORKER_COUNT))
        .max_blocking_threads(get_core_count() + MAX_FILE_THREAD_COUNT)
        .thread_keep_alive(THREAD_KEEP_ALIVE)
        .enable_all()
        .build()
}

fn block_on(command: impl Future<Output = Result<ExitStatus>>) -> Result<ExitStatus> {
    let runtime = create_runtime("moefed")?;
    let result = runtime.block_on(command);
    // Blocking work that the command abandoned, such as a DNS lookup, must not delay the exit.
    runtime.shutdown_background();
    result
}

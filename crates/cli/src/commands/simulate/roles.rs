//! The subcommands of `moefed simulate` that run one workload on several machines, and check the result.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use moefed_provision::Deployment;
use moefed_simulator::distributed::DistributedRun;
use moefed_simulator::history::History;
use moefed_simulator::report::Report;
use moefed_simulator::share::Share;
use moefed_simulator::site::run_site_process;
use moefed_simulator::verification::Recomputation;

use super::workload_options::WorkloadOptions;
use super::{check_report_path, create_site_options, get_timeout, publish_report};
use crate::commands::block_on;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::shutdown::run_until_signal;

#[derive(clap::Args)]
pub struct RunOptions {
    /// This machine's copy of the directory that `moefed cluster provision` wrote
    #[arg(long, value_name = "DIR")]
    deployment: PathBuf,
    #[command(flatten)]
    workload: WorkloadOptions,
}

impl RunOptions {
    fn open_run(&self, context: &Context) -> Result<DistributedRun> {
        let node_count = Deployment::open(&self.deployment)?.list_nodes().len();
        let workload = self.workload.load_workload(node_count)?;
        DistributedRun::open(workload, &self.deployment, get_timeout(context))
    }
}

#[derive(clap::Subcommand)]
pub enum RoleCommand {
    /// Run one node until SIGTERM, record its CPU time and memory, and apply the faults that target it
    #[command(after_help = "Example:\n  moefed simulate node --deployment run --workload failures --name node-0 \
                            --history node-0.jsonl")]
    Node {
        #[command(flatten)]
        run: RunOptions,
        /// The node's name
        #[arg(long)]
        name: String,
        /// The file to record into
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
    },
    /// Create the cluster on running nodes, with the workload's synthetic model
    #[command(after_help = "Example:\n  moefed simulate create --deployment run --workload failures")]
    Create(RunOptions),
    /// Run a share of the sites. Prints "ready" when they wait for the observer
    #[command(after_help = "Example:\n  moefed simulate sites --deployment run --workload failures --share 0/4 \
                            --history sites-0.jsonl")]
    Sites {
        #[command(flatten)]
        run: RunOptions,
        /// Run the sites whose index is INDEX modulo COUNT
        #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
        share: Share,
        /// The file to record into
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
    },
    /// Start the rounds, and record every publication until the workload ends
    #[command(after_help = "Example:\n  moefed simulate observe --deployment run --workload failures \
                            --history observer.jsonl")]
    Observe {
        #[command(flatten)]
        run: RunOptions,
        /// Close each round once all its submissions are acknowledged
        #[arg(long)]
        close_early: bool,
        /// The file to record into
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
    },
    /// Recompute a share of the stripes of every version, for `check --recomputation`
    #[command(after_help = "Example:\n  moefed simulate recompute *.jsonl --share 0/4 --output share-0.bin")]
    Recompute {
        /// The histories of the observer and of all sites
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
        /// Recompute the stripes whose index is INDEX modulo COUNT
        #[arg(long, value_name = "INDEX/COUNT")]
        share: Share,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Combine histories, verify every promise and print the report
    #[command(after_help = "Example:\n  moefed simulate check *.jsonl --report report.json")]
    Check {
        /// The histories of the observer, of all sites and of any nodes
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
        /// The outputs of `recompute` [default: recompute everything here]
        #[arg(long, value_name = "FILE", num_args = 1..)]
        recomputation: Vec<PathBuf>,
        /// Write the report as JSON to this file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// One site, started by its supervisor
    #[command(hide = true, after_help = "Example:\n  moefed simulate sites --help")]
    SiteProcess,
}

impl RoleCommand {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        let print_state = |state: &str| context.print_result(&serde_json::json!({"state": state}), || state.to_owned());
        match self {
            Self::Node { run, name, history } => block_on(async {
                let binary = std::env::current_exe()?;
                run_until_signal(run.open_run(context)?.supervise_node(&name, &binary, &history)).await?;
                print_state("stopped").map(|()| ExitStatus::Success)
            }),
            Self::Create(run) => run_role(async {
                run.open_run(context)?.create_cluster().await?;
                print_state("created")
            }),
            Self::Sites { run, share, history } => run_role(async {
                let options = create_site_options(run.workload.site_arguments, context)?;
                run.open_run(context)?.run_sites(share, &options, &history, || print_state("ready")).await
            }),
            Self::Observe { run, close_early, history } => run_role(async {
                run.open_run(context)?.observe_rounds(close_early, &history).await?;
                print_state("complete")
            }),
            Self::Recompute { histories, share, output } => {
                Recomputation::compute(&History::load(&histories).map_err(classify_as_bad_input)?, share)
                    .save(&output)?;
                print_state("recomputed").map(|()| ExitStatus::Success)
            }
            Self::Check { histories, recomputation, report } => {
                check_report_path(report.as_deref())?;
                let result = check_histories(&histories, &recomputation).map_err(classify_as_bad_input)?;
                publish_report(&result, report.as_deref(), context)
            }
            Self::SiteProcess => run_site_process().map(|()| ExitStatus::Success),
        }
    }
}

fn run_role(role: impl Future<Output = Result<()>>) -> Result<ExitStatus> {
    block_on(async { run_until_signal(role).await?.map(|()| ExitStatus::Success).context("interrupted") })
}

fn classify_as_bad_input(error: anyhow::Error) -> anyhow::Error {
    create_error(ExitStatus::BadInput, format!("{error:#}"))
}

fn check_histories(history_paths: &[PathBuf], recomputation_paths: &[PathBuf]) -> Result<Report> {
    let history = History::load(history_paths)?;
    let recomputations = match recomputation_paths {
        [] => vec![Recomputation::compute(&history, Share::WHOLE)],
        paths => paths.iter().map(|path| Recomputation::load(path)).collect::<Result<_>>()?,
    };
    Report::build(&history, recomputations)
}

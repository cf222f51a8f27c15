//! `moefed simulate` on one machine. Its subcommands, for several machines, are in `roles`.

mod roles;
mod workload_options;

use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::builder::RangedU64ValueParser;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, Settings};
use moefed_simulator::local::{LocalOptions, LocalSimulation};
use moefed_simulator::report::Report;
use moefed_simulator::site::SiteOptions;
use moefed_simulator::zones::Zones;

use super::block_on;
use crate::context::{Context, print_line};
use crate::exit::{ExitStatus, create_error};
use crate::shutdown::run_until_signal;
use workload_options::WorkloadOptions;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(180);

/// Run a workload with real node and site processes, and verify every promise
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(after_help = "\
Examples:
  moefed simulate --workload meridale --sites 40 --report report.json
  moefed simulate --workload failures --print-workload > failures.json

The subcommands run one workload on several machines. Exit status 1 means that a promise was violated.")]
pub struct SimulateCommand {
    #[command(subcommand)]
    role: Option<roles::RoleCommand>,
    #[command(flatten)]
    workload: WorkloadOptions,
    /// Print the workload as JSON instead of running it
    #[arg(long, conflicts_with_all = ["data_dir", "site_data_dir", "retained_rounds", "close_early", "report"])]
    print_workload: bool,
    /// The number of nodes
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    nodes: usize,
    /// Put node i and site i in zone i modulo COUNT [default: no zones]
    #[arg(long, value_name = "COUNT", value_parser = RangedU64ValueParser::<usize>::new().range(1..=1000))]
    zones: Option<usize>,
    /// The round-trip time that is added between zones, for nodes and for sites [default: 0]
    #[arg(long, value_name = "MS", requires = "zones", value_parser = clap::value_parser!(u64).range(..=10_000))]
    zone_rtt_ms: Option<u64>,
    /// A new directory for the cluster, its logs and history.jsonl, which is kept [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Put the sites' spools and caches in a temporary directory within DIR, such as /dev/shm
    #[arg(long, value_name = "DIR")]
    site_data_dir: Option<PathBuf>,
    /// The number of published rounds whose chunks the nodes keep
    #[arg(long, value_name = "COUNT", default_value_t = Settings::default().retained_rounds)]
    retained_rounds: u64,
    /// Close each round once all its submissions are decided
    #[arg(long)]
    close_early: bool,
    /// Write the report as JSON to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

#[derive(clap::Args, Clone, Copy, Default)]
pub(super) struct SiteArguments {
    /// The encoding of deltas: lossless, raw, bf16, int8 or quantized
    #[arg(long, default_value = "lossless")]
    encoding: Encoding,
    /// The format of downloaded weights: f32, bf16 or quantized
    #[arg(long, value_name = "FORMAT", default_value = "f32")]
    weights_format: WeightsFormat,
    /// The most site processes on this machine. Further sites share them [default: one for each site up to 500 sites, else one for each core]
    #[arg(long, value_name = "COUNT")]
    site_processes: Option<NonZeroUsize>,
}

impl SimulateCommand {
    pub fn run(self, context: &Context) -> Result<ExitStatus> {
        if let Some(role) = self.role {
            return role.run(context);
        }
        let workload = self.workload.load_workload(self.nodes)?;
        if self.print_workload {
            print_line(&serde_json::to_string(&workload)?)?;
            return Ok(ExitStatus::Success);
        }
        let settings = Settings { retained_rounds: self.retained_rounds, ..Settings::default() };
        settings.validate().map_err(|error| create_error(ExitStatus::BadInput, error))?;
        check_report_path(self.report.as_deref())?;
        let round_trip = Duration::from_millis(self.zone_rtt_ms.unwrap_or(0));
        let zones = Zones { count: self.zones.unwrap_or(0), round_trip };
        if zones.count > self.nodes {
            let message = format!("--zones is {}, expected at most --nodes, which is {}", zones.count, self.nodes);
            return Err(create_error(ExitStatus::BadInput, message));
        }
        let options = LocalOptions {
            sites: create_site_options(self.workload.site_arguments, context)?,
            node_count: self.nodes,
            zones,
            data_directory: self.data_dir,
            site_data_directory: self.site_data_dir,
            settings,
            closes_early: self.close_early,
            is_demo: false,
        };
        block_on(async {
            eprintln!("starting {} nodes and {} sites", self.nodes, workload.sites.len());
            let simulation = async { LocalSimulation::start(workload, options).await?.run().await };
            let (_, report) = run_until_signal(simulation).await?.context("interrupted")?;
            publish_report(&report, self.report.as_deref(), context)
        })
    }
}

fn get_timeout(context: &Context) -> Duration {
    context.timeout.unwrap_or(DEFAULT_TIMEOUT)
}

pub(super) fn create_site_options(site_arguments: SiteArguments, context: &Context) -> Result<SiteOptions> {
    let SiteArguments { encoding, weights_format, site_processes: max_process_count } = site_arguments;
    let (binary, timeout) = (std::env::current_exe()?, get_timeout(context));
    Ok(SiteOptions { binary, encoding, weights_format, timeout, max_process_count })
}

pub(super) fn get_exit_status(report: &Report) -> ExitStatus {
    if report.violations.is_empty() { ExitStatus::Success } else { ExitStatus::Failure }
}

/// Fails before a long run, not after it. The report may go into a data directory that the run creates.
fn check_report_path(path: Option<&Path>) -> Result<()> {
    match path {
        Some(path) if path.is_dir() => {
            Err(create_error(ExitStatus::BadInput, format!("--report {} is a directory", path.display())))
        }
        Some(path) => std::fs::create_dir_all(path.parent().unwrap_or(path))
            .map_err(|error| create_error(ExitStatus::BadInput, format!("--report {}: {error}", path.display()))),
        None => Ok(()),
    }
}

fn publish_report(report: &Report, path: Option<&Path>, context: &Context) -> Result<ExitStatus> {
    context.print_result(report, || report.to_string())?;
    if let Some(path) = path {
        let write_file = || writeln!(File::create(path)?, "{}", serde_json::to_string_pretty(report)?);
        write_file().with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(get_exit_status(report))
}

//! `moefed demo`.

use std::time::Duration;

use anyhow::{Result, bail};
use moefed_protocol::Settings;
use moefed_simulator::demo::{DEMO_ROUND_COUNT, create_workload, format_summary};
use moefed_simulator::local::{LocalOptions, LocalSimulation};

use super::local_cluster::describe_dashboard;
use super::simulate::{create_site_options, get_exit_status};
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::shutdown::run_until_signal;

const NODE_COUNT: usize = 5;
/// Six hours at the default round length.
const KEEP_RUNNING_ROUND_COUNT: usize = 1800;

/// Run a few verified rounds on a temporary local cluster, and kill a node midway
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  moefed demo\n  moefed demo --keep-running")]
pub struct DemoCommand {
    /// Keep the rounds running until Ctrl-C, and print the dashboard's address
    #[arg(long)]
    keep_running: bool,
    /// The length of a round
    #[arg(long, value_name = "DURATION", default_value = "12s", value_parser = humantime::parse_duration)]
    round_duration: Duration,
}

impl DemoCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        match run_until_signal(self.run_simulation(context)).await? {
            Some(status) => Ok(status),
            None if self.keep_running => {
                context.print_result(&serde_json::json!({"state": "stopped"}), || "stopped".to_owned())?;
                Ok(ExitStatus::Success)
            }
            None => bail!("interrupted"),
        }
    }

    async fn run_simulation(&self, context: &Context) -> Result<ExitStatus> {
        let round_count = if self.keep_running { KEEP_RUNNING_ROUND_COUNT } else { DEMO_ROUND_COUNT };
        let workload = create_workload(round_count, self.round_duration.as_secs_f64())
            .map_err(|error| create_error(ExitStatus::BadInput, format!("--round-duration: {error:#}")))?;
        eprintln!(
            "{} simulated hospitals (sites) on 20 Mbps links train a synthetic model of {} experts on {NODE_COUNT} local \
             nodes.\nEach of {round_count} rounds of {} s merges their updates into a new version. Round 2 kills a node. \
             Ctrl-C stops the demo.\n",
            workload.sites.len(),
            workload.model.expert_count,
            workload.round_seconds
        );
        let options = LocalOptions {
            sites: create_site_options(Default::default(), context)?,
            node_count: NODE_COUNT,
            zones: Default::default(),
            data_directory: None,
            site_data_directory: None,
            settings: Settings::default(),
            closes_early: false,
            is_demo: true,
        };
        let simulation = LocalSimulation::start(workload, options).await?;
        if self.keep_running {
            eprintln!(
                "{} Kill any node, whose process id is in nodes/NAME/pid beside that file: it returns after one round. \
                 Ctrl-C stops and deletes everything.",
                describe_dashboard(&simulation.get_admin_config_path())?
            );
        }
        let (history, report) = simulation.run().await?;
        let summary = format_summary(&history, &report)?;
        context.print_result(&report, || format!("\n{summary}"))?;
        Ok(get_exit_status(&report))
    }
}

//! The options that select and adjust a workload.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use moefed_simulator::workload::{BuiltinOptions, BuiltinWorkload, Workload};

use super::SiteArguments;
use crate::exit::{ExitStatus, create_error};

#[derive(clap::Args)]
pub struct WorkloadOptions {
    /// meridale, hot-experts, deadline-burst, token-routing, failures, random-faults, or a workload file
    #[arg(long, value_name = "NAME|FILE", required = true)]
    workload: Option<String>,
    /// Replace the workload's round length
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    round_duration: Option<Duration>,
    /// Replace the workload's seed [built-in default: 1]
    #[arg(long)]
    seed: Option<u64>,
    /// Remove the links' rate limits and round-trip times
    #[arg(long)]
    unthrottled: bool,
    /// Submit as soon as the deltas are generated
    #[arg(long)]
    no_training: bool,
    /// Send the default privacy mode's traffic: noisy deltas, its encodings, its downloads and its release time
    #[arg(long, conflicts_with_all = ["encoding", "weights_format"])]
    private: bool,
    #[command(flatten)]
    shape: ShapeOptions,
    #[command(flatten)]
    pub(super) site_arguments: SiteArguments,
}

#[derive(clap::Args, Default, PartialEq)]
struct ShapeOptions {
    /// Sites of a built-in workload [default: 400]
    #[arg(long, value_name = "COUNT")]
    sites: Option<usize>,
    /// Experts of a built-in workload [default: 256]
    #[arg(long, value_name = "COUNT")]
    experts: Option<u32>,
    /// Size of an expert of a built-in workload [default: 1000000]
    #[arg(long, value_name = "BYTES")]
    expert_bytes: Option<u64>,
    /// Size of the gate of a built-in workload [default: a quarter of an expert]
    #[arg(long, value_name = "BYTES")]
    gate_bytes: Option<u64>,
    /// Largest stripe of a built-in workload [default: 2 MiB]
    #[arg(long, value_name = "BYTES")]
    stripe_bytes: Option<u32>,
    /// Experts that each site of a built-in workload trains [default: 10 to 40]
    #[arg(long, value_name = "COUNT")]
    site_experts: Option<usize>,
    /// Rounds of a built-in workload [default: 3]
    #[arg(long, value_name = "COUNT")]
    rounds: Option<usize>,
}

impl WorkloadOptions {
    pub fn load_workload(&self, node_count: usize) -> Result<Workload> {
        let name = self.workload.as_deref().expect("clap requires --workload");
        self.build_workload(name, node_count)
            .map_err(|error| create_error(ExitStatus::BadInput, format!("workload {name}: {error:#}")))
    }

    fn build_workload(&self, name: &str, node_count: usize) -> Result<Workload> {
        let round_seconds = self.round_duration.map(|duration| duration.as_secs_f64());
        let mut workload = match name.parse::<BuiltinWorkload>() {
            Ok(builtin) => {
                let defaults = BuiltinOptions::default();
                builtin.generate(&BuiltinOptions {
                    site_count: self.shape.sites.unwrap_or(defaults.site_count),
                    expert_count: self.shape.experts.unwrap_or(defaults.expert_count),
                    expert_bytes: self.shape.expert_bytes.unwrap_or(defaults.expert_bytes),
                    gate_bytes: self.shape.gate_bytes,
                    stripe_bytes: self.shape.stripe_bytes,
                    site_expert_count: self.shape.site_experts,
                    round_count: self.shape.rounds.unwrap_or(defaults.round_count),
                    round_seconds,
                    seed: self.seed.unwrap_or(defaults.seed),
                    node_count,
                    encoding: self.site_arguments.encoding,
                    weights_format: self.site_arguments.weights_format,
                })?
            }
            Err(builtin_names) => {
                ensure!(Path::new(name).exists(), "there is no such file, and {builtin_names}");
                ensure!(
                    self.shape == ShapeOptions::default(),
                    "--sites, --experts, --site-experts, --rounds and the sizes in bytes apply to built-in workloads only"
                );
                let mut workload = Workload::load(Path::new(name))?;
                workload.round_seconds = round_seconds.unwrap_or(workload.round_seconds);
                workload.seed = self.seed.unwrap_or(workload.seed);
                workload.validate().context("--round-duration")?;
                workload
            }
        };
        if self.private {
            workload.enable_privacy();
        }
        if self.unthrottled {
            workload.remove_throttling();
        }
        if self.no_training {
            workload.remove_training_time();
        }
        workload.validate_node_count(node_count)?;
        Ok(workload)
    }
}

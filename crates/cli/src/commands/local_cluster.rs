//! `moefed cluster start`: a local cluster in the foreground.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use moefed_checkpoint::LayoutOptions;
use moefed_protocol::Settings;
use moefed_provision::{Deployment, LocalCluster, LocalClusterOptions};
use serde_json::json;

use super::settings::SettingsOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::open_model;
use crate::shutdown::run_until_signal;

/// Run a cluster of node processes on this machine until SIGTERM or Ctrl-C
///
/// On an existing directory it starts the same cluster again, and ignores the other options.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  moefed cluster start --data-dir run --model model.safetensors --round-duration 15m"
)]
pub struct StartCommand {
    /// Receives the configurations, the credentials and the nodes' data
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Version 0: a safetensors file, an index file or a directory
    #[arg(long)]
    model: Option<PathBuf>,
    #[arg(long = "nodes", default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=200))]
    node_count: u16,
    #[arg(long = "sites", default_value_t = 8)]
    site_count: u16,
    /// Spread the nodes over this many zones
    #[arg(long = "zones", default_value_t = 0)]
    zone_count: u16,
    #[command(flatten)]
    layout: LayoutOptions,
    #[command(flatten)]
    settings: SettingsOptions,
}

impl StartCommand {
    pub async fn run(self, context: &Context) -> Result<ExitStatus> {
        // Dropping the future kills the nodes.
        Ok(run_until_signal(self.run_cluster(context)).await?.unwrap_or(ExitStatus::Success))
    }

    async fn run_cluster(self, context: &Context) -> Result<ExitStatus> {
        let options = self.build_options(context.timeout)?;
        let cluster = if Deployment::is_initialized(&self.data_directory) {
            let cluster = LocalCluster::start_nodes(options)?;
            cluster.wait_until_ready().await?;
            cluster
        } else {
            let missing_model = || create_error(ExitStatus::BadInput, "a new cluster requires --model");
            let (layout, model) = open_model(&self.model.ok_or_else(missing_model)?, &self.layout)?;
            LocalCluster::start(options, layout, model).await?
        };
        let (admin_config, node_names) = (cluster.get_admin_config_path(), cluster.list_node_names());
        context.print_result(&json!({"ready": true, "admin_config": admin_config, "nodes": node_names}), || {
            format!("ready: {} nodes; see `moefed status --config {}`", node_names.len(), admin_config.display())
        })?;
        loop {
            tracing::warn!("{}", cluster.wait_for_node_exit().await);
        }
    }

    fn build_options(&self, timeout: Option<Duration>) -> Result<LocalClusterOptions> {
        let defaults = LocalClusterOptions::new(std::env::current_exe()?, &self.data_directory);
        Ok(LocalClusterOptions {
            node_count: self.node_count.into(),
            site_count: self.site_count.into(),
            zone_count: self.zone_count.into(),
            settings: self.settings.apply_to(Settings::default())?,
            timeout: timeout.unwrap_or(defaults.timeout),
            ..defaults
        })
    }
}

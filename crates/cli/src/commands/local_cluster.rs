//! `moefed cluster start`: a local cluster in the foreground.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use moefed_checkpoint::{Checkpoint, LayoutOptions, read_model_files};
use moefed_platform::{FileSystem, OsFileSystem, load_config};
use moefed_protocol::Settings;
use moefed_protocol::config::AdminConfig;
use moefed_provision::{Deployment, LocalCluster, LocalClusterOptions};
use serde_json::json;

use super::settings::SettingsOptions;
use crate::context::Context;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::open_model;
use crate::shutdown::run_until_signal;

/// Identifies the model that the directory was created from. The suffix is the format version.
const MODEL_HASH_FILE: &str = "model-hash-1";

/// Run a cluster of node processes on this machine until SIGTERM or Ctrl-C
///
/// On an existing directory it starts the same cluster again. It then refuses another model or layout, and ignores
/// the other options.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  moefed cluster start --data-dir run --model model.safetensors --round-duration 15m"
)]
pub struct StartCommand {
    /// Receives the configurations, the credentials and the nodes' data
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ClusterOptions {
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
    /// Write kits whose privacy floors are off, for public or synthetic data
    #[arg(long = "public-data")]
    is_public_data: bool,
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
        let cluster = self.cluster.start_cluster(&self.data_directory, context).await?;
        let (admin_config, node_names) = (cluster.get_admin_config_path(), cluster.list_node_names());
        context.print_result(&json!({"ready": true, "admin_config": admin_config, "nodes": node_names}), || {
            format!("ready: {} nodes; see `moefed status --config {}`", node_names.len(), admin_config.display())
        })?;
        log_node_exits(&cluster).await
    }
}

pub async fn log_node_exits(cluster: &LocalCluster) -> ! {
    loop {
        // A disabled log macro does not evaluate its arguments.
        let description = cluster.wait_for_node_exit().await;
        tracing::warn!("{description}");
    }
}

pub fn describe_dashboard(admin_config_path: &Path) -> Result<String> {
    let config: AdminConfig = load_config(admin_config_path)?;
    let (address, path) = (&config.connection.addresses[0], admin_config_path.display());
    Ok(format!("Dashboard: https://{address}/dashboard\nSign in with operator_token from {path}."))
}

impl ClusterOptions {
    pub async fn start_cluster(&self, data_directory: &Path, context: &Context) -> Result<LocalCluster> {
        let options = self.build_options(data_directory, context.timeout)?;
        let cluster = if Deployment::is_initialized(data_directory) {
            self.check_existing_model(data_directory)?;
            let cluster = LocalCluster::start_nodes(options)?;
            cluster.wait_until_ready().await?;
            self.check_existing_config(&cluster).await?;
            cluster
        } else {
            let missing_model = || create_error(ExitStatus::BadInput, "a new cluster requires --model");
            let model_path = self.model.as_deref().ok_or_else(missing_model)?;
            let (layout, model) = open_model(model_path, &self.layout)?;
            let model_hash = self.compute_model_hash(model_path)?;
            let cluster = LocalCluster::start(options, layout, model).await?;
            OsFileSystem.write_file_atomically(&data_directory.join(MODEL_HASH_FILE), model_hash.as_bytes())?;
            cluster
        };
        Ok(cluster)
    }

    fn compute_model_hash(&self, model_path: &Path) -> Result<String> {
        let checkpoint = Checkpoint::open(model_path)?;
        Ok(checkpoint.compute_hash(&checkpoint.build_layout(&self.layout)?)?.to_string())
    }

    fn check_existing_model(&self, data_directory: &Path) -> Result<()> {
        let Some(model_path) = &self.model else { return Ok(()) };
        let (directory, model) = (data_directory.display(), model_path.display());
        let stored_hash = match std::fs::read_to_string(data_directory.join(MODEL_HASH_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                tracing::warn!(
                    "resuming the cluster in {directory}, which has no {MODEL_HASH_FILE}; {model} is ignored"
                );
                return Ok(());
            }
            result => result?,
        };
        if stored_hash == self.compute_model_hash(model_path)? {
            return Ok(());
        }
        let message = format!(
            "{directory} holds a cluster that was created from other weights or layout options than {model}. Use a \
             new directory for this model, or omit the model to resume that cluster"
        );
        Err(create_error(ExitStatus::BadInput, message))
    }

    async fn check_existing_config(&self, cluster: &LocalCluster) -> Result<()> {
        let Some(model_path) = &self.model else { return Ok(()) };
        let layout = cluster.connect_admin()?.get_layout().await?;
        let stored_config = &layout.get_spec().files.config;
        if stored_config.is_empty() || *stored_config == read_model_files(model_path)?.0.config {
            return Ok(());
        }
        let message = format!(
            "the cluster was created with another config.json than that of {}. Use a new directory for this model, or \
             omit the model to resume that cluster",
            model_path.display()
        );
        Err(create_error(ExitStatus::BadInput, message))
    }

    fn build_options(&self, data_directory: &Path, timeout: Option<Duration>) -> Result<LocalClusterOptions> {
        let defaults = LocalClusterOptions::new(std::env::current_exe()?, data_directory);
        Ok(LocalClusterOptions {
            node_count: self.node_count.into(),
            site_count: self.site_count.into(),
            zone_count: self.zone_count.into(),
            is_public_data: self.is_public_data,
            settings: self.settings.apply_to(Settings::default())?,
            timeout: timeout.unwrap_or(defaults.timeout),
            ..defaults
        })
    }
}

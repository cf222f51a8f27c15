//! `moefed cluster start`: a local cluster in the foreground.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use moefed_checkpoint::{Checkpoint, LayoutOptions, read_model_files};
use moefed_client::Admin;
use moefed_platform::{FileSystem, OsFileSystem, load_config};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::config::AdminConfig;
use moefed_protocol::evaluation::find_best_metric;
use moefed_protocol::instructions::Reservation;
use moefed_protocol::{ModelLayout, Settings};
use moefed_provision::local_cluster::format_site_name;
use moefed_provision::{Deployment, LocalCluster, LocalClusterOptions};
use serde_json::json;

use super::cluster_shape::ClusterShape;
use super::experts::{add_reservation, parse_reservation};
use super::settings::SettingsOptions;
use crate::context::Context;
use crate::describe::list_settings;
use crate::exit::{ExitStatus, create_error};
use crate::model_file::open_model;
use crate::shutdown::run_until_signal;

/// Identifies the model that the directory was created from. The suffix is the format version.
const MODEL_HASH_FILE: &str = "model-hash-1";

/// Run a cluster of node processes on this machine until SIGTERM or Ctrl-C
///
/// On an existing directory it starts the same cluster again. It then applies the given settings and reservations, and
/// refuses another model, layout, privacy, or number of nodes, sites or zones.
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
    pub model: Option<PathBuf>,
    #[command(flatten)]
    shape: ClusterShape,
    /// Reserve experts for some sites, such as 30,31=site-000,site-001; can be repeated
    #[arg(long = "reserve", value_name = "EXPERTS=SITES", value_parser = parse_reservation)]
    reservations: Vec<Reservation>,
    #[command(flatten)]
    pub layout: LayoutOptions,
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
        if Deployment::is_provisioned(data_directory) {
            self.shape.check_existing_cluster(data_directory)?;
        }
        let cluster = if Deployment::is_initialized(data_directory) {
            self.check_existing_model(data_directory)?;
            let cluster = LocalCluster::start_nodes(options)?;
            cluster.wait_until_ready().await?;
            self.check_existing_config(&cluster).await?;
            cluster
        } else {
            self.create_cluster(data_directory, options).await?
        };
        self.update_settings(&cluster.connect_admin()?).await?;
        Ok(cluster)
    }

    async fn create_cluster(&self, data_directory: &Path, options: LocalClusterOptions) -> Result<LocalCluster> {
        let missing_model = || create_error(ExitStatus::BadInput, "a new cluster requires --model");
        let model_path = self.model.as_deref().ok_or_else(missing_model)?;
        let (layout, model) = open_model(model_path, &self.layout)?;
        let (model_hash, is_new) = (self.compute_model_hash(model_path)?, !Deployment::is_provisioned(data_directory));
        if is_new {
            validate_new_cluster(&options, &layout).map_err(|error| create_error(ExitStatus::BadInput, error))?;
        }
        let cluster = LocalCluster::start_nodes(options)?;
        // The hash comes first, so that no interruption leaves an initialized directory without it.
        OsFileSystem.write_file_atomically(&data_directory.join(MODEL_HASH_FILE), model_hash.as_bytes())?;
        cluster.initialize(layout, model).await?;
        cluster.wait_until_ready().await?;
        self.shape.record_creation(data_directory)?;
        Ok(cluster)
    }

    fn apply_to(&self, current: Settings) -> Result<Settings> {
        let mut settings = self.settings.apply_to(current)?;
        self.reservations.iter().try_for_each(|reservation| add_reservation(&mut settings, reservation))?;
        Ok(settings)
    }

    /// The cluster may have a `best_metric` from an earlier command although the options have none.
    pub fn has_best_metric(&self) -> Result<bool> {
        Ok(find_best_metric(&self.apply_to(Settings::default())?).is_some())
    }

    /// Applies the given settings that differ from the cluster's, and prints each change.
    async fn update_settings(&self, admin: &Admin) -> Result<()> {
        let round = admin.get_round().await?;
        if self.apply_to(round.settings.clone())? == round.settings {
            return Ok(());
        }
        let settings = admin.update_settings(|current| self.apply_to(current)).await?;
        for ([name, previous], [_, value]) in list_settings(&round.settings).into_iter().zip(list_settings(&settings)) {
            if previous != value {
                eprintln!("Changed {name} from {previous} to {value}.");
            }
        }
        if round.acknowledged_count > 0 {
            eprintln!(
                "Round {} has submissions, so it keeps its policy, training_config and reservations.",
                round.open_round
            );
        }
        if round.remaining_ms.is_some() {
            // The open round begins a new period, with the new settings if it is empty.
            admin.execute(AdminAction::PauseRounds).await?;
            admin.execute(AdminAction::ResumeRounds).await?;
        }
        Ok(())
    }

    fn compute_model_hash(&self, model_path: &Path) -> Result<String> {
        let checkpoint = Checkpoint::open(model_path)?;
        Ok(checkpoint.compute_hash(&checkpoint.build_layout(&self.layout)?)?.to_string())
    }

    fn check_existing_model(&self, data_directory: &Path) -> Result<()> {
        if self.model.is_none() && self.layout != LayoutOptions::default() {
            let message = "--preset, --layout, --backbone and --stripe-bytes apply only together with --model";
            return Err(create_error(ExitStatus::BadInput, message));
        }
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
        Ok(self.shape.apply_to(LocalClusterOptions {
            settings: self.apply_to(Settings::default())?,
            timeout: timeout.unwrap_or(defaults.timeout),
            ..defaults
        }))
    }
}

/// Precedes provisioning, because a provisioned directory keeps its options.
fn validate_new_cluster(options: &LocalClusterOptions, layout: &ModelLayout) -> Result<()> {
    let LocalClusterOptions { node_count, site_count, zone_count, .. } = *options;
    ensure!(zone_count <= node_count, "--zones is {zone_count}, expected at most the {node_count} nodes");
    let site_names = BTreeSet::from_iter((0..site_count).map(format_site_name));
    for Reservation { experts, sites } in options.settings.reservations.iter().flatten() {
        let result = experts.iter().try_for_each(|expert| layout.check_expert(*expert));
        result.map_err(|error| anyhow!("--reserve: {}", error.message))?;
        if let Some(name) = sites.difference(&site_names).next() {
            bail!("--reserve names the unknown site {name:?}: the {site_count} sites are site-000, site-001 and so on");
        }
    }
    Ok(())
}

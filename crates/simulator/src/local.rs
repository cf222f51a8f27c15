//! A run on one machine, with its own cluster.
//!
//! Dropping a [`LocalSimulation`], or a future that holds it, kills every process and deletes the temporary files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{Encoding, NodeSpec, Settings};
use moefed_provision::deployment::get_node_directory;
use moefed_provision::local_cluster::format_node_name;
use moefed_provision::{Deployment, InputError, LocalCluster, LocalClusterOptions, NodeProcess};
use tempfile::TempDir;

use crate::demo::run_demo_tasks;
use crate::history::{Event, History, HistoryWriter};
use crate::nodes::{FaultInjector, Relays, SupervisedNode, load_node_config, sample_nodes};
use crate::observer::{IDLE_ROUND_DURATION, Observer};
use crate::progress::ProgressTracker;
use crate::report::Report;
use crate::share::Share;
use crate::site::{SiteGroup, SiteOptions};
use crate::synthetic::build_layout;
use crate::verification::Recomputation;
use crate::workload::{FaultAction, Workload};
use crate::zones::Zones;

#[derive(Clone, Debug)]
pub struct LocalOptions {
    pub sites: SiteOptions,
    pub node_count: usize,
    pub zones: Zones,
    /// Must be empty or absent, and is kept. Without it a temporary directory is used.
    pub data_directory: Option<PathBuf>,
    /// The sites' state goes into a temporary directory within it, instead of the data directory.
    pub site_data_directory: Option<PathBuf>,
    /// Its `round_duration` is ignored.
    pub settings: Settings,
    pub closes_early: bool,
    /// Sites report synthetic metrics, and a node that the user kills is restarted instead of failing the run.
    pub is_demo: bool,
}

pub struct LocalSimulation {
    workload: Workload,
    options: LocalOptions,
    directory: PathBuf,
    cluster: LocalCluster,
    relays: Arc<Relays>,
    /// Declared last, so that they are deleted after the nodes have been killed.
    _temporary_directories: Vec<TempDir>,
}

impl LocalSimulation {
    /// Starts the nodes and imports the workload's synthetic model.
    pub async fn start(workload: Workload, options: LocalOptions) -> anyhow::Result<Self> {
        let validation = workload.validate_node_count(options.node_count);
        let validation = validation.and_then(|()| workload.validate_zone_count(options.zones.count));
        validation.map_err(|error| InputError(error.to_string()))?;
        let mut temporary_directories = Vec::new();
        let mut create_temporary_directory = |parent: &Path| {
            let directory = fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in("moefed-", parent));
            let directory = directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?;
            let path = directory.path().to_owned();
            temporary_directories.push(directory);
            anyhow::Ok(path)
        };
        let directory = match &options.data_directory {
            Some(directory) => create_empty_directory(directory)?,
            None => create_temporary_directory(&std::env::temp_dir())?,
        };
        warn_if_disk_is_small(&directory, &workload, &options)?;
        let get_pid_path = |index| NodeProcess::get_pid_path(&get_node_directory(&directory, &format_node_name(index)));
        let pid_paths = (0..options.node_count).map(get_pid_path).collect();
        let relays = Arc::new(Relays::new(options.zones, workload.uses_action(FaultAction::Isolate), pid_paths));
        let mapping_relays = relays.clone();
        let cluster_options = LocalClusterOptions {
            node_count: options.node_count,
            site_count: workload.sites.len(),
            zone_count: options.zones.count,
            site_data_directory: options.site_data_directory.as_deref().map(create_temporary_directory).transpose()?,
            settings: Settings { round_duration: IDLE_ROUND_DURATION, ..options.settings.clone() },
            advertise: Some(Arc::new(move |index, kind, address| mapping_relays.map_address(index, kind, address))),
            timeout: options.sites.timeout,
            ..LocalClusterOptions::new(&options.sites.binary, &directory)
        };
        let model = Arc::new(workload.create_generator());
        let cluster = LocalCluster::start(cluster_options, build_layout(&workload.model)?, model).await?;
        Ok(Self { workload, options, directory, cluster, relays, _temporary_directories: temporary_directories })
    }

    pub fn get_admin_config_path(&self) -> PathBuf {
        self.cluster.get_admin_config_path()
    }

    /// Runs the workload, stops the nodes and verifies the history. A run that fails midway gives a violation.
    pub async fn run(self) -> anyhow::Result<(History, Report)> {
        let history_path = self.directory.join("history.jsonl");
        let deployment = Deployment::open(&self.directory)?;
        let node_specs = deployment.list_nodes();
        let history = HistoryWriter::create(&history_path, deployment.get_cluster_id(), &self.workload)?;
        let list_remote_nodes = |site| self.options.zones.list_remote_nodes(site, &node_specs);
        let get_config_path = |site| self.cluster.get_site_config_path(site);
        let sites =
            SiteGroup::start(&self.workload, Share::WHOLE, &self.options.sites, get_config_path, list_remote_nodes)
                .await?;
        let admin = self.cluster.connect_admin()?;
        let observer = Observer {
            admin: &admin,
            workload: &self.workload,
            history: &history,
            progress: &ProgressTracker::new(&self.workload),
            closes_early: self.options.closes_early,
            timeout: self.options.sites.timeout,
        };
        observer.start_rounds().await?;
        let result = tokio::select! {
            result = self.run_rounds(&observer, &node_specs, sites) => result,
            description = self.cluster.wait_for_node_exit(), if !self.options.is_demo => Err(anyhow!(description)),
            Err(error) = run_demo_tasks(&self.cluster, &self.workload), if self.options.is_demo => Err(error),
        };
        history.record_outcome(&result)?;
        self.cluster.stop()?;
        eprintln!("verifying the history");
        let verify_history = move || {
            let history = History::load(&[history_path])?;
            let report = Report::build(&history, vec![Recomputation::compute(&history, Share::WHOLE)])?;
            Ok((history, report))
        };
        tokio::task::spawn_blocking(verify_history).await?
    }

    async fn run_rounds(
        &self,
        observer: &Observer<'_>,
        node_specs: &[NodeSpec],
        sites: SiteGroup,
    ) -> anyhow::Result<()> {
        let Observer { admin, history, progress, timeout, .. } = *observer;
        let nodes = node_specs.iter().map(|NodeSpec { name, .. }| {
            let config = load_node_config(&get_node_directory(&self.directory, name))?;
            Ok(SupervisedNode::new(name, config, self.cluster.get_node(name)?))
        });
        let nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;
        let (relays, initial_bytes) = (Some(&*self.relays), self.relays.get_cross_zone_bytes());
        let injector = FaultInjector { admin, nodes: &nodes, node_specs, relays, progress, history, timeout };
        let (last_version, ..) = tokio::try_join!(
            observer.observe_rounds(),
            injector.inject_faults(&self.workload),
            sample_nodes(&nodes, progress, history),
            sites.run(|event| {
                progress.record_site_event(event);
                history.append(event)
            }),
        )?;
        if self.options.zones.count > 1 {
            history.append(&Event::CrossZonePeerBytes(self.relays.get_cross_zone_bytes() - initial_bytes))?;
        }
        observer.export_version(last_version).await
    }
}

fn create_empty_directory(directory: &Path) -> anyhow::Result<PathBuf> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        fs::read_dir(directory)?.next().is_none(),
        InputError(format!("the data directory {} is not empty; a run needs a new cluster", directory.display()))
    );
    Ok(std::path::absolute(directory)?)
}

/// A full disk makes the cluster refuse submissions until the run times out, so the cause is named in advance.
fn warn_if_disk_is_small(directory: &Path, workload: &Workload, options: &LocalOptions) -> anyhow::Result<()> {
    let round_bytes = workload.rounds.iter().map(|round| {
        round.submissions.iter().map(|entry| workload.model.get_submission_bytes(entry.tokens.0.len())).sum::<u64>()
    });
    let encoded_fraction = match options.sites.encoding {
        Encoding::Raw => 1.0,
        Encoding::Lossless => 0.67,
        Encoding::Bf16 | Encoding::Int8 => 0.33,
        Encoding::Quantized => 0.12,
    };
    let stored_round_count = (options.settings.retained_rounds + 1).min(workload.rounds.len() as u64);
    let copy_count = REPLICA_COUNT.min(options.node_count) as u64;
    let required_bytes = encoded_fraction * (round_bytes.max().unwrap_or(0) * stored_round_count * copy_count) as f64;
    let statistics = rustix::fs::statvfs(directory)?;
    let available_bytes = statistics.f_bavail as f64 * statistics.f_frsize as f64;
    if available_bytes < required_bytes {
        eprintln!(
            "warning: the chunks need about {:.1} GB, but {} has {:.1} GB free; see --data-dir, --retained-rounds and \
             --sites",
            required_bytes / 1e9,
            directory.display(),
            available_bytes / 1e9
        );
    }
    Ok(())
}

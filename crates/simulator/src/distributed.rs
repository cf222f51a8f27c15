//! The roles of a run on several machines. Each needs its own copy of the provisioned directory, and the same workload.
//!
//! The roles never talk to each other: they synchronize through the cluster's rounds, and each writes its own history.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use moefed_client::{Admin, ClientOptions, ClusterSpec, StudySpec};
use moefed_protocol::study::DEFAULT_STUDY_NAME;
use moefed_protocol::{NodeSpec, Settings, Version};
use moefed_provision::deployment::{get_admin_config_path, get_node_directory, get_site_config_path};
use moefed_provision::local_cluster::format_site_name;
use moefed_provision::{Deployment, InputError, NodeProcess};
use tokio::time::sleep;

use crate::history::HistoryWriter;
use crate::nodes::{FaultInjector, SupervisedNode, load_node_config, sample_nodes};
use crate::observer::{IDLE_ROUND_DURATION, Observer, has_run_started};
use crate::progress::ProgressTracker;
use crate::share::Share;
use crate::site::{SiteGroup, SiteOptions};
use crate::synthetic::build_layout;
use crate::workload::{FaultAction, Workload};
use crate::zones::{RemoteNodes, list_zone_names};

/// The interval at which the cluster is polled while a close, a fault or the start depends on the answer.
const SHORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LONG_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub struct DistributedRun {
    workload: Workload,
    directory: PathBuf,
    cluster_id: String,
    nodes: Vec<NodeSpec>,
    admin: Admin,
    timeout: Duration,
}

impl DistributedRun {
    /// `directory` is the output of provisioning. Its sites must be named `site-000`, `site-001` and so on.
    pub fn open(workload: Workload, directory: &Path, timeout: Duration) -> anyhow::Result<Self> {
        let deployment = Deployment::open(directory)?;
        let (cluster_id, nodes) = (deployment.get_cluster_id().to_owned(), deployment.list_nodes());
        let validation = workload.validate_node_count(nodes.len());
        let validation = validation.and_then(|()| workload.validate_zone_count(list_zone_names(&nodes).len()));
        validation.map_err(|error| InputError(error.to_string()))?;
        ensure!(
            !workload.uses_action(FaultAction::Isolate),
            InputError("isolate works on one machine only; partition the network itself instead".into())
        );
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let admin = Admin::connect(&get_admin_config_path(directory), options)?;
        Ok(Self { workload, directory: std::path::absolute(directory)?, cluster_id, nodes, admin, timeout })
    }

    fn create_history(&self, path: &Path) -> anyhow::Result<HistoryWriter> {
        HistoryWriter::create(path, &self.cluster_id, &self.workload)
    }

    /// Creates the cluster or a named study with the workload's synthetic model, which is generated during its import.
    pub async fn create_cluster(&self) -> anyhow::Result<()> {
        let deployment = Deployment::open(&self.directory)?;
        let spec = ClusterSpec {
            layout: build_layout(&self.workload.model)?,
            nodes: deployment.list_nodes(),
            accounts: deployment.list_accounts(),
            settings: Settings { round_duration: IDLE_ROUND_DURATION, ..deployment.get_description().settings.clone() },
        };
        let (name, model) = (self.admin.get_study_name().to_owned(), Arc::new(self.workload.create_generator()));
        if name == DEFAULT_STUDY_NAME {
            return Ok(self.admin.create_cluster(spec, model).await?);
        }
        let spec = StudySpec { name, members: Default::default(), layout: spec.layout, settings: spec.settings };
        Ok(self.admin.create_study(spec, model).await.map(drop)?)
    }

    /// Waits for the observer for any length of time. Until the cluster has been created, every request fails.
    async fn wait_for_start(&self) {
        while !self.admin.get_round().await.is_ok_and(|round| has_run_started(&round)) {
            sleep(SHORT_POLL_INTERVAL).await;
        }
    }

    /// Runs the sites in `share`. It calls `announce_ready` once they are connected and wait for the observer.
    pub async fn run_sites(
        &self,
        share: Share,
        options: &SiteOptions,
        history_path: &Path,
        announce_ready: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let history = self.create_history(history_path)?;
        let get_config_path = |site| get_site_config_path(&self.directory, &format_site_name(site));
        let sites =
            SiteGroup::start(&self.workload, share, options, get_config_path, |_| RemoteNodes::default()).await?;
        announce_ready()?;
        self.wait_for_start().await;
        let result = sites.run(|event| history.append(event)).await;
        history.record_outcome(&result)?;
        result
    }

    /// Starts the rounds, and returns when the last one is published and exported.
    pub async fn observe_rounds(&self, closes_early: bool, history_path: &Path) -> anyhow::Result<()> {
        let (admin, workload) = (&self.admin, &self.workload);
        let (history, progress) = (&self.create_history(history_path)?, &ProgressTracker::new(workload));
        let observer = Observer { admin, workload, history, progress, closes_early, timeout: self.timeout };
        observer.start_rounds().await?;
        let get_interval = |_| if closes_early { SHORT_POLL_INTERVAL } else { LONG_POLL_INTERVAL };
        let run_rounds = async {
            let last_version = tokio::select! {
                result = observer.observe_rounds() => result?,
                Err(error) = progress.poll_acknowledgements(admin, workload, get_interval) => return Err(error),
            };
            observer.export_version(last_version).await
        };
        let result = run_rounds.await;
        history.record_outcome(&result)?;
        result
    }

    /// Runs node `name` as a child process, samples it, and applies the faults that target it, until it is cancelled.
    pub async fn supervise_node(&self, name: &str, binary: &Path, history_path: &Path) -> anyhow::Result<Infallible> {
        let node_directory = get_node_directory(&self.directory, name);
        let config = load_node_config(&node_directory)?;
        let history = self.create_history(history_path)?;
        let process = NodeProcess::new(binary.to_owned(), node_directory);
        process.start()?;
        let follow_run = async {
            self.wait_for_start().await;
            self.follow_run(&[SupervisedNode::new(name, config, &process)], &history).await
        };
        let wait_for_exit = async {
            loop {
                if let Some(status) = process.reap() {
                    return anyhow!("node {name} exited ({status}); see {}", process.get_log_path().display());
                }
                sleep(SHORT_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            Err(error) = follow_run => Err(error),
            error = wait_for_exit => Err(error),
        }
    }

    async fn follow_run(&self, nodes: &[SupervisedNode<'_>], history: &HistoryWriter) -> anyhow::Result<Infallible> {
        let (admin, workload, progress) = (&self.admin, &self.workload, &ProgressTracker::new(&self.workload));
        let injector = FaultInjector {
            admin,
            nodes,
            node_specs: &self.nodes,
            relays: None,
            progress,
            history,
            timeout: self.timeout,
        };
        let inject_faults = async {
            let has_faults = |round: Version| workload.iterate_faults().any(|(fault_round, _)| fault_round == round);
            let get_interval = |round| if has_faults(round) { SHORT_POLL_INTERVAL } else { LONG_POLL_INTERVAL };
            tokio::select! {
                biased;
                result = injector.inject_faults(workload) => result,
                Err(error) = progress.poll_acknowledgements(admin, workload, get_interval) => Err(error),
            }
        };
        let watch_versions = async {
            let mut version = Version(0);
            loop {
                // The node must keep running through an outage of any length.
                match admin.wait_for_version(version.get_next()).await {
                    Ok(round) => version = round.version,
                    Err(_) => sleep(LONG_POLL_INTERVAL).await,
                }
                progress.record_publication(version);
            }
        };
        tokio::select! {
            Err(error) = async { tokio::try_join!(inject_faults, sample_nodes(nodes, progress, history)) } => Err(error),
            never = watch_versions => never,
        }
    }
}

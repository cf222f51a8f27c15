//! Supervises node processes from outside: samples their resource usage and injects the workload's faults.
//!
//! Faults use signals, the data directory and TCP relays only. They need no privileges and no support in the node.

mod connection_owners;
mod faults;
mod relay;
pub(crate) mod usage;

use std::path::{Path, PathBuf};

use moefed_platform::load_config;
use moefed_protocol::Version;
use moefed_protocol::config::NodeConfig;
use moefed_provision::NodeProcess;
use parking_lot::Mutex;

pub(crate) use faults::FaultInjector;
pub(crate) use relay::Relays;

use crate::history::{Event, HistoryWriter, NodeSample};
use crate::progress::ProgressTracker;
use usage::{UsageMeter, measure_directory};

/// The subdirectory of a node's data directory that holds the Raft log and snapshot, and the archive within it.
const LEDGER_DIRECTORY: &str = "ledger";
const ARCHIVE_DIRECTORY: &str = "archive";

pub(crate) struct SupervisedNode<'a> {
    name: String,
    config: NodeConfig,
    process: &'a NodeProcess,
    /// Held for the duration of a fault, so that faults on one node run one after the other.
    fault_lock: tokio::sync::Mutex<()>,
    meter: Mutex<UsageMeter>,
}

pub(crate) fn load_node_config(node_directory: &Path) -> anyhow::Result<NodeConfig> {
    let mut config: NodeConfig = load_config(node_directory.join("node.toml"))?;
    config.resolve_paths(node_directory);
    Ok(config)
}

impl<'a> SupervisedNode<'a> {
    /// CPU time counts from this call on.
    pub fn new(name: &str, config: NodeConfig, process: &'a NodeProcess) -> Self {
        let meter = Mutex::new(UsageMeter::start(process.get_pid()));
        Self { name: name.to_owned(), config, process, fault_lock: tokio::sync::Mutex::new(()), meter }
    }

    fn kill(&self) -> anyhow::Result<()> {
        self.meter.lock().update_usage(self.process.get_pid());
        self.process.kill()
    }

    async fn shut_down(&self) -> anyhow::Result<()> {
        self.meter.lock().update_usage(self.process.get_pid());
        self.process.shut_down().await
    }

    async fn take_sample(&self, version: Version) -> anyhow::Result<NodeSample> {
        let usage = self.meter.lock().update_usage(self.process.get_pid());
        let data_directory: PathBuf = self.config.data_directory.clone();
        let measure_disk = move || {
            let ledger_directory = data_directory.join(LEDGER_DIRECTORY);
            let archive_bytes = measure_directory(&ledger_directory.join(ARCHIVE_DIRECTORY));
            (measure_directory(&data_directory), measure_directory(&ledger_directory).saturating_sub(archive_bytes))
        };
        let (disk_bytes, ledger_log_bytes) = tokio::task::spawn_blocking(measure_disk).await?;
        Ok(NodeSample {
            node: self.name.clone(),
            version,
            cpu_seconds: usage.cpu_seconds,
            rss_bytes: usage.rss_bytes,
            peak_rss_bytes: usage.peak_rss_bytes,
            disk_bytes,
            ledger_log_bytes,
        })
    }
}

/// Records a sample of every node after each publication, until the run is complete.
pub(crate) async fn sample_nodes(
    nodes: &[SupervisedNode<'_>],
    progress: &ProgressTracker,
    history: &HistoryWriter,
) -> anyhow::Result<()> {
    let mut version = Version(0);
    while let Some(latest_version) = progress.wait_for_later_version(version).await {
        version = latest_version;
        for node in nodes {
            history.append(&Event::NodeSample(node.take_sample(version).await?))?;
        }
    }
    Ok(())
}

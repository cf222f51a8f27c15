//! Waits for each fault's trigger, resolves its target, applies it and undoes it.
//!
//! Faults stay within the fault model: a node loses its data only after the previous one that did is ready again.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail};
use futures::future::try_join_all;
use moefed_client::Admin;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{NodeSpec, Version};
use tokio::time::sleep;
use walkdir::WalkDir;

use super::relay::NodeFault;
use super::{Relays, SupervisedNode};
use crate::history::{Event, HistoryWriter, InjectedFault, get_unix_seconds};
use crate::progress::ProgressTracker;
use crate::workload::{Fault, FaultAction, FaultTarget, Workload};
use crate::zones::list_zone_names;

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct FaultInjector<'a> {
    pub admin: &'a Admin,
    /// The nodes on this machine. A fault on another node is left to that node's supervisor.
    pub nodes: &'a [SupervisedNode<'a>],
    /// All of the cluster's nodes, which `node:<index>` indexes.
    pub node_specs: &'a [NodeSpec],
    /// Absent in a run on several machines, which refuses `isolate`.
    pub relays: Option<&'a Relays>,
    pub progress: &'a ProgressTracker,
    pub history: &'a HistoryWriter,
    /// Bounds each wait for a leader, or for a node to be ready.
    pub timeout: Duration,
}

struct ScheduledFault {
    round: Version,
    index: usize,
    fault: Fault,
}

impl ScheduledFault {
    fn get_snapshot_directory(&self, node: &SupervisedNode<'_>) -> PathBuf {
        node.config.data_directory.with_extension(format!("rollback-{}-{}", self.round, self.index))
    }
}

impl<'a> FaultInjector<'a> {
    /// Returns once every fault has been injected and undone.
    pub async fn inject_faults(&self, workload: &Workload) -> anyhow::Result<()> {
        let faults = workload.iterate_rounds().flat_map(|(round, plan)| {
            plan.faults.iter().enumerate().map(move |(index, fault)| ScheduledFault { round, index, fault: *fault })
        });
        let data_loss_lock = tokio::sync::Mutex::new(());
        let faults = faults.map(async |scheduled| {
            let describe = || format!("fault {} of round {}", scheduled.index, scheduled.round);
            self.run_fault(&scheduled, &data_loss_lock).await.with_context(describe)
        });
        try_join_all(faults).await.map(drop)
    }

    async fn run_fault(
        &self,
        scheduled: &ScheduledFault,
        data_loss_lock: &tokio::sync::Mutex<()>,
    ) -> anyhow::Result<()> {
        let ScheduledFault { round, fault, .. } = *scheduled;
        let mut snapshot_nodes = Vec::new();
        if fault.action == FaultAction::Rollback {
            self.progress.wait_until(|progress| progress.version.0 + 2 >= round.0).await;
            // Any node may be the leader by the time of the fault.
            let target = if let FaultTarget::Node(_) = fault.target { fault.target } else { FaultTarget::All };
            snapshot_nodes = self.resolve_target(target).await?;
            for node in &snapshot_nodes {
                take_snapshot(node, scheduled.get_snapshot_directory(node)).await?;
            }
        }
        self.progress.wait_until(|progress| progress.version.get_next() >= round).await;
        // With several supervisors, one could see the new leader that another's fault caused, and hit that one too.
        let is_only_supervisor = self.nodes.len() == self.node_specs.len();
        let early_targets = if is_only_supervisor { None } else { Some(self.resolve_target(fault.target).await?) };
        self.wait_for_trigger(round, &fault).await?;
        if let Some(seconds) = fault.delay_seconds {
            sleep(Duration::from_secs_f64(seconds)).await;
        }
        let _data_loss_guard = if fault.action.loses_data() { Some(data_loss_lock.lock().await) } else { None };
        let targets = match early_targets {
            Some(targets) => targets,
            None => self.resolve_target(fault.target).await?,
        };
        try_join_all(targets.into_iter().map(|node| self.apply_fault(scheduled, node))).await?;
        for node in snapshot_nodes {
            remove_directory(&scheduled.get_snapshot_directory(node)).await?;
        }
        Ok(())
    }

    /// A round that closes with fewer than `after_acks` acknowledgements triggers the fault at its publication.
    async fn wait_for_trigger(&self, round: Version, fault: &Fault) -> anyhow::Result<()> {
        if let Some(count) = fault.after_acks {
            self.progress
                .wait_until(|progress| progress.get_acknowledged_count(round) >= count || progress.version >= round)
                .await;
            return Ok(());
        }
        tokio::select! {
            () = self.progress.wait_until(|progress| progress.closed_round >= round) => {}
            result = self.wait_for_timed_close(round) => result?,
        }
        sleep(Duration::from_secs_f64(fault.after_close_seconds.unwrap_or(0.0))).await;
        Ok(())
    }

    async fn wait_for_timed_close(&self, round: Version) -> anyhow::Result<()> {
        loop {
            let info = self.admin.get_round().await?;
            if info.open_round > round {
                return Ok(());
            }
            sleep(Duration::from_millis(info.remaining_ms.unwrap_or(u64::MAX).clamp(2, 1000))).await;
        }
    }

    /// Returns the targets that run on this machine.
    async fn resolve_target(&self, target: FaultTarget) -> anyhow::Result<Vec<&'a SupervisedNode<'a>>> {
        let name = match target {
            FaultTarget::All => return Ok(self.nodes.iter().collect()),
            FaultTarget::Node(index) => self.node_specs[index].name.clone(),
            FaultTarget::Zone(index) => {
                let zone = list_zone_names(self.node_specs)[index];
                let is_in_zone = |node: &&SupervisedNode| {
                    self.node_specs.iter().any(|spec| spec.name == node.name && spec.zone.as_deref() == Some(zone))
                };
                return Ok(self.nodes.iter().filter(is_in_zone).collect());
            }
            FaultTarget::ControlLeader => {
                self.poll_status("a ledger leader", |status| status.ledger_leader.clone()).await?
            }
            FaultTarget::ShardLeader(expert) => {
                let find_leader =
                    |status: &ClusterStatus| status.experts.get(expert.0 as usize)?.stripes[0].leader.clone();
                self.poll_status("a shard leader", find_leader).await?
            }
        };
        Ok(self.nodes.iter().filter(|node| node.name == name).collect())
    }

    async fn poll_status<T>(&self, subject: &str, extract: impl Fn(&ClusterStatus) -> Option<T>) -> anyhow::Result<T> {
        let deadline = tokio::time::Instant::now() + self.timeout;
        loop {
            let status = self.admin.get_status().await?;
            if let Some(value) = extract(&status) {
                return Ok(value);
            }
            if tokio::time::Instant::now() > deadline {
                bail!("waited {:?} for {subject}. {}", self.timeout, status.problems.join(" "));
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    async fn apply_fault(&self, scheduled: &ScheduledFault, node: &SupervisedNode<'_>) -> anyhow::Result<()> {
        let ScheduledFault { round, index, fault: Fault { action, duration_seconds, .. } } = *scheduled;
        let node_guard = node.fault_lock.lock().await;
        let set_relay_fault = |fault| {
            let node_index = self.node_specs.iter().position(|spec| spec.name == node.name);
            self.relays.zip(node_index).map(|(relays, node_index)| relays.set_fault(node_index, fault))
        };
        let time = get_unix_seconds();
        match action {
            FaultAction::Pause => node.process.pause()?,
            FaultAction::Isolate => {
                set_relay_fault(Some(NodeFault::Isolated)).context("isolate needs a cluster on one machine")?
            }
            FaultAction::Terminate => {
                node.shut_down().await?;
                set_relay_fault(Some(NodeFault::Stopped));
            }
            FaultAction::Kill | FaultAction::Wipe | FaultAction::Rollback => {
                set_relay_fault(Some(NodeFault::Stopped));
                node.kill()?;
            }
        }
        let downtime = sleep(Duration::from_secs_f64(duration_seconds));
        eprintln!("round {round}: {action} {} for {duration_seconds:.2} s", node.name);
        let name = node.name.clone();
        self.history.append(&Event::Fault(InjectedFault { round, index, action, node: name, time }))?;
        if action.loses_data() {
            remove_directory(&node.config.data_directory).await?;
            match action {
                FaultAction::Rollback => {
                    fs::rename(scheduled.get_snapshot_directory(node), &node.config.data_directory)?
                }
                _ => fs::create_dir(&node.config.data_directory)?,
            }
        }
        downtime.await;
        match action {
            FaultAction::Pause => node.process.resume()?,
            FaultAction::Isolate => {}
            FaultAction::Kill | FaultAction::Terminate | FaultAction::Wipe | FaultAction::Rollback => {
                node.process.start()?
            }
        }
        set_relay_fault(None);
        drop(node_guard);
        if action.loses_data() {
            let find_ready = |status: &ClusterStatus| {
                status.nodes.iter().any(|entry| entry.name == node.name && entry.ready).then_some(())
            };
            self.poll_status(&format!("{} to be ready", node.name), find_ready).await?;
        }
        Ok(())
    }
}

async fn remove_directory(directory: &Path) -> io::Result<()> {
    ignore_missing_file(tokio::fs::remove_dir_all(directory).await)
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Copies the data directory while the node is paused, which gives the state that a crash would have left.
async fn take_snapshot(node: &SupervisedNode<'_>, destination: PathBuf) -> anyhow::Result<()> {
    let _guard = node.fault_lock.lock().await;
    let source = node.config.data_directory.clone();
    let copy_files = move || {
        for entry in WalkDir::new(&source) {
            let copy_entry = || {
                let entry = entry?;
                let path = destination.join(entry.path().strip_prefix(&source).map_err(io::Error::other)?);
                if entry.file_type().is_dir() { fs::create_dir(path) } else { fs::copy(entry.path(), path).map(drop) }
            };
            // A deletion or rename that began before SIGSTOP may still complete.
            ignore_missing_file(copy_entry())?;
        }
        io::Result::Ok(())
    };
    node.process.pause()?;
    let result = tokio::task::spawn_blocking(copy_files).await;
    node.process.resume()?;
    result?.context("cannot copy the data directory")
}

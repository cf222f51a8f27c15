//! The set-up of a simulated cluster, shared by the tests of `client` and `server` and by `determinism`.
//!
//! Node `i` is the host `node-i`, and each account's token is its name. The fixture in `crates/client/tests/data` holds
//! these names, so they must not change.

mod config;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use moefed_client::{Admin, BackupDirectory, OperatorHistory};
use moefed_platform::simulation::{SimulatedDisk, SimulatedNetwork, SimulatedProcess, Simulation};
use moefed_protocol::config::NodeConfig;
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{NodeSpec, Receipt, Version};
use moefed_server::{Node, NodeTuning};
use tokio::time::{Instant, sleep};

pub use config::*;

/// Simulated time after which [`wait_for_status`] panics.
const STATUS_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a node in a new process, and serves it on `network`.
pub async fn start_node(
    simulation: &Simulation,
    network: &SimulatedNetwork,
    config: NodeConfig,
    tuning: NodeTuning,
    disk: Arc<SimulatedDisk>,
) -> (SimulatedProcess, Node) {
    let spec = config.nodes.iter().find(|spec| spec.id == config.node_id).expect("nodes lists node_id").clone();
    let process = simulation.start_process(&spec.name);
    let start = Node::start_with_tuning(config, tuning, disk, network.create_transport(&spec.name));
    let node = process.run(start).await.expect("no crash is injected during the start").expect("the node starts");
    serve_node(network, &process, &spec, &node);
    (process, node)
}

/// Serves both routers of `node` at the addresses of `spec` until `process` ends.
pub fn serve_node(network: &SimulatedNetwork, process: &SimulatedProcess, spec: &NodeSpec, node: &Node) {
    network.serve_router(&spec.api_address, process, node.get_api_router());
    network.serve_router(&spec.peer_address, process, node.get_peer_router());
}

/// Restores `backup` as an operator who has recorded nothing since. Without `version`, the node chooses it.
pub async fn restore_backup(
    admin: &Admin,
    backup: &BackupDirectory,
    nodes: Vec<NodeSpec>,
    version: Option<Version>,
) -> moefed_client::Result<Version> {
    let mut restore = admin.plan_restore(backup, nodes, &OperatorHistory::default()).await?;
    restore.version = version.unwrap_or_default();
    let version = admin.begin_restore(&restore).await?;
    admin.complete_restore(backup).await.map(|()| version)
}

/// Returns the first status that satisfies `predicate`.
pub async fn wait_for_status(
    admin: &Admin,
    description: &str,
    predicate: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    loop {
        let status = admin.get_status().await.unwrap();
        if predicate(&status) {
            return status;
        }
        assert!(Instant::now() < deadline, "timeout waiting for {description}: {:?}", status.problems);
        sleep(STATUS_POLL_INTERVAL).await;
    }
}

pub async fn wait_until_ready(admin: &Admin) -> ClusterStatus {
    let is_ready = |status: &ClusterStatus| status.nodes.iter().all(|node| node.ready) && status.problems.is_empty();
    wait_for_status(admin, "every node to be ready", is_ready).await
}

/// Checks by recomputation that `version` is the merge of exactly the submissions of `receipts`.
pub async fn verify_version(admin: &Admin, version: Version, receipts: &[Receipt]) {
    let report = admin.audit(version).await.unwrap();
    assert!(report.matches, "the audit of version {version} failed: {:?}", report.mismatches);
    assert!(receipts.iter().all(|receipt| receipt.round == Some(version)), "not in round {version}: {receipts:?}");
    let expected_ids: BTreeSet<_> = receipts.iter().map(|receipt| receipt.submission_id).collect();
    let mut audited_ids = report.submission_ids;
    audited_ids.sort();
    assert_eq!(audited_ids, Vec::from_iter(expected_ids));
}

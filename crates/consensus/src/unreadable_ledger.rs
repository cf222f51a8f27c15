//! The start of a node that cannot read its log or its snapshot.
//!
//! The error may be transient, and the other voters may lag or have rolled-back disks, so this disk may have the last
//! copy of committed entries. The node therefore starts empty only once a leader has committed an entry without it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::FileSystem;
use moefed_protocol::NodeId;
use moefed_rpc::{Recipient, Rpc};
use tokio::time::{Instant, sleep};

use crate::methods::{COMMIT_FENCE, EmptyRequest, GET_REPORT};
use crate::recovery::FENCE_TIMEOUT;
use crate::report::Report;
use crate::storage::Storage;
use crate::{ConsensusConfig, ConsensusError, StateMachine};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A read error that ends sooner never replaces the ledger.
const MIN_ERROR_DURATION: Duration = Duration::from_secs(3);
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the read error if it persists and no leader commits within `MAJORITY_TIMEOUT`.
pub(crate) async fn open_storage<M: StateMachine>(
    config: &ConsensusConfig,
    file_system: Arc<dyn FileSystem>,
    rpc: &Rpc,
) -> Result<Storage<M>, ConsensusError> {
    let (started_at, mut replaces_unreadable) = (Instant::now(), false);
    loop {
        match Storage::open(config, file_system.clone(), replaces_unreadable).await {
            Err(error @ ConsensusError::Unreadable { .. }) if started_at.elapsed() < MAJORITY_TIMEOUT => {
                tracing::warn!(%error, "waiting for the disk, or for the other voters to commit (runbook MoefedNoQuorum)");
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
        replaces_unreadable = started_at.elapsed() >= MIN_ERROR_DURATION && can_peers_commit(config, rpc).await;
    }
}

/// Asks the seeds for the electable nodes, and the leader among those for a fence.
async fn can_peers_commit(config: &ConsensusConfig, rpc: &Rpc) -> bool {
    let seed_reports = fetch_reports(config, rpc, config.seed_addresses.iter().cloned().collect()).await;
    let addresses = seed_reports.into_iter().flat_map(|report| report.log.electable_nodes.into_values()).collect();
    let reports = fetch_reports(config, rpc, addresses).await;
    let Some(leader) = reports.iter().find(|report| report.is_leader) else { return false };
    let recipient = Recipient { address: &leader.address, node_id: Some(NodeId(leader.node_id)) };
    rpc.call_node(recipient, &COMMIT_FENCE, &EmptyRequest, FENCE_TIMEOUT).await.is_ok()
}

async fn fetch_reports(config: &ConsensusConfig, rpc: &Rpc, mut addresses: BTreeSet<String>) -> Vec<Report> {
    addresses.remove(&config.peer_address);
    let requests = addresses.into_iter().map(|address| async move {
        let recipient = Recipient { address: &address, node_id: None };
        let result = rpc.call_node(recipient, &GET_REPORT, &EmptyRequest, RETRY_INTERVAL).await;
        result.map(|report| Report { address, ..report })
    });
    join_all(requests).await.into_iter().flatten().collect()
}

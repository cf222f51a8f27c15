//! The start of a node that cannot read its log or its snapshot.
//!
//! The error may be transient and affect several nodes, and a majority that started empty would lose committed entries.
//! The node therefore starts empty only once a majority of the voters have reported that they have their ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::FileSystem;
use moefed_rpc::{Recipient, Rpc};
use tokio::time::{Instant, sleep};

use crate::methods::{EmptyRequest, GET_REPORT};
use crate::raft_types::has_quorum;
use crate::report::Report;
use crate::storage::Storage;
use crate::{ConsensusConfig, ConsensusError, StateMachine};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A read error that ends sooner never replaces the ledger.
const MIN_ERROR_DURATION: Duration = Duration::from_secs(3);
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the read error if neither the disk nor a majority has the ledger within `MAJORITY_TIMEOUT`.
pub(crate) async fn open_storage<M: StateMachine>(
    config: &ConsensusConfig,
    file_system: Arc<dyn FileSystem>,
    rpc: &Rpc,
) -> Result<Storage<M>, ConsensusError> {
    let (started_at, mut replaces_unreadable) = (Instant::now(), false);
    loop {
        match Storage::open(config, file_system.clone(), replaces_unreadable).await {
            Err(error @ ConsensusError::Unreadable { .. }) if started_at.elapsed() < MAJORITY_TIMEOUT => {
                tracing::warn!(%error, "waiting for the disk, or for a majority of the voters that have the ledger");
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
        replaces_unreadable = started_at.elapsed() >= MIN_ERROR_DURATION && has_complete_majority(config, rpc).await;
    }
}

/// Asks the seeds for the electable nodes, and those for their reports. The most recent log defines the voters.
async fn has_complete_majority(config: &ConsensusConfig, rpc: &Rpc) -> bool {
    let seed_reports = fetch_reports(config, rpc, config.seed_addresses.iter().cloned().collect()).await;
    let addresses = seed_reports.into_iter().flat_map(|report| report.log.electable_nodes.into_values()).collect();
    let reports = fetch_reports(config, rpc, addresses).await;
    let is_complete = |node_id| reports.iter().any(|report| report.node_id == node_id && report.is_complete);
    let latest = reports.iter().max_by_key(|report| (report.log.committed_membership_log_id, report.log.last_log_id));
    latest.is_some_and(|report| has_quorum(&report.log.voter_sets, is_complete))
}

async fn fetch_reports(config: &ConsensusConfig, rpc: &Rpc, mut addresses: BTreeSet<String>) -> Vec<Report> {
    addresses.remove(&config.peer_address);
    let requests = addresses.into_iter().map(|address| async move {
        rpc.call_node(Recipient { address: &address, node_id: None }, &GET_REPORT, &EmptyRequest, RETRY_INTERVAL).await
    });
    join_all(requests).await.into_iter().flatten().collect()
}

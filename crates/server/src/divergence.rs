//! Detects a node whose ledger differs from the others' after the same entries, and stops it.
//!
//! Every node hashes its state after the same few entries of each round, and reports the latest digest to the leader.
//! A node stops only if a majority of the voters agrees on another digest. Any other disagreement is only reported.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use moefed_ledger::Ledger;
use moefed_platform::FileSystem;
use moefed_platform::process::{abort_process, run_blocking, run_compute, spawn};
use moefed_protocol::config::NodeConfig;
use moefed_protocol::{ApiError, Hash, StudyIndex};
use moefed_record::hash_message;
use tokio::time::sleep;

use crate::digest::StateDigest;
use crate::error::NodeError;
use crate::failure_detector::TICK_INTERVAL;
use crate::node::NodeContext;
use crate::probes::{BUILD_STATUS, PROBE_TIMEOUT, StatusRequest};

/// The marker is inside the ledger's directory, so that it is removed only together with the diverged state.
fn get_marker_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("ledger/diverged")
}

/// Fails if an earlier process stopped because this ledger diverged.
pub(crate) async fn check_marker(config: &NodeConfig, file_system: Arc<dyn FileSystem>) -> Result<(), NodeError> {
    let path = get_marker_path(config);
    run_blocking(move || match file_system.read_file(&path) {
        Ok(reason) => Err(NodeError::Diverged(String::from_utf8_lossy(&reason).into_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(source) => Err(NodeError::Io { action: format!("read {}", path.display()), source }),
    })
    .await
}

/// Returns whether this node may have a disk from before a restore by release 0.1.0, which gave no incarnation id.
pub(crate) fn is_version_check_due(context: &NodeContext) -> bool {
    !context.peer_filter.version_check.initialized() && context.peer_filter.get_incarnation() == Some(0)
}

/// Stops this node if, after a read barrier, it lacks a version that the leader had before. The log ids of such a disk
/// can equal the restored cluster's, so Raft does not replace it.
pub(crate) async fn check_latest_version(context: &NodeContext) -> Result<(), ApiError> {
    let compare_versions = async || {
        let context = &context.find_study_context(StudyIndex::DEFAULT).unwrap_or_else(|| context.clone());
        context.ledger.wait_for_barrier().await?;
        let leader_id = context.ledger.consensus.get_status().leader;
        let leader = context
            .list_nodes()
            .into_iter()
            .chain(context.config.nodes.clone())
            .find(|node| Some(node.id.0) == leader_id);
        let leader = leader.ok_or_else(|| ApiError::unavailable("this node knows no leader"))?;
        if leader.id != context.config.node_id {
            let status =
                context.rpc.call_node(&leader, &BUILD_STATUS, &StatusRequest::BuildStatus, 2 * PROBE_TIMEOUT).await;
            let version = status.map_err(|error| ApiError::unavailable(error.to_string()))?.version;
            let log_index = context.ledger.wait_for_barrier().await?;
            if context.ledger.read(Ledger::get_latest_version) < version {
                stop_node(context, log_index).await;
            }
        }
        Ok::<_, ApiError>(())
    };
    if is_version_check_due(context) {
        Box::pin(context.peer_filter.version_check.get_or_try_init(compare_versions)).await?;
    }
    Ok(())
}

async fn retry_version_check(context: NodeContext) {
    while check_latest_version(&context).await.is_err() {
        sleep(TICK_INTERVAL).await;
    }
}

pub(crate) async fn monitor_digests(context: NodeContext) {
    spawn(retry_version_check(context.clone()));
    loop {
        sleep(TICK_INTERVAL).await;
        let own_digest = *context.ledger.latest_digest.lock();
        if let Some((own_digest, majority_digest)) = own_digest.zip(context.view.get_current().digests.majority_digest)
            && own_digest.conflicts_with(&majority_digest)
        {
            stop_node(&context, own_digest.log_index).await;
        }
        let Some((log_index, ledger, records)) = context.ledger.take_digest_input() else { continue };
        let hash = run_compute(move || {
            let record_hashes = Vec::from_iter(records.iter().map(|(key, value)| (key, Hash::compute(value))));
            hash_message(&(ledger, record_hashes)).into()
        });
        let digest = StateDigest { log_index, hash: hash.await };
        *context.ledger.latest_digest.lock() = Some(digest);
    }
}

async fn stop_node(context: &NodeContext, log_index: u64) -> ! {
    let (file_system, path) = (context.file_system.clone(), get_marker_path(&context.config));
    let reason = format!(
        "this node's ledger diverged from that of a majority of the voters by log index {log_index}: move {} elsewhere \
         and start the node, which then fetches the ledger again",
        path.parent().expect("the marker is in a directory").display()
    );
    let contents = reason.clone();
    if let Err(error) = run_blocking(move || file_system.write_file_atomically(&path, contents.as_bytes())).await {
        tracing::error!(%error, "cannot mark the ledger as diverged");
    }
    // If this node leads, its next heartbeats deliver the comparison to its successor.
    sleep(TICK_INTERVAL).await;
    abort_process(&reason)
}

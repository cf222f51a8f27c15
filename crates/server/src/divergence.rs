//! Detects a node whose ledger differs from the others' after the same entries, and stops it.
//!
//! Every node hashes its state after the same few entries of each round, and reports the latest digest to the leader.
//! A node stops only if a majority of the voters agrees on another digest. Any other disagreement is only reported.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use moefed_ledger::archive::ArchiveRecords;
use moefed_ledger::{Ledger, Operation};
use moefed_platform::FileSystem;
use moefed_platform::process::{abort_process, run_blocking, run_compute};
use moefed_protocol::config::NodeConfig;
use moefed_protocol::{Hash, NodeId};
use moefed_record::hash_message;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::NodeError;
use crate::cluster_view::TICK_INTERVAL;
use crate::node::NodeContext;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateDigest {
    log_index: u64,
    hash: Hash,
}

impl StateDigest {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.log_index == other.log_index && self.hash != other.hash
    }
}

/// A log index, with the state after that entry and the records that it archived.
pub(crate) type DigestInput = (u64, Ledger, ArchiveRecords);

/// Depends on the entry alone, so that a diverged node hashes at the same indexes as the others.
pub(crate) fn is_digest_due(operation: &Operation) -> bool {
    use Operation::{CheckDeadline, ExecuteAction, PublishRound, RaiseFeatureLevel};
    matches!(operation, CheckDeadline { .. } | PublishRound { .. } | ExecuteAction { .. } | RaiseFeatureLevel { .. })
}

/// The leader's comparison of the nodes' digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DigestComparison {
    majority_digest: Option<StateDigest>,
    /// The nodes whose digest differed from another's and was not the majority's, until they report the majority's.
    pub diverged_nodes: BTreeSet<NodeId>,
}

impl DigestComparison {
    /// `digests` has an entry for every node of the cluster.
    pub fn compute_next(&self, digests: &BTreeMap<NodeId, Option<StateDigest>>, voters: &[u32]) -> Self {
        let voter_digests = voters.iter().filter_map(|voter| *digests.get(&NodeId(*voter))?);
        let has_majority =
            |digest: &_| 2 * voter_digests.clone().filter(|other| other == digest).count() > voters.len();
        let majority_digest = voter_digests.clone().find(has_majority);
        let is_diverged = |node: &NodeId| match digests[node] {
            Some(digest) if Some(digest) == majority_digest => false,
            Some(digest) if digests.values().flatten().any(|other| other.conflicts_with(&digest)) => true,
            _ => self.diverged_nodes.contains(node),
        };
        Self { majority_digest, diverged_nodes: digests.keys().copied().filter(is_diverged).collect() }
    }
}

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

pub(crate) async fn monitor_digests(context: NodeContext) {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 to 2 are the voters. Each digest is a log index and a state.
    fn compare_digests(previous: &DigestComparison, digests: &[Option<(u64, u8)>]) -> DigestComparison {
        let create_digest = |(log_index, state)| StateDigest { log_index, hash: Hash::compute(&[state]) };
        let digests = (0..).map(NodeId).zip(digests.iter().map(|digest| digest.map(create_digest)));
        previous.compute_next(&digests.collect(), &[0, 1, 2])
    }

    #[test]
    fn disagreement_without_a_majority_of_voters_is_reported_and_stops_no_node() {
        let tie = compare_digests(&Default::default(), &[Some((7, 1)), Some((7, 2)), Some((5, 3)), Some((7, 1))]);
        assert_eq!((tie.majority_digest, &tie.diverged_nodes), (None, &[0, 1, 3].map(NodeId).into()));
        let decided = compare_digests(&tie, &[Some((7, 1)), None, Some((7, 1)), Some((7, 1))]);
        assert_eq!(decided.diverged_nodes, [NodeId(1)].into());
    }
}

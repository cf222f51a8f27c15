//! Deletes released blobs on a node that has no disk space for the ledger entries that release them.
//!
//! Another node evaluates the keys against its ledger, after a read barrier. They are removed only while this node has
//! applied no later entry than that node had, so the result is that of a release which ran ahead of the local ledger.

use std::sync::Arc;
use std::time::Duration;

use moefed_aggregation::ClosingWeights;
use moefed_platform::Lane;
use moefed_protocol::{ApiError, NodeId};
use moefed_rpc::Method;
use moefed_store::BlobKey;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Shard;
use super::ledger_view::{LedgerReader, is_expected};
use crate::replicated_ledger::ReplicatedLedger;

pub(super) const LIST_RELEASED_KEYS: Method<(NodeId, Vec<BlobKey>), ReleasedKeys> =
    Method::new("shard/list-released-keys", Lane::Control);
const POLL_INTERVAL: Duration = Duration::from_secs(3);
const KEYS_PER_REQUEST: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) struct ReleasedKeys {
    /// The ledger that released `keys` had applied at least this entry.
    applied_index: u64,
    keys: Vec<BlobKey>,
}

/// Returns those of `keys` that `node` should not hold. While a round is closing, any weights may be its result.
pub(super) async fn list_released_keys(
    ledger: &LedgerReader,
    node: NodeId,
    mut keys: Vec<BlobKey>,
) -> Result<ReleasedKeys, ApiError> {
    let applied_index = ledger.0.wait_for_read_barrier().await?;
    ledger.read(|ledger| {
        keys.retain(|key| ledger.is_open() && !is_expected(ledger, &ClosingWeights::default(), node, key));
    });
    Ok(ReleasedKeys { applied_index, keys })
}

impl Shard {
    /// Never returns.
    pub(crate) async fn run_remote_release(self, ledger: Arc<ReplicatedLedger>) {
        let peers = &self.replica.peers;
        loop {
            sleep(POLL_INTERVAL).await;
            if !ledger.consensus.get_status().is_disk_full {
                continue;
            }
            for node in ledger.read(|ledger| Vec::from_iter(ledger.iterate_nodes().map(|node| node.spec.id))) {
                if node != peers.node_id && !peers.is_down(node) {
                    match self.remove_released_blobs(&ledger, node).await {
                        Ok(()) => break,
                        Err(error) => tracing::debug!(%error, "cannot list the released blobs"),
                    }
                }
            }
        }
    }

    async fn remove_released_blobs(&self, ledger: &ReplicatedLedger, node: NodeId) -> Result<(), ApiError> {
        let (store, peers) = (&self.replica.store, &self.replica.peers);
        for keys in [store.list_keys(), store.list_damaged_keys()].concat().chunks(KEYS_PER_REQUEST) {
            let released = peers.call_node(node, &LIST_RELEASED_KEYS, &(peers.node_id, keys.to_vec())).await?;
            ledger.consensus.read(|_, applied_index| {
                if applied_index <= released.applied_index {
                    released.keys.iter().for_each(|key| store.remove(key));
                }
            });
        }
        Ok(())
    }
}

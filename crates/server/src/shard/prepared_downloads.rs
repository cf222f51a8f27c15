//! Encodes the quantized download that most sites will request, while its weights are still in memory.
//!
//! That is the whole stripe after an import, and after a merge the difference from the copy that sites last got. Only
//! the replica that nearby sites ask first does it, on a quarter of its cores. If the cache can keep the weights, it waits until
//! this node has reported its hashes. It only saves time: a download that is not ready is encoded on request.

use std::sync::Arc;

use moefed_blobs::{BlobId, Catalog};
use moefed_platform::process::{get_core_count, spawn};
use moefed_protocol::api::DISTANCE_TOLERANCE;
use moefed_protocol::{Group, NodeId};
use tokio::sync::{Semaphore, mpsc};

use super::downloads::Downloads;
use super::ledger_view::get_layout;

/// `new_weights` yields each stripe that this node has merged or imported.
pub(super) async fn prepare_downloads(downloads: Arc<Downloads>, mut new_weights: mpsc::UnboundedReceiver<BlobId>) {
    let (slots, mut backlog) = (Arc::new(Semaphore::new(get_core_count().div_ceil(4))), Vec::new());
    loop {
        let slot = slots.clone().acquire_owned().await;
        backlog.extend(std::iter::from_fn(|| new_weights.try_recv().ok()));
        // The newest weights come first, because the oldest may have left the cache.
        let blob = if backlog.is_empty() { new_weights.recv().await } else { backlog.pop() };
        let Some(blob) = blob else { return };
        if is_first_to_serve(&downloads, blob) {
            let downloads = downloads.clone();
            spawn(async move {
                if let Err(error) = downloads.prepare_download(blob.stripe, blob.hash).await {
                    tracing::debug!(%error, "cannot prepare a download");
                }
                drop(slot);
            });
        }
    }
}

fn is_first_to_serve(downloads: &Downloads, blob: BlobId) -> bool {
    let (ledger, peers) = (&downloads.ledger, &downloads.replica.peers);
    let is_alternative = |node: &NodeId| !peers.is_down(*node) && peers.get_round_trip(*node) < DISTANCE_TOLERANCE;
    let first_replica = ledger.get_placement(blob.stripe).replicas.into_iter().find(is_alternative);
    first_replica == Some(peers.node_id) && ledger.read(get_layout).get_stripe(blob.stripe).group != Group::Frozen
}

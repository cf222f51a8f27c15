//! Encodes the quantized download that most sites will request, while its weights are still in memory.
//!
//! If the cache cannot keep the weights, that is part of the publication: reading two versions back would cost the sites'
//! sync several times as much (journal/sync-after-publication.md). Otherwise it runs on a quarter of the cores, once this
//! node has reported its hashes. It only saves time: a download that is not ready is encoded on request.

use std::sync::Arc;

use moefed_aggregation::{MergeBuffers, NewWeights};
use moefed_blobs::{BlobId, Catalog};
use moefed_platform::process::{get_core_count, spawn};
use moefed_protocol::api::DISTANCE_TOLERANCE;
use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{ApiError, Group, NodeId, StripeIndex};
use tokio::sync::{Semaphore, mpsc};

use super::downloads::Downloads;
use super::ledger_view::get_layout;

/// `new_weights` yields each stripe that this node has merged or imported.
pub(super) async fn prepare_downloads(downloads: Arc<Downloads>, mut new_weights: mpsc::UnboundedReceiver<NewWeights>) {
    let (slots, mut backlog) = (Arc::new(Semaphore::new(get_core_count().div_ceil(4))), Vec::new());
    loop {
        let downloads = downloads.clone();
        tokio::select! {
            biased;
            message = new_weights.recv() => match message {
                Some(NewWeights { blob, buffers: Some(buffers) }) if may_evict_weights(&downloads, blob.stripe) => {
                    spawn(async move { log_error(prepare_from_buffers(&downloads, blob, buffers).await) });
                }
                Some(NewWeights { blob, buffers }) if buffers.is_some() || serves_import(&downloads, blob) => backlog.push(blob),
                Some(_) => {}
                None => return,
            },
            slot = slots.clone().acquire_owned(), if !backlog.is_empty() => {
                // The newest weights come first, because the oldest may have left the cache.
                let blob = backlog.pop().expect("the backlog is not empty");
                spawn(async move {
                    log_error(prepare_in_background(&downloads, blob).await);
                    drop(slot);
                });
            }
        }
    }
}

fn log_error(result: Result<(), ApiError>) {
    if let Err(error) = result {
        tracing::debug!(%error, "cannot prepare a download");
    }
}

/// A publication passes two versions through the cache.
fn may_evict_weights(downloads: &Downloads, stripe: StripeIndex) -> bool {
    let held_bytes = downloads.ledger.read(|ledger| {
        let layout = get_layout(ledger);
        let model_bytes = layout.get_stripe_count() * layout.get_stripe(stripe).get_f32_bytes();
        model_bytes * REPLICA_COUNT / ledger.iterate_nodes().count().max(REPLICA_COUNT)
    });
    2 * held_bytes > downloads.replica.cache.get_admissible_bytes()
}

/// Returns whether nearby sites ask this replica first for a quantized copy of `blob`.
fn serves_import(downloads: &Downloads, blob: BlobId) -> bool {
    let (ledger, peers) = (&downloads.ledger, &downloads.replica.peers);
    let is_alternative = |node: &NodeId| !peers.is_down(*node) && peers.get_round_trip(*node) < DISTANCE_TOLERANCE;
    let first_replica = ledger.get_placement(blob.stripe).replicas.into_iter().find(is_alternative);
    first_replica == Some(peers.node_id) && ledger.read(get_layout).get_stripe(blob.stripe).group != Group::Frozen
}

/// The publication waits for `buffers`, so this does not queue behind the encodings that sites have requested.
async fn prepare_from_buffers(downloads: &Downloads, blob: BlobId, buffers: MergeBuffers) -> Result<(), ApiError> {
    let (requests, origin) = downloads.list_likely_requests(blob.stripe, blob.hash);
    for request in requests {
        downloads.load_variant(request, origin, true, || downloads.encode_stripe(request, origin)).await?;
    }
    drop(buffers);
    // The next merge then displaces these weights, and neither a download nor the base of a later merge.
    [blob.hash].into_iter().chain(origin.previous).for_each(|hash| downloads.replica.demote_weights(blob.stripe, hash));
    Ok(())
}

async fn prepare_in_background(downloads: &Downloads, blob: BlobId) -> Result<(), ApiError> {
    let (requests, origin) = downloads.list_likely_requests(blob.stripe, blob.hash);
    if requests.is_empty() {
        return Ok(());
    }
    downloads.publisher.wait_for_leading_stripes().await;
    let should_store = may_evict_weights(downloads, blob.stripe);
    for request in requests {
        let encode = || downloads.encode_within_limit(request, origin);
        downloads.load_variant(request, origin, should_store, encode).await?;
    }
    if origin.previous.is_none() {
        // Imported weights would otherwise displace the downloads of the stripes before them.
        downloads.replica.cache.evict_entry(&blob.get_key());
    }
    Ok(())
}

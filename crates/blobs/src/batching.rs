//! Sends the small copies for one replica in one request, because a request costs more CPU time than such a copy.
//!
//! A copy for an idle replica is sent at once. The send windows of [`Peers`] bound the queues. journal/round-trips.md has
//! the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::process::spawn;
use moefed_protocol::{ApiError, NodeId};
use moefed_rpc::Method;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::blob_id::BlobId;
use crate::peers::Peers;

type StoreResult = Result<(), ApiError>;
type QueuedCopy = ((BlobId, Bytes), oneshot::Sender<StoreResult>);

/// Requires feature level 2. The response has a result for each blob.
pub const STORE_BATCH: Method<Vec<(BlobId, Bytes)>, Vec<StoreResult>> = Method::for_batch("shard/store-batch");
/// The minimum time from a batch that is not full to the next.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_BATCH_LENGTH: usize = 16;
/// Covers the noisy chunk of a 2 MiB stripe. See journal/ingest-roofline.md.
pub(crate) const MAX_BATCHED_COPY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct CopyBatcher(Mutex<BTreeMap<NodeId, mpsc::UnboundedSender<QueuedCopy>>>);

impl CopyBatcher {
    pub async fn store_copy(&self, peers: &Arc<Peers>, node: NodeId, blob: BlobId, data: Bytes) -> StoreResult {
        let create_queue = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            spawn(send_batches(peers.clone(), node, receiver));
            sender
        };
        let (result_sender, result) = oneshot::channel();
        let _ = self.0.lock().entry(node).or_insert_with(create_queue).send(((blob, data), result_sender));
        result.await.unwrap_or_else(|_| Err(ApiError::unavailable(format!("node {node} sent no result for {blob}"))))
    }
}

async fn send_batches(peers: Arc<Peers>, node: NodeId, mut queue: mpsc::UnboundedReceiver<QueuedCopy>) {
    let mut batch = Vec::new();
    while let length @ 1.. = queue.recv_many(&mut batch, MAX_BATCH_LENGTH).await {
        let (copies, result_senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let peers = peers.clone();
        spawn(async move {
            let response = peers.call_node(node, &STORE_BATCH, &copies).await;
            let results = response.unwrap_or_else(|error| vec![Err(error); length]);
            result_senders.into_iter().zip(results).for_each(|(sender, result)| drop(sender.send(result)));
        });
        if length < MAX_BATCH_LENGTH {
            sleep(BATCH_INTERVAL).await;
        }
    }
}

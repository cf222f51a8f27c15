//! Copies a blob to its stripe's replicas, and returns once a majority has fsynced it.
//!
//! The sending node decides nothing, so any node can do this. A blob is invalid only if a majority says so, because its
//! site then deletes the spool.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::process::spawn;
use moefed_protocol::limits::MAX_BATCHED_CHUNK_BYTES;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, NodeId};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::batching::CopyBatcher;
use crate::blob_id::BlobId;
use crate::peers::{Peers, STORE_BLOB};
use crate::replication_delays::ReplicationDelays;

/// A copy that is not stored this long after the majority is late, and is left to repair if it has not been sent. Repair
/// reads the chunk back from a disk, so a short wait is cheaper. Meanwhile the chunk counts against the upload memory.
const LATE_DELAY: Duration = Duration::from_millis(250);
/// A majority that takes longer than this is late. A site considers repeating its upload after twice as long.
const MAX_MAJORITY_DURATION: Duration = Duration::from_millis(100);

type LocalCopy = futures::future::BoxFuture<'static, Result<(), ApiError>>;
type CopyResult = (NodeId, Result<(), ApiError>);

#[derive(Clone)]
pub struct Replicator {
    peers: Arc<Peers>,
    batcher: Arc<CopyBatcher>,
    pub delays: Arc<ReplicationDelays>,
}

impl Replicator {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self { peers, batcher: Arc::default(), delays: Arc::default() }
    }

    /// `local_copy` runs if this node is a replica, after `data` has been verified against `blob.hash`.
    pub async fn replicate_blob(
        &self,
        blob: BlobId,
        data: Bytes,
        feature_level: FeatureLevel,
        local_copy: LocalCopy,
    ) -> Result<(), ApiError> {
        let (placement, started_at) = (self.peers.catalog.get_placement(blob.stripe), Instant::now());
        blob.verify_hash(&data).await?;
        let (result_sender, mut results) = mpsc::channel(placement.iterate_holders().count());
        let mut local_copy = Some(local_copy);
        for node in placement.iterate_holders() {
            let local_copy = local_copy.take_if(|_| node == self.peers.node_id);
            spawn(self.clone().send_to_replica(
                node,
                blob,
                data.clone(),
                feature_level,
                local_copy,
                result_sender.clone(),
            ));
        }
        drop(result_sender);
        let (mut stored, mut failed, mut rejected) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut last_error = ApiError::unavailable("the node is shutting down");
        while let Some((node, result)) = results.recv().await {
            let Err(error) = result else {
                stored.insert(node);
                if placement.has_majority(|node| stored.contains(&node)) {
                    self.delays.record_majority(started_at.elapsed() > MAX_MAJORITY_DURATION);
                    stored.iter().for_each(|node| self.delays.record_copy(*node, false));
                    let is_outstanding = |node: &NodeId| !stored.contains(node) && !failed.contains(node);
                    let outstanding = placement.iterate_holders().filter(is_outstanding).collect();
                    spawn(self.clone().wait_for_minority(outstanding, results));
                    return Ok(());
                }
                continue;
            };
            failed.insert(node);
            rejected.extend((error.code == ErrorCode::InvalidInput).then_some(node));
            if placement.has_majority(|node| rejected.contains(&node)) {
                return Err(error);
            }
            last_error = error;
            let may_reject = |node| rejected.contains(&node) || !(failed.contains(&node) || stored.contains(&node));
            if !placement.has_majority(|node| !failed.contains(&node)) && !placement.has_majority(may_reject) {
                break;
            }
        }
        let is_healthy = |_, node| !failed.contains(&node);
        let description = self.peers.catalog.describe_missing_majority(&[blob.stripe], &is_healthy);
        let code = if last_error.code.is_retryable() { last_error.code } else { ErrorCode::Unavailable };
        Err(ApiError::new(code, format!("{description} ({last_error})")))
    }

    /// Records which of the `outstanding` copies are late. Dropping `results` cancels those that have not been sent.
    async fn wait_for_minority(self, mut outstanding: BTreeSet<NodeId>, mut results: mpsc::Receiver<CopyResult>) {
        outstanding.retain(|node| !self.peers.is_down(*node));
        let deadline = Instant::now() + LATE_DELAY;
        while !outstanding.is_empty()
            && let Ok(Some((node, _))) = timeout_at(deadline, results.recv()).await
        {
            outstanding.remove(&node);
            self.delays.record_copy(node, false);
        }
        outstanding.into_iter().for_each(|node| self.delays.record_copy(node, true));
    }

    /// Sends nothing if `results` closes while the send window of `node` is full. Repair then restores the copy.
    async fn send_to_replica(
        self,
        node: NodeId,
        blob: BlobId,
        data: Bytes,
        feature_level: FeatureLevel,
        local_copy: Option<LocalCopy>,
        results: mpsc::Sender<CopyResult>,
    ) {
        let _window = tokio::select! {
            biased;
            window = self.peers.reserve_send_window(node, data.len()) => window,
            () = results.closed() => return,
        };
        let result = match local_copy {
            Some(local_copy) => local_copy.await,
            None if feature_level >= FeatureLevel::V2 && data.len() <= MAX_BATCHED_CHUNK_BYTES => {
                self.batcher.store_copy(&self.peers, node, blob, data).await
            }
            None => self.peers.call_node(node, &STORE_BLOB, &blob.build_payload(data)).await.map(drop),
        };
        let _ = results.send((node, result)).await;
    }
}

//! Copies a blob to its stripe's replicas, and returns once a majority has fsynced it.
//!
//! The sending node decides nothing, so any node can do this. A blob is invalid only if a majority says so, because its
//! site then deletes the spool.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use moefed_platform::process::spawn;
use moefed_protocol::{ApiError, ErrorCode, NodeId, StripePlacement};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::batching::{CopyBatcher, MAX_BATCHED_COPY_BYTES};
use crate::blob_id::BlobId;
use crate::peers::{Peers, STORE_BLOB};
use crate::replication_delays::{ReplicationDelays, compute_late_delay, compute_max_copy_duration};

const PLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    pub async fn replicate_blob(&self, blob: BlobId, data: Bytes, local_copy: LocalCopy) -> Result<(), ApiError> {
        let (placement, started_at) = (self.peers.catalog.get_placement(blob.stripe), Instant::now());
        blob.verify_hash(&data).await?;
        let (result_sender, result) = oneshot::channel();
        let replication =
            Replication { replicator: self.clone(), blob, placement, started_at, cancellation: SetOnce::new() };
        // The copies that have been sent continue after the majority, and if the caller is cancelled.
        spawn(replication.send_copies(data, local_copy, result_sender));
        result.await.unwrap_or_else(|_| Err(ApiError::unavailable("the node is shutting down")))
    }
}

/// The holders that have answered.
#[derive(Default)]
struct CopyResults {
    stored: BTreeSet<NodeId>,
    failed: BTreeSet<NodeId>,
    /// The failed ones that have found the blob invalid.
    rejected: BTreeSet<NodeId>,
    last_error: Option<ApiError>,
}

/// The copies of one blob.
struct Replication {
    replicator: Replicator,
    blob: BlobId,
    placement: StripePlacement,
    started_at: Instant,
    /// Cancels the copies that still wait for a send window. Repair restores them.
    cancellation: SetOnce<()>,
}

impl Replication {
    async fn send_copies(self, data: Bytes, local_copy: LocalCopy, mut caller: oneshot::Sender<Result<(), ApiError>>) {
        let (own_node, mut local_copy) = (self.replicator.peers.node_id, Some(local_copy));
        let (mut copies, mut results) = (FuturesUnordered::new(), CopyResults::default());
        let (mut placement, mut recipients) = (self.placement.clone(), BTreeSet::new());
        let result = loop {
            let new_holders = placement.iterate_holders().filter(|node| recipients.insert(*node));
            copies.extend(
                new_holders.map(|node| self.send_copy(node, data.clone(), local_copy.take_if(|_| node == own_node))),
            );
            placement = tokio::select! {
                biased;
                result = self.wait_for_majority(&placement, &mut copies, &mut results) => break Some(result),
                () = caller.closed() => break None,
                placement = self.wait_for_new_placement(placement.epoch) => placement,
            };
        };
        drop((data, local_copy));
        match result {
            Some(Ok(outstanding)) => {
                let _ = caller.send(Ok(()));
                self.wait_for_minority(outstanding, &mut copies).await;
            }
            Some(Err(error)) => drop(caller.send(Err(error))),
            None => {}
        }
        let _ = self.cancellation.set(());
        while copies.next().await.is_some() {}
    }

    /// Returns the stripe's placement once it has changed, as when it gets a substitute or its move is aborted.
    async fn wait_for_new_placement(&self, epoch: u64) -> StripePlacement {
        loop {
            sleep(PLACEMENT_POLL_INTERVAL).await;
            let placement = self.replicator.peers.catalog.get_placement(self.blob.stripe);
            if placement.epoch != epoch {
                return placement;
            }
        }
    }

    /// Returns the replicas that have yet to answer.
    async fn wait_for_majority(
        &self,
        placement: &StripePlacement,
        copies: &mut (impl Stream<Item = CopyResult> + Unpin),
        CopyResults { stored, failed, rejected, last_error }: &mut CopyResults,
    ) -> Result<BTreeSet<NodeId>, ApiError> {
        let Replicator { peers, delays, .. } = &self.replicator;
        if placement.has_majority(|node| stored.contains(&node)) {
            return Ok(BTreeSet::new());
        }
        let (mut has_timely_peer, mut is_blocked) = (false, false);
        let round_trip = placement.iterate_holders().map(|node| peers.get_round_trip(node)).max().unwrap_or_default();
        let max_duration = compute_max_copy_duration(round_trip);
        loop {
            let copy = tokio::select! {
                biased;
                copy = copies.next() => copy,
                () = sleep_until(self.started_at + max_duration + compute_late_delay(round_trip)), if has_timely_peer && !is_blocked => {
                    is_blocked = true;
                    let holders = placement.iterate_holders().filter(|node| !failed.contains(node) && !peers.is_down(*node));
                    holders.for_each(|node| delays.record_blocking_copy(node, !stored.contains(&node)));
                    continue;
                }
            };
            let Some((node, result)) = copy else { break };
            let Err(error) = result else {
                stored.insert(node);
                has_timely_peer |= node != peers.node_id && self.started_at.elapsed() <= max_duration;
                if placement.has_majority(|node| stored.contains(&node)) {
                    if has_timely_peer && !is_blocked {
                        placement.iterate_holders().for_each(|node| delays.record_blocking_copy(node, false));
                    }
                    delays.record_majority(self.started_at.elapsed() > max_duration);
                    stored.iter().for_each(|node| delays.record_copy(*node, false));
                    let is_outstanding = |node: &NodeId| !stored.contains(node) && !failed.contains(node);
                    return Ok(placement.iterate_holders().filter(is_outstanding).collect());
                }
                continue;
            };
            failed.insert(node);
            rejected.extend((error.code == ErrorCode::InvalidInput).then_some(node));
            if placement.has_majority(|node| rejected.contains(&node)) {
                return Err(error);
            }
            *last_error = Some(error);
            let may_reject = |node| rejected.contains(&node) || !(failed.contains(&node) || stored.contains(&node));
            if !placement.has_majority(|node| !failed.contains(&node)) && !placement.has_majority(may_reject) {
                break;
            }
        }
        let last_error = last_error.take().expect("all replicas together are a majority");
        let is_healthy = |_, node| !failed.contains(&node);
        let description = peers.catalog.describe_missing_majority(&[self.blob.stripe], &is_healthy);
        let code = if last_error.code.is_retryable() { last_error.code } else { ErrorCode::Unavailable };
        Err(ApiError::new(code, format!("{description} ({last_error})")))
    }

    /// Records which of the `outstanding` copies are late.
    async fn wait_for_minority(
        &self,
        mut outstanding: BTreeSet<NodeId>,
        copies: &mut (impl Stream<Item = CopyResult> + Unpin),
    ) {
        let Replicator { peers, delays, .. } = &self.replicator;
        outstanding.retain(|node| !peers.is_down(*node));
        let round_trip = outstanding.iter().map(|node| peers.get_round_trip(*node)).max().unwrap_or_default();
        let deadline = Instant::now() + compute_late_delay(round_trip);
        while !outstanding.is_empty()
            && let Ok(Some((node, _))) = timeout_at(deadline, copies.next()).await
        {
            outstanding.remove(&node);
            delays.record_copy(node, false);
        }
        outstanding.into_iter().for_each(|node| delays.record_copy(node, true));
    }

    async fn send_copy(&self, node: NodeId, data: Bytes, local_copy: Option<LocalCopy>) -> CopyResult {
        let Replicator { peers, batcher, .. } = &self.replicator;
        let window = tokio::select! {
            biased;
            window = peers.reserve_send_window(node, data.len()) => window,
            _ = self.cancellation.wait() => return (node, Err(ApiError::unavailable("the copy was cancelled"))),
        };
        let result = match local_copy {
            Some(local_copy) => local_copy.await,
            None if data.len() <= MAX_BATCHED_COPY_BYTES => batcher.store_copy(peers, node, self.blob, data).await,
            // Boxed, so that the other copies need not allocate and move its state.
            None => Box::pin(peers.call_node(node, &STORE_BLOB, &self.blob.build_payload(data))).await.map(drop),
        };
        window.record_result(result.is_ok(), peers.get_round_trip(node));
        (node, result)
    }
}

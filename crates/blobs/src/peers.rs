//! Requests to other nodes' replicas. Every request has a timeout, and no peer can hold unbounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use moefed_platform::{Lane, Transport};
use moefed_protocol::{ApiError, NodeId, StripePlacement};
use moefed_record::{decode_message, encode_message};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use crate::catalog::Catalog;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A read goes to the next replica too when the previous one has not answered within this time, plus twice the
/// usual duration of a read. If this node's own link is slow, a second copy would only slow it further.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Payload bytes that may be in flight to one peer, and so in that peer's memory: 600 MB/s if a write takes 20 ms.
const SEND_WINDOW_BYTES: usize = 12 << 20;

pub struct Peers {
    pub node_id: NodeId,
    pub catalog: Arc<dyn Catalog>,
    transport: Arc<dyn Transport>,
    down_nodes: watch::Sender<BTreeSet<NodeId>>,
    slow_nodes: Mutex<BTreeSet<NodeId>>,
    send_windows: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
    /// A moving average.
    read_duration: Mutex<Duration>,
}

impl Peers {
    pub fn new(node_id: NodeId, catalog: Arc<dyn Catalog>, transport: Arc<dyn Transport>) -> Self {
        Self {
            node_id,
            catalog,
            transport,
            down_nodes: watch::Sender::default(),
            slow_nodes: Mutex::default(),
            send_windows: Mutex::default(),
            read_duration: Mutex::default(),
        }
    }

    /// Down and slow nodes are read from last, and down ones are not waited for. No result depends on either set.
    pub fn set_node_health(&self, down_nodes: BTreeSet<NodeId>, slow_nodes: BTreeSet<NodeId>) {
        *self.slow_nodes.lock() = slow_nodes;
        self.down_nodes.send_if_modified(|current| std::mem::replace(current, down_nodes) != *current);
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.down_nodes.borrow().contains(&node)
    }

    pub async fn wait_until_down(&self, nodes: &BTreeSet<NodeId>) {
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.down_nodes.subscribe().wait_for(|down_nodes| nodes.is_subset(down_nodes)).await;
    }

    pub async fn reserve_send_window(&self, node: NodeId, payload_bytes: usize) -> OwnedSemaphorePermit {
        let create_window = || Arc::new(Semaphore::new(SEND_WINDOW_BYTES));
        let window = self.send_windows.lock().entry(node).or_insert_with(create_window).clone();
        window.acquire_many_owned(payload_bytes as u32).await.expect("send windows are never closed")
    }

    /// Exchanges messages with another node.
    pub async fn call_node<R: DeserializeOwned>(
        &self,
        node: NodeId,
        operation: &str,
        request: &impl Serialize,
    ) -> Result<R, ApiError> {
        let response = self.send_request(node, operation, encode_message(request).into(), Lane::Control).await?;
        decode_message(&response).map_err(|error| ApiError::unavailable(error.to_string()))
    }

    pub async fn send_request(
        &self,
        node: NodeId,
        operation: &str,
        body: Bytes,
        lane: Lane,
    ) -> Result<Bytes, ApiError> {
        let spec = self.catalog.find_node(node);
        let spec = spec.ok_or_else(|| ApiError::unavailable(format!("node {node} has been removed")))?;
        let create_error = |cause: &dyn std::fmt::Display| ApiError::unavailable(format!("{}: {cause}", spec.name));
        let request = http::Request::post(format!("https://{}/peer/shard/{operation}", spec.peer_address))
            .extension(lane)
            .body(body)
            .map_err(|error| create_error(&error))?;
        let response = tokio::time::timeout(REQUEST_TIMEOUT, self.transport.send(request))
            .await
            .map_err(|_| create_error(&format_args!("no answer within {REQUEST_TIMEOUT:?}")))?
            .map_err(|error| create_error(&error))?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        Err(serde_json::from_slice(response.body()).unwrap_or_else(|_| create_error(&response.status())))
    }

    /// Returns the first successful `read` from the other holders of a stripe, or the last error.
    pub async fn read_from_any<F: Future<Output = Result<Bytes, ApiError>>>(
        &self,
        placement: &StripePlacement,
        read: impl Fn(NodeId) -> F,
    ) -> Result<Bytes, ApiError> {
        let mut candidates: Vec<_> = placement.iterate_holders().filter(|node| *node != self.node_id).collect();
        candidates.sort_by_key(|node| (self.is_down(*node), self.slow_nodes.lock().contains(node)));
        let mut candidates = candidates.into_iter();
        let mut reads = FuturesUnordered::new();
        let mut last_error = ApiError::unavailable("the stripe has no other replica");
        let hedge_delay = HEDGE_DELAY + 2 * *self.read_duration.lock();
        loop {
            let started_at = Instant::now();
            reads.extend(candidates.next().map(|node| read(node).map(move |result| (result, started_at.elapsed()))));
            match tokio::time::timeout(hedge_delay, reads.next()).await {
                Ok(Some((Ok(data), duration))) => {
                    let mut average = self.read_duration.lock();
                    *average = (7 * *average + duration) / 8;
                    return Ok(data);
                }
                Ok(Some((Err(error), _))) => last_error = error,
                Ok(None) => return Err(last_error),
                Err(_) => {}
            }
        }
    }
}

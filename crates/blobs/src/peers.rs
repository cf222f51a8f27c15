//! Requests to other nodes' replicas. Every request has a timeout, and no peer can hold unbounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::run_hedged_attempts;
use moefed_protocol::api::DISTANCE_TOLERANCE;
use moefed_protocol::{ApiError, NodeId, StripePlacement};
use moefed_rpc::{CallError, Method, Payload, Rpc};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::catalog::Catalog;
use crate::send_window::{SendWindow, WindowPermit};

pub const STORE_BLOB: Method<Payload, Bytes> = Method::for_payload("shard/store/");
pub const READ_BLOB: Method<Payload, Bytes> = Method::for_payload("shard/read/");
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A read goes to the next replica too when the previous one has not answered within this time, plus twice the
/// usual duration of a read. If this node's own link is slow, a second copy would only slow it further.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// The failure detector's verdicts. Down and slow nodes are read from last, and down ones are not waited for. No result
/// depends on either set.
#[derive(Default, PartialEq)]
pub struct PeerHealth {
    pub down_nodes: BTreeSet<NodeId>,
    pub slow_nodes: BTreeSet<NodeId>,
}

pub struct Peers {
    pub node_id: NodeId,
    pub catalog: Arc<dyn Catalog>,
    pub rpc: Arc<Rpc>,
    health: watch::Receiver<PeerHealth>,
    send_windows: Mutex<BTreeMap<NodeId, Arc<SendWindow>>>,
    /// A moving average.
    read_duration: Mutex<Duration>,
}

impl Peers {
    pub fn new(rpc: Arc<Rpc>, catalog: Arc<dyn Catalog>, health: watch::Receiver<PeerHealth>) -> Self {
        let (send_windows, read_duration) = Default::default();
        Self { node_id: rpc.node_id, catalog, rpc, health, send_windows, read_duration }
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.health.borrow().down_nodes.contains(&node)
    }

    pub async fn wait_until_down(&self, nodes: &BTreeSet<NodeId>) {
        // The channel closes only when the process ends.
        let _ = self.health.clone().wait_for(|health| nodes.is_subset(&health.down_nodes)).await;
    }

    pub fn get_round_trip(&self, node: NodeId) -> Duration {
        self.rpc.round_trips.get_round_trip(node)
    }

    pub(crate) async fn reserve_send_window(&self, node: NodeId, payload_bytes: usize) -> WindowPermit {
        let window = self.send_windows.lock().entry(node).or_default().clone();
        window.reserve_bytes(payload_bytes).await
    }

    /// Calls `node`, which may be this node, at the address that the catalog has for it.
    pub async fn call_node<Request, Response>(
        &self,
        node: NodeId,
        method: &Method<Request, Response>,
        request: &Request,
    ) -> Result<Response, ApiError> {
        let spec = self.catalog.find_node(node);
        let spec = spec.ok_or_else(|| ApiError::unavailable(format!("node {node} has been removed")))?;
        self.rpc.call_node(&spec, method, request, REQUEST_TIMEOUT).await.map_err(|error| match error {
            CallError::Refused(error) => error,
            error => ApiError::unavailable(format!("{}: {error}", spec.name)),
        })
    }

    /// Returns an error once `node` has been down at both ends of `duration`.
    async fn wait_for_outage(&self, node: NodeId, duration: Duration) -> ApiError {
        loop {
            self.wait_until_down(&[node].into()).await;
            tokio::time::sleep(duration).await;
            if self.is_down(node) {
                return ApiError::unavailable(format!("node {node} is down"));
            }
        }
    }

    /// Returns the first successful `read` from the other holders of a stripe, or the last error. The holders that are
    /// down are asked last and briefly, so that a blob which only they have is soon reported as lost.
    pub async fn read_from_any<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        placement: &StripePlacement,
        read: impl Fn(NodeId) -> F,
    ) -> Result<T, ApiError> {
        let other_holders = placement.iterate_holders().filter(|node| *node != self.node_id);
        let (down_nodes, mut up_nodes): (Vec<_>, Vec<_>) = other_holders.partition(|node| self.is_down(*node));
        let get_distance_rank = |node| self.get_round_trip(node).div_duration_f64(DISTANCE_TOLERANCE) as u32;
        up_nodes.sort_by_key(|node| (self.health.borrow().slow_nodes.contains(node), get_distance_rank(*node)));
        let hedge_delay = HEDGE_DELAY + 2 * *self.read_duration.lock();
        let read_until_outage = |node| {
            let read = read(node);
            async move {
                tokio::select! {
                    biased;
                    result = read => result,
                    error = self.wait_for_outage(node, hedge_delay) => Err(error),
                }
            }
        };
        let groups = up_nodes.into_iter().map(|node| vec![node]).chain([down_nodes]);
        let attempts = groups.map(|nodes| nodes.into_iter().map(read_until_outage).collect());
        let result = run_hedged_attempts(attempts, hedge_delay).await;
        let (data, duration, _) =
            result.map_err(|error| error.unwrap_or(ApiError::unavailable("the stripe has no other replica")))?;
        let mut average = self.read_duration.lock();
        *average = (7 * *average + duration) / 8;
        Ok(data)
    }
}

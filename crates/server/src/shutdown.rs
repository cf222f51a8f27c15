//! The orderly stop of a node: it sends clients elsewhere, hands over the leadership, and serves its peers until the
//! cluster has stopped relying on it. Nothing depends on this but time, because whatever was acknowledged is durable.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use moefed_protocol::ApiError;
use tokio::sync::{RwLock, watch};
use tokio::time::timeout;

use crate::api::HttpError;
use crate::failure_detector::TICK_INTERVAL;
use crate::node::NodeContext;

/// Limits the wait for the requests in progress. Their clients repeat them on another node.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the heartbeat that reports the stop, the commit of any substitutes, and the heartbeat that tells the other nodes.
const NOTICE_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(10);

#[derive(Default)]
pub(crate) struct Shutdown {
    has_begun: watch::Sender<bool>,
    /// Every request that changes state holds a read lock.
    requests: RwLock<()>,
}

impl Shutdown {
    pub fn has_begun(&self) -> bool {
        *self.has_begun.borrow()
    }
}

/// A read, which may be a long poll, ends at once. Any other request that has begun completes.
pub(crate) async fn refuse_during_shutdown(
    State(context): State<NodeContext>,
    request: Request,
    next: Next,
) -> Response {
    let (shutdown, is_read) = (&context.shutdown, request.method().is_safe());
    let refuse = || HttpError::from(ApiError::unavailable("the node is stopping")).into_response();
    if is_read {
        let mut has_begun = shutdown.has_begun.subscribe();
        return tokio::select! {
            biased;
            _ = async { has_begun.wait_for(|has_begun| *has_begun).await.map(drop) } => refuse(),
            response = next.run(request) => response,
        };
    }
    match shutdown.requests.try_read() {
        Ok(_guard) if !shutdown.has_begun() => next.run(request).await,
        _ => refuse(),
    }
}

pub(crate) async fn drain_node(context: &NodeContext) {
    context.shutdown.has_begun.send_replace(true);
    let leave_cluster = async {
        let consensus = &context.ledger.consensus;
        consensus.hand_over_leadership().await;
        let (mut health, mut leader) = (context.view.subscribe_health(), consensus.subscribe_leader());
        let node = context.config.node_id;
        tokio::select! {
            biased;
            _ = leader.wait_for(|leader| leader.is_none_or(|leader| leader == node.0)) => {}
            _ = timeout(NOTICE_TIMEOUT, health.wait_for(|health| health.down_nodes.contains(&node))) => {}
        }
    };
    _ = tokio::join!(biased; leave_cluster, timeout(DRAIN_TIMEOUT, context.shutdown.requests.write()));
}

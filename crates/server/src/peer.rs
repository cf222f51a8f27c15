//! The router for other nodes, `POST /peer/<component>/<operation>`, and the client of this crate's own operations.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::middleware::from_fn_with_state;
use axum::routing::post;
use bytes::Bytes;
use moefed_consensus::MAX_PEER_BODY_BYTES;
use moefed_platform::{Lane, TransportError};
use moefed_protocol::{ApiError, ErrorCode, NodeId, NodeSpec};
use moefed_record::{decode_message, encode_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::api::HttpError;
use crate::cluster_view::ClusterView;
use crate::fencing;
use crate::node::NodeContext;
use crate::peer_filter::{PeerBody, filter_request};
use crate::replicated_ledger::convert_consensus_error;
use crate::{links, status};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum NodeRequest {
    /// Answered at once with a [`status::NodeReport`].
    Heartbeat(Arc<ClusterView>),
    /// Answered with a [`status::Probe`], after an attempt at a read barrier.
    Probe,
    /// Answered with the cluster's status, for a node that has no quorum.
    BuildStatus,
    /// Answered with the result of [`links::list_linked_nodes`].
    ListLinks,
    /// Answered with the result of [`links::ping_node`].
    PingNode(NodeId),
    Ping {
        is_consensus_lane: bool,
    },
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    /// An address can pass to another node, which must not answer for the previous one.
    recipient: NodeId,
    request: NodeRequest,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("invalid exchange: {0}")]
    Protocol(String),
}

pub(crate) fn build_router(context: NodeContext) -> Router {
    Router::new()
        .route("/peer/consensus/{*operation}", post(handle_consensus_request))
        .route("/peer/shard/{*operation}", post(handle_shard_request))
        .route("/peer/node/request", post(handle_node_request))
        .route(fencing::NOTICE_PATH, post(fencing::handle_notice))
        .layer(from_fn_with_state(context.clone(), filter_request))
        .layer(DefaultBodyLimit::max(MAX_PEER_BODY_BYTES))
        .with_state(context)
}

async fn handle_consensus_request(
    State(context): State<NodeContext>,
    Path(operation): Path<String>,
    PeerBody(body): PeerBody,
) -> Result<Bytes, HttpError> {
    Ok(context.ledger.consensus.handle_peer_request(&operation, body).await.map_err(convert_consensus_error)?)
}

async fn handle_shard_request(
    State(context): State<NodeContext>,
    Path(operation): Path<String>,
    PeerBody(body): PeerBody,
) -> Result<Bytes, HttpError> {
    Ok(context.shard.handle_peer_request(&operation, body).await?)
}

async fn handle_node_request(
    State(context): State<NodeContext>,
    PeerBody(body): PeerBody,
) -> Result<Vec<u8>, HttpError> {
    let envelope: Envelope = decode_message(&body).map_err(|error| ApiError::invalid_input(error.to_string()))?;
    if envelope.recipient != context.config.node_id {
        let message = format!("this is node {}, not node {}", context.config.node_id, envelope.recipient);
        return Err(ApiError::new(ErrorCode::NotFound, message).into());
    }
    Ok(execute_request(&context, envelope.request).await)
}

async fn execute_request(context: &NodeContext, request: NodeRequest) -> Vec<u8> {
    match request {
        NodeRequest::Heartbeat(view) => {
            context.view.record_heartbeat(view);
            context.update_shard_health();
            encode_message(&status::build_report(context))
        }
        NodeRequest::ListLinks => encode_message(&links::list_linked_nodes(context).await),
        NodeRequest::PingNode(node) => encode_message(&links::ping_node(context, node).await),
        NodeRequest::Ping { .. } => encode_message(&()),
        NodeRequest::Probe => encode_message(&status::build_probe(context).await),
        NodeRequest::BuildStatus => encode_message(&status::build_local_status(context).await),
    }
}

/// Sends `request` to `node`, which may be this node.
pub(crate) async fn call_node<R: DeserializeOwned>(
    context: &NodeContext,
    node: &NodeSpec,
    request: NodeRequest,
    timeout: Duration,
) -> Result<R, CallError> {
    let exchange = async {
        if node.id == context.config.node_id {
            return Ok(execute_boxed(context, request).await.into());
        }
        let is_consensus_lane = matches!(request, NodeRequest::Ping { is_consensus_lane: true });
        let request = http::Request::post(format!("https://{}/peer/node/request", node.peer_address))
            .extension(if is_consensus_lane { Lane::Consensus } else { Lane::Control })
            .body(encode_message(&Envelope { recipient: node.id, request }).into())
            .map_err(|error| CallError::Protocol(error.to_string()))?;
        let response = context.transport.send(request).await?;
        if !response.status().is_success() {
            return Err(CallError::Protocol(String::from_utf8_lossy(response.body()).into_owned()));
        }
        Ok::<Bytes, _>(response.into_body())
    };
    let reply = tokio::time::timeout(timeout, exchange).await.map_err(|_| CallError::Timeout(timeout))??;
    decode_message(&reply).map_err(|error| CallError::Protocol(error.to_string()))
}

/// A status request makes further calls, so the future's type would otherwise contain itself.
fn execute_boxed(context: &NodeContext, request: NodeRequest) -> futures::future::BoxFuture<'_, Vec<u8>> {
    Box::pin(execute_request(context, request))
}

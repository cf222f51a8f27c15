//! Which nodes this node exchanges messages with.
//!
//! Every peer request and response names its sender's incarnation, and both ends discard one of another incarnation. A
//! node with an empty directory has none, and joins that of the peers from which it recovers. The certificate of a node
//! that was removed, or that a restore left out, is refused.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{FromRequest, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use moefed_https_server::ConnectionInfo;
use moefed_ledger::Ledger;
use moefed_ledger::archive::format_action_key;
use moefed_platform::{Transport, TransportError};
use moefed_protocol::admin::{ActionRecord, AdminAction};
use moefed_protocol::{ApiError, ErrorCode, NodeId, Version};
use parking_lot::Mutex;

use crate::api::HttpError;
use crate::node::NodeContext;

const INCARNATION_HEADER: &str = "moefed-incarnation";
const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// As a [`Transport`], it carries this node's requests to the nodes of its incarnation.
pub(crate) struct PeerFilter {
    /// Reaches nodes of any incarnation.
    pub unfiltered_transport: Arc<dyn Transport>,
    /// Set once the ledger's directory is loaded.
    pub read_incarnation: OnceLock<Box<dyn Fn() -> Option<u64> + Send + Sync>>,
    /// The version of a restore that has replaced this node's cluster.
    pub superseding_version: OnceLock<Version>,
    /// When a restored cluster of another incarnation first contacted this node.
    pub first_notice_at: OnceLock<tokio::time::Instant>,
    removed_names: Mutex<BTreeSet<String>>,
}

/// Returns `None` for a node with an empty directory. Release 0.1.0 sends no header, and its logs have the id zero.
pub(crate) fn parse_incarnation(headers: &HeaderMap) -> Option<u64> {
    headers.get(INCARNATION_HEADER).map_or(Some(0), |value| value.to_str().ok()?.parse().ok())
}

pub(crate) fn create_superseded_error(version: Version) -> ApiError {
    ApiError::unavailable(format!(
        "the cluster was restored on other nodes as version {version}: use their addresses, and stop this node"
    ))
}

impl PeerFilter {
    pub fn new(unfiltered_transport: Arc<dyn Transport>) -> Arc<Self> {
        Arc::new(Self {
            unfiltered_transport,
            read_incarnation: OnceLock::new(),
            superseding_version: OnceLock::new(),
            first_notice_at: OnceLock::new(),
            removed_names: Mutex::default(),
        })
    }

    pub fn get_incarnation(&self) -> Option<u64> {
        self.read_incarnation.get().and_then(|read_incarnation| read_incarnation())
    }

    pub fn is_other_incarnation(&self, incarnation: Option<u64>) -> bool {
        self.get_incarnation().zip(incarnation).is_some_and(|(own_id, other_id)| own_id != other_id)
    }

    pub fn check_not_superseded(&self) -> Result<(), ApiError> {
        self.superseding_version.get().map_or(Ok(()), |version| Err(create_superseded_error(*version)))
    }

    fn check_incarnation(&self, incarnation: Option<u64>) -> Result<(), ApiError> {
        if self.is_other_incarnation(incarnation) {
            return Err(ApiError::unavailable(
                "the peer belongs to another incarnation of the cluster: one of the two nodes has a disk from before \
                 a restore, or runs release 0.1.0",
            ));
        }
        self.check_not_superseded()
    }

    fn insert_header(&self, headers: &mut HeaderMap) {
        headers.insert(INCARNATION_HEADER, self.get_incarnation().map_or(HeaderValue::from_static("none"), Into::into));
    }
}

#[async_trait::async_trait]
impl Transport for PeerFilter {
    async fn send(&self, mut request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
        if self.read_incarnation.get().is_none() {
            return Err(TransportError::Connect("this node is starting".into()));
        }
        self.check_not_superseded().map_err(|error| TransportError::Interrupted(error.message))?;
        self.insert_header(request.headers_mut());
        let response = self.unfiltered_transport.send(request).await?;
        // The refusal of this node's certificate must not reach a site as a final answer.
        if response.status() == http::StatusCode::FORBIDDEN {
            return Err(TransportError::Tls("this node has been removed from the cluster".into()));
        }
        let result = self.check_incarnation(parse_incarnation(response.headers()));
        result.map(|()| response).map_err(|error| TransportError::Interrupted(error.message))
    }
}

/// The body of a request from a node of this incarnation.
pub(crate) struct PeerBody(pub Bytes);

impl FromRequest<NodeContext> for PeerBody {
    type Rejection = HttpError;

    /// The check follows the body, because this node may join an incarnation while that arrives.
    async fn from_request(request: Request, context: &NodeContext) -> Result<Self, HttpError> {
        let incarnation = parse_incarnation(request.headers());
        let body = Bytes::from_request(request, context).await;
        context.peer_filter.check_incarnation(incarnation)?;
        Ok(Self(body.map_err(|rejection| ApiError::unavailable(rejection.body_text()))?))
    }
}

/// Refuses a revoked certificate, and adds this node's incarnation to every response.
pub(crate) async fn filter_request(State(context): State<NodeContext>, request: Request, next: Next) -> Response {
    let name = request.extensions().get::<ConnectionInfo>().and_then(|info| info.client_name.clone());
    let mut response = match name.filter(|name| is_revoked(&context, name)) {
        Some(name) => {
            let message = format!("node {name} has been removed, so its certificate is no longer accepted");
            HttpError::from(ApiError::new(ErrorCode::Forbidden, message)).into_response()
        }
        None => next.run(request).await,
    };
    context.peer_filter.insert_header(response.headers_mut());
    response
}

fn is_revoked(context: &NodeContext, name: &str) -> bool {
    let has_left = |ledger: &Ledger| {
        let is_former = ledger.get_former_nodes().iter().any(|node| node.name == name);
        (is_former || context.peer_filter.removed_names.lock().contains(name))
            && ledger.iterate_nodes().all(|node| node.spec.name != name)
    };
    // A node that has left the ledger remains a voter until the membership change, which may need its vote.
    let is_in_ledger = |voter: &u32| context.ledger.read(|ledger| ledger.get_node(NodeId(*voter)).is_some());
    context.ledger.read(has_left) && context.ledger.consensus.get_status().voters.iter().all(is_in_ledger)
}

/// Collects the names of removed nodes from the archived actions. The ledger's state has only their ids.
pub(crate) async fn track_removed_nodes(context: NodeContext) {
    let mut action_index = 0;
    loop {
        if context.ledger.read(|ledger| ledger.has_node_removals() && action_index < ledger.get_action_count())
            && let Ok(Some(record)) =
                context.ledger.read_archive::<ActionRecord>(&format_action_key(action_index)).await
        {
            if let AdminAction::RemoveNode { name } = record.action {
                context.peer_filter.removed_names.lock().insert(name);
            }
            action_index += 1;
        } else {
            tokio::time::sleep(REMOVAL_POLL_INTERVAL).await;
        }
    }
}

//! The typed call between nodes: `POST /peer/<path>`, with a timeout and an [`ApiError`] as the refusal.
//!
//! A component declares each [`Method`] as a constant, and registers its handler with the node's [`Rpc`]. A request
//! names its recipient, and any other node refuses it, because an address can pass to another node. Each named study has
//! its own handlers, under `/peer/studies/<index>/`.

mod method;
mod round_trips;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use moefed_platform::{Lane, MaxConnectionCount, Transport, TransportError};
use moefed_protocol::{ApiError, ErrorCode, NodeId, NodeSpec, StudyIndex, quote_excerpt};
use parking_lot::RwLock;

use crate::method::Envelope;
pub use crate::method::{Method, Payload};
pub use crate::round_trips::RoundTrips;

const STUDY_PREFIX: &str = "/peer/studies/";
const RECIPIENT_HEADER: &str = "moefed-recipient";
/// With Linux's default send buffer a connection carries about 3 MB in a round trip, which is 750 MB/s at this one.
const ROUND_TRIP_PER_CONNECTION: Duration = Duration::from_millis(4);
const MAX_BULK_CONNECTION_COUNT: usize = 32;

/// Returns the limit for payloads to a peer. The transport opens a further connection only while all others are in use.
fn compute_bulk_connection_count(round_trip: Duration) -> MaxConnectionCount {
    let count = round_trip.div_duration_f64(ROUND_TRIP_PER_CONNECTION).ceil() as usize;
    MaxConnectionCount(count.clamp(1, MAX_BULK_CONNECTION_COUNT))
}

#[derive(Clone, Copy)]
pub struct Recipient<'a> {
    pub address: &'a str,
    /// `None` only if any node may answer, because the caller identifies or verifies the response.
    pub node_id: Option<NodeId>,
}

impl<'a> From<&'a NodeSpec> for Recipient<'a> {
    fn from(node: &'a NodeSpec) -> Self {
        Self { address: &node.peer_address, node_id: Some(node.id) }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Refused(#[from] ApiError),
}

pub type ResponseFuture = BoxFuture<'static, Result<Bytes, ApiError>>;
type Handler = Box<dyn Fn(&Rpc, Payload) -> Result<ResponseFuture, ApiError> + Send + Sync>;

/// Sends one node's calls, and serves those of the others.
pub struct Rpc {
    pub node_id: NodeId,
    pub round_trips: Arc<RoundTrips>,
    study: StudyIndex,
    cluster_id: String,
    address: String,
    transport: Arc<dyn Transport>,
    handlers: RwLock<Vec<(&'static str, Handler)>>,
    studies: RwLock<BTreeMap<StudyIndex, Weak<Rpc>>>,
}

impl Rpc {
    pub fn new(cluster_id: &str, node_id: NodeId, address: &str, transport: Arc<dyn Transport>) -> Arc<Self> {
        let (cluster_id, address) = (cluster_id.into(), address.into());
        Arc::new(Self {
            node_id,
            round_trips: Arc::default(),
            study: StudyIndex::DEFAULT,
            cluster_id,
            address,
            transport,
            handlers: RwLock::default(),
            studies: RwLock::default(),
        })
    }

    /// Returns the means to call, and to register, the handlers of `study`.
    pub fn create_study_rpc(&self, study: StudyIndex) -> Arc<Self> {
        Arc::new(Self {
            node_id: self.node_id,
            round_trips: self.round_trips.clone(),
            study,
            cluster_id: self.cluster_id.clone(),
            address: self.address.clone(),
            transport: self.transport.clone(),
            handlers: RwLock::default(),
            studies: RwLock::default(),
        })
    }

    /// Passes the requests for the study of `rpc` to it, until it is dropped. All its handlers must be registered, because
    /// callers take `not_found` as an answer.
    pub fn serve_study(&self, rpc: &Arc<Self>) {
        let mut studies = self.studies.write();
        studies.retain(|_, rpc| rpc.strong_count() > 0);
        studies.insert(rpc.study, Arc::downgrade(rpc));
    }

    /// A call to this node bypasses the network. After an error the recipient may have executed the request.
    pub async fn call_node<'a, Request, Response>(
        &self,
        recipient: impl Into<Recipient<'a>>,
        method: &Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let Recipient { address, node_id } = recipient.into();
        let (cluster_id, sender_address) = (Some(self.cluster_id.clone()), self.address.clone());
        let envelope = Envelope { cluster_id, sender_address, recipient_id: node_id, recipient: node_id, request };
        let Payload { path_suffix, body } = (method.encode_request)(envelope);
        let path = match self.study {
            StudyIndex::DEFAULT => format!("/peer/{}{path_suffix}", method.path),
            study => format!("{STUDY_PREFIX}{study}/{}{path_suffix}", method.path),
        };
        let response = if node_id.map_or(address == self.address, |node_id| node_id == self.node_id) {
            self.dispatch_request(&path, body)?.err_into().left_future()
        } else {
            let builder = http::Request::post(format!("https://{address}{path}")).extension(method.lane);
            let mut request = builder.body(body).map_err(|error| TransportError::Dns(format!("{address}: {error}")))?;
            node_id.map(|node_id| request.headers_mut().insert(RECIPIENT_HEADER, node_id.0.into()));
            if let (Lane::Bulk, Some(node_id)) = (method.lane, node_id) {
                request
                    .extensions_mut()
                    .insert(compute_bulk_connection_count(self.round_trips.get_round_trip(node_id)));
            }
            self.transport.send(request).map(|response| parse_response(response?)).right_future()
        };
        let body = tokio::time::timeout(timeout, response).await.map_err(|_| CallError::Timeout(timeout))??;
        Ok((method.decode_response)(body)?)
    }

    /// Serves `method` until `component` is dropped. The third argument of `handle` is the address in the envelope.
    ///
    /// Methods may share a path if no request of one decodes as that of another.
    pub fn register_handler<C: Send + Sync + 'static, Request: 'static, Response: 'static, F>(
        &self,
        method: Method<Request, Response>,
        component: &Arc<C>,
        handle: impl Fn(Arc<C>, Request, String) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Response, ApiError>> + Send + 'static,
    {
        // The component owns this value.
        let component = Arc::downgrade(component);
        let handler: Handler = Box::new(move |rpc, payload| {
            let envelope = (method.decode_request)(payload)?;
            rpc.check_recipient(envelope.cluster_id.as_deref(), envelope.recipient_id.or(envelope.recipient))?;
            let component = component.upgrade().ok_or_else(|| ApiError::unavailable("the node is shutting down"))?;
            Ok(handle(component, envelope.request, envelope.sender_address).map_ok(method.encode_response).boxed())
        });
        self.handlers.write().push((method.path, handler));
    }

    pub async fn serve_request(&self, request: http::Request<Bytes>) -> http::Response<Bytes> {
        let recipient = request.headers().get(RECIPIENT_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        let dispatch = move |()| self.dispatch_request(request.uri().path(), request.body().clone());
        let response = self.check_recipient(None, recipient).and_then(dispatch);
        build_response(async { response?.await }.await)
    }

    /// Decodes a request for this node, and returns its handler's future.
    pub fn dispatch_request(&self, path: &str, body: Bytes) -> Result<ResponseFuture, ApiError> {
        let Some((study, path)) = path.strip_prefix(STUDY_PREFIX).and_then(|suffix| suffix.split_once('/')) else {
            return self.call_handler(path.strip_prefix("/peer/").unwrap_or_default(), body);
        };
        match study.parse().ok() {
            Some(study) if study == self.study => self.call_handler(path, body),
            study => {
                let rpc = study.and_then(|study| self.studies.read().get(&study)?.upgrade());
                rpc.ok_or_else(|| ApiError::unavailable("the node does not run this study"))?.call_handler(path, body)
            }
        }
    }

    fn call_handler(&self, path: &str, body: Bytes) -> Result<ResponseFuture, ApiError> {
        let handlers = self.handlers.read();
        let results = handlers.iter().filter_map(|(method_path, handler)| {
            let path_suffix = path.strip_prefix(method_path)?;
            let is_match = path_suffix.is_empty() || method_path.ends_with('/');
            is_match.then(|| handler(self, Payload { path_suffix: path_suffix.into(), body: body.clone() }))
        });
        let describe_path = || format!("unknown peer method {}", quote_excerpt(path));
        results.reduce(Result::or).ok_or_else(|| ApiError::new(ErrorCode::NotFound, describe_path()))?
    }

    fn check_recipient(&self, cluster_id: Option<&str>, node_id: Option<NodeId>) -> Result<(), ApiError> {
        let (cluster_id, node_id) = (cluster_id.unwrap_or(&self.cluster_id), node_id.unwrap_or(self.node_id));
        if (cluster_id, node_id) == (&self.cluster_id, self.node_id) {
            return Ok(());
        }
        Err(ApiError::unavailable(format!(
            "the request is for node {node_id} of cluster {cluster_id}, but this is node {} of cluster {}",
            self.node_id, self.cluster_id
        )))
    }
}

pub fn build_response(result: Result<Bytes, ApiError>) -> http::Response<Bytes> {
    let status = result.as_ref().map_or_else(|error| error.code.get_http_status(), |_| 200);
    let body = result.unwrap_or_else(|error| serde_json::to_vec(&error).expect("an error has a JSON form").into());
    http::Response::builder().status(status).body(body).expect("every error code has a valid status")
}

fn parse_response(response: http::Response<Bytes>) -> Result<Bytes, CallError> {
    if response.status().is_success() {
        return Ok(response.into_body());
    }
    // A node of release 0.1.0 refuses an unknown method without a body.
    let code = if response.status() == 404 { ErrorCode::NotFound } else { ErrorCode::Unavailable };
    let describe_status = |_| ApiError::new(code, format!("a peer answered with HTTP {}", response.status()));
    Err(serde_json::from_slice(response.body()).unwrap_or_else(describe_status).into())
}

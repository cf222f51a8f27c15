//! Which nodes this node exchanges messages with.
//!
//! Every peer request and response names its sender's incarnation, and both ends discard one of another incarnation. A
//! node with an empty directory has none, and joins that of the peers from which it recovers, unless it has
//! left that one after a restore.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use moefed_platform::{Transport, TransportError};
use moefed_protocol::{ApiError, NodeSpec, Version};
use parking_lot::Mutex;

const INCARNATION_HEADER: &str = "moefed-incarnation";
/// The file of [`PeerFilter::rejected_incarnations`]. It stays in the data directory when the ledger moves aside.
pub(crate) const REJECTED_INCARNATIONS_PATH: &str = "rejected-incarnations";

/// As a [`Transport`], it carries this node's requests to the nodes of its incarnation.
pub(crate) struct PeerFilter {
    /// Reaches nodes of any incarnation.
    pub unfiltered_transport: Arc<dyn Transport>,
    /// Set once the ledger's directory is loaded.
    pub read_incarnation: OnceLock<Box<dyn Fn() -> Option<u64> + Send + Sync>>,
    /// The version of a restore that has replaced this node's cluster.
    pub superseding_version: OnceLock<Version>,
    /// The incarnations that this node has left after a restore. Their majority may still run and contact it.
    pub rejected_incarnations: BTreeSet<u64>,
    /// The restore after which this node last left an incarnation. It serves from no older one that it joins.
    pub min_restored_version: OnceLock<Version>,
    /// When a restored cluster of another incarnation first contacted this node.
    pub first_notice_at: OnceLock<tokio::time::Instant>,
    pub removed_names: Mutex<BTreeSet<String>>,
    /// The nodes of the `add-node` actions, once any node is being removed.
    pub added_nodes: Mutex<Vec<NodeSpec>>,
    /// Set once this ledger has been found consistent with the nodes of the configuration.
    pub configuration_check: OnceLock<()>,
    /// Set once a ledger without an incarnation id has been found to have the leader's versions.
    pub version_check: tokio::sync::OnceCell<()>,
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
    pub fn new(unfiltered_transport: Arc<dyn Transport>, rejected_incarnations: BTreeSet<u64>) -> Arc<Self> {
        Arc::new(Self {
            unfiltered_transport,
            read_incarnation: OnceLock::new(),
            superseding_version: OnceLock::new(),
            rejected_incarnations,
            min_restored_version: OnceLock::new(),
            first_notice_at: OnceLock::new(),
            removed_names: Mutex::default(),
            added_nodes: Mutex::default(),
            configuration_check: OnceLock::new(),
            version_check: Default::default(),
        })
    }

    /// Returns a filter for the requests that precede the loading of the ledger. It acts as for an empty directory.
    pub fn create_startup_filter(&self) -> Arc<Self> {
        let filter = Self::new(self.unfiltered_transport.clone(), self.rejected_incarnations.clone());
        filter.read_incarnation.get_or_init(|| Box::new(|| None));
        self.superseding_version.get().into_iter().for_each(|version| _ = filter.superseding_version.set(*version));
        filter
    }

    pub fn get_incarnation(&self) -> Option<u64> {
        self.read_incarnation.get().and_then(|read_incarnation| read_incarnation())
    }

    pub fn get_min_restored_version(&self) -> Option<Version> {
        self.min_restored_version.get().copied()
    }

    pub fn is_other_incarnation(&self, incarnation: Option<u64>) -> bool {
        self.get_incarnation().zip(incarnation).is_some_and(|(own_id, other_id)| own_id != other_id)
    }

    pub fn check_not_superseded(&self) -> Result<(), ApiError> {
        self.superseding_version.get().map_or(Ok(()), |version| Err(create_superseded_error(*version)))
    }

    pub fn check_incarnation(&self, incarnation: Option<u64>) -> Result<(), ApiError> {
        if self.is_other_incarnation(incarnation) {
            return Err(ApiError::unavailable(
                "the peer belongs to another incarnation of the cluster: one of the two nodes has a disk from before \
                 a restore, or runs release 0.1.0",
            ));
        }
        let is_rejected = |id| self.rejected_incarnations.contains(&id);
        if incarnation.is_some_and(is_rejected) && self.get_incarnation().is_none() {
            return Err(ApiError::unavailable(format!(
                "a restore has replaced the incarnation of one of the two nodes, according to the file \
                 {REJECTED_INCARNATIONS_PATH} in the other's data directory"
            )));
        }
        self.check_not_superseded()
    }

    pub fn insert_header(&self, headers: &mut HeaderMap) {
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

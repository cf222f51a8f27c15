//! The network interface: one HTTP request and its response, both buffered.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;

/// Request extension that selects a connection, so that small messages never queue behind payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    #[default]
    Control,
    Bulk,
    Consensus,
    /// Large commands on their way to the ledger's leader.
    Proposal,
}

/// Request extension that spreads the concurrent requests of one address and [`Lane`] over up to this many connections.
#[derive(Clone, Copy, Debug)]
pub struct MaxConnectionCount(pub usize);

/// Request extension through which the transport reports the body bytes that it has transferred so far.
#[derive(Clone, Debug, Default)]
pub struct TransferProgress {
    pub sent_bytes: Arc<AtomicU64>,
    pub received_bytes: Arc<AtomicU64>,
}

/// The stage at which a request failed. After `Interrupted` the server may have executed the request.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("DNS lookup failed: {0}")]
    Dns(String),
    #[error("proxy failed: {0}")]
    Proxy(String),
    #[error("TCP connection failed: {0}")]
    Connect(String),
    #[error("TLS handshake failed: {0}")]
    Tls(String),
    #[error("connection interrupted: {0}")]
    Interrupted(String),
}

#[async_trait::async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request`, whose URI is `https://host:port/path`. The caller sets the timeout by dropping the future.
    async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError>;
}

//! The network interface: one HTTP request and its response, both buffered.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Request extension that selects a connection, so that small messages never queue behind payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Default)]
pub struct TransferProgress {
    pub sent_bytes: Arc<AtomicU64>,
    pub received_bytes: Arc<AtomicU64>,
    stall_handler: Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>,
}

impl TransferProgress {
    /// Tells the transport that the caller has waited too long. If the request's connection has received nothing
    /// meanwhile, or for a second, it gets no further request until it does. Those in flight continue.
    pub fn report_stall(&self) {
        self.stall_handler.get().inspect(|handle_stall| handle_stall());
    }

    /// For the transport, once a shared connection carries the request. Later calls have no effect.
    pub fn set_stall_handler(&self, handle_stall: impl Fn() + Send + Sync + 'static) {
        self.stall_handler.get_or_init(|| Box::new(handle_stall));
    }
}

/// The stage at which a request failed. After `Interrupted` the server may have executed the request.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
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

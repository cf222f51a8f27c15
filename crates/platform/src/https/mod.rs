//! HTTPS on real sockets: the client transport, link shaping, and the layers that `moefed-https-server` shares.
//!
//! The layers of a connection, from the kernel up: [`socket`], optionally `link`, TLS, then HTTP/2 or HTTP/1.1.
//! journal/https-transport.md has the measurements behind the buffer and window sizes.

mod client;
mod connector;
mod link;
mod liveness;
mod proxy;
mod request_body;
pub mod socket;
pub mod tls;

use std::path::PathBuf;

pub use client::HttpsTransport;
pub use connector::HttpsOptions;
pub use link::{Link, LinkShape};
pub use proxy::{build_no_proxy_variable, exempt_loopback_from_proxy};

/// Flow-control window of an HTTP/2 stream: the largest chunk is sent without waiting for a window update.
pub const STREAM_WINDOW_BYTES: u32 = 5 << 20;

/// Largest HTTP/2 frame on connections whose number is small. The receiver buffers a whole frame per connection.
pub const LARGE_FRAME_BYTES: u32 = 256 << 10;

/// Disables HPACK's dynamic tables. The log index changes with every message, so they fill with values that never recur,
/// and take about 15 KB on each of a node's connections.
pub const HEADER_TABLE_BYTES: u32 = 0;

#[derive(Debug, thiserror::Error)]
pub enum HttpsSetupError {
    #[error("cannot load {path}: {cause}")]
    InvalidFile { path: PathBuf, cause: String },
    #[error("no ca_file is configured and the operating system has no root certificates")]
    NoRootCertificates,
    #[error("cannot configure the listening socket: {0}")]
    Listener(std::io::Error),
}

/// Formats `error` with all its causes, because hyper's own messages omit them.
pub fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    let messages: Vec<String> =
        std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string).collect();
    messages.join(": ")
}

//! Opens one client connection, stage by stage: DNS, TCP or proxy tunnel, TLS, HTTP. An error names its stage.

use std::future::Future;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use http::Uri;
use hyper::client::conn::{http1, http2};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Intercept;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::ServerName;
use rustls::{CertificateError, ClientConfig};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tower_service::Service;

use super::liveness::{LastPingTimeout, Liveness, MonitoredStream};
use super::proxy::ProxyEnvironment;
use super::request_body::{PROGRESS_FRAME_BYTES, RequestBody};
use super::socket::ByteStream;
use super::tls::{ALPN_HTTP2, ReloadingConfig, SEND_BUFFER_BYTES, load_client_config};
use super::{
    HEADER_TABLE_BYTES, HttpsSetupError, LARGE_FRAME_BYTES, Link, LinkShape, STREAM_WINDOW_BYTES, describe_error,
};
use crate::{Lane, TransportError};

/// Responses are read as they arrive, so a large window costs no memory.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// The initial window of HTTP/2.
const MIN_CONNECTION_WINDOW_BYTES: u32 = 65_535;
/// Delay before the next address of a host is tried in parallel (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// Timeout of each connection stage. A connection that is silent for this long gets a ping, and is closed if the ping
/// is unanswered for as long again. A site's link may have seconds of queueing; a node's does not, and a short timeout
/// replaces its connections soon after a partition heals, while TCP would still be backing off.
const SITE_TIMEOUT: Duration = Duration::from_secs(15);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// The ping timeout of a site's bulk connection through a proxy or a throttle. Their buffers can take a whole chunk,
/// behind which the ping waits: three chunks of 2 MiB take 200 s at 0.25 Mbit/s.
const BUFFERED_PING_TIMEOUT: Duration = Duration::from_secs(240);

#[derive(Clone, Debug)]
pub struct HttpsOptions {
    /// PEM file of the trusted authorities; `None` selects the operating system's.
    pub ca_file: Option<PathBuf>,
    /// PEM certificate file and key file that a node presents to its peers.
    pub client_identity: Option<(PathBuf, PathBuf)>,
    /// Whether to tunnel through the proxy that `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` select.
    pub use_proxy_environment: bool,
    pub link: Option<Arc<Link>>,
    /// A longer response body fails the request.
    pub max_response_bytes: usize,
    /// Runs the connections of every lane but `Bulk`, whichever runtime opens them.
    pub control_runtime: Option<tokio::runtime::Handle>,
}

impl Default for HttpsOptions {
    fn default() -> Self {
        Self {
            ca_file: None,
            client_identity: None,
            use_proxy_environment: false,
            link: None,
            max_response_bytes: 256 << 20,
            control_runtime: None,
        }
    }
}

pub(super) enum RequestSender {
    Http2(http2::SendRequest<RequestBody>, Liveness),
    Http1(http1::SendRequest<RequestBody>),
}

pub(super) struct Connector {
    tls: ReloadingConfig<ClientConfig>,
    proxies: Option<ProxyEnvironment>,
    link: Arc<Link>,
    timeout: Duration,
    last_ping_timeout: LastPingTimeout,
}

impl Connector {
    pub fn new(options: &HttpsOptions) -> Result<Self, HttpsSetupError> {
        Ok(Self {
            tls: load_client_config(options.ca_file.clone(), options.client_identity.clone())?,
            proxies: options.use_proxy_environment.then(ProxyEnvironment::read_variables).flatten(),
            link: options.link.clone().unwrap_or_else(|| Link::new(LinkShape::default())),
            timeout: if options.client_identity.is_some() { NODE_TIMEOUT } else { SITE_TIMEOUT },
            last_ping_timeout: Arc::default(),
        })
    }

    pub fn select_proxy(&self, uri: &Uri) -> Result<Option<Intercept>, String> {
        self.proxies.as_ref().map_or(Ok(None), |proxies| proxies.select_proxy(uri))
    }

    pub async fn open_connection(&self, uri: &Uri, lane: Lane) -> Result<RequestSender, TransportError> {
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = uri.port_u16().unwrap_or(443);
        let address = format!("{host}:{port}");
        let server_name = ServerName::try_from(host.to_owned())
            .map_err(|error| TransportError::Dns(format!("{address}: {error}")))?;
        let proxy = self.select_proxy(uri).map_err(TransportError::Proxy)?;
        let is_buffered = lane == Lane::Bulk && (proxy.is_some() || self.link.shape.uplink_mbps.is_some());
        let stream = match proxy {
            Some(proxy) => {
                let proxy_address = proxy.uri().to_string();
                self.run_stage(TransportError::Proxy, &proxy_address, open_tunnel(proxy, uri.clone())).await?
            }
            None => {
                let lookup = tokio::net::lookup_host((host, port));
                let addresses = self.run_stage(TransportError::Dns, &address, lookup).await?.collect();
                self.run_stage(TransportError::Connect, &address, connect_to_any(addresses)).await?
            }
        };
        let stream = self.run_stage(TransportError::Connect, &address, self.link.attach_stream(stream)).await?;
        self.run_stage(TransportError::Tls, &address, self.run_handshakes(server_name, stream, is_buffered)).await
    }

    async fn run_stage<T>(
        &self,
        build_error: fn(String) -> TransportError,
        address: &str,
        stage: impl Future<Output = io::Result<T>>,
    ) -> Result<T, TransportError> {
        match tokio::time::timeout(self.timeout, stage).await {
            Ok(result) => result.map_err(|error| build_error(format!("{address}: {}", describe_stage_error(&error)))),
            Err(_) => Err(build_error(format!("{address}: no response within {:?}", self.timeout))),
        }
    }

    async fn run_handshakes(
        &self,
        name: ServerName<'static>,
        stream: Box<dyn ByteStream>,
        is_buffered: bool,
    ) -> io::Result<RequestSender> {
        let mut stream = TlsConnector::from(self.tls.get_config()).connect(name, stream).await?;
        let session = stream.get_mut().1;
        session.set_buffer_limit(Some(SEND_BUFFER_BYTES));
        if session.alpn_protocol() != Some(ALPN_HTTP2) {
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
            tokio::spawn(connection);
            return Ok(RequestSender::Http1(sender));
        }
        let liveness = Liveness::new(self.timeout);
        let stream = MonitoredStream::new(stream, liveness.clone(), self.last_ping_timeout.clone(), is_buffered);
        // With more than a second of a throttled downlink's bytes, the TCP window would stay closed for so long that the
        // node drops the connection.
        let rate_bytes = self.link.shape.downlink_mbps.map_or(u32::MAX, |mbps| (mbps * 125e3) as u32);
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(rate_bytes.clamp(MIN_CONNECTION_WINDOW_BYTES, CONNECTION_WINDOW_BYTES))
            .header_table_size(HEADER_TABLE_BYTES)
            .max_frame_size(LARGE_FRAME_BYTES)
            .max_send_buf_size(PROGRESS_FRAME_BYTES)
            .keep_alive_interval(self.timeout)
            .keep_alive_timeout(if is_buffered { BUFFERED_PING_TIMEOUT } else { self.timeout })
            .keep_alive_while_idle(true)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(RequestSender::Http2(sender, liveness))
    }
}

async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::Error::other("the host has no address"));
    }
    let attempts = (0..).zip(addresses).map(|(index, address)| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(NEXT_ADDRESS_DELAY * index).await;
            }
            TcpStream::connect(address).await
        })
    });
    Ok(select_ok(attempts).await?.0)
}

async fn open_tunnel(proxy: Intercept, destination: Uri) -> io::Result<TcpStream> {
    let mut tunnel = Tunnel::new(proxy.uri().clone(), HttpConnector::new());
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    let stream = tunnel.call(destination.clone()).await.map_err(|error| {
        let address = destination.authority().map_or("", |address| address.as_str());
        io::Error::other(format!("{}; the proxy must allow CONNECT to {address}", describe_error(&error)))
    })?;
    Ok(stream.into_inner())
}

fn describe_stage_error(error: &io::Error) -> String {
    let remedy = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(cause)) => match cause {
            CertificateError::ExpiredContext { .. } => "the server's certificate has expired and must be renewed: ",
            CertificateError::NotValidYetContext { .. } => "the certificate is not valid yet; check the clock: ",
            CertificateError::UnknownIssuer | CertificateError::BadSignature => {
                "the server's certificate is not signed by a trusted authority; check ca_file: "
            }
            _ => "",
        },
        _ => "",
    };
    format!("{remedy}{}", describe_error(error))
}

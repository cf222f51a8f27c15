//! [`Transport`] over HTTPS.
//!
//! There is one HTTP/2 connection per address and [`Lane`], or up to [`MaxConnectionCount`]. Each is replaced when it
//! closes or stops answering pings. A server or proxy that offers only HTTP/1.1 gets one per concurrent request.
//! A client keeps only one idle control connection, and one bulk connection for each address: a node has those of all sites.
//! HTTP/1.1 has no ping, and a firewall may discard an idle connection silently, so only a recently used one is reused.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use http::header::{HOST, HeaderValue};
use http::uri::Authority;
use http::{Request, Response, Uri};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::client::conn::{http1, http2};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::connector::{Connector, HttpsOptions, RequestSender};
use super::liveness::Liveness;
use super::request_body::RequestBody;
use super::{HttpsSetupError, describe_error};
use crate::{Lane, MaxConnectionCount, TransferProgress, Transport, TransportError};

const MAX_IDLE_HTTP1_CONNECTION_COUNT: usize = 16;
/// Longer than the pauses within a set of transfers and between polls, and shorter than any firewall's idle timeout.
const MAX_HTTP1_IDLE_DURATION: Duration = Duration::from_secs(3);
/// Longer than the intervals between the probes of one node.
const MAX_SURPLUS_IDLE_DURATION: Duration = Duration::from_secs(10);

/// Each with the time of its last response.
type IdleConnections = Mutex<Vec<(http1::SendRequest<RequestBody>, Instant)>>;

#[derive(Clone)]
enum Session {
    Http2(http2::SendRequest<RequestBody>, Liveness),
    Http1(Arc<IdleConnections>),
}

/// Concurrent requests share one attempt to connect.
type SessionAttempt = Shared<BoxFuture<'static, Result<Session, TransportError>>>;

#[derive(Default)]
struct PoolEntry {
    attempt: Option<SessionAttempt>,
    /// Every request in flight holds a clone.
    requests: Arc<()>,
    /// When it was last found with a request in flight.
    used_at: Option<Instant>,
}

type Sessions = HashMap<(Authority, Lane), Vec<PoolEntry>>;

/// Keeps the first bulk connection of each address, and the control connection that was used last.
fn close_surplus_connections(sessions: &mut Sessions, now: Instant) {
    let control_pools = sessions.iter().filter(|((_, lane), _)| *lane == Lane::Control);
    let last_control_use = control_pools.flat_map(|(_, pool)| pool).filter_map(|entry| entry.used_at).max();
    for ((_, lane), pool) in sessions {
        for entry in pool.iter_mut().skip(usize::from(*lane == Lane::Bulk)) {
            if Arc::strong_count(&entry.requests) > 1 {
                entry.used_at = Some(now);
            } else if entry.used_at.is_some_and(|time| now - time >= MAX_SURPLUS_IDLE_DURATION)
                && (*lane, entry.used_at) != (Lane::Control, last_control_use)
            {
                *entry = PoolEntry::default();
            }
        }
    }
}

pub struct HttpsTransport {
    connector: Arc<Connector>,
    sessions: Mutex<Sessions>,
    is_node: bool,
    max_response_bytes: usize,
    control_runtime: Option<Handle>,
}

impl HttpsTransport {
    pub fn new(options: HttpsOptions) -> Result<Self, HttpsSetupError> {
        let connector = Arc::new(Connector::new(&options)?);
        let HttpsOptions { max_response_bytes, control_runtime, .. } = options;
        let is_node = options.client_identity.is_some();
        Ok(Self { connector, sessions: Mutex::default(), is_node, max_response_bytes, control_runtime })
    }

    /// Fails if the environment selects an invalid proxy for `address`.
    pub fn check_proxy(&self, address: &str) -> Result<(), String> {
        format!("https://{address}").parse().map_or(Ok(()), |uri| self.connector.select_proxy(&uri).map(drop))
    }

    /// Returns the session with the fewest requests in flight, and a guard that counts as one of them.
    fn select_session(&self, request: &Request<Bytes>, authority: &Authority) -> (SessionAttempt, Arc<()>) {
        let lane = request.extensions().get().copied().unwrap_or_default();
        let max_count = request.extensions().get().map_or(1, |MaxConnectionCount(count)| *count).max(1);
        let (mut sessions, now) = (self.sessions.lock(), Instant::now());
        if lane == Lane::Control && !self.is_node {
            close_surplus_connections(&mut sessions, now);
        }
        let pool = sessions.entry((authority.clone(), lane)).or_default();
        pool.resize_with(pool.len().max(max_count), PoolEntry::default);
        let entry = pool[..max_count].iter_mut().min_by_key(|entry| Arc::strong_count(&entry.requests));
        let entry = entry.expect("max_count is positive");
        entry.used_at = Some(now);
        (self.get_session(request.uri(), lane, entry), entry.requests.clone())
    }

    fn get_session(&self, uri: &Uri, lane: Lane, entry: &mut PoolEntry) -> SessionAttempt {
        // Requests in flight can explain a silence, and a second connection would take half of their rate.
        let has_requests = Arc::strong_count(&entry.requests) > 1;
        let is_usable = |attempt: &&SessionAttempt| match attempt.peek() {
            None | Some(Ok(Session::Http1(_))) => true,
            Some(Ok(Session::Http2(sender, liveness))) => {
                !sender.is_closed() && !liveness.is_stalled() && (has_requests || !liveness.is_silent())
            }
            Some(Err(_)) => false,
        };
        if let Some(attempt) = entry.attempt.as_ref().filter(is_usable) {
            return attempt.clone();
        }
        let (connector, uri) = (self.connector.clone(), uri.clone());
        let runtime = self.control_runtime.clone().filter(|_| lane != Lane::Bulk).unwrap_or_else(Handle::current);
        // The attempt outlives its callers: one whose timeout is shorter than a handshake still connects on a retry.
        let task = runtime.spawn(async move {
            Ok(match connector.open_connection(&uri, lane).await? {
                RequestSender::Http2(sender, liveness) => Session::Http2(sender, liveness),
                RequestSender::Http1(sender) => Session::Http1(Arc::new(Mutex::new(vec![(sender, Instant::now())]))),
            })
        });
        let attempt = task.map(|result| result.unwrap_or_else(|error| Err(TransportError::Connect(error.to_string()))));
        let attempt = attempt.boxed().shared();
        // `is_usable` sees a result only once the attempt has been polled.
        tokio::spawn(attempt.clone().map(drop));
        entry.attempt = Some(attempt.clone());
        attempt
    }

    async fn take_http1_connection(&self, idle: &IdleConnections, uri: &Uri) -> Result<RequestSender, TransportError> {
        idle.lock().retain(|(_, used_at)| used_at.elapsed() < MAX_HTTP1_IDLE_DURATION);
        loop {
            let Some((mut sender, _)) = idle.lock().pop() else {
                return self.connector.open_connection(uri, Lane::default()).await;
            };
            if sender.ready().await.is_ok() {
                return Ok(RequestSender::Http1(sender));
            }
        }
    }

    async fn read_response(
        &self,
        response: hyper::Result<Response<Incoming>>,
        authority: &Authority,
        progress: Option<TransferProgress>,
    ) -> Result<Response<Bytes>, TransportError> {
        let build_error = |cause: String| TransportError::Interrupted(format!("{authority}: {cause}"));
        let check_length = |byte_count: usize| match self.max_response_bytes {
            limit if byte_count > limit => Err(build_error(format!("response exceeds the limit of {limit} bytes"))),
            _ => Ok(byte_count),
        };
        let (head, mut body) = response.map_err(|error| build_error(describe_error(&error)))?.into_parts();
        let mut contents = Vec::with_capacity(check_length(body.size_hint().lower() as usize)?);
        while let Some(frame) = body.frame().await {
            let Ok(data) = frame.map_err(|error| build_error(describe_error(&error)))?.into_data() else { continue };
            check_length(contents.len() + data.len())?;
            contents.extend_from_slice(&data);
            if let Some(progress) = &progress {
                progress.received_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
            }
        }
        Ok(Response::from_parts(head, contents.into()))
    }
}

#[async_trait::async_trait]
impl Transport for HttpsTransport {
    async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        let uri = request.uri().clone();
        let Some(authority) = uri.authority().filter(|_| uri.scheme_str() == Some("https")) else {
            return Err(TransportError::Connect(format!("{uri} does not have the form https://host:port/path")));
        };
        let (session, _request_guard) = self.select_session(&request, authority);
        let progress: Option<TransferProgress> = request.extensions().get().cloned();
        let mut request = request.map(|unsent| RequestBody { unsent, progress: progress.clone() });
        let (connection, idle) = match session.await? {
            Session::Http2(sender, liveness) => (RequestSender::Http2(sender, liveness), None),
            // Boxed, because the handshake's state would add 10 KB to the future of every request.
            Session::Http1(idle) => (Box::pin(self.take_http1_connection(&idle, &uri)).await?, Some(idle)),
        };
        match connection {
            RequestSender::Http2(mut sender, liveness) => {
                if let Some(progress) = &progress {
                    let sent_at = Instant::now();
                    progress.set_stall_handler(move || liveness.mark_stalled(sent_at));
                }
                self.read_response(sender.send_request(request).await, authority, progress).await
            }
            RequestSender::Http1(mut sender) => {
                // HTTP/1.1 carries the authority in a header instead of the request target.
                let host = HeaderValue::from_str(authority.as_str()).expect("an authority is a valid header value");
                request.headers_mut().insert(HOST, host);
                *request.uri_mut() = uri.path_and_query().cloned().map(Uri::from).unwrap_or_default();
                let response = self.read_response(sender.send_request(request).await, authority, progress).await?;
                if let Some(idle) = idle.filter(|idle| idle.lock().len() < MAX_IDLE_HTTP1_CONNECTION_COUNT) {
                    idle.lock().push((sender, Instant::now()));
                }
                Ok(response)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_idle_surplus_connections_are_closed() {
        let started_at = Instant::now();
        let create_entry =
            |seconds| PoolEntry { used_at: Some(started_at + Duration::from_secs(seconds)), ..PoolEntry::default() };
        let pools = [
            ("probed:1", Lane::Control, vec![create_entry(0)]),
            ("polled:1", Lane::Control, vec![create_entry(1)]),
            ("probed:1", Lane::Bulk, [0, 0, 0, 55].map(create_entry).into()),
        ];
        let keys = pools.each_ref().map(|(address, lane, _)| (Authority::from_static(address), *lane));
        let mut sessions = Sessions::from_iter(keys.clone().into_iter().zip(pools.map(|(.., pool)| pool)));
        let _request = sessions[&keys[2]][2].requests.clone();
        close_surplus_connections(&mut sessions, started_at + Duration::from_secs(60));
        let are_kept = keys.map(|key| Vec::from_iter(sessions[&key].iter().map(|entry| entry.used_at.is_some())));
        assert_eq!(are_kept, [vec![false], vec![true], vec![true, false, true, true]]);
    }
}

//! Observes every request, to log it, to time crashes by protocol step, and to record the manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use moefed_platform::{Transport, TransportError};
use moefed_protocol::{ChunkInfo, Manifest, SubmissionId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::world::World;

struct Trigger {
    pattern: &'static str,
    /// Receives the source host and the destination host.
    sender: oneshot::Sender<[String; 2]>,
}

#[derive(Default)]
pub struct RequestMonitor {
    triggers: Mutex<Vec<Trigger>>,
    /// The chunks of every manifest that a site has sent.
    pub chunk_lists: Mutex<BTreeMap<SubmissionId, Vec<ChunkInfo>>>,
}

impl RequestMonitor {
    /// Returns the source and destination hosts of the next request whose path or body contains `pattern`.
    pub async fn wait_for_request(&self, pattern: &'static str) -> [String; 2] {
        let (sender, receiver) = oneshot::channel();
        self.triggers.lock().push(Trigger { pattern, sender });
        receiver.await.expect("a trigger is dropped only after it has fired")
    }

    fn observe_request(&self, source_host: &str, request: &Request<Bytes>) {
        let path = request.uri().path();
        if path.ends_with("/submissions")
            && let Ok(manifest) = serde_json::from_slice::<Manifest>(request.body())
        {
            self.chunk_lists.lock().insert(manifest.compute_id(), manifest.chunks);
        }
        let is_match = |trigger: &mut Trigger| {
            let pattern = trigger.pattern.as_bytes();
            path.contains(trigger.pattern) || request.body().windows(pattern.len()).any(|window| window == pattern)
        };
        for trigger in self.triggers.lock().extract_if(.., is_match) {
            let _ = trigger.sender.send([source_host.into(), request.uri().host().unwrap_or_default().into()]);
        }
    }
}

pub fn create_transport(world: &Arc<World>, host: &str) -> Arc<dyn Transport> {
    Arc::new(MonitoredTransport {
        world: world.clone(),
        host: host.into(),
        inner: world.network.create_transport(host),
    })
}

struct MonitoredTransport {
    world: Arc<World>,
    host: String,
    inner: Arc<dyn Transport>,
}

#[async_trait::async_trait]
impl Transport for MonitoredTransport {
    async fn send(&self, mut request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        // As hyper does. Without it a node takes a chunk for the largest possible one, and tells its site to wait for 5 s.
        let body_bytes = request.body().len();
        request.headers_mut().insert(CONTENT_LENGTH, body_bytes.into());
        self.world.request_monitor.observe_request(&self.host, &request);
        let uri = request.uri().clone();
        tracing::trace!(method = %request.method(), %uri, "request");
        let result = self.inner.send(request).await;
        match &result {
            Ok(response) if response.status().is_success() => tracing::trace!(%uri, body = ?response.body(), "reply"),
            Ok(response) => tracing::debug!(%uri, body = ?response.body(), "error reply"),
            Err(error) => tracing::trace!(%uri, %error, "no reply"),
        }
        result
    }
}

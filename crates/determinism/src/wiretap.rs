//! Observes every request, to time crashes by protocol step and to check durability at each acknowledgement (P1).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use http::{Method, Request, Response};
use moefed_platform::{Transport, TransportError};
use moefed_protocol::{Receipt, SubmissionId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::world::World;

/// Stored payloads begin at multiples of this offset.
const PAYLOAD_ALIGNMENT: usize = 512;
const MAJORITY_COUNT: usize = 2;

/// The chunks of a submission as its site sent them.
struct Upload {
    chunks: BTreeMap<String, Bytes>,
    /// The `damage_count` of each node when the first chunk was sent.
    damage_counts: Vec<u64>,
}

struct Trigger {
    pattern: &'static str,
    /// Receives the source host and the destination host.
    sender: oneshot::Sender<[String; 2]>,
}

#[derive(Default)]
pub struct Wiretap {
    uploads: Mutex<BTreeMap<SubmissionId, Upload>>,
    triggers: Mutex<Vec<Trigger>>,
}

impl Wiretap {
    /// Returns the source and destination hosts of the next request whose path or body contains `pattern`.
    pub async fn wait_for_request(&self, pattern: &'static str) -> [String; 2] {
        let (sender, receiver) = oneshot::channel();
        self.triggers.lock().push(Trigger { pattern, sender });
        receiver.await.expect("a trigger is dropped only after it has fired")
    }

    fn observe_request(&self, world: &World, source_host: &str, request: &Request<Bytes>) {
        let path = request.uri().path();
        let is_match = |trigger: &mut Trigger| {
            let pattern = trigger.pattern.as_bytes();
            path.contains(trigger.pattern) || request.body().windows(pattern.len()).any(|window| window == pattern)
        };
        for trigger in self.triggers.lock().extract_if(.., is_match) {
            let _ = trigger.sender.send([source_host.into(), request.uri().host().unwrap_or_default().into()]);
        }
        if request.method() == Method::PUT
            && let Some((id, stripe)) =
                path.strip_prefix("/v1/submissions/").and_then(|rest| rest.split_once("/chunks/"))
        {
            let mut uploads = self.uploads.lock();
            let upload = uploads.entry(id.parse().expect("the client sends valid ids")).or_insert_with(|| Upload {
                chunks: BTreeMap::new(),
                damage_counts: world.nodes.iter().map(|node| node.state.lock().damage_count).collect(),
            });
            upload.chunks.insert(stripe.into(), request.body().clone());
        }
    }
}

/// Checks, when a site first learns of an acknowledgement, that a power loss of all nodes would leave each chunk on a
/// majority. A disk that has been damaged since the upload is assumed to have held the chunk.
pub fn check_durability(world: &Arc<World>, receipt: &Receipt) {
    let (id, Some(round)) = (receipt.submission_id, receipt.round) else { return };
    let Some(upload) = world.wiretap.uploads.lock().remove(&id) else { return };
    let count_copies = |chunk: &Bytes| {
        let contains_chunk = |contents: &[u8]| contents.chunks(PAYLOAD_ALIGNMENT).any(|part| part.starts_with(chunk));
        let nodes = world.nodes.iter().zip(&upload.damage_counts);
        nodes
            .filter(|(node, count)| {
                node.state.lock().damage_count != **count || node.disk.has_durable_file(contains_chunk)
            })
            .count()
    };
    world.count_event("durability check");
    let Some((stripe, _)) = upload.chunks.iter().find(|(_, chunk)| count_copies(chunk) < MAJORITY_COUNT) else {
        return;
    };
    let violation = format!("P1: submission {id} was acknowledged while stripe {stripe} was durable on no majority");
    let world = world.clone();
    world.main_process.clone().spawn(async move {
        // The receipt may have arrived so late that the round had been released.
        let Ok(info) = world.open_admin().get_round().await else { return };
        if info.version.0 < round.0 + world.scenario.settings.retained_rounds {
            world.report_violation(violation);
        }
    });
}

pub fn create_transport(world: &Arc<World>, host: &str) -> Arc<dyn Transport> {
    Arc::new(TappedTransport { world: world.clone(), host: host.into(), inner: world.network.create_transport(host) })
}

struct TappedTransport {
    world: Arc<World>,
    host: String,
    inner: Arc<dyn Transport>,
}

#[async_trait::async_trait]
impl Transport for TappedTransport {
    async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        self.world.wiretap.observe_request(&self.world, &self.host, &request);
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

//! Sits between the client and its sockets. It records what crosses them, whatever the client claims, and injects the
//! site's scripted faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use http::{Method, Request, Response};
use moefed_platform::{HttpsTransport, Link, TransferProgress, Transport, TransportError};
use moefed_protocol::StripeIndex;
use moefed_protocol::api::SubmissionState;
use moefed_protocol::weights_batch::{FurtherStripe, split_stripes};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};

use super::emit_event;
use crate::history::{PayloadBytes, SiteEvent, SubmissionKey};

enum RequestKind {
    Weights(Vec<StripeIndex>),
    Begin,
    Chunk,
    Commit,
    Other,
}

impl RequestKind {
    /// Other requests include long polls, whose duration means nothing.
    fn get_timed_name(&self) -> Option<&'static str> {
        match self {
            Self::Weights(_) => Some("weights"),
            Self::Begin => Some("begin"),
            Self::Chunk => Some("chunk"),
            Self::Commit => Some("commit"),
            Self::Other => None,
        }
    }
}

fn round_up_to_two_digits(value: u64) -> u64 {
    value.next_multiple_of(10u64.pow(value.max(10).ilog10() - 1))
}

fn list_stripes(first_stripe: &str, query: &str) -> Option<Vec<StripeIndex>> {
    let lists = query.split('&').filter_map(|parameter| parameter.strip_prefix("further_stripes="));
    let further_stripes =
        lists.flat_map(|list| list.split(',')).map(|text| Some(text.parse::<FurtherStripe>().ok()?.stripe));
    [first_stripe.parse().ok()].into_iter().chain(further_stripes).collect()
}

/// Returns the encoded size of each of `stripes` in the response `body`, without the framing of a batch.
fn measure_stripes(stripes: Vec<StripeIndex>, body: &[u8]) -> Vec<(StripeIndex, u64)> {
    let parts = if stripes.len() == 1 { vec![body] } else { split_stripes(body, stripes.len()).unwrap_or_default() };
    stripes.into_iter().zip(parts.iter().map(|part| part.len() as u64)).collect()
}

fn classify_request(request: &Request<Bytes>) -> RequestKind {
    let path = request.uri().path();
    let path = moefed_protocol::study::parse_study_path(path).map_or(path.into(), |(_, path)| path);
    let segments: Vec<&str> = path.split('/').skip(2).collect();
    match (request.method(), segments.as_slice()) {
        (&Method::GET, ["weights", stripe, _]) => list_stripes(stripe, request.uri().query().unwrap_or_default())
            .map_or(RequestKind::Other, RequestKind::Weights),
        (&Method::POST, ["submissions"]) => RequestKind::Begin,
        (&Method::PUT, ["submissions", _, "chunks", _] | ["early-chunks", _, _]) => RequestKind::Chunk,
        (&Method::POST, ["submissions", _, "commit"]) => RequestKind::Commit,
        _ => RequestKind::Other,
    }
}

#[derive(Clone, Copy)]
pub(super) struct PendingCrash {
    /// The chunk bytes that are still to be confirmed before the crash.
    pub remaining_bytes: u64,
    pub loses_state: bool,
}

/// The traffic and the faults of the current submission.
#[derive(Default)]
pub(super) struct Exchange {
    pub key: SubmissionKey,
    pub crash: Option<PendingCrash>,
    pub drops_acknowledgement: bool,
    pub downloaded_bytes: BTreeMap<StripeIndex, u64>,
    /// When the first chunk was sent or the begin was answered, whichever came first.
    pub upload_started_at: Option<Instant>,
    pub commit_sent_at: Option<Instant>,
}

pub(super) struct RecordingTransport {
    https: HttpsTransport,
    link: Arc<Link>,
    /// The link's sent and received bytes at the last `Transferred` event.
    reported_bytes: Mutex<(u64, u64)>,
    /// Since that event.
    payloads: Mutex<PayloadBytes>,
    /// Those of the nodes outside the site's zone.
    remote_addresses: BTreeSet<String>,
    request_durations: Mutex<BTreeMap<String, BTreeMap<u64, u32>>>,
    pub exchange: Mutex<Exchange>,
}

/// Counts the payload of an attempt when it ends or is cancelled.
struct PayloadCounter<'a> {
    payloads: &'a Mutex<PayloadBytes>,
    progress: TransferProgress,
    is_upload: bool,
    is_remote: bool,
}

impl Drop for PayloadCounter<'_> {
    fn drop(&mut self) {
        let payloads = &mut *self.payloads.lock();
        let (counter, total_bytes, remote_bytes) = match self.is_upload {
            true => (&self.progress.sent_bytes, &mut payloads.chunk_bytes, &mut payloads.remote_chunk_bytes),
            false => (&self.progress.received_bytes, &mut payloads.weights_bytes, &mut payloads.remote_weights_bytes),
        };
        let byte_count = counter.load(Ordering::Relaxed);
        *total_bytes += byte_count;
        *remote_bytes += if self.is_remote { byte_count } else { 0 };
    }
}

impl RecordingTransport {
    /// `https` must send through `link`.
    pub fn new(https: HttpsTransport, link: Arc<Link>, remote_addresses: BTreeSet<String>) -> Self {
        let (reported_bytes, payloads, request_durations, exchange) = Default::default();
        Self { https, link, reported_bytes, payloads, remote_addresses, request_durations, exchange }
    }

    /// Returns the bytes that the link has sent and received since the previous call.
    pub fn take_transferred_bytes(&self) -> (u64, u64) {
        let totals = (self.link.get_sent_bytes(), self.link.get_received_bytes());
        let reported = std::mem::replace(&mut *self.reported_bytes.lock(), totals);
        (totals.0 - reported.0, totals.1 - reported.1)
    }

    pub fn emit_transferred_bytes(&self, key: SubmissionKey) {
        let (sent_bytes, received_bytes) = self.take_transferred_bytes();
        let payloads = std::mem::take(&mut *self.payloads.lock());
        emit_event(key, SiteEvent::Transferred { sent_bytes, received_bytes, payloads });
        emit_event(key, SiteEvent::Requested(std::mem::take(&mut self.request_durations.lock())));
    }

    fn advance_crash(&self, exchange: &mut Exchange, confirmed_bytes: u64) {
        let Some(crash) = &mut exchange.crash else { return };
        crash.remaining_bytes = crash.remaining_bytes.saturating_sub(confirmed_bytes);
        if crash.remaining_bytes == 0 {
            self.emit_transferred_bytes(exchange.key);
            emit_event(exchange.key, SiteEvent::Crashed { loses_state: crash.loses_state });
            kill_process(getpid(), Signal::KILL).expect("a process may signal itself");
        }
    }

    fn inspect_response(&self, kind: RequestKind, request_bytes: u64, body: &Bytes) -> Result<(), TransportError> {
        let mut exchange = self.exchange.lock();
        match kind {
            RequestKind::Weights(stripes) => exchange.downloaded_bytes.extend(measure_stripes(stripes, body)),
            RequestKind::Chunk => self.advance_crash(&mut exchange, request_bytes),
            RequestKind::Begin | RequestKind::Commit => {
                exchange.upload_started_at.get_or_insert_with(Instant::now);
                if let Ok(SubmissionState::Decided { receipt, .. }) = serde_json::from_slice(body) {
                    emit_event(exchange.key, SiteEvent::Replied(receipt));
                    if std::mem::take(&mut exchange.drops_acknowledgement) {
                        return Err(TransportError::Interrupted("the workload drops this reply".into()));
                    }
                }
            }
            RequestKind::Other => {}
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Transport for RecordingTransport {
    async fn send(&self, request: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        let kind = classify_request(&request);
        match kind {
            RequestKind::Chunk => {
                let mut exchange = self.exchange.lock();
                exchange.upload_started_at.get_or_insert_with(Instant::now);
                self.advance_crash(&mut exchange, 0);
            }
            RequestKind::Commit => _ = self.exchange.lock().commit_sent_at.get_or_insert_with(Instant::now),
            _ => {}
        }
        let (request_bytes, sent_at) = (request.body().len() as u64, Instant::now());
        let counter = matches!(kind, RequestKind::Chunk | RequestKind::Weights(_)).then(|| PayloadCounter {
            payloads: &self.payloads,
            progress: request.extensions().get().cloned().unwrap_or_default(),
            is_upload: matches!(kind, RequestKind::Chunk),
            is_remote: request.uri().authority().is_some_and(|it| self.remote_addresses.contains(it.as_str())),
        });
        let response = self.https.send(request).await?;
        drop(counter);
        if let Some(name) = kind.get_timed_name() {
            let duration_ms = round_up_to_two_digits(sent_at.elapsed().as_millis() as u64);
            *self.request_durations.lock().entry(name.into()).or_default().entry(duration_ms).or_default() += 1;
        }
        if response.status().is_success() {
            self.inspect_response(kind, request_bytes, response.body())?;
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::Hash;
    use moefed_protocol::weights_batch::join_stripes;

    use super::*;

    #[test]
    fn every_stripe_of_a_batch_is_recorded_without_its_framing() {
        let hash = Hash::compute(b"weights");
        let measure_download = |query: String, body: &[u8]| {
            let request = Request::get(format!("/v1/weights/3/{hash}?format=quantized{query}")).body(Bytes::new());
            let RequestKind::Weights(stripes) = classify_request(&request.unwrap()) else { panic!("not a download") };
            Vec::from_iter(
                measure_stripes(stripes, body).into_iter().map(|(stripe, byte_count)| (stripe.0, byte_count)),
            )
        };
        assert_eq!(measure_download(String::new(), b"single"), [(3, 6)]);
        let query = format!("&further_stripes=8.{hash},5.{hash}.{hash}.7");
        assert_eq!(measure_download(query, &join_stripes(&["ab", "cdef", "g"])), [(3, 2), (8, 4), (5, 1)]);
    }
}

//! Drives one request to its response: failover, hedging, backoff and the timeout.
//!
//! An attempt ends when it fails or its node is found to be down. One that is merely silent keeps running while a
//! hedged attempt starts on another node, which is what gets a request past a slow node, or a paused one behind a load
//! balancer.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use moefed_platform::process::generate_random_u64;
use moefed_platform::{TransferProgress, TransportError};
use moefed_protocol::ErrorCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::early_hedge::EarlyHedge;
use super::endpoints::EndpointIndex;
use super::{Connection, Direction, Request, parse_response};
use crate::transfer::hedging::{
    HedgeInputs, MAX_TRIED_ENDPOINTS, compute_hedge_delay, compute_probe_delay, compute_retry_delay,
};
use crate::transfer::link_estimate::LinkEstimate;
use crate::{ClientError, Event, Result};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A site has few requests without a payload in flight, and each is on its critical path.
const SMALL_REQUEST_CHECK_INTERVAL: Duration = Duration::from_millis(25);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// The TLS and socket buffers of a window's connections. Their bytes leave the site without any report of progress.
const MAX_BUFFERED_BYTES: u64 = 2 << 20;
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(30);

type AttemptResult = Result<http::Response<Bytes>, TransportError>;

struct Attempt<'a> {
    endpoint: EndpointIndex,
    was_up: bool,
    was_slow: bool,
    started_at: Instant,
    /// The link's total idle time at the start.
    initial_idle_duration: Duration,
    progress: TransferProgress,
    /// The sent and the received bytes at the last check.
    byte_counts: (u64, u64),
    progressed_at: Instant,
    response: BoxFuture<'a, AttemptResult>,
}

struct RequestDriver<'a> {
    connection: &'a Arc<Connection>,
    request: &'a Request,
    /// The direction of the link that carries the payload.
    link: &'a Mutex<LinkEstimate>,
    attempts: Vec<Attempt<'a>>,
    tried: Vec<EndpointIndex>,
    failure_count: u32,
    /// The number of responses with the code `unavailable`.
    unavailable_count: usize,
    hedge_count: u32,
    early_hedge: Option<EarlyHedge>,
    retry_at: Instant,
    /// The longest queue that the request has been part of. The queue drains while the request is still in it.
    max_queued_bytes: u64,
    /// The most bytes that any attempt has transferred. Only exceeding it counts as progress of the request.
    max_byte_count: u64,
    progressed_at: Instant,
    last_cause: String,
}

impl Connection {
    /// Returns the body of the first successful response. `request` must be idempotent.
    pub async fn send_request(self: &Arc<Self>, request: &Request) -> Result<Bytes> {
        let now = Instant::now();
        let mut driver = RequestDriver {
            connection: self,
            request,
            link: self.get_link_estimate(request.get_direction().unwrap_or(Direction::Upload)),
            attempts: Vec::new(),
            tried: Vec::new(),
            failure_count: 0,
            unavailable_count: 0,
            hedge_count: 0,
            early_hedge: None,
            retry_at: now,
            max_queued_bytes: 0,
            max_byte_count: 0,
            progressed_at: now,
            last_cause: "no node answered".into(),
        };
        loop {
            driver.max_queued_bytes = driver.max_queued_bytes.max(driver.get_queued_bytes());
            if let Some(endpoint) = driver.select_due_endpoint().or_else(|| driver.begin_early_hedge()) {
                // With every attempt: the nodes that still seem up may all be outside the quorum.
                self.start_rechecks();
                driver.start_attempt(endpoint);
            }
            let check_at = Instant::now() + driver.get_check_interval();
            let wake_at = if driver.attempts.is_empty() { driver.retry_at.min(check_at) } else { check_at };
            let result = tokio::select! {
                biased;
                result = driver.wait_for_attempt() => Some(result),
                () = sleep_until(wake_at) => None,
            };
            // Some proxies answer 404 while they have no route to a node.
            let is_not_found = matches!(&result, Some(Ok(response)) if response.status() == 404);
            match result.map(|result| result.map(|response| parse_response(request, response))) {
                Some(Ok(Err(ClientError::Api(error)))) if error.code.is_retryable() => {
                    if error.code == ErrorCode::Overloaded && request.get_direction() == Some(Direction::Upload) {
                        driver.link.lock().record_refusal();
                    }
                    driver.unavailable_count += usize::from(error.code == ErrorCode::Unavailable);
                    driver.record_failure(error.message, error.retry_after_ms.map(Duration::from_millis));
                }
                // A proxy has refused the request, and another address may not pass through it.
                Some(Ok(Err(ClientError::InvalidResponse(cause))))
                    if !request.is_optional
                        && (is_not_found || (driver.failure_count as usize) < MAX_TRIED_ENDPOINTS) =>
                {
                    driver.record_failure(cause, None);
                }
                Some(Ok(final_result)) => {
                    driver.end_early_hedge();
                    return final_result;
                }
                Some(Err(error)) => driver.record_failure(error.to_string(), None),
                None => driver.check_attempts(),
            }
            driver.check_timeout()?;
        }
    }
}

impl RequestDriver<'_> {
    fn get_check_interval(&self) -> Duration {
        let is_small = self.request.get_direction().is_none() && self.request.server_wait.is_zero();
        if is_small { SMALL_REQUEST_CHECK_INTERVAL } else { CHECK_INTERVAL }
    }

    /// Returns the bytes that the link may carry before the response.
    fn get_queued_bytes(&self) -> u64 {
        self.request.get_direction().map_or(self.request.body.len() as u64, |_| self.link.lock().in_flight_bytes)
    }

    /// Returns the endpoint for a first attempt, a retry or an ordinary hedge, if one is due.
    fn select_due_endpoint(&self) -> Option<EndpointIndex> {
        let is_silent = |attempt: &Attempt| attempt.progressed_at.elapsed() >= self.get_hedge_delay(attempt);
        if Instant::now() < self.retry_at || !self.attempts.iter().all(is_silent) {
            return None;
        }
        let mut endpoints = self.connection.endpoints.lock();
        // The stripe's replicas and the nodes that forward for this site may all be outside the quorum, or removed.
        let stripe = self.request.stripe.filter(|_| self.unavailable_count <= MAX_TRIED_ENDPOINTS);
        if let Some(previous) = self.tried.last().filter(|_| stripe.is_none()) {
            endpoints.mark_stalled(*previous);
        }
        Some(match self.request.get_direction() {
            Some(Direction::Download) => endpoints.select_download_endpoint(stripe, &self.tried),
            _ => endpoints.select_endpoint(stripe, &self.tried),
        })
    }

    /// Returns whether `attempt` is an upload to a node that a repetition would have to wait for too.
    fn is_at_required_replica(&self, attempt: &Attempt) -> bool {
        let stripe = self.request.stripe.filter(|_| self.request.get_direction() == Some(Direction::Upload));
        stripe.is_some_and(|stripe| self.connection.endpoints.lock().is_needed_for_majority(attempt.endpoint, stripe))
    }

    fn get_hedge_delay(&self, attempt: &Attempt) -> Duration {
        let is_at_required_replica = self.is_at_required_replica(attempt);
        let queue_duration = self.link.lock().predict_duration(self.max_queued_bytes);
        let peer_round_trip = self.connection.uplink.lock().peer_round_trip;
        let endpoints = self.connection.endpoints.lock();
        compute_hedge_delay(HedgeInputs {
            round_trip: endpoints.get_round_trip(),
            peer_round_trip,
            queue_duration,
            server_wait: self.request.server_wait,
            request_timeout: self.connection.options.timeout,
            hedge_count: self.hedge_count,
            is_at_required_replica,
            is_overloaded: self.connection.is_overloaded(),
            delivery_age: endpoints.get_delivery_age(attempt.endpoint),
        })
    }

    /// Returns the endpoint for an early hedge, if one is due. A request without a payload gets one only if its node is
    /// known to be slow, because repeating begins and commits would add to the load of a busy ledger.
    fn begin_early_hedge(&mut self) -> Option<EndpointIndex> {
        let ([attempt], 0) = (&self.attempts[..], self.hedge_count) else { return None };
        let is_newly_slow = !attempt.was_slow && self.connection.endpoints.lock().is_slow(attempt.endpoint);
        let may_gain = !self.connection.is_overloaded() && !self.is_at_required_replica(attempt);
        if (is_newly_slow || self.request.get_direction().is_some()) && may_gain {
            let idle_duration = self.link.lock().get_idle_duration(Instant::now()) - attempt.initial_idle_duration;
            self.early_hedge = self.connection.begin_early_hedge(
                self.request.stripe,
                attempt.endpoint,
                attempt.started_at,
                idle_duration,
            );
        }
        self.early_hedge.as_ref().map(|hedge| hedge.alternative)
    }

    fn end_early_hedge(&mut self) {
        if let Some(hedge) = self.early_hedge.take() {
            let has_overtaken = self.attempts.iter().any(|attempt| attempt.started_at < hedge.started_at);
            self.connection.end_early_hedge(hedge, has_overtaken);
        }
    }

    fn start_attempt(&mut self, endpoint: EndpointIndex) {
        if !self.attempts.is_empty() {
            tracing::debug!(request = self.request.description, "hedging");
            self.hedge_count += 1;
        }
        self.attempts.iter().for_each(|attempt| attempt.progress.report_stall());
        self.connection.failover_count.fetch_add(u64::from(!self.tried.is_empty()), Ordering::Relaxed);
        if !self.tried.is_empty() && self.request.get_direction().is_some() {
            self.link.lock().record_retransmission(Instant::now());
        }
        if self.attempts.len() == MAX_CONCURRENT_ATTEMPTS {
            self.attempts.remove(0);
        }
        let endpoints = self.connection.endpoints.lock();
        let (was_up, was_slow) = (endpoints.is_up(endpoint), endpoints.is_slow(endpoint));
        drop(endpoints);
        if self.request.server_wait.is_zero() {
            self.connection.start_health_check(endpoint);
        }
        self.tried.push(endpoint);
        if self.tried.len() > MAX_TRIED_ENDPOINTS {
            self.tried.remove(0);
        }
        let (now, progress) = (Instant::now(), TransferProgress::default());
        let response = self.connection.send_attempt(endpoint, self.request, progress.clone()).boxed();
        self.attempts.push(Attempt {
            endpoint,
            was_up,
            was_slow,
            started_at: now,
            initial_idle_duration: self.link.lock().get_idle_duration(Instant::now()),
            progress,
            byte_counts: (0, 0),
            progressed_at: now,
            response,
        });
    }

    async fn wait_for_attempt(&mut self) -> AttemptResult {
        std::future::poll_fn(|context| {
            for index in 0..self.attempts.len() {
                if let Poll::Ready(result) = self.attempts[index].response.poll_unpin(context) {
                    let duration = self.attempts.remove(index).started_at.elapsed();
                    if let (Ok(response), 1.., Some(_)) = (&result, self.hedge_count, self.request.get_direction())
                        && response.status().is_success()
                    {
                        let byte_count = self.request.body.len().max(response.body().len());
                        self.link.lock().record_repeated_attempt(byte_count, duration);
                    }
                    return Poll::Ready(result);
                }
            }
            Poll::Pending
        })
        .await
    }

    fn record_failure(&mut self, cause: String, retry_hint: Option<Duration>) {
        self.connection.emit_event(Event::RequestRetried { request: &self.request.description, cause: &cause });
        tracing::debug!(request = self.request.description, cause, "retrying");
        self.failure_count += 1;
        self.retry_at = Instant::now() + compute_retry_delay(self.failure_count, retry_hint, generate_random_u64());
        self.last_cause = cause;
    }

    /// Records progress, probes silent nodes and abandons the attempts whose node is down.
    fn check_attempts(&mut self) {
        let now = Instant::now();
        let is_overloaded = self.connection.is_overloaded();
        for mut attempt in std::mem::take(&mut self.attempts) {
            let sent_bytes = attempt.progress.sent_bytes.load(Ordering::Relaxed);
            let received_bytes = attempt.progress.received_bytes.load(Ordering::Relaxed);
            let mut endpoints = self.connection.endpoints.lock();
            // Sent bytes say nothing about the node, because the kernel of a paused one still accepts them.
            if received_bytes > attempt.byte_counts.1 {
                endpoints.record_received_bytes(attempt.endpoint);
            }
            if (sent_bytes, received_bytes) != attempt.byte_counts {
                (attempt.byte_counts, attempt.progressed_at) = ((sent_bytes, received_bytes), now);
            }
            if sent_bytes + received_bytes > self.max_byte_count {
                (self.max_byte_count, self.progressed_at) = (sent_bytes + received_bytes, now);
                if self.request.get_direction().is_some() {
                    *self.connection.transferred_at.lock() = Some(now);
                }
            }
            // A proxy accepts a whole body at once, so only the node sees it progress.
            if self.request.get_direction() == Some(Direction::Upload)
                && let Some(received_at) = endpoints.get_upload_progress_time(attempt.endpoint)
            {
                attempt.progressed_at = attempt.progressed_at.max(received_at);
                // A request that keeps failing must still time out.
                if (self.failure_count as usize) < MAX_TRIED_ENDPOINTS && self.hedge_count == 0 {
                    let mut transferred_at = self.connection.transferred_at.lock();
                    *transferred_at = transferred_at.max(Some(received_at));
                }
            }
            let is_down = attempt.was_up
                && !endpoints.is_up(attempt.endpoint)
                && (!is_overloaded || endpoints.is_reported_down(attempt.endpoint))
                && !endpoints.list_references(attempt.endpoint).is_empty();
            let probe_delay = compute_probe_delay(!self.request.server_wait.is_zero(), endpoints.get_round_trip());
            // No node answers before it has the whole body, and a large one takes longer than `probe_delay`.
            let is_silent = (attempt.progressed_at.elapsed() + self.get_check_interval())
                .min(attempt.started_at.elapsed())
                >= probe_delay
                && !endpoints.has_answered_since(attempt.endpoint, now - probe_delay);
            let address = endpoints.get_address(attempt.endpoint);
            drop(endpoints);
            if is_down {
                attempt.progress.report_stall();
                let (request, elapsed) = (&self.request.description, attempt.started_at.elapsed());
                let cause = format!("node {address} is down");
                self.connection.emit_event(Event::RequestEnded {
                    request,
                    address: &address,
                    elapsed,
                    outcome: Err(&cause),
                });
                self.record_failure(cause, None);
                continue;
            }
            // The latencies of overloaded nodes differ too much for a comparison, so only the cluster's view counts.
            match (is_silent, is_overloaded) {
                (true, true) => self.connection.start_health_check(attempt.endpoint),
                (true, false) => self.connection.start_probe(attempt.endpoint),
                (false, _) => {}
            }
            self.attempts.push(attempt);
        }
    }

    /// Returns for how long the link may still carry the bytes that a running upload has reported as sent.
    fn estimate_drain_duration(&self) -> Duration {
        let has_sent_bytes = self.attempts.iter().any(|attempt| attempt.byte_counts.0 > 0);
        if self.request.get_direction() != Some(Direction::Upload) || !has_sent_bytes {
            return Duration::ZERO;
        }
        self.link.lock().estimate_duration(self.max_queued_bytes.min(MAX_BUFFERED_BYTES)).min(MAX_DRAIN_DURATION)
    }

    fn check_timeout(&self) -> Result<()> {
        // A request that waits behind transfers on the link has not stalled.
        let delivered_at = self.request.get_direction().and_then(|_| self.link.lock().delivered_at);
        let transferred_at = delivered_at.max(*self.connection.transferred_at.lock());
        let timeout = self.connection.options.timeout;
        let idle_duration = self.progressed_at.max(transferred_at.unwrap_or(self.progressed_at)).elapsed();
        if idle_duration.saturating_sub(self.estimate_drain_duration()) < timeout {
            return Ok(());
        }
        // The caller's next request must not wait at the same nodes.
        self.attempts.iter().for_each(|attempt| self.connection.endpoints.lock().mark_stalled(attempt.endpoint));
        let (request, cause) = (self.request.description.clone(), self.last_cause.clone());
        Err(ClientError::Unavailable { request, timeout, cause })
    }
}

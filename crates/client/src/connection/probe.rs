//! Tells a node that is down from a link that is slow.
//!
//! A fixed timeout cannot: a chunk may take 20 s on a slow link, while a paused node must be left within a second. So
//! a silent node and a reference node get the same small request, and the silent one is judged by the other's latency.
//! A saturated uplink drops probes at random, so there only the cluster's own view of its nodes counts.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, maybe_done, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use moefed_platform::process::spawn;
use moefed_platform::{Lane, TransferProgress, run_hedged_attempts};
use moefed_protocol::StripeIndex;
use moefed_protocol::api::Liveness;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::endpoints::EndpointIndex;
use super::{Connection, Request, parse_json, parse_response};
use crate::transfer::hedging::{compute_probe_grace, compute_probe_tolerance};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// After this time, plus a round trip, more references are asked.
const ESCALATION_DELAY: Duration = Duration::from_millis(250);
const MAX_PEER_ROUND_TRIP: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The uplink can be saturated if the uploads in flight may take at least this long.
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(10);
/// It then counts as saturated for this long after a delayed probe.
const SATURATION_LIFETIME: Duration = Duration::from_secs(30);

impl Connection {
    /// Returns `None` if the endpoint gives no valid answer within [`PROBE_TIMEOUT`].
    async fn request_once<T: DeserializeOwned>(&self, endpoint: EndpointIndex, request: &Request) -> Option<T> {
        let attempt = self.send_attempt(endpoint, request, TransferProgress::default());
        let response = timeout(PROBE_TIMEOUT, attempt).await.ok()?.ok()?;
        parse_json(request, &parse_response(request, response).ok()?).ok()
    }

    async fn request_liveness(&self, endpoint: EndpointIndex, lane: Lane) -> Option<Liveness> {
        let (started_at, request) = (Instant::now(), Request { lane, ..Request::get("/v1/liveness".into()) });
        let liveness: Liveness = self.request_once(endpoint, &request).await?;
        self.uplink.lock().peer_round_trip =
            Duration::from_millis(liveness.peer_round_trip_ms).min(MAX_PEER_ROUND_TRIP);
        let mut endpoints = self.endpoints.lock();
        let idle_duration = liveness.upload_idle_ms.map(Duration::from_millis);
        endpoints.record_upload_progress(endpoint, idle_duration.and_then(|duration| started_at.checked_sub(duration)));
        let round_trip = endpoints.get_round_trip();
        if started_at.elapsed() > round_trip + compute_probe_grace(round_trip) {
            endpoints.probe_delayed_at = Some(Instant::now());
        }
        Some(liveness)
    }

    /// Returns whether this site's uploads delay its probes. Unless that is known, it measures the latency of `reference`
    /// again, because the queue may have filled since its answer.
    async fn is_uplink_saturated(&self, reference: EndpointIndex) -> bool {
        let has_backlog = || {
            let uplink = self.uplink.lock();
            uplink.estimate_duration(uplink.in_flight_bytes) >= MIN_BACKLOG_DURATION
        };
        let has_delayed_probe =
            || self.endpoints.lock().probe_delayed_at.is_some_and(|time| time.elapsed() < SATURATION_LIFETIME);
        has_backlog()
            && (has_delayed_probe()
                || self.request_liveness(reference, Lane::Control).await.is_none()
                || has_delayed_probe())
    }

    /// Yields the valid answers of all endpoints as they arrive. Nothing is sent before the stream is polled.
    pub fn request_from_all<'a, T: DeserializeOwned + 'a>(
        &'a self,
        request: &'a Request,
    ) -> impl Stream<Item = T> + 'a {
        let endpoints: Vec<_> = self.endpoints.lock().iterate_current().collect();
        let requests = endpoints.into_iter().map(|endpoint| self.request_once(endpoint, request));
        requests.collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
    }

    /// Marks `suspect` as down, in the background, if another node says so or answers much sooner.
    pub(super) fn start_probe(self: &Arc<Self>, suspect: EndpointIndex) {
        let mut endpoints = self.endpoints.lock();
        let references = endpoints.list_references(suspect);
        if references.is_empty() || !endpoints.begin_probe(suspect) {
            return;
        }
        drop(endpoints);
        let connection = self.clone();
        spawn(async move {
            let mut answer = pin!(maybe_done(connection.request_liveness(suspect, Lane::Control)));
            tokio::select! {
                biased;
                () = connection.compare_endpoints(suspect, &references) => {}
                () = answer.as_mut().then(|()| pending()) => {}
            }
            // The last response of a node that has just stopped passes the comparison, so the next probe must not wait
            // for this one's timeout.
            if !connection.endpoints.lock().is_up(suspect) {
                answer.await;
            }
            connection.endpoints.lock().end_probe(suspect);
        });
    }

    /// Asks the first reference at once, and the others if it is silent too, as when a whole zone is lost.
    async fn compare_endpoints(&self, suspect: EndpointIndex, references: &[EndpointIndex]) {
        let started_at = Instant::now();
        let escalation_delay = ESCALATION_DELAY + self.endpoints.lock().get_round_trip();
        let ask_reference = |endpoint| {
            self.request_liveness(endpoint, Lane::Control).map(move |answer| Ok::<_, ()>((endpoint, answer.ok_or(())?)))
        };
        let mut asked_count = 0;
        let groups = [1, references.len()].into_iter().map(|end_index| {
            let group = &references[std::mem::replace(&mut asked_count, end_index)..end_index];
            group.iter().copied().map(ask_reference).collect()
        });
        // Without any answer, the link may be down as well as the nodes.
        let Ok(((reference, liveness), latency, other_requests)) = run_hedged_attempts(groups, escalation_delay).await
        else {
            return;
        };
        self.endpoints.lock().set_reported_down(&liveness.down_nodes);
        let grace_duration = compute_probe_grace(latency);
        let mark_overdue = async {
            sleep(compute_probe_tolerance(latency)).await;
            self.endpoints.lock().mark_overdue(suspect, started_at);
        };
        // The other requests keep running meanwhile, so that their answers are recorded.
        _ = tokio::join!(biased; mark_overdue, sleep(grace_duration), timeout(grace_duration, other_requests));
        let list_silent = || {
            let (endpoints, asked) =
                (self.endpoints.lock(), references[..asked_count].iter().copied().chain([suspect]));
            Vec::from_iter(asked.filter(|endpoint| !endpoints.has_answered_since(*endpoint, started_at)))
        };
        if list_silent().is_empty() || self.is_overloaded() || self.is_uplink_saturated(reference).await {
            return;
        }
        for endpoint in list_silent() {
            let mut endpoints = self.endpoints.lock();
            tracing::debug!(address = %endpoints.get_address(endpoint), "node does not answer probes");
            endpoints.mark_unreachable(endpoint);
        }
    }

    /// After a pause, asks another node than `endpoint` which nodes are down, in the background. The close does not wait
    /// for a site that meets a failure which the nodes announced long ago.
    pub(super) fn start_health_check(self: &Arc<Self>, endpoint: EndpointIndex) {
        let mut endpoints = self.endpoints.lock();
        if endpoints.claim_health_check()
            && let Some(reference) = endpoints.list_references(endpoint).first().copied()
        {
            let connection = self.clone();
            spawn(async move { connection.request_liveness(reference, Lane::Control).await });
        }
    }

    /// Probes unreachable endpoints in the background, so that no payload is spent on finding out that one is back.
    pub(super) fn start_rechecks(self: &Arc<Self>) {
        let mut endpoints = self.endpoints.lock();
        let mut due = endpoints.list_unreachable(RECHECK_INTERVAL);
        due.retain(|endpoint| endpoints.begin_probe(*endpoint));
        drop(endpoints);
        for endpoint in due {
            let connection = self.clone();
            spawn(async move {
                connection.request_liveness(endpoint, Lane::Control).await;
                connection.endpoints.lock().end_probe(endpoint);
            });
        }
    }

    /// Measures the round trip to each zone if that is due, and returns as soon as the nearest one has answered.
    async fn measure_zones(self: &Arc<Self>) {
        let endpoints = self.endpoints.lock().claim_zone_measurements();
        let start_measurement = |endpoint| {
            let connection = self.clone();
            // The first request may have to open the connection.
            spawn(async move {
                connection.request_liveness(endpoint, Lane::Control).await?;
                connection.request_liveness(endpoint, Lane::Control).await
            })
        };
        let measurements = FuturesUnordered::from_iter(endpoints.into_iter().map(start_measurement));
        measurements.any(|result| std::future::ready(matches!(result, Ok(Some(_))))).await;
    }

    /// Opens, in the background, the connections that transfers of `stripes` will use.
    pub fn start_connecting(self: &Arc<Self>, stripes: &[StripeIndex]) {
        let (connection, stripes) = (self.clone(), stripes.to_vec());
        spawn(async move {
            connection.measure_zones().await;
            connection.open_bulk_connections(&stripes).await;
        });
    }

    async fn open_bulk_connections(&self, stripes: &[StripeIndex]) {
        let due = {
            let mut endpoints = self.endpoints.lock();
            let mut due = Vec::from_iter(stripes.iter().map(|stripe| endpoints.select_endpoint(Some(*stripe), &[])));
            if endpoints.can_use_all_nodes() {
                // A failover to a distant replica would otherwise begin with three of its round trips.
                due.extend(Vec::from_iter(
                    stripes.iter().zip(&due).map(|(stripe, first)| endpoints.select_endpoint(Some(*stripe), &[*first])),
                ));
            }
            due.retain(|endpoint| endpoints.claim_bulk_connection(*endpoint));
            due
        };
        let connect = async |endpoint| {
            if let Some(liveness) = self.request_liveness(endpoint, Lane::Bulk).await {
                self.endpoints.lock().set_reported_down(&liveness.down_nodes);
            }
        };
        join_all(due.into_iter().map(connect)).await;
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use moefed_platform::{Transport, TransportError};
    use moefed_protocol::config::{ConnectionConfig, Token};

    use super::*;

    struct PausedHostTransport;

    #[async_trait::async_trait]
    impl Transport for PausedHostTransport {
        async fn send(&self, request: http::Request<Bytes>) -> Result<http::Response<Bytes>, TransportError> {
            if request.uri().host() == Some("paused") {
                return pending().await;
            }
            Ok(http::Response::new(r#"{"down_nodes":[]}"#.into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_whose_last_response_arrives_during_a_probe_is_probed_again() {
        let addresses = vec!["paused:1".into(), "healthy:1".into()];
        let (config, token) =
            (ConnectionConfig { addresses, ca_file: None, connect_to_nodes: false }, Token("token".into()));
        let connection =
            Connection::new("test", "default", &config, &token, Default::default(), Arc::new(PausedHostTransport))
                .unwrap();
        let suspect = (0..2).find(|index| &*connection.endpoints.lock().get_address(*index) == "paused:1").unwrap();
        connection.start_probe(suspect);
        sleep(Duration::from_millis(10)).await;
        connection.endpoints.lock().record_received_bytes(suspect);
        for expected_is_up in [true, false] {
            sleep(Duration::from_millis(1500)).await;
            assert_eq!(connection.endpoints.lock().is_up(suspect), expected_is_up);
            connection.start_probe(suspect);
        }
    }
}

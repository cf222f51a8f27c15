//! Tells a node that is down from a link that is slow.
//!
//! A fixed timeout cannot: a chunk may take 20 s on a slow link, while a paused node must be left within a second. So
//! a silent node and a reference node get the same small request, and the silent one is judged by the other's latency.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::process::spawn;
use moefed_platform::{Lane, TransferProgress};
use moefed_protocol::StripeIndex;
use moefed_protocol::api::Liveness;
use tokio::time::{Instant, sleep, timeout};

use super::endpoints::EndpointIndex;
use super::{Connection, Request, parse_json, parse_response};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// After the reference has answered, the suspect gets this long, plus the round trips of a new connection.
const GRACE_DURATION: Duration = Duration::from_millis(350);
const HANDSHAKE_ROUND_TRIPS: u32 = 3;
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Connection {
    /// Returns `None` if the endpoint gives no valid answer within [`PROBE_TIMEOUT`].
    async fn request_liveness(&self, endpoint: EndpointIndex, lane: Lane) -> Option<Liveness> {
        let request = Request { lane, ..Request::get("/v1/liveness".into()) };
        let attempt = self.send_attempt(endpoint, &request, TransferProgress::default());
        let response = timeout(PROBE_TIMEOUT, attempt).await.ok()?.ok()?;
        parse_json(&request, &parse_response(&request, response).ok()?).ok()
    }

    /// Marks `suspect` as down, in the background, if another node says so or answers much sooner.
    pub(super) fn start_probe(self: &Arc<Self>, suspect: EndpointIndex) {
        let mut endpoints = self.endpoints.lock();
        let Some(reference) = endpoints.find_other_up(suspect).filter(|_| endpoints.begin_probe(suspect)) else {
            return;
        };
        drop(endpoints);
        let connection = self.clone();
        spawn(async move {
            let comparison = connection.compare_endpoints(suspect, reference);
            tokio::join!(biased; comparison, connection.request_liveness(suspect, Lane::Control));
            connection.endpoints.lock().end_probe(suspect);
        });
    }

    async fn compare_endpoints(&self, suspect: EndpointIndex, reference: EndpointIndex) {
        let started_at = Instant::now();
        let Some(liveness) = self.request_liveness(reference, Lane::Control).await else {
            // Either the link or the reference is down. The next probe uses another reference.
            return self.endpoints.lock().mark_unreachable(reference);
        };
        self.endpoints.lock().set_reported_down(&liveness.down_nodes);
        sleep(GRACE_DURATION + HANDSHAKE_ROUND_TRIPS * started_at.elapsed()).await;
        let mut endpoints = self.endpoints.lock();
        if !endpoints.has_answered_since(suspect, started_at) {
            tracing::debug!(address = %endpoints.get_address(suspect), "node does not answer probes");
            endpoints.mark_unreachable(suspect);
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

    /// Opens, in the background, the connections that transfers of `stripes` will use.
    pub fn start_connecting(self: &Arc<Self>, stripes: &[StripeIndex]) {
        let mut endpoints = self.endpoints.lock();
        let mut due: Vec<_> = stripes.iter().map(|stripe| endpoints.select_endpoint(Some(*stripe), &[])).collect();
        due.retain(|endpoint| endpoints.claim_bulk_connection(*endpoint));
        drop(endpoints);
        let connection = self.clone();
        spawn(async move {
            let connect = async |endpoint| {
                if let Some(liveness) = connection.request_liveness(endpoint, Lane::Bulk).await {
                    connection.endpoints.lock().set_reported_down(&liveness.down_nodes);
                }
            };
            join_all(due.into_iter().map(connect)).await;
        });
    }
}

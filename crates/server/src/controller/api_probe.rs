//! Detects that the nodes' API addresses have become unreachable while their peer addresses work.
//!
//! The nodes may have no route to those addresses at all, so only a recent change counts as an outage.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use moefed_platform::TransportError;
use tokio::time::{Instant, sleep, timeout};

use super::Controller;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while no address has answered recently.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);
/// The other addresses are probed if the first has not answered within this time.
const FALLBACK_DELAY: Duration = Duration::from_millis(200);

impl Controller {
    pub(super) async fn run_api_probes(self: Arc<Self>) {
        let mut answered_at = None;
        loop {
            let read_stored_bytes = || self.map_reports(|report| report.load.stored_bytes);
            let (is_leader, stored_bytes) = (self.is_leader(), read_stored_bytes());
            let has_answer = is_leader && self.probe_api_addresses().await;
            let max_outage = self.context.ledger.read(|ledger| {
                let period = ledger.get_max_period();
                period.saturating_add(ledger.get_settings().get_max_close_delay(period))
            });
            answered_at = has_answer.then(Instant::now).or(answered_at).filter(|time| time.elapsed() < max_outage);
            // A stored chunk shows that sites reach the API, even if an overload has delayed the probe.
            let is_outage = is_leader && !has_answer && answered_at.is_some() && stored_bytes == read_stored_bytes();
            self.is_api_unreachable.store(is_outage, Ordering::Relaxed);
            sleep(if answered_at.is_some() || !is_leader { PROBE_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }

    /// Returns whether any address answers. A request to this node's own passes no network, so only a sole node sends it.
    async fn probe_api_addresses(&self) -> bool {
        let (own_id, view, mut nodes) =
            (self.context.config.node_id, self.context.view.get_current(), self.context.list_nodes());
        if nodes.len() > 1 {
            nodes.retain(|node| node.id != own_id);
        }
        nodes.retain(|node| !view.down_nodes.contains(&node.id) && !node.api_address.is_empty());
        let mut probes = FuturesUnordered::from_iter(nodes.iter().enumerate().map(|(index, node)| async move {
            sleep(if index == 0 { Duration::ZERO } else { FALLBACK_DELAY }).await;
            let Ok(request) = http::Request::get(format!("https://{}/healthz", node.api_address)).body(Bytes::new())
            else {
                return false;
            };
            // The API's certificate may be from an authority that this node does not trust.
            matches!(
                self.context.peer_filter.unfiltered_transport.send(request).await,
                Ok(_) | Err(TransportError::Tls(_))
            )
        }));
        timeout(PROBE_TIMEOUT, probes.by_ref().any(std::future::ready)).await.unwrap_or(false)
    }
}

//! Detects that the nodes' API addresses have become unreachable while their peer addresses work.
//!
//! The nodes may have no route to those addresses at all, so only a recent change counts as an outage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use moefed_ledger::Ledger;
use moefed_platform::{TransportError, run_hedged_attempts};
use moefed_protocol::NodeSpec;
use tokio::time::{Instant, sleep, timeout};

use super::Controller;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval of a follower, and of a leader that no address has answered recently. It is shorter after a start.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Limits the probes of a large cluster to 20 a second, because each may need a TLS handshake.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);
/// The other addresses are probed if the first fails or has not answered within this time.
const FALLBACK_DELAY: Duration = Duration::from_millis(200);

impl Controller {
    pub(super) async fn run_api_probes(self: Arc<Self>) {
        let has_route = AtomicBool::new(false);
        tokio::join!(biased; self.detect_api_outages(&has_route), self.detect_unreachable_addresses(&has_route));
    }

    /// Gives a named study's controller the results of the default study's probes.
    pub(super) fn copy_api_reachability(&self) {
        let Some(cluster) = &self.cluster else { return };
        self.is_api_unreachable.store(cluster.is_api_unreachable.load(Ordering::Relaxed), Ordering::Relaxed);
        let cluster_health = cluster.health.lock();
        for (node, health) in self.health.lock().iter_mut() {
            health.is_api_unreachable = cluster_health.get(node).is_some_and(|health| health.is_api_unreachable);
        }
    }

    /// Sets `has_route` while some address has answered recently.
    ///
    /// Every voter probes, because one that is elected during an outage needs an earlier answer to recognize it.
    async fn detect_api_outages(&self, has_route: &AtomicBool) {
        let (started_at, mut answered_at) = (Instant::now(), None);
        loop {
            let read_stored_bytes = || self.map_reports(|report| (report.load.stored_bytes, report.other_stored_bytes));
            let (is_leader, stored_bytes) = (self.is_leader(), read_stored_bytes());
            let has_answer = (is_leader || self.may_become_leader()) && self.probe_api_addresses().await;
            let max_outage = self.get_max_api_outage();
            answered_at = has_answer.then(Instant::now).or(answered_at).filter(|time| time.elapsed() < max_outage);
            has_route.store(answered_at.is_some(), Ordering::Relaxed);
            // A stored chunk shows that sites reach the API, even if an overload has delayed the probe.
            let is_outage = is_leader && !has_answer && answered_at.is_some() && stored_bytes == read_stored_bytes();
            self.is_api_unreachable.store(is_outage, Ordering::Relaxed);
            let retry_interval = started_at.elapsed().clamp(MIN_RETRY_INTERVAL, RETRY_INTERVAL);
            if is_leader {
                sleep(if answered_at.is_some() { PROBE_INTERVAL } else { retry_interval }).await;
            } else {
                let _ = timeout(retry_interval, self.wait_until_leader()).await;
            }
        }
    }

    /// Returns whether this node votes, or knows no membership yet.
    fn may_become_leader(&self) -> bool {
        let members = self.context.ledger.consensus.list_committed_members();
        members.is_empty() || members.iter().any(|it| it.is_voter && it.node_id == self.context.config.node_id.0)
    }

    /// Returns whether any address answers. A request to this node's own passes no network, so only a sole node sends it.
    async fn probe_api_addresses(&self) -> bool {
        let (own_id, view, mut nodes) =
            (self.context.config.node_id, self.context.view.get_current(), self.context.list_nodes());
        if nodes.len() > 1 {
            nodes.retain(|node| node.id != own_id);
        }
        nodes.retain(|node| !view.down_nodes.contains(&node.id) && !node.api_address.is_empty());
        let probe = |node| self.probe_api_address(node).map(|has_answer| has_answer.then_some(()).ok_or(()));
        let groups = <[_; 2]>::from(nodes.split_at(nodes.len().min(1))).map(|group| group.iter().map(probe).collect());
        matches!(timeout(PROBE_TIMEOUT, run_hedged_attempts(groups.into_iter(), FALLBACK_DELAY)).await, Ok(Ok(_)))
    }

    /// Finds single nodes whose API address has stopped answering.
    async fn detect_unreachable_addresses(&self, has_route: &AtomicBool) {
        let mut answer_times = BTreeMap::new();
        loop {
            self.wait_until_leader().await;
            let (up_nodes, mut nodes) = (self.map_reports(|_| ()), self.context.list_nodes());
            nodes.retain(|node| up_nodes.contains_key(&node.id) && !node.api_address.is_empty());
            let probes = nodes.iter().map(|node| async move {
                has_route.load(Ordering::Relaxed)
                    && timeout(PROBE_TIMEOUT, self.probe_api_address(node)).await == Ok(true)
            });
            let results = join_all(probes).await;
            let max_outage = self.get_max_api_outage();
            answer_times.retain(|_, time: &mut Instant| time.elapsed() < max_outage);
            for (node, has_answer) in nodes.iter().zip(results) {
                answer_times.extend(has_answer.then(|| (node.id, Instant::now())));
                if let Some(health) = self.health.lock().get_mut(&node.id) {
                    health.is_api_unreachable =
                        !has_answer && !health.detector.is_down() && answer_times.contains_key(&node.id);
                }
            }
            sleep(PROBE_INTERVAL.max(INTERVAL_PER_NODE * nodes.len() as u32)).await;
        }
    }

    /// Returns for how long after its last answer an address counts as unreachable for the sites too.
    fn get_max_api_outage(&self) -> Duration {
        let get_max_outage = |study: &Ledger| {
            let period = study.get_max_period();
            period.saturating_add(study.get_settings().get_max_close_delay(period))
        };
        self.context
            .ledger
            .read(|ledger| ledger.iterate_studies().map(|(_, it)| get_max_outage(it)).max())
            .unwrap_or_default()
    }

    async fn probe_api_address(&self, node: &NodeSpec) -> bool {
        let Ok(request) = http::Request::get(format!("https://{}/healthz", node.api_address)).body(Bytes::new()) else {
            return false;
        };
        // The API's certificate may be from an authority that this node does not trust.
        matches!(self.context.peer_filter.unfiltered_transport.send(request).await, Ok(_) | Err(TransportError::Tls(_)))
    }
}

//! What the ledger leader knows of all nodes, as its heartbeats deliver it. It affects timing only, never a result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, HeaderValue};
use moefed_blobs::PeerHealth;
use moefed_protocol::api::{DOWN_NODES_HEADER, SLOW_NODES_HEADER};
use moefed_protocol::status::LostChunk;
use moefed_protocol::{NodeId, StripeIndex, SubmissionId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::digest::DigestComparison;
use crate::failure_detector::FailureDetector;
use crate::load::LoadState;
use crate::slow_nodes::SlowNodes;

/// A view that no heartbeat has renewed for this many ticks is discarded. A node that has heard no successor by then is
/// probably cut off itself, and must stop telling sites that the leader is down.
const VIEW_EXPIRY_TICK_COUNT: u32 = 14;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ClusterView {
    pub leader: Option<NodeId>,
    pub term: u64,
    pub down_nodes: BTreeSet<NodeId>,
    /// The nodes whose last report has a failed or a stalled write. Only the metrics use this.
    pub unwritable_nodes: BTreeSet<NodeId>,
    pub slow_nodes: SlowNodes,
    /// The replicas for which majorities wait. Sites cannot avoid them, so only the status uses this.
    pub blocking_nodes: SlowNodes,
    pub lost_chunks: BTreeSet<LostChunk>,
    pub digests: DigestComparison,
    /// Why the closing round is not published yet.
    pub publication_delay: Option<String>,
    pub load: LoadState,
}

impl ClusterView {
    fn format_headers(&self) -> Vec<(&'static str, HeaderValue)> {
        let format_header = |(name, nodes): (_, &BTreeSet<NodeId>)| {
            let ids = Vec::from_iter(nodes.iter().map(ToString::to_string)).join(",");
            (!ids.is_empty()).then(|| (name, ids.try_into().expect("digits and commas are a valid header value")))
        };
        let lists = [(SLOW_NODES_HEADER, &self.slow_nodes.nodes), (DOWN_NODES_HEADER, &self.down_nodes)];
        lists.into_iter().filter_map(format_header).collect()
    }

    pub fn list_lost_stripes(&self, id: SubmissionId) -> Vec<StripeIndex> {
        self.lost_chunks.iter().filter(|chunk| chunk.submission_id == id).map(|chunk| chunk.stripe).collect()
    }
}

#[derive(Default)]
pub(crate) struct ViewTracker {
    tracked: Mutex<TrackedView>,
    health: watch::Sender<PeerHealth>,
}

#[derive(Default)]
struct TrackedView {
    view: Arc<ClusterView>,
    headers: Vec<(&'static str, HeaderValue)>,
    leader: FailureDetector,
    down_since: BTreeMap<NodeId, Instant>,
}

impl ViewTracker {
    pub fn get_current(&self) -> Arc<ClusterView> {
        self.tracked.lock().view.clone()
    }

    /// Returns for how long every view has listed `node` as down.
    pub fn get_down_duration(&self, node: NodeId) -> Duration {
        self.tracked.lock().down_since.get(&node).map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn insert_headers(&self, headers: &mut HeaderMap) {
        for (name, value) in &self.tracked.lock().headers {
            headers.insert(*name, value.clone());
        }
    }

    /// Ignores the view of a deposed leader while its successor is heard. Returns whether `view` is accepted.
    pub fn record_heartbeat(&self, view: Arc<ClusterView>) -> bool {
        let mut tracked = self.tracked.lock();
        let is_accepted = view.term >= tracked.view.term || tracked.leader.is_down();
        if is_accepted {
            tracked.leader = FailureDetector::default();
            self.publish_view(&mut tracked, view);
        }
        is_accepted
    }

    /// Marks a silent leader as down, because nobody else can report that.
    pub fn record_tick(&self, own_id: NodeId) {
        let mut tracked = self.tracked.lock();
        tracked.leader.record_tick();
        if tracked.leader.silent_tick_count >= VIEW_EXPIRY_TICK_COUNT {
            self.publish_view(&mut tracked, Arc::default());
        } else if tracked.leader.is_down() {
            let mut view = ClusterView::clone(&tracked.view);
            view.down_nodes.extend(view.leader.filter(|leader| *leader != own_id));
            self.publish_view(&mut tracked, view.into());
        }
    }

    pub fn subscribe_health(&self) -> watch::Receiver<PeerHealth> {
        self.health.subscribe()
    }

    fn publish_view(&self, tracked: &mut TrackedView, view: Arc<ClusterView>) {
        let health = PeerHealth { down_nodes: view.down_nodes.clone(), slow_nodes: view.slow_nodes.nodes.clone() };
        self.health.send_if_modified(|current| std::mem::replace(current, health) != *current);
        let get_down_time = |node: &NodeId| (*node, tracked.down_since.get(node).copied().unwrap_or_else(Instant::now));
        tracked.down_since = view.down_nodes.iter().map(get_down_time).collect();
        (tracked.headers, tracked.view) = (view.format_headers(), view);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure_detector::DOWN_TICK_COUNT;

    fn create_view(leader: u32, term: u64) -> Arc<ClusterView> {
        Arc::new(ClusterView { leader: Some(NodeId(leader)), term, ..ClusterView::default() })
    }

    #[test]
    fn follower_marks_a_silent_leader_down_and_ignores_it_once_it_is_deposed() {
        let tracker = ViewTracker::default();
        tracker.record_heartbeat(create_view(1, 7));
        for _ in 0..DOWN_TICK_COUNT {
            assert!(tracker.get_current().down_nodes.is_empty());
            tracker.record_tick(NodeId(0));
        }
        assert_eq!(tracker.get_current().down_nodes, [NodeId(1)].into());
        tracker.record_heartbeat(create_view(2, 8));
        tracker.record_heartbeat(create_view(1, 7));
        assert_eq!(tracker.get_current().leader, Some(NodeId(2)));
    }
}

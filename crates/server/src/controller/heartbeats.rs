//! The leader's heartbeats: each request carries its view of the cluster, and each reply a node's report.

use std::sync::Arc;
use std::time::Duration;

use moefed_platform::TransportError;
use moefed_platform::process::spawn;
use moefed_protocol::NodeSpec;
use tokio::time::sleep;

use super::Controller;
use crate::cluster_view::{ClusterView, DOWN_TICK_COUNT, TICK_INTERVAL, get_down_tick_count};
use crate::peer::{CallError, NodeRequest, call_node};
use crate::status::NodeReport;

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node counts as congested for this many ticks after a heartbeat that took longer than one.
const CONGESTION_TICK_COUNT: u32 = 40;
/// A node counts as backlogged for this many ticks after it has reported so.
const BACKLOG_TICK_COUNT: u32 = 20;
/// Bounds the size of a heartbeat. Further lost chunks are listed once these have been uploaded again.
const MAX_LOST_CHUNK_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct NodeHealth {
    pub silent_tick_count: u32,
    /// The remaining ticks for which the node counts as congested.
    congestion_tick_count: u32,
    /// The remaining ticks for which the node counts as backlogged.
    backlog_tick_count: u32,
    /// Absent until the node answers this leader.
    pub report: Option<NodeReport>,
    is_heartbeat_in_flight: bool,
}

impl NodeHealth {
    pub fn is_down(&self) -> bool {
        self.silent_tick_count >= get_down_tick_count(self.is_congested())
    }

    fn is_congested(&self) -> bool {
        self.congestion_tick_count > 0 && std::env::var_os("MOEFED_WITHOUT_CONGESTED").is_none()
    }

    fn is_backlogged(&self) -> bool {
        self.backlog_tick_count > 0 && std::env::var_os("MOEFED_WITHOUT_BACKLOGGED").is_none()
    }

    fn record_tick(&mut self) {
        self.silent_tick_count = self.silent_tick_count.saturating_add(1);
        self.congestion_tick_count = self.congestion_tick_count.saturating_sub(1);
        self.backlog_tick_count = self.backlog_tick_count.saturating_sub(1);
    }

    fn record_report(&mut self, report: NodeReport) {
        // A node's first answer includes connecting, and one after a longer silence is a node's return.
        if self.report.is_some() && (2..get_down_tick_count(true)).contains(&self.silent_tick_count) {
            self.congestion_tick_count = CONGESTION_TICK_COUNT;
        }
        if report.shard.is_backlogged {
            self.backlog_tick_count = BACKLOG_TICK_COUNT;
        }
        (self.report, self.silent_tick_count) = (Some(report), 0);
    }

    pub fn get_current_report(&self) -> Option<&NodeReport> {
        self.report.as_ref().filter(|_| !self.is_down())
    }
}

impl Controller {
    pub(super) async fn run_heartbeats(self: Arc<Self>) {
        let context = &self.context;
        loop {
            context.view.record_tick(context.config.node_id);
            if self.is_leader() {
                self.send_heartbeats();
            } else {
                self.health.lock().clear();
            }
            context.update_shard_health();
            sleep(TICK_INTERVAL).await;
        }
    }

    fn send_heartbeats(self: &Arc<Self>) {
        let (nodes, previous_view) = (self.context.list_nodes(), self.context.view.get_current());
        let mut view = ClusterView {
            leader: Some(self.context.config.node_id),
            term: self.context.ledger.consensus.get_status().term,
            publication_delay: self.publication_delay.lock().clone(),
            ..ClusterView::default()
        };
        let mut recipients = Vec::new();
        let mut health_by_node = self.health.lock();
        health_by_node.retain(|id, _| nodes.iter().any(|node| node.id == *id));
        for node in nodes {
            let was_down = previous_view.down_nodes.contains(&node.id);
            let silent_tick_count = if was_down { DOWN_TICK_COUNT } else { 0 };
            let was_congested = previous_view.congested_nodes.contains(&node.id) && !was_down;
            let congestion_tick_count = if was_congested { CONGESTION_TICK_COUNT } else { 0 };
            let inherited_health = NodeHealth { silent_tick_count, congestion_tick_count, ..NodeHealth::default() };
            let health = health_by_node.entry(node.id).or_insert(inherited_health);
            health.record_tick();
            if health.is_down() {
                view.down_nodes.insert(node.id);
            } else if health.is_congested() {
                view.congested_nodes.insert(node.id);
            }
            if health.is_down() != was_down {
                tracing::info!(node = node.name, is_down = health.is_down(), "a node's liveness changed");
            }
            if let Some(report) = health.get_current_report() {
                view.backlogged_nodes.extend(health.is_backlogged().then_some(node.id));
                view.unreserved_bytes.insert(node.id, report.shard.unreserved_bytes);
                view.lost_chunks
                    .extend(report.shard.lost_chunks.iter().take(MAX_LOST_CHUNK_COUNT - view.lost_chunks.len()));
            }
            if !std::mem::replace(&mut health.is_heartbeat_in_flight, true) {
                recipients.push(node);
            }
        }
        // In an overloaded replica set one replica always trails, and avoiding it would only idle its outbound link. If a
        // slow node is the bottleneck, the backlog of the others ends and their reports count again.
        let reports = health_by_node.values().filter(|health| !health.is_backlogged());
        let reports = reports.filter_map(NodeHealth::get_current_report);
        let late_replicas: Vec<_> = reports.flat_map(|report| report.shard.late_replicas.iter().copied()).collect();
        let digests = health_by_node
            .iter()
            .map(|(id, health)| (*id, health.get_current_report().and_then(|report| report.digest)))
            .collect();
        drop(health_by_node);
        view.digests = previous_view.digests.compute_next(&digests, &self.context.ledger.consensus.get_status().voters);
        view.slow_nodes = self.context.ledger.read(|ledger| {
            previous_view.slow_nodes.compute_next(late_replicas.into_iter(), &ledger.get_placement().stripes)
        });
        if view.slow_nodes.nodes != previous_view.slow_nodes.nodes {
            tracing::info!(nodes = ?view.slow_nodes.nodes, "the slow nodes changed");
        }
        self.context.ledger.consensus.set_excluded_parents(view.slow_nodes.nodes.iter().map(|node| node.0).collect());
        let view = Arc::new(view);
        for node in recipients {
            spawn(self.clone().send_heartbeat(node, view.clone()));
        }
    }

    async fn send_heartbeat(self: Arc<Self>, node: NodeSpec, view: Arc<ClusterView>) {
        let result = call_node(&self.context, &node, NodeRequest::Heartbeat(view), HEARTBEAT_TIMEOUT).await;
        let mut health_by_node = self.health.lock();
        let Some(health) = health_by_node.get_mut(&node.id) else { return };
        health.is_heartbeat_in_flight = false;
        match result {
            Ok(report) => health.record_report(report),
            // No process listens there, so waiting for more silence would only delay the failover.
            Err(CallError::Transport(TransportError::Connect(_))) => {
                health.silent_tick_count = health.silent_tick_count.max(DOWN_TICK_COUNT);
                health.congestion_tick_count = 0;
            }
            Err(error) => tracing::debug!(node = node.name, %error, "heartbeat failed"),
        }
    }
}

//! The leader's heartbeats: each request carries its view of the cluster, and each reply a node's report.

use std::sync::Arc;
use std::time::Duration;

use moefed_platform::TransportError;
use moefed_platform::process::spawn;
use moefed_protocol::NodeSpec;
use moefed_rpc::CallError;
use tokio::time::{Instant, sleep};

use super::Controller;
use super::membership::get_replacement_delay;
use super::node_health::{NodeHealth, is_test_conclusive};
use crate::cluster_view::ClusterView;
use crate::failure_detector::{FailureDetector, TICK_INTERVAL};
use crate::probes::{HEARTBEAT, HeartbeatRequest};

const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the size of a heartbeat. Further lost chunks are listed once these have been uploaded again.
const MAX_LOST_CHUNK_COUNT: usize = 256;

impl Controller {
    pub(super) async fn run_heartbeats(self: Arc<Self>) {
        let context = &self.context;
        loop {
            context.view.record_tick(context.config.node_id);
            context.ledger.read(|ledger| {
                let is_pending = |id: &_| ledger.get_submission(id).is_some_and(|record| record.round.is_none());
                context.upload_activity.retain_uploads(is_pending);
            });
            if self.is_leader() {
                self.copy_api_reachability();
                self.send_heartbeats();
            } else {
                self.health.lock().clear();
            }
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
        for (_, health) in health_by_node.extract_if(.., |id, _| nodes.iter().all(|node| node.id != *id)) {
            if health.get_current_report().is_some() {
                *self.node_removed_at.lock() = Some(Instant::now());
            }
        }
        for node in nodes {
            let was_down = previous_view.down_nodes.contains(&node.id);
            let detector = FailureDetector::new(was_down);
            let health = health_by_node.entry(node.id).or_insert(NodeHealth { detector, ..NodeHealth::default() });
            health.record_tick();
            if health.detector.is_down() {
                view.down_nodes.insert(node.id);
            }
            if health.detector.is_down() != was_down {
                tracing::info!(node = node.name, is_down = health.detector.is_down(), "a node's liveness changed");
            }
            if let Some(report) = health.get_current_report() {
                view.unwritable_nodes.extend((!report.can_write()).then_some(node.id));
                view.lost_chunks
                    .extend(report.shard.lost_chunks.iter().take(MAX_LOST_CHUNK_COUNT - view.lost_chunks.len()));
            }
            if !std::mem::replace(&mut health.is_heartbeat_in_flight, true) {
                recipients.push(node);
            }
        }
        let reports = health_by_node.values().filter_map(NodeHealth::get_current_report);
        let blocking_replicas: Vec<_> = reports.clone().flat_map(|report| report.blocking_replicas.clone()).collect();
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
        view.blocking_nodes =
            previous_view.blocking_nodes.compute_next(blocking_replicas.into_iter(), &Default::default());
        if view.slow_nodes.nodes != previous_view.slow_nodes.nodes {
            tracing::info!(nodes = ?view.slow_nodes.nodes, "the slow nodes changed");
        }
        view.load = self.sample_load(&view);
        let view = Arc::new(view);
        for node in recipients {
            spawn(self.clone().send_heartbeat(node, view.clone()));
        }
    }

    async fn send_heartbeat(self: Arc<Self>, node: NodeSpec, view: Arc<ClusterView>) {
        let (sent_at, leader_index) = (Instant::now(), self.context.ledger.get_applied_index());
        let replacement_delay = self.context.ledger.read_cluster(get_replacement_delay);
        let result = self
            .context
            .rpc
            .call_node(&node, &HEARTBEAT, &HeartbeatRequest::Heartbeat(view.clone()), HEARTBEAT_TIMEOUT)
            .await;
        // A node that is stopping exits once it is listed as down, so its stripes must have substitutes by then.
        let may_stop = result.as_ref().is_ok_and(|report| report.is_stopping)
            && node.id != self.context.config.node_id
            && self.has_stripe_majorities(|other| other != node.id && !view.down_nodes.contains(&other));
        let mut health_by_node = self.health.lock();
        let is_conclusive = is_test_conclusive(&health_by_node);
        let Some(health) = health_by_node.get_mut(&node.id) else { return };
        health.is_heartbeat_in_flight = false;
        match result {
            Ok(_) if may_stop => health.record_refused_connection(),
            Ok(report) => {
                health.record_report(report, sent_at.elapsed(), leader_index, replacement_delay, is_conclusive)
            }
            Err(CallError::Transport(TransportError::Connect(_))) => health.record_refused_connection(),
            Err(error) => tracing::debug!(node = node.name, %error, "heartbeat failed"),
        }
    }
}

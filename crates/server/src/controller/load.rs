//! Connects the nodes' reports and the ledger to [`crate::load`], on the leader.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_platform::process::get_unix_millis;
use moefed_protocol::api::is_down_report_credible;
use moefed_protocol::{NodeId, Version};

use super::Controller;
use crate::cluster_view::ClusterView;
use crate::load::{Condition, LoadSample, LoadState, NodeFailures, should_delay_close};

/// A removed node can hold a site's request until its read barrier times out, and no heartbeat collects that delay.
const REMOVAL_FAILOVER_DURATION: Duration = Duration::from_secs(5);

impl Controller {
    /// Advances the load's state by the tick that produced `view`.
    pub(super) fn sample_load(&self, view: &ClusterView) -> LoadState {
        let (period_key, duration_ms, start_ms) = self.context.ledger.read(|ledger| {
            let (version, round) = (ledger.get_latest_version(), ledger.get_round(ledger.get_open_round()));
            let (deadline_ms, duration_ms) = round.map_or((0, 0), |round| (round.deadline_ms, round.duration_ms));
            let published_at_ms = ledger.get_round(version).and_then(|round| round.published_at_ms).unwrap_or(0);
            ((version, deadline_ms), duration_ms, published_at_ms.max(deadline_ms.saturating_sub(duration_ms)))
        });
        let unavailable_nodes = &view.down_nodes | &view.unwritable_nodes;
        let has_majorities = unavailable_nodes.is_empty()
            || self.context.ledger.read(|ledger| {
                ledger
                    .get_placement()
                    .stripes
                    .iter()
                    .all(|stripe| stripe.has_majority(|node| !unavailable_nodes.contains(&node)))
            });
        let is_available = has_majorities && !self.is_api_unreachable.load(Ordering::Relaxed);
        let delays = self.map_reports(|report| report.load.has_delayed_chunks);
        let sample = LoadSample {
            term: view.term,
            period_key,
            period: Duration::from_millis(duration_ms),
            period_age: Duration::from_millis(get_unix_millis().saturating_sub(start_ms).min(2 * duration_ms)),
            is_overdue: self.context.ledger.read(|ledger| ledger.get_remaining_ms(get_unix_millis()) == Some(0)),
            condition: if is_available { self.find_worst_condition() } else { Condition::Outage },
            failures: self.classify_failures(view),
            is_overloaded: 2 * delays.values().filter(|has_delayed| **has_delayed).count() > delays.len(),
            stored_bytes: self.map_reports(|report| report.load.stored_bytes),
            delayed_bytes: self.map_reports(|report| report.load.delayed_bytes.unwrap_or(report.load.stored_bytes)),
        };
        let state = self.context.load.record_sample(sample);
        self.context.ledger.read(|ledger| self.context.load.track_exposed_submissions(ledger));
        state
    }

    fn classify_failures(&self, view: &ClusterView) -> NodeFailures {
        let health_by_node = self.health.lock();
        let mut nodes =
            Vec::from_iter(health_by_node.iter().filter(|(_, it)| it.requires_failover()).map(|(id, _)| *id));
        let is_believed = is_down_report_credible(view.down_nodes.len(), health_by_node.len());
        let has_silent_node = health_by_node.values().any(|it| it.detector.is_down() && !it.detector.is_refusing);
        drop(health_by_node);
        nodes.retain(|node| self.may_receive_requests(*node));
        let is_removal_recent = self.node_removed_at.lock().is_some_and(|it| it.elapsed() < REMOVAL_FAILOVER_DURATION);
        if is_removal_recent || nodes.iter().any(|node| !(is_believed && view.down_nodes.contains(node))) {
            NodeFailures::Unannounced
        } else if nodes.is_empty() {
            NodeFailures::None
        } else {
            NodeFailures::Announced {
                set_id: BuildHasherDefault::<DefaultHasher>::new().hash_one(nodes),
                has_silent_node,
            }
        }
    }

    /// Returns whether sites may still send requests to `node`, which cannot serve them.
    fn may_receive_requests(&self, node: NodeId) -> bool {
        self.context.ledger.read(|ledger| {
            ledger.iterate_nodes().any(|record| record.spec.id == node && !record.is_failed)
                || ledger.get_placement().stripes.iterate_distinct().any(|stripe| stripe.is_held_by(node))
        })
    }

    fn find_worst_condition(&self) -> Condition {
        let health_by_node = self.health.lock();
        let conditions = health_by_node.iter().filter_map(|(node, health)| {
            let condition = health.get_current_report()?.load.condition;
            let is_late = health.detector.is_late(self.context.rpc.round_trips.get_round_trip(*node));
            Some(if is_late { condition.max(Condition::Delayed) } else { condition })
        });
        conditions.max().unwrap_or_default()
    }

    /// Returns whether `round`, whose deadline has passed, may close now. If so, it plans the next round.
    pub(super) fn prepare_close(&self, round: Version) -> bool {
        let (load, term) = (&self.context.load, self.context.ledger.consensus.get_status().term);
        let exposed_ids = load.get_exposed_ids();
        let reports = self.map_reports(|report| report.load.uploads.clone());
        self.context.ledger.read(|ledger| {
            let Some(state) = ledger.get_round(round) else { return true };
            let Some(overdue_ms) = get_unix_millis().checked_sub(state.deadline_ms) else { return true };
            let (period, overdue) = (Duration::from_millis(state.duration_ms), Duration::from_millis(overdue_ms));
            let is_delayed = |load: LoadState| {
                should_delay_close(ledger, load.delay, reports.values().flatten(), exposed_ids.as_deref(), overdue)
            };
            if overdue < ledger.get_settings().get_max_close_delay(period)
                && load.get_current_state(term).is_none_or(is_delayed)
            {
                return false;
            }
            load.plan_next_round(ledger, round, overdue);
            true
        })
    }
}

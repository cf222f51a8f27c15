//! What the leader knows of one node.
//!
//! A report shows a *usable* node if it has caught up, applies the ledger, can write, and has not failed the test of its
//! data path. A node fails once there has been no such report for `replace_node_after`; see journal/node-health.md.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_protocol::NodeId;
use tokio::time::Instant;

use super::membership::MIN_REPLACEMENT_DELAY;
use crate::data_path::DataPathStatus;
use crate::failure_detector::{FailureDetector, TICK_INTERVAL};
use crate::probes::NodeReport;

/// The first report after a node's pause includes the pause in a barrier's age.
const MIN_STALLED_REPORT_COUNT: u32 = 2;
const MIN_CRASH_LOOP_COUNT: u32 = 3;
/// A crash loop ends once a process has answered for this long, or for `replace_node_after` if that is shorter.
const MAX_CRASH_LOOP_UPTIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct NodeHealth {
    pub detector: FailureDetector,
    /// Absent until the node answers this leader.
    pub report: Option<NodeReport>,
    pub is_heartbeat_in_flight: bool,
    /// The longest round trip of a recent heartbeat. It decays by an eighth with each answer.
    pub peak_round_trip: Duration,
    /// The consecutive reports of a stalled read barrier.
    pub stalled_report_count: u32,
    /// The node's API address has stopped answering the leader, while its peer address still does.
    pub is_api_unreachable: bool,
    /// The ticks since the last answer of a process that had caught up. A crash loop does not reset it.
    pub unavailable_tick_count: u32,
    /// Since when every answer of the node says that it is catching up.
    pub catching_up_since: Option<Instant>,
    /// The ticks since the last report of a usable node.
    pub unusable_tick_count: u32,
    /// The last report showed a usable node that had passed the test of its data path.
    pub is_verified: bool,
    /// The reports since the last refused connection.
    pub process_report_count: u32,
    /// The consecutive processes that have answered and then ended, with no long uptime between them.
    pub crash_count: u32,
    /// The ticks since the first of those crashes.
    pub crash_loop_tick_count: u32,
    /// The consecutive failed checks of the node's link with each peer that is up.
    pub link_failure_counts: BTreeMap<NodeId, u32>,
    /// Since when the node cannot write its ledger or its store.
    pub write_blocked_since: Option<Instant>,
}

impl NodeHealth {
    pub fn record_tick(&mut self) {
        self.detector.record_tick();
        self.unusable_tick_count = self.unusable_tick_count.saturating_add(1);
        self.unavailable_tick_count =
            self.unavailable_tick_count.saturating_add(1).max(self.detector.silent_tick_count);
        self.crash_loop_tick_count =
            if self.crash_count > 0 { self.crash_loop_tick_count.saturating_add(1) } else { 0 };
    }

    pub fn record_refused_connection(&mut self) {
        self.detector.record_refused_connection();
        self.crash_count += u32::from(std::mem::take(&mut self.process_report_count) > 0);
    }

    /// A process that ends soon after each start can give a usable report in between.
    fn has_been_crashing_for(&self, duration: Duration) -> bool {
        self.crash_count >= MIN_CRASH_LOOP_COUNT && TICK_INTERVAL * self.crash_loop_tick_count >= duration
    }

    /// `down_duration` includes the terms of earlier leaders, whose own links may have been broken. So it counts, like
    /// the node's own measurement, only once this leader has confirmed it for [`MIN_REPLACEMENT_DELAY`].
    pub fn has_failed(&self, replacement_delay: Duration, down_duration: Duration) -> bool {
        let unusable_duration = TICK_INTERVAL * self.unusable_tick_count;
        let write_blocked_duration = self.get_current_report().and_then(|report| report.write_blocked_duration);
        let longest_duration = unusable_duration.max(down_duration).max(write_blocked_duration.unwrap_or_default());
        (unusable_duration >= MIN_REPLACEMENT_DELAY && longest_duration >= replacement_delay)
            || (self.detector.is_down() && self.has_been_crashing_for(replacement_delay))
    }

    pub fn has_recovered(&self, replacement_delay: Duration) -> bool {
        self.is_verified && !self.detector.is_down() && !self.has_been_crashing_for(replacement_delay)
    }

    pub fn has_been_write_blocked_for(&self, duration: Duration) -> bool {
        self.write_blocked_since.is_some_and(|time| time.elapsed() >= duration)
    }

    /// A node that has been catching up for all of `duration` counts as down, because it stores nothing.
    pub fn has_been_down_for(&self, duration: Duration) -> bool {
        (self.detector.is_down() || self.catching_up_since.is_some_and(|time| time.elapsed() >= duration))
            && self.get_unavailable_duration() >= duration
    }

    pub fn get_unavailable_duration(&self) -> Duration {
        TICK_INTERVAL * self.unavailable_tick_count
    }

    /// Returns whether a site that sends a request to this node has to repeat it on another.
    pub fn requires_failover(&self) -> bool {
        self.detector.is_down() || self.is_api_unreachable || self.stalled_report_count >= MIN_STALLED_REPORT_COUNT
    }

    /// `leader_index` is the leader's applied index when it sent the heartbeat. A failed test of the data path counts
    /// only if `is_test_conclusive`.
    pub fn record_report(
        &mut self,
        report: NodeReport,
        round_trip: Duration,
        leader_index: u64,
        replacement_delay: Duration,
        is_test_conclusive: bool,
    ) {
        self.detector.record_answer();
        self.process_report_count = self.process_report_count.saturating_add(1);
        if TICK_INTERVAL * self.process_report_count >= replacement_delay.min(MAX_CRASH_LOOP_UPTIME) {
            self.crash_count = 0;
        }
        let index = report.consensus.applied_index;
        let is_lagging = index < leader_index
            && self.report.as_ref().is_none_or(|previous| index <= previous.consensus.applied_index);
        let is_working = !is_lagging && !report.consensus.is_catching_up && report.can_write();
        if is_working && !(is_test_conclusive && matches!(report.data_path, DataPathStatus::Failed(_))) {
            self.unusable_tick_count = 0;
        }
        self.is_verified = is_working && report.data_path == DataPathStatus::Passed;
        self.peak_round_trip = round_trip.max(self.peak_round_trip * 7 / 8);
        // A node that stores chunks late is overloaded, and its queue already counts that delay.
        let is_stalled = report.load.has_stalled_barrier && !report.load.has_delayed_chunks;
        self.stalled_report_count = if is_stalled { self.stalled_report_count.saturating_add(1) } else { 0 };
        if !report.consensus.is_catching_up {
            self.unavailable_tick_count = 0;
        }
        let now = Instant::now();
        self.catching_up_since = report.consensus.is_catching_up.then(|| self.catching_up_since.unwrap_or(now));
        self.write_blocked_since = (!report.can_write()).then(|| self.write_blocked_since.unwrap_or(now));
        self.report = Some(report);
    }

    pub fn get_current_report(&self) -> Option<&NodeReport> {
        self.report.as_ref().filter(|_| !self.detector.is_down())
    }
}

/// Returns whether most nodes that are up pass the test of the data path. Otherwise the cause is not in single nodes.
pub(super) fn is_test_conclusive(health_by_node: &BTreeMap<NodeId, NodeHealth>) -> bool {
    let reports = health_by_node.values().filter_map(NodeHealth::get_current_report);
    2 * reports.clone().filter(|report| report.data_path == DataPathStatus::Passed).count() > reports.count()
}

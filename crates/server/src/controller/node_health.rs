//! What the leader knows of one node.

use crate::failure_detector::FailureDetector;
use crate::probes::NodeReport;

/// A node counts as backlogged for this many ticks after it has reported so.
const BACKLOG_TICK_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct NodeHealth {
    pub detector: FailureDetector,
    /// The remaining ticks for which the node counts as backlogged.
    pub backlog_tick_count: u32,
    /// Absent until the node answers this leader.
    pub report: Option<NodeReport>,
    pub is_heartbeat_in_flight: bool,
}

impl NodeHealth {
    pub fn is_backlogged(&self) -> bool {
        self.backlog_tick_count > 0 && std::env::var_os("MOEFED_WITHOUT_BACKLOGGED").is_none()
    }

    pub fn record_tick(&mut self) {
        self.detector.record_tick();
        self.backlog_tick_count = self.backlog_tick_count.saturating_sub(1);
    }

    pub fn record_report(&mut self, report: NodeReport) {
        if report.shard.is_backlogged {
            self.backlog_tick_count = BACKLOG_TICK_COUNT;
        }
        self.detector.record_answer();
        self.report = Some(report);
    }

    pub fn get_current_report(&self) -> Option<&NodeReport> {
        self.report.as_ref().filter(|_| !self.detector.is_down())
    }
}

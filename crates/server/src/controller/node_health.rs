//! What the leader knows of one node.

use crate::failure_detector::FailureDetector;
use crate::probes::NodeReport;

#[derive(Default)]
pub(super) struct NodeHealth {
    pub detector: FailureDetector,
    /// Absent until the node answers this leader.
    pub report: Option<NodeReport>,
    pub is_heartbeat_in_flight: bool,
}

impl NodeHealth {
    pub fn record_report(&mut self, report: NodeReport) {
        self.detector.record_answer();
        self.report = Some(report);
    }

    pub fn get_current_report(&self) -> Option<&NodeReport> {
        self.report.as_ref().filter(|_| !self.detector.is_down())
    }
}

//! Decides when a silent node is down. The leader has a detector for every node, and each node has one for the leader.
//!
//! Silence is measured in this node's own ticks, not in elapsed time, so a pause of this node marks no other as down.

use std::time::Duration;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(150);
/// A node that is silent for this many ticks is down.
pub(crate) const DOWN_TICK_COUNT: u32 = 4;
/// Replaces [`DOWN_TICK_COUNT`] for a congested node. Sites send their chunks again when a node is reported down, so a
/// false report adds load where there is already too much; see journal/ingest-scaling.md.
const CONGESTED_DOWN_TICK_COUNT: u32 = 12;
/// A node counts as congested for this many ticks after a heartbeat that took longer than one.
const CONGESTION_TICK_COUNT: u32 = 40;

#[derive(Default)]
pub(crate) struct FailureDetector {
    pub silent_tick_count: u32,
    /// The remaining ticks for which the node counts as congested.
    congestion_tick_count: u32,
}

impl FailureDetector {
    /// Continues from a view's verdicts.
    pub fn new(is_down: bool, is_congested: bool) -> Self {
        let congestion_tick_count = if is_congested && !is_down { CONGESTION_TICK_COUNT } else { 0 };
        Self { silent_tick_count: if is_down { DOWN_TICK_COUNT } else { 0 }, congestion_tick_count }
    }

    pub fn is_down(&self) -> bool {
        self.silent_tick_count >= if self.is_congested() { CONGESTED_DOWN_TICK_COUNT } else { DOWN_TICK_COUNT }
    }

    pub fn is_congested(&self) -> bool {
        self.congestion_tick_count > 0
    }

    pub fn record_tick(&mut self) {
        self.silent_tick_count = self.silent_tick_count.saturating_add(1);
        self.congestion_tick_count = self.congestion_tick_count.saturating_sub(1);
    }

    pub fn record_answer(&mut self, is_first: bool) {
        // A node's first answer includes connecting, and one after a longer silence is a node's return.
        if !is_first && (2..CONGESTED_DOWN_TICK_COUNT).contains(&self.silent_tick_count) {
            self.congestion_tick_count = CONGESTION_TICK_COUNT;
        }
        self.silent_tick_count = 0;
    }

    /// No process listens at the node's address, so waiting for more silence would only delay the failover.
    pub fn record_refused_connection(&mut self) {
        *self = Self { silent_tick_count: self.silent_tick_count.max(DOWN_TICK_COUNT), congestion_tick_count: 0 };
    }
}

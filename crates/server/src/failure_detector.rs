//! Decides when a silent node is down. The leader has a detector for every node, and each node has one for the leader.
//!
//! Silence is measured in this node's own ticks, not in elapsed time, so a pause of this node marks no other as down.

use std::time::Duration;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(150);
/// A node that is silent for this many ticks is down.
pub(crate) const DOWN_TICK_COUNT: u32 = 4;

#[derive(Default)]
pub(crate) struct FailureDetector {
    pub silent_tick_count: u32,
    /// The node has refused a connection since its last answer, so it keeps no request waiting.
    pub is_refusing: bool,
}

impl FailureDetector {
    /// Continues from a view's verdict.
    pub fn new(is_down: bool) -> Self {
        Self { silent_tick_count: if is_down { DOWN_TICK_COUNT } else { 0 }, is_refusing: false }
    }

    pub fn is_down(&self) -> bool {
        self.silent_tick_count >= DOWN_TICK_COUNT
    }

    /// Returns whether more ticks have passed than between two answers of a healthy node at `round_trip`.
    pub fn is_late(&self, round_trip: Duration) -> bool {
        // The next heartbeat is sent at the first tick after an answer. Half a tick is left for the node's work.
        self.silent_tick_count > 1 + (round_trip + TICK_INTERVAL / 2).div_duration_f64(TICK_INTERVAL) as u32
    }

    pub fn record_tick(&mut self) {
        self.silent_tick_count = self.silent_tick_count.saturating_add(1);
    }

    pub fn record_answer(&mut self) {
        *self = Self::default();
    }

    /// No process listens at the node's address, so waiting for more silence would only delay the failover.
    pub fn record_refused_connection(&mut self) {
        self.silent_tick_count = self.silent_tick_count.max(DOWN_TICK_COUNT);
        self.is_refusing = true;
    }
}

//! Detects that this node gets no read barrier. Sites then fail over from it, although it may answer heartbeats.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::queue::{QueueEntry, ServiceQueue};

const MAX_BARRIER_AGE: Duration = Duration::from_millis(400);
/// A barrier may wait for the previous one, for its own query, and then for the entries that it covers.
const ROUND_TRIPS_PER_BARRIER: u32 = 4;

#[derive(Default)]
pub(crate) struct BarrierTracker {
    pending: ServiceQueue,
    /// The leader and the end of the latest barrier, if that failed while a leader was known.
    failure: Mutex<Option<(u32, Instant)>>,
}

impl BarrierTracker {
    /// The result must be kept until the barrier ends. A cancelled barrier is no failure.
    pub fn add_barrier(&self) -> QueueEntry<'_> {
        self.pending.add_request()
    }

    pub fn record_result(&self, has_failed: bool, leader: Option<u32>) {
        *self.failure.lock() = leader.filter(|_| has_failed).map(|leader| (leader, Instant::now()));
    }

    /// Returns whether a barrier is overdue, or the latest one has failed under `leader` within `failure_lifetime`.
    pub fn is_stalled(&self, leader: Option<u32>, failure_lifetime: Duration, round_trip: Duration) -> bool {
        self.pending.get_max_age() > MAX_BARRIER_AGE + ROUND_TRIPS_PER_BARRIER * round_trip
            || self.failure.lock().is_some_and(|(id, time)| leader == Some(id) && time.elapsed() < failure_lifetime)
    }
}

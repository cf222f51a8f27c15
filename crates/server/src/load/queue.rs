//! The requests of uploading sites that this node has received in full and not yet answered.
//!
//! Their age is the cluster's own delay, whether a processor, a disk, a link between nodes or the ledger causes it. A
//! slow site cannot raise it, because the time to receive a body is excluded.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Condition;

/// A healthy node works on a request for a few tens of milliseconds.
pub(super) const MAX_PROCESSING_DURATION: Duration = Duration::from_millis(200);
/// A commit takes up to this many round trips between nodes, and so does a copy on a connection that has been idle.
const ROUND_TRIPS_PER_REQUEST: u32 = 5;
/// Spans the intervals in which an overloaded node happens to have no request.
pub(super) const DELAY_LIFETIME: Duration = Duration::from_secs(3);

/// Returns the age from which a request counts as delayed. `round_trip` is that of the node's farthest peer.
fn compute_max_healthy_age(round_trip: Duration) -> Duration {
    MAX_PROCESSING_DURATION + ROUND_TRIPS_PER_REQUEST * round_trip
}

#[derive(Default)]
pub(crate) struct ServiceQueue {
    /// By arrival index.
    arrival_times: Mutex<BTreeMap<u64, Instant>>,
    arrival_count: AtomicU64,
    /// As of the latest report.
    round_trip: Mutex<Duration>,
    stored_bytes: AtomicU64,
    /// The part of `stored_bytes` that was delayed.
    delayed_bytes: AtomicU64,
    /// When a delayed chunk was last stored.
    delayed_at: Mutex<Option<Instant>>,
}

/// Keeps a request in the queue until it is dropped.
pub(crate) struct QueueEntry<'a>(&'a ServiceQueue, u64);

impl QueueEntry<'_> {
    /// Ends a request whose chunks are on a majority.
    pub fn record_stored_bytes(self, byte_count: usize) {
        let Self(queue, index) = self;
        queue.stored_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        if queue.arrival_times.lock()[&index].elapsed() > compute_max_healthy_age(*queue.round_trip.lock()) {
            queue.delayed_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            *queue.delayed_at.lock() = Some(Instant::now());
        }
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.0.arrival_times.lock().remove(&self.1);
    }
}

impl ServiceQueue {
    pub fn add_request(&self) -> QueueEntry<'_> {
        let index = self.arrival_count.fetch_add(1, Ordering::Relaxed);
        self.arrival_times.lock().insert(index, Instant::now());
        QueueEntry(self, index)
    }

    pub(super) fn get_max_age(&self) -> Duration {
        self.arrival_times.lock().values().next().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub(super) fn has_delayed_chunks(&self) -> bool {
        self.delayed_at.lock().is_some_and(|time| time.elapsed() < DELAY_LIFETIME)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn get_delayed_bytes(&self) -> u64 {
        self.delayed_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn set_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock() = round_trip;
    }

    pub(super) fn get_condition(&self) -> Condition {
        let max_age = compute_max_healthy_age(*self.round_trip.lock());
        let (arrival_times, now) = (self.arrival_times.lock(), Instant::now());
        match arrival_times.values().take_while(|time| now - **time > max_age).count() {
            0 => Condition::Healthy,
            old_count if 2 * old_count < arrival_times.len() => Condition::Delayed,
            _ => Condition::Saturated,
        }
    }
}

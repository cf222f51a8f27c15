//! When the next transfer of a set starts, so that the link stays busy with no more bytes in flight than that takes.
//!
//! The window is the measured delivery rate times a horizon that covers the round trip and the nodes' latency, so it
//! grows until the link is the limit. Starts are paced: transfers that start together share the link, end together
//! and leave it idle for a round trip. A refusal of an upload halves the window, and the nodes' warning of one
//! suspends it.
//!
//! A transfer that later ones have overtaken no longer waits for the link, but for its node. It leaves the window, so that a
//! few slow replies do not leave the link idle.
//!
//! Packet loss limits the bytes that one TCP connection carries in a round trip, so a long link runs enough transfers,
//! on separate connections, to cover its bandwidth-delay product. journal/lossy-links.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::Direction;
use super::link_estimate::LinkEstimate;

/// The node latency that leaves the link busy. It is also about how much link time a crash of the site wastes.
const WINDOW_HORIZON: Duration = Duration::from_millis(700);
/// An upload waits for about this many round trips between nodes.
const PEER_ROUND_TRIPS: u32 = 3;
/// A transfer is overtaken once later ones have delivered this many times its size.
const OVERTAKING_FACTOR: u64 = 2;
/// The bytes in flight, with the overtaken ones, are at most this many windows.
const MAX_WINDOW_COUNT: u64 = 4;
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// The upload window starts at this size and grows by the delivered bytes. All sites may start at once, so a rate that
/// was measured while they were idle would overflow the nodes' buffers, and a refused chunk has to be sent again.
const INITIAL_UPLOAD_WINDOW_BYTES: u64 = 2 << 20;
/// After the nodes' warning of low memory, only `MIN_TRANSFER_COUNT` transfers run for this long.
pub(crate) const LOW_MEMORY_DURATION: Duration = Duration::from_millis(500);
const MIN_TRANSFER_COUNT: usize = 3;
const MAX_TRANSFER_COUNT: usize = 128;
/// About the congestion window of CUBIC at 1% packet loss.
const BYTES_PER_CONNECTION: f64 = 16e3;
const MAX_CONNECTION_COUNT: usize = 16;
/// Below this round trip, extra transfers would take more of the nodes' memory than they gain.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(40);
const PACING_GAIN: f64 = 3.0;
/// A transfer may start this much early, because the timer has no finer resolution.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// Later starts make up for a delay up to this length, such as that of a process that waits for a CPU.
const MAX_PACING_CREDIT: Duration = Duration::from_millis(20);

/// Returns the connections that sustain `bytes_per_second` despite packet loss. With less loss than
/// [`BYTES_PER_CONNECTION`] assumes they carry more, so the count grows until the link is the limit.
pub(crate) fn compute_connection_count(bytes_per_second: f64, round_trip: Duration) -> usize {
    let count = (bytes_per_second * round_trip.as_secs_f64() / BYTES_PER_CONNECTION).ceil() as usize;
    if round_trip < LONG_ROUND_TRIP { 1 } else { count.clamp(1, MAX_CONNECTION_COUNT) }
}

struct RunningTransfer {
    expected_bytes: u64,
    /// What the transfers that started later have delivered.
    later_bytes: u64,
}

pub(crate) struct Window {
    direction: Direction,
    /// By the index of their start.
    running: BTreeMap<usize, RunningTransfer>,
    start_count: usize,
    pub delivered_bytes: u64,
    next_start_at: Instant,
}

impl Window {
    pub fn new(direction: Direction, now: Instant) -> Self {
        Self { direction, running: BTreeMap::new(), start_count: 0, delivered_bytes: 0, next_start_at: now }
    }

    /// Returns how long the next transfer waits, or `None` if another must end first.
    pub fn get_start_delay(&self, link: &LinkEstimate, round_trip: Duration, now: Instant) -> Option<Duration> {
        let is_memory_low = link.low_memory_at.is_some_and(|time| now - time < LOW_MEMORY_DURATION);
        let limit_bytes = if is_memory_low { 0 } else { MAX_WINDOW_BYTES.min(link.max_window_bytes) };
        let rate = link.get_peak_rate();
        let ramp_bytes = match self.direction {
            Direction::Upload => limit_bytes.min(INITIAL_UPLOAD_WINDOW_BYTES + self.delivered_bytes),
            Direction::Download => limit_bytes,
        };
        let horizon = WINDOW_HORIZON + 2 * round_trip + PEER_ROUND_TRIPS * link.peer_round_trip;
        let window_bytes = (rate * horizon.as_secs_f64()) as u64;
        let running_bytes: u64 = self.running.values().map(|transfer| transfer.expected_bytes).sum();
        let queued = self.running.values().filter(|it| it.later_bytes < OVERTAKING_FACTOR * it.expected_bytes);
        let queued_bytes: u64 = queued.map(|transfer| transfer.expected_bytes).sum();
        // A large chunk takes seconds on a lossy connection, so the connections of a measured link skip the ramp.
        let connection_bytes = if link.is_measured() { limit_bytes } else { ramp_bytes };
        let has_capacity = self.running.len() < MIN_TRANSFER_COUNT
            || (self.running.len() < compute_connection_count(rate, round_trip) && running_bytes < connection_bytes)
            || (self.running.len() < MAX_TRANSFER_COUNT
                && queued_bytes < window_bytes
                && running_bytes < ramp_bytes.min(window_bytes.saturating_mul(MAX_WINDOW_COUNT)));
        let delay = self.next_start_at - now;
        has_capacity.then_some(if self.running.is_empty() || delay < TIMER_RESOLUTION { Duration::ZERO } else { delay })
    }

    /// Returns the transfer's index for [`Self::record_end`].
    pub fn record_start(&mut self, expected_bytes: u64, link: &LinkEstimate, now: Instant) -> usize {
        let due_at = if self.running.is_empty() { now } else { self.next_start_at };
        let unrecovered_delay = (now - due_at).saturating_sub(MAX_PACING_CREDIT);
        let interval = Duration::from_secs_f64(expected_bytes as f64 / (PACING_GAIN * link.get_peak_rate()));
        self.next_start_at = due_at + unrecovered_delay + interval;
        self.start_count += 1;
        self.running.insert(self.start_count, RunningTransfer { expected_bytes, later_bytes: 0 });
        self.start_count
    }

    pub fn record_end(&mut self, index: usize, actual_bytes: u64) {
        self.running.remove(&index);
        self.running.range_mut(..index).for_each(|(_, transfer)| transfer.later_bytes += actual_bytes);
        self.delivered_bytes += actual_bytes;
    }
}

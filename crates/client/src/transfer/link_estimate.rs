//! What the transfers so far say about one direction of the link: its rate, and when it was idle.
//!
//! The time that a transfer takes says little about its node, because most of it is spent in the site's own queue. But
//! if the link is idle while the transfer is outstanding, the node is the cause, and that time is the site's overhead.

use std::time::Duration;

use tokio::time::Instant;

use super::Direction;
use super::link_rate::RateHistory;

/// The peak rate is the highest sample of the current and the previous period.
const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
/// The peak rates that size the window until one is measured or restored.
const INITIAL_UPLINK_BYTES_PER_SECOND: f64 = 1e6;
const INITIAL_DOWNLINK_BYTES_PER_SECOND: f64 = 6e6;
/// The rate that durations are estimated with until one is measured: 0.2 Mbps.
const SLOWEST_BYTES_PER_SECOND: f64 = 25e3;
/// A sample can exceed the link's rate, so the link counts as busy for this many times as long as the samples explain.
const BUSY_TIME_FACTOR: f64 = 1.5;
const MIN_LIFETIME: Duration = Duration::from_millis(1);
/// After a refusal the window grows by the delivered bytes divided by this, so it doubles in about 11 windows.
const WINDOW_GROWTH_DIVISOR: u64 = 16;

/// Rates are in bytes per second.
pub(crate) struct LinkEstimate {
    previous_peak: f64,
    current_peak: f64,
    period_started_at: Instant,
    pub history: RateHistory,
    delivered_bytes: u64,
    pub delivered_at: Option<Instant>,
    pub in_flight_bytes: u64,
    /// The limit on bytes in flight that refusals have set in the current set of transfers.
    pub max_window_bytes: u64,
    /// The longest between the nodes that copy this direction's payloads.
    pub peer_round_trip: Duration,
    /// When most of the nodes in use last said that their memory for uploads is running out.
    pub low_memory_at: Option<Instant>,
    /// When the link will have carried all that has been started.
    busy_until: Instant,
    /// The total idle time before `busy_until`.
    idle_duration: Duration,
}

pub(crate) struct TransferStart {
    time: Instant,
    delivered_bytes: u64,
}

impl LinkEstimate {
    pub fn new(direction: Direction, now: Instant) -> Self {
        Self {
            previous_peak: match direction {
                Direction::Upload => INITIAL_UPLINK_BYTES_PER_SECOND,
                Direction::Download => INITIAL_DOWNLINK_BYTES_PER_SECOND,
            },
            current_peak: 0.0,
            period_started_at: now,
            history: RateHistory::default(),
            delivered_bytes: 0,
            delivered_at: None,
            in_flight_bytes: 0,
            max_window_bytes: u64::MAX,
            peer_round_trip: Duration::ZERO,
            low_memory_at: None,
            busy_until: now,
            idle_duration: Duration::ZERO,
        }
    }

    /// Sizes the first window for a link that is known to carry at most `max_rate`.
    pub fn limit_initial_rate(&mut self, max_rate: f64) {
        self.previous_peak = self.previous_peak.min(max_rate);
    }

    pub fn restore_history(&mut self, history: RateHistory) {
        self.previous_peak = history.get_rate_range().map_or(self.previous_peak, |range| *range.start());
        self.history = history;
    }

    pub fn is_measured(&self) -> bool {
        self.delivered_at.is_some() || self.history.get_rate_range().is_some()
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.previous_peak.max(self.current_peak).max(1.0)
    }

    /// Returns the time that `byte_count` takes at the highest rate measured in the current period.
    pub fn estimate_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.current_peak.max(SLOWEST_BYTES_PER_SECOND))
    }

    /// Like [`Self::estimate_duration`], but before the period's first delivery it assumes a part of the earlier rate.
    pub fn predict_duration(&self, byte_count: u64) -> Duration {
        match self.history.get_rate_range().filter(|_| self.current_peak == 0.0) {
            Some(range) => {
                Duration::from_secs_f64(byte_count as f64 / (range.start() / 2.0).max(SLOWEST_BYTES_PER_SECOND))
            }
            None => self.estimate_duration(byte_count),
        }
    }

    /// Returns a lower bound on the total time for which the link has been idle.
    pub fn get_idle_duration(&self, now: Instant) -> Duration {
        self.idle_duration + (now - self.busy_until)
    }

    /// Begins a set of transfers. The link counts as busy until its first delivery, because the last samples of the previous
    /// set overestimate the rate, and the first transfers may still be waiting for their data.
    /// Also removes the limit that refusals have set.
    pub fn begin_period(&mut self, now: Instant) {
        self.max_window_bytes = u64::MAX;
        (self.previous_peak, self.current_peak, self.period_started_at) = (self.get_peak_rate(), 0.0, now);
    }

    pub fn begin_transfer(&mut self, byte_count: u64, now: Instant) -> TransferStart {
        self.in_flight_bytes += byte_count;
        self.add_busy_time(byte_count, now);
        TransferStart { time: now, delivered_bytes: self.delivered_bytes }
    }

    /// Accounts for a second attempt at a transfer, which is at most as large as all those in flight.
    pub fn record_retransmission(&mut self, now: Instant) {
        self.add_busy_time(self.in_flight_bytes, now);
    }

    /// Samples the rate by an attempt that followed a stalled one. The transfer's own lifetime includes the stall, and that
    /// low rate would explain the silence of every other stalled attempt.
    pub fn record_repeated_attempt(&mut self, byte_count: usize, duration: Duration) {
        self.current_peak = self.current_peak.max(byte_count as f64 / duration.max(MIN_LIFETIME).as_secs_f64());
    }

    /// Limits the window to half the bytes in flight, because a node refused a transfer, which has to be sent again.
    pub fn record_refusal(&mut self) {
        self.max_window_bytes = self.max_window_bytes.min(self.in_flight_bytes / 2);
    }

    pub fn end_transfer(&mut self, byte_count: u64, now: Instant) {
        self.in_flight_bytes -= byte_count;
        self.add_busy_time(0, now);
    }

    fn add_busy_time(&mut self, byte_count: u64, now: Instant) {
        let estimate = |byte_count| self.estimate_duration(byte_count).mul_f64(BUSY_TIME_FACTOR);
        let busy_until = (self.busy_until.max(now) + estimate(byte_count)).min(now + estimate(self.in_flight_bytes));
        (self.idle_duration, self.busy_until) = (self.get_idle_duration(now), busy_until);
    }

    /// Samples the rate over the lifetime of one transfer, counting every transfer that ended within it. A transfer
    /// without bytes was skipped or refused, and says nothing about the link.
    pub fn record_delivery(&mut self, byte_count: u64, start: TransferStart, now: Instant) {
        if byte_count == 0 {
            return;
        }
        self.max_window_bytes = self.max_window_bytes.saturating_add(byte_count / WINDOW_GROWTH_DIVISOR);
        self.delivered_bytes += byte_count;
        self.delivered_at = Some(now);
        let lifetime = (now - start.time).max(MIN_LIFETIME);
        let sample = (self.delivered_bytes - start.delivered_bytes) as f64 / lifetime.as_secs_f64();
        self.current_peak = self.current_peak.max(sample);
        if now - self.period_started_at >= SAMPLE_PERIOD {
            (self.previous_peak, self.current_peak, self.period_started_at) = (self.current_peak, sample, now);
        }
    }
}

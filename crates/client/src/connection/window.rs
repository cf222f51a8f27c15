//! Keeps the link busy with a set of transfers, with no more bytes in flight than that takes.
//!
//! The window is the measured delivery rate times a horizon that covers the round trip and the nodes' latency, so it
//! grows until the link is the limit. Starts are paced: transfers that start together share the link, end together
//! and leave it idle for a round trip.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Connection, Direction, Request};
use crate::Result;

/// The node latency that leaves the link busy. It is also about how much link time a crash of the site wastes.
const WINDOW_HORIZON: Duration = Duration::from_millis(700);
const MAX_WINDOW_BYTES: u64 = 32 << 20;
const MIN_TRANSFER_COUNT: usize = 3;
const MAX_TRANSFER_COUNT: usize = 128;
const PACING_GAIN: f64 = 3.0;
/// A shorter delay is below the timer's resolution.
const MIN_PACING_DELAY: Duration = Duration::from_millis(2);
/// The estimate is the highest sample of the current and the previous period.
const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
/// The rate that timeouts assume until one is measured: 0.2 Mbps.
const SLOWEST_BYTES_PER_SECOND: f64 = 25e3;
/// A smaller set of transfers measures latency, not the link.
const MIN_MEASURED_BYTES: u64 = 256 << 10;

/// What is known about one direction of the link. Rates are in bytes per second.
pub(super) struct RateEstimate {
    previous_peak: f64,
    current_peak: f64,
    period_started_at: Instant,
    /// The mean rate of the last large set of transfers, or a value restored from an earlier run.
    mean_rate: Option<f64>,
    delivered_bytes: u64,
    delivered_at: Option<Instant>,
    in_flight_bytes: u64,
}

impl RateEstimate {
    pub fn new(direction: Direction) -> Self {
        Self {
            previous_peak: if direction == Direction::Upload { 1e6 } else { 6e6 },
            current_peak: 0.0,
            period_started_at: Instant::now(),
            mean_rate: None,
            delivered_bytes: 0,
            delivered_at: None,
            in_flight_bytes: 0,
        }
    }

    fn get_peak_rate(&self) -> f64 {
        self.previous_peak.max(self.current_peak).max(1.0)
    }

    /// Samples the rate over the lifetime of one transfer, counting every transfer that ended within it.
    fn record_delivery(&mut self, byte_count: u64, started_at: Instant, delivered_bytes_at_start: u64) {
        let now = Instant::now();
        self.delivered_bytes += byte_count;
        self.delivered_at = Some(now);
        let lifetime = (now - started_at).max(Duration::from_millis(1));
        let sample = (self.delivered_bytes - delivered_bytes_at_start) as f64 / lifetime.as_secs_f64();
        self.current_peak = self.current_peak.max(sample);
        if now - self.period_started_at >= SAMPLE_PERIOD {
            (self.previous_peak, self.current_peak, self.period_started_at) = (self.current_peak, sample, now);
        }
    }
}

/// Counts a transfer as in flight until it ends or is cancelled.
struct InFlightBytes<'a>(&'a Mutex<RateEstimate>, u64);

impl Drop for InFlightBytes<'_> {
    fn drop(&mut self) {
        self.0.lock().in_flight_bytes -= self.1;
    }
}

impl Connection {
    fn get_rate_estimate(&self, direction: Direction) -> &Mutex<RateEstimate> {
        match direction {
            Direction::Upload => &self.uplink,
            Direction::Download => &self.downlink,
        }
    }

    pub fn get_mean_rate(&self, direction: Direction) -> Option<f64> {
        self.get_rate_estimate(direction).lock().mean_rate
    }

    pub fn restore_mean_rate(&self, direction: Direction, mean_rate: Option<f64>) {
        let mut estimate = self.get_rate_estimate(direction).lock();
        estimate.mean_rate = mean_rate;
        estimate.previous_peak = mean_rate.unwrap_or(estimate.previous_peak);
    }

    pub(super) fn get_last_transfer_time(&self, direction: Direction) -> Option<Instant> {
        self.get_rate_estimate(direction).lock().delivered_at
    }

    /// Returns the bytes that the link may carry before the response to `request`.
    pub(super) fn get_queued_bytes(&self, request: &Request) -> u64 {
        let get_in_flight_bytes = |direction| self.get_rate_estimate(direction).lock().in_flight_bytes;
        request.get_direction().map_or(request.body.len() as u64, get_in_flight_bytes)
    }

    /// Returns a generous bound on how long the link takes for `queued_bytes` in the direction of `request`.
    pub(super) fn estimate_link_duration(&self, request: &Request, queued_bytes: u64) -> Duration {
        let estimate = self.get_rate_estimate(request.get_direction().unwrap_or(Direction::Upload)).lock();
        let has_sample = estimate.delivered_at.is_some();
        let rate = if has_sample { estimate.current_peak.max(1.0) / 2.0 } else { SLOWEST_BYTES_PER_SECOND };
        Duration::from_secs_f64(queued_bytes as f64 / rate.max(SLOWEST_BYTES_PER_SECOND / 2.0))
    }

    /// Runs `transfer` on each item, starting them in order, and returns the total bytes. An item comes with its
    /// expected bytes, and a transfer returns its actual bytes. The first error cancels the other transfers.
    pub async fn run_transfers<T, F: Future<Output = Result<u64>>>(
        &self,
        direction: Direction,
        items: Vec<(T, u64)>,
        transfer: impl Fn(T) -> F,
    ) -> Result<u64> {
        let estimate = self.get_rate_estimate(direction);
        let started_at = Instant::now();
        estimate.lock().period_started_at = started_at;
        let (mut items, mut running) = (items.into_iter(), FuturesUnordered::new());
        let (mut window_bytes, mut total_bytes) = (0, 0);
        let (mut last_started_at, mut last_bytes) = (started_at, 0);
        while items.len() + running.len() > 0 {
            let rate = estimate.lock().get_peak_rate();
            let horizon = WINDOW_HORIZON + 2 * self.endpoints.lock().get_round_trip();
            let max_window_bytes = ((rate * horizon.as_secs_f64()) as u64).min(MAX_WINDOW_BYTES);
            let has_capacity = running.len() < MIN_TRANSFER_COUNT
                || (running.len() < MAX_TRANSFER_COUNT && window_bytes < max_window_bytes);
            let pacing_delay = Duration::from_secs_f64(last_bytes as f64 / (PACING_GAIN * rate));
            let is_paced = !running.is_empty() && pacing_delay >= MIN_PACING_DELAY;
            let wait_for_turn = async {
                if is_paced && last_started_at.elapsed() < pacing_delay {
                    sleep_until(last_started_at + pacing_delay).await;
                }
            };
            let finished = tokio::select! {
                biased;
                Some(finished) = running.next() => Some(finished),
                () = wait_for_turn, if has_capacity && items.len() > 0 => None,
            };
            if let Some(finished) = finished {
                let (expected_bytes, actual_bytes): (u64, u64) = finished?;
                window_bytes -= expected_bytes;
                total_bytes += actual_bytes;
            } else if let Some((item, expected_bytes)) = items.next() {
                (last_started_at, last_bytes) = (Instant::now(), expected_bytes);
                window_bytes += expected_bytes;
                running.push(measure_transfer(estimate, expected_bytes, transfer(item)));
            }
        }
        if total_bytes >= MIN_MEASURED_BYTES {
            estimate.lock().mean_rate = Some(total_bytes as f64 / started_at.elapsed().as_secs_f64().max(1e-3));
        }
        Ok(total_bytes)
    }
}

/// Returns the expected and the actual bytes of `transfer`.
async fn measure_transfer(
    estimate: &Mutex<RateEstimate>,
    expected_bytes: u64,
    transfer: impl Future<Output = Result<u64>>,
) -> Result<(u64, u64)> {
    let (started_at, delivered_bytes_at_start) = (Instant::now(), estimate.lock().delivered_bytes);
    estimate.lock().in_flight_bytes += expected_bytes;
    let _in_flight = InFlightBytes(estimate, expected_bytes);
    let actual_bytes = transfer.await?;
    estimate.lock().record_delivery(actual_bytes, started_at, delivered_bytes_at_start);
    Ok((expected_bytes, actual_bytes))
}

//! Runs a set of transfers as its [`Window`] allows, and measures the link by them.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use moefed_platform::MaxConnectionCount;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Connection, Direction};
use crate::Result;
use crate::budget::{ASSUMED_DOWNLINK_BYTES_PER_SECOND, ASSUMED_UPLINK_BYTES_PER_SECOND, LinkRates};
use crate::transfer::link_estimate::LinkEstimate;
use crate::transfer::link_rate::{Delivery, RateHistory};
use crate::transfer::window::{Window, compute_connection_count};

/// Counts a transfer as in flight until it ends or is cancelled.
struct InFlightBytes<'a>(&'a Mutex<LinkEstimate>, u64);

impl Drop for InFlightBytes<'_> {
    fn drop(&mut self) {
        self.0.lock().end_transfer(self.1, Instant::now());
    }
}

impl Connection {
    /// Returns the limit for one address. It is twice an even share, because transfers follow their stripes.
    pub(super) fn get_max_connection_count(&self, direction: Direction) -> MaxConnectionCount {
        if self.is_overloaded() {
            return MaxConnectionCount(1);
        }
        let rate = self.get_link_estimate(direction).lock().get_peak_rate();
        let endpoints = self.endpoints.lock();
        let total_count = compute_connection_count(rate, endpoints.get_round_trip());
        MaxConnectionCount(total_count.min((2 * total_count).div_ceil(endpoints.iterate_current().count())))
    }

    pub(super) fn get_link_estimate(&self, direction: Direction) -> &Mutex<LinkEstimate> {
        match direction {
            Direction::Upload => &self.uplink,
            Direction::Download => &self.downlink,
        }
    }

    /// Returns the link's payload rates. Where the cluster's congestion leaves a range, it is the rate nearest to a
    /// typical hospital's.
    pub fn get_link_rates(&self) -> LinkRates {
        let select_rate = |direction, typical_rate: f64| {
            let range = self.get_rate_history(direction).get_rate_range()?;
            Some(typical_rate.clamp(*range.start(), *range.end()))
        };
        LinkRates {
            uplink_bytes_per_second: select_rate(Direction::Upload, ASSUMED_UPLINK_BYTES_PER_SECOND),
            downlink_bytes_per_second: select_rate(Direction::Download, ASSUMED_DOWNLINK_BYTES_PER_SECOND),
        }
    }

    pub fn get_rate_history(&self, direction: Direction) -> RateHistory {
        self.get_link_estimate(direction).lock().history.clone()
    }

    pub fn restore_rate_history(&self, direction: Direction, history: RateHistory) {
        self.get_link_estimate(direction).lock().restore_history(history);
    }

    /// Runs `transfer` on each item, starting them in order, and returns the total bytes. An item comes with its
    /// expected bytes, and a transfer returns its actual bytes. The first error cancels the other transfers.
    pub async fn run_transfers<T, F: Future<Output = Result<u64>>>(
        self: &Arc<Self>,
        direction: Direction,
        items: Vec<(T, u64)>,
        transfer: impl Fn(T) -> F,
    ) -> Result<u64> {
        self.refresh_nodes_during(Box::pin(self.run_in_window(direction, items, transfer))).await
    }

    async fn run_in_window<T, F: Future<Output = Result<u64>>>(
        &self,
        direction: Direction,
        items: Vec<(T, u64)>,
        transfer: impl Fn(T) -> F,
    ) -> Result<u64> {
        let estimate = self.get_link_estimate(direction);
        let started_at = Instant::now();
        estimate.lock().begin_period(started_at);
        let (mut items, mut running) = (items.into_iter(), FuturesUnordered::new());
        let (mut window, mut deliveries) = (Window::new(direction, started_at), Vec::new());
        while items.len() + running.len() > 0 {
            let round_trip = self.endpoints.lock().get_round_trip();
            let start_delay = window.get_start_delay(&estimate.lock(), round_trip, Instant::now());
            let wait_for_turn = async {
                if let Some(delay) = start_delay.filter(|delay| !delay.is_zero()) {
                    sleep(delay).await;
                }
            };
            let finished = tokio::select! {
                biased;
                Some(finished) = running.next() => Some(finished),
                () = wait_for_turn, if start_delay.is_some() && items.len() > 0 => None,
            };
            if let Some(finished) = finished {
                let (index, start_seconds, actual_bytes): (usize, f64, u64) = finished?;
                let (end_seconds, is_congested) = (started_at.elapsed().as_secs_f64(), self.is_congested());
                deliveries.push(Delivery { start_seconds, end_seconds, byte_count: actual_bytes, is_congested });
                window.record_end(index, actual_bytes);
            } else if let Some((item, expected_bytes)) = items.next() {
                let index = window.record_start(expected_bytes, &estimate.lock(), Instant::now());
                let start_seconds = started_at.elapsed().as_secs_f64();
                running.push(
                    measure_transfer(estimate, expected_bytes, transfer(item))
                        .map_ok(move |actual_bytes| (index, start_seconds, actual_bytes)),
                );
            }
        }
        let version = self.known_round.lock().map(|round| round.version);
        estimate.lock().history.record_transfers(version, &deliveries);
        Ok(window.delivered_bytes)
    }
}

/// Returns the actual bytes of `transfer`.
async fn measure_transfer(
    estimate: &Mutex<LinkEstimate>,
    expected_bytes: u64,
    transfer: impl Future<Output = Result<u64>>,
) -> Result<u64> {
    let start = estimate.lock().begin_transfer(expected_bytes, Instant::now());
    let _in_flight = InFlightBytes(estimate, expected_bytes);
    let actual_bytes = transfer.await?;
    estimate.lock().record_delivery(actual_bytes, start, Instant::now());
    Ok(actual_bytes)
}

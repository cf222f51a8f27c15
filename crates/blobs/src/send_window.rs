//! Bounds the payload bytes in flight to one peer: those in the peer's memory, and those that the link between them holds.
//!
//! The window follows the measured rate. It covers a long link's rate times its round trip, and on a slow link it keeps
//! the queue well below the timeout of a request, after which the payload would be sent again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

const INITIAL_BYTES: usize = 1 << 20;
/// The bytes that may be in the peer's memory: 600 MB/s if a write takes 20 ms.
const MAX_PEER_BYTES: usize = 12 << 20;
const MAX_LINK_BYTES: usize = 116 << 20;
/// While the window limits the rate of a long link, it grows by this factor in each round trip.
const GROWTH_FACTOR: f64 = 2.0;
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(2);

/// Returns the size after a payload that was in flight for `lifetime`, during which the peer stored `delivered_bytes`.
fn compute_next_size(size_bytes: usize, delivered_bytes: u64, lifetime: Duration, round_trip: Duration) -> usize {
    let bytes_per_second = delivered_bytes as f64 / lifetime.max(Duration::from_millis(1)).as_secs_f64();
    let link_bytes = MAX_LINK_BYTES.min((GROWTH_FACTOR * bytes_per_second * round_trip.as_secs_f64()) as usize);
    let queue_bytes = (bytes_per_second * MAX_QUEUE_DURATION.as_secs_f64()) as usize;
    // Without a long queue, a low rate shows only that there was little to send.
    let queue_bytes = if lifetime > MAX_QUEUE_DURATION { queue_bytes } else { queue_bytes.max(size_bytes) };
    queue_bytes.min(MAX_PEER_BYTES + link_bytes)
}

#[derive(Default)]
pub(crate) struct SendWindow {
    /// Held by the first payload that waits, which keeps them in order.
    queue_lock: tokio::sync::Mutex<()>,
    release: Notify,
    state: Mutex<WindowState>,
}

struct WindowState {
    size_bytes: usize,
    in_flight_bytes: usize,
    delivered_bytes: u64,
}

impl Default for WindowState {
    fn default() -> Self {
        Self { size_bytes: INITIAL_BYTES, in_flight_bytes: 0, delivered_bytes: 0 }
    }
}

/// Returns its bytes to the window when dropped.
pub(crate) struct WindowPermit {
    window: Arc<SendWindow>,
    payload_bytes: usize,
    sent_at: Instant,
    /// The window's count at `sent_at`.
    delivered_bytes: u64,
}

impl SendWindow {
    /// A payload of any size is admitted while no other is in flight.
    pub async fn reserve_bytes(self: Arc<Self>, payload_bytes: usize) -> WindowPermit {
        let _queue_guard = self.queue_lock.lock().await;
        loop {
            if let Some(delivered_bytes) = self.try_add_bytes(payload_bytes) {
                return WindowPermit { window: self.clone(), payload_bytes, sent_at: Instant::now(), delivered_bytes };
            }
            self.release.notified().await;
        }
    }

    fn try_add_bytes(&self, payload_bytes: usize) -> Option<u64> {
        let mut state = self.state.lock();
        (state.in_flight_bytes == 0 || state.in_flight_bytes + payload_bytes <= state.size_bytes).then(|| {
            state.in_flight_bytes += payload_bytes;
            state.delivered_bytes
        })
    }
}

impl WindowPermit {
    /// Resizes the window by the rate of all deliveries since this payload was sent.
    pub fn record_result(self, is_delivered: bool, round_trip: Duration) {
        let mut state = self.window.state.lock();
        state.delivered_bytes += if is_delivered { self.payload_bytes as u64 } else { 0 };
        let delivered_bytes = state.delivered_bytes - self.delivered_bytes;
        state.size_bytes = compute_next_size(state.size_bytes, delivered_bytes, self.sent_at.elapsed(), round_trip);
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.state.lock().in_flight_bytes -= self.payload_bytes;
        self.window.release.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::time::sleep_until;

    use super::*;

    const PAYLOAD_BYTES: usize = 100_000;
    const ROUND_TRIP: Duration = Duration::from_millis(70);

    /// Returns the share of the link's rate that five seconds' worth of payloads get.
    async fn measure_share(window: &Arc<SendWindow>, bytes_per_second: f64) -> f64 {
        let (started_at, last_departure) = (Instant::now(), Mutex::new(Instant::now()));
        let send_payload = async |_| {
            let permit = window.clone().reserve_bytes(PAYLOAD_BYTES).await;
            let departure = Instant::now().max(*last_departure.lock())
                + Duration::from_secs_f64(PAYLOAD_BYTES as f64 / bytes_per_second);
            *last_departure.lock() = departure;
            sleep_until(departure + ROUND_TRIP).await;
            permit.record_result(true, ROUND_TRIP);
        };
        stream::iter(0..5 * bytes_per_second as usize / PAYLOAD_BYTES).for_each_concurrent(2000, send_payload).await;
        5.0 / started_at.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn window_fills_a_long_link_and_shrinks_with_its_rate() {
        let window = Arc::default();
        for (bytes_per_second, max_window_bytes) in
            [(5e8, MAX_PEER_BYTES + MAX_LINK_BYTES), (1e7, 14 << 20), (3e5, 700_000)]
        {
            let share = measure_share(&window, bytes_per_second).await;
            assert!(share > 0.9, "{share} of {bytes_per_second} bytes a second");
            let size_bytes = window.state.lock().size_bytes;
            assert!(size_bytes <= max_window_bytes, "{size_bytes} bytes at {bytes_per_second} bytes a second");
        }
    }
}

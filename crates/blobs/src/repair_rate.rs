//! The rate of background repair: the configured rate less the recent rate of uploads to this node.

use std::time::Duration;

use tokio::time::Instant;

/// The time constant of the moving average of the upload rate.
const AVERAGING_DURATION: Duration = Duration::from_millis(500);
/// Repair keeps this fraction of its rate under any upload rate, so that the third copies are always restored.
const MIN_RATE_FRACTION: f64 = 0.125;

pub(crate) struct RepairRate {
    max_bytes_per_second: f64,
    upload_bytes_per_second: f64,
    uploaded_bytes: u64,
    updated_at: Instant,
}

impl RepairRate {
    pub fn new(max_bytes_per_second: u64, now: Instant) -> Self {
        let max_bytes_per_second = max_bytes_per_second.max(1) as f64;
        Self { max_bytes_per_second, upload_bytes_per_second: 0.0, uploaded_bytes: 0, updated_at: now }
    }

    /// Returns the repair rate in bytes per second. `uploaded_bytes` is the total since the node started.
    pub fn update_rate(&mut self, uploaded_bytes: u64, now: Instant) -> f64 {
        let elapsed_seconds = (now - self.updated_at).as_secs_f64();
        if elapsed_seconds > 0.0 {
            let sample = (uploaded_bytes - self.uploaded_bytes) as f64 / elapsed_seconds;
            let weight = elapsed_seconds / (elapsed_seconds + AVERAGING_DURATION.as_secs_f64());
            self.upload_bytes_per_second += weight * (sample - self.upload_bytes_per_second);
            (self.uploaded_bytes, self.updated_at) = (uploaded_bytes, now);
        }
        (self.max_bytes_per_second - self.upload_bytes_per_second).max(MIN_RATE_FRACTION * self.max_bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_yields_to_uploads_down_to_its_minimum_and_recovers() {
        let (mut now, mut uploaded_bytes) = (Instant::now(), 0);
        let mut rate = RepairRate::new(800, now);
        assert_eq!(rate.update_rate(0, now), 800.0);
        for (upload_bytes_per_second, expected_rate) in [(0, 800.0), (300, 500.0), (5000, 100.0), (0, 800.0)] {
            for _ in 0..12 {
                now += Duration::from_millis(500);
                uploaded_bytes += upload_bytes_per_second / 2;
                rate.update_rate(uploaded_bytes, now);
            }
            assert!((rate.update_rate(uploaded_bytes, now) - expected_rate).abs() < 2.0, "expected {expected_rate}");
        }
    }
}

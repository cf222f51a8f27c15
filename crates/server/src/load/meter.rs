//! Measures how fast the cluster can take uploads, from one round's traffic. No I/O and no clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Condition;

/// The time constant of the moving average. It spans several reports of each node.
const SMOOTHING_SECONDS: f64 = 1.0;
/// A cluster that stores nothing for longer has a fault, not too many bytes.
const MAX_STALLED_SECONDS: f64 = 0.4;

/// Outages are left out, because they say nothing of the capacity.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct RoundMeter {
    pub saturated_seconds: f64,
    saturated_bytes: f64,
    other_bytes: f64,
    smoothed_bytes_per_second: f64,
    pub peak_bytes_per_second: f64,
    /// The time since the cluster was last saturated.
    pub unsaturated_seconds: f64,
    /// The time for which requests have waited and none of them was stored. It is an outage unless the queue outlasts it.
    stalled_seconds: f64,
    /// The bytes that were stored without a wait in the first `MAX_STALLED_SECONDS` of that time. `other_bytes` has them.
    bypassing_bytes: f64,
    /// The outages that the cluster has not yet made up for in healthy time.
    pub outage_seconds: f64,
}

impl RoundMeter {
    /// `has_queue_advanced` means that a chunk was stored after a long wait. A stalled replica set stores none, even
    /// while the others add to `byte_count`.
    pub fn record_interval(
        &mut self,
        elapsed: Duration,
        condition: Condition,
        byte_count: u64,
        has_queue_advanced: bool,
    ) {
        let (seconds, bytes) = (elapsed.as_secs_f64(), byte_count as f64);
        let is_stalled = !has_queue_advanced && condition == Condition::Saturated;
        let stalled_seconds = std::mem::take(&mut self.stalled_seconds);
        let bypassing_bytes = std::mem::take(&mut self.bypassing_bytes);
        if is_stalled {
            (self.stalled_seconds, self.bypassing_bytes) = (stalled_seconds + seconds, bypassing_bytes);
        } else if condition == Condition::Saturated {
            // Requests still wait although chunks were stored, so the preceding wait was for capacity too.
            let queued_seconds = stalled_seconds.min(MAX_STALLED_SECONDS);
            self.saturated_seconds += queued_seconds;
            self.outage_seconds -= queued_seconds;
            self.saturated_bytes += bypassing_bytes;
            self.other_bytes -= bypassing_bytes;
        }
        match condition {
            _ if self.stalled_seconds > MAX_STALLED_SECONDS => return self.outage_seconds += seconds,
            _ if is_stalled => {
                self.bypassing_bytes += bytes;
                self.other_bytes += bytes;
                self.outage_seconds += seconds;
                self.unsaturated_seconds = 0.0;
            }
            Condition::Outage => return self.outage_seconds += seconds,
            Condition::Saturated => {
                self.saturated_seconds += seconds;
                self.saturated_bytes += bytes;
                self.unsaturated_seconds = 0.0;
            }
            Condition::Healthy | Condition::Delayed => {
                self.other_bytes += bytes;
                self.unsaturated_seconds += seconds;
            }
        }
        if condition == Condition::Healthy {
            self.outage_seconds = (self.outage_seconds - seconds).max(0.0);
        }
        self.smoothed_bytes_per_second =
            (self.smoothed_bytes_per_second * SMOOTHING_SECONDS + bytes) / (SMOOTHING_SECONDS + seconds);
        self.peak_bytes_per_second = self.peak_bytes_per_second.max(self.smoothed_bytes_per_second);
    }

    /// Returns the round's bytes over the least time in which the cluster has shown that it can take them. That is the
    /// capacity if the cluster was saturated for most of them, and a lower bound otherwise.
    pub fn compute_bytes_per_second(&self) -> Option<f64> {
        let best_rate = self.peak_bytes_per_second.max(self.saturated_bytes / self.saturated_seconds);
        let total_bytes = self.saturated_bytes + self.other_bytes;
        (total_bytes > 0.0).then(|| total_bytes / (self.saturated_seconds + self.other_bytes / best_rate))
    }
}

//! The rates of background repair and scrubbing. They are the node's, so all of its studies share them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::repair_rate::RepairRate;

struct RepairSchedule {
    rate: RepairRate,
    uploaded_bytes: u64,
    next_batch_at: Instant,
}

pub struct BackgroundLimits {
    repair: Mutex<RepairSchedule>,
    /// It is granted in the order of the requests.
    scrub_lock: tokio::sync::Mutex<()>,
}

impl BackgroundLimits {
    pub fn new(repair_bytes_per_second: u64) -> Self {
        let (rate, next_batch_at) = (RepairRate::new(repair_bytes_per_second, Instant::now()), Instant::now());
        Self {
            repair: Mutex::new(RepairSchedule { rate, uploaded_bytes: 0, next_batch_at }),
            scrub_lock: Default::default(),
        }
    }

    /// Returns the repair rate in bytes per second. `added_bytes` are the caller's uploads since its previous call.
    pub(crate) fn update_repair_rate(&self, added_bytes: u64, now: Instant) -> f64 {
        let schedule = &mut *self.repair.lock();
        schedule.uploaded_bytes += added_bytes;
        schedule.rate.update_rate(schedule.uploaded_bytes, now)
    }

    /// Accounts for a batch that takes `duration` at the repair rate, and returns when the caller's next one is due.
    pub(crate) fn record_repair_batch(&self, started_at: Instant, duration: Duration) -> Instant {
        let next_batch_at = &mut self.repair.lock().next_batch_at;
        *next_batch_at = started_at.max(*next_batch_at) + duration;
        *next_batch_at
    }

    /// Sleeps for `duration`, after the pauses that other scrubbers have begun or requested.
    pub(crate) async fn pause_scrub(&self, duration: Duration) {
        let _guard = self.scrub_lock.lock().await;
        sleep(duration).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_batches_and_pauses_add_up() {
        let (limits, now, second) = (BackgroundLimits::new(800), Instant::now(), Duration::from_secs(1));
        assert_eq!([1, 2].map(|_| limits.record_repair_batch(now, second)), [now + second, now + 2 * second]);
        tokio::join!(limits.pause_scrub(second), limits.pause_scrub(second));
        assert_eq!(now.elapsed(), 2 * second);
    }
}

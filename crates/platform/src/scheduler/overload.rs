//! Decides whether the main thread keeps up with its tasks.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// The main thread is overloaded if it works this long without a pause. No task waits much longer for it.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(25);
/// After this long the main thread gets the tasks again, so a sustained overload leaves the pool idle for a ninth of
/// the time.
const OVERLOAD_DURATION: Duration = Duration::from_millis(200);

/// Only the main thread writes its fields. Times are in microseconds since `created_at`.
pub(super) struct OverloadDetector {
    created_at: Instant,
    woken_at: AtomicU64,
    overloaded_until: AtomicU64,
}

impl OverloadDetector {
    pub fn new() -> Self {
        Self { created_at: Instant::now(), woken_at: 0.into(), overloaded_until: 0.into() }
    }

    /// Called when the main thread, which had no work, gets some.
    pub fn record_wake_up(&self) {
        self.woken_at.store(self.get_time(), Ordering::Relaxed);
    }

    /// Called by the main thread before it polls a task. Returns whether it is overloaded.
    pub fn detect_overload(&self) -> bool {
        let (now, overloaded_until) = (self.get_time(), self.overloaded_until.load(Ordering::Relaxed));
        if now < overloaded_until {
            return true;
        }
        let is_overloaded = Duration::from_micros(now - self.woken_at.load(Ordering::Relaxed)) > MAX_BUSY_DURATION;
        if is_overloaded {
            self.overloaded_until.store(now + OVERLOAD_DURATION.as_micros() as u64, Ordering::Relaxed);
        }
        is_overloaded
    }

    pub fn is_overloaded(&self) -> bool {
        self.get_time() < self.overloaded_until.load(Ordering::Relaxed)
    }

    fn get_time(&self) -> u64 {
        self.created_at.elapsed().as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn thread_that_pauses_often_enough_is_never_overloaded() {
        let detector = OverloadDetector::new();
        for _ in 0..100 {
            detector.record_wake_up();
            advance(MAX_BUSY_DURATION).await;
            assert!(!detector.detect_overload());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_lasts_its_duration_although_the_thread_pauses_meanwhile() {
        let detector = OverloadDetector::new();
        advance(MAX_BUSY_DURATION + STEP).await;
        assert!(detector.detect_overload());
        advance(OVERLOAD_DURATION - STEP).await;
        detector.record_wake_up();
        assert!(detector.detect_overload() && detector.is_overloaded());
        advance(STEP).await;
        assert!(!detector.detect_overload() && !detector.is_overloaded());
    }
}

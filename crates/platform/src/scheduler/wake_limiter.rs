//! Limits how often the main thread wakes, like interrupt moderation in a network card.
//!
//! Each wake-up costs a context switch and cold caches, which the events of one interval then share.

use std::time::{Duration, Instant};

/// The longest delay of an event. 5 ms saves a little more CPU time, and adds 0.1 s to a site's overhead.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);
/// After a quiet period this many wake-ups have no delay, which covers the messages of a commit or a publication.
const BURST_COUNT: u32 = 50;

/// A token bucket, stored as the time at which it is full again.
pub(super) struct WakeLimiter {
    full_at: Instant,
}

impl WakeLimiter {
    pub fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Takes a token, and returns how long the thread must sleep before it waits for its next event.
    pub fn take_delay(&mut self, now: Instant) -> Duration {
        self.full_at = self.full_at.max(now) + WAKE_INTERVAL;
        (self.full_at - now).saturating_sub(WAKE_INTERVAL * BURST_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wake_ups_beyond_the_burst_are_delayed_and_a_quiet_period_restores_it() {
        let mut now = Instant::now();
        let mut limiter = WakeLimiter::new(now);
        for _ in 0..2 {
            let take_and_sleep = |_| {
                let delay = limiter.take_delay(now);
                now += delay;
                delay
            };
            let delays: Vec<_> = (0..BURST_COUNT + 3).map(take_and_sleep).collect();
            assert_eq!(delays, [vec![Duration::ZERO; BURST_COUNT as usize], vec![WAKE_INTERVAL; 3]].concat());
            now += Duration::from_secs(60);
        }
    }
}

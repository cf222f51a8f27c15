//! A clock that runs only while the nodes have evidence of their own delay. No I/O and no wall clock.
//!
//! The difference between two readings bounds the delay that the cluster can have caused between them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A site needs about this long to notice that a node is silent, and to send its request to another.
pub(super) const FAILOVER_DURATION: Duration = Duration::from_millis(1500);
/// Once the nodes announce a failure, a site that waits for the failed node has left it within this time.
pub(super) const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(1);
/// A site that has seen an overload repeats a request only after this long.
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(6);
/// A site and its TCP connections retry after as long as the outage has lasted, until their timeouts end the backoff.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(30);

/// In order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Condition {
    #[default]
    Healthy,
    /// Some request has waited for the cluster, or a node is late with its report.
    Delayed,
    /// Most requests of some node have waited, so the cluster takes bytes as fast as it can.
    Saturated,
    /// There was no leader, it was paused, or a stripe had no majority.
    Outage,
}

/// The nodes that sites may still send requests to, and that cannot serve them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NodeFailures {
    #[default]
    None,
    /// Every response names all of them as down, so that sites avoid them.
    Announced { set_id: u64, has_silent_node: bool },
    /// Any site can run into one of them at any time.
    Unannounced,
}

impl NodeFailures {
    fn is_new_after(self, previous: Self) -> bool {
        match (previous, self) {
            (Self::Announced { set_id: previous_id, .. }, Self::Announced { set_id, .. }) => previous_id != set_id,
            failures => failures != (Self::None, Self::None),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DelayClock {
    pub(super) reading: Duration,
    /// The reading when the cluster was last healthy. A request that arrives now may have been under way since then.
    pub healthy_reading: Duration,
    pub(super) period_start_reading: Duration,
    /// The time since the clock last ran.
    pub(super) healthy_duration: Duration,
    /// The time until every site has retried after an outage.
    remaining_recovery: Duration,
    /// Release 0.3.1 reads this instead of `failures`.
    has_down_node: bool,
    failures: NodeFailures,
    /// The time since `failures` last changed or was unannounced.
    pub(super) failure_age: Duration,
    /// Sites may have synced for this period without learning of `failures`.
    pub(super) has_new_failure: bool,
    /// The part of this period's reading that stands for failovers, which delay only the uploads in progress.
    pub(super) failover_reading: Duration,
    pub(super) period: Duration,
    /// The part of the last counted failover that has not elapsed yet. A further failover overlaps it.
    remaining_failover: Duration,
    /// The reading after this period's last failover that overlapped another, or zero.
    overlap_reading: Duration,
}

impl DelayClock {
    pub(super) fn start_period(&mut self, period: Duration) {
        (self.healthy_reading, self.period_start_reading) = (self.reading, self.reading);
        (self.remaining_recovery, self.failover_reading, self.period) = (Duration::ZERO, Duration::ZERO, period);
        (self.remaining_failover, self.overlap_reading) = (Duration::ZERO, Duration::ZERO);
        self.has_new_failure = false;
    }

    pub fn is_running(&self) -> bool {
        self.reading > self.healthy_reading
    }

    /// Returns whether a node has been down for longer than an overload makes it seem so.
    pub(super) fn has_lasting_failure(&self) -> bool {
        self.has_down_node && self.failure_age >= MAX_FAILOVER_DURATION
    }

    /// Returns whether a site may still be waiting for a failed node. One that refuses connections is left at once.
    pub(super) fn may_hold_requests(&self) -> bool {
        match self.failures {
            NodeFailures::None => false,
            NodeFailures::Announced { has_silent_node, .. } => {
                has_silent_node && self.failure_age < ANNOUNCEMENT_DURATION
            }
            NodeFailures::Unannounced => true,
        }
    }

    /// Returns what a node that is down can cost an upload. The chunks in flight to it are sent again, and their size
    /// grows with the period.
    pub(super) fn get_failover_delay(&self) -> Duration {
        if self.has_down_node { self.compute_failover_duration() } else { Duration::ZERO }
    }

    /// Returns the most that the readings since `first_reading` omit, because an earlier failover had counted it.
    pub(super) fn get_overlap_delay(&self, first_reading: Duration) -> Duration {
        if self.overlap_reading > first_reading { self.compute_failover_duration() } else { Duration::ZERO }
    }

    fn compute_failover_duration(&self) -> Duration {
        MAX_FAILOVER_DURATION + self.period / 50
    }

    /// Records the interval in which the leader was lost and replaced. The other nodes held their requests meanwhile, so no
    /// site backs off, and they announced the failure without a leader.
    pub(super) fn record_election(&mut self, elapsed: Duration, failures: NodeFailures) {
        self.record_interval(elapsed, Condition::Delayed, failures);
        self.failure_age = self.failure_age.max(elapsed.saturating_sub(super::MAX_TICK_INTERVAL));
    }

    pub(super) fn record_interval(&mut self, elapsed: Duration, condition: Condition, failures: NodeFailures) {
        let is_new = failures.is_new_after(std::mem::replace(&mut self.failures, failures));
        self.failure_age = if is_new { Duration::ZERO } else { self.failure_age + elapsed };
        self.has_new_failure |= self.failure_age < ANNOUNCEMENT_DURATION;
        let has_down_node = failures != NodeFailures::None;
        self.remaining_failover = self.remaining_failover.saturating_sub(elapsed);
        if self.has_down_node && !has_down_node {
            let duration = self.compute_failover_duration();
            let overlap = std::mem::replace(&mut self.remaining_failover, duration);
            self.reading += duration.saturating_sub(overlap);
            self.failover_reading += duration.saturating_sub(overlap);
            if !overlap.is_zero() {
                self.overlap_reading = self.reading;
            }
        }
        self.has_down_node = has_down_node;
        if condition == Condition::Healthy && self.remaining_recovery.is_zero() {
            self.healthy_reading = self.reading;
            self.healthy_duration += elapsed;
            return;
        }
        self.reading += elapsed;
        self.healthy_duration = Duration::ZERO;
        self.remaining_recovery = match condition {
            Condition::Outage => MAX_RECOVERY_DURATION.min(self.remaining_recovery + elapsed),
            _ => self.remaining_recovery.saturating_sub(elapsed),
        };
    }
}

//! How often each replica stores a chunk long after the majority did, and how often the majority itself takes long.
//!
//! The first tells a slow replica from the others, and the second an overloaded replica set from an idle one. Slow sites
//! count in neither, because both begin when a chunk has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use moefed_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The weight of one sample in the moving average. Three consecutive late samples make it exceed a half.
const SAMPLE_WEIGHT: f32 = 0.25;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// Covers the copies that are still queued when the majorities are timely again.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(4);

/// Returns the duration from which a majority is late. A site considers repeating its upload after twice as long.
/// `round_trip` is that of the farthest replica, which may first have to learn of the submission or open its TCP window.
pub(crate) fn compute_max_copy_duration(round_trip: Duration) -> Duration {
    Duration::from_millis(100) + 3 * round_trip
}

/// Returns the time after the majority from which a copy to a replica at `round_trip` is late, and is left to repair if it
/// has not been sent. Repair reads the chunk back from a disk, so a short wait is cheaper. Meanwhile the chunk counts
/// against the upload memory.
pub(crate) fn compute_late_delay(round_trip: Duration) -> Duration {
    Duration::from_millis(250) + 2 * round_trip
}

/// The moving average of the fraction of samples that were late.
#[derive(Default)]
struct LateFraction {
    average: f32,
    sampled_at: Option<Instant>,
}

impl LateFraction {
    fn record_sample(&mut self, is_late: bool) {
        self.average += SAMPLE_WEIGHT * (f32::from(is_late) - self.average);
        self.sampled_at = Some(Instant::now());
    }

    fn is_mostly_late(&self) -> bool {
        self.average > 0.5 && self.sampled_at.is_some_and(|time| time.elapsed() < SAMPLE_LIFETIME)
    }
}

fn list_mostly_late(fractions: &BTreeMap<NodeId, LateFraction>) -> BTreeSet<NodeId> {
    fractions.iter().filter(|(_, fraction)| fraction.is_mostly_late()).map(|(node, _)| *node).collect()
}

#[derive(Default)]
pub struct ReplicationDelays {
    copies: Mutex<BTreeMap<NodeId, LateFraction>>,
    /// Sampled only for chunks that another node stored in time, which shows that the sender is not the cause.
    blocking_copies: Mutex<BTreeMap<NodeId, LateFraction>>,
    majorities: Mutex<LateFraction>,
    overloaded_at: Mutex<Option<Instant>>,
}

impl ReplicationDelays {
    pub fn record_copy(&self, node: NodeId, is_late: bool) {
        self.copies.lock().entry(node).or_default().record_sample(is_late);
    }

    pub fn record_blocking_copy(&self, node: NodeId, is_blocking: bool) {
        self.blocking_copies.lock().entry(node).or_default().record_sample(is_blocking);
    }

    /// Returns the replicas for which most majorities currently wait, although another replica is timely.
    pub fn list_blocking_replicas(&self) -> BTreeSet<NodeId> {
        list_mostly_late(&self.blocking_copies.lock())
    }

    pub fn record_majority(&self, is_late: bool) {
        let mut majorities = self.majorities.lock();
        majorities.record_sample(is_late);
        if majorities.is_mostly_late() {
            *self.overloaded_at.lock() = Some(Instant::now());
        }
    }

    /// Returns the replicas that are currently late with most of their copies. There are none during an overload, in which
    /// one healthy replica always trails.
    pub fn list_late_replicas(&self) -> BTreeSet<NodeId> {
        if self.overloaded_at.lock().is_some_and(|time| time.elapsed() < OVERLOAD_LIFETIME) {
            return BTreeSet::new();
        }
        list_mostly_late(&self.copies.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replica_is_late_only_while_most_of_its_recent_copies_are() {
        let delays = ReplicationDelays::default();
        for index in 0..30 {
            delays.record_copy(NodeId(0), index % 3 == 0);
            delays.record_copy(NodeId(1), index % 10 != 0);
        }
        assert_eq!(delays.list_late_replicas(), [NodeId(1)].into());
        tokio::time::sleep(SAMPLE_LIFETIME).await;
        assert!(delays.list_late_replicas().is_empty());
    }
}

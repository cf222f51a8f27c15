//! How often each replica stores a chunk long after the majority did. Slow sites and a slow cluster do not count, because
//! the replicas of one chunk are compared with each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use moefed_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The weight of one copy in the moving average. Three consecutive late copies make a replica late.
const SAMPLE_WEIGHT: f32 = 0.25;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// For each replica, the moving average of the fraction of its copies that were late, and the time of the last copy.
#[derive(Default)]
pub(crate) struct Lateness(Mutex<BTreeMap<NodeId, (f32, Instant)>>);

impl Lateness {
    pub fn record_copy(&self, node: NodeId, is_late: bool) {
        let mut averages = self.0.lock();
        let fraction = averages.get(&node).map_or(0.0, |(fraction, _)| *fraction);
        averages.insert(node, (fraction + SAMPLE_WEIGHT * (f32::from(is_late) - fraction), Instant::now()));
    }

    /// Returns the replicas that are currently late with most of their copies.
    pub fn list_late_replicas(&self) -> BTreeSet<NodeId> {
        let averages = self.0.lock();
        let late = averages.iter().filter(|(_, (fraction, time))| *fraction > 0.5 && time.elapsed() < SAMPLE_LIFETIME);
        late.map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replica_is_late_only_while_most_of_its_recent_copies_are() {
        let lateness = Lateness::default();
        for index in 0..30 {
            lateness.record_copy(NodeId(0), index % 3 == 0);
            lateness.record_copy(NodeId(1), index % 10 != 0);
        }
        assert_eq!(lateness.list_late_replicas(), [NodeId(1)].into());
        tokio::time::sleep(SAMPLE_LIFETIME).await;
        assert!(lateness.list_late_replicas().is_empty());
    }
}

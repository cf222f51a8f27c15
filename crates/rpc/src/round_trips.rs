//! The round trip to each peer without any queue. Timing thresholds add it, so that distance does not count as a delay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use moefed_protocol::NodeId;
use parking_lot::RwLock;

/// The estimate is the least of this many samples, which must span more than any overload's peak.
const SAMPLE_COUNT: usize = 64;
/// A node that has only been measured during an overload must not hide every later one.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct RoundTrips(RwLock<BTreeMap<NodeId, PeerSamples>>);

#[derive(Default)]
struct PeerSamples {
    samples: VecDeque<Duration>,
    minimum: Duration,
}

impl RoundTrips {
    pub fn record_sample(&self, node: NodeId, sample: Duration) {
        let mut peers = self.0.write();
        let peer = peers.entry(node).or_default();
        peer.samples.truncate(SAMPLE_COUNT - 1);
        peer.samples.push_front(sample);
        peer.minimum = peer.samples.iter().copied().fold(MAX_ROUND_TRIP, Duration::min);
    }

    pub fn retain_nodes(&self, is_member: impl Fn(NodeId) -> bool) {
        self.0.write().retain(|node, _| is_member(*node));
    }

    /// Returns `None` until `node` has been measured.
    pub fn find_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.0.read().get(&node).map(|peer| peer.minimum)
    }

    pub fn get_round_trip(&self, node: NodeId) -> Duration {
        self.find_round_trip(node).unwrap_or_default()
    }

    /// Returns that of the farthest peer.
    pub fn get_max_round_trip(&self) -> Duration {
        self.0.read().values().map(|peer| peer.minimum).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_queueing_and_follows_a_longer_route() {
        let (round_trips, node) = (RoundTrips::default(), NodeId(1));
        round_trips.record_sample(node, Duration::from_secs(3));
        assert_eq!(round_trips.get_max_round_trip(), MAX_ROUND_TRIP);
        round_trips.record_sample(node, Duration::from_millis(30));
        for expected_millis in [30; SAMPLE_COUNT - 1].into_iter().chain([70]) {
            round_trips.record_sample(node, Duration::from_millis(70));
            assert_eq!(round_trips.get_round_trip(node).as_millis(), expected_millis);
        }
    }
}

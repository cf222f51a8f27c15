//! Clients' requests to retain a version until their download ends. Heartbeats carry them to the ledger's leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use moefed_protocol::Version;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A request is in this node's reports for this long, which covers an election.
const REPORT_DURATION: Duration = Duration::from_secs(3);
/// Bounds the disk space that clients can occupy.
pub(crate) const MAX_HELD_COUNT: usize = 16;

/// An account, and a version that it downloads.
pub(crate) type Hold = (String, Version);

/// For each hold, since when it has been in this node's reports, and the time of its latest request.
#[derive(Default)]
pub(crate) struct HoldRequests(Mutex<BTreeMap<Hold, (Instant, Instant)>>);

impl HoldRequests {
    /// Returns since when this node's reports have had `hold` without interruption.
    pub fn record_request(&self, hold: Hold) -> Instant {
        let (mut requests, now) = (self.0.lock(), Instant::now());
        let recent_request = requests.get(&hold).filter(|(_, requested_at)| requested_at.elapsed() < REPORT_DURATION);
        let reported_since = recent_request.map_or(now, |(reported_since, _)| *reported_since);
        requests.insert(hold, (reported_since, now));
        reported_since
    }

    pub fn list_recent_holds(&self) -> Vec<Hold> {
        let mut requests = self.0.lock();
        requests.retain(|_, (_, requested_at)| requested_at.elapsed() < REPORT_DURATION);
        requests.keys().cloned().collect()
    }

    pub fn list_recent_versions(&self) -> Vec<Version> {
        BTreeSet::from_iter(self.list_recent_holds().into_iter().map(|(_, version)| version)).into_iter().collect()
    }
}

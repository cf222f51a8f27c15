//! Clients' requests to retain a version until their download ends. Heartbeats carry them to the ledger's leader.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_protocol::Version;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A request is in this node's reports for this long, which covers an election.
const REPORT_DURATION: Duration = Duration::from_secs(3);

/// The time of the latest request for each version.
#[derive(Default)]
pub(crate) struct HoldRequests(Mutex<BTreeMap<Version, Instant>>);

impl HoldRequests {
    pub fn record_request(&self, version: Version) {
        self.0.lock().insert(version, Instant::now());
    }

    pub fn list_recent_versions(&self) -> Vec<Version> {
        let mut requests = self.0.lock();
        requests.retain(|_, requested_at| requested_at.elapsed() < REPORT_DURATION);
        requests.keys().copied().collect()
    }
}

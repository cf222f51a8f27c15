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

/// Orders the leader's confirmations of holds with its proposals to end them.
#[derive(Default)]
pub(crate) struct HoldDecisions {
    /// The confirmed holds that the controller has yet to read.
    pub granted_holds: BTreeSet<Hold>,
    /// The held versions that a proposal omits which may yet commit.
    pub expiring_versions: BTreeSet<Version>,
}

#[derive(Default)]
pub(crate) struct HoldRequests {
    /// For each hold, since when it has been in this node's reports, and the time of its latest request.
    requests: Mutex<BTreeMap<Hold, (Instant, Instant)>>,
    pub decisions: Mutex<HoldDecisions>,
}

impl HoldRequests {
    /// Returns since when this node's reports have had `hold` without interruption.
    pub fn record_request(&self, hold: Hold) -> Instant {
        let (mut requests, now) = (self.requests.lock(), Instant::now());
        let recent_request = requests.get(&hold).filter(|(_, requested_at)| requested_at.elapsed() < REPORT_DURATION);
        let reported_since = recent_request.map_or(now, |(reported_since, _)| *reported_since);
        requests.insert(hold, (reported_since, now));
        reported_since
    }

    /// Returns false if the version's hold is expiring.
    pub fn try_record_grant(&self, hold: Hold) -> bool {
        let mut decisions = self.decisions.lock();
        let is_granted = !decisions.expiring_versions.contains(&hold.1);
        decisions.granted_holds.extend(is_granted.then_some(hold));
        is_granted
    }

    pub fn list_recent_holds(&self) -> Vec<Hold> {
        let mut requests = self.requests.lock();
        requests.retain(|_, (_, requested_at)| requested_at.elapsed() < REPORT_DURATION);
        requests.keys().cloned().collect()
    }
}

//! Keeps the ledger's held versions equal to those that clients are still downloading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::Operation;
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::failure_detector::TICK_INTERVAL;

/// A version is held for this long after the last request, which covers a failover or a short outage at the client.
const HOLD_DURATION: Duration = Duration::from_secs(30);
/// Bounds the disk space that clients can occupy. The oldest versions are preferred, so that their downloads finish.
const MAX_HELD_COUNT: usize = 16;

impl Controller {
    pub(super) async fn run_holds(self: Arc<Self>) {
        let ledger = &self.context.ledger;
        loop {
            self.wait_until_leader().await;
            let mut requested_at = BTreeMap::new();
            while self.is_leader() {
                let (held_versions, now) = (ledger.read(|ledger| ledger.get_held_versions().clone()), Instant::now());
                // A hold of the previous leader starts anew.
                let get_request_time = |version| (version, requested_at.get(&version).copied().unwrap_or(now));
                requested_at = held_versions.iter().copied().map(get_request_time).collect();
                let requests = self.map_reports(|report| report.requested_holds.clone());
                requested_at.extend(requests.into_values().flatten().map(|version| (version, now)));
                let current = requested_at.iter().filter(|(_, time): &(_, &Instant)| time.elapsed() < HOLD_DURATION);
                let versions: BTreeSet<_> = current.map(|(version, _)| *version).take(MAX_HELD_COUNT).collect();
                if versions != held_versions
                    && let Err(error) = ledger.propose(Operation::HoldVersions(versions)).await
                {
                    tracing::debug!(%error, "cannot hold the versions that clients are downloading");
                }
                sleep(TICK_INTERVAL).await;
            }
        }
    }
}

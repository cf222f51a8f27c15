//! Keeps the ledger's held versions equal to those that clients are still downloading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::Operation;
use moefed_protocol::Version;
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::failure_detector::TICK_INTERVAL;
use crate::hold_requests::{Hold, MAX_HELD_COUNT};

/// A version is held for this long after the last request, which covers a failover or a short outage at the client.
const HOLD_DURATION: Duration = Duration::from_secs(30);

impl Controller {
    pub(super) async fn run_holds(self: Arc<Self>) {
        let (ledger, decisions) = (&self.context.ledger, &self.context.hold_requests.decisions);
        loop {
            let term = self.wait_for_leader_term().await;
            // A proposal replaces all holds, so the local state must have those of the previous leader.
            if ledger.wait_for_barrier().await.is_err() {
                sleep(TICK_INTERVAL).await;
                continue;
            }
            let mut requested_at = BTreeMap::<Hold, Instant>::new();
            while self.is_leader_in(term) {
                let (held_versions, now) = (ledger.read(|ledger| ledger.get_held_versions().clone()), Instant::now());
                requested_at.retain(|(_, version), _| held_versions.contains(version));
                // A hold of the previous leader starts anew.
                let known_versions = BTreeSet::from_iter(requested_at.keys().map(|(_, version)| *version));
                let inherited = held_versions.difference(&known_versions).map(create_anonymous_hold);
                let requests = self.map_reports(|report| report.account_holds.clone()).into_values().flatten();
                requested_at.extend(requests.chain(inherited).map(|hold| (hold, now)));
                let changed_versions = {
                    let mut decisions = decisions.lock();
                    requested_at
                        .extend(std::mem::take(&mut decisions.granted_holds).into_iter().map(|hold| (hold, now)));
                    let current = requested_at.iter().filter(|(_, time)| time.elapsed() < HOLD_DURATION);
                    let versions = select_versions(&Vec::from_iter(current.map(|(hold, _)| hold)));
                    decisions.expiring_versions.extend(held_versions.difference(&versions));
                    (versions != held_versions || !decisions.expiring_versions.is_empty()).then_some(versions)
                };
                if let Some(versions) = changed_versions {
                    match ledger.propose_in_term(Operation::HoldVersions(versions), term).await {
                        // A proposal that timed out may commit until a later one does.
                        Ok(_) => decisions.lock().expiring_versions.clear(),
                        Err(error) => tracing::debug!(%error, "cannot hold the versions that clients are downloading"),
                    }
                }
                sleep(TICK_INTERVAL).await;
            }
        }
    }
}

fn create_anonymous_hold(version: &Version) -> Hold {
    (String::new(), *version)
}

/// Takes each account's oldest version, then each one's second oldest, and so on. `holds` is sorted.
fn select_versions(holds: &[&Hold]) -> BTreeSet<Version> {
    let accounts = holds.chunk_by(|left, right| left.0 == right.0);
    let ranked = BTreeSet::from_iter(accounts.flat_map(|holds| holds.iter().map(|(_, version)| *version).enumerate()));
    let mut versions = BTreeSet::new();
    for (_, version) in ranked {
        if versions.len() < MAX_HELD_COUNT {
            versions.insert(version);
        }
    }
    versions
}

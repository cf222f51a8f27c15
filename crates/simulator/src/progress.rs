//! How far a run has come. It triggers faults, early closes and the end of the run.
//!
//! On one machine the sites' events update it. On several machines there is no channel but the cluster, so it is
//! polled from the open round's counts. The status would do too, but each request for it probes every node.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use moefed_client::Admin;
use moefed_protocol::Version;
use tokio::sync::watch;

use crate::history::{Event, SiteEvent};
use crate::workload::Workload;

/// A refusal does not show in the counts. Sites count as finished once the workload's last round is published and no
/// submission has been pending for a round's duration, but at most for this long.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Progress {
    pub version: Version,
    pub closed_round: Version,
    /// Acknowledgements, by the round that counts them.
    acknowledged_counts: BTreeMap<Version, usize>,
    /// Submissions without a verdict, by workload round. No count is zero.
    undecided_counts: BTreeMap<Version, usize>,
}

impl Progress {
    pub fn get_acknowledged_count(&self, round: Version) -> usize {
        self.acknowledged_counts.get(&round).copied().unwrap_or(0)
    }

    /// Returns whether every submission that the workload plans up to `round` has a verdict.
    pub fn is_decided_through(&self, round: Version) -> bool {
        self.undecided_counts.range(..=round).next().is_none()
    }

    /// Returns whether every submission has a verdict, and every acknowledged one is published.
    pub fn is_complete(&self) -> bool {
        self.undecided_counts.is_empty() && self.acknowledged_counts.keys().all(|round| *round <= self.version)
    }

    fn count_decision(&mut self, workload_round: Version) {
        if let Some(count) = self.undecided_counts.get_mut(&workload_round) {
            *count -= 1;
        }
        self.undecided_counts.retain(|_, count| *count > 0);
    }

    /// Attributes new acknowledgements to the earliest undecided submissions.
    fn raise_acknowledged_count(&mut self, round: Version, count: usize) {
        for _ in self.get_acknowledged_count(round)..count {
            *self.acknowledged_counts.entry(round).or_default() += 1;
            if let Some(workload_round) = self.undecided_counts.keys().next() {
                self.count_decision(*workload_round);
            }
        }
    }
}

pub(crate) struct ProgressTracker(watch::Sender<Progress>);

impl ProgressTracker {
    pub fn new(workload: &Workload) -> Self {
        let undecided_counts = workload.iterate_rounds().map(|(round, plan)| (round, plan.submissions.len())).collect();
        Self(watch::Sender::new(Progress { undecided_counts, ..Progress::default() }))
    }

    /// Waits until `extract` returns a value.
    pub async fn wait_for_value<T>(&self, extract: impl Fn(&Progress) -> Option<T>) -> T {
        let mut receiver = self.0.subscribe();
        loop {
            if let Some(value) = extract(&receiver.borrow_and_update()) {
                return value;
            }
            receiver.changed().await.expect("self is the sender");
        }
    }

    pub async fn wait_until(&self, predicate: impl Fn(&Progress) -> bool) {
        self.wait_for_value(|progress| predicate(progress).then_some(())).await;
    }

    /// Returns the latest version once it is above `version`, or `None` if the run completes first.
    pub async fn wait_for_later_version(&self, version: Version) -> Option<Version> {
        self.wait_for_value(|progress| match progress.version > version {
            true => Some(Some(progress.version)),
            false => progress.is_complete().then_some(None),
        })
        .await
    }

    pub fn record_publication(&self, version: Version) {
        self.0.send_modify(|progress| {
            progress.version = progress.version.max(version);
            progress.closed_round = progress.closed_round.max(version);
        });
    }

    pub fn record_close(&self, round: Version) {
        self.0.send_modify(|progress| progress.closed_round = progress.closed_round.max(round));
    }

    pub fn record_site_event(&self, event: &Event) {
        if let Event::Site(key, SiteEvent::Decided(decision)) = event {
            self.0.send_modify(|progress| {
                progress.count_decision(key.round);
                if let Some(round) = decision.receipt.round {
                    *progress.acknowledged_counts.entry(round).or_default() += 1;
                }
            });
        }
    }

    /// Follows the acknowledgements of sites on other machines. `get_interval` receives the open round.
    pub async fn poll_acknowledgements(
        &self,
        admin: &Admin,
        workload: &Workload,
        get_interval: impl Fn(Version) -> Duration,
    ) -> anyhow::Result<Infallible> {
        let mut active_at = Instant::now();
        let mut counted_round = Version(0);
        loop {
            let round = admin.get_round().await?;
            while counted_round.get_next() < round.open_round {
                counted_round = counted_round.get_next();
                self.record_close(counted_round);
                let count = admin.get_round_record(counted_round).await?.contributions.len();
                self.0.send_modify(|progress| progress.raise_acknowledged_count(counted_round, count));
            }
            if round.pending_count > 0 || round.version < workload.get_last_round() {
                active_at = Instant::now();
            }
            self.0.send_modify(|progress| {
                progress.raise_acknowledged_count(round.open_round, round.acknowledged_count);
                if active_at.elapsed() > workload.get_round_duration().min(MAX_IDLE_TIME) {
                    progress.undecided_counts.clear();
                }
            });
            tokio::time::sleep(get_interval(round.open_round)).await;
        }
    }
}

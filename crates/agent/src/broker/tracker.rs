//! Follows a program's rounds by its requests, and decides when it can be stopped.
//!
//! Invariant: a program never receives the version of a round that has another package, so it is never charged for a
//! step that the cluster would refuse for that reason. It may first deliver the step of its own round. It
//! receives no round at all of a later study with the same name. No answer of the cluster stops it during a hold.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use moefed_client::decode_body;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::{Ancestry, Hash, SubmissionId, TimelineId, Version};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::Instant;

use super::ProgramRequest;
use super::releases::Release;
use super::routes::Route;
use crate::program::ProgramEnd;

const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
const MAX_ROUND_DURATION: Duration = Duration::from_secs(30 * 86_400);

/// The open round's schedule, which no patient affects.
#[derive(Clone, Copy)]
pub(crate) struct RoundClock {
    pub duration: Duration,
    deadline: Instant,
    pub is_finished: bool,
}

impl RoundClock {
    pub fn new(round: &RoundInfo) -> Self {
        let duration = round.get_duration().clamp(MIN_ROUND_DURATION, MAX_ROUND_DURATION);
        let remaining = round.remaining_ms.map_or(duration, Duration::from_millis).min(MAX_ROUND_DURATION);
        Self { duration, deadline: Instant::now() + remaining, is_finished: round.final_version.is_some() }
    }

    pub fn get_next_deadline(&self, now: Instant) -> Instant {
        let period_count = now.saturating_duration_since(self.deadline).div_duration_f64(self.duration).ceil();
        self.deadline + self.duration.mul_f64(period_count)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Activity {
    pub clock: RoundClock,
    /// The rounds that the program has ended, with a verdict or by withholding.
    pub step_count: u64,
    /// Whether it sent nothing in the last of them.
    pub is_withheld: bool,
    pub downloaded_at: Instant,
    /// Whether it holds charges, as it did when it ended.
    pub is_holding: bool,
    /// The supervisor sets it to end the program at its next round.
    pub is_draining: bool,
}

impl Activity {
    pub fn new(clock: RoundClock) -> Self {
        Self {
            clock,
            step_count: 0,
            is_withheld: false,
            downloaded_at: Instant::now(),
            is_holding: false,
            is_draining: false,
        }
    }
}

#[derive(Default)]
struct Position {
    ancestry: Option<Ancestry>,
    synced_version: Option<Version>,
    /// The version of the latest step or evaluation.
    released_version: Option<Version>,
    undecided_ids: BTreeSet<SubmissionId>,
    last_decided_id: Option<SubmissionId>,
    has_begun_next_round: bool,
    is_replaced: bool,
    has_seen_other_study: bool,
}

/// The part of a version's manifest that matters here.
#[derive(Deserialize)]
struct VersionSummary {
    version: Version,
    round: RoundInfo,
}

pub(super) struct RoundTracker {
    study_root_id: TimelineId,
    package_hash: Hash,
    is_synthetic: bool,
    /// That of the program's own kit.
    is_differential: bool,
    activity: watch::Sender<Activity>,
    position: watch::Sender<Position>,
}

impl RoundTracker {
    pub fn new(
        study_root_id: TimelineId,
        package_hash: Hash,
        is_synthetic: bool,
        is_differential: bool,
        activity: watch::Sender<Activity>,
    ) -> Self {
        Self { study_root_id, package_hash, is_synthetic, is_differential, activity, position: Default::default() }
    }

    /// A synthetic run ends when its next round begins, so that the code after its submission has run too.
    pub async fn wait_for_end(&self) -> ProgramEnd {
        let is_complete = |position: &Position| self.is_synthetic && position.has_begun_next_round;
        let is_idle = |position: &Position| {
            (position.undecided_ids.is_empty() || position.has_seen_other_study) && !self.activity.borrow().is_holding
        };
        let has_ended = |position: &Position| is_complete(position) || (position.is_replaced && is_idle(position));
        let mut positions = self.position.subscribe();
        let position = positions.wait_for(has_ended).await.expect("the tracker holds the sender");
        if is_complete(&position) { ProgramEnd::Completed } else { ProgramEnd::Replaced }
    }

    pub fn set_holding(&self, is_holding: bool) {
        self.position.send_modify(|_| self.activity.send_modify(|activity| activity.is_holding = is_holding));
    }

    pub fn has_seen_other_study(&self) -> bool {
        self.position.borrow().has_seen_other_study
    }

    /// `id` is `None` for a withheld step.
    pub fn observe_step(&self, base_version: Version, id: Option<SubmissionId>) {
        self.position.send_modify(|position| {
            position.has_begun_next_round |=
                self.activity.borrow().step_count > 0 && (id.is_none() || id != position.last_decided_id);
            position.released_version = Some(base_version);
            position.undecided_ids.extend(id);
        });
        if id.is_none() {
            self.count_step(true);
        }
    }

    fn count_step(&self, is_withheld: bool) {
        self.activity.send_modify(|it| (it.step_count, it.is_withheld) = (it.step_count + 1, is_withheld));
    }

    pub fn observe_request(&self, request: &ProgramRequest, release: &Release) {
        match release {
            Release::Submission(manifest) => self.observe_step(manifest.base_version, Some(manifest.compute_id())),
            Release::Evaluation(version) => {
                self.position.send_modify(|it| _ = it.released_version.get_or_insert(*version))
            }
            _ => {}
        }
        let mut parameters = request.uri.query().unwrap_or_default().split('&');
        if let Some(minimum) = parameters.find_map(|it| it.strip_prefix("min_version=")?.parse::<Version>().ok()) {
            self.position.send_modify(|position| {
                position.has_begun_next_round |= position.released_version.is_some_and(|version| version < minimum);
            });
        }
    }

    /// Returns whether the program may receive `response`, or why that is unreadable.
    pub fn observe_response(&self, route: Route, response: &Response<Bytes>) -> Result<bool, String> {
        Ok(match route {
            _ if !response.status().is_success() => true,
            Route::Round => self.observe_round(&decode_body(response.body())?, None),
            Route::LatestVersion => {
                let VersionSummary { version, round } = decode_body(response.body())?;
                self.observe_round(&round, Some(version))
            }
            Route::Weights => {
                self.activity.send_modify(|activity| activity.downloaded_at = Instant::now());
                true
            }
            _ => true,
        })
    }

    pub fn get_ancestry(&self) -> Option<Ancestry> {
        self.position.borrow().ancestry.clone()
    }

    pub fn observe_decision(&self, id: SubmissionId) {
        if self.position.send_if_modified(|position| {
            position.last_decided_id = Some(id);
            position.undecided_ids.remove(&id)
        }) {
            self.count_step(false);
        }
    }

    /// `synced_version` is that of a manifest.
    fn observe_round(&self, round: &RoundInfo, synced_version: Option<Version>) -> bool {
        if round.get_ancestry().get_root().id != self.study_root_id {
            self.position.send_modify(|position| (position.is_replaced, position.has_seen_other_study) = (true, true));
            return false;
        }
        self.activity.send_modify(|activity| activity.clock = RoundClock::new(round));
        let is_draining = self.activity.borrow().is_draining;
        let (is_own_round, mut is_delivered) = (round.package_hash == Some(self.package_hash), true);
        self.position.send_modify(|position| {
            // The cluster accepts such a step from a replaced package.
            let has_valid_step =
                position.synced_version.is_some_and(|base| base.get_next() < round.open_round || self.is_differential);
            is_delivered =
                if synced_version.is_some() { is_own_round && !is_draining } else { is_own_round || has_valid_step };
            position.is_replaced |= !is_delivered;
            position.ancestry = Some(round.get_ancestry());
            position.synced_version = synced_version.filter(|_| is_delivered).or(position.synced_version);
        });
        is_delivered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_deadline_does_not_depend_on_the_time_within_a_period() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let clock = RoundClock { duration: seconds(900), deadline: start + seconds(100), is_finished: false };
        for (elapsed, expected) in [(0, 100), (99, 100), (101, 1000), (999, 1000), (1001, 1900)] {
            assert_eq!(clock.get_next_deadline(start + seconds(elapsed)), start + seconds(expected));
        }
    }
}

//! Decides whether a round whose deadline has passed still waits.
//!
//! Every wait is bounded by the [`DelayClock`], which no site can advance, so a healthy cluster closes at its deadline.
//! What a site declares can only shorten the wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use moefed_ledger::{BaseHistory, Ledger};
use moefed_protocol::SubmissionId;
use moefed_protocol::admin::AccountState;

use super::delay::{ANNOUNCEMENT_DURATION, DelayClock, FAILOVER_DURATION};
use super::uploads::UploadReport;

/// The least time without a request after which an upload counts as abandoned.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The reports of one upload from all nodes.
#[derive(Clone, Copy, Debug, Default)]
struct Upload {
    first_reading: Duration,
    lateness: Duration,
    has_failed_over: Option<bool>,
    idle_duration: Duration,
}

#[derive(Clone, Copy)]
struct OverdueRound {
    clock: DelayClock,
    /// The time since the deadline.
    overdue: Duration,
}

impl OverdueRound {
    fn may_have_met_failure(&self, upload: Upload) -> bool {
        match upload.has_failed_over {
            Some(true) => true,
            // A site that waits for a failed node sends nothing, so the declaration holds only if it is later.
            Some(false) => self.clock.failure_age < upload.idle_duration + ANNOUNCEMENT_DURATION,
            None => self.clock.has_new_failure,
        }
    }

    fn should_wait_for_upload(&self, upload: Upload) -> bool {
        let Self { clock, overdue } = *self;
        // Transfers take at most three quarters of a period, so a site absorbs a shorter delay by training less.
        let earlier_delay =
            upload.first_reading.saturating_sub(clock.period_start_reading + clock.failover_reading + clock.period / 4);
        let later_delay = clock.reading.saturating_sub(upload.first_reading.max(clock.period_start_reading));
        let later_delay = match self.may_have_met_failure(upload) {
            true => later_delay + clock.get_overlap_delay(upload.first_reading) + clock.get_failover_delay(),
            false => later_delay.min(clock.reading.saturating_sub(clock.period_start_reading + clock.failover_reading)),
        };
        // A long overload blurs a site's estimate of its link, and the wait for others has paid for most of this one.
        upload.lateness <= earlier_delay + overdue / 2
            && upload.idle_duration.min(clock.healthy_duration)
                < MIN_IDLE_TIMEOUT.max(clock.period / 20).max(clock.get_failover_delay())
            && overdue < earlier_delay + later_delay
    }

    /// Returns whether a begin that was sent in time may not have reached any node yet.
    fn should_wait_for_begin(&self) -> bool {
        self.clock.is_running() || (self.clock.may_hold_requests() && self.overdue < FAILOVER_DURATION)
    }
}

/// Yields each active site's history for the open round's base.
pub(super) fn iterate_open_histories(ledger: &Ledger) -> impl Iterator<Item = Option<&BaseHistory>> {
    let sites = ledger.iterate_sites().filter(|it| it.state == AccountState::Active);
    sites.map(|account| {
        let mut histories = ledger.iterate_histories(&account.spec.name);
        histories.find(|(base, _)| *base == ledger.get_latest_version()).map(|(_, history)| history)
    })
}

/// Returns whether the open round, which is `overdue`, lacks a submission that the cluster may have delayed that long.
pub(crate) fn should_delay_close<'a>(
    ledger: &Ledger,
    clock: DelayClock,
    reports: impl Iterator<Item = &'a UploadReport>,
    exposed_ids: Option<&BTreeSet<SubmissionId>>,
    overdue: Duration,
) -> bool {
    // A site may know only the deadline from before an empty period or a pause.
    let extension = ledger.get_round(ledger.get_open_round()).map_or(Duration::ZERO, |round| {
        Duration::from_millis(round.deadline_ms.saturating_sub(round.opened_at_ms + round.duration_ms))
    });
    let mut uploads = BTreeMap::new();
    for report in reports.filter(|report| report.is_undecided(ledger)) {
        let &UploadReport { first_reading, lateness, has_failed_over, idle_duration, .. } = report;
        let lateness = lateness.saturating_sub(extension);
        let upload =
            uploads.entry(report.id).or_insert(Upload { first_reading, lateness, has_failed_over, idle_duration });
        upload.first_reading = upload.first_reading.min(first_reading);
        upload.lateness = upload.lateness.max(lateness);
        upload.has_failed_over = upload.has_failed_over.max(has_failed_over);
        upload.idle_duration = upload.idle_duration.min(idle_duration);
    }
    let mut has_absent_site = false;
    for history in iterate_open_histories(ledger) {
        has_absent_site |= history.is_none_or(|it| it.acknowledged.is_none() && it.pending.is_empty());
        for id in history.iter().flat_map(|history| &history.pending) {
            // It began after the latest reports, or the nodes that served it are lost.
            let has_failed_over = exposed_ids.is_some_and(|ids| !ids.contains(id)).then_some(false);
            uploads.entry(*id).or_insert(Upload {
                first_reading: clock.healthy_reading,
                has_failed_over,
                ..Upload::default()
            });
        }
    }
    let round = OverdueRound { clock, overdue };
    (has_absent_site && round.should_wait_for_begin())
        || uploads.into_values().any(|upload| round.should_wait_for_upload(upload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Condition::{self, Healthy, Outage, Saturated};
    use crate::load::NodeFailures;

    const SECOND: Duration = Duration::from_secs(1);

    fn announce_silent_nodes(set_id: u64) -> NodeFailures {
        NodeFailures::Announced { set_id, has_silent_node: true }
    }

    fn create_failures(has_down_node: bool) -> NodeFailures {
        if has_down_node { announce_silent_nodes(1) } else { NodeFailures::None }
    }

    /// Returns the whole seconds for which a round of 100 s waits for `upload` after `intervals`, given in seconds.
    fn compute_wait_seconds(intervals: &[(u32, Condition)], has_down_node: bool, upload: Upload) -> usize {
        let mut round = OverdueRound { clock: DelayClock::default(), overdue: Duration::ZERO };
        round.clock.start_period(100 * SECOND);
        for (seconds, condition) in intervals {
            (0..*seconds).for_each(|_| round.clock.record_interval(SECOND, *condition, create_failures(has_down_node)));
        }
        while round.should_wait_for_upload(upload) {
            round.clock.record_interval(SECOND, Healthy, create_failures(has_down_node));
            round.overdue += SECOND;
        }
        round.overdue.as_secs() as usize
    }

    #[test]
    fn wait_equals_the_delay_since_the_upload_began() {
        let intervals = [(10, Saturated), (80, Healthy), (7, Saturated), (3, Healthy)];
        assert_eq!(compute_wait_seconds(&intervals, false, Upload::default()), 17);
        assert_eq!(
            compute_wait_seconds(&intervals, false, Upload { first_reading: 10 * SECOND, ..Upload::default() }),
            7
        );
        assert_eq!(
            compute_wait_seconds(&intervals, false, Upload { first_reading: 17 * SECOND, ..Upload::default() }),
            0
        );
        assert_eq!(compute_wait_seconds(&[(100, Healthy)], false, Upload::default()), 0);
    }

    #[test]
    fn wait_includes_the_retries_after_an_outage_and_the_failover_from_a_lost_node() {
        assert_eq!(compute_wait_seconds(&[(90, Healthy), (10, Outage)], false, Upload::default()), 20);
        assert_eq!(compute_wait_seconds(&[(100, Healthy)], true, Upload::default()), 8);
    }

    #[test]
    fn announced_failure_delays_the_close_only_for_uploads_that_may_have_met_it() {
        let mut round = OverdueRound { clock: DelayClock::default(), overdue: Duration::ZERO };
        let advance_clock = |round: &mut OverdueRound, failures| {
            (0..3).for_each(|_| round.clock.record_interval(SECOND, Healthy, failures));
            let uploads = [(Some(true), 0), (Some(false), 0), (Some(false), 4), (None, 0)];
            let is_awaited = uploads.map(|(has_failed_over, idle_seconds)| {
                let upload = Upload { has_failed_over, idle_duration: idle_seconds * SECOND, ..Upload::default() };
                round.should_wait_for_upload(upload)
            });
            (is_awaited, round.should_wait_for_begin())
        };
        round.clock.start_period(100 * SECOND);
        assert_eq!(advance_clock(&mut round, NodeFailures::None), ([false; 4], false));
        assert_eq!(advance_clock(&mut round, announce_silent_nodes(1)), ([true, false, true, true], false));
        round.clock.start_period(100 * SECOND);
        assert_eq!(advance_clock(&mut round, announce_silent_nodes(1)), ([true, false, false, false], false));
        assert_eq!(advance_clock(&mut round, announce_silent_nodes(2)), ([true, false, true, true], false));
        assert_eq!(advance_clock(&mut round, NodeFailures::Unannounced), ([true; 4], true));
    }

    #[test]
    fn begin_is_awaited_after_a_failure_only_if_the_node_is_silent() {
        for has_silent_node in [false, true] {
            let mut round = OverdueRound { clock: DelayClock::default(), overdue: Duration::ZERO };
            round.clock.record_interval(SECOND, Healthy, NodeFailures::Announced { set_id: 1, has_silent_node });
            assert_eq!(round.should_wait_for_begin(), has_silent_node);
        }
    }

    #[test]
    fn overlapping_failovers_count_once() {
        // A failover takes 8 s. The node fails ten times, and the upload begins before failure `first_index`.
        for (interval_seconds, first_index, expected_seconds) in [(1, 0, 17..=25), (1, 9, 8..=9), (9, 0, 80..=80)] {
            let (mut clock, mut upload) = (DelayClock::default(), Upload::default());
            clock.start_period(100 * SECOND);
            for index in 0..10 {
                if index == first_index {
                    upload.first_reading = clock.healthy_reading;
                }
                for has_down_node in [true, false] {
                    clock.record_interval(interval_seconds * SECOND / 2, Healthy, create_failures(has_down_node));
                }
            }
            let count_wait_seconds = |upload| {
                (0..)
                    .take_while(|it| OverdueRound { clock, overdue: SECOND * *it }.should_wait_for_upload(upload))
                    .count()
            };
            let seconds = count_wait_seconds(upload);
            assert!(expected_seconds.contains(&seconds), "the wait is {seconds} s, expected {expected_seconds:?}");
            assert_eq!(count_wait_seconds(Upload { first_reading: clock.healthy_reading, ..upload }), 0);
        }
    }

    #[test]
    fn begin_is_awaited_only_while_the_cluster_is_delayed() {
        let mut round = OverdueRound { clock: DelayClock::default(), overdue: SECOND };
        for (condition, is_awaited) in [(Healthy, false), (Condition::Delayed, true), (Healthy, false)] {
            round.clock.record_interval(SECOND, condition, NodeFailures::None);
            assert_eq!(round.should_wait_for_begin(), is_awaited);
        }
    }

    #[test]
    fn abandoned_upload_is_awaited_only_for_the_idle_timeout() {
        let upload = Upload { idle_duration: 60 * SECOND, ..Upload::default() };
        assert_eq!(compute_wait_seconds(&[(80, Healthy), (20, Saturated)], false, upload), 5);
        assert_eq!(compute_wait_seconds(&[(20, Saturated), (80, Healthy)], false, upload), 0);
    }

    #[test]
    fn late_upload_is_awaited_only_if_the_cluster_took_its_training_time() {
        let upload = Upload { first_reading: 30 * SECOND, lateness: 4 * SECOND, ..Upload::default() };
        let intervals = [(30, Saturated), (68, Healthy), (2, Saturated)];
        assert_eq!(compute_wait_seconds(&intervals, false, upload), 7);
        assert_eq!(compute_wait_seconds(&intervals, false, Upload { lateness: 6 * SECOND, ..upload }), 0);
    }
}

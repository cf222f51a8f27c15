//! A round under load: the close waits for submissions that the cluster delayed, and a plan shapes the next round.
//!
//! Each node measures its own queue. The leader folds the reports into one [`LoadState`], which its heartbeats copy to
//! every node, so a successor continues from it. The state is in memory only, and affects timing, never a result.
//! journal/close-delay.md and journal/load-plan.md have the measurements.

mod api_lag;
mod barriers;
mod close;
mod decoding_shares;
mod delay;
mod meter;
mod plan;
mod queue;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use http::HeaderMap;
use moefed_ledger::Ledger;
use moefed_protocol::schedule::{CONGESTED_HEADER, OVERLOADED_HEADER};
use moefed_protocol::{NodeId, SubmissionId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::api_lag::ApiLag;
pub(crate) use self::barriers::BarrierTracker;
pub(crate) use self::close::should_delay_close;
use self::decoding_shares::DecodingShares;
use self::delay::{ANNOUNCEMENT_DURATION, DelayClock};
pub(crate) use self::delay::{Condition, NodeFailures};
use self::meter::RoundMeter;
use self::plan::{LoadPlan, RoundLoad};
use self::queue::{QueueEntry, ServiceQueue};
pub(crate) use self::uploads::STALL_TIMEOUT;
use self::uploads::{UploadReport, UploadTracker};
use crate::failure_detector::{DOWN_TICK_COUNT, TICK_INTERVAL};

/// A longer interval between two of the leader's ticks is an outage.
const MAX_TICK_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(DOWN_TICK_COUNT);

/// A longer interval before a new leader's first tick has a further cause than the loss of the old leader.
const MAX_ELECTION_DURATION: Duration = Duration::from_millis(1500);

/// What a node tells the leader of its load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LoadReport {
    pub condition: Condition,
    /// The chunk bytes that this node has taken from sites since it started.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that waited long for its majority. It is `None` before release 0.3.1.
    pub delayed_bytes: Option<u64>,
    /// A chunk has recently waited long for its majority, or a request to be read.
    pub has_delayed_chunks: bool,
    /// A read barrier is overdue or has failed. It is false before release 0.3.1.
    pub has_stalled_barrier: bool,
    /// Empty until the deadline is near.
    pub uploads: Vec<UploadReport>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct LoadState {
    /// The term of the leader that computed this state.
    term: u64,
    /// Identifies the period that `delay` and `meter` cover.
    period_key: (Version, u64),
    pub delay: DelayClock,
    meter: RoundMeter,
    pub plan: LoadPlan,
    /// The period that `plan` is for. It is zero from a leader before release 0.3.1.
    planned_period: Duration,
    /// The plan and its period from before the nodes that are down had failed. It applies again when they return.
    healthy_plan: Option<(LoadPlan, Duration)>,
    /// Most nodes have recently delayed chunks, which one slow or lost node cannot cause.
    pub is_overloaded: bool,
    /// The total time that the leaders' samples cover. It is zero from a leader before release 0.3.1.
    sampled_duration: Duration,
}

impl LoadState {
    pub fn get_plan_for(&self, period: Duration) -> LoadPlan {
        match [period, Duration::ZERO].contains(&self.planned_period) || period.is_zero() {
            true => self.plan,
            false => self.plan.scale_period(period.div_duration_f64(self.planned_period)),
        }
    }

    /// Precedes each new plan.
    fn save_healthy_plan(&mut self) {
        if self.delay.has_lasting_failure() {
            self.healthy_plan.get_or_insert((self.plan, self.planned_period));
        }
    }

    fn set_planned_period(&mut self, period: Duration) {
        (self.plan, self.planned_period) = (self.get_plan_for(period), period);
    }
}

/// What the leader observes in one tick.
pub(crate) struct LoadSample {
    pub term: u64,
    /// The latest version and the deadline.
    pub period_key: (Version, u64),
    pub period: Duration,
    /// The time since sites could start this period's sync.
    pub period_age: Duration,
    /// The open round's deadline has passed.
    pub is_overdue: bool,
    pub condition: Condition,
    pub failures: NodeFailures,
    pub is_overloaded: bool,
    pub stored_bytes: BTreeMap<NodeId, u64>,
    pub delayed_bytes: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
pub(crate) struct Load {
    pub queue: ServiceQueue,
    pub decoding_shares: DecodingShares,
    pub uploads: UploadTracker,
    tracked: Mutex<TrackedState>,
}

#[derive(Default)]
struct TrackedState {
    state: LoadState,
    updated_at: Option<Instant>,
    /// Each node's counters at the leader's previous tick.
    stored_bytes: BTreeMap<NodeId, u64>,
    delayed_bytes: BTreeMap<NodeId, u64>,
    /// The submissions that were pending when sites learned of the latest failure, if this node led then.
    exposed_ids: Option<Arc<BTreeSet<SubmissionId>>>,
}

/// Copies `new_counters` into `counters`, and returns their total increase.
fn update_counters(counters: &mut BTreeMap<NodeId, u64>, new_counters: BTreeMap<NodeId, u64>) -> u64 {
    let update_counter = |(node, bytes): (NodeId, u64)| {
        counters.insert(node, bytes).map_or(0, |previous_bytes| bytes.saturating_sub(previous_bytes))
    };
    new_counters.into_iter().map(update_counter).sum()
}

impl TrackedState {
    fn is_current(&self, term: u64) -> bool {
        self.state.term == term && self.updated_at.is_some_and(|time| time.elapsed() <= MAX_TICK_INTERVAL)
    }
}

impl Load {
    pub fn get_state(&self) -> LoadState {
        self.tracked.lock().state
    }

    /// Returns `None` after a pause or an election, until the leader of `term` has accounted for it.
    pub fn get_current_state(&self, term: u64) -> Option<LoadState> {
        let tracked = self.tracked.lock();
        tracked.is_current(term).then_some(tracked.state)
    }

    /// Records a begin, chunk or commit whose body has arrived. The result must be kept until the response.
    pub fn record_request(
        &self,
        site: &Arc<str>,
        id: SubmissionId,
        base_version: Version,
        lateness: Duration,
        has_failed_over: Option<bool>,
    ) -> QueueEntry<'_> {
        let (site, first_reading, idle_duration) =
            (site.clone(), self.get_state().delay.healthy_reading, Duration::ZERO);
        self.uploads.record_request(UploadReport {
            site,
            id,
            base_version,
            first_reading,
            lateness,
            has_failed_over,
            idle_duration,
        });
        self.queue.add_request()
    }

    pub fn insert_headers(&self, headers: &mut HeaderMap) {
        let state = self.get_state();
        for (name, is_present) in
            [(CONGESTED_HEADER, state.delay.is_running()), (OVERLOADED_HEADER, state.is_overloaded)]
        {
            if is_present {
                headers.insert(name, 1.into());
            }
        }
    }

    pub fn build_report(&self, ledger: &Ledger, has_stalled_barrier: bool, round_trip: Duration) -> LoadReport {
        self.queue.set_round_trip(round_trip);
        LoadReport {
            condition: self.queue.get_condition(),
            stored_bytes: self.queue.get_stored_bytes(),
            delayed_bytes: Some(self.queue.get_delayed_bytes()),
            has_delayed_chunks: self.queue.has_delayed_chunks(),
            has_stalled_barrier,
            uploads: self.uploads.list_undecided(ledger),
        }
    }

    /// Takes the state in another node's heartbeat. The network may have delayed that for a whole outage, so the state
    /// counts as newer than the previous one only by the time that it covers, plus an eighth for the drift of clocks.
    pub fn adopt_state(&self, state: LoadState) {
        let (mut tracked, now) = (self.tracked.lock(), Instant::now());
        let updated_at = match (tracked.updated_at, state.sampled_duration.checked_sub(tracked.state.sampled_duration))
        {
            _ if state.sampled_duration.is_zero() => now,
            (Some(previous_at), Some(elapsed)) => now.min(previous_at + elapsed + elapsed / 8),
            (Some(_), None) if state.term == tracked.state.term => return,
            _ => now,
        };
        *tracked = TrackedState { state, updated_at: Some(updated_at), ..TrackedState::default() };
    }

    /// Advances the leader's state by one tick. Without an earlier state, the whole period so far counts as an outage.
    pub fn record_sample(&self, sample: LoadSample) -> LoadState {
        let tracked = &mut *self.tracked.lock();
        let condition = if tracked.is_current(sample.term) { sample.condition } else { Condition::Outage };
        let mut elapsed = tracked.updated_at.replace(Instant::now()).map_or(sample.period_age, |time| time.elapsed());
        // The requests that a late leader has not read yet are in no queue.
        let condition = if elapsed >= 2 * TICK_INTERVAL { condition.max(Condition::Delayed) } else { condition };
        let byte_count = update_counters(&mut tracked.stored_bytes, sample.stored_bytes);
        let delayed_byte_count = update_counters(&mut tracked.delayed_bytes, sample.delayed_bytes);
        let state = &mut tracked.state;
        let is_succession = state.term != sample.term && matches!(sample.failures, NodeFailures::Announced { .. });
        (state.term, state.is_overloaded) = (sample.term, sample.is_overloaded);
        state.sampled_duration += elapsed;
        if let Some(healthy_plan) = state.healthy_plan.take_if(|_| sample.failures == NodeFailures::None) {
            (state.plan, state.planned_period) = healthy_plan;
        }
        state.set_planned_period(sample.period);
        if std::mem::replace(&mut state.period_key, sample.period_key) != sample.period_key {
            elapsed = elapsed.min(sample.period_age);
            state.delay.start_period(sample.period);
            state.meter = RoundMeter::default();
        }
        if is_succession && elapsed < MAX_ELECTION_DURATION && sample.condition < Condition::Outage {
            state.delay.record_election(elapsed, sample.failures);
        } else {
            state.delay.record_interval(elapsed, condition, sample.failures);
        }
        // The close waits for a short queue of chunks too, so the plan must answer it, or every close would be late.
        let is_close_queued = sample.is_overdue && condition == Condition::Delayed && delayed_byte_count > 0;
        let condition = if is_close_queued { Condition::Saturated } else { condition };
        state.meter.record_interval(elapsed, condition, byte_count, delayed_byte_count > 0);
        tracing::trace!(?elapsed, ?condition, byte_count, delayed_byte_count, "load sampled");
        *state
    }

    /// Follows [`Self::record_sample`].
    pub fn track_exposed_submissions(&self, ledger: &Ledger) {
        let mut tracked = self.tracked.lock();
        if tracked.state.delay.failure_age < ANNOUNCEMENT_DURATION {
            tracked.exposed_ids = Some(Arc::new(
                close::iterate_open_histories(ledger).flatten().flat_map(|it| it.pending.clone()).collect(),
            ));
        }
    }

    pub fn get_exposed_ids(&self) -> Option<Arc<BTreeSet<SubmissionId>>> {
        self.tracked.lock().exposed_ids.clone()
    }

    /// Plans the round after `round`, which this leader is about to close `close_delay` after its deadline.
    pub fn plan_next_round(&self, ledger: &Ledger, round: Version, close_delay: Duration) {
        let state = &mut self.tracked.lock().state;
        if let Some(load) = RoundLoad::measure(ledger, round, state.meter, close_delay) {
            state.set_planned_period(Duration::from_secs_f64(load.period_seconds));
            state.save_healthy_plan();
            state.plan = state.plan.compute_next(&load);
            tracing::debug!(plan = ?state.plan.0, "planned");
        }
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::schedule::LoadStatus;
    use tokio::time::advance;

    use super::*;

    fn create_healthy_sample(term: u64) -> LoadSample {
        LoadSample {
            term,
            period_key: Default::default(),
            period: Duration::from_secs(900),
            period_age: TICK_INTERVAL,
            is_overdue: false,
            condition: Condition::Healthy,
            failures: NodeFailures::None,
            is_overloaded: false,
            stored_bytes: BTreeMap::new(),
            delayed_bytes: BTreeMap::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_queue_of_chunks_is_saturation_only_while_the_close_waits() {
        for (is_overdue, tick_bytes, expected_tick_count) in [(false, 100, 0), (true, 0, 0), (true, 100, 9)] {
            let load = Load::default();
            for tick_index in 0..10 {
                let counters = BTreeMap::from([(NodeId(0), tick_index * tick_bytes)]);
                let (stored_bytes, delayed_bytes, condition) = (counters.clone(), counters, Condition::Delayed);
                let sample = create_healthy_sample(1);
                load.record_sample(LoadSample { is_overdue, condition, stored_bytes, delayed_bytes, ..sample });
                advance(TICK_INTERVAL).await;
            }
            let tick_count = load.get_state().meter.saturated_seconds / TICK_INTERVAL.as_secs_f64();
            assert_eq!(tick_count.round() as u32, expected_tick_count);
        }
    }

    #[test]
    fn plan_follows_a_change_of_the_period() {
        let plan = LoadStatus {
            offered_bytes: 4000,
            capacity_bytes: 1000,
            upload_window_ms: 400_000,
            max_upload_bytes: Some(100),
            ..LoadStatus::default()
        };
        for (period_seconds, expected) in [
            (90, (Some(10), 40_000)),
            (900, (Some(100), 400_000)),
            (1800, (Some(200), 800_000)),
            (9000, (None, 1_600_000)),
        ] {
            let (load, period) = (Load::default(), Duration::from_secs(period_seconds));
            load.adopt_state(LoadState { plan: LoadPlan(Some(plan)), ..LoadState::default() });
            let previous_state = load.record_sample(create_healthy_sample(1));
            let state = load.record_sample(LoadSample { period, ..create_healthy_sample(1) });
            for plan in [previous_state.get_plan_for(period), state.plan] {
                assert_eq!(plan.0.map(|it| (it.max_upload_bytes, it.upload_window_ms)), Some(expected));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn plan_for_failed_nodes_ends_when_they_return_unless_they_were_only_late() {
        let create_plan = |upload_window_ms| LoadPlan(Some(LoadStatus { upload_window_ms, ..LoadStatus::default() }));
        for (down_tick_count, expected_window_ms) in [(60, 8000), (4, 18_000)] {
            let load = Load::default();
            load.adopt_state(LoadState { plan: create_plan(8000), ..LoadState::default() });
            for _ in 0..down_tick_count {
                advance(TICK_INTERVAL).await;
                let failures = NodeFailures::Announced { set_id: 1, has_silent_node: true };
                load.record_sample(LoadSample { failures, ..create_healthy_sample(1) });
            }
            load.tracked.lock().state.save_healthy_plan();
            load.tracked.lock().state.plan = create_plan(18_000);
            let state = load.record_sample(create_healthy_sample(1));
            assert_eq!(state.plan.0.unwrap().upload_window_ms, expected_window_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn heartbeat_that_an_outage_delayed_does_not_hide_the_outage_from_the_next_leader() {
        const OUTAGE_DURATION: Duration = Duration::from_secs(6);
        let (leader, successor) = (Load::default(), Load::default());
        successor.adopt_state(leader.record_sample(create_healthy_sample(1)));
        advance(TICK_INTERVAL).await;
        let delayed_state = leader.record_sample(create_healthy_sample(1));
        advance(OUTAGE_DURATION).await;
        successor.adopt_state(delayed_state);
        let counted_delay =
            successor.record_sample(create_healthy_sample(2)).delay.reading - delayed_state.delay.reading;
        assert!(counted_delay > OUTAGE_DURATION - TICK_INTERVAL, "counted_delay = {counted_delay:?}");
    }
}

//! The life of a round: open, close, publish, and the operator's revert.
//!
//! One round is open and at most one, its predecessor, is closing. A closed round's submissions never change, and
//! versions are published in order. From feature level 3 on, no site waits for a version that cannot come: a round that
//! refused a site's training closes even without a submission, and publishes unchanged weights.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::admin::AccountState;
use moefed_protocol::instructions::{Reservation, ReservationMode, TrainingConfig};
use moefed_protocol::round::{Contribution, Refusal, RoundRecord, compute_version_hash};
use moefed_protocol::{
    ApiError, ExpertIndex, FeatureLevel, Group, Hash, MergePolicy, RefusalReason, Settings, StripeIndex, SubmissionId,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, encode_round, encode_value, format_round_key};
use crate::state::{check_hash_count, create_conflict};
use crate::{Ledger, Outcome, Response};

/// The share of a period that sites keep after a late publication.
const MIN_REMAINING_PERCENT: u64 = 80;
/// A close within this time of its deadline keeps the cadence. After a later one the next period starts at the close.
const MAX_CADENCE_DELAY_MS: u64 = 20;

/// Times are Unix milliseconds on the clock of the node that proposed the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub policy: MergePolicy,
    /// In commit order.
    pub submissions: Vec<SubmissionId>,
    pub duration_ms: u64,
    pub opened_at_ms: u64,
    /// For a closed round, when its close was due.
    pub deadline_ms: u64,
    pub deadline_extension_ms: u64,
    pub closed_at_ms: Option<u64>,
    pub published_at_ms: Option<u64>,
    /// Selects the merge rule. It follows the cluster's merge level until the close.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub feature_level: FeatureLevel,
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub training_config: TrainingConfig,
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub reservations: Vec<Reservation>,
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub has_masks: bool,
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub refusals: BTreeMap<String, Vec<Refusal>>,
    /// Set by the close.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub uncounted_sites: BTreeMap<String, AccountState>,
    /// The previous round is published, and `StartPeriod` has yet to say when. From feature level 5 on.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub awaits_period_start: bool,
    /// Set by the close of a round in which a submission declared noise: the experts of the submissions that did not.
    /// From feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub experts_without_noise: Option<BTreeSet<ExpertIndex>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
}

/// A revert that waits for the publication of the rounds before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revert {
    pub target: Version,
    pub round: Version,
}

/// Returns `previous` with `changes` in the stripes of `ranges`, or `None` if their lengths do not fit.
fn replace_hashes(previous: &[Hash], ranges: &[[u32; 2]], mut changes: &[Hash]) -> Option<Arc<[Hash]>> {
    let mut hashes = Arc::<[Hash]>::from(previous);
    for [start, end] in ranges {
        let target = Arc::make_mut(&mut hashes).get_mut(*start as usize..*end as usize)?;
        target.copy_from_slice(changes.split_off(..target.len())?);
    }
    changes.is_empty().then_some(hashes)
}

impl Round {
    /// Returns whether the round is closed, and every delta for `group` declared noise.
    pub fn is_noisy(&self, group: Group) -> bool {
        self.experts_without_noise.as_ref().is_some_and(|experts| match group {
            Group::Expert(expert) => !experts.contains(&expert),
            Group::Gate | Group::Frozen => experts.is_empty(),
        })
    }

    /// Returns whether the deadline is so far ahead of `time_ms` that a skewed clock must have set it.
    pub fn is_deadline_skewed(&self, time_ms: u64) -> bool {
        self.deadline_ms.saturating_sub(time_ms) > 2 * self.duration_ms
    }

    fn get_min_remaining_ms(&self) -> u64 {
        self.duration_ms * MIN_REMAINING_PERCENT / 100
    }

    /// The previous round's version becomes visible at `time_ms`.
    fn extend_deadline(&mut self, time_ms: u64) {
        let extension_ms = time_ms.saturating_add(self.get_min_remaining_ms()).saturating_sub(self.deadline_ms);
        self.deadline_extension_ms += extension_ms;
        self.deadline_ms += extension_ms;
    }
}

impl Ledger {
    /// Returns a round that is open, closing, or published with its chunks retained.
    pub fn get_round(&self, round: Version) -> Option<&Round> {
        self.rounds.get(&round)
    }

    pub fn get_open_round(&self) -> Version {
        self.open_round
    }

    /// Returns the round that is closed and not yet published.
    pub fn get_closing_round(&self) -> Option<Version> {
        Some(self.latest_version.get_next()).filter(|round| *round < self.open_round)
    }

    pub fn get_latest_version(&self) -> Version {
        self.latest_version
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Returns the time until the open round's deadline, or `None` while rounds are paused.
    pub fn get_remaining_ms(&self, time_ms: u64) -> Option<u64> {
        let round = self.rounds.get(&self.open_round).filter(|_| !self.is_paused)?;
        let min_remaining_ms = if round.awaits_period_start { round.get_min_remaining_ms() } else { 0 };
        Some(round.deadline_ms.saturating_sub(time_ms).clamp(min_remaining_ms, round.duration_ms))
    }

    /// Returns the longer of the open round's period and the `round_duration` of the next round.
    pub fn get_max_period(&self) -> Duration {
        let open_duration_ms = self.rounds.get(&self.open_round).map_or(0, |round| round.duration_ms);
        self.settings.round_duration.max(Duration::from_millis(open_duration_ms))
    }

    /// Returns the record of a round whose manifests are all in the state. Every published round's is in the archive.
    pub fn build_round_record(&self, round: Version) -> Option<RoundRecord> {
        let state = self.rounds.get(&round)?;
        if !state.submissions.iter().all(|id| self.submissions.contains_key(id)) {
            return None;
        }
        let contributions = state.submissions.iter().map(|id| {
            let record = &self.submissions[id];
            Contribution {
                submission_id: *id,
                site: record.manifest.site.clone(),
                base_version: record.manifest.base_version,
                tokens: record.manifest.tokens.clone(),
                encoded_bytes: record.manifest.get_encoded_bytes(),
                committed_at_ms: record.committed_at_ms.expect("a round holds committed submissions only"),
                magnitude: record.magnitude,
                encoding: record.manifest.encoding,
                unused_tensors: record.manifest.unused_tensors.clone(),
                package_hash: record.manifest.package_hash,
            }
        });
        Some(RoundRecord {
            round,
            policy: state.policy,
            contributions: contributions.collect(),
            reverted_to: None,
            opened_at_ms: state.opened_at_ms,
            due_at_ms: (state.closed_at_ms.is_some() || !self.is_paused).then_some(state.deadline_ms),
            closed_at_ms: state.closed_at_ms,
            published_at_ms: state.published_at_ms,
            deadline_extension_ms: state.deadline_extension_ms,
            version_hash: self.versions.get(&round).map(|hashes| compute_version_hash(hashes)),
            feature_level: state.feature_level,
            training_config: state.training_config.clone(),
            reservations: state.reservations.clone(),
            has_masks: state.has_masks,
            package_hash: state.package_hash,
            refusals: state.refusals.clone(),
            uncounted_sites: match state.closed_at_ms {
                Some(_) => state.uncounted_sites.clone(),
                None => self.list_uncounted_sites(state),
            },
            packed_tokens: None,
        })
    }

    pub(crate) fn get_open_round_mut(&mut self) -> &mut Round {
        self.rounds.get_mut(&self.open_round).expect("an open cluster has an open round")
    }

    pub(crate) fn start_round(&mut self, round: Version, period_start_ms: u64, time_ms: u64) {
        self.record_former_reservations();
        self.open_round = round;
        let feature_level = self.feature_level.get_merge_level();
        let state = Round { feature_level, opened_at_ms: time_ms, ..Round::default() };
        self.rounds.insert(round, state);
        self.activate_next_package(None);
        self.copy_settings_to_round();
        self.start_period(period_start_ms);
    }

    fn copy_settings_to_round(&mut self) {
        let Settings { policy, training_config, reservation_mode, .. } = self.settings.clone();
        let reservations = Vec::from_iter(self.settings.iterate_reservations().cloned());
        let round = self.get_open_round_mut();
        round.policy = policy;
        round.training_config = training_config.unwrap_or_default();
        round.has_masks =
            !reservations.is_empty() && reservation_mode.is_some_and(|mode| mode != ReservationMode::Unmasked);
        round.reservations = reservations;
        self.record_offered_rates();
    }

    /// Gives the open round another period. If it is empty it takes the current settings, since its own may be the cause.
    pub(crate) fn restart_period(&mut self, time_ms: u64) {
        if self.feature_level >= FeatureLevel::V3 && self.get_acknowledged_count() == 0 {
            self.record_former_reservations();
            self.record_open_round_rate();
            self.copy_settings_to_round();
        }
        if self.feature_level >= FeatureLevel::V4 && self.get_acknowledged_count() > 0 {
            let round = self.get_open_round_mut();
            round.deadline_ms = time_ms.saturating_add(round.duration_ms);
        } else {
            self.start_period(time_ms);
        }
    }

    /// Returns whether the open round closes at its deadline: it has a submission, or a refusal after which the site waits
    /// for the next version.
    pub fn has_result_to_publish(&self) -> bool {
        let is_awaiting_version = |refusal: &Refusal| {
            self.feature_level >= FeatureLevel::V3
                && !self.is_finished
                && Some(refusal.base_version) == self.open_round.get_previous()
                && matches!(
                    refusal.reason,
                    RefusalReason::Outlier
                        | RefusalReason::ReservedExpert
                        | RefusalReason::StudyFinished
                        | RefusalReason::WrongPackage
                )
        };
        self.get_round(self.open_round).is_some_and(|round| {
            !round.submissions.is_empty() || round.refusals.values().flatten().any(is_awaiting_version)
        })
    }

    /// Sets the open round's deadline to one period of the current `round_duration` after `start_ms`.
    pub(crate) fn start_period(&mut self, start_ms: u64) {
        let duration_ms = self.settings.round_duration.as_millis() as u64;
        let round = self.get_open_round_mut();
        round.duration_ms = duration_ms;
        round.deadline_ms = start_ms.saturating_add(duration_ms);
    }

    pub(crate) fn check_deadline(&mut self, round: Version, time_ms: u64, archive: &mut ArchiveRecords) -> Response {
        if round != self.open_round || self.is_paused || self.get_closing_round().is_some() {
            return Ok(Outcome::Applied);
        }
        let state = &self.rounds[&round];
        let is_due = time_ms >= state.deadline_ms;
        if is_due && self.has_result_to_publish() {
            self.close_open_round(state.deadline_ms, time_ms, archive);
        } else if is_due || state.is_deadline_skewed(time_ms) {
            self.restart_period(time_ms);
        }
        Ok(Outcome::Applied)
    }

    pub(crate) fn close_round_manually(
        &mut self,
        round: Version,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Result<(), ApiError> {
        if round > self.open_round || round == Version(0) {
            return Err(create_conflict(format!("round {round} has not begun: the open round is {}", self.open_round)));
        }
        if round < self.open_round {
            return Ok(());
        }
        if !self.has_result_to_publish() {
            return Err(create_conflict(format!("round {round} is empty: it has no acknowledged submission")));
        }
        if let Some(closing_round) = self.get_closing_round() {
            return Err(ApiError::unavailable(format!(
                "round {round} cannot close before round {closing_round} is published"
            )));
        }
        self.close_open_round(time_ms, time_ms, archive);
        Ok(())
    }

    fn list_experts_without_noise(&self, round: &Round) -> Option<BTreeSet<ExpertIndex>> {
        let manifests = round.submissions.iter().map(|id| &self.submissions[id].manifest);
        let has_noise = manifests.clone().any(|manifest| manifest.get_noise().is_some());
        let others = manifests.filter(|manifest| manifest.get_noise().is_none());
        (has_noise && self.feature_level >= FeatureLevel::V5)
            .then(|| others.flat_map(|manifest| manifest.tokens.iterate_experts()).collect())
    }

    fn close_open_round(&mut self, due_at_ms: u64, time_ms: u64, archive: &mut ArchiveRecords) {
        self.reserve_automatically();
        self.review_round_sizes();
        let closed_round = self.open_round;
        let uncounted_sites = self.list_uncounted_sites(&self.rounds[&closed_round]);
        let experts_without_noise = self.list_experts_without_noise(&self.rounds[&closed_round]);
        let state = self.get_open_round_mut();
        state.uncounted_sites = uncounted_sites;
        state.experts_without_noise = experts_without_noise;
        state.deadline_ms = due_at_ms;
        state.closed_at_ms = Some(time_ms);
        let has_waited = self.feature_level >= FeatureLevel::V3 && time_ms - due_at_ms > MAX_CADENCE_DELAY_MS;
        self.start_round(closed_round.get_next(), if has_waited { time_ms } else { due_at_ms }, time_ms);
        self.advance_stale_bases(archive);
    }

    pub(crate) fn publish_round(
        &mut self,
        round: Version,
        placement_epoch: u64,
        hashes: Arc<[Hash]>,
        stripe_ranges: Option<Vec<[u32; 2]>>,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        if round <= self.latest_version {
            return Ok(Outcome::Applied);
        }
        if Some(round) != self.get_closing_round() {
            return Err(create_conflict(format!("round {round} is not closed")));
        }
        let hashes = match stripe_ranges {
            Some(ranges) => {
                replace_hashes(&self.versions[&self.latest_version], &ranges, &hashes).ok_or_else(|| {
                    ApiError::invalid_input(format!(
                        "the stripe ranges do not fit the model and {} hashes",
                        hashes.len()
                    ))
                })?
            }
            None => hashes,
        };
        check_hash_count(&hashes, self.placement.stripes.len())?;
        let previous_hashes = &self.versions[&self.latest_version];
        let is_changed = |stripe: StripeIndex| hashes[stripe.to_usize()] != previous_hashes[stripe.to_usize()];
        if self.placement.select_stripes(|stripe| stripe.epoch > placement_epoch).any(is_changed) {
            return Ok(Outcome::PlacementChanged);
        }
        self.rounds.get_mut(&round).expect("the closing round is retained").published_at_ms = Some(time_ms);
        self.record_version(round, hashes, None, archive);
        self.get_open_round_mut().extend_deadline(time_ms);
        self.await_period_start();
        self.advance_revert(time_ms, archive);
        self.release_expired_data();
        Ok(Outcome::Applied)
    }

    /// An entry has the time of its proposal, and a stalled ledger can commit it much later.
    fn await_period_start(&mut self) {
        self.get_open_round_mut().awaits_period_start = self.feature_level >= FeatureLevel::V5;
    }

    pub(crate) fn start_period_after_publication(&mut self, round: Version, time_ms: u64) -> Response {
        if round == self.open_round && std::mem::take(&mut self.get_open_round_mut().awaits_period_start) {
            self.get_open_round_mut().extend_deadline(time_ms);
        }
        Ok(Outcome::Applied)
    }

    pub(crate) fn extend_deadline(&mut self, round: Version, time_ms: u64) -> Response {
        if round == self.open_round
            && let Some(state) = self.rounds.get_mut(&round)
        {
            state.extend_deadline(time_ms);
        }
        Ok(Outcome::Applied)
    }

    /// Records the hash of the imported model as a round, so that a revert to it can be audited after its release.
    pub(crate) fn archive_import(&self, time_ms: u64, archive: &mut ArchiveRecords) {
        let hashes = &self.versions[&self.first_version];
        let record = RoundRecord {
            round: self.first_version,
            opened_at_ms: time_ms,
            published_at_ms: Some(time_ms),
            version_hash: Some(compute_version_hash(hashes)),
            ..RoundRecord::default()
        };
        archive.push((format_round_key(self.first_version), encode_value(&record)));
    }

    fn record_version(
        &mut self,
        round: Version,
        hashes: Arc<[Hash]>,
        reverted_to: Option<Version>,
        archive: &mut ArchiveRecords,
    ) {
        if self.settings.version_history.is_some() {
            let state = &self.rounds[&round];
            let elapsed_ms = state.closed_at_ms.unwrap_or(0).saturating_sub(state.opened_at_ms);
            self.version_series.add_version(self.latest_version, elapsed_ms.min(state.duration_ms));
        }
        self.latest_version = round;
        self.versions.insert(round, hashes);
        self.reset_refusal_intervals();
        self.archive_evaluations(archive);
        let record = self.build_round_record(round).expect("the round being published is retained");
        archive
            .push((format_round_key(round), encode_round(RoundRecord { reverted_to, ..record }, self.feature_level)));
    }

    /// Returns the version that will hold the weights of `target`. Every earlier base is stale from this entry on.
    pub(crate) fn begin_revert(
        &mut self,
        target: Version,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Result<Version, ApiError> {
        self.get_retained_version(target)?;
        match self.revert {
            Some(revert) if revert.target == target => return Ok(revert.round),
            Some(revert) => {
                return Err(create_conflict(format!("a revert to version {} is in progress", revert.target)));
            }
            None => {}
        }
        let is_empty = self.get_open_round_mut().submissions.is_empty();
        let round = if is_empty { self.open_round } else { self.open_round.get_next() };
        self.revert = Some(Revert { target, round });
        self.exclude_reverted_versions(round, target);
        self.raise_min_base(round, RefusalReason::StaleBase, archive);
        self.advance_revert(time_ms, archive);
        self.release_expired_data();
        Ok(round)
    }

    /// Closes the last round before a waiting revert, or publishes the revert once that round is published.
    fn advance_revert(&mut self, time_ms: u64, archive: &mut ArchiveRecords) {
        let Some(revert) = self.revert.filter(|_| self.get_closing_round().is_none()) else {
            return;
        };
        if self.open_round < revert.round {
            self.close_open_round(time_ms, time_ms, archive);
        } else {
            self.revert = None;
            self.revert_sizes(revert.target);
            self.republish_version(revert.target, time_ms, archive);
        }
    }

    /// Returns the latest version that a revert, a restore or the start of a later study published, or 0.
    pub fn get_republished_version(&self) -> Version {
        self.republished_version.max(self.get_restored_version().unwrap_or_default())
    }

    /// Publishes the weights of `target` as the open round, which is empty.
    pub(crate) fn republish_version(&mut self, target: Version, time_ms: u64, archive: &mut ArchiveRecords) {
        let round = self.open_round;
        if self.get_feature_level() >= FeatureLevel::V2 {
            self.republished_version = round;
        }
        let state = self.get_open_round_mut();
        assert!(state.submissions.is_empty(), "round {round} republishes version {target} but has submissions");
        state.deadline_ms = time_ms;
        state.closed_at_ms = Some(time_ms);
        state.published_at_ms = Some(time_ms);
        self.record_version(round, self.versions[&target].clone(), Some(target), archive);
        self.rounds.remove(&round);
        self.start_round(round.get_next(), time_ms, time_ms);
        self.await_period_start();
    }
}

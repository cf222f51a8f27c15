//! Applies the outlier rule at a commit, a close, a revert and an upgrade.
//!
//! An acknowledgement is final. A submission that could not be judged at its commit is therefore merged, and the close
//! reports it if the rest of its round shows it to be an outlier.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};

use moefed_protocol::magnitude::{SubmissionSize, UsualSize};
use moefed_protocol::{FeatureLevel, ManifestSummary, Outlier, Settings, Version};

use crate::Ledger;
use crate::outlier_rule::{Peers, References, record_close, record_revert, remove_departed_sites, restore_references};
use crate::ranked_sizes::PeerSelection;
use crate::training_configs::find_learning_rate;

/// A merged outlier is reported until this many further rounds have closed.
const REPORTED_ROUND_COUNT: u64 = 4;
/// A site with at most this multiple of its own or its peers' RMS at the previous `learning_rate` can have used that rate.
const MAX_UNCHANGED_RMS_RATIO: f32 = 2.0;
/// The sites' default for `noise_step` in `training_config`.
const DEFAULT_NOISE_STEP: f64 = 0.007;
/// The noise of a site that trains alone, with momentum, in multiples of `noise_step`.
const USUAL_NOISE_STEPS: f64 = 2.0;
/// An RMS of this many `noise_step` can be noise alone: the smallest sites of release 0.3.0 reach 42.
const MAX_NOISE_STEPS: f64 = 60.0;
/// A small private site cannot measure its tokens, and declares one for each patient. A lower count may be of that kind.
const MIN_MEASURED_TOKEN_COUNT: f64 = 1e3;
/// The estimate of a private site with few patients can be far below its tokens.
const MIN_PRIVATE_COUNT_REFERENCE: f64 = 1e4;

/// What the ledger knows of the configuration that a submission was trained with.
#[derive(Clone, Copy)]
pub(crate) struct Training {
    base_version: Version,
    declared_rate: Option<f64>,
}

impl Ledger {
    /// Returns the latest refusal of each site that was refused as an outlier in the open round or the previous one.
    pub fn list_outlier_refusals(&self) -> BTreeMap<&str, Outlier> {
        self.outlier_window.list_refusals(self.open_round)
    }

    /// Returns each site with an outlier in a recent round that no revert has undone, with the first such round.
    pub fn list_merged_outliers(&self) -> BTreeMap<&str, (Version, Outlier)> {
        let rounds = self.merged_outliers.iter().rev().filter(|(round, _)| !self.is_round_reverted(**round));
        rounds
            .flat_map(|(round, sites)| sites.iter().map(|(site, outlier)| (site.as_str(), (*round, *outlier))))
            .collect()
    }

    /// Returns whether a published revert has undone `round`. False below feature level 4, which deletes its outliers.
    fn is_round_reverted(&self, round: Version) -> bool {
        self.feature_level >= FeatureLevel::V4
            && round <= self.latest_version
            && !self.evaluations.best_versions.is_ancestor(round, self.latest_version)
    }

    pub(crate) fn describe_training(&self, manifest: &ManifestSummary) -> Training {
        Training { base_version: manifest.base_version, declared_rate: self.find_declared_rate(manifest) }
    }

    /// Returns the reason to refuse a submission that is being committed, if there is one.
    pub(crate) fn find_outlier(&mut self, site: &str, training: Training, size: &SubmissionSize) -> Option<Outlier> {
        let is_same_kind = |other: &SubmissionSize| other.has_noise() == size.has_noise();
        let usual = self.site_sizes.find_usual_size(site, size);
        let may_continue_rate = training.declared_rate.is_some()
            || self.site_sizes.sites.get(site).is_some_and(|previous| {
                previous.is_acknowledged && size.rms <= MAX_UNCHANGED_RMS_RATIO * previous.latest.rms
            })
            || self.is_usual_at_continued_rate(site, training.base_version, size);
        let rates = self.find_scaling_rates(training, size, may_continue_rate);
        if let Some(references) = self.site_sizes.compute_references(site, PeerSelection::new(size, rates)) {
            return self.compare_with_peers(&references, size, usual, 0.0);
        }
        let compare_size =
            |peers: Peers| self.compare_with_peers(&peers.scale_to_rates(rates).compute_references(), size, usual, 0.0);
        if let Break(outlier) = self.judge_submission(site, is_same_kind, compare_size) {
            return outlier;
        }
        if let Some(max_noise) = self.find_max_credited_noise() {
            // The two kinds of training take steps of unrelated sizes.
            let compare_size =
                |peers: Peers| self.compare_with_peers(&peers.compute_references(), size, None, max_noise.into());
            if let Break(outlier) = self.judge_submission(site, |_| true, compare_size) {
                return outlier;
            }
        }
        // The figures of feature level 2 also protect the round in which the level rises.
        let has_earlier_rule = self.site_sizes.references.is_empty() && !size.has_noise();
        self.outlier_window.find_outlier(self.open_round, size, &self.settings).filter(|_| has_earlier_rule)
    }

    /// Breaks with the result of `compare_size`, or continues if the comparable peers of `site` are too few to decide.
    fn judge_submission(
        &self,
        site: &str,
        is_comparable: impl Fn(&SubmissionSize) -> bool,
        compare_size: impl Fn(Peers) -> Option<Outlier>,
    ) -> ControlFlow<Option<Outlier>> {
        let peers = Peers::select(&self.site_sizes, site, &is_comparable);
        if peers.can_justify_refusal() {
            return Break(compare_size(peers));
        }
        // Two peers in their first round suffice if the sites of earlier rounds also find an outlier.
        if self.feature_level >= FeatureLevel::V4
            && peers.has_min_count()
            && let Some(outlier) = compare_size(peers)
            && compare_size(Peers::select_absent(&self.site_sizes, site, is_comparable)).is_some()
        {
            return Break(Some(outlier));
        }
        Continue(())
    }

    /// Yields each configured `learning_rate` with which a site can have trained on `base_version`, the earliest first.
    /// Yields none below feature level 4.
    fn iterate_learning_rates(&self, base_version: Version) -> impl Iterator<Item = f64> {
        let initial_rates = self.site_sizes.initial_rates.range(base_version.get_next()..);
        let mut rates = Vec::from_iter(initial_rates.map(|(round, rate)| (*round, *rate)));
        let rounds = self.rounds.range(base_version.get_next()..);
        rates.extend(rounds.filter_map(|(round, state)| Some((*round, find_learning_rate(&state.training_config)?))));
        rates.sort_by_key(|(round, _)| *round);
        rates.into_iter().map(|(_, rate)| rate).filter(|_| self.feature_level >= FeatureLevel::V4)
    }

    /// Returns the configured `learning_rate` of a submission without noise. Its manifest does not declare it, so if it has
    /// changed since `base_version`, the growth of the site's RMS selects a value between the lowest and the highest.
    /// A new site's RMS is compared with its peers'. Without peers it gets the highest rate, which raises no limit.
    fn estimate_learning_rate(&self, site: &str, base_version: Version, size: &SubmissionSize) -> Option<f64> {
        let oldest_rate = self.find_oldest_rate().filter(|_| !size.has_noise())?;
        let min_rate = self.iterate_learning_rates(base_version).reduce(f64::min)?;
        let max_rate = self.iterate_learning_rates(base_version).reduce(f64::max)?;
        let (reference_rate, reference_rms) = match self.site_sizes.sites.get(site) {
            Some(previous) if previous.latest.rms > 0.0 && !previous.latest.has_noise() => {
                (previous.learning_rate.unwrap_or(oldest_rate), previous.latest.rms.into())
            }
            _ => {
                let peers = Peers::select(&self.site_sizes, site, |other| !other.has_noise());
                (max_rate, peers.scale_to_rate(max_rate, oldest_rate).find_rms_references()[0])
            }
        };
        let estimate = (reference_rms > 0.0).then(|| reference_rate * (f64::from(size.rms) / reference_rms));
        Some(estimate.unwrap_or(max_rate).clamp(min_rate, max_rate))
    }

    /// Returns the `learning_rate` that applies to figures without one, such as those from feature level 3.
    fn find_oldest_rate(&self) -> Option<f64> {
        self.iterate_learning_rates(Version(0)).next()
    }

    /// Returns the rate to which the peers of a submission without noise are scaled, with the oldest rate. The first is the
    /// highest `learning_rate` of a retained round since its `base_version`. The operator may have withdrawn one of
    /// `initial_rates` as harmful, so such a rate counts only if the round of `base_version` had it throughout and merged
    /// submissions, and `may_continue_rate` is set. A declared rate can only lower the result.
    fn find_scaling_rates(
        &self,
        Training { base_version, declared_rate }: Training,
        size: &SubmissionSize,
        may_continue_rate: bool,
    ) -> Option<[f64; 2]> {
        let rounds = self.rounds.range(base_version.get_next()..);
        let rates = rounds.filter_map(|(_, round)| find_learning_rate(&round.training_config));
        let max_rate = rates
            .reduce(f64::max)
            .map(|rate| rate.max(self.find_continued_rate(base_version).filter(|_| may_continue_rate).unwrap_or(0.0)));
        let (max_rate, oldest_rate) = max_rate.zip(self.find_oldest_rate()).filter(|_| !size.has_noise())?;
        Some([declared_rate.map_or(max_rate, |rate| rate.min(max_rate)), oldest_rate])
    }

    /// Returns the lowest `learning_rate` from the start of `round` to that of the next, if `round` has submissions.
    fn find_continued_rate(&self, round: Version) -> Option<f64> {
        let state = self.rounds.get(&round).filter(|state| !state.submissions.is_empty())?;
        let initial_rates = &self.site_sizes.initial_rates;
        let initial_rate = initial_rates.get(&round)?.min(*initial_rates.get(&round.get_next())?);
        Some(find_learning_rate(&state.training_config)?.min(initial_rate))
    }

    /// Returns whether `size` is about what the peers of `site` have at the result of [`Self::find_continued_rate`].
    fn is_usual_at_continued_rate(&self, site: &str, base_version: Version, size: &SubmissionSize) -> bool {
        self.find_continued_rate(base_version).zip(self.find_oldest_rate()).is_some_and(|(rate, oldest_rate)| {
            let peers = Peers::select(&self.site_sizes, site, |other| !other.has_noise());
            let references = peers.scale_to_rate(rate, oldest_rate).compute_references().scale_rms_references(size);
            let [max_rms, max_group_rms] = references.map(|reference| MAX_UNCHANGED_RMS_RATIO * reference as f32);
            size.rms <= max_rms && size.group_rms <= max_group_rms
        })
    }

    /// Precedes the start of the round after the open one, which copies `training_config` from the settings.
    fn record_initial_rate(&mut self) {
        if self.feature_level >= FeatureLevel::V4 {
            let rate = self.settings.training_config.as_ref().and_then(find_learning_rate);
            self.site_sizes.initial_rates.retain(|round, _| self.min_base < *round && *round <= self.open_round);
            self.site_sizes.initial_rates.extend(rate.map(|rate| (self.open_round.get_next(), rate)));
            self.record_open_round_rate();
        }
    }

    /// Precedes a change of the open round's `training_config`, and its close. No earlier close has recorded the initial
    /// rate of the first round of a cluster, of a restore or of feature level 4.
    pub(crate) fn record_open_round_rate(&mut self) {
        if self.feature_level >= FeatureLevel::V4
            && let Some(rate) = self.get_round(self.open_round).and_then(|it| find_learning_rate(&it.training_config))
        {
            self.site_sizes.initial_rates.entry(self.open_round).or_insert(rate);
        }
    }

    /// Returns how far a declaration of noise can raise a reference, or `None` below feature level 4, which has no limit.
    fn find_max_credited_noise(&self) -> Option<f32> {
        // A deferred submission was trained under an earlier round's configuration.
        let configs =
            self.rounds.range(self.get_min_fresh_base().min(self.open_round)..).map(|(_, it)| &it.training_config);
        let noise_steps =
            configs.map(|it| it.get("noise_step").and_then(|step| step.as_f64()).unwrap_or(DEFAULT_NOISE_STEP));
        let step_count = USUAL_NOISE_STEPS.max(MAX_NOISE_STEPS / self.settings.outlier_rms_factor?.max(1.0));
        (self.feature_level >= FeatureLevel::V4).then(|| (step_count * noise_steps.fold(0.0, f64::max)) as f32)
    }

    fn limit_declared_noise(&self, size: &SubmissionSize) -> SubmissionSize {
        let max_noise = self.find_max_credited_noise().unwrap_or(f32::INFINITY);
        SubmissionSize { noise_deviation: size.noise_deviation.map(|deviation| deviation.min(max_noise)), ..*size }
    }

    fn compare_with_peers(
        &self,
        peers: &References,
        size: &SubmissionSize,
        usual: Option<UsualSize>,
        min_rms: f64,
    ) -> Option<Outlier> {
        let size = self.limit_declared_noise(size);
        let mut min_references = [0.0; 2];
        if self.feature_level >= FeatureLevel::V4 {
            let min_count = match peers.are_all_private() {
                true if peers.token_count < MIN_MEASURED_TOKEN_COUNT => f64::INFINITY,
                true => MIN_PRIVATE_COUNT_REFERENCE,
                false => 0.0,
            };
            min_references = [min_count, min_rms.max(size.noise_deviation.map_or(0.0, f64::from))];
        }
        peers.find_outlier(&size, usual, min_references, &self.settings)
    }

    pub(crate) fn record_size(
        &mut self,
        site: &str,
        training: Training,
        size: SubmissionSize,
        outlier: Option<Outlier>,
    ) {
        if let Some(outlier) = outlier {
            self.outlier_window.record_refusal(self.open_round, site, outlier);
        }
        if self.feature_level >= FeatureLevel::V3 {
            let declared_rate = training.declared_rate.filter(|_| !size.has_noise());
            let learning_rate =
                declared_rate.or_else(|| self.estimate_learning_rate(site, training.base_version, &size));
            self.site_sizes.record_submission(site, size, learning_rate, outlier.is_none());
        } else if outlier.is_none() {
            self.outlier_window.record_acknowledgement(self.open_round, size);
        }
    }

    /// Precedes the close of the open round.
    pub(crate) fn review_round_sizes(&mut self) {
        if self.feature_level < FeatureLevel::V3 {
            return;
        }
        let (round, submissions) = (self.open_round, self.rounds[&self.open_round].submissions.clone());
        let outliers = BTreeMap::from_iter(submissions.iter().filter_map(|id| {
            let record = &self.submissions[id];
            let (site, size) = (&record.manifest.site, SubmissionSize::new(&record.manifest, record.magnitude));
            // The commit has replaced the site's previous RMS.
            let rates = self.find_scaling_rates(self.describe_training(&record.manifest), &size, true);
            let peers =
                self.site_sizes.compute_references(site, PeerSelection::new(&size, rates)).unwrap_or_else(|| {
                    let peers = Peers::select(&self.site_sizes, site, |other| other.has_noise() == size.has_noise());
                    let peers = if peers.is_empty() { Peers::select(&self.site_sizes, site, |_| true) } else { peers };
                    peers.scale_to_rates(rates).compute_references()
                });
            let outlier = self.compare_with_peers(&peers, &size, None, 0.0)?;
            (outlier.value > outlier.factor * self.limit_declared_noise(&size).noise_deviation.map_or(0.0, f64::from))
                .then(|| (site.clone(), outlier))
        }));
        let have_reservations_changed =
            !self.rounds[&round].reservations.iter().eq(self.settings.iterate_reservations());
        self.merged_outliers.insert(round, outliers);
        self.remove_expired_outliers(round);
        if self.feature_level >= FeatureLevel::V4 {
            remove_departed_sites(&mut self.site_sizes);
        }
        record_close(&mut self.site_sizes, round, self.feature_level);
        self.record_initial_rate();
        // A reservation concentrates a site's training on a few experts, whose deltas then grow.
        if have_reservations_changed {
            self.site_sizes.sites.values_mut().for_each(|site| site.usual = None);
        }
    }

    /// Returns whether the outliers of `round` outlast the close of `closing_round`. From feature level 4 on, those of a
    /// reverted round stay while a retained version contains them, and a revert that republishes them resets their age.
    fn has_recent_outliers(&self, round: Version, closing_round: Version) -> bool {
        let is_recent = |round: Version| {
            // Only a backup from feature level 4 on carries an outlier across a restore.
            let restores = self.restores.range(round.get_next()..);
            let skipped_count: u64 =
                restores.map(|(version, backup_version)| version.0.saturating_sub(backup_version.0)).sum();
            round.0 + skipped_count + REPORTED_ROUND_COUNT > closing_round.0
        };
        if is_recent(round) || self.feature_level < FeatureLevel::V4 {
            return is_recent(round);
        }
        let lineage = &self.evaluations.best_versions;
        let contains_round = |version: Version| lineage.is_ancestor(round, version);
        if self.is_round_reverted(round) {
            return self.versions.keys().copied().any(contains_round);
        }
        let mut recent_reverts = lineage.reverts.keys().copied().rev().take_while(|revert| is_recent(*revert));
        recent_reverts.any(|revert| contains_round(revert) && !revert.get_previous().is_some_and(contains_round))
    }

    /// From feature level 4 on, a site's first outlier stays for as long as a later one is reported. The same holds
    /// separately among the reverted rounds, since their revert can be undone.
    fn remove_expired_outliers(&mut self, closing_round: Version) {
        let rounds = self.merged_outliers.keys().copied();
        let recent_rounds = BTreeSet::from_iter(rounds.filter(|round| self.has_recent_outliers(*round, closing_round)));
        let is_recent = |round: &Version| recent_rounds.contains(round);
        let recent_entries = self.merged_outliers.iter().filter(|(round, _)| is_recent(round));
        let reverted_rounds =
            BTreeSet::from_iter(self.merged_outliers.keys().copied().filter(|it| self.is_round_reverted(*it)));
        let create_key = |round: &Version, site: &String| (reverted_rounds.contains(round), site.clone());
        let recent_sites = recent_entries.flat_map(|(round, sites)| sites.keys().map(|site| create_key(round, site)));
        let mut reported_sites = BTreeSet::from_iter(recent_sites.filter(|_| self.feature_level >= FeatureLevel::V4));
        self.merged_outliers.retain(|round, sites| {
            sites.retain(|site, _| reported_sites.remove(&create_key(round, site)) || is_recent(round));
            !sites.is_empty()
        });
    }

    pub(crate) fn revert_sizes(&mut self, target: Version) {
        if self.feature_level < FeatureLevel::V4 {
            self.merged_outliers.retain(|round, _| *round <= target);
        }
        if self.feature_level >= FeatureLevel::V4 && self.evaluations.best_versions.has_last_revert_undone_another() {
            let reverts = &self.evaluations.best_versions.reverts;
            let targets = std::iter::successors(Some(target), |version| reverts.get(version).copied());
            restore_references(&mut self.site_sizes, targets.take(reverts.len() + 1).last().unwrap_or(target));
        }
        record_revert(&mut self.site_sizes, target);
        self.record_initial_rate();
    }

    /// Replaces the default factor of feature level 2, whose reference was a maximum, in settings from that level.
    pub(crate) fn migrate_outlier_factor(&mut self) {
        if self.settings.outlier_rms_factor == Settings::get_defaults(FeatureLevel::V2).outlier_rms_factor {
            self.settings.outlier_rms_factor = Settings::get_defaults(self.feature_level).outlier_rms_factor;
        }
    }
}

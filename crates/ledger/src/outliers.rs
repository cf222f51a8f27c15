//! Applies the outlier rule at a commit, a close, a revert and an upgrade.
//!
//! An acknowledgement is final. A submission that could not be judged at its commit is therefore merged, and the close
//! reports it if the rest of its round shows it to be an outlier.

use std::collections::BTreeMap;

use moefed_protocol::magnitude::{SubmissionSize, UsualSize};
use moefed_protocol::{FeatureLevel, Outlier, Settings, Version};

use crate::Ledger;
use crate::outlier_rule::{
    Peers, SITES_PER_AGREEING_SITE, record_close, record_revert, record_submission, remove_departed_sites,
};

/// A merged outlier is reported until this many further rounds have closed.
const REPORTED_ROUND_COUNT: u64 = 4;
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

impl Ledger {
    /// Returns the latest refusal of each site that was refused as an outlier in the open round or the previous one.
    pub fn list_outlier_refusals(&self) -> BTreeMap<&str, Outlier> {
        self.outlier_window.list_refusals(self.open_round)
    }

    /// Returns each site with an outlier in a recent round that no revert has undone, with the first such round.
    pub fn list_merged_outliers(&self) -> BTreeMap<&str, (Version, Outlier)> {
        let rounds = self.merged_outliers.iter().rev();
        rounds
            .flat_map(|(round, sites)| sites.iter().map(|(site, outlier)| (site.as_str(), (*round, *outlier))))
            .collect()
    }

    /// Returns the reason to refuse a submission that is being committed, if there is one.
    pub(crate) fn find_outlier(&self, site: &str, base_version: Version, size: &SubmissionSize) -> Option<Outlier> {
        let peers = Peers::select(&self.site_sizes, site, |other| other.has_noise() == size.has_noise());
        if peers.can_justify_refusal() {
            let usual = self.site_sizes.find_usual_size(site, size);
            let outlier = self.compare_with_peers(&peers, size, usual, 0.0)?;
            let earlier_peers = peers.retain_earlier();
            let is_expected = self.scale_to_previous_rate(base_version, size).is_some_and(|size| {
                earlier_peers.can_justify_refusal()
                    && self.compare_with_peers(&earlier_peers, &size, usual, 0.0).is_none()
            });
            return (!is_expected).then_some(outlier);
        }
        if let Some(max_noise) = self.find_max_credited_noise() {
            let peers = Peers::select(&self.site_sizes, site, |_| true);
            if peers.can_justify_refusal() {
                // The two kinds of training take steps of unrelated sizes.
                return self.compare_with_peers(&peers, size, None, max_noise.into());
            }
        }
        // The figures of feature level 2 also protect the round in which the level rises.
        let has_earlier_rule = self.site_sizes.references.is_empty() && !size.has_noise();
        self.outlier_window.find_outlier(self.open_round, size, &self.settings).filter(|_| has_earlier_rule)
    }

    /// Yields the `learning_rate` of each retained round in which a site can have trained on `base_version`.
    fn iterate_learning_rates(&self, base_version: Version) -> impl Iterator<Item = Option<f64>> {
        let rounds = self.rounds.range(Version(base_version.0 + 1)..);
        rounds.map(|(_, round)| round.training_config.get("learning_rate")?.as_f64())
    }

    /// Returns the `learning_rate` with which over a third of the previous round's submissions were trained, at least.
    fn find_previous_rate(&self) -> Option<f64> {
        let round = self.rounds.get(&self.open_round.get_previous()?)?;
        let mut rates = Vec::from_iter(round.submissions.iter().filter_map(|id| {
            let base_version = match self.submissions.get(id) {
                Some(record) => record.manifest.base_version,
                None => self.archived_submissions.get(id)?.base_version,
            };
            self.iterate_learning_rates(base_version).next()?
        }));
        rates.sort_by(|left, right| right.total_cmp(left));
        let rate = rates.get(rates.len() / SITES_PER_AGREEING_SITE).copied();
        rate.or_else(|| round.training_config.get("learning_rate")?.as_f64())
    }

    /// Returns `size` at the rate of the previous round's submissions, if a round since `base_version` has a higher one.
    fn scale_to_previous_rate(&self, base_version: Version, size: &SubmissionSize) -> Option<SubmissionSize> {
        let rate = self.iterate_learning_rates(base_version).flatten().reduce(f64::max)?;
        let previous_rate = self.find_previous_rate()?;
        let ratio = (previous_rate / rate) as f32;
        (self.feature_level >= FeatureLevel::V4 && !size.has_noise() && 0.0 < previous_rate && previous_rate < rate)
            .then_some(SubmissionSize { rms: size.rms * ratio, group_rms: size.group_rms * ratio, ..*size })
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
        peers: &Peers<'_>,
        size: &SubmissionSize,
        usual: Option<UsualSize>,
        min_rms: f64,
    ) -> Option<Outlier> {
        let size = self.limit_declared_noise(size);
        let mut min_references = [0.0; 2];
        if self.feature_level >= FeatureLevel::V4 {
            let min_count = match peers.are_all_private() {
                true if peers.find_count_reference() < MIN_MEASURED_TOKEN_COUNT => f64::INFINITY,
                true => MIN_PRIVATE_COUNT_REFERENCE,
                false => 0.0,
            };
            min_references = [min_count, min_rms.max(size.noise_deviation.map_or(0.0, f64::from))];
        }
        peers.find_outlier(&size, usual, min_references, &self.settings)
    }

    pub(crate) fn record_size(&mut self, site: &str, size: SubmissionSize, outlier: Option<Outlier>) {
        if let Some(outlier) = outlier {
            self.outlier_window.record_refusal(self.open_round, site, outlier);
        }
        if self.feature_level >= FeatureLevel::V3 {
            record_submission(&mut self.site_sizes, site, size, outlier.is_none());
        } else if outlier.is_none() {
            self.outlier_window.record_acknowledgement(self.open_round, size);
        }
    }

    /// Precedes the close of the open round.
    pub(crate) fn review_round_sizes(&mut self) {
        if self.feature_level < FeatureLevel::V3 {
            return;
        }
        let (round, state) = (self.open_round, &self.rounds[&self.open_round]);
        let outliers = BTreeMap::from_iter(state.submissions.iter().filter_map(|id| {
            let (record, sizes) = (&self.submissions[id], &self.site_sizes);
            let (site, size) = (&record.manifest.site, SubmissionSize::new(&record.manifest, record.magnitude));
            let mut peers = Peers::select(sizes, site, |other| other.has_noise() == size.has_noise());
            if peers.is_empty() {
                peers = Peers::select(sizes, site, |_| true);
            }
            let outlier = self.compare_with_peers(&peers, &size, None, 0.0)?;
            (outlier.value > outlier.factor * self.limit_declared_noise(&size).noise_deviation.map_or(0.0, f64::from))
                .then(|| (site.clone(), outlier))
        }));
        let have_reservations_changed = state.reservations != self.settings.reservations.as_deref().unwrap_or_default();
        self.merged_outliers.insert(round, outliers);
        self.merged_outliers.retain(|other, sites| !sites.is_empty() && other.0 + REPORTED_ROUND_COUNT > round.0);
        if self.feature_level >= FeatureLevel::V4 {
            remove_departed_sites(&mut self.site_sizes);
        }
        record_close(&mut self.site_sizes, round);
        // A reservation concentrates a site's training on a few experts, whose deltas then grow.
        if have_reservations_changed {
            self.site_sizes.sites.values_mut().for_each(|site| site.usual = None);
        }
    }

    pub(crate) fn revert_sizes(&mut self, target: Version) {
        self.merged_outliers.retain(|round, _| *round <= target);
        record_revert(&mut self.site_sizes, target);
    }

    /// Replaces the default factor of feature level 2, whose reference was a maximum, in settings from that level.
    pub(crate) fn migrate_outlier_factor(&mut self) {
        if self.settings.outlier_rms_factor == Settings::get_defaults(FeatureLevel::V2).outlier_rms_factor {
            self.settings.outlier_rms_factor = Settings::get_defaults(self.feature_level).outlier_rms_factor;
        }
    }
}

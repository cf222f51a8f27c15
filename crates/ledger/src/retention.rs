//! Which rounds keep their chunks, and which versions keep their weights.
//!
//! A retained round keeps everything that its recomputation needs: its chunks, the version that it starts from, the
//! version that it published, and the base of each submission. Nodes delete only what an entry has released here.
//! Other old versions stay while the disks have room: the last few, and those of [`crate::version_series`].

use std::collections::BTreeSet;
use std::sync::Arc;

use moefed_protocol::evaluation::parse_best_metric;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash, Version};

use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

const MAX_PINNED_COUNT: usize = 64;

impl Ledger {
    /// Returns the stripe hashes of a retained version.
    pub fn get_version(&self, version: Version) -> Option<&Arc<[Hash]>> {
        self.versions.get(&version)
    }

    /// Like [`Self::get_version`], with an error that tells an unpublished version from a released one.
    pub fn get_retained_version(&self, version: Version) -> Result<&Arc<[Hash]>, ApiError> {
        self.versions.get(&version).ok_or_else(|| {
            let (code, state) = if version > self.latest_version {
                (ErrorCode::NotFound, "is not published")
            } else {
                (ErrorCode::Released, "has been released")
            };
            ApiError::new(code, format!("version {version} {state}: the latest version is {}", self.latest_version))
        })
    }

    pub fn iterate_versions(&self) -> impl Iterator<Item = (Version, &Arc<[Hash]>)> {
        self.versions.iter().map(|(version, hashes)| (*version, hashes))
    }

    pub fn get_pinned_versions(&self) -> &BTreeSet<Version> {
        &self.pinned_versions
    }

    pub(crate) fn pin_version(&mut self, version: Version) -> Result<(), ApiError> {
        self.get_retained_version(version)?;
        if self.pinned_versions.len() >= MAX_PINNED_COUNT && !self.pinned_versions.contains(&version) {
            return Err(create_conflict(format!("{MAX_PINNED_COUNT} versions are pinned, which is the limit")));
        }
        self.pinned_versions.insert(version);
        Ok(())
    }

    pub fn get_held_versions(&self) -> &BTreeSet<Version> {
        &self.held_versions
    }

    pub(crate) fn hold_versions(&mut self, versions: BTreeSet<Version>) -> Response {
        self.held_versions = versions;
        self.release_expired_data();
        Ok(Outcome::Applied)
    }

    pub fn get_oldest_round(&self) -> Option<Version> {
        self.rounds.keys().next().copied()
    }

    pub(crate) fn release_version(&mut self, version: Version) {
        self.versions.remove(&version);
        self.version_series.remove_version(version);
    }

    pub(crate) fn release_oldest_round(&mut self) {
        let (_, round) = self.rounds.pop_first().expect("a published round is retained");
        for id in &round.submissions {
            self.submissions.remove(id);
            self.released_manifests.extend(self.archived_submissions.remove(id).map(|_| *id));
        }
    }

    pub(crate) fn thin_version_series(&mut self) {
        let version_history = self.settings.version_history.unwrap_or_default();
        let reverts = &self.evaluations.best_versions.reverts;
        self.version_series.thin_versions(self.latest_version, version_history, self.feature_level, reverts);
    }

    pub(crate) fn release_expired_data(&mut self) {
        let published_count = self.rounds.range(..=self.latest_version).count();
        for _ in self.settings.retained_rounds as usize..published_count {
            self.release_oldest_round();
        }
        self.thin_version_series();
        let history_length = self.settings.retained_rounds + self.settings.max_staleness;
        let oldest_version = Version(self.latest_version.0.saturating_sub(history_length));
        let has_best_version = self.find_current_result().is_some() || !self.list_candidate_versions().is_empty();
        let is_awaiting_reports = self.feature_level >= FeatureLevel::V4
            && matches!(self.settings.best_metric.as_deref().map(parse_best_metric), Some(Ok(Some(_))));
        let is_expired = |version: &Version| {
            let may_become_best = (has_best_version && self.get_open_evaluations().contains_key(version))
                || (is_awaiting_reports && *version >= self.get_min_reportable_version());
            // The status recommends a revert to this version.
            let undoes_outlier =
                self.feature_level >= FeatureLevel::V4 && self.merged_outliers.contains_key(&version.get_next());
            *version < oldest_version
                && !undoes_outlier
                && !self.version_series.contains_version(*version)
                && !self.held_versions.contains(version)
                && !may_become_best
        };
        for version in Vec::from_iter(self.iterate_optional_versions().filter(is_expired)) {
            self.versions.remove(&version);
        }
    }

    /// Yields the stale versions that nothing requires, and that cannot become the best.
    pub(crate) fn iterate_optional_versions(&self) -> impl Iterator<Item = Version> {
        let candidates = self.list_candidate_versions();
        let versions = self.iterate_unrequired_versions(self.get_min_fresh_base().min(self.latest_version));
        versions.filter(move |version| !candidates.contains(version))
    }

    /// Yields the retained versions below `end_version` that no pin, best mean, revert, round or submission requires.
    pub(crate) fn iterate_unrequired_versions(&self, end_version: Version) -> impl Iterator<Item = Version> {
        let best_versions = BTreeSet::from_iter(self.iterate_best_versions());
        self.iterate_unreferenced_versions(end_version).filter(move |version| !best_versions.contains(version))
    }

    /// Yields the retained versions below `end_version` that no pin, revert, round or submission requires.
    pub(crate) fn iterate_unreferenced_versions(&self, end_version: Version) -> impl Iterator<Item = Version> {
        let mut required_versions = self.pinned_versions.clone();
        required_versions.extend(self.revert.map(|revert| revert.target));
        required_versions.extend(self.rounds.keys().flat_map(|round| [Some(*round), round.get_previous()]).flatten());
        required_versions.extend(self.submissions.values().map(|record| record.manifest.base_version));
        required_versions.extend(self.archived_submissions.values().map(|submission| submission.base_version));
        let versions = self.versions.range(..end_version).map(|(version, _)| *version);
        versions.filter(move |version| !required_versions.contains(version))
    }
}

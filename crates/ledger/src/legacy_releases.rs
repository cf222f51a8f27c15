//! The releases that leaders up to feature level 4 proposed for full disks. Their logs must still replay.

use std::collections::BTreeSet;

use moefed_protocol::{FeatureLevel, SubmissionId, Version};

use crate::{Ledger, Outcome, Response};

impl Ledger {
    /// Returns the pending submissions, unless the close of the open round will free space without an eviction.
    pub fn list_evictable_submissions(&self) -> Vec<SubmissionId> {
        if self.feature_level < FeatureLevel::V2 || self.is_waiting_for_close() {
            return Vec::new();
        }
        self.submissions.iter().filter(|(_, record)| record.round.is_none()).map(|(id, _)| *id).collect()
    }

    /// Returns whether the open round has a submission, and every earlier round is published.
    pub(crate) fn is_waiting_for_close(&self) -> bool {
        self.get_closing_round().is_none() && self.get_acknowledged_count() > 0
    }

    /// Returns the oldest round whose chunks are retained. Should those chunks fill the disks, no later round could get a
    /// submission or be published. Once the open round has a submission, the latest round stays auditable; below level 3
    /// every round does, so that the refused sites wait for the close.
    pub fn find_releasable_round(&self) -> Option<Version> {
        let is_allowed = self.get_closing_round().is_none() || self.feature_level >= FeatureLevel::V2;
        let round = self.get_oldest_round().filter(|round| is_allowed && *round <= self.latest_version)?;
        let is_superseded = self.feature_level >= FeatureLevel::V3 && round < self.latest_version;
        (is_superseded || !self.is_waiting_for_close()).then_some(round)
    }

    pub(crate) fn release_round_early(&mut self, round: Version) -> Response {
        if self.find_releasable_round() == Some(round) {
            self.release_oldest_round();
            self.release_expired_data();
        }
        Ok(Outcome::Applied)
    }

    /// Returns the old versions that full disks give up next: every second one, so that the rest reach as far back.
    pub fn list_releasable_versions(&self) -> BTreeSet<Version> {
        let versions: Vec<_> =
            self.iterate_optional_versions().filter(|_| self.feature_level >= FeatureLevel::V2).collect();
        versions.iter().copied().skip(usize::from(versions.len() > 1)).step_by(2).collect()
    }

    pub(crate) fn release_versions_early(&mut self, versions: &BTreeSet<Version>) -> Response {
        for version in Vec::from_iter(self.iterate_optional_versions().filter(|version| versions.contains(version))) {
            self.release_version(version);
        }
        Ok(Outcome::Applied)
    }

    /// Returns the oldest base within `max_staleness` that nothing requires, unless the close of the open round or an
    /// eviction may free space. A site that is one round late always keeps its base.
    ///
    /// Once nothing else is releasable, it returns a recent version that only further reports could make the best. Its
    /// metrics become final only through publications, which the shortage prevents. Last comes a reverted version that is
    /// worse than the best one.
    pub fn find_releasable_fresh_base(&self) -> Option<Version> {
        let is_allowed = self.feature_level >= FeatureLevel::V4
            && !self.is_waiting_for_close()
            && self.list_evictable_submissions().is_empty();
        let end_version = self.latest_version.get_previous().filter(|_| is_allowed)?;
        let candidates = self.list_candidate_versions();
        let (candidates, others): (Vec<_>, Vec<_>) =
            self.iterate_unrequired_versions(end_version).partition(|version| candidates.contains(version));
        if others.is_empty() && self.find_releasable_round().is_none() {
            let open_candidate = candidates.into_iter().find(|version| *version >= self.get_min_reportable_version());
            return open_candidate.or_else(|| {
                self.iterate_unreferenced_versions(end_version).find(|it| self.is_reverted_and_superseded(*it))
            });
        }
        others.into_iter().find(|version| *version >= self.get_min_fresh_base())
    }

    pub(crate) fn release_fresh_base(&mut self, version: Version) -> Response {
        if self.find_releasable_fresh_base() == Some(version) {
            self.release_version(version);
        }
        Ok(Outcome::Applied)
    }
}

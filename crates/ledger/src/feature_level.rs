//! The ledger's feature level, and the migrations of its state.
//!
//! At each level, every release that supports it gives the same bytes for the state, the responses and the archive.
//! The level never decreases, so a check against a local ledger of any age is safe.

use std::sync::Arc;

use moefed_protocol::{ApiError, FeatureLevel, RequiredLevel};

use crate::state::create_conflict;
use crate::{Ledger, Operation, Outcome, Response};

impl Ledger {
    pub fn get_feature_level(&self) -> FeatureLevel {
        self.feature_level
    }

    /// Fails if a node at the current level could not apply `operation`.
    pub fn check_feature_level(&self, operation: &Operation) -> Result<(), ApiError> {
        let required_level = operation.get_required_level();
        let is_first_entry = self.layout.is_none() && !operation.requires_open_cluster();
        if required_level <= self.feature_level || is_first_entry {
            return Ok(());
        }
        Err(create_conflict(format!(
            "the request needs feature level {required_level}, but the cluster has level {}: upgrade every node first",
            self.feature_level
        )))
    }

    pub(crate) fn raise_feature_level(&mut self, feature_level: FeatureLevel) -> Response {
        if feature_level > self.feature_level {
            let first_scored_version = self.get_first_scored_version();
            let previous_level = std::mem::replace(&mut self.feature_level, feature_level);
            if feature_level >= FeatureLevel::V3 {
                self.version_series.record_upgrade(self.latest_version);
            }
            if let Some(round) = self.rounds.get_mut(&self.open_round) {
                round.feature_level = feature_level.get_merge_level();
            }
            self.settings = self.settings.upgrade_to(feature_level);
            self.record_offered_rates();
            if previous_level < FeatureLevel::V3 {
                self.migrate_outlier_factor();
                self.migrate_best_version();
            }
            if previous_level < FeatureLevel::V4 && feature_level >= FeatureLevel::V4 {
                self.begin_archive_indexing(first_scored_version);
                self.thin_version_series();
                self.choose_voters();
            }
            for study in self.studies.by_index.values_mut() {
                Arc::make_mut(study).raise_feature_level(feature_level)?;
            }
        }
        Ok(Outcome::Applied)
    }
}

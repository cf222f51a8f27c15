//! The `learning_rate` that a submission was trained with, from the configuration that its manifest declares.
//!
//! A declaration selects among the configurations that recent rounds have offered, so it cannot escape the comparison with
//! the other sites. Any other hash counts as no declaration, and [`crate::outliers`] then estimates the rate.

use std::collections::BTreeMap;

use moefed_protocol::instructions::TrainingConfig;
use moefed_protocol::round::RoundRecord;
use moefed_protocol::{FeatureLevel, Hash, ManifestSummary, Version};
use moefed_record::encode_message;

use crate::{Ledger, Round};

/// By the hash of a configuration, the last round that had it and its `learning_rate`.
pub(crate) type OfferedRates = BTreeMap<Hash, (Version, f64)>;

pub(crate) fn find_learning_rate(config: &TrainingConfig) -> Option<f64> {
    config.get("learning_rate")?.as_f64().filter(|rate| *rate > 0.0)
}

impl Round {
    pub fn compute_config_hash(&self) -> Hash {
        Hash::compute(&encode_message(&self.training_config))
    }
}

impl Ledger {
    /// Follows every change of a round's `training_config`, and the rise to feature level 5.
    pub(crate) fn record_offered_rates(&mut self) {
        let rounds = self.rounds.range(self.min_base..).filter(|_| self.feature_level >= FeatureLevel::V5);
        self.offered_rates.extend(rounds.filter_map(|(round, state)| {
            let rate = find_learning_rate(&state.training_config)?;
            Some((state.compute_config_hash(), (*round, rate)))
        }));
        self.offered_rates.retain(|_, (round, _)| *round > self.min_base);
    }

    pub(crate) fn find_declared_rate(&self, manifest: &ManifestSummary) -> Option<f64> {
        self.offered_rates.get(&manifest.training_config_hash?).map(|(_, rate)| *rate)
    }

    /// Takes the record of a backup's last round. The figures of a backup from before feature level 4 have no rate, and
    /// the backup's settings may have one that no round has used.
    pub(crate) fn restore_learning_rates(&mut self, record: &RoundRecord) {
        for site in self.site_sizes.sites.values_mut().filter(|site| !site.latest.has_noise()) {
            site.learning_rate = site.learning_rate.or(find_learning_rate(&record.training_config));
        }
    }
}

//! The thinning series of old versions, to which an operator can still revert after their rounds are released.
//!
//! A version whose number is a multiple of `2^k` stays for `2^(k + 2)` rounds. That keeps two versions for each doubling
//! of the age, and before any version one that is less than twice as old. The versions that the cluster, a restore and an
//! upgrade start from stay whatever their numbers are. From feature level 4 on, the version that a revert publishes also
//! stays as long as any of the versions that it undid would, even if it is reverted itself, since any revert can be undone.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_protocol::{FeatureLevel, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionSeries {
    /// The sum of the published rounds' durations. Neither a pause nor a jump of a node's clock advances it.
    training_ms: u64,
    /// Each version, with the value of `training_ms` at its publication.
    versions: BTreeMap<Version, u64>,
    /// The latest version when the feature level last rose, from level 3 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    upgraded_version: Option<Version>,
    /// The earlier values of `upgraded_version`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_upgraded_versions: Vec<Version>,
    /// From level 4 on, the newest version that has ever expired. It remains an endpoint under a longer history.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    expired_version: Version,
}

impl VersionSeries {
    pub fn record_upgrade(&mut self, latest_version: Version) {
        self.earlier_upgraded_versions.extend(self.upgraded_version.replace(latest_version));
    }

    pub fn get_upgraded_version(&self) -> Option<Version> {
        self.upgraded_version
    }

    pub fn contains_version(&self, version: Version) -> bool {
        self.versions.contains_key(&version)
    }

    pub fn remove_version(&mut self, version: Version) {
        self.versions.remove(&version);
    }

    /// Adds the version that a round of `round_ms` has replaced.
    pub fn add_version(&mut self, version: Version, round_ms: u64) {
        self.versions.insert(version, self.training_ms);
        self.training_ms = self.training_ms.saturating_add(round_ms);
    }

    /// Of the versions that are at least `history` old, only the newest and the first remain.
    pub fn thin_versions(
        &mut self,
        latest_version: Version,
        history: Duration,
        feature_level: FeatureLevel,
        revert_targets: &BTreeMap<Version, Version>,
    ) {
        let first_version = self.versions.keys().next().filter(|_| feature_level >= FeatureLevel::V3);
        let first_version = first_version.copied().unwrap_or(Version(0));
        let is_expired = |published_at_ms: u64| u128::from(self.training_ms - published_at_ms) >= history.as_millis();
        let newest_expired = self.versions.iter().rfind(|(_, published_at_ms)| is_expired(**published_at_ms));
        let oldest_version = newest_expired.map_or(Version(0), |(version, _)| *version).max(self.expired_version);
        if feature_level >= FeatureLevel::V4 {
            self.expired_version = oldest_version;
        }
        self.versions.retain(|version, _| {
            let is_recent = || {
                let target = revert_targets.get(version).filter(|_| feature_level >= FeatureLevel::V4);
                // Of the numbers above the target, the one with the most trailing zeros stays longest.
                let shift = target.and_then(|target| (target.0 ^ version.0).checked_ilog2()).unwrap_or(0);
                let number = version.0 >> shift << shift;
                ((latest_version.0 - number) / 4) >> number.trailing_zeros() == 0
            };
            let is_endpoint = [first_version, oldest_version].contains(version);
            let is_upgraded =
                self.upgraded_version == Some(*version) || self.earlier_upgraded_versions.contains(version);
            !history.is_zero() && (is_endpoint || (*version > oldest_version && (is_upgraded || is_recent())))
        });
    }
}

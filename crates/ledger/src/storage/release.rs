//! The order in which full disks give up what the ledger retains:
//!
//! 1. The pending submissions without a lease.
//! 2. The chunks of the rounds before the latest, oldest first.
//! 3. Every second stale version, repeatedly, so that the rest reach as far back.
//! 4. The chunks of the latest round, and with them as few stale versions as possible.
//! 5. The bases within `max_staleness` but the last two, and then the versions that further reports could make the best.
//!
//! Pinned and best versions are never released, nor a version that a retained round or submission needs.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::Version;
use serde::{Deserialize, Serialize};

use super::ChunkClass;
use crate::Ledger;

/// What full disks have cost since the cluster reached feature level 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseCounts {
    pub submission_count: u64,
    pub round_count: u64,
    pub version_count: u64,
}

/// The default releases nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Release {
    /// The pending submissions without a lease are evicted.
    pub evicts_submissions: bool,
    /// The chunks of every earlier round are released.
    pub min_round: Version,
    pub versions: BTreeSet<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ReleaseScope {
    /// Steps 1 to 4.
    History,
    /// Also step 5, which refuses the sites that train on those bases. It is for a shortage that would otherwise last.
    RecentVersions,
}

impl Release {
    pub const EVICTION: Self = Self { evicts_submissions: true, min_round: Version(0), versions: BTreeSet::new() };

    pub fn retains_chunks(&self, class: ChunkClass) -> bool {
        match class {
            ChunkClass::Round(round) => round >= self.min_round,
            ChunkClass::Pending { has_lease, .. } => has_lease || !self.evicts_submissions,
        }
    }
}

impl Ledger {
    pub fn get_release_counts(&self) -> ReleaseCounts {
        self.storage.as_ref().map(|account| account.release_counts).unwrap_or_default()
    }

    /// Returns the pinned and the best versions.
    pub(super) fn list_protected_versions(&self) -> BTreeSet<Version> {
        let best_versions = self.iterate_best_versions().filter(|version| self.versions.contains_key(version));
        self.pinned_versions.iter().copied().chain(best_versions).collect()
    }

    /// Returns the latest round that needs each version. A protected version counts as needed by the open round.
    fn map_last_uses(&self, new_base: Option<Version>) -> BTreeMap<Version, Version> {
        let submissions = self.submissions.values().filter(|record| !record.lacks_lease);
        let bases = submissions.map(|record| (record.manifest.base_version, record.round.unwrap_or(self.open_round)));
        let archived_bases = self.archived_submissions.values().map(|record| (record.base_version, record.round));
        let rounds = self
            .rounds
            .keys()
            .flat_map(|round| [*round, round.get_previous().unwrap_or_default()].map(|version| (version, *round)));
        let protected_versions = self.list_protected_versions().into_iter();
        let required_versions = protected_versions.chain(self.revert.map(|revert| revert.target)).chain(new_base);
        let mut last_uses = BTreeMap::new();
        for (version, round) in
            bases.chain(archived_bases).chain(rounds).chain(required_versions.map(|version| (version, self.open_round)))
        {
            let last_use = last_uses.entry(version).or_insert(round);
            *last_use = round.max(*last_use);
        }
        last_uses
    }

    /// Returns the alternatives in the order of preference. The last one frees most, and none releases `new_base`.
    pub(super) fn list_releases(&self, scope: ReleaseScope, new_base: Option<Version>) -> Vec<Release> {
        let (last_uses, candidates) = (self.map_last_uses(new_base), self.list_candidate_versions());
        let list_unused_versions = |min_round: Version| {
            let versions = self.versions.range(..self.latest_version).map(|(version, _)| *version);
            Vec::from_iter(versions.filter(|version| last_uses.get(version).is_none_or(|round| *round < min_round)))
        };
        let old_rounds = self.rounds.range(..self.latest_version);
        let mut releases = vec![Release::EVICTION];
        releases.extend(old_rounds.map(|(round, _)| Release { min_round: round.get_next(), ..Release::EVICTION }));
        let mut release = Release::EVICTION;
        for min_round in [self.latest_version, self.latest_version.get_next()] {
            release = Release { min_round, ..Release::EVICTION };
            releases.push(release.clone());
            let mut versions = list_unused_versions(min_round);
            versions.retain(|version| *version < self.get_min_fresh_base() && !candidates.contains(version));
            while !versions.is_empty() {
                release.versions.extend(versions.iter().skip(usize::from(versions.len() > 1)).step_by(2));
                versions.retain(|version| !release.versions.contains(version));
                releases.push(release.clone());
            }
        }
        if scope == ReleaseScope::RecentVersions {
            let mut versions = list_unused_versions(release.min_round);
            // A candidate whose metrics are final is the best version of some lineage.
            versions.retain(|version| {
                version.get_next() < self.latest_version
                    && (!candidates.contains(version) || *version >= self.get_min_reportable_version())
            });
            versions.sort_by_key(|version| candidates.contains(version));
            for version in versions {
                if release.versions.insert(version) {
                    releases.push(release.clone());
                }
            }
        }
        releases.dedup();
        releases
    }

    /// Returns the first alternative that satisfies `is_sufficient`, or `None` if even the last does not.
    pub(super) fn find_release(
        &self,
        scope: ReleaseScope,
        new_base: Option<Version>,
        is_sufficient: impl Fn(&Release) -> bool,
    ) -> Option<Release> {
        if is_sufficient(&Release::default()) {
            return Some(Release::default());
        }
        let releases = self.list_releases(scope, new_base);
        releases.last().filter(|release| is_sufficient(release))?;
        releases.into_iter().find(is_sufficient)
    }

    pub(super) fn apply_release(&mut self, release: &Release) {
        let mut counts = self.get_release_counts();
        if release.evicts_submissions {
            counts.submission_count += self.evict_submissions_without_lease();
        }
        while self.get_oldest_round().is_some_and(|round| round < release.min_round) {
            self.release_oldest_round();
            counts.round_count += 1;
        }
        release.versions.iter().for_each(|version| self.release_version(*version));
        counts.version_count += release.versions.len() as u64;
        if counts != self.get_release_counts() {
            self.release_expired_data();
            self.storage.iter_mut().for_each(|account| account.release_counts = counts);
            self.update_account();
        }
    }
}

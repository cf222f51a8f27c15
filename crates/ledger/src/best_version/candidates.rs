//! The versions that further reports, or the undoing of a revert, can make the best. Feature level 4 retains them.

use std::collections::BTreeSet;

use moefed_protocol::Version;
use moefed_protocol::evaluation::parse_best_metric;

use super::Score;
use crate::Ledger;

/// The number of latest reverts among which the last one that undid a candidate is searched for.
const MAX_SEARCHED_REVERT_COUNT: usize = 8;

impl Ledger {
    /// Returns each search's candidates now, before the last revert that undid one, and among all reverted versions.
    pub(crate) fn list_candidate_versions(&self) -> BTreeSet<Version> {
        let lineage = &self.evaluations.best_versions;
        let mut candidates = BTreeSet::new();
        for criterion in BTreeSet::from_iter(self.iterate_backup_criteria()) {
            let scores = self.list_retained_scores(criterion);
            candidates.extend(self.select_candidates(criterion, &scores, |version| !lineage.is_reverted(version)));
            let select_reverted = |is_eligible: &dyn Fn(Version) -> bool| {
                let mut versions = self.select_candidates(criterion, &scores, is_eligible);
                versions.retain(|version| lineage.is_reverted(*version));
                versions
            };
            let rounds = lineage.reverts.keys().rev().take(MAX_SEARCHED_REVERT_COUNT);
            let mut undone_versions = (rounds.filter_map(|round| round.get_previous()))
                .map(|latest_version| select_reverted(&|version| lineage.is_ancestor(version, latest_version)));
            candidates.extend(undone_versions.find(|versions| !versions.is_empty()).unwrap_or_default());
            candidates.extend(select_reverted(&|_| true));
        }
        candidates
    }

    /// Returns whether `version` is reverted, and every search that has its score has a result with better values.
    /// Missing reports can end the lead of that result, so some version must also be better without any missing.
    pub(crate) fn is_reverted_and_superseded(&self, version: Version) -> bool {
        let is_superseded = |criterion: &String| {
            let scores = self.list_retained_scores(criterion);
            let Some(score) = scores.iter().find(|score| score.summary.version == version) else { return true };
            let Ok(Some((_, sign))) = parse_best_metric(criterion) else { return true };
            let is_better = |other: &Score| {
                !self.evaluations.best_versions.is_reverted(other.summary.version)
                    && other.improves_on(score, sign, self.feature_level)
                    && other.has_better_values(score, sign, self.feature_level)
            };
            self.find_retained_result(criterion).is_some_and(|best| is_better(&best))
                && scores.iter().any(|other| is_better(other) && !self.has_missing_reports(other, score))
        };
        self.evaluations.best_versions.is_reverted(version) && self.iterate_backup_criteria().all(is_superseded)
    }

    /// Returns whether the version of `score` is open, and lacks the report of a participating reporter of `other`.
    fn has_missing_reports(&self, score: &Score, other: &Score) -> bool {
        score.summary.version >= self.get_min_reportable_version()
            && other.values.keys().any(|site| !score.values.contains_key(site) && self.is_site_participating(site))
    }

    pub(super) fn list_retained_scores(&self, criterion: &str) -> Vec<Score> {
        let final_scores = self.find_search(criterion).into_iter().flat_map(|search| search.final_scores.values());
        let final_scores = final_scores.filter(|score| self.versions.contains_key(&score.summary.version));
        final_scores.cloned().chain(self.list_open_scores(criterion, Version(u64::MAX))).collect()
    }

    /// An open version can lose its lead to any version with more reporters, and to a final one. The selection is
    /// therefore repeated for each reporter count, without the open versions that have fewer, and among the versions
    /// with a reporter that an open result lacks.
    fn select_candidates(
        &self,
        criterion: &str,
        scores: &[Score],
        is_eligible: impl Fn(Version) -> bool,
    ) -> BTreeSet<Version> {
        let scores = Vec::from_iter(scores.iter().filter(|score| is_eligible(score.summary.version)));
        let get_count = |score: &Score| match score.summary.version < self.get_min_reportable_version() {
            true => u32::MAX,
            false => score.summary.site_count,
        };
        let mut candidates = BTreeSet::new();
        for min_count in BTreeSet::from_iter(scores.iter().map(|score| get_count(score))) {
            let scores = scores.iter().copied().filter(|score| get_count(score) >= min_count);
            let Some(best) = self.reduce_scores(criterion, scores.clone().cloned()) else { continue };
            let can_overtake = |score: &&Score| {
                get_count(&best) < u32::MAX && score.values.keys().any(|site| !best.values.contains_key(site))
            };
            let runner_up = self.reduce_scores(criterion, scores.clone().filter(can_overtake).cloned());
            let sparse_scores = scores.filter(|score| self.is_sparse_improvement(criterion, score, &best));
            let sparse_best = self.reduce_scores(criterion, sparse_scores.cloned());
            candidates
                .extend(sparse_best.into_iter().chain(runner_up).chain([best]).map(|score| score.summary.version));
        }
        candidates
    }
}

//! The best version by the setting `best_metric`.
//!
//! From feature level 3 on, two versions are compared on the sites that reported both, a reverted version is never the
//! best, and the search for an earlier `best_metric` continues, so that a mistyped setting loses nothing. From level 4
//! on, a version that loses only for its few reporters is retained too, and is the best once the other sites have left.

mod candidates;

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_protocol::evaluation::{BestVersion, MAX_REPORT_AGE, SiteMetrics, parse_best_metric, pool_scores};
use moefed_protocol::{FeatureLevel, Version};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::archive::parse_evaluation_key;

/// The number of values of `best_metric` whose best version is retained.
const MAX_SEARCH_COUNT: usize = 4;
/// A site has left the study if it has no report of an open version, and this many rounds have closed since its commit.
const MAX_ABSENT_ROUND_COUNT: u32 = 4;

/// One version's reports of one metric.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Score {
    summary: BestVersion,
    /// Each site's value and record count. Empty for a best version that level 2 found.
    values: Arc<BTreeMap<String, (f64, u32)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Search {
    /// A value of `best_metric`.
    criterion: String,
    /// The scores of the versions whose metrics are final, and that were retained before the last publication.
    final_scores: BTreeMap<Version, Score>,
    final_best: Option<Version>,
    /// The best version that the last revert undid. It is retained, because the revert may be a mistake.
    reverted_best: Option<Version>,
    /// From level 4 on, the best of the earlier values of `reverted_best`, since a series of reverts may be a mistake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    earlier_reverted_best: Option<Version>,
    /// The best of the final versions that lose to `final_best` only for their few reporters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sparse_best: Option<Version>,
}

/// Empty below feature level 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BestVersions {
    /// Least recently used first.
    searches: Vec<Search>,
    /// For each revert, the version that it published and its target.
    pub reverts: BTreeMap<Version, Version>,
    /// The backup's `search_first_versions`, until the restored cluster opens. If it has lost a record of metrics, it
    /// keeps an entry for each search that began before, and no other search considers the repaired record.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_versions: BTreeMap<String, Version>,
    /// From level 4 on, each site's last reported version among those whose metrics a restore made final early.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    restored_reporters: BTreeMap<String, Version>,
}

impl Score {
    fn from_reports(version: Version, sites: &SiteMetrics, metric: &str) -> Option<Self> {
        let reports = sites.iter().filter_map(|(site, metrics)| Some((site, metrics.get(metric)?)));
        // One site's metric of scores is mostly noise, so each site counts with the pooled value.
        let pooled = pool_scores(sites, metric).map(|pooled| pooled.mean);
        let values = reports.map(|(site, it)| (site.clone(), (pooled.unwrap_or(it.value), it.record_count)));
        let values = BTreeMap::from_iter(values);
        let sum = values.values().fold(0.0, |sum, (value, record_count)| sum + value * f64::from(*record_count));
        let mean = sum / values.values().map(|(_, record_count)| u64::from(*record_count)).sum::<u64>() as f64;
        let summary = BestVersion { version, metric: metric.to_owned(), mean, site_count: values.len() as u32 };
        (!values.is_empty()).then(|| Self { summary, values: values.into() })
    }

    /// `sign` is that of an improvement. A tie is none.
    fn improves_on(&self, best: &Self, sign: f64, level: FeatureLevel) -> bool {
        let (site_count, best_site_count) = (self.summary.site_count, best.summary.site_count);
        if has_too_few_reporters(site_count.min(best_site_count), site_count.max(best_site_count), level) {
            return site_count > best_site_count;
        }
        self.has_better_values(best, sign, level)
    }

    fn has_better_values(&self, best: &Self, sign: f64, level: FeatureLevel) -> bool {
        let changes = self.values.iter().filter_map(|(site, (value, record_count))| {
            let (best_value, best_record_count) = best.values.get(site)?;
            Some((value - best_value) * f64::from(*record_count.min(best_record_count)))
        });
        match changes.reduce(|sum, change| sum + change).filter(|_| level >= FeatureLevel::V3) {
            Some(change) => sign * change > 0.0,
            None => sign * self.summary.mean > sign * best.summary.mean,
        }
    }
}

fn has_too_few_reporters(site_count: u32, other_site_count: u32, level: FeatureLevel) -> bool {
    let max_count_ratio = if level >= FeatureLevel::V3 && site_count >= 3 { 4 } else { 2 };
    other_site_count > site_count.saturating_mul(max_count_ratio)
}

impl BestVersions {
    /// Returns whether the latest weights do not descend from `version`.
    fn is_reverted(&self, version: Version) -> bool {
        !self.is_ancestor(version, Version(u64::MAX))
    }

    /// Returns whether the last revert's target had been undone by an earlier one.
    pub fn has_last_revert_undone_another(&self) -> bool {
        self.reverts.last_key_value().is_some_and(|(round, target)| {
            round.get_previous().is_some_and(|previous| !self.is_ancestor(*target, previous))
        })
    }

    /// Returns whether `descendant` is `version`, or its weights descend from it.
    pub fn is_ancestor(&self, version: Version, descendant: Version) -> bool {
        let later_reverts = self.reverts.range(version.get_next()..).rev();
        let follow_revert = |ancestor, (round, target): (&Version, &Version)| match *round <= ancestor {
            true => *target,
            false => ancestor,
        };
        later_reverts.fold(descendant, follow_revert) >= version
    }
}

impl Ledger {
    pub fn find_best_version(&self) -> Option<BestVersion> {
        self.find_best_by(self.settings.best_metric.as_deref()?)
    }

    /// Returns the best of the versions whose metrics are final. It depends on no value that a site can still change.
    pub fn find_final_best_version(&self) -> Option<BestVersion> {
        let (criterion, end_version) = (self.settings.best_metric.as_deref()?, self.get_min_reportable_version());
        let best = self.find_best_score(criterion, end_version)?;
        Some(self.promote_sparse_best(criterion, best, end_version))
            .filter(|it| self.versions.contains_key(&it.version))
    }

    /// Returns the result for each earlier `best_metric`, or none below the feature level whose backups have them.
    pub(crate) fn list_other_best_versions(&self) -> BTreeMap<String, BestVersion> {
        let searches =
            self.evaluations.best_versions.searches.iter().filter(|_| self.feature_level >= FeatureLevel::V4);
        let criteria = searches.map(|it| &it.criterion).filter(|it| Some(*it) != self.settings.best_metric.as_ref());
        criteria
            .filter_map(|criterion| Some((criterion.clone(), self.find_retained_result(criterion)?.summary)))
            .collect()
    }

    /// Returns the result that a restore resumes the current search with. It does not depend on which sites are absent.
    pub(crate) fn find_backup_result(&self) -> Option<BestVersion> {
        self.find_retained_result(self.settings.best_metric.as_deref()?).map(|score| score.summary)
    }

    /// Yields the current and the continued values of `best_metric`, possibly twice. Empty below feature level 4.
    fn iterate_backup_criteria(&self) -> impl Iterator<Item = &String> {
        let criteria = self.evaluations.best_versions.searches.iter().map(|search| &search.criterion);
        criteria.chain(&self.settings.best_metric).filter(|it| *it != "off" && self.feature_level >= FeatureLevel::V4)
    }

    /// Yields each search's best version among those that lose to its result only for their few reporters.
    pub(crate) fn iterate_sparse_best_versions(&self) -> impl Iterator<Item = Version> {
        let criteria = self.iterate_backup_criteria();
        criteria.filter_map(|it| {
            Some(self.find_sparse_best(it, &self.find_retained_result(it)?, Version(u64::MAX))?.summary.version)
        })
    }

    /// Returns the lowest version that each search considers, or none while an upgrade is still importing scores.
    pub(crate) fn list_search_first_versions(&self) -> BTreeMap<String, Version> {
        let get_first_version = |criterion| {
            let final_version = self.find_search(criterion).and_then(|search| search.final_scores.keys().next());
            let versions =
                final_version.into_iter().chain(self.evaluations.best_versions.first_versions.get(criterion));
            versions.min().copied().unwrap_or(self.get_min_reportable_version())
        };
        let criteria = self.iterate_backup_criteria().filter(|_| self.unindexed_keys.is_empty());
        criteria.map(|criterion| (criterion.clone(), get_first_version(criterion.as_str()))).collect()
    }

    fn find_retained_result(&self, criterion: &str) -> Option<Score> {
        let mut best = self.find_best_score(criterion, Version(u64::MAX))?;
        // At feature level 3, a revert that is not published yet can have selected a released version.
        if !self.versions.contains_key(&best.summary.version) {
            let final_best = self.select_retained_best(self.find_search(criterion)?);
            let open_scores = self.list_open_scores(criterion, Version(u64::MAX));
            best = self.select_best(criterion, final_best.into_iter().chain(open_scores))?;
        }
        Some(best)
    }

    fn find_best_by(&self, criterion: &str) -> Option<BestVersion> {
        Some(self.promote_sparse_best(criterion, self.find_retained_result(criterion)?, Version(u64::MAX)))
    }

    /// Returns `best`, unless a better version below `end_version` has enough reporters among the participating sites.
    fn promote_sparse_best(&self, criterion: &str, best: Score, end_version: Version) -> BestVersion {
        let sparse_best = self.find_sparse_best(criterion, &best, end_version);
        sparse_best.filter(|sparse| self.has_remaining_quorum(sparse, &best)).unwrap_or(best).summary
    }

    fn has_remaining_quorum(&self, sparse: &Score, best: &Score) -> bool {
        let [sparse_count, best_count] = [sparse, best]
            .map(|score| score.values.keys().filter(|site| self.is_site_participating(site)).count() as u32);
        best_count > 0 && !has_too_few_reporters(sparse_count, best_count, self.feature_level)
    }

    fn is_site_participating(&self, site: &str) -> bool {
        self.site_sizes.sites.get(site).is_some_and(|size| size.age <= MAX_ABSENT_ROUND_COUNT)
            || self.get_open_evaluations().values().any(|sites| sites.contains_key(site))
            || self.evaluations.best_versions.restored_reporters.get(site).is_some_and(|it| self.is_recent_version(*it))
    }

    /// Returns whether `version` would accept reports if there had been no restore.
    fn is_recent_version(&self, version: Version) -> bool {
        let versions = self.iterate_published_versions(self.latest_version);
        let min_version = versions.filter(|it| !self.restores.contains_key(it)).nth(MAX_REPORT_AGE as usize);
        version >= min_version.unwrap_or_default()
    }

    fn find_sparse_best(&self, criterion: &str, best: &Score, end_version: Version) -> Option<Score> {
        let open_scores = self.list_open_scores(criterion, end_version);
        self.select_sparse_best(criterion, best, self.find_final_sparse_best(criterion).into_iter().chain(&open_scores))
    }

    fn find_final_sparse_best(&self, criterion: &str) -> Option<&Score> {
        let search = self.find_search(criterion)?;
        search.final_scores.get(&search.sparse_best.filter(|version| self.versions.contains_key(version))?)
    }

    /// Returns the best of the retained `scores` that lose to `best` only for their few reporters. Those with enough
    /// reporters among the participating sites take precedence.
    fn select_sparse_best<'a>(
        &self,
        criterion: &str,
        best: &Score,
        scores: impl Iterator<Item = &'a Score>,
    ) -> Option<Score> {
        let scores = scores.filter(|score| self.is_sparse_improvement(criterion, score, best)).cloned();
        let (eligible_scores, other_scores): (Vec<_>, Vec<_>) =
            scores.partition(|score| self.has_remaining_quorum(score, best));
        [eligible_scores, other_scores].into_iter().find_map(|scores| self.select_best(criterion, scores.into_iter()))
    }

    fn is_sparse_improvement(&self, criterion: &str, score: &Score, best: &Score) -> bool {
        let level = self.feature_level;
        let Ok(Some((_, sign))) = parse_best_metric(criterion) else { return false };
        level >= FeatureLevel::V4
            && has_too_few_reporters(score.summary.site_count, best.summary.site_count, level)
            && self.versions.contains_key(&score.summary.version)
            && score.has_better_values(best, sign, level)
    }

    fn update_sparse_best(&self, search: &mut Search) {
        let best = search.final_best.and_then(|version| search.final_scores.get(&version));
        let sparse_best =
            best.and_then(|best| self.select_sparse_best(&search.criterion, best, search.final_scores.values()));
        search.sparse_best = sparse_best.map(|score| score.summary.version);
    }

    /// Below feature level 4 the result can be a released version.
    pub(crate) fn find_current_result(&self) -> Option<BestVersion> {
        self.find_best_score(self.settings.best_metric.as_deref()?, Version(u64::MAX)).map(|score| score.summary)
    }

    fn find_search(&self, criterion: &str) -> Option<&Search> {
        self.evaluations.best_versions.searches.iter().find(|search| search.criterion == criterion)
    }

    fn select_retained_best(&self, search: &Search) -> Option<Score> {
        let scores = search.final_scores.values().filter(|score| self.versions.contains_key(&score.summary.version));
        self.select_best(&search.criterion, scores.cloned())
    }

    /// Considers the final versions, and the open ones below `end_version`.
    fn find_best_score(&self, criterion: &str, end_version: Version) -> Option<Score> {
        let final_best = match self.find_search(criterion) {
            Some(search) => search.final_best.map(|version| search.final_scores[&version].clone()),
            None => self.evaluations.final_best.clone().map(|summary| Score { summary, values: Arc::default() }),
        };
        let final_scores = final_best.into_iter().chain(self.find_final_sparse_best(criterion).cloned());
        self.select_best(criterion, final_scores.chain(self.list_open_scores(criterion, end_version)))
    }

    fn list_open_scores(&self, criterion: &str, end_version: Version) -> Vec<Score> {
        let Ok(Some((metric, _))) = parse_best_metric(criterion) else { return Vec::new() };
        let versions = self.get_open_evaluations().range(..end_version);
        let retained_versions = versions.filter(|(version, _)| self.versions.contains_key(version));
        retained_versions.filter_map(|(version, sites)| Score::from_reports(*version, sites, metric)).collect()
    }

    fn select_best(&self, criterion: &str, scores: impl Iterator<Item = Score>) -> Option<Score> {
        let scores = scores.filter(|score| !self.evaluations.best_versions.is_reverted(score.summary.version));
        self.reduce_scores(criterion, scores)
    }

    /// Returns the best of `scores`, even if it is reverted. One that has lost only for its few reporters is compared
    /// again with each later best, which can have fewer reporters too.
    fn reduce_scores(&self, criterion: &str, scores: impl Iterator<Item = Score>) -> Option<Score> {
        let (_, sign) = parse_best_metric(criterion).ok()??;
        let mut sparse_scores = Vec::new();
        scores.reduce(|best, score| {
            let (winner, loser) =
                if score.improves_on(&best, sign, self.feature_level) { (score, best) } else { (best, score) };
            if self.is_sparse_improvement(criterion, &loser, &winner) {
                sparse_scores.push(loser);
            }
            sparse_scores.iter().fold(winner, |best, sparse| {
                if sparse.improves_on(&best, sign, self.feature_level) { sparse.clone() } else { best }
            })
        })
    }

    /// Yields each search's best version, and those that later reports or a revert can make the best again.
    pub(crate) fn iterate_best_versions(&self) -> impl Iterator<Item = Version> {
        let searches = self.evaluations.best_versions.searches.iter();
        let summaries = self.find_current_result().into_iter().chain(self.evaluations.final_best.clone());
        let summaries = summaries.chain(self.find_best_version().filter(|_| self.feature_level >= FeatureLevel::V4));
        let versions = searches.flat_map(|it| {
            [self.find_search_result(it), it.final_best, it.reverted_best, it.earlier_reverted_best, it.sparse_best]
        });
        summaries.map(|best| best.version).chain(versions.flatten())
    }

    fn find_search_result(&self, search: &Search) -> Option<Version> {
        self.find_best_score(&search.criterion, Version(u64::MAX)).map(|score| score.summary.version)
    }

    /// Makes the search for the current `best_metric` the last, drops those without a result, and updates the rest.
    fn update_searches(&mut self, update: impl Fn(&Self, &mut Search)) {
        let criterion = self.settings.best_metric.clone().unwrap_or_default();
        let mut searches = self.evaluations.best_versions.searches.clone();
        let current = searches.extract_if(.., |search| search.criterion == criterion).next();
        searches.push(current.unwrap_or(Search { criterion, ..Search::default() }));
        searches.retain(|search| {
            self.find_search_result(search).or(search.reverted_best).is_some()
                || (self.feature_level >= FeatureLevel::V4 && !self.list_retained_scores(&search.criterion).is_empty())
        });
        searches.drain(..searches.len().saturating_sub(MAX_SEARCH_COUNT));
        for search in &mut searches {
            update(self, search);
            self.update_sparse_best(search);
        }
        self.evaluations.best_versions.searches = searches;
    }

    /// Precedes the archiving of the metrics below `end_version`.
    pub(crate) fn finalize_scores(&mut self, end_version: Version) {
        if self.feature_level < FeatureLevel::V3 {
            let criterion = self.settings.best_metric.as_deref().unwrap_or_default();
            self.evaluations.final_best = self.find_best_score(criterion, end_version).map(|score| score.summary);
            return;
        }
        self.update_searches(|ledger, search| {
            search.final_best = ledger.find_best_score(&search.criterion, end_version).map(|it| it.summary.version);
            let scores = ledger.list_open_scores(&search.criterion, end_version);
            search.final_scores.extend(scores.into_iter().map(|score| (score.summary.version, score)));
            search.final_scores.retain(|version, _| ledger.versions.contains_key(version));
            if search.final_best.is_some_and(|version| !search.final_scores.contains_key(&version)) {
                search.final_best = ledger.select_retained_best(search).map(|score| score.summary.version);
            }
        });
    }

    /// Precedes a change of the settings.
    pub(crate) fn change_best_metric(&mut self, best_metric: Option<&str>) {
        if best_metric == self.settings.best_metric.as_deref() {
            return;
        }
        if self.feature_level < FeatureLevel::V3 || best_metric == Some("off") {
            self.evaluations.final_best = None;
            self.evaluations.best_versions.searches.clear();
        } else {
            self.update_searches(|_, _| {});
        }
        let Some(criterion) = best_metric.filter(|criterion| self.find_search(criterion).is_none()) else { return };
        // A search that began after a backup considers no version whose metrics were final in that backup.
        if self.is_open() {
            self.evaluations.best_versions.first_versions.remove(criterion);
        } else if let Some(backup_version) = self.restores.get(&self.latest_version)
            && self.feature_level >= FeatureLevel::V4
        {
            let first_version = Version(backup_version.0.saturating_sub(MAX_REPORT_AGE));
            self.evaluations.best_versions.first_versions.insert(criterion.to_owned(), first_version);
        }
    }

    /// Replaces the search's `reverted_best` with `version`, if there is one.
    fn record_reverted_best(&self, search: &mut Search, version: Option<Version>) {
        let Some(version) = version else { return };
        let replaced_version = search.reverted_best.replace(version);
        if let Ok(Some((_, sign))) = parse_best_metric(&search.criterion)
            && self.feature_level >= FeatureLevel::V4
        {
            let candidates = [search.earlier_reverted_best, replaced_version];
            let open_scores = self.list_open_scores(&search.criterion, Version(u64::MAX));
            let best = (search.final_scores.values().chain(&open_scores))
                .filter(|score| score.summary.version != version && candidates.contains(&Some(score.summary.version)))
                .reduce(|best, score| if score.improves_on(best, sign, self.feature_level) { score } else { best });
            search.earlier_reverted_best = best.map(|score| score.summary.version);
        }
    }

    /// Excludes the versions between `target` and `round`, which publishes the weights of `target`.
    pub(crate) fn exclude_reverted_versions(&mut self, round: Version, target: Version) {
        if self.feature_level < FeatureLevel::V3 {
            return;
        }
        self.update_searches(|ledger, search| {
            let is_undone = |version: &Version| match ledger.feature_level {
                FeatureLevel::V3 => *version > target,
                _ => !ledger.evaluations.best_versions.is_ancestor(*version, target),
            };
            ledger.record_reverted_best(search, ledger.find_search_result(search).filter(is_undone));
        });
        self.evaluations.best_versions.reverts.insert(round, target);
        self.update_searches(|ledger, search| {
            let best = match ledger.feature_level {
                FeatureLevel::V3 => ledger.select_best(&search.criterion, search.final_scores.values().cloned()),
                _ => ledger.select_retained_best(search),
            };
            search.final_best = best.map(|score| score.summary.version);
        });
    }

    /// From level 3 on, begins a search with the best version of level 2 or of a backup.
    pub(crate) fn migrate_best_version(&mut self) {
        if let Some(summary) = self.evaluations.final_best.take_if(|_| self.feature_level >= FeatureLevel::V3) {
            self.resume_search(&self.settings.best_metric.clone().unwrap_or_default(), summary);
        }
    }

    pub(crate) fn resume_search(&mut self, criterion: &str, summary: BestVersion) {
        self.evaluations.best_versions.searches.push(Search {
            criterion: criterion.to_owned(),
            final_best: Some(summary.version),
            final_scores: [(summary.version, Score { summary, values: Arc::default() })].into(),
            ..Search::default()
        });
    }

    /// Adds the score of `version` to the searches if it is retained, and records its reporters if it is recent. Only
    /// then does it call `decode_reports`. Below feature level 4 it only completes the score of a backup's best version.
    pub(crate) fn import_score(&mut self, version: Version, decode_reports: impl FnOnce() -> Option<SiteMetrics>) {
        self.add_score(version, Version(0), decode_reports);
    }

    /// Like [`Self::import_score`] for an open cluster. A revert since the restore has selected without this score.
    pub(crate) fn import_repaired_score(
        &mut self,
        version: Version,
        decode_reports: impl FnOnce() -> Option<SiteMetrics>,
    ) {
        self.add_score(version, Version(u64::MAX), decode_reports);
        self.select_results_after_revert();
    }

    /// A search without an entry in `first_versions` considers the versions from `default_first_version` on.
    fn add_score(
        &mut self,
        version: Version,
        default_first_version: Version,
        decode_reports: impl FnOnce() -> Option<SiteMetrics>,
    ) {
        let may_add = self.feature_level >= FeatureLevel::V4;
        let is_retained = self.versions.contains_key(&version);
        let is_recent = may_add && self.is_recent_version(version);
        let Some(reports) = (is_retained || is_recent).then(decode_reports).flatten() else { return };
        for site in reports.keys().filter(|_| is_recent) {
            let last_version = self.evaluations.best_versions.restored_reporters.entry(site.clone()).or_default();
            *last_version = version.max(*last_version);
        }
        if !is_retained {
            return;
        }
        if let Some(criterion) =
            self.settings.best_metric.clone().filter(|it| may_add && self.find_search(it).is_none())
        {
            self.evaluations.best_versions.searches.push(Search { criterion, ..Search::default() });
        }
        let BestVersions { searches, first_versions, .. } = &mut self.evaluations.best_versions;
        for search in searches {
            if let Ok(Some((metric, _))) = parse_best_metric(&search.criterion)
                && version >= *first_versions.get(&search.criterion).unwrap_or(&default_first_version)
                && (may_add || search.final_scores.contains_key(&version))
            {
                search
                    .final_scores
                    .extend(Score::from_reports(version, &reports, metric).map(|score| (version, score)));
            }
        }
    }

    /// Follows a restore's import. If the restore applies a revert, every search selects again, as after any revert.
    pub(crate) fn finish_score_import(&mut self) {
        let first_versions = std::mem::take(&mut self.evaluations.best_versions.first_versions);
        if self.lost_records.keys().any(|key| parse_evaluation_key(key).is_some()) {
            let create_entry = |it: &String| (it.clone(), first_versions.get(it).copied().unwrap_or_default());
            self.evaluations.best_versions.first_versions = self.iterate_backup_criteria().map(create_entry).collect();
        }
        self.replace_reverted_results();
        self.select_results_after_revert();
    }

    /// Has an effect only if the latest restore, or an action since, has reverted the model.
    fn select_results_after_revert(&mut self) {
        let reverts = &self.evaluations.best_versions.reverts;
        if self.get_restored_version().is_some_and(|version| reverts.range(version..).next().is_some()) {
            self.update_searches(|ledger, search| {
                search.final_best = ledger.select_retained_best(search).map(|score| score.summary.version);
            });
        }
    }

    /// Follows the import of the earlier reverts and scores.
    pub(crate) fn replace_reverted_results(&mut self) {
        let mut searches = self.evaluations.best_versions.searches.clone();
        for search in &mut searches {
            if search.final_best.is_none_or(|version| self.evaluations.best_versions.is_reverted(version)) {
                self.record_reverted_best(search, search.final_best);
                search.final_best = self.select_retained_best(search).map(|score| score.summary.version);
            }
            self.update_sparse_best(search);
        }
        self.evaluations.best_versions.searches = searches;
    }
}

//! The sites' metrics of each version, and the best version by one of them.
//!
//! The last few versions are open for reports. An older version's metrics are final, and are in the archive.

use std::collections::BTreeMap;

use moefed_protocol::admin::Role;
use moefed_protocol::evaluation::{
    BestVersion, MetricMean, MetricReport, MetricValue, SiteMetrics, check_metric_count, compute_means,
    parse_best_metric,
};
use moefed_protocol::{ApiError, ErrorCode, Version};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, encode_value, format_evaluation_key};
use crate::{Ledger, Outcome, Response};

/// The default retention keeps the weights of this many versions before the latest, so any of them can become the best.
const MAX_REPORT_AGE: u64 = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evaluations {
    /// The lowest version that ever had a report.
    pub first_version: Option<Version>,
    /// The best of the versions whose metrics are final.
    pub final_best: Option<BestVersion>,
    open_versions: BTreeMap<Version, SiteMetrics>,
}

impl Ledger {
    pub fn get_open_evaluations(&self) -> &BTreeMap<Version, SiteMetrics> {
        &self.evaluations.open_versions
    }

    /// Yields the published versions up to `last_version` that may have metrics, newest first.
    pub fn iterate_evaluated_versions(&self, last_version: Version) -> impl Iterator<Item = Version> {
        let first_version = self.evaluations.first_version.unwrap_or(Version(u64::MAX));
        self.iterate_published_versions(last_version).take_while(move |version| *version >= first_version)
    }

    fn get_min_reportable_version(&self) -> Version {
        let version = Version(self.latest_version.0.saturating_sub(MAX_REPORT_AGE));
        version.max(self.get_restored_version().unwrap_or_default())
    }

    /// A metric that the site has already reported for this version is replaced.
    pub(crate) fn report_metrics(&mut self, site: String, report: MetricReport) -> Response {
        self.accounts.check_role(&site, Role::Site)?;
        report.validate()?;
        let MetricReport { version, record_count, metrics } = report;
        if version > self.latest_version {
            let message = format!("version {version} is not published: the latest version is {}", self.latest_version);
            return Err(ApiError::invalid_input(message));
        }
        if version < self.get_min_reportable_version() {
            return Err(ApiError::new(ErrorCode::Released, format!("the metrics of version {version} are final")));
        }
        let Evaluations { first_version, open_versions, .. } = &mut self.evaluations;
        let earlier_metrics = open_versions.get(&version).and_then(|sites| sites.get(&site));
        let mut site_metrics = earlier_metrics.map_or_else(BTreeMap::new, |metrics| BTreeMap::clone(metrics));
        site_metrics.extend(metrics.into_iter().map(|(name, value)| (name, MetricValue { value, record_count })));
        check_metric_count(site_metrics.len())?;
        open_versions.entry(version).or_default().insert(site, site_metrics.into());
        *first_version = Some(first_version.unwrap_or(version).min(version));
        Ok(Outcome::Applied)
    }

    /// Follows a publication.
    pub(crate) fn archive_evaluations(&mut self, archive: &mut ArchiveRecords) {
        let min_version = self.get_min_reportable_version();
        let open_versions = self.evaluations.open_versions.split_off(&min_version);
        self.evaluations.final_best = self.find_best_version();
        for (version, sites) in std::mem::replace(&mut self.evaluations.open_versions, open_versions) {
            archive.push((format_evaluation_key(version), encode_value(&sites)));
        }
    }

    /// Of two versions, one with under half as many reporting sites loses, because their means are not comparable.
    pub fn find_best_version(&self) -> Option<BestVersion> {
        let (metric, sign) = parse_best_metric(self.settings.best_metric.as_deref()?).ok()??;
        let candidates = self.evaluations.open_versions.iter().filter_map(|(version, sites)| {
            let MetricMean { mean, site_count, .. } = *compute_means(sites).get(metric)?;
            let candidate = BestVersion { version: *version, metric: metric.to_owned(), mean, site_count };
            self.versions.contains_key(version).then_some(candidate)
        });
        self.evaluations.final_best.clone().into_iter().chain(candidates).reduce(|best, other| {
            let is_better = other.site_count > 2 * best.site_count
                || (2 * other.site_count >= best.site_count && sign * other.mean > sign * best.mean);
            if is_better { other } else { best }
        })
    }

    /// Yields the best version, and the one that becomes the best again if later reports worsen an open version's mean.
    pub(crate) fn iterate_best_versions(&self) -> impl Iterator<Item = Version> {
        self.find_best_version().into_iter().chain(self.evaluations.final_best.clone()).map(|best| best.version)
    }
}

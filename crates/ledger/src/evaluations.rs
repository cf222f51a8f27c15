//! The sites' metrics of each version.
//!
//! The last few versions are open for reports. An older version's metrics are final, and are in the archive.

use std::collections::BTreeMap;

use moefed_protocol::evaluation::{BestVersion, MAX_REPORT_AGE, MetricReport, SiteMetrics, check_site_values};
use moefed_protocol::{ApiError, ErrorCode, Version, is_default};
use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveRecords, format_evaluation_key};
use crate::best_version::BestVersions;
use crate::metric_records::encode_metrics;
use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evaluations {
    /// The lowest version that ever had a report.
    pub first_version: Option<Version>,
    /// At feature level 2, the best of the versions whose metrics are final.
    pub final_best: Option<BestVersion>,
    open_versions: BTreeMap<Version, SiteMetrics>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub best_versions: BestVersions,
    /// The sequence number of each site's last report.
    #[serde(default, skip_serializing_if = "is_default")]
    sequences: BTreeMap<String, u64>,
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

    pub fn get_report_sequence(&self, site: &str) -> Option<u64> {
        self.evaluations.sequences.get(site).copied()
    }

    /// The metrics of every earlier version are final.
    pub fn get_min_reportable_version(&self) -> Version {
        let version = Version(self.latest_version.0.saturating_sub(MAX_REPORT_AGE));
        version.max(self.get_restored_version().unwrap_or_default())
    }

    /// A metric that the site has already reported for this version is replaced. A `sequence` that does not exceed the
    /// site's last one is a conflict, so a delayed retry changes nothing.
    pub(crate) fn report_metrics(&mut self, site: String, report: MetricReport, sequence: Option<u64>) -> Response {
        self.check_site(&site)?;
        report.validate()?;
        let version = report.version;
        if version > self.latest_version {
            let message = format!("version {version} is not published: the latest version is {}", self.latest_version);
            return Err(ApiError::invalid_input(message));
        }
        self.check_writable()?;
        if version < self.get_min_reportable_version() {
            return Err(ApiError::new(ErrorCode::Released, format!("the metrics of version {version} are final")));
        }
        if sequence.is_some() && sequence <= self.get_report_sequence(&site) {
            return Err(create_conflict("the site has sent a report with this or a later sequence number"));
        }
        let Evaluations { first_version, open_versions, sequences, .. } = &mut self.evaluations;
        let earlier_metrics = open_versions.get(&version).and_then(|sites| sites.get(&site));
        let mut site_metrics = earlier_metrics.map_or_else(BTreeMap::new, |metrics| BTreeMap::clone(metrics));
        site_metrics.extend(report.iterate_values().map(|(name, value)| (name.clone(), value)));
        check_site_values(&site_metrics)?;
        sequences.extend(sequence.map(|sequence| (site.clone(), sequence)));
        open_versions.entry(version).or_default().insert(site, site_metrics.into());
        *first_version = Some(first_version.unwrap_or(version).min(version));
        Ok(Outcome::Applied)
    }

    /// Follows a publication.
    pub(crate) fn archive_evaluations(&mut self, archive: &mut ArchiveRecords) {
        let min_version = self.get_min_reportable_version();
        self.finalize_scores(min_version);
        let open_versions = self.evaluations.open_versions.split_off(&min_version);
        for (version, sites) in std::mem::replace(&mut self.evaluations.open_versions, open_versions) {
            archive.push((format_evaluation_key(version), encode_metrics(&sites, self.feature_level)));
        }
    }
}

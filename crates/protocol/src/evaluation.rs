//! The metrics that sites report for a published version.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `POST /v1/evaluations` with a [`MetricReport`] | site | [`ReportResponse`] |
//! | `GET /v1/evaluations` with an [`EvaluationQuery`] | any | [`EvaluationPage`] |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::limits::{MAX_METRIC_COUNT, MAX_NAME_LENGTH};
use crate::statistics::{
    AUROC_SUFFIX, COHORT_PREFIX, SCORE_SUFFIXES, ScoreHistogram, Statistic, check_statistics_size,
};
use crate::{ApiError, Settings, Version, is_default, quote_excerpt};

/// This many versions before the latest are open for reports. The default retention keeps their weights, so any of them
/// can become the best.
pub const MAX_REPORT_AGE: u64 = 3;
/// Keeps every weighted sum finite.
const MAX_ABS_VALUE: f64 = 1e100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MetricReport {
    pub version: Version,
    /// The number of records that were scored, which is the weight of each metric in the mean.
    pub record_count: u32,
    pub metrics: BTreeMap<String, f64>,
    /// By metric, the standard deviation of the privacy noise in its value. A cluster below feature level 5 drops it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub deviations: BTreeMap<String, f64>,
    /// By metric, the noisy sums that it follows from: a histogram of scores for `NAME/auroc`, and a cohort statistic for
    /// `cohort/NAME`. A cluster below feature level 5 drops them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub statistics: BTreeMap<String, Statistic>,
}

impl MetricReport {
    pub fn validate(&self) -> Result<(), ApiError> {
        if self.record_count == 0 {
            return Err(ApiError::invalid_input("record_count is 0, expected at least 1"));
        }
        check_metric_count(self.metrics.len())?;
        for (name, value) in &self.metrics {
            validate_metric_name(name)?;
            if !(-MAX_ABS_VALUE..=MAX_ABS_VALUE).contains(value) {
                return Err(ApiError::invalid_input(format!(
                    "metric {name} is {value:e}, expected a finite number with a magnitude up to {MAX_ABS_VALUE:e}"
                )));
            }
        }
        for (name, deviation) in &self.deviations {
            if !self.metrics.contains_key(name) || !(0.0..=MAX_ABS_VALUE).contains(deviation) {
                return Err(ApiError::invalid_input(format!(
                    "deviations has {deviation:e} for {}, expected 0 to {MAX_ABS_VALUE:e} for a name in metrics",
                    quote_excerpt(name)
                )));
            }
        }
        for (name, statistic) in &self.statistics {
            statistic.validate()?;
            let is_cohort = statistic.definition.is_cohort_statistic();
            let is_valid_name = if is_cohort { name.starts_with(COHORT_PREFIX) } else { name.ends_with(AUROC_SUFFIX) };
            if !(is_valid_name && self.metrics.contains_key(name)) {
                return Err(ApiError::invalid_input(format!(
                    "statistics has {}, expected a name in metrics: {COHORT_PREFIX}NAME, or NAME{AUROC_SUFFIX} for scores",
                    quote_excerpt(name)
                )));
            }
        }
        Ok(())
    }

    /// Returns the report of cohort `statistics`. The value of each one's metric is that of its first row.
    pub fn from_cohort_statistics(version: Version, statistics: BTreeMap<String, Statistic>) -> Self {
        let statistics = BTreeMap::from_iter(statistics.into_iter().map(|(name, it)| (format_cohort_name(&name), it)));
        let metrics = statistics.iter().map(|(name, it)| (name.clone(), it.list_rows()[0].estimate.value)).collect();
        Self { version, record_count: 1, metrics, statistics, ..Self::default() }
    }

    pub fn has_cohort_statistics(&self) -> bool {
        self.statistics.values().any(|statistic| statistic.definition.is_cohort_statistic())
    }

    pub fn iterate_values(&self) -> impl Iterator<Item = (&String, MetricValue)> {
        self.metrics.iter().map(|(name, &value)| {
            let deviation = self.deviations.get(name).copied();
            let statistic = self.statistics.get(name).cloned().map(Arc::new);
            (name, MetricValue { value, record_count: self.record_count, deviation, statistic })
        })
    }
}

fn format_cohort_name(name: &str) -> String {
    format!("{COHORT_PREFIX}{name}")
}

pub fn validate_cohort_name(name: &str) -> Result<(), ApiError> {
    validate_metric_name(name).and_then(|()| validate_metric_name(&format_cohort_name(name)))
}

/// Checks all values of one site for one version. Cohort statistics have limits of their own, so that they never
/// displace a charged evaluation.
pub fn check_site_values(values: &BTreeMap<String, MetricValue>) -> Result<(), ApiError> {
    check_statistics_size(values.values().filter_map(|value| Some(&value.get_cohort_statistic()?.definition)))?;
    check_metric_count(values.values().filter(|value| value.get_cohort_statistic().is_none()).count().max(1))
}

pub fn check_metric_count(metric_count: usize) -> Result<(), ApiError> {
    if (1..=MAX_METRIC_COUNT).contains(&metric_count) {
        return Ok(());
    }
    let message = format!("the site has {metric_count} metrics for this version, expected 1 to {MAX_METRIC_COUNT}");
    Err(ApiError::invalid_input(message))
}

/// A valid name needs no escaping in CSV or in a Prometheus label.
fn validate_metric_name(name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "-_./@".contains(character));
    if is_valid {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "metric name {} must have 1 to {MAX_NAME_LENGTH} characters from A-Z, a-z, 0-9 and \"-_./@\", and begin with a \
         letter or digit",
        quote_excerpt(name)
    )))
}

/// Parses the setting `best_metric` into a metric's name and the sign of an improvement. Returns `None` for `off`.
pub fn parse_best_metric(text: &str) -> Result<Option<(&str, f64)>, ApiError> {
    let (name, sign) = match text.split_once(':') {
        None if text == "off" => return Ok(None),
        Some(("min", name)) => (name, -1.0),
        Some(("max", name)) => (name, 1.0),
        _ => {
            let message = format!("best_metric is {}, expected min:NAME, max:NAME or off", quote_excerpt(text));
            return Err(ApiError::invalid_input(message));
        }
    };
    validate_metric_name(name).map(|()| Some((name, sign)))
}

/// Returns the name and the sign of the setting `best_metric`, unless it is off.
pub fn find_best_metric(settings: &Settings) -> Option<(&str, f64)> {
    parse_best_metric(settings.best_metric.as_deref()?).ok()?
}

/// Says why `best_metric`, whose metric is `name`, selects no version.
pub fn describe_unreported_metric<'a>(name: &str, reported_names: impl Iterator<Item = &'a String>) -> String {
    let names = BTreeSet::from_iter(reported_names.map(String::as_str));
    if names.contains(name) {
        return format!("every version with a report of {name} has been reverted or released");
    }
    let names = Vec::from_iter(names.into_iter().take(MAX_METRIC_COUNT)).join(", ");
    let names = if names.is_empty() { "none" } else { &names };
    format!("no site has reported the best_metric {name}. Recently reported metrics: {names}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum ReportStatus {
    Accepted,
    /// The version is too old for reports.
    Refused,
    /// The client sent nothing, because `record_count` is below the site's privacy floor.
    Withheld,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportResponse {
    #[serde(flatten)]
    pub status: ReportStatus,
    /// Set if the report was refused for its `sequence`. A sender that has no later report repeats it with this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_sequence: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MetricValue {
    pub value: f64,
    pub record_count: u32,
    /// The standard deviation of the privacy noise in `value`, if the site declared it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deviation: Option<f64>,
    /// The noisy sums that `value` follows from. A page has them only if its query asks for `statistics`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statistic: Option<Arc<Statistic>>,
}

impl MetricValue {
    pub fn get_cohort_statistic(&self) -> Option<&Statistic> {
        self.statistic.as_deref().filter(|statistic| statistic.definition.is_cohort_statistic())
    }
}

/// The metrics of one version, by site and then by name.
pub type SiteMetrics = BTreeMap<String, Arc<BTreeMap<String, MetricValue>>>;

/// A site receives only the final means of at least three sites, and no counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MetricMean {
    /// Weighted by records. For a metric of scores, it is that of the sum of the sites' histograms.
    pub mean: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub record_count: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub site_count: u32,
    /// For a metric of scores, the standard deviation of the privacy noise in `mean`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deviation: Option<f64>,
}

/// Returns `metric` for the sum of the histograms of scores that most sites have, or `None` if it has no histogram.
pub fn pool_scores(sites: &SiteMetrics, metric: &str) -> Option<MetricMean> {
    let (index, name) =
        SCORE_SUFFIXES.iter().enumerate().find_map(|(index, it)| Some((index, metric.strip_suffix(it)?)))?;
    let name = format!("{name}{AUROC_SUFFIX}");
    let values = sites.values().filter_map(|metrics| metrics.get(&name));
    let histograms = values.filter_map(|value| Some((value.statistic.as_deref()?, u64::from(value.record_count))));
    let (pooled, site_count) = Statistic::pool_sums(histograms.clone().map(|it| it.0)).into_iter().next()?;
    let record_count = histograms.filter(|it| it.0.definition == pooled.definition).map(|it| it.1).sum();
    let estimate = ScoreHistogram::decode(&pooled)?.estimate_metrics()[index];
    Some(MetricMean { mean: estimate.value, record_count, site_count, deviation: Some(estimate.standard_error) })
}

/// Leaves out the cohort statistics.
pub fn compute_means(sites: &SiteMetrics) -> BTreeMap<String, MetricMean> {
    let mut sums = BTreeMap::<&str, MetricMean>::new();
    let values = sites.values().flat_map(|metrics| metrics.iter());
    for (name, metric) in values.filter(|(_, metric)| metric.get_cohort_statistic().is_none()) {
        let sum = sums.entry(name).or_default();
        sum.mean += metric.value * f64::from(metric.record_count);
        sum.record_count += u64::from(metric.record_count);
        sum.site_count += 1;
    }
    let divide_sum = |sum: MetricMean| MetricMean { mean: sum.mean / sum.record_count as f64, ..sum };
    sums.into_iter().map(|(name, sum)| (name.to_owned(), pool_scores(sites, name).unwrap_or(divide_sum(sum)))).collect()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Evaluation {
    pub version: Version,
    pub means: BTreeMap<String, MetricMean>,
    /// Only the sites that the query selects.
    #[schema(value_type = BTreeMap<String, BTreeMap<String, MetricValue>>)]
    pub sites: SiteMetrics,
}

/// The version with the best mean of the metric that the setting `best_metric` names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BestVersion {
    pub version: Version,
    pub metric: String,
    pub mean: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub site_count: u32,
}

/// A site always receives its own metrics, and no other site's.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EvaluationQuery {
    pub from_version: Option<Version>,
    pub to_version: Option<Version>,
    /// Adds this site's metrics to the means.
    pub site: Option<String>,
    /// Adds every site's metrics to the means.
    #[serde(default)]
    pub all_sites: bool,
    /// Selects the sites' values that have noisy sums, with those sums, instead of their metrics.
    #[serde(default)]
    pub statistics: bool,
}

/// The evaluations of the highest versions of a range, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EvaluationPage {
    pub versions: Vec<Evaluation>,
    /// The `to_version` of the request for the rest of the range; null on the last page.
    pub next_to_version: Option<Version>,
    pub best: Option<BestVersion>,
}

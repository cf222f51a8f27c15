//! Noisy sums over patients, which the cluster adds across sites before it divides: cohort statistics and histograms of
//! scores. They travel in a [`crate::evaluation::MetricReport`]. See journal/cohort-statistics.md.
//!
//! Invariants:
//! - Whatever a patient's value is, its vector has an L2 norm of at most 1.
//! - No noisy sum is clamped before the sites' sums are added, because that would bias every empty bin upward.

mod scores;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::scores::{AUROC_SUFFIX, CalibrationBin, SCORE_SUFFIXES, ScoreHistogram, encode_scores};
use crate::ApiError;
use crate::limits::MAX_NAME_LENGTH;

/// Begins the name under which a report has a cohort statistic.
pub const COHORT_PREFIX: &str = "cohort/";
/// The limits on the cohort statistics of one site, both for a study and for a version.
const MAX_STATISTIC_COUNT: usize = 64;
const MAX_STATISTICS_BYTES: usize = 64 << 10;
const MAX_BIN_COUNT: usize = 256;
const MAX_SCORE_EDGE_COUNT: usize = 32;
const MAX_ABS_BOUND: f64 = 1e100;

/// What a statistic measures. Only sums with equal definitions are pooled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum StatisticDefinition {
    /// One sum: the patients whose value is neither zero nor missing.
    Count,
    /// Three sums: the patients' weights at `low` and at `high`, which interpolate each value, and the missing values.
    Mean { low: f64, high: f64 },
    /// A sum below the first edge, one from each edge on, and one for missing values.
    Histogram { edges: Vec<f64> },
    /// A sum for each name, one for all other values, and one for missing values.
    Categories { names: Vec<String> },
    /// Three rows of bins, which `edges` divide 0 to 1 into: the negatives, the positives, and the scores' offsets.
    Scores { edges: Vec<f64>, threshold: f64 },
}

fn are_ascending(edges: &[f64], low: f64, high: f64) -> bool {
    let edges = Vec::from_iter([low].iter().chain(edges).chain([&high]).copied());
    edges.len() > 2 && edges.is_sorted_by(|left, right| left < right)
}

impl StatisticDefinition {
    pub fn validate(&self) -> Result<(), ApiError> {
        let message = match self {
            Self::Mean { low, high } if !are_ascending(&[*low, *high], -MAX_ABS_BOUND, MAX_ABS_BOUND) => {
                format!("low and high are {low} and {high}, expected finite numbers with low < high")
            }
            Self::Histogram { edges }
                if edges.len() > MAX_BIN_COUNT || !are_ascending(edges, -MAX_ABS_BOUND, MAX_ABS_BOUND) =>
            {
                format!("edges must have 1 to {MAX_BIN_COUNT} finite numbers in strictly ascending order")
            }
            Self::Categories { names }
                if !(1..=MAX_BIN_COUNT).contains(&names.len())
                    || BTreeSet::from_iter(names).len() < names.len()
                    || names.iter().any(|name| name.len() > MAX_NAME_LENGTH || name.contains(char::is_control)) =>
            {
                format!(
                    "names must have 1 to {MAX_BIN_COUNT} distinct names, each of at most {MAX_NAME_LENGTH} bytes \
                     and without control characters"
                )
            }
            Self::Scores { edges, threshold }
                if edges.len() > MAX_SCORE_EDGE_COUNT
                    || !are_ascending(edges, 0.0, 1.0)
                    || !edges.contains(threshold) =>
            {
                format!(
                    "edges must have at most {MAX_SCORE_EDGE_COUNT} ascending numbers strictly between 0 and 1, \
                     including the threshold {threshold}"
                )
            }
            _ => return Ok(()),
        };
        Err(ApiError::invalid_input(message))
    }

    pub fn is_cohort_statistic(&self) -> bool {
        !matches!(self, Self::Scores { .. })
    }

    pub fn count_sums(&self) -> usize {
        match self {
            Self::Count => 1,
            Self::Mean { .. } => 3,
            Self::Histogram { edges } => edges.len() + 2,
            Self::Categories { names } => names.len() + 2,
            Self::Scores { edges, .. } => 3 * (edges.len() + 1),
        }
    }

    /// Returns a patient's vector of a cohort statistic, as two indexes with weights that are not negative and total at
    /// most 1. NaN is a missing value, and a category's value is its index.
    pub fn encode_value(&self, value: f64) -> [(usize, f64); 2] {
        let index = match self {
            Self::Count => return [(0, f64::from(value.abs() > 0.0)), (0, 0.0)],
            _ if value.is_nan() => self.count_sums() - 1,
            Self::Mean { low, high } => {
                let high_weight = ((value - low) / (high - low)).clamp(0.0, 1.0);
                return [(0, 1.0 - high_weight), (1, high_weight)];
            }
            Self::Histogram { edges } => edges.partition_point(|edge| *edge <= value),
            Self::Categories { names } => (value as usize).min(names.len()),
            Self::Scores { .. } => unreachable!("a patient's scores are not one value"),
        };
        [(index, 1.0), (index, 0.0)]
    }

    /// Returns about the length of the JSON of a statistic with this definition.
    fn estimate_bytes(&self) -> usize {
        let label_bytes = match self {
            Self::Histogram { edges } | Self::Scores { edges, .. } => 24 * edges.len(),
            Self::Categories { names } => names.iter().map(|name| name.len() + 3).sum(),
            Self::Count | Self::Mean { .. } => 0,
        };
        256 + 16 * self.count_sums() + label_bytes
    }
}

/// Checks the limits on all cohort statistics of one site.
pub fn check_statistics_size<'a>(definitions: impl Iterator<Item = &'a StatisticDefinition>) -> Result<(), ApiError> {
    let (count, bytes) = definitions.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.estimate_bytes()));
    if count <= MAX_STATISTIC_COUNT && bytes <= MAX_STATISTICS_BYTES {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "the site would have {count} cohort statistics of {bytes} bytes, expected at most {MAX_STATISTIC_COUNT} of \
         {MAX_STATISTICS_BYTES} bytes"
    )))
}

/// The sums of one site, or of several, in units of patients.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Statistic {
    pub definition: StatisticDefinition,
    pub sums: Vec<f32>,
    /// The standard deviation of each sum's independent Gaussian noise.
    pub deviation: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Estimate {
    pub value: f64,
    /// Of the privacy noise alone, without the sampling error of the patients.
    pub standard_error: f64,
}

/// Estimates the sum of `sums`, each of which has noise of `deviation`.
fn estimate_total(sums: &[f64], deviation: f64) -> Estimate {
    Estimate { value: sums.iter().sum(), standard_error: deviation * (sums.len() as f64).sqrt() }
}

/// Unlike `hypot`, it gives the same bits on every platform.
fn add_deviations(left: f64, right: f64) -> f64 {
    (left * left + right * right).sqrt()
}

impl Estimate {
    /// A total that is within its noise of zero must not magnify the dividend.
    fn get_divisor(self) -> f64 {
        self.value.max(self.standard_error)
    }

    /// Returns this count's share of its sum with the independent count `rest`.
    fn compute_share(self, rest: Self) -> Self {
        let standard_error = add_deviations(self.standard_error, rest.standard_error);
        let total = Self { value: self.value + rest.value, standard_error }.get_divisor();
        let value = (0.5 + (self.value - rest.value) / (2.0 * total)).clamp(0.0, 1.0);
        let standard_error = add_deviations(self.standard_error * (1.0 - value), rest.standard_error * value) / total;
        Self { value, standard_error }
    }
}

/// One line of a cohort statistic's result.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StatisticRow {
    pub label: String,
    /// A count of patients, which may be negative, or the mean.
    #[serde(flatten)]
    pub estimate: Estimate,
    /// For a bin, its share of all patients.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share: Option<Estimate>,
}

impl Statistic {
    pub fn validate(&self) -> Result<(), ApiError> {
        self.definition.validate()?;
        let is_valid = |value: &f32| value.abs() <= 1e18;
        if self.sums.len() == self.definition.count_sums()
            && self.sums.iter().chain([&self.deviation]).all(is_valid)
            && self.deviation > 0.0
        {
            return Ok(());
        }
        Err(ApiError::invalid_input(format!(
            "a statistic has {} sums and the deviation {}, expected {} finite sums and a positive deviation",
            self.sums.len(),
            self.deviation,
            self.definition.count_sums()
        )))
    }

    /// Adds those of `statistics` that have equal definitions. Returns each result with its number of terms, the
    /// highest first.
    pub fn pool_sums<'a>(statistics: impl Iterator<Item = &'a Self>) -> Vec<(Self, u32)> {
        let mut groups = Vec::<Vec<&Self>>::new();
        for statistic in statistics {
            match groups.iter_mut().find(|group| group[0].definition == statistic.definition) {
                Some(group) => group.push(statistic),
                None => groups.push(vec![statistic]),
            }
        }
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        let add_group = |group: Vec<&Self>| {
            let add_column = |index: usize| group.iter().map(|it| f64::from(it.sums[index])).sum::<f64>() as f32;
            let variance: f64 = group.iter().map(|it| f64::from(it.deviation) * f64::from(it.deviation)).sum();
            let sums = (0..group[0].sums.len()).map(add_column).collect();
            let definition = group[0].definition.clone();
            (Self { definition, sums, deviation: variance.sqrt() as f32 }, group.len() as u32)
        };
        groups.into_iter().map(add_group).collect()
    }

    /// Returns the result of a cohort statistic, or the estimates of [`SCORE_SUFFIXES`] for scores.
    pub fn list_rows(&self) -> Vec<StatisticRow> {
        let (sums, deviation) = (Vec::from_iter(self.sums.iter().map(|sum| f64::from(*sum))), self.deviation.into());
        let create_row = |label: &str, estimate| StatisticRow { label: label.into(), estimate, share: None };
        let labels = match &self.definition {
            StatisticDefinition::Count => return vec![create_row("patients", estimate_total(&sums, deviation))],
            StatisticDefinition::Mean { low, high } => {
                let share = estimate_total(&sums[1..2], deviation).compute_share(estimate_total(&sums[..1], deviation));
                let (value, standard_error) = (low + (high - low) * share.value, (high - low) * share.standard_error);
                return vec![
                    create_row("mean", Estimate { value, standard_error }),
                    create_row("patients", estimate_total(&sums[..2], deviation)),
                    create_row("(missing)", estimate_total(&sums[2..], deviation)),
                ];
            }
            StatisticDefinition::Scores { .. } => {
                let estimates = ScoreHistogram::decode(self).into_iter().flat_map(|it| it.estimate_metrics());
                return SCORE_SUFFIXES.iter().zip(estimates).map(|(suffix, it)| create_row(&suffix[1..], it)).collect();
            }
            StatisticDefinition::Histogram { edges } => {
                let ranges = edges.windows(2).map(|pair| format!("[{}, {})", pair[0], pair[1]));
                let (first, last) = (format!("< {}", edges[0]), format!(">= {}", edges[edges.len() - 1]));
                Vec::from_iter([first].into_iter().chain(ranges).chain([last]))
            }
            StatisticDefinition::Categories { names } => [names.clone(), vec!["(other)".into()]].concat(),
        };
        let describe_bin = |(index, label): (usize, String)| {
            let estimate = estimate_total(&sums[index..=index], deviation);
            let rest = estimate_total(&[&sums[..index], &sums[index + 1..]].concat(), deviation);
            StatisticRow { label, estimate, share: Some(estimate.compute_share(rest)) }
        };
        labels.into_iter().chain(["(missing)".into()]).enumerate().map(describe_bin).collect()
    }
}

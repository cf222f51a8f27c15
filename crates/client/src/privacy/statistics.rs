//! Sums the patients' values of cohort statistics, with noise.
//!
//! Invariant: a patient adds at most one vector to each sum. Its weights total at most 1 and are rounded toward zero
//! after the scaling, so its norm is at most what the patient has paid for.

use moefed_protocol::TimelineId;
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::statistics::{COHORT_PREFIX, Statistic, StatisticDefinition, check_statistics_size};
use serde::{Deserialize, Serialize};

use super::{Charge, compute_max_norm};
use crate::{ClientError, Result};

/// Exceeds the relative rounding error of the bound and of a weight.
const NORM_TOLERANCE: f64 = 1e-9;

/// Spends `cost_share` of `charge`. `values` has one for each of its patients.
pub(crate) fn sum_values(
    charge: &mut Charge,
    cost_share: f64,
    definition: StatisticDefinition,
    values: &[f64],
) -> Statistic {
    assert_eq!(values.len(), charge.costs.len());
    let mut builder = charge.start_sum(definition.count_sums(), cost_share);
    let mut sums = vec![0i64; definition.count_sums()];
    for (value, cost) in values.iter().zip(&charge.costs) {
        let max_norm = compute_max_norm(cost_share, *cost) * (1.0 - NORM_TOLERANCE);
        for (index, weight) in definition.encode_value(*value) {
            sums[index] = sums[index].wrapping_add((weight * max_norm) as i64);
        }
    }
    builder.add_values(&sums);
    Statistic { definition, deviation: builder.get_deviation() as f32, sums: builder.finish() }
}

/// The cohort statistics that a study has paid for, as they were logged. They are sent again instead of a new charge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChargedStatistics {
    /// The root of the study's ancestry, because a later study may have the same name.
    pub study_id: TimelineId,
    pub reports: Vec<MetricReport>,
}

impl ChargedStatistics {
    pub fn iterate_statistics(&self) -> impl Iterator<Item = (&str, &Statistic)> {
        let entries = self.reports.iter().flat_map(|report| &report.statistics);
        entries.filter_map(|(name, statistic)| Some((name.strip_prefix(COHORT_PREFIX)?, statistic)))
    }

    pub(crate) fn find_statistic(&self, name: &str, definition: &StatisticDefinition) -> Option<&Statistic> {
        self.iterate_statistics().find(|it| it.0 == name && it.1.definition == *definition).map(|it| it.1)
    }

    /// Returns whether `report` has nothing but some of these statistics.
    pub fn covers_report(&self, report: &MetricReport) -> bool {
        let is_reported = |(name, statistic): &(&str, &Statistic)| {
            report.statistics.get(&format!("{COHORT_PREFIX}{name}")) == Some(statistic)
        };
        let statistics = self.iterate_statistics().filter(is_reported).map(|(name, it)| (name.into(), it.clone()));
        *report == MetricReport::from_cohort_statistics(report.version, statistics.collect())
    }

    pub(crate) fn check_addition(&self, added: &Self) -> Result<()> {
        if !added.reports.iter().all(|report| report.validate().is_ok() && added.covers_report(report)) {
            return Err(ClientError::InvalidInput("a report of cohort statistics has other contents".into()));
        }
        let retained = self.iterate_statistics().filter(|_| self.study_id == added.study_id);
        Ok(check_statistics_size(retained.chain(added.iterate_statistics()).map(|(_, it)| &it.definition))?)
    }

    /// Forgets those of an earlier study.
    pub(crate) fn add_reports(&mut self, added: Self) {
        if self.study_id == added.study_id { self.reports.extend(added.reports) } else { *self = added }
    }
}

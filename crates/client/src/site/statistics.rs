//! Releases cohort statistics. The calls are in the order of a release.
//!
//! Invariant: what is charged and sent follows from the names and the definitions alone, and never from a comparison of
//! the patients with those of an earlier call.

use std::collections::BTreeMap;

use moefed_protocol::evaluation::{MetricReport, ReportStatus, validate_cohort_name};
use moefed_protocol::statistics::{Statistic, StatisticDefinition, check_statistics_size};
use moefed_protocol::{FeatureLevel, Version};

use super::Site;
use crate::evaluations::send_report;
use crate::privacy::{Charge, ChargeKind, ChargeTerms, ChargedStatistics, Release, sum_values};
use crate::{ClientError, Result};

/// Of one call. Beside several other studies, the study's reservation may cover less.
const MAX_BUDGET_SHARE: f64 = 0.25;

pub type StatisticDefinitions = BTreeMap<String, StatisticDefinition>;

impl Site {
    async fn get_charged_statistics(&self) -> Result<ChargedStatistics> {
        let state = self.submitter.budget.get_state().await?;
        if state.is_holding {
            let message = "report_statistics cannot follow a round's passes; call it before iterate_rounds";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let study_id = self.get_ancestry().get_root().id;
        let charged = Some(state.charged_statistics).filter(|charged| charged.study_id == study_id);
        Ok(charged.unwrap_or(ChargedStatistics { study_id, reports: Vec::new() }))
    }

    /// Returns the names of the `definitions` that the study has not paid for. It makes the last request before their release.
    pub async fn list_uncharged_statistics(&self, definitions: &StatisticDefinitions) -> Result<Vec<String>> {
        for (name, definition) in definitions {
            validate_cohort_name(name)?;
            let add_name = |message| ClientError::InvalidInput(format!("statistic {name}: {message}"));
            definition.validate().map_err(|error| add_name(error.message))?;
        }
        if definitions.is_empty() || !definitions.values().all(StatisticDefinition::is_cohort_statistic) {
            return Err(ClientError::InvalidInput("expected at least one statistic, and no Scores".into()));
        }
        // During a hold, the time of a request would show when the passes ended.
        self.get_charged_statistics().await?;
        if self.get_round().await?.get_feature_level() < FeatureLevel::V5 {
            let message = "statistics need a cluster at feature level 5; ask its operator to upgrade every node";
            return Err(ClientError::InvalidInput(message.into()));
        }
        self.witness_charges().await?;
        let charged = self.get_charged_statistics().await?;
        let uncharged = definitions.iter().filter(|(name, it)| charged.find_statistic(name, it).is_none());
        let charged_definitions = charged.iterate_statistics().map(|(_, statistic)| &statistic.definition);
        check_statistics_size(charged_definitions.chain(uncharged.clone().map(|(_, definition)| definition)))?;
        Ok(uncharged.map(|(name, _)| name.clone()).collect())
    }

    /// Each of the statistics costs `budget_share`. Like [`Self::plan_charge`], it sends no request.
    pub async fn plan_statistics(
        &self,
        budget_share: f64,
        statistic_count: u32,
        identifiers: Vec<Vec<u8>>,
    ) -> Result<Option<Charge>> {
        let total_share = budget_share * f64::from(statistic_count);
        if !(budget_share >= 0.001 && total_share <= MAX_BUDGET_SHARE) {
            return Err(ClientError::InvalidInput(format!(
                "budget_share is {budget_share} for each of {statistic_count} new statistics, expected at least 0.001, \
                 and at most {MAX_BUDGET_SHARE} for all together"
            )));
        }
        let (kind, base_version, campaign_id) = (ChargeKind::Statistics, Version(0), Default::default());
        let terms = ChargeTerms { kind, base_version, campaign_id, budget_share: total_share, period_ms: 0 };
        let charge = self.plan_charge(terms, identifiers).await?;
        if let Some(Charge { budget, max_cost, min_cost, .. }) = charge {
            let noise_factor = (budget as f64 * total_share / max_cost as f64).sqrt();
            if noise_factor > 1.01 {
                tracing::warn!(
                    "the statistics have {noise_factor:.2} times the noise of budget_share {budget_share}, because \
                     earlier charges and the site's other open studies leave less of the patients' budgets"
                );
            }
            if min_cost < max_cost {
                tracing::warn!("the statistics omit patients with an exhausted budget, or count them as a fraction");
            }
        }
        Ok(charge)
    }

    /// Commits `charge` for the noisy sums of `values`, which has a value for each of its patients under each name.
    pub async fn charge_statistics(
        &self,
        mut charge: Charge,
        definitions: &StatisticDefinitions,
        values: BTreeMap<String, Vec<f64>>,
    ) -> Result<()> {
        let cost_share = 1.0 / values.len() as f64;
        let statistics = values.into_iter().map(|(name, values)| {
            let statistic = sum_values(&mut charge, cost_share, definitions[&name].clone(), &values);
            (name, statistic)
        });
        let version = self.get_last_round().map(|round| round.version).unwrap_or_default();
        let reports = vec![MetricReport::from_cohort_statistics(version, statistics.collect())];
        let release = Release::Statistics(ChargedStatistics { study_id: self.get_ancestry().get_root().id, reports });
        self.commit_charge(charge, release, None).await
    }

    /// Sends and returns the charged ones of `definitions`, with the latest version. Sending them again costs nothing.
    pub async fn send_statistics(&self, definitions: &StatisticDefinitions) -> Result<BTreeMap<String, Statistic>> {
        let charged = self.get_charged_statistics().await?;
        let find_statistic = |(name, it): (&String, _)| Some((name.clone(), charged.find_statistic(name, it)?.clone()));
        let statistics = BTreeMap::from_iter(definitions.iter().filter_map(find_statistic));
        loop {
            let round = self.get_round().await?;
            if round.is_read_only || statistics.is_empty() {
                return Ok(statistics);
            }
            match self.submitter.require_witness().await {
                Err(error) if error.get_api_code() == Some(moefed_protocol::ErrorCode::Released) => continue,
                result => result?,
            }
            let report = MetricReport::from_cohort_statistics(round.version, statistics.clone());
            // A refusal means that the version has become too old meanwhile, or the study read-only.
            if send_report(&self.connection, report).await? == ReportStatus::Accepted {
                return Ok(statistics);
            }
        }
    }
}

//! The public schedule of a study's private steps and evaluations, and what each costs a patient.
//!
//! Invariants:
//! - Nothing here depends on the patients, except through noisy results.
//! - A patient's cost depends only on the schedule and on that patient's own remaining budget, and never exceeds it.
//! - A patient with more left before a charge has at least as much left after it. So nobody has spent more in a
//!   study than a patient who was in all of its charges and in no others.

use moefed_protocol::{TimelineId, Version};
use serde::{Deserialize, Serialize};

use super::accountant::Cost;
use crate::{ClientError, Result};

pub const CAMPAIGN_STEP_COUNT: u32 = 40;
/// A campaign's share of the budget buys this many units of training, or as many evaluations.
const UNIT_COUNT: u32 = 42;
/// The first step also measures the site. The later steps divide the remaining units equally.
const FIRST_STEP_UNITS: u32 = 5;
/// The cost of a first step up to release 0.3.1.
const BASE_FIRST_STEP_UNITS: u32 = 3;
/// A small site may spend up to this multiple on its first step, to measure which experts it uses.
pub(super) const MAX_FIRST_STEP_FACTOR: u32 = 3;
/// Statistics lower their cost by up to this factor, so that all patients can pay it. The noise grows by its square root.
const MAX_STATISTICS_COST_DIVISOR: Cost = 64;
const CAMPAIGN_INTERVAL_MS: u64 = 90 * 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChargeKind {
    Step,
    Evaluation,
    /// Outside any campaign. It costs `budget_share` of the whole budget, or less after `CostRule::limit_max_cost`.
    Statistics,
}

/// The cluster controls these values. They decide when a budget is spent, and never its size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChargeTerms {
    pub kind: ChargeKind,
    pub base_version: Version,
    /// The first version of the study, and the number that its `training_config` gives the campaign.
    pub campaign_id: (Version, u32),
    pub budget_share: f64,
    pub period_ms: u64,
}

impl ChargeTerms {
    pub(super) fn validate(&self) -> Result<()> {
        if (0.001..=1.0).contains(&self.budget_share) {
            return Ok(());
        }
        Err(ClientError::InvalidInput(format!("budget_share is {}, expected 0.001 to 1", self.budget_share)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Campaign {
    id: (Version, u32),
    /// The root timeline of a named study.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) root_id: Option<TimelineId>,
    started_at_ms: u64,
    /// Whether the site has had an earlier one, or another study has charged its patients.
    pub has_predecessor: bool,
    pub step_count: u32,
    evaluation_count: u32,
    /// The base version and the time of the last step.
    last_step: Option<(Version, u64)>,
    /// The noisy statistics of the steps so far, in the caller's format.
    pub estimates: String,
    /// What the first step cost beyond `BASE_FIRST_STEP_UNITS`.
    #[serde(default)]
    extra_census_units: u32,
    /// That of the latest charge, or 0 if a release up to 0.3.1 made it.
    #[serde(default)]
    budget_share: f64,
}

impl Campaign {
    pub fn end_steps(&mut self) {
        self.step_count = CAMPAIGN_STEP_COUNT;
    }

    /// Records that the first step costs `factor` times its usual units.
    pub(super) fn set_first_step_factor(&mut self, factor: u32) {
        let is_enlarged = BASE_FIRST_STEP_UNITS + self.extra_census_units > FIRST_STEP_UNITS;
        assert!(self.step_count == 1 && !is_enlarged && (1..=MAX_FIRST_STEP_FACTOR).contains(&factor));
        self.extra_census_units = factor * FIRST_STEP_UNITS - BASE_FIRST_STEP_UNITS;
    }

    /// Returns the rule of the step or evaluation after the first `charge_count`, if the campaign has one.
    fn get_rule(&self, kind: ChargeKind, charge_count: u32, budget: Cost) -> Option<CostRule> {
        let first_units = f64::from(BASE_FIRST_STEP_UNITS + self.extra_census_units);
        let later_units = (f64::from(UNIT_COUNT) - first_units) / f64::from(CAMPAIGN_STEP_COUNT - 1);
        let (spent_units, units) = match (kind, charge_count) {
            (ChargeKind::Step, 0) => (0.0, first_units),
            (ChargeKind::Step, ..CAMPAIGN_STEP_COUNT) => {
                (first_units + f64::from(charge_count - 1) * later_units, later_units)
            }
            (ChargeKind::Evaluation, ..UNIT_COUNT) => (f64::from(charge_count), 1.0),
            _ => return None,
        };
        let [spent_share, share] = [spent_units, units].map(|it| self.budget_share * it / f64::from(UNIT_COUNT));
        Some(CostRule::new(budget, share, Some(share / (1.0 - spent_share))))
    }

    /// Returns the rules of the next step and the next evaluation, if the terms stay the same.
    pub(super) fn list_next_rules(&self, budget: Cost) -> Vec<CostRule> {
        let counts = [(ChargeKind::Step, self.step_count), (ChargeKind::Evaluation, self.evaluation_count)];
        counts.into_iter().filter_map(|(kind, count)| self.get_rule(kind, count, budget)).collect()
    }
}

/// What one charge costs.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostRule {
    /// The cost of a patient who had spent nothing before the campaign.
    pub max_cost: Cost,
    /// `None` if every patient who can pays `max_cost`.
    share_of_remainder: Option<f64>,
}

impl CostRule {
    fn new(budget: Cost, share: f64, share_of_remainder: Option<f64>) -> Self {
        Self { max_cost: ((budget as f64 * share) as Cost).max(1), share_of_remainder }
    }

    /// A patient who pays less than `max_cost` has a weight below 1, which biases a count. This lowers `max_cost`, and so
    /// adds noise instead. The arguments must not depend on the patients: they are what the study may charge a new
    /// patient, and one who was in every earlier charge.
    pub fn limit_max_cost(self, kind: ChargeKind, new_patient_limit: Cost, max_spender_limit: Cost) -> Self {
        let max_cost = self.max_cost.min(new_patient_limit);
        let max_cost = match kind {
            ChargeKind::Step => self.max_cost,
            ChargeKind::Statistics if max_spender_limit > max_cost / MAX_STATISTICS_COST_DIVISOR => {
                max_cost.min(max_spender_limit)
            }
            // An evaluation measures the returning patients' costs. Statistics treat these patients as exhausted.
            ChargeKind::Evaluation | ChargeKind::Statistics => max_cost,
        };
        Self { max_cost: max_cost.max(1), ..self }
    }

    pub fn compute_cost(&self, remaining_budget: Cost) -> Cost {
        let cost = self.share_of_remainder.map_or(Cost::MAX, |share| (remaining_budget as f64 * share) as Cost);
        cost.min(remaining_budget).min(self.max_cost)
    }

    /// Returns a cost such that a patient with k >= 1 times `remaining_budget` pays at most k times as much.
    pub fn compute_scalable_cost(&self, remaining_budget: Cost) -> Cost {
        // The factor covers the rounding of both products, and the sum that of the conversion.
        let round_up = |share| (remaining_budget as f64 * share * (1.0 + 4.0 * f64::EPSILON)) as Cost + 1;
        self.share_of_remainder.map_or(self.max_cost, round_up).min(remaining_budget)
    }
}

/// Returns the campaign after the charge of `terms`, or `None` if the schedule has no such charge.
pub(super) fn advance_campaign(
    current: Option<&Campaign>,
    terms: ChargeTerms,
    root_id: Option<TimelineId>,
    budget: Cost,
    now_ms: u64,
) -> Option<(Campaign, CostRule)> {
    let is_running = |it: &&Campaign| {
        (it.id, it.root_id) == (terms.campaign_id, root_id) && now_ms < it.started_at_ms + CAMPAIGN_INTERVAL_MS
    };
    let mut campaign = current.filter(is_running).cloned().unwrap_or_else(|| Campaign {
        id: terms.campaign_id,
        root_id,
        started_at_ms: now_ms,
        has_predecessor: current.is_some_and(|it| it.has_predecessor || it.step_count > 0),
        ..Campaign::default()
    });
    campaign.budget_share = terms.budget_share;
    let charge_count = match terms.kind {
        ChargeKind::Step => {
            // A site that restarts after a refusal must not pay for the same round again.
            let is_repeated =
                |(base, time_ms)| base == terms.base_version && now_ms.abs_diff(time_ms) < terms.period_ms;
            if campaign.last_step.replace((terms.base_version, now_ms)).is_some_and(is_repeated) {
                return None;
            }
            campaign.step_count += 1;
            if campaign.step_count == 1 {
                campaign.set_first_step_factor(1);
            }
            campaign.step_count
        }
        ChargeKind::Evaluation => {
            campaign.evaluation_count += 1;
            campaign.evaluation_count
        }
        ChargeKind::Statistics => return Some((campaign, CostRule::new(budget, terms.budget_share, None))),
    };
    campaign.get_rule(terms.kind, charge_count - 1, budget).map(|rule| (campaign, rule))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Cost = 1 << 33;

    /// Takes every step that the schedule has at `now_ms`, and returns their number.
    fn run_steps(campaign: &mut Option<Campaign>, number: u32, budget_share: f64, now_ms: u64, left: &mut Cost) -> u64 {
        for version in 0.. {
            let (kind, base_version, campaign_id) = (ChargeKind::Step, Version(version), (Version(0), number));
            let terms = ChargeTerms { kind, base_version, campaign_id, budget_share, period_ms: 1000 };
            let Some((next, rule)) = advance_campaign(campaign.as_ref(), terms, None, BUDGET, now_ms) else {
                return version;
            };
            assert!(advance_campaign(Some(&next), terms, None, BUDGET, now_ms + 999).is_none());
            (*campaign, *left) = (Some(next), *left - rule.compute_cost(*left));
        }
        unreachable!()
    }

    #[test]
    fn each_campaign_spends_its_share_of_what_is_left() {
        let (mut campaign, mut left) = (None, BUDGET);
        for (number, share, now_ms, expected_steps, expected_left) in [
            (0, 0.5, 0, 40, BUDGET / 2),
            (0, 0.5, CAMPAIGN_INTERVAL_MS - 1, 0, BUDGET / 2),
            (0, 0.5, CAMPAIGN_INTERVAL_MS, 40, BUDGET / 4),
            (1, 1.0, CAMPAIGN_INTERVAL_MS, 40, 0),
        ] {
            assert_eq!(run_steps(&mut campaign, number, share, now_ms, &mut left), expected_steps);
            assert!(left.abs_diff(expected_left) < 100, "{left} differs from {expected_left}");
        }
    }

    #[test]
    fn campaign_of_release_0_3_1_keeps_its_total() {
        for extra_census_units in [0, 12] {
            let mut campaign = Some(Campaign { step_count: 10, extra_census_units, ..Campaign::default() });
            let first_units = f64::from(3 + extra_census_units);
            let spent_units = first_units + 9.0 * (42.0 - first_units) / 39.0;
            let mut left = (BUDGET as f64 * (1.0 - spent_units / 84.0)) as Cost;
            assert_eq!(run_steps(&mut campaign, 0, 0.5, 0, &mut left), 30);
            assert!(left.abs_diff(BUDGET / 2) < 100, "{left} differs from half of {BUDGET}");
        }
    }
}

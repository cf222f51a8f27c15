//! The public schedule of a site's private steps and evaluations, and what each costs a patient.
//!
//! Invariants:
//! - Nothing here depends on the patients, except through noisy results.
//! - A patient's cost depends only on the schedule and on that patient's own remaining budget, and never exceeds it.
//! - A patient with more left before a charge has at least as much left after it. So nobody has spent more than a
//!   patient who was in every charge.

use moefed_protocol::Version;
use serde::{Deserialize, Serialize};

use super::accountant::Cost;

pub const CAMPAIGN_STEP_COUNT: u32 = 40;
/// A campaign's share of the budget buys this many units of training, or as many evaluations.
const UNIT_COUNT: u32 = 42;
/// The first step also measures the site. Each later step costs an equal part of the units that are left.
const FIRST_STEP_UNITS: f64 = 3.0;
/// A small site may spend up to this multiple on its first step, to measure which experts it uses.
const MAX_FIRST_STEP_FACTOR: u32 = 5;
pub(super) const MAX_EXTRA_UNITS: u32 = 4;
const CAMPAIGN_INTERVAL_MS: u64 = 90 * 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChargeKind {
    Step,
    Evaluation,
}

/// The cluster controls these values. They decide when a budget is spent, and never its size.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChargeTerms {
    pub kind: ChargeKind,
    pub base_version: Version,
    /// The first version of the study, and the number that its `training_config` gives the campaign.
    pub campaign_id: (Version, u32),
    pub budget_share: f64,
    pub period_ms: u64,
    /// What a step spends on a further statistic, at the expense of the later steps.
    #[serde(default)]
    pub extra_units: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Campaign {
    id: (Version, u32),
    started_at_ms: u64,
    /// Whether the site has had an earlier one.
    pub has_predecessor: bool,
    pub step_count: u32,
    evaluation_count: u32,
    /// The base version and the time of the last step.
    last_step: Option<(Version, u64)>,
    /// The noisy statistics of the steps so far, in the caller's format.
    pub estimates: String,
    /// Release 0.3.1 stored what its first step cost beyond three units, instead of `spent_units`.
    #[serde(default, skip_serializing)]
    extra_census_units: u32,
    /// The units of the steps so far. Absent in a record of release 0.3.1 or earlier.
    #[serde(default)]
    spent_units: Option<f64>,
}

impl Campaign {
    fn get_spent_units(&self) -> f64 {
        self.spent_units.unwrap_or_else(|| {
            let Some(later_step_count) = self.step_count.checked_sub(1) else { return 0.0 };
            let first_units = f64::from(3 + self.extra_census_units);
            let later_units = (f64::from(UNIT_COUNT) - first_units) / f64::from(CAMPAIGN_STEP_COUNT - 1);
            first_units + f64::from(later_step_count) * later_units
        })
    }

    /// Counts `count` further steps as taken, and leaves their units to the remaining ones.
    pub fn skip_steps(&mut self, count: u32) {
        self.step_count = self.step_count.saturating_add(count).min(CAMPAIGN_STEP_COUNT);
    }

    /// Records that the first step, which costs `units`, is enlarged by `factor`.
    pub(super) fn multiply_first_step(&mut self, units: f64, factor: u32) {
        let max_units = f64::from(MAX_FIRST_STEP_FACTOR) * (FIRST_STEP_UNITS + f64::from(MAX_EXTRA_UNITS));
        let total_units = units * f64::from(factor);
        assert!(self.spent_units == Some(units) && (units..=max_units).contains(&total_units));
        self.spent_units = Some(total_units);
    }
}

/// What one step or evaluation costs.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostRule {
    /// The cost of a patient who had spent nothing before the campaign.
    pub max_cost: Cost,
    pub units: f64,
    share_of_remainder: f64,
}

impl CostRule {
    pub fn compute_cost(&self, remaining_budget: Cost) -> Cost {
        ((remaining_budget as f64 * self.share_of_remainder) as Cost).min(remaining_budget).min(self.max_cost)
    }
}

/// Returns the campaign after the charge of `terms`, or `None` if the schedule has no such charge.
pub(super) fn advance_campaign(
    current: Option<&Campaign>,
    terms: ChargeTerms,
    budget: Cost,
    now_ms: u64,
) -> Option<(Campaign, CostRule)> {
    let is_running = |it: &&Campaign| it.id == terms.campaign_id && now_ms < it.started_at_ms + CAMPAIGN_INTERVAL_MS;
    let mut campaign = current.filter(is_running).cloned().unwrap_or_else(|| Campaign {
        id: terms.campaign_id,
        started_at_ms: now_ms,
        has_predecessor: current.is_some_and(|it| it.has_predecessor || it.step_count > 0),
        ..Campaign::default()
    });
    let step_units = campaign.get_spent_units();
    campaign.spent_units = Some(step_units);
    let (spent_units, units) = match terms.kind {
        ChargeKind::Step => {
            // A site that restarts after a refusal must not pay for the same round again.
            let is_repeated =
                |(base, time_ms)| base == terms.base_version && now_ms.abs_diff(time_ms) < terms.period_ms;
            if campaign.last_step.replace((terms.base_version, now_ms)).is_some_and(is_repeated) {
                return None;
            }
            let remaining_units = f64::from(UNIT_COUNT) - step_units;
            let extra_units = f64::from(terms.extra_units).min(remaining_units / 2.0);
            let units = extra_units
                + match campaign.step_count {
                    0 => FIRST_STEP_UNITS,
                    CAMPAIGN_STEP_COUNT.. => return None,
                    count => (remaining_units - extra_units) / f64::from(CAMPAIGN_STEP_COUNT - count),
                };
            campaign.step_count += 1;
            campaign.spent_units = Some(step_units + units);
            (step_units, units)
        }
        ChargeKind::Evaluation if campaign.evaluation_count >= UNIT_COUNT => return None,
        ChargeKind::Evaluation => {
            campaign.evaluation_count += 1;
            (f64::from(campaign.evaluation_count - 1), 1.0)
        }
    };
    let [spent_share, share] = [spent_units, units].map(|it| terms.budget_share * it / f64::from(UNIT_COUNT));
    let max_cost = ((budget as f64 * share) as Cost).max(1);
    Some((campaign, CostRule { max_cost, units, share_of_remainder: share / (1.0 - spent_share) }))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Cost = 1 << 33;

    /// Takes every step that the schedule has at `now_ms`, and returns their number.
    fn run_steps(campaign: &mut Option<Campaign>, number: u32, budget_share: f64, now_ms: u64, left: &mut Cost) -> u64 {
        for version in 0.. {
            let (kind, base_version, campaign_id) = (ChargeKind::Step, Version(version), (Version(0), number));
            let terms = ChargeTerms { kind, base_version, campaign_id, budget_share, period_ms: 1000, extra_units: 0 };
            let Some((next, rule)) = advance_campaign(campaign.as_ref(), terms, BUDGET, now_ms) else { return version };
            assert!(advance_campaign(Some(&next), terms, BUDGET, now_ms + 999).is_none());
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

    /// Returns the units of each step, after `prepare_step` has changed the campaign and chosen the extra units.
    fn list_step_units(mut campaign: Campaign, prepare_step: impl Fn(&mut Campaign) -> u32) -> Vec<f64> {
        let steps = (0..).map_while(|version| {
            let (kind, base_version, campaign_id) = (ChargeKind::Step, Version(version), campaign.id);
            let extra_units = prepare_step(&mut campaign);
            let terms = ChargeTerms { kind, base_version, campaign_id, budget_share: 0.5, period_ms: 1, extra_units };
            let rule;
            (campaign, rule) = advance_campaign(Some(&campaign), terms, BUDGET, 0)?;
            assert!((rule.max_cost as f64 / BUDGET as f64 - rule.units / 84.0).abs() < 1e-9);
            Some(rule.units)
        });
        steps.collect()
    }

    fn assert_units(actual: &[f64], expected: &[f64]) {
        assert_eq!(actual.len(), expected.len());
        assert!(actual.iter().zip(expected).all(|(left, right)| (left - right).abs() < 1e-9), "{actual:?}");
    }

    #[test]
    fn skipped_steps_and_extra_units_keep_the_campaign_at_its_total() {
        let units = list_step_units(Campaign::default(), |campaign| {
            let is_second_step = campaign.step_count == 1;
            campaign.skip_steps(if is_second_step { 9 } else { 0 });
            u32::from(is_second_step)
        });
        let later_units = (41.0 - FIRST_STEP_UNITS) / 30.0;
        assert_units(&units, &[&[FIRST_STEP_UNITS, later_units + 1.0][..], &[later_units; 29]].concat());
        let units = list_step_units(Campaign::default(), |_| MAX_EXTRA_UNITS);
        assert_units(&[units.iter().sum()], &[42.0]);
    }

    #[test]
    fn campaign_of_release_0_3_1_continues_with_its_own_schedule() {
        for (extra_census_units, later_units) in [(0, 1.0), (12, 27.0 / 39.0)] {
            let fields = serde_json::json!({
                "id": [0, 0], "started_at_ms": 0, "has_predecessor": false, "step_count": 10, "evaluation_count": 0,
                "last_step": null, "estimates": "", "extra_census_units": extra_census_units,
            });
            assert_units(&list_step_units(serde_json::from_value(fields).unwrap(), |_| 0), &[later_units; 30]);
        }
    }
}

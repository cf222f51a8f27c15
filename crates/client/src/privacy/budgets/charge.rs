//! A planned charge: each patient's cost, and the noisy sums that it pays for.

use moefed_protocol::SubmissionId;
use moefed_protocol::evaluation::MetricReport;
use serde::{Deserialize, Serialize};

use crate::privacy::accountant::{Cost, convert_to_epsilon};
use crate::privacy::campaign::{CAMPAIGN_STEP_COUNT, Campaign, ChargeKind, MAX_FIRST_STEP_FACTOR};
use crate::privacy::log::PrivacyLogEntry;
use crate::privacy::noisy_sum::{NoisySumBuilder, compute_max_norm};
use crate::privacy::statistics::ChargedStatistics;
use crate::{ClientError, Result};

/// What a charge pays for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Release {
    Submission(SubmissionId),
    /// All have the same version.
    Reports(Vec<MetricReport>),
    Statistics(ChargedStatistics),
    /// Only the decision not to take part.
    Absence,
}

/// An upper bound on every patient's spending, which does not depend on the patients.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BoundIncrease {
    pub previous_bound: Cost,
    pub increase: Cost,
    pub max_increase: Cost,
}

impl BoundIncrease {
    /// The increase may have been rounded down before the multiplication. `factor - 1` keeps it an upper bound.
    fn multiply_increase(&mut self, factor: Cost) {
        self.increase = (self.increase * factor + factor - 1).min(self.max_increase);
    }
}

/// A step, an evaluation or a release of statistics that is planned. Nothing is spent until it is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Charge {
    /// In the order of the identifiers.
    pub costs: Vec<Cost>,
    /// As it will be after the commit.
    pub campaign: Campaign,
    /// The lower of each patient's lifetime budget and the study's limit.
    pub budget: Cost,
    /// The cost of a patient who had spent nothing before the campaign. Such a patient has a weight of 1.
    pub max_cost: Cost,
    /// The cost of a patient who was in every earlier charge. It does not depend on the patients.
    pub min_cost: Cost,
    pub(super) plan_id: u64,
    /// Of the sum of all studies' own bounds.
    pub(super) summed_bound: BoundIncrease,
    /// Of [`super::record::JointBound`].
    pub(super) joint_bound: BoundIncrease,
    pub(super) kind: ChargeKind,
    pub(super) delta: f64,
    pub(super) factor: u32,
    pub(super) used_share: f64,
}

/// What the client has decided about a planned charge. The service takes the costs from its own copy of the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChargeCommit {
    pub(super) plan_id: u64,
    factor: u32,
    estimates: String,
    ends_steps: bool,
    pub release: Release,
    /// It is logged before the charge is durable.
    pub log_entry: Option<PrivacyLogEntry>,
}

impl Charge {
    /// Returns the most that any patient can have spent with this charge, in all studies up to its reservation.
    pub fn compute_max_epsilon(&self) -> f64 {
        let [summed, joint] = [self.summed_bound, self.joint_bound].map(|it| it.previous_bound + it.increase);
        convert_to_epsilon(summed.min(joint), self.delta)
    }

    pub(super) fn is_first_step(&self) -> bool {
        self.kind == ChargeKind::Step && self.campaign.step_count == 1
    }

    /// Multiplies every cost of a campaign's first step by `factor`, which must follow from noisy results alone. The
    /// sums that already have their noise then count as `1 / factor` of their shares.
    ///
    /// The plan leaves room for the largest factor, so no multiplied cost exceeds what its patient has left.
    pub fn multiply_costs(&mut self, factor: u32) {
        assert!(self.is_first_step() && self.factor == 1);
        self.campaign.set_first_step_factor(factor);
        (self.factor, self.used_share) = (factor, self.used_share / f64::from(factor));
        let factor = Cost::from(factor);
        self.costs.iter_mut().chain([&mut self.min_cost, &mut self.max_cost]).for_each(|cost| *cost *= factor);
        self.summed_bound.multiply_increase(factor);
        self.joint_bound.multiply_increase(factor);
    }

    /// Spends `cost_share` of each patient's cost on a sum. In its result, a patient who had a whole budget has a norm of 1.
    pub fn start_sum(&mut self, length: usize, cost_share: f64) -> NoisySumBuilder {
        self.used_share += cost_share;
        // The tolerance of the norms covers that of this sum.
        assert!(cost_share > 0.0 && self.used_share <= 1.0 + 1e-9, "the sums use {} of the charge", self.used_share);
        NoisySumBuilder::start(length, compute_max_norm(cost_share, self.max_cost))
    }

    pub fn create_commit(self, release: Release, log_entry: Option<PrivacyLogEntry>) -> ChargeCommit {
        let (ends_steps, estimates) = (self.campaign.step_count == CAMPAIGN_STEP_COUNT, self.campaign.estimates);
        ChargeCommit { plan_id: self.plan_id, factor: self.factor, estimates, ends_steps, release, log_entry }
    }

    /// Repeats the client's changes on the service's copy of the plan.
    pub(super) fn apply_commit(&mut self, commit: &ChargeCommit) -> Result<()> {
        let (factor, max_factor) = (commit.factor, if self.is_first_step() { MAX_FIRST_STEP_FACTOR } else { 1 });
        if !(1..=max_factor).contains(&factor) {
            return Err(ClientError::InvalidInput(format!(
                "the charge's factor is {factor}, expected 1 to {max_factor}"
            )));
        }
        if factor > 1 {
            self.multiply_costs(factor);
        }
        if commit.ends_steps {
            self.campaign.end_steps();
        }
        self.campaign.estimates.clone_from(&commit.estimates);
        Ok(())
    }
}

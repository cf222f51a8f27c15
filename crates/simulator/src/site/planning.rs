//! Fits a workload's submission into its round with the client's planner, on the link rates that the client measured.

use std::collections::BTreeSet;
use std::time::Duration;

use moefed_client::Site;
use moefed_client::budget::{
    BackgroundPlan, ExpertTokens, Planner, ReleaseDemand, ReleasePlan, RoundTerms, RoutingHistory, UploadDemand,
};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::{Encoding, ExpertIndex, ModelLayout, TensorRole, TokenCounts};

use crate::history::PlanRecord;
use crate::workload::{ModelShape, WorkloadSubmission};

/// One core encodes about 1 GB of deltas a second.
const PREPARATION_SECONDS_PER_BYTE: f64 = 1e-9;
/// The default of `UploadPolicy.margin_seconds`.
const PRIVATE_MARGIN_SECONDS: f64 = 2.0;

pub(crate) struct SitePlanner {
    pub planner: Planner,
    pub round: RoundTerms,
    history: RoutingHistory,
}

/// Times are seconds before the deadline.
pub(super) struct UploadStart {
    pub lead_seconds: f64,
    /// How much of it is due to the cluster's schedule.
    pub advance_seconds: f64,
}

fn widen_counts(tokens: &TokenCounts) -> ExpertTokens {
    tokens.0.iter().map(|(expert, count)| (*expert, u64::from(*count))).collect()
}

impl SitePlanner {
    pub fn new(model: ModelShape, encoding: Encoding) -> Self {
        let planner = Planner {
            gate_bytes: model.gate_bytes,
            expert_bytes: vec![model.expert_bytes; model.expert_count as usize],
            margin_seconds: model.get_on_time_margin_seconds(),
            encoding: Some(encoding),
            preparation_seconds_per_byte: Some(PREPARATION_SECONDS_PER_BYTE),
            ..Planner::default()
        };
        Self { planner, round: RoundTerms::default(), history: RoutingHistory::default() }
    }

    /// Returns each trained expert's tokens since its last upload.
    pub fn compute_priorities(&self, tokens: &TokenCounts) -> ExpertTokens {
        let add_waiting = |(expert, count)| (expert, count + self.history.waiting_tokens.get(&expert).unwrap_or(&0));
        widen_counts(tokens).into_iter().map(add_waiting).collect()
    }

    /// Returns the counts of `sent_experts`, and gives the others a claim to a later turn.
    pub fn record_round(&mut self, tokens: &TokenCounts, sent_experts: &BTreeSet<ExpertIndex>) -> TokenCounts {
        self.history.record_round(&widen_counts(tokens), sent_experts, sent_experts);
        TokenCounts(sent_experts.iter().map(|expert| (*expert, tokens.0[expert])).collect())
    }

    /// Applies the cluster's byte budget and, if `submission` asks for it, the link's.
    pub(super) fn select_experts(&mut self, client: &Site, submission: &WorkloadSubmission) -> PlanRecord {
        self.planner.link_rates = client.get_link_rates();
        self.planner.max_upload_seconds = (!submission.uses_link_budget).then_some(f64::INFINITY);
        let demand = UploadDemand {
            priorities: self.compute_priorities(&submission.tokens),
            window_seconds: self.round.duration_seconds,
            ..UploadDemand::default()
        };
        let plan = match self.planner.is_private {
            true => {
                let UploadDemand { priorities, window_seconds, .. } = demand;
                let demand = ReleaseDemand { priorities, window_seconds, ..Default::default() };
                self.planner.plan_release(&self.round, &demand).upload
            }
            false => self.planner.plan_upload(&self.round, &demand),
        };
        PlanRecord { experts: plan.experts.into_iter().collect(), offered_expert_count: plan.offered_expert_count }
    }

    /// Gives the planner the private loop's defaults.
    pub(super) fn enable_privacy(&mut self, layout: &ModelLayout) {
        let routers = layout.get_tensors().iter().filter(|tensor| matches!(tensor.role, TensorRole::Router { .. }));
        self.planner.router_bytes = routers.map(|tensor| 4 * tensor.shape.iter().product::<u64>()).sum();
        (self.planner.is_private, self.planner.encoding) = (true, None);
        self.planner.margin_seconds = PRIVATE_MARGIN_SECONDS;
    }

    pub(super) fn select_private_format(&self) -> Option<WeightsFormat> {
        let experts = Vec::from_iter((0..self.planner.expert_bytes.len() as u32).map(ExpertIndex));
        self.planner.is_private.then(|| self.planner.select_weights_format(&self.round, &experts))
    }

    pub(super) fn plan_background_download(&self, window: Duration) -> BackgroundPlan {
        self.planner.plan_background_download(&self.round, window.as_secs_f64())
    }

    pub(super) fn plan_release(&self, tokens: &TokenCounts, window: Duration) -> ReleasePlan {
        let (priorities, window_seconds) = (widen_counts(tokens), window.as_secs_f64());
        self.planner.plan_release(&self.round, &ReleaseDemand { priorities, window_seconds, ..Default::default() })
    }

    /// `lead_seconds` is when the workload ends the training. Like the PyTorch loop, a site with a fixed training time
    /// trains less if its sync was slow.
    pub(super) fn plan_upload_start(
        &self,
        submission: &WorkloadSubmission,
        mut lead_seconds: f64,
        window_seconds: f64,
    ) -> UploadStart {
        let (planner, experts) = (&self.planner, Vec::from_iter(submission.tokens.iterate_experts()));
        let upload_seconds =
            planner.estimate_upload_seconds(planner.count_delta_bytes(&experts), planner.encoding.unwrap_or_default());
        if submission.finish_before_close_seconds.is_none() {
            lead_seconds = lead_seconds.max(upload_seconds + planner.margin_seconds);
        }
        let scheduled_seconds = planner.compute_scheduled_seconds(&self.round, upload_seconds, window_seconds);
        let advance_seconds = (scheduled_seconds - lead_seconds).max(0.0);
        UploadStart { lead_seconds: lead_seconds + advance_seconds, advance_seconds }
    }
}

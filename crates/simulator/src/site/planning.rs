//! Fits a workload's submission into its round with the client's planner, on the link rates that the client measured.

use std::collections::BTreeSet;

use moefed_client::Site;
use moefed_client::budget::{ExpertTokens, Planner, RoundTerms, RoutingHistory, UploadDemand};
use moefed_protocol::{Encoding, ExpertIndex, TokenCounts};

use crate::history::PlanRecord;
use crate::workload::{ModelShape, WorkloadSubmission};

/// One core encodes about 1 GB of deltas a second.
const PREPARATION_SECONDS_PER_BYTE: f64 = 1e-9;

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
        let plan = self.planner.plan_upload(&self.round, &demand);
        PlanRecord { experts: plan.experts.into_iter().collect(), offered_expert_count: plan.offered_expert_count }
    }

    /// Returns how long before the deadline the private loop uploads. It gives the planner no measured time of
    /// preparation, which would depend on the patients, and leaves a short window some time for the passes.
    pub(super) fn plan_release(&self, tokens: &TokenCounts, window_seconds: f64) -> std::time::Duration {
        let planner = Planner { preparation_seconds_per_byte: None, margin_seconds: 2.0, ..self.planner.clone() };
        let demand = UploadDemand { priorities: widen_counts(tokens), window_seconds, ..UploadDemand::default() };
        let plan = planner.plan_upload(&self.round, &demand);
        std::time::Duration::from_secs_f64(plan.reserved_seconds.min((window_seconds + plan.link_seconds) / 2.0))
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

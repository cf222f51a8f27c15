//! What a private step sends, and when. journal/private-round.md has the measurements.
//!
//! The size of a noisy delta is known before the passes, and the step is encoded before its release time. So the plan
//! uses no measurement that would depend on the patients, such as the time to encode.

use moefed_protocol::Encoding;
use serde::{Deserialize, Serialize};

use super::{ExpertTokens, MIN_UPLOAD_TIME_FACTOR, Planner, RoundTerms, UploadDemand, UploadPlan};

/// The parameters of one step's experts, which the site's memory limits.
const MAX_STEP_PARAMETER_COUNT: u64 = 1 << 29;
/// The encoded size of Gaussian noise, as a fraction of its f32 size.
const LOSSLESS_NOISE_FRACTION: f64 = 0.85;
/// Allows for a link that is slower than when it was measured.
const LINK_TIME_FACTOR: f64 = 1.1;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseDemand {
    /// The candidates, each with its noisy tokens since its last upload.
    pub priorities: ExpertTokens,
    /// The time from the load of the round's version to the deadline.
    pub window_seconds: f64,
    /// The rounds after the window that would accept the step.
    pub spare_round_count: i64,
    /// The size of the spooled step, or 0 before it. A step with little noise exceeds the estimate, and starts earlier.
    pub encoded_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ReleasePlan {
    /// Its `reserved_seconds` precede the first deadline that the upload can meet.
    pub upload: UploadPlan,
    /// The time from the window's start to the first request.
    pub release_seconds: f64,
    /// Whether the upload can end in a round that accepts it.
    pub can_finish: bool,
    /// The upload exceeds the window, and is planned for the last round that accepts it.
    pub is_last_period: bool,
}

impl Planner {
    pub(super) fn get_max_step_expert_count(&self) -> usize {
        let max_parameter_count = self.expert_bytes.iter().max().map_or(1, |byte_count| (byte_count / 4).max(1));
        (MAX_STEP_PARAMETER_COUNT / max_parameter_count).max(1) as usize
    }

    pub fn plan_release(&self, round: &RoundTerms, demand: &ReleaseDemand) -> ReleasePlan {
        let planner = Self {
            is_private: true,
            max_experts: Some(self.max_experts.unwrap_or(usize::MAX).min(self.get_max_step_expert_count())),
            encoded_fractions: vec![
                (Encoding::Lossless, LOSSLESS_NOISE_FRACTION),
                (Encoding::Quantized, moefed_codec::NOISY_DELTA_FRACTION),
            ],
            preparation_seconds_per_byte: Some(0.0),
            selection_seconds: 0.0,
            ..self.clone()
        };
        let ReleaseDemand { mut window_seconds, spare_round_count, .. } = *demand;
        let upload_demand =
            UploadDemand { priorities: demand.priorities.clone(), window_seconds, ..Default::default() };
        let mut upload = planner.plan_upload(round, &upload_demand);
        if upload.encoding == Encoding::Quantized {
            let row_bytes = self.router_bytes as f64 * upload.experts.len() as f64 / self.expert_bytes.len() as f64;
            upload.link_seconds += planner.estimate_link_seconds(row_bytes, Encoding::Lossless);
        }
        upload.link_seconds = upload.link_seconds.max(demand.encoded_bytes as f64 / self.get_uplink_rate());
        let scheduled_seconds = planner.compute_scheduled_seconds(round, upload.link_seconds, window_seconds);
        let missing_seconds = MIN_UPLOAD_TIME_FACTOR * upload.link_seconds - window_seconds;
        let missing_round_count = (missing_seconds / round.duration_seconds).ceil().max(0.0) as i64;
        let can_finish = missing_round_count <= spare_round_count;
        if can_finish {
            window_seconds += missing_round_count as f64 * round.duration_seconds;
        }
        // In a window of a few seconds, the whole allowance would leave no time for the passes.
        upload.reserved_seconds = (LINK_TIME_FACTOR * upload.link_seconds + self.margin_seconds)
            .max(scheduled_seconds)
            .min((window_seconds + upload.link_seconds) / 2.0);
        ReleasePlan {
            release_seconds: window_seconds - upload.reserved_seconds,
            can_finish,
            is_last_period: missing_round_count > 0 && missing_round_count == spare_round_count,
            upload,
        }
    }
}

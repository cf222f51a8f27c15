//! When a site downloads the experts outside its working set. journal/private-round.md has the measurements.
//!
//! The times follow from the round's deadline, the model's sizes and the link's rates, and so from no patient.

use moefed_protocol::ExpertIndex;
use serde::{Deserialize, Serialize};

use super::{MIN_DOWNLOAD_ROUND_SHARE, Planner, ReleaseDemand, RoundTerms, UploadDemand};

/// The share of a round between the last step's start and the upload.
const END_MARGIN_ROUND_SHARE: f64 = 0.05;
/// A link that needs more than the planned interval starts earlier, with this allowance.
const LINK_TIME_FACTOR: f64 = 1.25;

/// Times are seconds from the call of [`Planner::plan_background_download`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackgroundPlan {
    /// The end of every site's blocking download.
    pub start_seconds: f64,
    /// Precedes the site's largest upload.
    pub end_seconds: f64,
    /// A download that is behind its plan continues until then.
    pub deadline_seconds: f64,
}

impl Planner {
    /// `remaining_seconds` is the time until the round's deadline.
    pub fn plan_background_download(&self, round: &RoundTerms, remaining_seconds: f64) -> BackgroundPlan {
        let window_seconds = remaining_seconds.min(round.duration_seconds);
        let priorities = (0..self.expert_bytes.len() as u32).map(|expert| (ExpertIndex(expert), 1)).collect();
        let largest_upload = if self.is_private {
            self.plan_release(round, &ReleaseDemand { priorities, window_seconds, ..ReleaseDemand::default() }).upload
        } else {
            self.plan_upload(round, &UploadDemand { priorities, window_seconds, ..UploadDemand::default() })
        };
        let margin_seconds = END_MARGIN_ROUND_SHARE * round.duration_seconds;
        let end_seconds = (window_seconds - largest_upload.reserved_seconds - margin_seconds).max(0.0);
        let start_seconds = window_seconds - (1.0 - MIN_DOWNLOAD_ROUND_SHARE) * round.duration_seconds;
        BackgroundPlan {
            start_seconds: start_seconds.clamp(0.0, end_seconds),
            end_seconds,
            deadline_seconds: window_seconds,
        }
    }
}

impl BackgroundPlan {
    /// Returns the start of each of `step_count` equal steps, which together take `link_seconds`. Each site draws its
    /// `phase` from 0 to 1, so that the sites' steps do not coincide.
    pub fn list_step_times(&self, step_count: usize, link_seconds: f64, phase: f64) -> Vec<f64> {
        let start_seconds = self.start_seconds.min(self.end_seconds - LINK_TIME_FACTOR * link_seconds).max(0.0);
        let interval_seconds = (self.end_seconds - start_seconds) / step_count as f64;
        let idle_seconds = (interval_seconds - link_seconds / step_count as f64).max(0.0);
        (0..step_count).map(|index| start_seconds + index as f64 * interval_seconds + phase * idle_seconds).collect()
    }
}

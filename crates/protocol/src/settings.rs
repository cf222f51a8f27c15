//! Cluster-wide settings, which the ledger holds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ApiError;
use crate::limits::MAX_ABS_DELTA;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GateWeighting {
    /// Router row `e` is merged like expert `e`.
    #[default]
    PerRow,
    /// The router is merged by total tokens, like the rest of the gate.
    Total,
}

/// The options of the merge rule. A round keeps the policy that it opened with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MergePolicy {
    pub gate_weighting: GateWeighting,
    /// Scales the counts of a submission whose total exceeds this value. It lets small sites teach classes that share
    /// an expert with large sites, but departs from weighting by use, so it is off by default. Set it to the small
    /// sites' total when their rare classes matter; see journal/rare-experts.md.
    pub site_token_cap: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, example = "15m")]
    pub round_duration: Duration,
    pub policy: MergePolicy,
    /// The number of versions by which a base may be out of date and still be deferred.
    pub max_staleness: u64,
    /// The number of published rounds whose chunks are kept for audits.
    pub retained_rounds: u64,
    /// The largest token count that a submission may claim for one expert.
    pub max_token_count: u32,
    /// A delta's magnitude must be below this value. A submission keeps the limit that applied when it began.
    pub max_abs_delta: f32,
    /// A node that stays down for this long is replaced by a spare.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, example = "5m")]
    pub replace_node_after: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            round_duration: Duration::from_secs(15 * 60),
            policy: MergePolicy::default(),
            max_staleness: 1,
            retained_rounds: 2,
            max_token_count: u32::MAX,
            max_abs_delta: MAX_ABS_DELTA,
            replace_node_after: Duration::from_secs(5 * 60),
        }
    }
}

impl Settings {
    pub fn validate(&self) -> Result<(), ApiError> {
        let durations = Duration::from_millis(100)..=Duration::from_secs(366 * 86_400);
        check_range("round_duration", self.round_duration, durations.clone())?;
        check_range("replace_node_after", self.replace_node_after, durations)?;
        check_range("max_staleness", self.max_staleness, 0..=16)?;
        check_range("retained_rounds", self.retained_rounds, 1..=1000)?;
        check_range("max_token_count", self.max_token_count, 1..=u32::MAX)?;
        check_range("max_abs_delta", self.max_abs_delta, f32::MIN_POSITIVE..=MAX_ABS_DELTA)?;
        check_range("site_token_cap", self.policy.site_token_cap.unwrap_or(1), 1..=u64::MAX)
    }
}

fn check_range<T: PartialOrd + std::fmt::Debug>(
    name: &str,
    value: T,
    range: std::ops::RangeInclusive<T>,
) -> Result<(), ApiError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!("{name} is {value:?}, expected {:?} to {:?}", range.start(), range.end())))
}

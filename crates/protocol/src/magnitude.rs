//! The size of a submission's deltas, and the figures behind its refusal as an outlier.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Measured by the replicas on the decoded deltas, without those of statistics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Magnitude {
    /// The largest absolute delta.
    pub largest_delta: f32,
    /// The root mean square of all deltas.
    pub rms: f32,
    /// The largest root mean square of one expert or of the gate.
    pub group_rms: f32,
}

/// Valid deltas are finite, so no field is NaN.
impl Eq for Magnitude {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutlierMeasure {
    TokenCount,
    Rms,
    GroupRms,
}

/// The submission's `value` exceeds `factor` times `reference`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outlier {
    pub measure: OutlierMeasure,
    pub value: f64,
    /// The largest value among the acknowledged submissions of the open round and the previous one.
    pub reference: f64,
    pub factor: f64,
}

/// No field is NaN.
impl Eq for Outlier {}

impl fmt::Display for Outlier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, setting) = match self.measure {
            OutlierMeasure::TokenCount => ("total token count", "outlier_count_factor"),
            OutlierMeasure::Rms => ("RMS of the deltas", "outlier_rms_factor"),
            OutlierMeasure::GroupRms => ("RMS of the deltas of one expert or of the gate", "outlier_rms_factor"),
        };
        let [value, reference] = [self.value, self.reference].map(|number| match self.measure {
            OutlierMeasure::TokenCount => number.to_string(),
            OutlierMeasure::Rms | OutlierMeasure::GroupRms => (number as f32).to_string(),
        });
        let factor = self.factor;
        write!(formatter, "the {name} is {value}, over {factor} times ({setting}) the largest recent one, {reference}")
    }
}

//! How well the model fits a site's records. The ledger reserves experts for the small sites at which it fails.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `PUT /v1/fit` with a [`FitReport`] | site | `null` |

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ModelLayout, Version};

/// A site's noise is far below this for any cohort. The limit keeps the ledger's arithmetic finite.
const MAX_MAGNITUDE: f32 = 1e6;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FitReport {
    /// The version that was measured.
    pub version: Version,
    /// The site's size, in patients or records.
    pub record_count: u32,
    /// The share of the predictions whose loss would fall if the model's output shrank. Noise can take it outside 0 to 1.
    pub error_share: f32,
    /// The standard deviation of `error_share`, from noise or sampling.
    pub error_deviation: f32,
    /// Each expert's share of the site's tokens.
    pub routing: Vec<f32>,
    /// The root mean square of the noise in `routing`.
    pub routing_deviation: f32,
}

impl FitReport {
    pub fn validate(&self, layout: &ModelLayout) -> Result<(), ApiError> {
        let (length, expert_count) = (self.routing.len(), layout.get_expert_count() as usize);
        let scalars = [self.error_share, self.error_deviation, self.routing_deviation];
        let mut values = self.routing.iter().chain(&scalars);
        Err(ApiError::invalid_input(if length != expert_count {
            format!("routing has {length} values, expected one for each of {expert_count} experts")
        } else if let Some(value) = values.find(|value| !(-MAX_MAGNITUDE..=MAX_MAGNITUDE).contains(*value)) {
            format!("the report has the value {value}, expected a magnitude of at most {MAX_MAGNITUDE}")
        } else if self.record_count == 0 || self.error_deviation < 1.0 / MAX_MAGNITUDE || self.routing_deviation < 0.0 {
            "record_count and error_deviation must be positive, and routing_deviation must not be negative".into()
        } else {
            return Ok(());
        }))
    }
}

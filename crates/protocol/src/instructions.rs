//! What the operator tells the sites of a round: the training configuration, and the reserved experts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{ApiError, ExpertIndex};

const MAX_CONFIG_BYTES: usize = 4096;
const MAX_CONFIG_DEPTH: usize = 8;
/// The limit on the experts plus the site names of all reservations. Each round's record repeats them.
const MAX_RESERVATION_ENTRY_COUNT: usize = 4096;

/// A JSON object, which is the script's own except for the keys of [`crate::private_settings`].
pub type TrainingConfig = BTreeMap<String, Value>;

/// Only `sites` may submit `experts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reservation {
    pub experts: BTreeSet<ExpertIndex>,
    pub sites: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReservationMode {
    /// Like `manual`, and the ledger reserves experts for small sites at which the model fails.
    Automatic,
    /// Only an operator reserves experts. Other sites and their exports do not route to them.
    Manual,
    /// Only an operator reserves experts, and every site routes to them. A study from before feature level 5 has this.
    Unmasked,
}

/// How a site changes its routers' logits, so that it computes what its export computes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExpertMask {
    /// The routers must not choose these experts.
    pub masked_experts: BTreeSet<ExpertIndex>,
    /// Those of `masked_experts` whose logit is the mean of the unmasked ones, because their router has no bias.
    pub averaged_experts: BTreeSet<ExpertIndex>,
    /// The unmasked experts whose logit is its absolute value, because their router has no bias and few others remain.
    pub mirrored_experts: BTreeSet<ExpertIndex>,
}

/// What a site does about the reservations. From feature level 5 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RoutingInstructions {
    /// That of the open round.
    pub training_mask: ExpertMask,
    /// That with which the latest version was trained.
    pub evaluation_mask: ExpertMask,
    /// The ledger has made the site's own reservation, so a site that cannot follow it continues without an error.
    pub is_automatic: bool,
    pub needs_fit_report: bool,
}

/// Returns the experts that are reserved for `site`, and those that are reserved for others.
pub fn partition_reserved_experts(reservations: &[Reservation], site: &str) -> [BTreeSet<ExpertIndex>; 2] {
    [true, false].map(|is_member| {
        let selected = reservations.iter().filter(|reservation| reservation.sites.contains(site) == is_member);
        selected.flat_map(|reservation| reservation.experts.iter().copied()).collect()
    })
}

pub fn validate_reservations<'a>(reservations: impl Iterator<Item = &'a Reservation> + Clone) -> Result<(), ApiError> {
    let entry_count: usize = reservations.clone().map(|it| it.experts.len() + it.sites.len()).sum();
    let (mut experts, mut seen_experts) = (reservations.clone().flat_map(|it| &it.experts), BTreeSet::new());
    Err(ApiError::invalid_input(if entry_count > MAX_RESERVATION_ENTRY_COUNT {
        format!("the reservations list {entry_count} experts and sites, expected at most {MAX_RESERVATION_ENTRY_COUNT}")
    } else if reservations.clone().any(|it| it.experts.is_empty() || it.sites.is_empty()) {
        "a reservation has no experts or no sites".to_owned()
    } else if let Some(expert) = experts.find(|expert| !seen_experts.insert(*expert)) {
        format!("expert {expert} is in two reservations")
    } else {
        return Ok(());
    }))
}

pub(crate) fn validate_training_config(config: &TrainingConfig) -> Result<(), ApiError> {
    let value = Value::from_iter(config.clone());
    let byte_count = value.to_string().len();
    Err(ApiError::invalid_input(if byte_count > MAX_CONFIG_BYTES {
        format!("training_config has {byte_count} bytes of JSON, expected at most {MAX_CONFIG_BYTES}")
    } else if !is_decodable(&value, MAX_CONFIG_DEPTH) {
        format!("training_config has over {MAX_CONFIG_DEPTH} levels, or a key that begins with \"$serde\"")
    } else {
        return Ok(());
    }))
}

/// serde_json limits the depth, and decodes an object with one of its private keys as another value.
fn is_decodable(value: &Value, depth: usize) -> bool {
    let is_valid_child = |child| depth > 0 && is_decodable(child, depth - 1);
    match value {
        Value::Array(items) => items.iter().all(is_valid_child),
        Value::Object(fields) => fields.iter().all(|(key, child)| !key.starts_with("$serde") && is_valid_child(child)),
        _ => true,
    }
}

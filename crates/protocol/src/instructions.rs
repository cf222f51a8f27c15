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

/// A JSON object, which the cluster does not interpret.
pub type TrainingConfig = BTreeMap<String, Value>;

/// Only `sites` may submit `experts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reservation {
    pub experts: BTreeSet<ExpertIndex>,
    pub sites: BTreeSet<String>,
}

/// Returns the experts that are reserved for `site`, and those that are reserved for others.
pub fn partition_reserved_experts(reservations: &[Reservation], site: &str) -> [BTreeSet<ExpertIndex>; 2] {
    [true, false].map(|is_member| {
        let selected = reservations.iter().filter(|reservation| reservation.sites.contains(site) == is_member);
        selected.flat_map(|reservation| reservation.experts.iter().copied()).collect()
    })
}

pub(crate) fn validate_reservations(reservations: &[Reservation]) -> Result<(), ApiError> {
    let entry_count: usize = reservations.iter().map(|it| it.experts.len() + it.sites.len()).sum();
    let (mut experts, mut seen_experts) = (reservations.iter().flat_map(|it| &it.experts), BTreeSet::new());
    Err(ApiError::invalid_input(if entry_count > MAX_RESERVATION_ENTRY_COUNT {
        format!("the reservations list {entry_count} experts and sites, expected at most {MAX_RESERVATION_ENTRY_COUNT}")
    } else if reservations.iter().any(|it| it.experts.is_empty() || it.sites.is_empty()) {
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

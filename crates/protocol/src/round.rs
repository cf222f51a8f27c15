//! The permanent record of a round.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::instructions::{Reservation, TrainingConfig};
use crate::{Encoding, FeatureLevel, Hash, Magnitude, MergePolicy, SubmissionId, TokenCounts, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contribution {
    pub submission_id: SubmissionId,
    pub site: String,
    pub base_version: Version,
    pub tokens: TokenCounts,
    pub encoded_bytes: u64,
    pub committed_at_ms: u64,
    /// Absent if the submission was committed at feature level 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub magnitude: Option<Magnitude>,
    /// As in the receipt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
}

/// Times are Unix milliseconds on the clock of the node that proposed the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RoundRecord {
    pub round: Version,
    pub policy: MergePolicy,
    pub contributions: Vec<Contribution>,
    /// Set if the round republished the weights of this version.
    pub reverted_to: Option<Version>,
    pub opened_at_ms: u64,
    /// When the close was due: the deadline, or the time of the operator's command.
    pub due_at_ms: Option<u64>,
    pub closed_at_ms: Option<u64>,
    pub published_at_ms: Option<u64>,
    /// How far a late publication of the previous round moved this round's deadline.
    pub deadline_extension_ms: u64,
    /// The hash of the concatenated stripe hashes of the published version.
    pub version_hash: Option<Hash>,
    /// The cluster's feature level at the close, which selects the merge rule; 1 if absent.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    #[schema(value_type = u32)]
    pub feature_level: FeatureLevel,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    #[schema(value_type = Object)]
    pub training_config: TrainingConfig,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub reservations: Vec<Reservation>,
}

pub fn compute_version_hash(stripe_hashes: &[Hash]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for hash in stripe_hashes {
        hasher.update(&hash.0);
    }
    hasher.finalize().into()
}

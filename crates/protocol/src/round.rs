//! The permanent record of a round.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::admin::AccountState;
use crate::instructions::{Reservation, TrainingConfig};
use crate::packed_tokens::PackedTokens;
use crate::{
    Encoding, FeatureLevel, Hash, Magnitude, MergePolicy, RefusalReason, SubmissionId, TensorSet, TokenCounts, Version,
};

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
    /// As in the manifest.
    #[serde(default, skip_serializing_if = "TensorSet::is_empty")]
    pub unused_tensors: TensorSet,
    /// As in the manifest. It differs from the round's if the training began before a new package took effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    pub submission_id: SubmissionId,
    pub base_version: Version,
    pub reason: RefusalReason,
    pub refused_at_ms: u64,
}

/// Times are Unix milliseconds on the clock of the node that proposed the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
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
    /// The feature level of the merge rule at the close, which is at most 3; 1 if absent.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    #[schema(value_type = u32)]
    pub feature_level: FeatureLevel,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    #[schema(value_type = Object)]
    pub training_config: TrainingConfig,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub reservations: Vec<Reservation>,
    /// Whether each site masked the experts that `reservations` gives to others. From feature level 5 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub has_masks: bool,
    /// The package that the study asked its sites to run. From feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
    /// By site, its last 8 refusals while the round was open. Empty at feature level 1.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub refusals: BTreeMap<String, Vec<Refusal>>,
    /// Each site without a contribution, with its state at the close or, while the round is open, now. Empty at feature
    /// level 1 and for a revert.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub uncounted_sites: BTreeMap<String, AccountState>,
    /// Set by [`Self::pack_tokens`] only. Decoding moves the counts back into `contributions`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub packed_tokens: Option<PackedTokens>,
}

/// The format version of a stored record with `packed_tokens`, from feature level 5 on.
pub const PACKED_ROUND_FORMAT: u32 = 2;

impl RoundRecord {
    /// Moves the contributions' counts into a form that is about a third as long.
    pub fn pack_tokens(&mut self) {
        let tokens = self.contributions.iter_mut().map(|contribution| std::mem::take(&mut contribution.tokens));
        self.packed_tokens = Some(tokens.collect());
    }
}

impl Serialize for RoundRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for RoundRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut record = Self::deserialize(deserializer)?;
        if let Some(packed) = record.packed_tokens.take() {
            let tokens = packed.unpack_counts(record.contributions.len());
            let tokens = tokens.ok_or_else(|| serde::de::Error::custom("packed_tokens is malformed"))?;
            record.contributions.iter_mut().zip(tokens).for_each(|(contribution, tokens)| contribution.tokens = tokens);
        }
        Ok(record)
    }
}

pub fn compute_version_hash(stripe_hashes: &[Hash]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    // BLAKE3 hashes a long input several times faster than the same bytes in pieces of 32.
    for hashes in stripe_hashes.chunks(2048) {
        hasher.update(Vec::from_iter(hashes.iter().map(|hash| hash.0)).as_flattened());
    }
    hasher.finalize().into()
}

//! A submission's manifest, and the receipt that decides it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::get_max_chunk_bytes;
use crate::privacy::{DeclaredNoise, PrivacyDeclaration};
use crate::{
    ApiError, ExpertIndex, FeatureLevel, Hash, ModelLayout, Outlier, StripeIndex, SubmissionId, TensorSet, Version,
};

/// How a site encodes its deltas. The merge is exact over the decoded values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Encoding {
    #[default]
    Lossless,
    Raw,
    Bf16,
    Int8,
    /// From feature level 2 on.
    Quantized,
}

impl std::str::FromStr for Encoding {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// The tokens that a submission routed to each of its experts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct TokenCounts(pub BTreeMap<ExpertIndex, u32>);

impl TokenCounts {
    pub fn iterate_experts(&self) -> impl ExactSizeIterator<Item = ExpertIndex> {
        self.0.keys().copied()
    }

    pub fn get_total(&self) -> u64 {
        self.0.values().copied().map(u64::from).sum()
    }

    pub fn validate(&self, layout: &ModelLayout, max_token_count: u32) -> Result<(), ApiError> {
        if self.0.is_empty() {
            return Err(ApiError::invalid_input("the token counts name no expert"));
        }
        for (expert, count) in &self.0 {
            layout.check_expert(*expert)?;
            if !(1..=max_token_count).contains(count) {
                return Err(ApiError::invalid_input(format!(
                    "the token count of expert {expert} is {count}, expected 1 to {max_token_count}"
                )));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChunkInfo {
    pub stripe: StripeIndex,
    /// The hash of the encoded bytes.
    pub hash: Hash,
    pub length: u32,
}

impl ChunkInfo {
    /// `chunks` must be in stripe order.
    pub fn find_in(chunks: &[Self], stripe: StripeIndex) -> Option<&Self> {
        chunks.binary_search_by_key(&stripe, |chunk| chunk.stripe).ok().map(|index| &chunks[index])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    pub cluster_id: String,
    pub site: String,
    pub base_version: Version,
    pub tokens: TokenCounts,
    /// One chunk for each stripe of the gate and of the experts in `tokens`, in stripe order.
    pub chunks: Vec<ChunkInfo>,
    pub nonce: u64,
    /// For the receipt and the round's record. It is not part of the id, and each chunk names its own method.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    /// The shared tensors that the site did not train or withholds. The submission has no weight in them. From feature
    /// level 3 on.
    #[serde(default, skip_serializing_if = "TensorSet::is_empty")]
    pub unused_tensors: TensorSet,
    /// From feature level 3 on. It is not part of the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub privacy: Option<PrivacyDeclaration>,
    /// The `training_config_hash` of the round whose `training_config` the site trained with. From feature level 5 on. It
    /// is not part of the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub training_config_hash: Option<Hash>,
    /// The package that produced the deltas. From feature level 5 on. It is not part of the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
}

impl Manifest {
    /// Omits the declarations that a ledger at `level` cannot store. None of them is part of the id.
    pub fn restrict_to(self, level: FeatureLevel) -> Self {
        Self {
            encoding: self.encoding.filter(|_| level >= FeatureLevel::V2),
            privacy: self.privacy.filter(|_| level >= FeatureLevel::V3),
            training_config_hash: self.training_config_hash.filter(|_| level >= FeatureLevel::V5),
            package_hash: self.package_hash.filter(|_| level >= FeatureLevel::V5),
            ..self
        }
    }

    /// Returns `None` unless the deltas are those of a private step.
    pub fn get_noise(&self) -> Option<&DeclaredNoise> {
        self.privacy.as_ref()?.noise.as_ref()
    }

    /// Hashes the fields up to `nonce` in order, with little-endian integers and a u64 length before each sequence, and
    /// then the bounds in `unused_tensors`.
    /// Other clients implement this from the README.md of this crate.
    pub fn compute_id(&self) -> SubmissionId {
        let mut hasher = blake3::Hasher::new_derive_key("moefed manifest 1");
        for text in [&self.cluster_id, &self.site] {
            hasher.update(&(text.len() as u64).to_le_bytes()).update(text.as_bytes());
        }
        hasher.update(&self.base_version.0.to_le_bytes()).update(&(self.tokens.0.len() as u64).to_le_bytes());
        for (expert, count) in &self.tokens.0 {
            hasher.update(&expert.0.to_le_bytes()).update(&count.to_le_bytes());
        }
        hasher.update(&(self.chunks.len() as u64).to_le_bytes());
        for chunk in &self.chunks {
            hasher.update(&chunk.stripe.0.to_le_bytes()).update(&chunk.hash.0).update(&chunk.length.to_le_bytes());
        }
        hasher.update(&self.nonce.to_le_bytes());
        for bound in self.unused_tensors.0.as_flattened() {
            hasher.update(&bound.to_le_bytes());
        }
        SubmissionId(hasher.finalize().into())
    }

    pub fn find_chunk(&self, stripe: StripeIndex) -> Option<&ChunkInfo> {
        ChunkInfo::find_in(&self.chunks, stripe)
    }

    pub fn get_encoded_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.length)).sum()
    }

    /// Checks the counts, and that the chunks are exactly those that the counts require.
    pub fn validate(&self, layout: &ModelLayout, max_token_count: u32) -> Result<(), ApiError> {
        validate_declarations(&self.tokens, self.get_noise(), &self.unused_tensors, layout, max_token_count)?;
        validate_chunks(&self.chunks, &self.tokens, layout)
    }
}

pub(crate) fn validate_declarations(
    tokens: &TokenCounts,
    noise: Option<&DeclaredNoise>,
    unused_tensors: &TensorSet,
    layout: &ModelLayout,
    max_token_count: u32,
) -> Result<(), ApiError> {
    tokens.validate(layout, max_token_count)?;
    noise.into_iter().try_for_each(DeclaredNoise::validate)?;
    unused_tensors.validate(layout)
}

/// `tokens` must be valid.
pub(crate) fn validate_chunks(
    chunks: &[ChunkInfo],
    tokens: &TokenCounts,
    layout: &ModelLayout,
) -> Result<(), ApiError> {
    let expected_stripes = layout.list_submission_stripes(tokens.iterate_experts());
    if chunks.len() != expected_stripes.len() {
        return Err(ApiError::invalid_input(format!(
            "the manifest lists {} chunks, but the gate and its experts have {} stripes",
            chunks.len(),
            expected_stripes.len()
        )));
    }
    for (chunk, expected_stripe) in chunks.iter().zip(expected_stripes) {
        let stripe = layout.get_stripe(expected_stripe);
        if chunk.stripe != expected_stripe {
            return Err(ApiError::invalid_input(format!(
                "the manifest lists stripe {} where stripe {expected_stripe} of {} is expected",
                chunk.stripe, stripe.group
            )));
        }
        let max_length = get_max_chunk_bytes(stripe.parameter_count);
        if !(1..=max_length).contains(&(chunk.length as usize)) {
            return Err(ApiError::invalid_input(format!(
                "the chunk for stripe {expected_stripe} of {} has {} bytes, expected 1 to {max_length}",
                stripe.group, chunk.length
            )));
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Accepted,
    /// The base was out of date, and the submission counts in a later round at full weight.
    Deferred,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The site already has an acknowledged submission for this base.
    Duplicate,
    UnknownBase,
    StaleBase,
    /// The site began two later submissions for this base.
    Superseded,
    /// The base became too stale before the commit.
    Expired,
    /// The total count or the RMS of the deltas is far above that of the other sites.
    Outlier,
    /// The submission has an expert that is reserved for other sites.
    ReservedExpert,
    /// The operator finished the study before the commit.
    StudyFinished,
    /// The manifest declares another package than the study's, or none.
    WrongPackage,
}

impl Receipt {
    /// Omits a reason that a client at `level` cannot parse.
    pub fn restrict_to(self, level: FeatureLevel) -> Self {
        Self { reason: self.reason.filter(|reason| reason.get_required_level() <= level), ..self }
    }
}

impl RefusalReason {
    /// Returns the lowest level whose clients can parse this reason.
    pub fn get_required_level(self) -> FeatureLevel {
        match self {
            Self::Duplicate | Self::UnknownBase | Self::StaleBase | Self::Superseded | Self::Expired => {
                FeatureLevel::V1
            }
            Self::Outlier | Self::ReservedExpert => FeatureLevel::V2,
            Self::StudyFinished => FeatureLevel::V3,
            Self::WrongPackage => FeatureLevel::V5,
        }
    }
}

/// The final decision on a submission.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub status: Verdict,
    pub submission_id: SubmissionId,
    pub site: String,
    pub base_version: Version,
    /// The round that counts the submission; absent if it was refused.
    pub round: Option<Version>,
    pub reason: Option<RefusalReason>,
    /// For a duplicate, the receipt of the submission that counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(no_recursion)]
    pub original: Option<Box<Receipt>>,
    /// For an outlier, the figures that were compared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outlier: Option<Box<Outlier>>,
    /// That of the manifest, if the submission is acknowledged and began at feature level 2 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoding: Option<Encoding>,
    /// For an acknowledged private step, the most that any of the site's patients can have spent with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_epsilon: Option<f64>,
    /// The timeline that issued this receipt. From feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<crate::TimelineId>,
    /// That of the manifest, if the submission is acknowledged or has the wrong package.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
}

/// The ledger refuses a `max_epsilon` that is NaN.
impl Eq for Receipt {}

impl Receipt {
    /// Returns the round that counts this submission or, for a duplicate, the original.
    pub fn get_counted_round(&self) -> Option<Version> {
        self.original.as_deref().unwrap_or(self).round
    }
}

/// Yields the first receipt of each submission. The ledger records a refusal again if its first record is archived.
pub fn iterate_distinct_receipts(receipts: impl Iterator<Item = Receipt>) -> impl Iterator<Item = Receipt> {
    let mut seen_ids = std::collections::BTreeSet::new();
    receipts.filter(move |receipt| seen_ids.insert(receipt.submission_id))
}

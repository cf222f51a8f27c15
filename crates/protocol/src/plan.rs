//! The immutable values by which the ledger tells the replicas what to aggregate. They are neither stored nor sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    ApiError, FeatureLevel, Hash, ManifestSummary, MergePolicy, ModelLayout, Placement, StripeIndex, SubmissionId,
    Version,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundPhase {
    /// The plan is a forecast, which includes the pending submissions.
    Open,
    /// The policy and the submissions are final, and determine the version.
    Closing,
    Published,
}

pub struct RoundPlan {
    pub round: Version,
    pub phase: RoundPhase,
    pub policy: MergePolicy,
    pub feature_level: FeatureLevel,
    pub layout: Arc<ModelLayout>,
    pub placement: Placement,
    /// The stripe hashes of the retained versions, which include the previous one and every submission's base.
    pub versions: BTreeMap<Version, Arc<[Hash]>>,
    pub submissions: BTreeMap<SubmissionId, Arc<ManifestSummary>>,
}

impl RoundPlan {
    pub fn get_previous_version(&self) -> Version {
        self.round.get_previous().expect("round numbers start at 1")
    }

    pub fn find_weights_hash(&self, stripe: StripeIndex, version: Version) -> Result<Hash, ApiError> {
        let hash = self.versions.get(&version).map(|hashes| hashes[stripe.to_usize()]);
        hash.ok_or_else(|| ApiError::unavailable(format!("version {version} has been released")))
    }
}

/// The part of a [`RoundPlan`] that one submission's chunks need on arrival. Building it takes constant time.
pub struct SubmissionPlan {
    pub id: SubmissionId,
    pub manifest: Arc<ManifestSummary>,
    /// The round that the submission is in or, while it is pending, the open round.
    pub round: Version,
    pub max_abs_delta: f32,
    pub feature_level: FeatureLevel,
    pub layout: Arc<ModelLayout>,
    pub base_hashes: Arc<[Hash]>,
}

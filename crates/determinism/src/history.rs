//! What the clients sent and received. It outlives their crashes.

use std::collections::BTreeMap;

use moefed_protocol::api::Roundings;
use moefed_protocol::{Encoding, Hash, Receipt, Settings, StripeIndex, SubmissionId, TokenCounts, Version};

use crate::model::Parameters;

/// The result of one training run. Its random token counts tell it apart from the site's other inputs.
#[derive(Clone)]
pub struct Input {
    pub site: String,
    pub base_version: Version,
    pub tokens: TokenCounts,
    pub encoding: Encoding,
    pub deltas: Parameters,
}

/// The stripes that a site read after a sync.
pub struct SyncRecord {
    pub site: String,
    pub version: Version,
    pub hashes: BTreeMap<StripeIndex, Hash>,
    pub roundings: Roundings,
}

#[derive(Default)]
pub struct History {
    pub inputs: Vec<Input>,
    /// The first receipt that any client saw for each id.
    pub receipts: BTreeMap<SubmissionId, Receipt>,
    pub syncs: Vec<SyncRecord>,
    /// The versions that the operator's reverts published, with their targets.
    pub reverts: BTreeMap<Version, Version>,
    /// The settings that the operator has sent without `expected_settings`.
    pub unconditional_settings: Vec<Settings>,
    /// The highest version that any client has received.
    pub highest_version: Version,
}

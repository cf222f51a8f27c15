//! Bodies of the endpoints that sites use. Every request carries `Authorization: Bearer TOKEN`.
//!
//! | Request | Response |
//! |---|---|
//! | `GET /v1/cluster` | [`ClusterInfo`] |
//! | `GET /v1/liveness` | [`Liveness`] |
//! | `GET /v1/model` | [`crate::ModelLayout`] |
//! | `GET /v1/round?min_version=V&wait_ms=T` | [`RoundInfo`], as soon as version `V` is published or after `T` |
//! | `GET /v1/versions/{latest or V}?experts=3,17&min_version=V&wait_ms=T` | [`VersionManifest`] |
//! | `GET /v1/weights/{stripe}/{hash}?format=quantized&precision=P&held=HASH&held_precision=P` | the encoded stripe |
//! | `POST /v1/submissions` with a [`crate::Manifest`] | [`SubmissionState`] |
//! | `PUT /v1/submissions/{id}/chunks/{stripe}` with the chunk | 204, once it is durable on a majority |
//! | `PUT /v1/early-chunks/{nonce}/{stripe}` with a chunk, before the begin | 202, which confirms nothing |
//! | `POST /v1/submissions/{id}/commit?base_version=V` | [`SubmissionState`] |
//! | `GET /v1/submissions/{id}?base_version=V` | [`SubmissionState`] |
//! | `POST /v1/link-test?response_bytes=N` with any bytes | `N` random bytes, at most 1 MiB |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::instructions::{RoutingInstructions, TrainingConfig};
use crate::schedule::UploadSchedule;
use crate::timeline::{Ancestry, UnconfirmedRestore};
use crate::{ExpertIndex, FeatureLevel, Group, Hash, NodeId, Receipt, Settings, StripeIndex, Version};

/// Request header: the node applies the ledger up to this index before it handles the request.
/// Response header: the index that the node had applied. A client sends the highest that it has seen.
pub const LOG_INDEX_HEADER: &str = "moefed-log-index";
/// Request header: the highest [`crate::FeatureLevel`] whose settings and enum values the client can parse; 1 if absent.
pub const FEATURE_LEVEL_HEADER: &str = "moefed-feature-level";
/// Request header: the version that the latest restore known to the client published. A node that still holds the cluster
/// from before that restore refuses the request.
pub const RESTORED_VERSION_HEADER: &str = "moefed-restored-version";
/// Response header: the comma-separated ids of the nodes that a client should avoid. It is absent if there are none.
pub const SLOW_NODES_HEADER: &str = "moefed-slow-nodes";
/// Response header: the nodes that are down, in the same form.
pub const DOWN_NODES_HEADER: &str = "moefed-down-nodes";
/// Response header: the node's [`ClusterInfo::placement_epoch`].
pub const PLACEMENT_EPOCH_HEADER: &str = "moefed-placement-epoch";

/// Round trips that differ by less are equal for the choice of a replica.
pub const DISTANCE_TOLERANCE: std::time::Duration = std::time::Duration::from_millis(10);

/// A report that half of the nodes are down is not: its author may be the one that is cut off.
pub fn is_down_report_credible(down_count: usize, node_count: usize) -> bool {
    2 * down_count < node_count
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeEndpoint {
    pub id: NodeId,
    pub name: String,
    pub api_address: String,
    /// Empty if the node has none, and absent before release 0.4.0. A site prefers the zone with the least round trip.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterInfo {
    pub cluster_id: String,
    /// The version that holds the study's imported model, and identifies the study. It is 0 in the first study.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub first_version: Version,
    pub nodes: Vec<NodeEndpoint>,
    pub placement_epoch: u64,
    /// The replicas of each stripe, in order of preference. An outdated list costs time only.
    pub stripe_replicas: Vec<Vec<NodeId>>,
}

/// The answering node's view of which nodes are down. It needs no quorum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Liveness {
    pub down_nodes: BTreeSet<NodeId>,
    /// The time since this node last received part of a slowly arriving request body from the caller's account. A client
    /// behind a buffering proxy cannot observe that progress itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload_idle_ms: Option<u64>,
    /// From this node to its farthest peer.
    #[serde(default)]
    pub peer_round_trip_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RoundInfo {
    /// The latest published version, read linearizably.
    pub version: Version,
    pub open_round: Version,
    /// The version that holds the study's imported model, and identifies the study. It is 0 in the first study.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub first_version: Version,
    /// Set once the operator has finished the study. It equals `version`, and no later one follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub final_version: Option<Version>,
    /// The finished study has been backed up, so it refuses metrics and charges.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_read_only: bool,
    /// Time until the open round's deadline; absent while rounds are paused.
    pub remaining_ms: Option<u64>,
    /// That of the open round's current period, whereas `settings` has that of the next. From release 0.3.1 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
    pub server_time_ms: u64,
    /// Submissions acknowledged into the open round.
    #[serde(default)]
    pub acknowledged_count: usize,
    /// Submissions begun and not committed.
    #[serde(default)]
    pub pending_count: usize,
    pub settings: Settings,
    /// A client may use the encodings and fields up to this level. Absent if a node of release 0.1.0 answers.
    pub feature_level: Option<u32>,
    /// Changes whenever [`ClusterInfo`] does.
    pub placement_epoch: u64,
    pub down_nodes: BTreeSet<NodeId>,
    /// For each restore, the version that it published and the version of its backup. It discarded the rounds between.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub restores: BTreeMap<Version, Version>,
    /// The keys of `restores` below `first_version` that are known to have begun a study. From feature level 4 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub earlier_first_versions: BTreeSet<Version>,
    /// Absent if a node of release 0.3.1 answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ancestry: Option<Ancestry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_restore: Option<UnconfirmedRestore>,
    /// The latest version that a revert or a restore published, or 0. Training on any earlier version is stale.
    #[serde(default)]
    pub republished_version: Version,
    /// That of the open round, whereas `settings` has that of the next.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    #[schema(value_type = Object)]
    pub training_config: TrainingConfig,
    /// Identifies `training_config` in a manifest. Absent if a node of release 0.3.1 answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub training_config_hash: Option<Hash>,
    /// The open round's package, which a manifest must declare.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package_hash: Option<Hash>,
    /// The experts that the open round reserves for the caller.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub reserved_experts: BTreeSet<ExpertIndex>,
    /// The experts that the open round reserves for other sites.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub excluded_experts: BTreeSet<ExpertIndex>,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub routing: RoutingInstructions,
    /// Absent while the cluster has spare capacity.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<UploadSchedule>,
    /// A random number that changes when the cluster is created, restored or begins a study. From release 0.3.1 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation_id: Option<u64>,
    /// Identifies the model's layout. From release 0.3.1 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout_hash: Option<Hash>,
    /// Every replica has lost a chunk of some acknowledged submission, so sites should look up theirs.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub has_lost_chunks: bool,
}

impl RoundInfo {
    pub fn get_ancestry(&self) -> Ancestry {
        self.ancestry.clone().unwrap_or_else(|| Ancestry::new(self.first_version, &self.restores, &BTreeMap::new()))
    }

    pub fn get_duration(&self) -> Duration {
        self.duration_ms.map_or(self.settings.round_duration, Duration::from_millis)
    }

    pub fn get_feature_level(&self) -> FeatureLevel {
        FeatureLevel::negotiate_level(self.feature_level.unwrap_or_default())
    }
}

/// The hashes of a version's stripes. Without `experts` it lists every expert; with `experts=` none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VersionManifest {
    pub version: Version,
    /// The groups without hashes have those that the request's `since` names.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_difference: bool,
    pub gate: Vec<Hash>,
    pub frozen: Vec<Hash>,
    pub experts: BTreeMap<ExpertIndex, Vec<Hash>>,
    pub round: RoundInfo,
}

impl VersionManifest {
    pub fn get_hashes_mut(&mut self, group: Group) -> &mut Vec<Hash> {
        match group {
            Group::Gate => &mut self.gate,
            Group::Expert(expert) => self.experts.entry(expert).or_default(),
            Group::Frozen => &mut self.frozen,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WeightsFormat {
    #[default]
    F32,
    /// The master weights rounded to bf16, except for statistics. The response is the BLAKE3 hash of those f32 values,
    /// then their encoding against the rounded held stripe. Frozen stripes are not available in this format.
    Bf16,
    /// A copy with each matrix rounded to a step near the size of its last update, from feature level 2 on. The response
    /// is like that of `bf16`, with the copy's precision as 8 little-endian bytes after the hash.
    Quantized,
}

impl std::str::FromStr for WeightsFormat {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// With a stripe's weights, it determines their quantized copy. Each hexadecimal digit belongs to a tensor, and says how
/// many powers of two its step lies below its mean magnitude.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct Precision(pub u64);

/// The stripes of which a site holds a rounded copy, each with what determines that copy.
pub type Roundings = BTreeMap<StripeIndex, (WeightsFormat, Option<Precision>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum SubmissionState {
    /// Upload `missing_stripes`, then commit.
    Pending { missing_stripes: Vec<StripeIndex> },
    Decided {
        receipt: Receipt,
        /// Chunks of an acknowledged, unpublished submission that no replica holds any more: upload them again.
        #[serde(default)]
        lost_stripes: Vec<StripeIndex>,
    },
}

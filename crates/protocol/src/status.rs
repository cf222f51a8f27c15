//! The state of a running cluster, as operators see it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::privacy::SitePrivacy;
use crate::schedule::LoadStatus;
use crate::{Capacity, ExpertIndex, NodeId, Settings, StripeIndex, SubmissionId, Version};

/// A chunk that a closed round needs and that no reachable replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct LostChunk {
    pub submission_id: SubmissionId,
    pub stripe: StripeIndex,
}

/// The state of one node's replicas. Counters start at zero when the process starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ShardReport {
    /// The node has compared its store with a current ledger, and its last repair pass left nothing missing.
    pub is_reconciled: bool,
    pub missing_blob_count: u64,
    /// At most 100.
    pub lost_chunks: Vec<LostChunk>,
    /// The stripes that are complete on this node, of those that move to it or have substitutes, each with its epoch.
    pub completed_moves: Vec<(StripeIndex, u64)>,
    /// The replicas that currently store most chunks from this node long after the majority has.
    pub late_replicas: BTreeSet<NodeId>,
    /// Disk space for new submissions, after what pending ones, the ledger and publication need.
    pub unreserved_bytes: i64,
    pub available_bytes: u64,
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that holds chunks and weights which the node has not deleted.
    pub live_bytes: u64,
    /// The ledger's bound on `live_bytes` once the node has deleted what is released. Absent below feature level 5.
    pub accounted_bytes: Option<u64>,
    pub sum_bytes: u64,
    /// The chunk bytes that the node held for each open, closing or retained round at the last scan of its store.
    pub round_chunk_bytes: Vec<(Version, u64)>,
    /// The latest version at that scan. The bytes of a later round may lack its last commits.
    pub scanned_version: Version,
    pub received_chunk_bytes: u64,
    pub served_weights_bytes: u64,
    pub repaired_blob_count: u64,
    pub corrupt_blob_count: u64,
    pub hash_mismatch_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: NodeId,
    pub name: String,
    pub zone: Option<String>,
    pub is_reachable: bool,
    /// The node answered just now, has caught up, has nothing to repair and holds its role in the ledger group.
    pub ready: bool,
    pub is_voter: bool,
    pub is_draining: bool,
    pub stripe_count: usize,
    /// The stripes whose leader it is. A node of release 0.3.1 reports 0.
    #[serde(default)]
    pub led_stripe_count: usize,
    /// Absent if the node did not answer.
    pub capacity: Option<Capacity>,
    /// The highest feature level that the node supports.
    pub feature_level: Option<u32>,
    pub shard: Option<ShardReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StripeStatus {
    /// Absent if every replica is down.
    pub leader: Option<String>,
    pub replicas: Vec<String>,
    /// The nodes that count toward a majority in place of replicas that have been unavailable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub substitutes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExpertStatus {
    pub index: ExpertIndex,
    pub stripes: Vec<StripeStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub version: Version,
    pub open_round: Version,
    /// The round that is closed and not yet published.
    pub closing_round: Option<Version>,
    pub remaining_ms: Option<u64>,
    pub is_paused: bool,
    /// Set once the operator has finished the study. It equals `version`, and no later one follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub final_version: Option<Version>,
    pub acknowledged_count: usize,
    pub pending_count: usize,
    pub retained_versions: Vec<Version>,
    /// The best version by `best_metric` is among them.
    pub pinned_versions: Vec<Version>,
    /// The retained versions of which some weights are damaged on every replica.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_versions: BTreeSet<Version>,
    pub settings: Settings,
    /// It rises once every node supports a higher one. Absent if a node of release 0.1.0 answers.
    pub feature_level: Option<u32>,
    /// Absent without a quorum.
    pub ledger_leader: Option<String>,
    pub nodes: Vec<NodeStatus>,
    pub gate: Vec<StripeStatus>,
    pub experts: Vec<ExpertStatus>,
    /// Absent until a round with uploads has closed at its deadline since the last restart of all nodes.
    #[serde(default)]
    pub load: Option<LoadStatus>,
    /// One sentence for each condition that delays rounds or needs an operator.
    pub problems: Vec<String>,
    /// Unused experts, with the remedy.
    #[serde(default)]
    pub advice: Vec<String>,
    /// By site, what it last declared. A client before release 0.3.0 declares nothing.
    #[serde(default)]
    pub site_privacy: std::collections::BTreeMap<String, SitePrivacy>,
    /// The sites that sync, but have contributed nothing for two rounds. A problem names them too.
    #[serde(default)]
    pub idle_sites: BTreeSet<String>,
    /// The number of sites in each state that any has.
    #[serde(default)]
    pub site_states: std::collections::BTreeMap<crate::site_state::SiteState, usize>,
}

//! The ledger's part of a backup, and the request that creates a cluster from it.
//!
//! | Request | Role | Response |
//! |---|---|---|
//! | `GET /v1/backup` | operator | [`Backup`] |
//! | `GET /v1/archive/{key}` | operator | the encoded record |
//! | `POST /v1/archive` with a list of [`RecordQuery`] | operator | a page of encoded records |
//! | `POST /v1/cluster/restore` with a [`Restore`] | bootstrap token | [`RestoreOutcome`]; idempotent |
//! | `PUT /v1/archive/{key}` with the encoded record | operator | 204; only until the restored cluster opens |
//! | `PUT /v1/archive` with a page of keys and encoded records | operator | the same |

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::admin::{Account, ActionRecord};
use crate::evaluation::BestVersion;
use crate::layout::LayoutSpec;
use crate::magnitude::SiteSizes;
use crate::privacy::SitePrivacy;
use crate::study::StudyMembers;
use crate::{Ancestry, ApiError, ErrorCode, Hash, ModelLayout, NodeSpec, Outlier, Settings, TimelineId, Version};

/// Replaces, in a backup and in a cluster restored from it, the value of a record that no node had.
pub const LOST_RECORD: &[u8] = b"lost";

/// Returns the entry of a page of records for a lost record that had `hash`. For callers from feature level 4 on.
pub fn encode_lost_record(hash: Hash) -> Vec<u8> {
    [LOST_RECORD, &hash.0].concat()
}

pub fn parse_lost_record(value: &[u8]) -> Option<Hash> {
    value.strip_prefix(LOST_RECORD)?.try_into().ok().map(Hash)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordQuery {
    pub key: String,
    /// The value is not sent if it has this hash.
    pub known_hash: Option<Hash>,
}

/// The ledger as of its latest published version. Submissions of later rounds are not part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    pub cluster_id: String,
    pub created_at_ms: u64,
    #[schema(value_type = LayoutSpec)]
    pub layout: ModelLayout,
    pub settings: Settings,
    pub accounts: Vec<Account>,
    /// The version that holds the study's imported model, and identifies the study. It is 0 in the first study.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub first_version: Version,
    pub version: Version,
    pub pinned_versions: BTreeSet<Version>,
    /// The stripe hashes of `version`, of the pinned and the best versions, and of the target of an unpublished revert.
    pub stripe_hashes: BTreeMap<Version, Vec<Hash>>,
    /// For each earlier restore, the version that it published and the version of its backup. None lies between them.
    pub restores: BTreeMap<Version, Version>,
    /// The keys of `restores` below `first_version` that are known to have begun a study. From feature level 4 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub earlier_first_versions: BTreeSet<Version>,
    pub action_count: u64,
    /// The restored study is finished too, until the operator resumes it.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_finished: bool,
    /// The records of all receipts, rounds, actions and metrics.
    pub archive_keys: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub best_version: Option<BestVersion>,
    /// By each earlier value of `best_metric` whose search continues. From feature level 4 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub other_best_versions: BTreeMap<String, BestVersion>,
    /// By value of `best_metric`, the lowest version that its search considers. From feature level 4 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub search_first_versions: BTreeMap<String, Version>,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub site_privacy: BTreeMap<String, SitePrivacy>,
    /// What the outlier rule compares submissions with. Absent below feature level 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub site_sizes: Option<SiteSizes>,
    /// By round and site, the merged outliers that the status reports. From feature level 4 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub merged_outliers: BTreeMap<Version, BTreeMap<String, Outlier>>,
    /// The members and the former nodes. From feature level 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub known_nodes: Vec<NodeSpec>,
    /// By key, the records of the versions that still accept reports, as of `best_version`. A caller stores these
    /// instead of downloading them later, and a restore ignores them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub open_metrics: BTreeMap<String, Vec<u8>>,
    /// By initial version, the ids of the study's timelines that began at feature level 5 or later.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub timeline_ids: BTreeMap<Version, TimelineId>,
    /// The tokens that were revoked or replaced. A restore revokes each account that has one. From feature level 5 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_token_hashes: BTreeSet<Hash>,
    /// `archive_keys` has its blocks. From feature level 5 on.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub packages: crate::package::PackageCatalog,
    /// The name of the study, unless it is the default one. Only the default study's backup has accounts and nodes. This
    /// and the following are from feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub study: Option<String>,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub members: StudyMembers,
    /// In the default study's backup, the cluster's open named studies. Each has a backup of its own.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub named_studies: BTreeSet<String>,
}

impl Backup {
    pub fn get_ancestry(&self) -> Ancestry {
        Ancestry::new(self.first_version, &self.restores, &self.timeline_ids)
    }

    /// Removes the weights of `version`, and every reference to them.
    pub fn remove_version(&mut self, version: Version) {
        self.stripe_hashes.remove(&version);
        self.pinned_versions.remove(&version);
        self.best_version.take_if(|best| best.version == version);
        self.other_best_versions.retain(|_, best| best.version != version);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Restore {
    pub backup: Backup,
    pub nodes: Vec<NodeSpec>,
    /// The number under which the weights are published. It must exceed every version that a site has seen. If it is
    /// zero or absent, the node chooses it.
    #[serde(default)]
    pub version: Version,
    /// The token of the active operator who completes and confirms the restore.
    pub operator_token_hash: Hash,
    /// The highest version that the caller knows to have been published.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub known_version: Version,
    /// The version in the backup whose weights are published instead of the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reverted_to: Option<Version>,
    /// Actions to repeat, oldest first. Only the logs of releases before 0.4.0 have any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_actions: Vec<ActionRecord>,
    /// The earlier nodes that are not in `nodes`. The restore is refused while one of them answers with a ledger.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_nodes: Vec<NodeSpec>,
    /// The correct hash of each record that is imported as a lost one, by which an intact copy is accepted later.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub damaged_records: BTreeMap<String, Hash>,
    /// The node chooses it. From feature level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<TimelineId>,
}

impl Restore {
    /// Empties the stripe hashes of every version but the published one. Each is then imported as the record
    /// [`format_version_key`], a MessagePack array. From feature level 4 on.
    pub fn defer_stripe_hashes(&mut self) {
        let published_version = self.reverted_to.unwrap_or(self.backup.version);
        let other_versions = self.backup.stripe_hashes.iter_mut().filter(|(version, _)| **version != published_version);
        other_versions.for_each(|(_, hashes)| hashes.clear());
    }
}

pub fn format_version_key(version: Version) -> String {
    format!("version-{version}")
}

pub fn parse_version_key(key: &str) -> Option<Version> {
    key.strip_prefix("version-")?.parse().ok()
}

/// Returns the version that a restore or a study begins with, given the highest one known to have been published.
///
/// A round takes more than a millisecond, so versions that begin at the Unix time stay below it. `unix_ms` therefore also
/// exceeds the versions of restores and studies that the caller has no record of, provided that none began ahead of the
/// clock. Only a clock that is behind `known_version`, or not set, makes one do so.
pub fn choose_first_version(known_version: Version, unix_ms: u64) -> Version {
    /// The rounds that may have followed `known_version`: 285 years of 15 minutes.
    const MAX_UNKNOWN_ROUND_COUNT: u64 = 10_000_000;
    /// A clock before September 2001 has not been set.
    const MIN_UNIX_MS: u64 = 1_000_000_000_000;
    if unix_ms > known_version.0.max(MIN_UNIX_MS) {
        return Version(unix_ms);
    }
    Version(known_version.0.saturating_add(MAX_UNKNOWN_ROUND_COUNT).max(unix_ms))
}

/// Returns the refusal of a restore because the former `node` answers.
pub fn create_running_node_error(node: &NodeSpec) -> ApiError {
    let message = format!(
        "old node {} ({}) still answers, and two clusters would both accept submissions: stop every old node first",
        node.name, node.api_address
    );
    ApiError::new(ErrorCode::Conflict, message)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreOutcome {
    /// When an interrupted restore is repeated, the version of its first request.
    pub version: Version,
}

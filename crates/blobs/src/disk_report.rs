//! What a node tells the leader of its disk.

use std::collections::BTreeSet;

use moefed_protocol::Version;
use serde::{Deserialize, Serialize};

/// All sizes are disk space, which includes the headers and padding of records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskReport {
    /// The space that the store's chunks and weights take or could take. Release 0.3.1 reports none.
    pub storage_bytes: Option<u64>,
    /// The size of the file system.
    pub disk_bytes: u64,
    /// `reserved_disk_bytes`.
    pub reserved_bytes: u64,
    /// The placement for which the node has counted the next three sizes. Only a leader of release 0.3.1 reads them.
    pub placement_epoch: u64,
    /// The chunks of each open, closing or retained round.
    pub round_bytes: Vec<(Version, u64)>,
    /// The blobs that the node should hold and lacks.
    pub missing_bytes: u64,
    /// The chunks of pending submissions that have yet to arrive.
    pub upload_bytes: u64,
    /// Some missing blobs have no disk space.
    pub is_repair_blocked: bool,
    /// The space that the node lacks to store the closing round's weights.
    pub publication_deficit_bytes: u64,
    /// Why the store cannot write, unless the cause is a full disk.
    pub write_error: Option<String>,
    /// A write of the store hangs in the file system.
    pub has_stalled_write: bool,
    /// The blobs that the node has yet to read for the first time since its start.
    pub unverified_blob_count: u64,
    /// Those among them that belong to old versions and published rounds. The node is ready without them.
    pub unverified_history_count: u64,
    /// The missing blobs of old versions and published rounds that every other holder lacks too.
    pub lost_blob_count: u64,
    /// The retained versions whose weights are among those.
    pub lost_versions: BTreeSet<Version>,
    /// The blobs of old versions and published rounds that this node can neither read nor fetch. They may return.
    pub unreadable_blob_count: u64,
    /// The retained versions whose weights are among those.
    pub unreadable_versions: BTreeSet<Version>,
}

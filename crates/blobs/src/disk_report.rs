//! What a node tells the leader of its disk, so that the leader can place stripes, free space and report damage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::{StripeIndex, SubmissionId, Version};
use moefed_store::Store;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An upload is active for this long after each of its chunks that this node stores.
const ACTIVE_UPLOAD_TIMEOUT: Duration = Duration::from_millis(500);

/// The first and the last version of each range. After a revert, several ranges can contain the same weights.
pub(crate) type VersionRanges = Vec<(Version, Version)>;

/// All sizes are disk space, which includes the headers and padding of records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskReport {
    /// The placement for which the node has counted these sizes.
    pub placement_epoch: u64,
    /// The chunks of each open, closing or retained round.
    pub round_bytes: Vec<(Version, u64)>,
    /// The blobs that the node should hold and lacks.
    pub missing_bytes: u64,
    /// Some of those have no disk space.
    pub is_repair_blocked: bool,
    /// The missing weights, by the versions that contain them. Their release frees nothing.
    pub missing_weights_bytes: Vec<(VersionRanges, u64)>,
    /// Each round's stored and missing chunks, for the largest stripes that move to the node.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub incoming_chunk_bytes: Vec<(StripeIndex, Vec<(Version, u64)>)>,
    /// The chunks of pending submissions that have yet to arrive.
    pub upload_bytes: u64,
    /// The part of `upload_bytes` beyond the largest submission of each site.
    pub surplus_upload_bytes: u64,
    /// The part of `upload_bytes` whose submissions are being uploaded, counting the largest of each site.
    pub active_upload_bytes: u64,
    /// The chunks of pending submissions that have arrived.
    pub stored_upload_bytes: u64,
    /// The space that the node lacks to store the closing round's weights.
    pub publication_deficit_bytes: u64,
    /// Why the store cannot write, unless the cause is a full disk.
    pub write_error: Option<String>,
    /// A write of the store hangs in the file system.
    pub has_stalled_write: bool,
    /// The blobs that the node has yet to read for the first time since its start.
    pub unverified_blob_count: u64,
    /// The missing blobs of old versions and published rounds that every other holder lacks too.
    pub lost_blob_count: u64,
    /// The retained versions whose weights are among those.
    pub lost_versions: BTreeSet<Version>,
    /// The blobs of old versions and published rounds that this node can neither read nor fetch. They may return.
    pub unreadable_blob_count: u64,
    /// The retained versions whose weights are among those.
    pub unreadable_versions: BTreeSet<Version>,
}

struct UploadProgress {
    site: Arc<str>,
    total_bytes: u64,
    stored_bytes: u64,
    changed_at: Instant,
}

impl UploadProgress {
    fn get_remaining_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.stored_bytes)
    }
}

/// The progress of each pending submission on this node.
#[derive(Default)]
pub(crate) struct PendingUploads(BTreeMap<SubmissionId, UploadProgress>);

impl PendingUploads {
    pub fn update_progress(&mut self, pending_bytes: &BTreeMap<SubmissionId, (Arc<str>, u64)>, store: &Store) {
        let uploads = pending_bytes.iter().map(|(id, (site, total_bytes))| {
            let stored_bytes = store.get_submission_bytes(id);
            let unchanged = self.0.get(id).filter(|previous| previous.stored_bytes == stored_bytes);
            let changed_at = unchanged.map_or_else(Instant::now, |previous| previous.changed_at);
            (*id, UploadProgress { site: site.clone(), total_bytes: *total_bytes, stored_bytes, changed_at })
        });
        self.0 = uploads.collect();
    }

    /// Counts only the largest remainder of each site.
    fn count_remaining_bytes(&self, predicate: impl Fn(&&UploadProgress) -> bool) -> u64 {
        let mut bytes_by_site = BTreeMap::new();
        for upload in self.0.values().filter(predicate) {
            let site_bytes = bytes_by_site.entry(&upload.site).or_default();
            *site_bytes = upload.get_remaining_bytes().max(*site_bytes);
        }
        bytes_by_site.values().sum()
    }

    pub fn count_upload_bytes(&self) -> u64 {
        self.0.values().map(UploadProgress::get_remaining_bytes).sum()
    }

    pub fn count_stored_bytes(&self) -> u64 {
        self.0.values().map(|upload| upload.stored_bytes).sum()
    }

    pub fn count_surplus_upload_bytes(&self) -> u64 {
        self.count_upload_bytes() - self.count_remaining_bytes(|_| true)
    }

    pub fn count_active_upload_bytes(&self) -> u64 {
        self.count_remaining_bytes(|upload| {
            upload.stored_bytes > 0 && upload.changed_at.elapsed() < ACTIVE_UPLOAD_TIMEOUT
        })
    }
}

//! Refuses a begin whose chunks the replicas have no disk space for, and tells the leader how much it needed, and
//! which pending submissions reserve space without uploading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_ledger::{Ledger, SubmissionLookup};
use moefed_protocol::{ApiError, ErrorCode, Manifest, NodeId, SubmissionId, Version};
use moefed_store::get_record_bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster_view::ClusterView;

/// A begin is reflected in the nodes' reports of their disk space after at most this long.
const RESERVATION_DELAY: Duration = Duration::from_millis(600);
const RETRY_AFTER_MS: u64 = 500;
/// A refused begin or write counts for this long, within which every client repeats it.
pub(crate) const REFUSAL_LIFETIME: Duration = Duration::from_secs(5);
/// A pending submission without a chunk request for this long has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type BytesByNode = BTreeMap<NodeId, u64>;

#[derive(Clone)]
pub(crate) struct DiskRefusal {
    pub refused_at: Instant,
    pub site: String,
    id: SubmissionId,
    base_version: Version,
    pub required_bytes: BytesByNode,
}

struct PendingSubmission {
    first_seen_at: Instant,
    active_at: Instant,
    /// Each chunk request in progress holds a clone.
    request_token: Arc<()>,
    required_bytes: Option<BytesByNode>,
}

#[derive(Default)]
pub(crate) struct DiskAdmission {
    pending_submissions: Mutex<BTreeMap<SubmissionId, PendingSubmission>>,
    refusals_by_site: Mutex<BTreeMap<String, DiskRefusal>>,
}

impl PendingSubmission {
    fn new() -> Self {
        let now = Instant::now();
        Self { first_seen_at: now, active_at: now, request_token: Arc::default(), required_bytes: None }
    }
}

fn count_required_bytes(ledger: &Ledger, manifest: &Manifest) -> BytesByNode {
    let mut required_bytes = BytesByNode::new();
    for chunk in &manifest.chunks {
        for node in ledger.get_placement().get_stripe(chunk.stripe).iterate_holders() {
            *required_bytes.entry(node).or_default() += get_record_bytes(chunk.length as usize) as u64;
        }
    }
    required_bytes
}

pub(crate) fn has_pending_submission(ledger: &Ledger, site: &str) -> bool {
    ledger.iterate_histories(site).any(|(_, history)| !history.pending.is_empty())
}

fn subtract_bytes(free_bytes: &mut BTreeMap<NodeId, i64>, required_bytes: &BytesByNode) {
    for (node, byte_count) in required_bytes {
        free_bytes.entry(*node).and_modify(|free| *free = free.saturating_sub_unsigned(*byte_count));
    }
}

impl DiskAdmission {
    /// Returns the latest refusal of a submission that has not begun since. The refusal of a site with a pending
    /// submission does not hide the recent refusal of a site without one.
    pub fn get_last_refusal(&self, ledger: &Ledger) -> Option<DiskRefusal> {
        let mut refusals = self.refusals_by_site.lock();
        refusals
            .retain(|site, it| ledger.look_up_submission(site, it.id, it.base_version) == SubmissionLookup::Unknown);
        let has_priority =
            |it: &DiskRefusal| it.refused_at.elapsed() < REFUSAL_LIFETIME && !has_pending_submission(ledger, &it.site);
        refusals.values().max_by_key(|it| (has_priority(it), it.refused_at)).cloned()
    }

    /// Must be called at every tick, so that an old submission does not count as recent.
    pub fn track_pending_submissions(&self, ledger: &Ledger) {
        let mut submissions = self.pending_submissions.lock();
        submissions.retain(|id, _| ledger.get_submission(id).is_some_and(|record| record.round.is_none()));
        for (id, _) in ledger.iterate_submissions().filter(|(_, record)| record.round.is_none()) {
            let submission = submissions.entry(*id).or_insert_with(PendingSubmission::new);
            if Arc::strong_count(&submission.request_token) > 1 {
                submission.active_at = Instant::now();
            }
        }
    }

    /// The submission counts as active until the result is dropped.
    pub fn record_chunk_request(&self, id: SubmissionId) -> Arc<()> {
        let mut submissions = self.pending_submissions.lock();
        let submission = submissions.entry(id).or_insert_with(PendingSubmission::new);
        submission.active_at = Instant::now();
        submission.request_token.clone()
    }

    pub fn list_stalled_submissions(&self) -> BTreeSet<SubmissionId> {
        let submissions = self.pending_submissions.lock();
        let stalled_submissions = submissions.iter().filter(|(_, it)| it.active_at.elapsed() >= STALL_TIMEOUT);
        stalled_submissions.map(|(id, _)| *id).collect()
    }

    /// Fails unless a majority of each stripe's replicas has disk space for its part of `manifest`, which must be valid,
    /// and for the submissions that began too recently for `view` to reflect them.
    pub fn check_disk_space(
        &self,
        ledger: &Ledger,
        view: &ClusterView,
        id: SubmissionId,
        manifest: &Manifest,
    ) -> Result<(), ApiError> {
        self.track_pending_submissions(ledger);
        let (mut free_bytes, required_bytes) = (view.unreserved_bytes.clone(), count_required_bytes(ledger, manifest));
        if !has_pending_submission(ledger, &manifest.site) {
            for (node, byte_count) in &view.overcommit_bytes {
                free_bytes.entry(*node).and_modify(|free| *free = free.saturating_add_unsigned(*byte_count));
            }
        }
        subtract_bytes(&mut free_bytes, &required_bytes);
        for (id, PendingSubmission { first_seen_at, required_bytes: bytes, .. }) in
            &mut *self.pending_submissions.lock()
        {
            if let Some(record) = ledger.get_submission(id).filter(|_| first_seen_at.elapsed() < RESERVATION_DELAY) {
                subtract_bytes(
                    &mut free_bytes,
                    bytes.get_or_insert_with(|| count_required_bytes(ledger, &record.manifest)),
                );
            }
        }
        free_bytes.retain(|_, byte_count| *byte_count < 0);
        let mut placements = manifest.chunks.iter().map(|chunk| ledger.get_placement().get_stripe(chunk.stripe));
        if placements.all(|placement| placement.has_majority(|node| !free_bytes.contains_key(&node))) {
            return Ok(());
        }
        let (site, base_version) = (manifest.site.clone(), manifest.base_version);
        let refusal = DiskRefusal { refused_at: Instant::now(), site: site.clone(), id, base_version, required_bytes };
        self.refusals_by_site.lock().insert(site, refusal);
        let names: Vec<_> =
            free_bytes.keys().filter_map(|node| ledger.get_node(*node)).map(|spec| &*spec.name).collect();
        let message =
            format!("no disk space for {} bytes of chunks on {}", manifest.get_encoded_bytes(), names.join(", "));
        Err(ApiError::new(ErrorCode::DiskFull, message).with_retry_after_ms(RETRY_AFTER_MS))
    }
}

//! Finds the blobs that the catalog expects on this node and the store lacks.
//!
//! A scan visits a submission's chunks once while it is pending, and after its commit until none is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_protocol::{ErrorCode, ManifestSummary, NodeId, StripeIndex, StripePlacement, SubmissionId, Version};
use moefed_store::{StoreUsage, WritePriority, get_record_bytes};
use tokio::time::Instant;

use crate::blob_id::BlobId;
use crate::catalog::ExpectedBlobs;
use crate::peers::Peers;
use crate::replica::Replica;

/// A scan loads manifests for at most this long, and none while critical blobs wait, so that they do not delay repairs.
const MANIFEST_LOAD_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct MissingBlob {
    pub blob: BlobId,
    pub length: u64,
    /// The version that the chunk is part of, or the oldest retained version with these weights.
    pub version: Version,
    /// The latest version or an unpublished one needs the blob.
    pub is_urgent: bool,
    /// The blob is urgent and lacks redundancy, so the repair rate does not limit its copy.
    pub is_critical: bool,
    /// This node is only the incoming node of the stripe's move, or a former substitute.
    pub is_incoming: bool,
}

impl MissingBlob {
    pub fn get_write_priority(&self) -> WritePriority {
        match self.blob.submission {
            _ if self.is_incoming || !self.is_urgent => WritePriority::Repair,
            Some(_) => WritePriority::Upload,
            None => WritePriority::Publication,
        }
    }
}

fn is_counted(placement: &StripePlacement, node: NodeId) -> bool {
    placement.replicas.contains(&node) || placement.substitutes.contains(&node)
}

fn has_down_replica(peers: &Peers, placement: &StripePlacement) -> bool {
    placement.replicas.iter().any(|node| peers.is_down(*node))
}

/// The total size of some chunks.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChunkBytes {
    pub payload_bytes: u64,
    pub record_bytes: u64,
}

pub(crate) fn count_record_bytes(payload_lengths: impl Iterator<Item = u64>) -> u64 {
    payload_lengths.map(|length| get_record_bytes(length as usize) as u64).sum()
}

#[derive(Default)]
pub(crate) struct Inventory {
    pub missing_blobs: Vec<MissingBlob>,
    /// Submissions whose manifests are not loaded yet.
    pub unscanned_count: u64,
    /// The store's count before the scan.
    pub corrupt_blob_count: u64,
    pub lost_blob_count: u64,
    pub lost_versions: BTreeSet<Version>,
    pub unreadable_blob_count: u64,
    pub unreadable_versions: BTreeSet<Version>,
    /// The stripes that await this node's report and whose blobs are all here or lost, each with its epoch.
    pub completed_moves: Vec<(StripeIndex, u64)>,
    pub chunk_bytes: BTreeMap<Version, ChunkBytes>,
    pub latest_version: Version,
    /// The disk space for one version of every stripe on this node.
    pub version_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Scanner {
    pub placement_epoch: u64,
    /// A change of this or of `placement_epoch` invalidates `complete_submissions`, `complete_versions` and `pending_bytes`.
    corrupt_blob_count: u64,
    /// Committed submissions whose chunks are all here, with the bytes of those chunks.
    complete_submissions: BTreeMap<SubmissionId, ChunkBytes>,
    /// The retained versions whose weights are all here.
    complete_versions: BTreeSet<Version>,
    /// That of the last scan of all weights.
    version_bytes: u64,
    /// A change of this invalidates `complete_versions`.
    removed_weights_count: u64,
    /// The manifests of the submissions with missing chunks, so that each scan need not load them.
    incomplete_manifests: BTreeMap<SubmissionId, Arc<ManifestSummary>>,
    /// The disk space that each pending submission will take on this node.
    pub pending_bytes: BTreeMap<SubmissionId, u64>,
}

impl Scanner {
    /// No holder has `absent_blobs`. Those that are not urgent count as lost. No peer has sent `unfetched_blobs`.
    pub async fn scan_store(
        &mut self,
        replica: &Replica,
        absent_blobs: &BTreeSet<BlobId>,
        unfetched_blobs: &BTreeSet<BlobId>,
    ) -> Inventory {
        let StoreUsage { corrupt_blob_count, removed_weights_count, .. } = replica.store.get_usage();
        let expected = replica.peers.catalog.list_expected_blobs();
        if (self.placement_epoch, self.corrupt_blob_count) != (expected.placement.epoch, corrupt_blob_count) {
            (self.placement_epoch, self.corrupt_blob_count) = (expected.placement.epoch, corrupt_blob_count);
            self.complete_submissions.clear();
            self.complete_versions.clear();
            self.pending_bytes.clear();
        }
        if std::mem::replace(&mut self.removed_weights_count, removed_weights_count) != removed_weights_count {
            self.complete_versions.clear();
        }
        let mut inventory = Inventory { corrupt_blob_count, ..self.scan_weights(replica, &expected) };
        self.update_pending_bytes(replica, &expected);
        self.scan_chunks(replica, &expected, unfetched_blobs, &mut inventory).await;
        let mut incomplete_stripes = BTreeSet::new();
        for MissingBlob { blob, is_urgent, .. } in &inventory.missing_blobs {
            let versions = expected.versions.iter().filter(|(_, hashes)| hashes[blob.stripe.to_usize()] == blob.hash);
            let versions = versions.map(|(version, _)| *version);
            if !is_urgent && absent_blobs.contains(blob) {
                inventory.lost_versions.extend(versions);
                inventory.lost_blob_count += 1;
                continue;
            }
            incomplete_stripes.insert(blob.stripe);
            if !is_urgent && unfetched_blobs.contains(blob) && replica.store.may_hold_blob(&blob.get_key()) {
                inventory.unreadable_versions.extend(versions);
                inventory.unreadable_blob_count += 1;
            }
        }
        let node = replica.peers.node_id;
        for stripe in expected.placement.select_stripes(|it| it.awaits_report_of(node) && it.is_held_by(node)) {
            if inventory.unscanned_count == 0 && !incomplete_stripes.contains(&stripe) {
                inventory.completed_moves.push((stripe, expected.placement.get_stripe(stripe).epoch));
            }
        }
        inventory
    }

    fn scan_weights(&mut self, replica: &Replica, expected: &ExpectedBlobs) -> Inventory {
        let ExpectedBlobs { placement, layout, versions, .. } = expected;
        let (&latest_version, latest_hashes) = versions.last_key_value().expect("the latest version is retained");
        let (complete, unchecked): (Vec<_>, Vec<_>) =
            versions.iter().partition(|(version, _)| self.complete_versions.contains(version));
        let (node, mut missing_blobs, mut visited_hashes) = (replica.peers.node_id, Vec::new(), Vec::new());
        let get_length = |stripe| layout.get_stripe(stripe).get_f32_bytes() as u64;
        let iterate_held_stripes = || placement.select_stripes(|holders| holders.is_held_by(node));
        if complete.is_empty() {
            self.version_bytes = count_record_bytes(iterate_held_stripes().map(get_length));
        }
        self.complete_versions = versions.keys().copied().collect();
        for stripe in iterate_held_stripes().take_while(|_| !unchecked.is_empty()) {
            let holders = placement.get_stripe(stripe);
            visited_hashes.clear();
            visited_hashes.extend(complete.last().map(|(_, hashes)| (hashes[stripe.to_usize()], true)));
            for &(version, hashes) in &unchecked {
                let blob = BlobId::for_weights(stripe, hashes[stripe.to_usize()]);
                let known_presence = visited_hashes.iter().rfind(|(hash, _)| *hash == blob.hash).map(|(_, it)| *it);
                let is_present = known_presence.unwrap_or_else(|| replica.contains_blob(blob));
                visited_hashes.push((blob.hash, is_present));
                if !is_present {
                    self.complete_versions.remove(version);
                }
                if !is_present && known_presence.is_none() {
                    let (length, is_incoming) = (get_length(stripe), !is_counted(holders, node));
                    let is_urgent = blob.hash == latest_hashes[stripe.to_usize()];
                    // No site has a copy of weights, so a replica does not wait for a failure to fetch them.
                    let is_critical =
                        is_urgent && (holders.replicas.contains(&node) || has_down_replica(&replica.peers, holders));
                    missing_blobs.push(MissingBlob {
                        blob,
                        length,
                        version: *version,
                        is_urgent,
                        is_critical,
                        is_incoming,
                    });
                }
            }
        }
        Inventory { missing_blobs, latest_version, version_bytes: self.version_bytes, ..Inventory::default() }
    }

    fn update_pending_bytes(&mut self, replica: &Replica, expected: &ExpectedBlobs) {
        let count_held_bytes = |submission| {
            let chunks = expected.manifests[submission].iterate_chunks();
            let chunks =
                chunks.filter(|chunk| expected.placement.get_stripe(chunk.stripe).is_held_by(replica.peers.node_id));
            count_record_bytes(chunks.map(|chunk| chunk.max_length.into()))
        };
        let pending_ids = expected.submissions.iter().filter(|(_, version)| version.is_none()).map(|(id, _)| id);
        self.pending_bytes = pending_ids
            .map(|id| (*id, self.pending_bytes.get(id).copied().unwrap_or_else(|| count_held_bytes(id))))
            .collect();
    }

    async fn scan_chunks(
        &mut self,
        replica: &Replica,
        expected: &ExpectedBlobs,
        unfetched_blobs: &BTreeSet<BlobId>,
        inventory: &mut Inventory,
    ) {
        let known_complete = std::mem::take(&mut self.complete_submissions);
        let known_manifests = std::mem::take(&mut self.incomplete_manifests);
        let load_deadline = Instant::now() + MANIFEST_LOAD_DURATION;
        let is_fetchable = |missing: &MissingBlob| missing.is_critical && !unfetched_blobs.contains(&missing.blob);
        let mut has_critical_blob = inventory.missing_blobs.iter().any(is_fetchable);
        let is_held = |stripe| expected.placement.get_stripe(stripe).is_held_by(replica.peers.node_id);
        for &(submission, version) in &expected.submissions {
            let Some(version) = version else { continue };
            let mut stored_bytes = known_complete.get(&submission).copied().unwrap_or_default();
            if !known_complete.contains_key(&submission) {
                let manifest = match expected.manifests.get(&submission).or(known_manifests.get(&submission)) {
                    Some(manifest) => Ok(manifest.clone()),
                    None if has_critical_blob || Instant::now() >= load_deadline => Err(ErrorCode::Unavailable),
                    None => replica.peers.catalog.load_manifest(submission).await.map_err(|error| error.code),
                };
                inventory.unscanned_count += u64::from(manifest.as_ref().is_err_and(|code| code.is_retryable()));
                let Ok(manifest) = manifest else { continue };
                for chunk in manifest.iterate_chunks().filter(|chunk| is_held(chunk.stripe)) {
                    let (blob, length) = (BlobId::for_chunk(submission, chunk), u64::from(chunk.max_length));
                    if let Some(stored_length) = replica.store.get_length(&blob.get_key()) {
                        stored_bytes.payload_bytes += stored_length as u64;
                        stored_bytes.record_bytes += get_record_bytes(stored_length) as u64;
                    } else {
                        let is_urgent = version > inventory.latest_version;
                        let holders = expected.placement.get_stripe(chunk.stripe);
                        let is_incoming = !is_counted(holders, replica.peers.node_id);
                        let is_critical = is_urgent && has_down_replica(&replica.peers, holders);
                        let missing = MissingBlob { blob, length, version, is_urgent, is_critical, is_incoming };
                        has_critical_blob |= is_fetchable(&missing);
                        inventory.missing_blobs.push(missing);
                        self.incomplete_manifests.insert(submission, manifest.clone());
                    }
                }
            }
            let round_bytes = inventory.chunk_bytes.entry(version).or_default();
            round_bytes.payload_bytes += stored_bytes.payload_bytes;
            round_bytes.record_bytes += stored_bytes.record_bytes;
            if !self.incomplete_manifests.contains_key(&submission) {
                self.complete_submissions.insert(submission, stored_bytes);
            }
        }
    }
}

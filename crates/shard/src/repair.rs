//! Finds the blobs that the ledger expects on this node and the store lacks, and copies them from other replicas.
//!
//! A skipped fan-out, a restart, an empty or old disk, bit rot and an incoming move are all the same case here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use moefed_protocol::config::NodeResources;
use moefed_protocol::status::LostChunk;
use moefed_protocol::{ApiError, ErrorCode, Manifest, StripeIndex, SubmissionId, Version};
use tokio::time::{Instant, sleep, timeout};

use crate::Shard;
use crate::blobs::BlobId;
use crate::chunk::Chunk;
use crate::ledger_view::{HeldStripes, get_layout};
use crate::repair_rate::RepairRate;
use crate::report::Inventory;

const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// A batch holds this much time's worth of the repair rate, so that the report and the priorities stay current.
const BATCH_DURATION: Duration = Duration::from_millis(500);
const MAX_BATCH_LENGTH: usize = 2048;
/// A scan reads archived manifests for at most this long, so that they do not delay urgent repairs.
const MANIFEST_LOAD_DURATION: Duration = Duration::from_secs(1);
const REPAIR_CONCURRENCY: usize = 16;
const MAX_REPORTED_LOST_CHUNKS: usize = 100;

struct MissingBlob {
    blob: BlobId,
    length: u64,
    /// The chunk's round, or the oldest retained version with these weights.
    version: Version,
    /// The latest version or an unpublished round needs the blob.
    is_urgent: bool,
}

/// What one scan passes to the next.
#[derive(Default)]
struct RepairState {
    /// The placement epoch and corrupt blob count for which `complete_submissions` and `complete_versions` hold.
    validity: (u64, u64),
    /// Committed submissions whose chunks are all here, with the bytes of those chunks.
    complete_submissions: BTreeMap<SubmissionId, u64>,
    /// The retained versions at the last scan, if none of their weights was missing.
    complete_versions: Vec<Version>,
    failure_counts: BTreeMap<BlobId, u32>,
    /// The manifests of the submissions with missing chunks, so that each scan need not read them from the archive.
    incomplete_manifests: BTreeMap<SubmissionId, Arc<Manifest>>,
    /// The revisions of the ledger and the store before the last scan, if it found nothing missing.
    complete_revisions: Option<(u64, u64)>,
}

impl Shard {
    pub(crate) async fn run_repair(&self, resources: NodeResources) {
        let mut state = RepairState::default();
        let mut rate = RepairRate::new(resources.repair_bytes_per_second, Instant::now());
        loop {
            let started_at = Instant::now();
            let uploaded_bytes = self.reporter.received_chunk_bytes.load(Ordering::Relaxed);
            let bytes_per_second = rate.update_rate(uploaded_bytes, started_at);
            let mut missing_blobs = self.update_inventory(&mut state, resources.reserved_disk_bytes).await;
            let placement_epoch = state.validity.0;

            missing_blobs.retain(|missing| !self.is_being_computed(missing));
            missing_blobs.sort_by_key(|missing| (state.failure_counts.get(&missing.blob).copied(), !missing.is_urgent));
            let mut remaining_bytes = (bytes_per_second * BATCH_DURATION.as_secs_f64()).max(1.0) as i64;
            let batch: Vec<_> = missing_blobs
                .into_iter()
                .take(MAX_BATCH_LENGTH)
                .take_while(|missing| {
                    remaining_bytes -= missing.length as i64;
                    remaining_bytes + missing.length as i64 > 0
                })
                .collect();
            match self.repair_batch(batch, &mut state).await {
                0 => {
                    let find_move = |ledger: &moefed_ledger::Ledger| {
                        (ledger.get_placement().epoch != placement_epoch).then_some(())
                    };
                    let _ = timeout(SCAN_INTERVAL, self.ledger.wait_for(find_move)).await;
                }
                repaired_bytes => {
                    let duration = Duration::from_secs_f64(repaired_bytes as f64 / bytes_per_second);
                    sleep(duration.saturating_sub(started_at.elapsed())).await;
                }
            }
        }
    }

    /// Every publication precedes the merges of the third replicas. Their results need no repair, and a node that only
    /// lacks those is ready.
    fn is_being_computed(&self, missing: &MissingBlob) -> bool {
        missing.blob.submission.is_none() && self.publisher.is_computing(missing.version)
    }

    /// Returns the missing blobs. An idle node whose store is complete does not scan it.
    async fn update_inventory(&self, state: &mut RepairState, reserved_disk_bytes: u64) -> Vec<MissingBlob> {
        let revisions = self.get_revisions();
        if state.complete_revisions == Some(revisions) {
            return Vec::new();
        }
        let (missing_blobs, inventory) = self.scan_store(state, reserved_disk_bytes).await;
        state.complete_revisions = (missing_blobs.is_empty() && inventory.missing_blob_count == 0).then_some(revisions);
        self.store.set_reserved_bytes(inventory.reserved_bytes);
        *self.reporter.inventory.lock() = Some(inventory);
        missing_blobs
    }

    /// Returns the bytes repaired.
    async fn repair_batch(&self, batch: Vec<MissingBlob>, state: &mut RepairState) -> u64 {
        let repair = |missing: MissingBlob| async move {
            let mut result = self.copy_from_peer(missing.blob).await;
            if result.is_err() && missing.blob.submission.is_none() {
                result = self.recompute_weights(missing.blob, missing.version).await;
            }
            (missing, result)
        };
        let mut results = stream::iter(batch).map(repair).buffer_unordered(REPAIR_CONCURRENCY);
        let mut repaired_bytes = 0;
        while let Some((missing, result)) = results.next().await {
            match result {
                Ok(()) => repaired_bytes += missing.length,
                Err(error) => {
                    tracing::debug!(%error, "cannot repair a blob yet");
                    *state.failure_counts.entry(missing.blob).or_default() += 1;
                }
            }
        }
        repaired_bytes
    }

    pub(crate) async fn copy_from_peer(&self, blob: BlobId) -> Result<(), ApiError> {
        if !self.store.contains(&blob.get_key()) {
            let stripe_bytes = self.ledger.read(get_layout).get_stripe(blob.stripe).get_f32_bytes();
            let _reservation = self.reserve_cache_bytes(stripe_bytes);
            self.blobs.restore_blob(blob, self.blobs.fetch_blob(blob).await?).await?;
            self.sums.request_catch_up();
        }
        Ok(())
    }

    async fn scan_store(&self, state: &mut RepairState, reserved_disk_bytes: u64) -> (Vec<MissingBlob>, Inventory) {
        let corrupt_blob_count = self.store.get_usage().corrupt_blob_count;
        let (layout, held_stripes, epoch, incoming_moves, versions, submissions) = self.ledger.read(|ledger| {
            let placement = ledger.get_placement();
            let incoming_moves: Vec<_> = placement
                .iterate_stripes()
                .filter(|(_, stripe)| {
                    stripe.replica_move.is_some_and(|replica_move| replica_move.incoming == self.node_id)
                })
                .map(|(index, stripe)| (index, stripe.epoch))
                .collect();
            let versions: BTreeMap<_, _> =
                ledger.iterate_versions().map(|(version, hashes)| (version, hashes.clone())).collect();
            let submissions = ledger.iterate_submissions();
            let submissions = submissions.map(|(id, record)| (*id, record.round, Some(record.manifest.clone())));
            let archived = ledger.iterate_archived_submissions().map(|(id, round)| (id, Some(round), None));
            let submissions: Vec<_> = submissions.chain(archived).collect();
            (
                get_layout(ledger),
                HeldStripes::new(ledger, self.node_id),
                placement.epoch,
                incoming_moves,
                versions,
                submissions,
            )
        });
        let (latest_version, latest_hashes) = versions.last_key_value().expect("the latest version is retained");
        let mut inventory =
            Inventory { scanned_version: *latest_version, reserved_bytes: reserved_disk_bytes, ..Inventory::default() };
        let mut missing_blobs = Vec::new();

        let mut known_complete = std::mem::take(&mut state.complete_submissions);
        if std::mem::replace(&mut state.validity, (epoch, corrupt_blob_count)) != state.validity {
            known_complete.clear();
            state.complete_versions.clear();
        }
        let are_weights_complete = state.complete_versions.iter().eq(versions.keys());
        for stripe in held_stripes.iterate_stripes() {
            let length = layout.get_stripe(stripe).get_f32_bytes() as u64;
            inventory.reserved_bytes += length;
            let mut previous_hash = None;
            for (version, hashes) in versions.iter().filter(|_| !are_weights_complete) {
                let blob = BlobId::for_weights(stripe, hashes[stripe.to_usize()]);
                if previous_hash.replace(blob.hash) != Some(blob.hash) && !self.store.contains(&blob.get_key()) {
                    let is_urgent = blob.hash == latest_hashes[stripe.to_usize()];
                    missing_blobs.push(MissingBlob { blob, length, version: *version, is_urgent });
                }
            }
        }
        state.complete_versions = versions.keys().copied().filter(|_| missing_blobs.is_empty()).collect();

        let mut known_manifests = std::mem::take(&mut state.incomplete_manifests);
        let (load_deadline, mut unscanned_count) = (Instant::now() + MANIFEST_LOAD_DURATION, 0);
        for (submission, round, manifest) in submissions {
            let (mut stored_bytes, mut absent_chunks) =
                (known_complete.get(&submission).copied().unwrap_or(0), Vec::new());
            if !known_complete.contains_key(&submission) {
                let manifest = match manifest.or_else(|| known_manifests.remove(&submission)) {
                    Some(manifest) => Ok(manifest),
                    None if Instant::now() < load_deadline => {
                        self.ledger.load_manifest(submission).await.map_err(|error| error.code)
                    }
                    None => Err(ErrorCode::Unavailable),
                };
                let Ok(manifest) = manifest.inspect_err(|code| unscanned_count += u64::from(code.is_retryable()))
                else {
                    continue;
                };
                for chunk in Chunk::iterate_held(submission, &manifest, &held_stripes) {
                    let (blob, length) = (chunk.get_blob(), u64::from(chunk.get_info().length));
                    match self.store.contains(&blob.get_key()) {
                        true => stored_bytes += length,
                        false => absent_chunks.push((blob, length)),
                    }
                }
                state.incomplete_manifests.extend((!absent_chunks.is_empty()).then_some((submission, manifest)));
            }
            let Some(round) = round else {
                inventory.expected_bytes += absent_chunks.iter().map(|(_, length)| length).sum::<u64>();
                continue;
            };
            *inventory.round_chunk_bytes.entry(round).or_default() += stored_bytes;
            if absent_chunks.is_empty() {
                state.complete_submissions.insert(submission, stored_bytes);
            }
            let is_urgent = round > *latest_version;
            missing_blobs.extend(absent_chunks.into_iter().map(|(blob, length)| MissingBlob {
                blob,
                length,
                version: round,
                is_urgent,
            }));
        }

        let missing_ids: BTreeSet<_> = missing_blobs.iter().map(|missing| missing.blob).collect();
        state.failure_counts.retain(|blob, _| missing_ids.contains(blob));
        let incomplete_stripes: BTreeSet<StripeIndex> = missing_ids.iter().map(|blob| blob.stripe).collect();
        inventory.completed_moves = incoming_moves
            .into_iter()
            .filter(|(stripe, _)| unscanned_count == 0 && !incomplete_stripes.contains(stripe))
            .collect();
        // A submission whose manifest is not loaded yet counts as one missing blob.
        inventory.missing_blob_count =
            unscanned_count + missing_blobs.iter().filter(|missing| !self.is_being_computed(missing)).count() as u64;
        inventory.lost_chunks = missing_blobs
            .iter()
            .filter(|missing| missing.is_urgent && state.failure_counts.contains_key(&missing.blob))
            .filter_map(|missing| {
                Some(LostChunk { submission_id: missing.blob.submission?, stripe: missing.blob.stripe })
            })
            .take(MAX_REPORTED_LOST_CHUNKS)
            .collect();
        (missing_blobs, inventory)
    }
}

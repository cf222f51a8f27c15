//! Copies the blobs that this node lacks from other replicas, and reports what is still missing.
//!
//! A skipped fan-out, a restart, an empty or old disk, bit rot, an incoming move and a substitution are all the same
//! case here. The latest weights come first, then the chunks of unpublished rounds, then the history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use moefed_platform::process::generate_random_u64;
use moefed_protocol::config::NodeResources;
use moefed_protocol::status::{LostChunk, ShardReport};
use moefed_protocol::{ApiError, Version};
use moefed_store::{SpaceReserve, WritePriority};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::background::BackgroundLimits;
use crate::blob_id::BlobId;
use crate::disk_report::DiskReport;
use crate::inventory::{Inventory, MissingBlob, Scanner, count_record_bytes};
use crate::replica::{CopyError, Replica};

const SCAN_INTERVAL: Duration = Duration::from_millis(250);
/// A scan visits every missing blob, so a long backlog is scanned less often: every 2 s with 100,000 blobs.
const SCAN_DELAY_PER_MISSING_BLOB: Duration = Duration::from_micros(20);
/// A batch holds this much time's worth of the repair rate, so that the report and the priorities stay current.
const BATCH_DURATION: Duration = Duration::from_millis(500);
const MAX_BATCH_LENGTH: usize = 2048;
const MAX_CRITICAL_BATCH_BYTES: u64 = 256 << 20;
const MIN_REPAIR_CONCURRENCY: usize = 16;
/// Small blobs get more requests, up to this many bytes, because each waits for a group commit of 10 ms.
const REPAIR_WINDOW_BYTES: u64 = 2 << 20;
/// With chunks of 60 KB and a round trip of 70 ms, this many requests carry 220 MB/s.
const CRITICAL_CONCURRENCY: usize = 256;
/// An old blob is lost once every holder has lacked it this long. A transient read error should end sooner.
const LOSS_DELAY: Duration = Duration::from_secs(5);
const MAX_REPORTED_LOST_CHUNKS: usize = 100;

/// Computes weights from chunks.
pub trait WeightsSource {
    /// Returns whether the weights of `version` are about to be stored. They need no repair and do not count as missing.
    fn is_computing(&self, version: Version) -> bool;
    /// Stores the weights `blob` of `version`, which no reachable replica holds.
    fn recompute_weights(&self, blob: BlobId, version: Version) -> impl Future<Output = Result<(), ApiError>> + Send;
}

/// Takes blobs from the front while they are all critical or all not, until they have `max_bytes`.
fn take_batch(backlog: &mut VecDeque<MissingBlob>, is_critical: bool, max_bytes: u64) -> Vec<MissingBlob> {
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    while let Some(missing) = backlog
        .pop_front_if(|it| it.is_critical == is_critical && byte_count < max_bytes && batch.len() < MAX_BATCH_LENGTH)
    {
        byte_count += missing.length;
        batch.push(missing);
    }
    batch
}

pub struct Repairer {
    replica: Arc<Replica>,
    resources: NodeResources,
    /// The consecutive attempts in which no reachable replica held the blob.
    failure_counts: Mutex<BTreeMap<BlobId, u32>>,
    /// Since when every holder has answered that it lacks the blob.
    absent_since: Mutex<BTreeMap<BlobId, Instant>>,
    /// The last scan's part of the report. Its `unreserved_bytes` lacks the free disk space.
    scan_report: Mutex<ShardReport>,
    disk_report: Mutex<DiskReport>,
}

impl Drop for Repairer {
    fn drop(&mut self) {
        self.replica.store.withdraw_reserve();
    }
}

impl Repairer {
    pub fn new(replica: Arc<Replica>, resources: NodeResources) -> Self {
        replica
            .store
            .set_reserve(SpaceReserve { configured_bytes: resources.reserved_disk_bytes, ..Default::default() });
        let unreserved_bytes = 0_i64.saturating_sub_unsigned(resources.reserved_disk_bytes);
        let scan_report = Mutex::new(ShardReport { unreserved_bytes, ..ShardReport::default() });
        let (failure_counts, absent_since, disk_report) = Default::default();
        Self { replica, resources, failure_counts, absent_since, scan_report, disk_report }
    }

    /// `unstored_weights_bytes` are results of the closing round that the store has refused.
    pub fn get_disk_report(&self, unstored_weights_bytes: u64) -> DiskReport {
        let (usage, reserve) = (self.replica.store.get_usage(), self.replica.store.get_reserve());
        let required_bytes = match unstored_weights_bytes {
            0 => 0,
            _ => unstored_weights_bytes + reserve.get_min_free_bytes(WritePriority::Publication),
        };
        DiskReport {
            write_error: self.replica.store.get_write_error().map(|error| error.to_string()),
            has_stalled_write: self.replica.store.has_stalled_write(),
            storage_bytes: Some(usage.get_usable_bytes().saturating_add(usage.durable_record_bytes)),
            disk_bytes: usage.total_bytes,
            reserved_bytes: self.resources.reserved_disk_bytes,
            publication_deficit_bytes: required_bytes.saturating_sub(usage.get_usable_bytes()),
            ..self.disk_report.lock().clone()
        }
    }

    /// Returns a report in which the fields about the store are set.
    pub fn get_report(&self) -> ShardReport {
        let (usage, report) = (self.replica.store.get_usage(), self.scan_report.lock().clone());
        ShardReport {
            // Damage that was found after the last scan has not been repaired.
            is_reconciled: report.is_reconciled && report.corrupt_blob_count == usage.corrupt_blob_count,
            unreserved_bytes: report.unreserved_bytes.saturating_add_unsigned(usage.get_usable_bytes()),
            available_bytes: usage.available_bytes,
            stored_bytes: usage.file_bytes,
            live_bytes: usage.durable_record_bytes,
            received_chunk_bytes: self.replica.received_chunk_bytes.load(Ordering::Relaxed),
            repaired_blob_count: self.replica.repaired_count.load(Ordering::Relaxed),
            corrupt_blob_count: usage.corrupt_blob_count,
            ..report
        }
    }

    /// Never returns. An idle node whose store is complete does not scan it.
    pub async fn run_repair(&self, source: &impl WeightsSource, limits: &BackgroundLimits) {
        let (catalog, mut scanner, mut complete_revisions) = (&self.replica.peers.catalog, Scanner::default(), None);
        let mut previous_bytes = 0;
        let (mut backlog, mut next_scan_at, mut next_batch_at) = (VecDeque::new(), Instant::now(), Instant::now());
        loop {
            let started_at = Instant::now();
            let uploaded_bytes = self.replica.received_chunk_bytes.load(Ordering::Relaxed);
            let bytes_per_second = limits.update_repair_rate(
                uploaded_bytes - std::mem::replace(&mut previous_bytes, uploaded_bytes),
                started_at,
            );
            let revisions = (catalog.get_revision(), self.replica.store.get_revision());
            let has_new_placement = catalog.wait_for_placement_change(scanner.placement_epoch).now_or_never().is_some();
            let is_scan_due = backlog.is_empty() || started_at >= next_scan_at || has_new_placement;
            if complete_revisions != Some(revisions) && is_scan_due {
                let unfetched_blobs = self.failure_counts.lock().keys().copied().collect();
                let mut inventory =
                    scanner.scan_store(&self.replica, &self.list_absent_blobs(), &unfetched_blobs).await;
                let missing_blobs = &mut inventory.missing_blobs;
                complete_revisions = (missing_blobs.is_empty() && inventory.unscanned_count == 0).then_some(revisions);
                missing_blobs
                    .retain(|missing| missing.blob.submission.is_some() || !source.is_computing(missing.version));
                self.update_reserve(&scanner, &inventory);
                backlog = self.sort_by_priority(self.record_inventory(inventory));
                next_scan_at = started_at + SCAN_DELAY_PER_MISSING_BLOB * backlog.len() as u32;
                self.remove_blobs_without_space(&mut backlog);
            }
            let critical_batch = take_batch(&mut backlog, true, MAX_CRITICAL_BATCH_BYTES);
            if self.repair_batch(critical_batch, CRITICAL_CONCURRENCY, source).await > 0 {
                continue;
            }
            backlog.retain(|missing| !missing.is_critical);
            if started_at >= next_batch_at {
                let max_bytes = (bytes_per_second * BATCH_DURATION.as_secs_f64()).max(1.0) as u64;
                let batch = take_batch(&mut backlog, false, max_bytes);
                let max_length = batch.iter().map(|missing| missing.length).fold(1, u64::max);
                let concurrency =
                    ((REPAIR_WINDOW_BYTES / max_length) as usize).clamp(MIN_REPAIR_CONCURRENCY, CRITICAL_CONCURRENCY);
                next_batch_at = match self.repair_batch(batch, concurrency, source).await {
                    0 => {
                        backlog.clear();
                        started_at
                    }
                    repaired_bytes => limits.record_repair_batch(
                        started_at,
                        Duration::from_secs_f64(repaired_bytes as f64 / bytes_per_second),
                    ),
                };
            }
            let wake_at = if next_batch_at > started_at { next_batch_at } else { Instant::now() + SCAN_INTERVAL };
            let _ = timeout_at(wake_at, catalog.wait_for_placement_change(scanner.placement_epoch)).await;
        }
    }

    fn list_absent_blobs(&self) -> BTreeSet<BlobId> {
        self.absent_since
            .lock()
            .iter()
            .filter(|(_, time)| time.elapsed() >= LOSS_DELAY)
            .map(|(blob, _)| *blob)
            .collect()
    }

    /// The verdict lasts until the blob is repaired or released, so a holder's restart does not hide a loss.
    async fn check_absence(&self, blob: BlobId) {
        if !self.absent_since.lock().contains_key(&blob) && self.replica.is_absent_from_peers(blob).await {
            self.absent_since.lock().insert(blob, Instant::now());
        }
    }

    fn has_space_for(&self, missing: &MissingBlob) -> bool {
        self.replica.store.has_space(missing.get_write_priority(), missing.length as usize)
    }

    /// Keeps one random unpublished chunk and those that seem lost, so that full replicas still detect a loss.
    fn remove_blobs_without_space(&self, backlog: &mut VecDeque<MissingBlob>) {
        let (writable_blobs, mut blocked_blobs): (_, VecDeque<_>) =
            backlog.drain(..).partition(|it| self.has_space_for(it));
        blocked_blobs.retain(|missing| missing.get_write_priority() == WritePriority::Upload);
        *backlog = writable_blobs;
        if !blocked_blobs.is_empty() {
            backlog.extend(blocked_blobs.swap_remove_back(generate_random_u64() as usize % blocked_blobs.len()));
        }
        let failure_counts = self.failure_counts.lock();
        backlog.extend(blocked_blobs.into_iter().filter(|missing| failure_counts.contains_key(&missing.blob)));
    }

    fn update_reserve(&self, scanner: &Scanner, inventory: &Inventory) {
        let count_remaining_bytes =
            |(id, byte_count): (_, &u64)| byte_count.saturating_sub(self.replica.store.get_submission_bytes(id));
        let reserve = SpaceReserve {
            configured_bytes: self.resources.reserved_disk_bytes,
            publication_bytes: inventory.version_bytes,
            upload_bytes: scanner.pending_bytes.iter().map(count_remaining_bytes).sum(),
            repair_bytes: count_record_bytes(inventory.missing_blobs.iter().map(|missing| missing.length)),
        };
        self.replica.store.set_reserve(reserve);
        *self.disk_report.lock() = DiskReport {
            placement_epoch: scanner.placement_epoch,
            round_bytes: inventory.chunk_bytes.iter().map(|(round, bytes)| (*round, bytes.record_bytes)).collect(),
            missing_bytes: reserve.repair_bytes,
            is_repair_blocked: !inventory.missing_blobs.iter().all(|missing| self.has_space_for(missing)),
            upload_bytes: reserve.upload_bytes,
            lost_blob_count: inventory.lost_blob_count,
            lost_versions: inventory.lost_versions.clone(),
            unreadable_blob_count: inventory.unreadable_blob_count,
            unreadable_versions: inventory.unreadable_versions.clone(),
            ..DiskReport::default()
        };
    }

    /// Returns the missing blobs.
    fn record_inventory(&self, inventory: Inventory) -> Vec<MissingBlob> {
        let mut failure_counts = self.failure_counts.lock();
        let missing_ids: BTreeSet<_> = inventory.missing_blobs.iter().map(|missing| missing.blob).collect();
        failure_counts.retain(|blob, _| missing_ids.contains(blob));
        self.absent_since.lock().retain(|blob, _| missing_ids.contains(blob));
        let lost_chunks = inventory.missing_blobs.iter().filter_map(|MissingBlob { blob, is_urgent, .. }| {
            let chunk = LostChunk { submission_id: blob.submission?, stripe: blob.stripe };
            (*is_urgent && failure_counts.contains_key(blob)).then_some(chunk)
        });
        // A submission whose manifest is not loaded yet counts as one missing blob.
        let missing_blob_count = inventory.unscanned_count + inventory.missing_blobs.len() as u64;
        let reserved_bytes = self.replica.store.get_reserve().get_min_free_bytes(WritePriority::Repair);
        *self.scan_report.lock() = ShardReport {
            is_reconciled: missing_blob_count == 0,
            missing_blob_count,
            lost_chunks: lost_chunks.take(MAX_REPORTED_LOST_CHUNKS).collect(),
            completed_moves: inventory.completed_moves,
            unreserved_bytes: 0_i64.saturating_sub_unsigned(reserved_bytes),
            round_chunk_bytes: inventory
                .chunk_bytes
                .iter()
                .map(|(round, bytes)| (*round, bytes.payload_bytes))
                .collect(),
            corrupt_blob_count: inventory.corrupt_blob_count,
            scanned_version: inventory.latest_version,
            ..ShardReport::default()
        };
        inventory.missing_blobs
    }

    fn sort_by_priority(&self, mut missing_blobs: Vec<MissingBlob>) -> VecDeque<MissingBlob> {
        let failure_counts = self.failure_counts.lock();
        missing_blobs.sort_by_cached_key(|missing| {
            (!missing.is_critical, failure_counts.get(&missing.blob).copied(), !missing.is_urgent)
        });
        missing_blobs.into()
    }

    /// Returns the bytes repaired.
    async fn repair_batch(&self, batch: Vec<MissingBlob>, concurrency: usize, source: &impl WeightsSource) -> u64 {
        let recomputation_slots = &Semaphore::new(MIN_REPAIR_CONCURRENCY);
        let repair = |missing: MissingBlob| async move {
            let priority =
                if self.has_space_for(&missing) { missing.get_write_priority() } else { WritePriority::Repair };
            let mut result = self.replica.queue_copy(missing.blob, missing.length as usize, priority).await;
            if matches!(result, Err(CopyError::Fetch(_))) && missing.blob.submission.is_none() {
                // Each recomputation has a temporary sum.
                let _slot = recomputation_slots.acquire().await;
                result = source.recompute_weights(missing.blob, missing.version).await.map_err(CopyError::Fetch);
            }
            if matches!(result, Err(CopyError::Fetch(_))) && !missing.is_urgent {
                self.check_absence(missing.blob).await;
            }
            (missing, result)
        };
        let mut results = stream::iter(batch).map(repair).buffer_unordered(concurrency);
        let mut repaired_bytes = 0;
        while let Some((missing, result)) = results.next().await {
            match result {
                Ok(()) => {
                    repaired_bytes += missing.length;
                    // The reported free space is current, so until the next scan the blob would count twice.
                    let mut report = self.disk_report.lock();
                    report.missing_bytes =
                        report.missing_bytes.saturating_sub(count_record_bytes([missing.length].into_iter()));
                }
                Err(CopyError::Store(error)) => {
                    tracing::debug!(%error, "cannot store a repaired blob yet");
                    self.failure_counts.lock().remove(&missing.blob);
                }
                Err(CopyError::Fetch(error)) => {
                    tracing::debug!(%error, "cannot repair a blob yet");
                    *self.failure_counts.lock().entry(missing.blob).or_default() += 1;
                }
            }
        }
        repaired_bytes
    }
}

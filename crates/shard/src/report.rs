//! The counters and the latest repair scan of this node, as heartbeats, status and metrics show them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use moefed_protocol::status::{LostChunk, ShardReport};
use moefed_protocol::{StripeIndex, Version};
use parking_lot::Mutex;

use crate::Shard;
use crate::replication_delays::ReplicationDelays;

/// The result of comparing the store with the ledger.
#[derive(Clone, Default)]
pub(crate) struct Inventory {
    pub missing_blob_count: u64,
    pub lost_chunks: Vec<LostChunk>,
    pub completed_moves: Vec<(StripeIndex, u64)>,
    pub round_chunk_bytes: BTreeMap<Version, u64>,
    pub scanned_version: Version,
    /// Disk space for the ledger and for one more version of every stripe on this node.
    pub reserved_bytes: u64,
    /// Chunks of pending submissions that have yet to arrive.
    pub expected_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Reporter {
    /// Absent until the first scan.
    pub inventory: Mutex<Option<Inventory>>,
    pub delays: ReplicationDelays,
    pub received_chunk_bytes: AtomicU64,
    pub served_weights_bytes: AtomicU64,
    pub hash_mismatch_count: AtomicU64,
}

impl Shard {
    /// Returns an upper bound on the bytes of cached weights and downloads.
    pub fn get_cache_bytes(&self) -> u64 {
        self.blobs.cache.get_cached_bytes() as u64
    }

    pub fn get_disk_full_count(&self) -> u64 {
        self.store.get_usage().disk_full_count
    }

    pub fn get_report(&self) -> ShardReport {
        let (usage, inventory) = (self.store.get_usage(), self.reporter.inventory.lock().clone());
        let is_reconciled = inventory.as_ref().is_some_and(|inventory| inventory.missing_blob_count == 0);
        let inventory = inventory.unwrap_or_default();
        let available_bytes = i64::try_from(usage.available_bytes).unwrap_or(i64::MAX);
        ShardReport {
            is_reconciled,
            missing_blob_count: inventory.missing_blob_count,
            lost_chunks: inventory.lost_chunks,
            completed_moves: inventory.completed_moves,
            late_replicas: self.reporter.delays.list_late_replicas(),
            is_backlogged: self.reporter.delays.is_backlogged(),
            unreserved_bytes: available_bytes
                .saturating_sub_unsigned(inventory.reserved_bytes + inventory.expected_bytes),
            available_bytes: usage.available_bytes,
            stored_bytes: usage.file_bytes,
            sum_bytes: self.sums.get_memory_bytes(),
            round_chunk_bytes: inventory.round_chunk_bytes.into_iter().collect(),
            scanned_version: inventory.scanned_version,
            received_chunk_bytes: self.reporter.received_chunk_bytes.load(Ordering::Relaxed),
            served_weights_bytes: self.reporter.served_weights_bytes.load(Ordering::Relaxed),
            repaired_blob_count: self.blobs.repaired_count.load(Ordering::Relaxed),
            corrupt_blob_count: usage.corrupt_blob_count,
            hash_mismatch_count: self.reporter.hash_mismatch_count.load(Ordering::Relaxed),
        }
    }
}

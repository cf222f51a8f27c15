//! This node's copies of the blobs. A blob that the store lacks is read from another replica.
//!
//! Whatever comes from a peer is verified against its hash, and stored if this node holds the stripe.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::join_all;
use moefed_protocol::{ApiError, ErrorCode, Hash, StripeIndex, SubmissionId};
use moefed_store::{BlobKey, Store, StoreError, WritePriority};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::blob_id::BlobId;
use crate::cache::Cache;
use crate::fetch_locks::FetchLocks;
use crate::memory::WorkLimit;
use crate::peers::{Peers, READ_BLOB};
use crate::weights::Weights;

/// The bytes of queued copies that may be in flight: 450 MB/s at a round trip of 70 ms.
const COPY_WINDOW_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub enum CopyError {
    /// No reachable replica holds the blob.
    Fetch(ApiError),
    Store(StoreError),
}

pub struct Replica {
    pub store: Store,
    pub peers: Arc<Peers>,
    /// Holds the bases that chunks are decoded against, the versions that downloads are encoded from, and downloads.
    pub cache: Cache,
    pub decoding_limit: WorkLimit,
    pub encoding_limit: WorkLimit,
    fetching_limit: WorkLimit,
    fetch_locks: FetchLocks,
    copy_window: Semaphore,
    /// The queued copies that have completed, of blobs that a round needs.
    pub urgent_copy_count: AtomicU64,
    pub received_chunk_bytes: AtomicU64,
    pub repaired_count: AtomicU64,
    restored_chunks: Mutex<Vec<(SubmissionId, StripeIndex)>>,
}

impl Replica {
    pub fn new(store: Store, peers: Arc<Peers>, cache: Cache) -> Self {
        Self {
            store,
            peers,
            cache,
            decoding_limit: WorkLimit::default(),
            encoding_limit: WorkLimit::default(),
            fetching_limit: WorkLimit::default(),
            fetch_locks: FetchLocks::default(),
            copy_window: Semaphore::new(COPY_WINDOW_BYTES),
            urgent_copy_count: AtomicU64::new(0),
            received_chunk_bytes: AtomicU64::new(0),
            repaired_count: AtomicU64::new(0),
            restored_chunks: Mutex::default(),
        }
    }

    /// Stores `data`, which has been verified against `blob.hash`, durably.
    pub async fn put_blob(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        self.store.put(blob.get_key(), blob.hash, data).await.map_err(|error| self.convert_store_error(blob, error))
    }

    /// Stores `weights` durably, and returns a reference to them that keeps them in the cache.
    pub async fn put_weights(
        &self,
        blob: BlobId,
        weights: Weights,
        priority: WritePriority,
    ) -> Result<Weights, ApiError> {
        let data = self.cache.insert_entry(blob.get_key(), weights.into_bytes());
        let result = self.store.put_with_priority(blob.get_key(), blob.hash, data.clone(), priority).await;
        result.map(|()| Weights::from_aligned_bytes(data)).map_err(|error| self.convert_store_error(blob, error))
    }

    fn convert_store_error(&self, blob: BlobId, error: StoreError) -> ApiError {
        let code = if matches!(error, StoreError::DiskFull) { ErrorCode::DiskFull } else { ErrorCode::Unavailable };
        ApiError::new(code, format!("node {} cannot store {blob}: {error}", self.peers.node_id))
    }

    /// Makes the weights `hash` the first to leave the cache.
    pub fn demote_weights(&self, stripe: StripeIndex, hash: Hash) {
        self.cache.demote_entry(&BlobKey::Weights { stripe, hash });
    }

    pub fn contains_blob(&self, blob: BlobId) -> bool {
        self.store.contains(&blob.get_key())
    }

    /// Answers a peer's fetch.
    pub async fn read_local_blob(&self, blob: BlobId) -> Result<Bytes, ApiError> {
        let stored = self.store.get_with_hash(&blob.get_key()).await;
        let data = stored.map(|(hash, data)| self.cache.reserve_for(blob.build_read_response(hash, data)));
        data.ok_or_else(|| {
            ApiError::new(
                if self.store.may_hold_blob(&blob.get_key()) { ErrorCode::Unavailable } else { ErrorCode::NotFound },
                format!("no reachable replica holds {blob}"),
            )
        })
    }

    /// Returns whether every other holder of the stripe answers that it lacks `blob`, or is down and abandoned.
    pub(crate) async fn is_absent_from_peers(&self, blob: BlobId) -> bool {
        let placement = self.peers.catalog.get_placement(blob.stripe);
        let is_abandoned = |node| self.peers.is_down(node) && self.peers.catalog.is_node_abandoned(node);
        let other_nodes = Vec::from_iter(
            placement.iterate_holders().filter(|node| *node != self.peers.node_id && !is_abandoned(*node)),
        );
        if self.store.may_hold_blob(&blob.get_key()) || other_nodes.iter().any(|node| self.peers.is_down(*node)) {
            return false;
        }
        let request = blob.build_payload(Bytes::new());
        let results =
            join_all(other_nodes.into_iter().map(|node| self.peers.call_node(node, &READ_BLOB, &request))).await;
        results.into_iter().all(|result| result.is_err_and(|error| error.code == ErrorCode::NotFound))
    }

    pub async fn load_chunk(&self, blob: BlobId) -> Result<Bytes, ApiError> {
        Ok(self.cache.reserve_for(self.load_blob(blob).await?))
    }

    async fn load_blob(&self, blob: BlobId) -> Result<Bytes, ApiError> {
        if let Some(data) = self.store.get(&blob.get_key()).await {
            return Ok(data);
        }
        let fetch = async {
            if let Some(data) = self.store.get(&blob.get_key()).await {
                return Ok(data);
            }
            let (blob, data) = self.fetch_blob(blob).await?;
            if self.peers.catalog.get_placement(blob.stripe).is_held_by(self.peers.node_id) {
                // A full disk must not block a publication. Repair retries the write and reports the blob as missing.
                let _ = self.restore_blob(blob, data.clone(), WritePriority::Repair).await;
            }
            Ok(data)
        };
        Box::pin(self.fetch_locks.run_exclusively(blob.get_key(), fetch)).await
    }

    /// Reads `blob` from another replica, and returns it with an id that has its hash.
    async fn fetch_blob(&self, blob: BlobId) -> Result<(BlobId, Bytes), ApiError> {
        let placement = self.peers.catalog.get_placement(blob.stripe);
        let read = |node| async move {
            let data = self.peers.call_node(node, &READ_BLOB, &blob.build_payload(Bytes::new())).await?;
            blob.verify_read_response(data).await
        };
        let result = self.peers.read_from_any(&placement, read).await;
        result.map_err(|error| ApiError::unavailable(format!("cannot fetch {blob}: {error}")))
    }

    /// Stores a blob that this node should have held already.
    async fn restore_blob(&self, blob: BlobId, data: Bytes, priority: WritePriority) -> Result<(), StoreError> {
        self.store.put_with_priority(blob.get_key(), blob.hash, data, priority).await?;
        self.repaired_count.fetch_add(1, Ordering::Relaxed);
        self.restored_chunks.lock().extend(blob.submission.map(|submission| (submission, blob.stripe)));
        Ok(())
    }

    /// Returns the chunks that have been fetched from peers and stored since the last call.
    pub fn take_restored_chunks(&self) -> Vec<(SubmissionId, StripeIndex)> {
        std::mem::take(&mut self.restored_chunks.lock())
    }

    /// Does nothing if the store has `blob`.
    pub async fn copy_from_peer(&self, blob: BlobId, priority: WritePriority) -> Result<(), CopyError> {
        let copy = self.copy_blob(blob, self.peers.catalog.get_stripe_bytes(blob.stripe), priority);
        self.fetch_locks.run_exclusively(blob.get_key(), copy).await
    }

    /// Like [`Self::copy_from_peer`], for one of any number of copies. They take turns in [`COPY_WINDOW_BYTES`].
    pub async fn queue_copy(&self, blob: BlobId, max_length: usize, priority: WritePriority) -> Result<(), CopyError> {
        let copy = async {
            let _permit = self.copy_window.acquire_many(max_length.min(COPY_WINDOW_BYTES) as u32).await;
            self.copy_blob(blob, max_length, priority).await?;
            self.urgent_copy_count.fetch_add(u64::from(priority != WritePriority::Repair), Ordering::Relaxed);
            Ok(())
        };
        self.fetch_locks.run_exclusively(blob.get_key(), copy).await
    }

    async fn copy_blob(&self, blob: BlobId, max_length: usize, priority: WritePriority) -> Result<(), CopyError> {
        if !self.contains_blob(blob) {
            let _reservation = self.cache.reserve_bytes(max_length);
            let (blob, data) = self.fetch_blob(blob).await.map_err(CopyError::Fetch)?;
            self.restore_blob(blob, data, priority).await.map_err(CopyError::Store)?;
        }
        Ok(())
    }

    pub async fn load_weights(&self, stripe: StripeIndex, hash: Hash) -> Result<Weights, ApiError> {
        let size_bytes = self.peers.catalog.get_stripe_bytes(stripe);
        let blob = BlobId::for_weights(stripe, hash);
        let load = || async { Ok(Weights::from_blob(self.load_blob(blob).await?).into_bytes()) };
        self.cache.get_or_load(blob.get_key(), size_bytes, load).await.map(Weights::from_aligned_bytes)
    }

    /// Reads those of the weights `blobs` that are stored and not cached. They stay cached while the result exists.
    pub async fn prefetch_weights(&self, blobs: Vec<BlobId>) -> Vec<Bytes> {
        let keys = Vec::from_iter(blobs.iter().map(BlobId::get_key).filter(|key| !self.cache.contains_key(key)));
        // A single read gains nothing here.
        if keys.len() < 2 {
            return Vec::new();
        }
        let insert =
            |(key, data): (_, Option<_>)| Some(self.cache.insert_entry(key, Weights::from_blob(data?).into_bytes()));
        let blobs = self.store.get_batch(keys.clone()).await;
        keys.into_iter().zip(blobs).filter_map(insert).collect()
    }

    /// Returns `local_limit` if the store has all the weights `hashes`. Work that may wait for a peer has a separate limit,
    /// so that it cannot block the work on other stripes.
    pub fn select_work_limit<'a>(
        &'a self,
        local_limit: &'a WorkLimit,
        stripe: StripeIndex,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> &'a WorkLimit {
        let is_local = hashes.into_iter().all(|hash| self.store.contains(&BlobKey::Weights { stripe, hash }));
        if is_local { local_limit } else { &self.fetching_limit }
    }
}

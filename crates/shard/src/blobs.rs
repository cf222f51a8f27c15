//! Reads chunks and weights from the local store or, when it lacks them, from another replica.
//!
//! Whatever comes from a peer is verified against its hash, and stored if this node holds the stripe.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use moefed_platform::Lane;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::{ApiError, ErrorCode, Hash, NodeId, StripeIndex, SubmissionId, Version};
use moefed_store::{BlobKey, Store, StoreError};

use crate::arrivals::ArrivingChunks;
use crate::cache::{Cache, attach_reservation};
use crate::chunk::Chunk;
use crate::ledger_view::{LedgerReader, get_layout};
use crate::memory::WorkLimit;
use crate::peer_api::format_read_operation;
use crate::peers::Peers;
use crate::weights::Weights;

/// A chunk of `submission` or, without one, a stripe's weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlobId {
    pub stripe: StripeIndex,
    pub hash: Hash,
    pub submission: Option<SubmissionId>,
}

impl BlobId {
    pub fn for_weights(stripe: StripeIndex, hash: Hash) -> Self {
        Self { stripe, hash, submission: None }
    }

    pub fn get_key(&self) -> BlobKey {
        match self.submission {
            Some(submission) => BlobKey::Chunk { submission, stripe: self.stripe },
            None => BlobKey::Weights { stripe: self.stripe, hash: self.hash },
        }
    }

    pub async fn verify_hash(&self, data: &Bytes) -> Result<(), ApiError> {
        let data = data.clone();
        match run_sized_compute(data.len(), move || Hash::compute(&data)).await {
            actual if actual == self.hash => Ok(()),
            actual => Err(ApiError::invalid_input(format!("{self} has hash {actual}, expected {}", self.hash))),
        }
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.submission {
            Some(submission) => {
                write!(formatter, "the chunk of submission {submission:.16} for stripe {}", self.stripe)
            }
            None => write!(formatter, "weights {:.16} of stripe {}", self.hash, self.stripe),
        }
    }
}

pub(crate) struct Blobs {
    node_id: NodeId,
    store: Store,
    ledger: LedgerReader,
    peers: Arc<Peers>,
    /// Holds the bases that chunks are decoded against, the versions that downloads are encoded from, and downloads.
    pub cache: Cache,
    pub decoding_limit: WorkLimit,
    pub encoding_limit: WorkLimit,
    fetching_limit: WorkLimit,
    pub arriving_chunks: ArrivingChunks,
    pub repaired_count: AtomicU64,
}

impl Blobs {
    pub fn new(node_id: NodeId, store: Store, ledger: LedgerReader, peers: Arc<Peers>, cache: Cache) -> Self {
        Self {
            node_id,
            store,
            ledger,
            peers,
            cache,
            decoding_limit: WorkLimit::default(),
            encoding_limit: WorkLimit::default(),
            fetching_limit: WorkLimit::default(),
            arriving_chunks: ArrivingChunks::default(),
            repaired_count: AtomicU64::new(0),
        }
    }

    /// Stores `data`, which has been verified against `blob.hash`, durably.
    pub async fn put_blob(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        self.store.put(blob.get_key(), blob.hash, data).await.map_err(|error| {
            let code = if matches!(error, StoreError::DiskFull) { ErrorCode::DiskFull } else { ErrorCode::Unavailable };
            ApiError::new(code, format!("node {} cannot store {blob}: {error}", self.node_id))
        })
    }

    pub async fn put_weights(&self, stripe: StripeIndex, hash: Hash, weights: Weights) -> Result<(), ApiError> {
        let data = self.cache.insert_entry(BlobKey::Weights { stripe, hash }, weights.into_bytes());
        self.put_blob(BlobId::for_weights(stripe, hash), data).await
    }

    /// Makes the weights `hash` the first to leave the cache.
    pub fn demote_weights(&self, stripe: StripeIndex, hash: Hash) {
        self.cache.demote_entry(&BlobKey::Weights { stripe, hash });
    }

    pub async fn load_chunk(&self, chunk: &Chunk) -> Result<Bytes, ApiError> {
        let reservation = self.cache.reserve_bytes(chunk.get_info().length as usize);
        Ok(attach_reservation(self.load_blob(chunk.get_blob()).await?, reservation))
    }

    async fn load_blob(&self, blob: BlobId) -> Result<Bytes, ApiError> {
        if let Some(data) = self.store.get(&blob.get_key()).await {
            return Ok(data);
        }
        let data = self.fetch_blob(blob).await?;
        if self.ledger.read(|ledger| ledger.get_placement().get_stripe(blob.stripe).is_held_by(self.node_id)) {
            // A full disk must not block a publication. Repair retries the write and reports the blob as missing.
            let _ = self.restore_blob(blob, data.clone()).await;
        }
        Ok(data)
    }

    /// Reads `blob` from another replica.
    pub async fn fetch_blob(&self, blob: BlobId) -> Result<Bytes, ApiError> {
        let placement = self.ledger.read(|ledger| ledger.get_placement().get_stripe(blob.stripe).clone());
        let operation = &format_read_operation(blob);
        let read = |node| async move {
            let data = self.peers.send_request(node, operation, Bytes::new(), Lane::Bulk).await?;
            blob.verify_hash(&data).await?;
            Ok(data)
        };
        let result = self.peers.read_from_any(&placement, read).await;
        result.map_err(|error| ApiError::unavailable(format!("cannot fetch {blob}: {error}")))
    }

    /// Stores a blob that this node should have held already.
    pub async fn restore_blob(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        self.put_blob(blob, data).await?;
        self.repaired_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    pub async fn load_weights(&self, stripe: StripeIndex, hash: Hash) -> Result<Weights, ApiError> {
        let size_bytes = self.ledger.read(get_layout).get_stripe(stripe).get_f32_bytes();
        let blob = BlobId::for_weights(stripe, hash);
        let load = || async { Ok(Weights::from_blob(self.load_blob(blob).await?).into_bytes()) };
        self.cache.get_or_load(blob.get_key(), size_bytes, load).await.map(Weights::from_aligned_bytes)
    }

    pub async fn load_version_weights(&self, stripe: StripeIndex, version: Version) -> Result<Weights, ApiError> {
        self.load_weights(stripe, self.find_weights_hash(stripe, version)?).await
    }

    pub fn find_weights_hash(&self, stripe: StripeIndex, version: Version) -> Result<Hash, ApiError> {
        let hash = self.ledger.read(|ledger| ledger.get_version(version).map(|hashes| hashes[stripe.to_usize()]));
        hash.ok_or_else(|| ApiError::unavailable(format!("version {version} has been released")))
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

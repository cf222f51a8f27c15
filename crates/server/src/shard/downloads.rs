//! Serves chunks to auditors, and published weights, encoded against the stripe that the site holds.
//!
//! Concurrent requests share one encoding, and the cache keeps it for later ones. If the model is too large for the
//! cache, the store keeps it too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use moefed_aggregation::Publisher;
use moefed_blobs::{BlobId, Catalog, Replica, attach_reservation};
use moefed_ledger::Ledger;
use moefed_merge::Chunk;
use moefed_platform::process::{run_sized_compute, spawn};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::layout::Stripe;
use moefed_protocol::{ApiError, ErrorCode, Group, Hash, StripeIndex, SubmissionId};
use moefed_record::encode_message;
use moefed_rpc::Method;
use moefed_store::BlobKey;
use serde::{Deserialize, Serialize};

use super::ledger_view::{LedgerReader, find_retained_weights, get_layout};

pub(super) const ENCODE_WEIGHTS: Method<DownloadRequest, Bytes> = Method::for_download("shard/encode-weights");

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DownloadRequest {
    stripe: StripeIndex,
    hash: Hash,
    held: Option<Hash>,
    format: WeightsFormat,
}

fn encode_download(stripe: &Stripe, weights: &[f32], held: Option<&[f32]>, format: WeightsFormat) -> Vec<u8> {
    // The merge adds a statistic's delta to the exact base, so a site must not subtract a rounded one.
    let round_to_bf16 = |values: &[f32]| moefed_codec::round_to_bf16_except(values, &stripe.list_statistic_ranges());
    match format {
        WeightsFormat::F32 => moefed_codec::encode_weights(weights, held),
        WeightsFormat::Bf16 => {
            let rounded = round_to_bf16(weights);
            let encoded = moefed_codec::encode_weights(&rounded, held.map(round_to_bf16).as_deref());
            [&Hash::compute(bytemuck::cast_slice(&rounded)).0[..], &encoded].concat()
        }
    }
}

pub struct Downloads {
    ledger: Arc<LedgerReader>,
    replica: Arc<Replica>,
    publisher: Arc<Publisher>,
    pub(super) served_bytes: AtomicU64,
}

impl Downloads {
    pub(super) fn new(ledger: Arc<LedgerReader>, replica: Arc<Replica>, publisher: Arc<Publisher>) -> Self {
        Self { ledger, replica, publisher, served_bytes: AtomicU64::new(0) }
    }

    /// Returns a stored chunk, from whichever replica has it.
    pub async fn read_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Result<Bytes, ApiError> {
        let chunk = Chunk::find(submission, self.ledger.load_manifest(submission).await?, stripe)?;
        self.replica.load_chunk(submission, chunk.get_info()).await
    }

    /// Returns the weights `hash` of `stripe`. They are encoded against `held` only if that is retained too.
    pub async fn read_weights(
        &self,
        stripe: StripeIndex,
        hash: Hash,
        held: Option<Hash>,
        format: WeightsFormat,
    ) -> Result<Bytes, ApiError> {
        let placement = self.ledger.read(|ledger| find_retained_weights(ledger, stripe, hash).cloned());
        let placement = placement.ok_or_else(|| {
            let blob = BlobId::for_weights(stripe, hash);
            ApiError::new(ErrorCode::Released, format!("no retained version contains {blob}"))
        })?;
        let layout = self.ledger.read(get_layout);
        if format == WeightsFormat::Bf16 && layout.get_stripe(stripe).group == Group::Frozen {
            return Err(ApiError::invalid_input(format!("stripe {stripe} is frozen and has no bf16 format")));
        }
        let request = DownloadRequest { stripe, hash, held, format };
        let encoded = if placement.is_held_by(self.replica.peers.node_id) && !self.is_merge_pending(stripe, hash) {
            self.load_download(request).await?
        } else {
            let forward = |node| self.replica.peers.call_node(node, &ENCODE_WEIGHTS, &request);
            let reservation = self.replica.cache.reserve_bytes(layout.get_stripe(stripe).get_f32_bytes());
            attach_reservation(self.replica.peers.read_from_any(&placement, forward).await?, reservation)
        };
        self.served_bytes.fetch_add(encoded.len() as u64, Ordering::Relaxed);
        Ok(encoded)
    }

    /// Returns whether the other replicas have published the weights `hash`, and this one is about to compute them.
    fn is_merge_pending(&self, stripe: StripeIndex, hash: Hash) -> bool {
        let key = BlobKey::Weights { stripe, hash };
        self.publisher.is_computing(self.ledger.read(Ledger::get_latest_version))
            && !self.replica.cache.contains_key(&key)
            && !self.replica.store.contains(&key)
    }

    pub(super) async fn serve_forwarded_download(&self, request: DownloadRequest) -> Result<Bytes, ApiError> {
        let find_weights = |ledger: &Ledger| find_retained_weights(ledger, request.stripe, request.hash).map(drop);
        self.ledger.wait_for_entry("the weights", find_weights).await?;
        self.load_download(request).await
    }

    async fn load_download(&self, mut request: DownloadRequest) -> Result<Bytes, ApiError> {
        let DownloadRequest { stripe, hash, .. } = request;
        let size_bytes = self.ledger.read(|ledger| {
            request.held = request.held.filter(|held| find_retained_weights(ledger, stripe, *held).is_some());
            get_layout(ledger).get_stripe(stripe).get_f32_bytes()
        });
        let variant = Hash::compute(&encode_message(&request));
        let key = BlobKey::Download { stripe, hash, variant };
        let mut unstored_checksum = None;
        let checksum_output = &mut unstored_checksum;
        let load = move || async move {
            if let Some(encoded) = self.replica.store.get(&key).await {
                return Ok(encoded);
            }
            let (encoded, checksum) = self.encode_stripe(request, size_bytes).await?;
            *checksum_output = checksum;
            Ok(encoded)
        };
        let encoded = self.replica.cache.get_or_load(key, size_bytes, load).await?;
        if let Some(checksum) = unstored_checksum {
            let (store, stored) = (self.replica.store.clone(), encoded.clone());
            // If the disk is full or behind, the next cache miss encodes the stripe again.
            spawn(async move { store.put(key, checksum, stored).await });
        }
        Ok(encoded)
    }

    /// Returns the download, with its checksum if the store should keep it.
    async fn encode_stripe(
        &self,
        request: DownloadRequest,
        size_bytes: usize,
    ) -> Result<(Bytes, Option<Hash>), ApiError> {
        let DownloadRequest { stripe, hash, format, .. } = request;
        let limit = self.replica.select_work_limit(
            &self.replica.encoding_limit,
            stripe,
            request.held.into_iter().chain([hash]),
        );
        // For the weights and the held weights.
        let _permit = limit.acquire_bytes(2 * size_bytes).await;
        // A cache that has lost the weights will lose their encoding too.
        let should_store = !self.replica.cache.contains_key(&BlobKey::Weights { stripe, hash });
        let weights = self.replica.load_weights(stripe, hash).await?;
        let held = match request.held {
            // The held stripe only saves bytes, so the download goes on without it.
            Some(held) => self.replica.load_weights(stripe, held).await.ok(),
            None => None,
        };
        let layout = self.ledger.read(get_layout);
        let result = run_sized_compute(size_bytes, move || {
            let encoded = encode_download(layout.get_stripe(stripe), &weights, held.as_deref(), format);
            let checksum = should_store.then(|| Hash::compute(&encoded));
            (Bytes::from(encoded.into_boxed_slice()), checksum)
        })
        .await;
        if let Some(held) = request.held {
            self.replica.demote_weights(stripe, held);
        }
        Ok(result)
    }
}

//! Serves chunks to auditors, and published weights, encoded against the stripe that the site holds.
//!
//! Concurrent requests share one encoding, and the cache keeps it for later ones. If the model is too large for the
//! cache, the store keeps it too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, Bytes};
use moefed_aggregation::Publisher;
use moefed_blobs::{BlobId, Catalog, Replica, attach_reservation};
use moefed_codec::WeightQuantizer;
use moefed_ledger::Ledger;
use moefed_merge::Chunk;
use moefed_platform::process::{run_sized_compute, spawn};
use moefed_protocol::api::{Precision, WeightsFormat};
use moefed_protocol::{
    ApiError, ErrorCode, FeatureLevel, Group, Hash, ModelLayout, StripeIndex, StripePlacement, SubmissionId, Version,
};
use moefed_record::encode_message;
use moefed_rpc::Method;
use moefed_store::BlobKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ledger_view::{LedgerReader, find_retained_weights, get_latest_hash, get_layout};

pub(super) const ENCODE_WEIGHTS: Method<DownloadRequest, Bytes> = Method::for_download("shard/encode-weights");

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DownloadRequest {
    pub stripe: StripeIndex,
    pub hash: Hash,
    pub held: Option<Hash>,
    pub format: WeightsFormat,
    /// Selects one quantized copy. Without it, the node chooses by the stripe's last update.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub precision: Option<Precision>,
    /// Set if the site holds a quantized copy of `held`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_precision: Option<Precision>,
    /// Whether the site decodes the methods of feature level 5. The copy does not depend on it.
    #[serde(default, skip_serializing_if = "moefed_protocol::is_default")]
    pub accepts_planes: bool,
}

/// What the ledger knows of the weights whose precision a node selects.
#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct WeightsOrigin {
    /// The weights of the version before the first one that has these weights, if both are retained.
    pub previous: Option<Hash>,
    /// Whether that first version may be a revert or a restore. The ledger records only the latest of those.
    may_be_republished: bool,
    /// Whether the round of that first version is retained, and merged only deltas with noise into these weights.
    is_noisy: bool,
    feature_level: FeatureLevel,
}

fn is_noisy(ledger: &Ledger, round: Version, stripe: StripeIndex) -> bool {
    ledger.get_round(round).is_some_and(|round| round.is_noisy(get_layout(ledger).get_stripe(stripe).group))
}

fn find_weights_origin(ledger: &Ledger, stripe: StripeIndex, hash: Hash) -> Option<WeightsOrigin> {
    let (version, _) = ledger.iterate_versions().find(|(_, hashes)| hashes[stripe.to_usize()] == hash)?;
    let previous_hashes = version.get_previous().and_then(|version| ledger.get_version(version));
    Some(WeightsOrigin {
        previous: previous_hashes.map(|hashes| hashes[stripe.to_usize()]),
        may_be_republished: version <= ledger.get_republished_version(),
        is_noisy: is_noisy(ledger, version, stripe),
        feature_level: ledger.get_feature_level(),
    })
}

fn encode_download(
    layout: &ModelLayout,
    request: DownloadRequest,
    weights: &[f32],
    held: Option<&[f32]>,
    previous: Option<&[f32]>,
    origin: WeightsOrigin,
) -> Vec<u8> {
    let compute_checksum = |values: &[f32]| Hash::compute(bytemuck::cast_slice(values)).0;
    let quantizer = WeightQuantizer::new(layout, request.stripe);
    let held_copy = held.zip(request.held_precision).map(|(held, precision)| quantizer.round_weights(held, precision));
    let held = held_copy.as_deref().or(held);
    match request.format {
        WeightsFormat::F32 => moefed_codec::encode_weights(weights, held),
        WeightsFormat::Bf16 => {
            // The merge adds a statistic's delta to the exact base, so a site must not subtract a rounded one.
            let exact_ranges = layout.get_stripe(request.stripe).list_statistic_ranges();
            let round_to_bf16 = |values: &[f32]| moefed_codec::round_to_bf16_except(values, &exact_ranges);
            let copy = round_to_bf16(weights);
            let encoded = moefed_codec::encode_weights(&copy, held.map(round_to_bf16).as_deref());
            [&compute_checksum(&copy)[..], &encoded].concat()
        }
        WeightsFormat::Quantized => {
            let precision = request.precision.unwrap_or_else(|| {
                if let Some(previous) = previous.filter(|_| origin.is_noisy) {
                    // Small rows and columns have the same noise as the others, so they need no finer step.
                    return quantizer.select_noisy_precision(weights, previous);
                }
                let precision = match origin.may_be_republished {
                    true => quantizer.select_republished_precision(weights, previous),
                    false => quantizer.select_precision(weights, previous),
                };
                quantizer.refine_precision(layout, request.stripe, weights, precision, origin.feature_level)
            });
            let site_level = if request.accepts_planes { FeatureLevel::V5 } else { FeatureLevel::V4 };
            let (copy, encoded) = quantizer.encode_weights(weights, precision, held, site_level);
            [&compute_checksum(&copy)[..], &precision.0.to_le_bytes(), &encoded].concat()
        }
    }
}

pub struct Downloads {
    pub(super) ledger: Arc<LedgerReader>,
    pub(super) replica: Arc<Replica>,
    pub(super) publisher: Arc<Publisher>,
    pub(super) served_bytes: AtomicU64,
    /// By stripe and `accepts_planes`, the newest weights of which this node has served a quantized copy, and that copy's
    /// precision.
    served_copies: Mutex<BTreeMap<(StripeIndex, bool), (Hash, Precision)>>,
}

impl Downloads {
    pub(super) fn new(ledger: Arc<LedgerReader>, replica: Arc<Replica>, publisher: Arc<Publisher>) -> Self {
        Self { ledger, replica, publisher, served_bytes: AtomicU64::new(0), served_copies: Mutex::default() }
    }

    /// Returns a stored chunk, from whichever replica has it. From feature level 5 on the manifest is read only to explain
    /// a failure, because an audit would otherwise decode it once for each of its chunks.
    pub async fn read_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Result<Bytes, ApiError> {
        let blob = BlobId::for_unlisted_chunk(submission, stripe);
        let load_error = match self.ledger.read(Ledger::get_feature_level) >= FeatureLevel::V5 {
            true => match self.replica.load_chunk(blob).await {
                Ok(data) => return Ok(data),
                Err(error) => Some(error),
            },
            false => None,
        };
        let chunk = Chunk::find(submission, self.ledger.load_manifest(submission).await?, stripe)?;
        match load_error {
            Some(error) => Err(error),
            None => self.replica.load_chunk(BlobId::for_chunk(submission, chunk.get_summary())).await,
        }
    }

    /// The weights are encoded against `request.held` only if that is retained too.
    pub async fn read_weights(&self, mut request: DownloadRequest) -> Result<Bytes, ApiError> {
        let DownloadRequest { stripe, hash, format, .. } = request;
        let is_quantized = format == WeightsFormat::Quantized || request.held_precision.is_some();
        let feature_level = self.ledger.read(Ledger::get_feature_level);
        request.accepts_planes &= format == WeightsFormat::Quantized && feature_level >= FeatureLevel::V5;
        if is_quantized && feature_level < FeatureLevel::V2 {
            return Err(ApiError::unavailable("quantized weights require feature level 2: upgrade every node first"));
        }
        let find_placement = |ledger: &Ledger| find_retained_weights(ledger, stripe, hash).cloned();
        // This node may not have applied the publication yet.
        let placement = tokio::select! {
            biased;
            placement = self.ledger.wait_for(find_placement) => Some(placement),
            result = self.ledger.0.wait_for_read_barrier() => result.map(|_| self.ledger.read(find_placement))?,
        };
        let placement = placement.ok_or_else(|| {
            let blob = BlobId::for_weights(stripe, hash);
            ApiError::new(ErrorCode::Released, format!("no retained version contains {blob}"))
        })?;
        let layout = self.ledger.read(get_layout);
        if format != WeightsFormat::F32 && layout.get_stripe(stripe).group == Group::Frozen {
            return Err(ApiError::invalid_input(format!("stripe {stripe} is frozen and has only the f32 format")));
        }
        let encoded = if placement.is_held_by(self.replica.peers.node_id) {
            self.load_download(request, self.is_merge_pending(stripe, hash).then_some(&placement)).await?
        } else {
            let reservation = self.replica.cache.reserve_bytes(layout.get_stripe(stripe).get_f32_bytes());
            attach_reservation(self.forward_download(request, &placement).await?, reservation)
        };
        self.served_bytes.fetch_add(encoded.len() as u64, Ordering::Relaxed);
        Ok(encoded)
    }

    async fn forward_download(&self, request: DownloadRequest, placement: &StripePlacement) -> Result<Bytes, ApiError> {
        let peers = &self.replica.peers;
        peers.read_from_any(placement, |node| peers.call_node(node, &ENCODE_WEIGHTS, &request)).await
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
        self.load_download(request, None).await
    }

    /// With `sources`, a cache miss fetches the encoding from another of those replicas.
    async fn load_download(
        &self,
        mut request: DownloadRequest,
        sources: Option<&StripePlacement>,
    ) -> Result<Bytes, ApiError> {
        let DownloadRequest { stripe, hash, .. } = request;
        let needs_update = request.format == WeightsFormat::Quantized && request.precision.is_none();
        let (is_latest, origin) = self.ledger.read(|ledger| {
            request.held = request.held.filter(|held| find_retained_weights(ledger, stripe, *held).is_some());
            let origin = needs_update.then(|| find_weights_origin(ledger, stripe, hash)).flatten();
            (get_latest_hash(ledger, stripe) == hash, origin.unwrap_or_default())
        });
        // A cache that has lost the weights will lose their encoding too.
        let should_store = !self.replica.cache.contains_key(&BlobKey::Weights { stripe, hash });
        let load = || async {
            match sources {
                Some(placement) => self.forward_download(request, placement).await,
                None => self.encode_within_limit(request, origin).await,
            }
        };
        let encoded = self.load_variant(request, origin, should_store, load).await?;
        if needs_update && is_latest {
            let precision = Precision((&encoded[size_of::<Hash>()..]).get_u64_le());
            self.served_copies.lock().insert((stripe, request.accepts_planes), (hash, precision));
        }
        Ok(encoded)
    }

    /// Returns the requests that sites are likely to send for the weights `hash`, which are the latest or the closing
    /// round's: the whole stripe after an import, and after a merge the difference from the copy that this node has served.
    pub(super) fn list_likely_requests(
        &self,
        stripe: StripeIndex,
        hash: Hash,
    ) -> (Vec<DownloadRequest>, WeightsOrigin) {
        let origin = self.ledger.read(|ledger| {
            find_weights_origin(ledger, stripe, hash).unwrap_or_else(|| WeightsOrigin {
                previous: Some(get_latest_hash(ledger, stripe)),
                may_be_republished: false,
                is_noisy: is_noisy(ledger, ledger.get_latest_version().get_next(), stripe),
                feature_level: ledger.get_feature_level(),
            })
        });
        let find_request = |accepts_planes| {
            let (held, held_precision) = self.served_copies.lock().get(&(stripe, accepts_planes)).copied().unzip();
            let is_likely = held.is_some() || accepts_planes == (origin.feature_level >= FeatureLevel::V5);
            let (format, precision) = (WeightsFormat::Quantized, None);
            let request = DownloadRequest { stripe, hash, held, format, precision, held_precision, accepts_planes };
            (is_likely && held == origin.previous && origin.feature_level >= FeatureLevel::V2).then_some(request)
        };
        ([true, false].into_iter().filter_map(find_request).collect(), origin)
    }

    /// Returns the response to `request` from the cache, from the store or from `load`.
    pub(super) async fn load_variant<F: Future<Output = Result<Bytes, ApiError>>>(
        &self,
        request: DownloadRequest,
        origin: WeightsOrigin,
        should_store: bool,
        load: impl FnOnce() -> F,
    ) -> Result<Bytes, ApiError> {
        let DownloadRequest { stripe, hash, .. } = request;
        let key = BlobKey::Download { stripe, hash, variant: Hash::compute(&encode_message(&(request, origin))) };
        let mut is_unstored = false;
        let read_or_load = || async {
            if let Some(encoded) = self.replica.store.get(&key).await {
                return Ok(encoded);
            }
            is_unstored = true;
            load().await
        };
        let encoded = self.replica.cache.get_or_load(key, self.ledger.get_stripe_bytes(stripe), read_or_load).await?;
        if should_store && is_unstored {
            let (store, stored) = (self.replica.store.clone(), encoded.clone());
            // If the disk is full or behind, the next cache miss encodes the stripe again.
            spawn(async move {
                let (checksum, stored) =
                    run_sized_compute(stored.len(), move || (Hash::compute(&stored), stored)).await;
                store.put(key, checksum, stored).await
            });
        }
        Ok(encoded)
    }

    pub(super) async fn encode_within_limit(
        &self,
        request: DownloadRequest,
        origin: WeightsOrigin,
    ) -> Result<Bytes, ApiError> {
        let hashes = [request.held, origin.previous, Some(request.hash)].into_iter().flatten();
        let limit = self.replica.select_work_limit(&self.replica.encoding_limit, request.stripe, hashes);
        // For the weights and the held weights, and for a rounded copy of each.
        let buffer_count = if request.format == WeightsFormat::F32 { 2 } else { 4 };
        let _permit = limit.acquire_bytes(buffer_count * self.ledger.get_stripe_bytes(request.stripe)).await;
        self.encode_stripe(request, origin).await
    }

    pub(super) async fn encode_stripe(
        &self,
        request: DownloadRequest,
        origin: WeightsOrigin,
    ) -> Result<Bytes, ApiError> {
        let DownloadRequest { stripe, hash, .. } = request;
        let earlier_hashes = BTreeSet::from_iter(request.held.into_iter().chain(origin.previous));
        let weights = self.replica.load_weights(stripe, hash).await?;
        let mut earlier_weights = BTreeMap::new();
        for hash in earlier_hashes.iter().copied() {
            // Earlier weights only save bytes, so the download goes on without them.
            earlier_weights.extend(self.replica.load_weights(stripe, hash).await.map(|weights| (hash, weights)));
        }
        let layout = self.ledger.read(get_layout);
        let encoded = run_sized_compute(size_of_val(&*weights), move || {
            let [held, previous] = [request.held, origin.previous].map(|hash| Some(&**earlier_weights.get(&hash?)?));
            Bytes::from(encode_download(&layout, request, &weights, held, previous, origin).into_boxed_slice())
        })
        .await;
        earlier_hashes.into_iter().for_each(|hash| self.replica.demote_weights(stripe, hash));
        Ok(encoded)
    }
}

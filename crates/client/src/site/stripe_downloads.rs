//! Fetches stripes into the cache. Small quantized ones that have the same first replica share a request.
//!
//! A stripe enters the cache only after its hash has been verified, if the decoding is [`Decoding::AtOnce`]. One that
//! fails is requested again, alone and whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::weights_batch::{MAX_BATCHED_STRIPE_BYTES, MAX_BATCHED_STRIPE_COUNT};
use moefed_protocol::{FeatureLevel, ModelLayout, Version};

use super::downloader::Downloader;
use crate::weights::{StripeKey, StripeRequest, fetch_batch};
use crate::{ClientError, Result};

/// About one difference of a full-size stripe, so that a batch needs no other window or timeout.
const MAX_BATCH_BYTES: u64 = 192 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Decoding {
    AtOnce,
    /// A quantized stripe is stored as it arrives, unless it must end its chain. Its first read verifies it.
    OnUse,
    /// Like `OnUse`, and no file of an earlier process is verified either. The caller reads every stripe next.
    InExport,
}

impl Downloader {
    /// Divides `keys` into requests, each with its estimated bytes.
    pub(super) fn batch_stripes(&self, layout: &ModelLayout, keys: Vec<StripeKey>) -> Vec<(Vec<StripeKey>, u64)> {
        let may_batch = self.rounds.get_last_round().is_some_and(|round| round.get_feature_level() >= FeatureLevel::V3);
        let (mut batches, mut open_batches) = (Vec::<(Vec<StripeKey>, u64)>::new(), BTreeMap::<_, usize>::new());
        for key in keys {
            let size_bytes = key.estimate_encoded_bytes(layout, self.cache.find_held(key).is_some());
            let may_share = may_batch
                && (key.format, key.precision) == (WeightsFormat::Quantized, None)
                && layout.get_stripe(key.stripe).get_f32_bytes() <= MAX_BATCHED_STRIPE_BYTES;
            let replica = may_share.then(|| self.connection.get_first_replica(key.stripe));
            match replica.and_then(|replica| open_batches.get(&replica)).map(|index| &mut batches[*index]) {
                Some((batch, batch_bytes))
                    if batch.len() < MAX_BATCHED_STRIPE_COUNT && *batch_bytes + size_bytes <= MAX_BATCH_BYTES =>
                {
                    batch.push(key);
                    *batch_bytes += size_bytes;
                }
                _ => {
                    open_batches.extend(replica.map(|replica| (replica, batches.len())));
                    batches.push((vec![key], size_bytes));
                }
            }
        }
        batches
    }

    /// Stores the stripes of one request in the cache, and returns the bytes that each took.
    pub(super) async fn download_batch(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        keys: &[StripeKey],
        decoding: Decoding,
    ) -> Result<Vec<u64>> {
        let mut requests = Vec::new();
        for key in keys {
            requests.push(self.build_stripe_request(layout, *key, decoding).await);
        }
        let responses = fetch_batch(&self.connection, version, &requests).await?;
        let store = |(request, encoded)| self.store_response(layout, version, request, encoded, decoding, drop);
        let results = try_join_all(requests.into_iter().zip(responses).map(store)).await?;
        Ok(results.into_iter().map(|((), byte_count)| byte_count).collect())
    }

    /// Stores one stripe in the cache, and returns its weights.
    pub(super) async fn download_stripe(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        key: StripeKey,
    ) -> Result<Vec<f32>> {
        let request = self.build_stripe_request(layout, key, Decoding::AtOnce).await;
        let encoded = key.fetch_encoded(&self.connection, version, request.held).await?;
        Ok(self.store_response(layout, version, request, encoded, Decoding::AtOnce, |weights| weights).await?.0)
    }

    async fn build_stripe_request(
        &self,
        layout: &Arc<ModelLayout>,
        key: StripeKey,
        decoding: Decoding,
    ) -> StripeRequest {
        let mut held = self.cache.find_held(key);
        // A killed process can leave a partial file, and a difference against it would have to be downloaded again.
        if let Some(held_key) = held
            && decoding != Decoding::InExport
            && self.cache.get_verification(held_key) == Some(false)
            && self.read_cached(layout, held_key).await.is_none()
        {
            held = None;
        }
        StripeRequest { key, held }
    }

    /// Returns the result of `consume` for the stripe's weights, which are empty unless they were decoded, and
    /// the bytes that they took.
    async fn store_response<T: Send + 'static>(
        &self,
        layout: &Arc<ModelLayout>,
        version: Version,
        StripeRequest { mut key, mut held }: StripeRequest,
        mut encoded: Bytes,
        decoding: Decoding,
        consume: fn(Vec<f32>) -> T,
    ) -> Result<(T, u64)> {
        let (mut byte_count, size_bytes) = (0, layout.get_stripe(key.stripe).get_f32_bytes());
        loop {
            byte_count += encoded.len() as u64;
            let (cache, layout) = (self.cache.clone(), layout.clone());
            let store = move || {
                let (checksum, frame) = key.parse_response(&layout, &encoded)?;
                let held = held.filter(|_| moefed_codec::requires_base(frame));
                if decoding != Decoding::AtOnce && cache.try_write_encoded(key, checksum, frame, held)? {
                    return Ok(consume(Vec::new()));
                }
                let held_weights = held.and_then(|held| cache.read_stripe(&layout, held));
                let weights = key.decode_weights(&layout, (checksum, frame), held_weights.as_deref())?;
                if !cache.try_write_encoded(key, checksum, frame, held)? {
                    cache.write_stripe(key, checksum, &weights)?;
                }
                Ok(consume(weights))
            };
            let decode_permit = self.decode_permits.acquire().await;
            match run_sized_compute(size_bytes, store).await {
                // The held stripe may have been damaged, so the next request asks for the whole stripe.
                Err(ClientError::InvalidResponse(_)) if held.is_some() => held = None,
                result => return Ok((result?, byte_count)),
            }
            drop(decode_permit);
            encoded = key.fetch_encoded(&self.connection, version, None).await?;
        }
    }
}

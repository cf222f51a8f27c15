//! A submission's chunk for one stripe, and its decoding.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process::run_sized_compute;
use moefed_protocol::{
    ApiError, ChunkInfo, Manifest, MergePolicy, ModelLayout, StripeIndex, SubmissionId, TokenCounts,
};

use crate::blobs::{BlobId, Blobs};
use crate::ledger_view::HeldStripes;

/// A longer decode buffer is not kept, because each of the many threads for blocking work would keep one.
const MAX_REUSED_PARAMETER_COUNT: usize = 128 << 10;

thread_local! {
    /// Reused, so that decoding touches no fresh pages. The decoder overwrites all of it.
    static DECODE_BUFFER: RefCell<Vec<f32>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone)]
pub(crate) struct Chunk {
    pub submission: SubmissionId,
    pub manifest: Arc<Manifest>,
    /// See [`moefed_merge::count_other_tokens`]. It is 0 until the plan of a round sets it.
    pub other_token_count: u64,
    index: usize,
}

impl Chunk {
    pub fn find(submission: SubmissionId, manifest: Arc<Manifest>, stripe: StripeIndex) -> Result<Self, ApiError> {
        match manifest.chunks.binary_search_by_key(&stripe, |chunk| chunk.stripe) {
            Ok(index) => Ok(Self { submission, manifest, other_token_count: 0, index }),
            Err(_) => Err(ApiError::invalid_input(format!("submission {submission} has no chunk for stripe {stripe}"))),
        }
    }

    pub fn iterate_held(
        submission: SubmissionId,
        manifest: &Arc<Manifest>,
        held_stripes: &HeldStripes,
    ) -> impl Iterator<Item = Self> {
        let indexes = (0..manifest.chunks.len()).filter(|index| held_stripes.contains(manifest.chunks[*index].stripe));
        indexes.map(move |index| Self { submission, manifest: manifest.clone(), other_token_count: 0, index })
    }

    pub fn get_info(&self) -> &ChunkInfo {
        &self.manifest.chunks[self.index]
    }

    pub fn get_capped_tokens(&self, policy: &MergePolicy) -> TokenCounts {
        moefed_merge::apply_token_cap(&self.manifest.tokens, self.other_token_count, policy)
    }

    pub fn get_blob(&self) -> BlobId {
        BlobId { stripe: self.get_info().stripe, hash: self.get_info().hash, submission: Some(self.submission) }
    }

    /// Decodes `encoded` and passes the deltas to `consume` on the same core, while they are in its cache.
    pub async fn decode_deltas<T: Send + 'static>(
        &self,
        encoded: Bytes,
        layout: &ModelLayout,
        blobs: &Blobs,
        consume: impl FnOnce(&[f32]) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let stripe = self.get_info().stripe;
        let (group, parameter_count) = (layout.get_stripe(stripe).group, layout.get_stripe(stripe).parameter_count);
        let size_bytes = layout.get_stripe(stripe).get_f32_bytes();
        let find_base_hash = || blobs.find_weights_hash(stripe, self.manifest.base_version);
        let base_hash = moefed_codec::requires_base(&encoded).then(find_base_hash).transpose()?;
        let _permit = blobs.select_work_limit(&blobs.decoding_limit, stripe, base_hash).acquire_bytes(size_bytes).await;
        let base = match base_hash {
            Some(hash) => Some(blobs.load_weights(stripe, hash).await?),
            None => None,
        };
        let decode = move |buffer: &mut Vec<f32>| {
            if buffer.len() < parameter_count {
                buffer.resize(parameter_count, 0.0);
            }
            let deltas = &mut buffer[..parameter_count];
            moefed_codec::decode_delta(&encoded, base.as_deref(), deltas).map(|()| consume(deltas))
        };
        let result = run_sized_compute(size_bytes, move || match parameter_count {
            ..=MAX_REUSED_PARAMETER_COUNT => DECODE_BUFFER.with_borrow_mut(decode),
            _ => decode(&mut Vec::new()),
        })
        .await;
        result
            .map_err(|error| ApiError::invalid_input(format!("cannot decode {} of {group}: {error}", self.get_blob())))
    }
}

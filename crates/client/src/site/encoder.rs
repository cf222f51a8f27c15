//! Encodes the stripes of one input. The chunk of a stripe is the same in every pass, unless the source or the cached
//! base has changed. Methods block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_codec::DeltaOptions;
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::limits::{MAX_ABS_DELTA, MAX_ABS_STATISTIC_DELTA};
use moefed_protocol::{ChunkInfo, Encoding, Hash, ModelLayout, StripeIndex, TensorRole, TensorSet};
use parking_lot::Mutex;

use super::SubmissionInput;
use super::cache::WeightsCache;
use super::largest_delta::LargestDelta;
use crate::weights::compute_weights_hash;
use crate::{ClientError, Result};

/// Holds the quantized chunks of 40 experts of 40 MB.
const MAX_RETAINED_BYTES: usize = 192 << 20;

/// Chunks of the first pass that the second need not encode again.
#[derive(Default)]
pub(super) struct RetainedChunks {
    chunks: BTreeMap<StripeIndex, Vec<u8>>,
    byte_count: usize,
}

pub(super) struct StripeEncoder {
    pub layout: Arc<ModelLayout>,
    pub cache: Arc<WeightsCache>,
    pub options: DeltaOptions,
    pub input: SubmissionInput,
    pub retained: Mutex<RetainedChunks>,
}

/// What the manifest and the spool's entry record about one stripe.
pub(super) struct StripeSummary {
    pub chunk: ChunkInfo,
    pub raw_hash: Hash,
    pub largest_delta: LargestDelta,
    /// The index of each shared tensor in the stripe, and whether any of its deltas there is not zero.
    shared_tensors: Vec<(usize, bool)>,
}

/// Returns the shared tensors whose deltas are all zero. It depends on nothing but what is sent, so it discloses nothing.
pub(super) fn find_unchanged_tensors(summaries: &[StripeSummary]) -> TensorSet {
    let slices = summaries.iter().flat_map(|summary| summary.shared_tensors.iter().copied());
    let changed = BTreeSet::from_iter(slices.clone().filter_map(|(index, has_changed)| has_changed.then_some(index)));
    slices.map(|(index, _)| index).filter(|index| !changed.contains(index)).collect()
}

impl StripeEncoder {
    /// Returns the chunk of `stripe` and its summary, or an error if a delta is invalid.
    pub fn validate_and_encode_stripe(&self, stripe: StripeIndex) -> Result<(Vec<u8>, StripeSummary)> {
        let base = self.read_base(stripe);
        let deltas = self.read_deltas(stripe, base.as_deref())?;
        let largest_delta = self.validate_deltas(stripe, &deltas)?;
        let raw_hash = compute_weights_hash(&deltas);
        let encoded = self.encode_deltas(stripe, &deltas, base.as_deref());
        let chunk = ChunkInfo { stripe, hash: Hash::compute(&encoded), length: encoded.len() as u32 };
        let shared_tensors = (self.layout.get_stripe(stripe).slices.iter())
            .filter(|slice| self.layout.get_tensors()[slice.tensor_index].role == TensorRole::Shared)
            .map(|slice| (slice.tensor_index, deltas[slice.stripe_range.clone()].iter().any(|delta| *delta != 0.0)))
            .collect();
        Ok((encoded, StripeSummary { chunk, raw_hash, largest_delta, shared_tensors }))
    }

    /// Keeps a quantized chunk for [`Self::reproduce_chunk`]. Other chunks are nearly as large as their deltas.
    pub fn retain_chunk(&self, stripe: StripeIndex, encoded: &[u8]) {
        let mut retained = self.retained.lock();
        if self.input.encoding == Encoding::Quantized && retained.byte_count + encoded.len() <= MAX_RETAINED_BYTES {
            retained.byte_count += encoded.len();
            retained.chunks.insert(stripe, encoded.to_vec());
        }
    }

    /// Returns the bytes of `chunk`, or `None` if its stripe now encodes to other bytes.
    pub fn reproduce_chunk(&self, chunk: ChunkInfo) -> Result<Option<Vec<u8>>> {
        if let Some(encoded) = self.retained.lock().chunks.remove(&chunk.stripe) {
            return Ok(Some(encoded));
        }
        let base = self.read_base(chunk.stripe);
        let deltas = self.read_deltas(chunk.stripe, base.as_deref())?;
        let encoded = self.encode_deltas(chunk.stripe, &deltas, base.as_deref());
        Ok((Hash::compute(&encoded) == chunk.hash).then_some(encoded))
    }

    pub fn compute_raw_hash(&self, stripe: StripeIndex) -> Result<Hash> {
        Ok(compute_weights_hash(&self.read_deltas(stripe, None)?))
    }

    /// Returns the largest delta outside the statistics, to which the cluster's `max_abs_delta` does not apply.
    fn validate_deltas(&self, stripe: StripeIndex, deltas: &[f32]) -> Result<LargestDelta> {
        let mut largest = LargestDelta::find_in_range(stripe, deltas, 0..0);
        for (range, is_statistic) in self.layout.get_stripe(stripe).iterate_ranges() {
            let candidate = LargestDelta::find_in_range(stripe, deltas, range);
            candidate.check_limit(&self.layout, if is_statistic { MAX_ABS_STATISTIC_DELTA } else { MAX_ABS_DELTA })?;
            if !is_statistic && candidate.get_magnitude() > largest.get_magnitude() {
                largest = candidate;
            }
        }
        Ok(largest)
    }

    fn encode_deltas(&self, stripe: StripeIndex, deltas: &[f32], base: Option<&[f32]>) -> Vec<u8> {
        // Every router row stays exact, because the `gate_weighting` of the round that merges them is not yet known.
        let slices = &self.layout.get_stripe(stripe).slices;
        moefed_codec::encode_slices(deltas, base, slices, self.options)
    }

    /// Returns `None` if the encoding has no use for the base, or the cache lacks it. A site that synced a rounded copy
    /// may also hold the exact stripe, but it did not train from that one, so its source must not subtract it.
    fn read_base(&self, stripe: StripeIndex) -> Option<Vec<f32>> {
        let key = self.cache.get_base_key(self.input.base_version, stripe)?;
        let is_used = self.input.encoding == Encoding::Lossless && key.format == WeightsFormat::F32;
        is_used.then(|| self.cache.read_stripe(&self.layout, key))?
    }

    fn read_deltas(&self, stripe: StripeIndex, base: Option<&[f32]>) -> Result<Vec<f32>> {
        let mut deltas = vec![0.0; self.layout.get_stripe(stripe).parameter_count];
        self.input.deltas.read_deltas(stripe, base, &mut deltas).map_err(ClientError::InvalidInput)?;
        Ok(deltas)
    }
}

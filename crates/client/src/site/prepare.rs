//! Turns deltas into a spooled submission, or finds the one that the same input already has.
//!
//! The first input for a base version is validated, hashed and encoded in one parallel pass. A later one is hashed
//! first, because it is usually a retry.

use std::sync::Arc;

use moefed_platform::process::{generate_random_u64, run_blocking, run_compute};
use moefed_protocol::api::WeightsFormat;
use moefed_protocol::limits::MAX_ABS_DELTA;
use moefed_protocol::{
    ChunkInfo, Encoding, Hash, Manifest, ModelLayout, Receipt, StripeIndex, SubmissionId, TokenCounts, Version,
};
use moefed_record::encode_message;

use super::Site;
use super::spool::{ChunkWriter, LargestDelta, SpoolEntry, SpooledSubmission};
use super::submissions::{InputKey, InputRecord};
use crate::stripe_io::{map_stripes, read_source};
use crate::weights::{StripeKey, compute_weights_hash};
use crate::{ClientError, Event, Result, StripeSource};

#[derive(Clone)]
pub struct SubmissionInput {
    pub base_version: Version,
    pub tokens: TokenCounts,
    pub encoding: Encoding,
    /// The stripes of the gate and of the experts in `tokens`.
    pub deltas: Arc<dyn StripeSource>,
}

/// A submission that no longer needs its deltas.
pub struct PreparedSubmission(pub(super) Prepared);

pub(super) enum Prepared {
    Spooled(Arc<SpooledSubmission>),
    /// The input was decided earlier, and its spool is gone.
    Decided(Receipt),
}

impl PreparedSubmission {
    pub fn get_id(&self) -> SubmissionId {
        match &self.0 {
            Prepared::Spooled(submission) => submission.get_id(),
            Prepared::Decided(receipt) => receipt.submission_id,
        }
    }

    /// Returns the bytes in the spool.
    pub fn get_encoded_bytes(&self) -> u64 {
        match &self.0 {
            Prepared::Spooled(submission) => submission.entry.manifest.get_encoded_bytes(),
            Prepared::Decided(_) => 0,
        }
    }
}

struct EncodedStripe {
    chunk: ChunkInfo,
    offset: u64,
    raw_hash: Hash,
    largest_delta: LargestDelta,
}

impl LargestDelta {
    /// A NaN counts as larger than any other value.
    fn find_in_stripe(stripe: StripeIndex, deltas: &[f32]) -> Self {
        let get_magnitude = |delta: &f32| delta.abs().to_bits();
        let largest = deltas.iter().map(get_magnitude).max().unwrap_or(0);
        let position = deltas.iter().position(|delta| get_magnitude(delta) == largest).unwrap_or(0);
        Self { stripe, position, value: deltas[position] }
    }

    pub(super) fn check_limit(&self, layout: &ModelLayout, max_abs_delta: f32) -> Result<()> {
        if self.value.abs() < max_abs_delta {
            return Ok(());
        }
        let (tensor, offset) = layout.locate_parameter(self.stripe, self.position);
        Err(ClientError::InvalidInput(format!(
            "element {offset} of the delta of tensor {} is {:?}, expected a finite magnitude below {max_abs_delta}",
            tensor.name, self.value
        )))
    }
}

fn build_input_key(input: &SubmissionInput, raw_hashes: &[Hash]) -> InputKey {
    InputKey {
        base_version: input.base_version,
        input_hash: Hash::compute(&encode_message(&(&input.tokens, raw_hashes))),
    }
}

impl Site {
    /// Validates and encodes `input` into the spool. An input that was prepared before keeps its submission id.
    /// The spool survives a crash of the process from now on, and a power loss once its upload has started.
    pub async fn prepare(&self, input: SubmissionInput) -> Result<PreparedSubmission> {
        self.prepare_input(&input, false).await.map(PreparedSubmission)
    }

    /// With `is_spool_damaged`, encodes the input again even if it is spooled.
    pub(super) async fn prepare_input(&self, input: &SubmissionInput, is_spool_damaged: bool) -> Result<Prepared> {
        let layout = self.get_layout().await?;
        input.tokens.validate(&layout, u32::MAX).map_err(|error| ClientError::InvalidInput(error.message))?;
        let stripes = layout.list_submission_stripes(input.tokens.iterate_experts());
        self.connection.start_connecting(&stripes);
        let _prepare_guard = self.state.prepare_lock.lock().await;
        let mut previous = None;
        if let Some(key) = self.find_input_key(&layout, input, &stripes).await? {
            let directory = self.directory.clone();
            let read_files = move || Ok::<_, ClientError>((directory.read_input(key)?, directory.read_receipt(key)?));
            previous = match (self.spool.find_submission(key), run_blocking(read_files).await?) {
                (Some(spooled), _) if !is_spool_damaged => return Ok(self.announce_submission(spooled)),
                (Some(spooled), _) => Some(spooled.entry.record.clone()),
                (None, (_, Some(receipt))) if self.is_settled(&receipt) => return Ok(Prepared::Decided(receipt)),
                (None, (record, _)) => record,
            };
        }
        Ok(self.announce_submission(self.spool_input(&layout, input, stripes, previous).await?))
    }

    fn announce_submission(&self, submission: Arc<SpooledSubmission>) -> Prepared {
        let (submission_id, manifest) = (submission.get_id(), &submission.entry.manifest);
        self.connection.emit_event(Event::SubmissionPrepared { submission_id, manifest });
        Prepared::Spooled(submission)
    }

    /// Returns `None`, without reading the deltas, if no earlier input has the same base version.
    async fn find_input_key(
        &self,
        layout: &Arc<ModelLayout>,
        input: &SubmissionInput,
        stripes: &[StripeIndex],
    ) -> Result<Option<InputKey>> {
        let (directory, base_version) = (self.directory.clone(), input.base_version);
        let is_base_spooled =
            self.spool.list_submissions().iter().any(|other| other.entry.key.base_version == base_version);
        if !is_base_spooled && !run_blocking(move || directory.has_inputs(base_version)).await? {
            return Ok(None);
        }
        let hash_stripe = |stripe| {
            let (layout, deltas) = (layout.clone(), input.deltas.clone());
            run_compute(move || Ok(compute_weights_hash(&read_source(&*deltas, &layout, stripe)?)))
        };
        Ok(Some(build_input_key(input, &map_stripes(layout, stripes.to_vec(), hash_stripe).await?)))
    }

    /// Reuses the nonce of a `previous` submission of the input. The id is then the same too, unless the encoding or
    /// the cached base differs.
    async fn spool_input(
        &self,
        layout: &Arc<ModelLayout>,
        input: &SubmissionInput,
        stripes: Vec<StripeIndex>,
        previous: Option<InputRecord>,
    ) -> Result<Arc<SpooledSubmission>> {
        let (spool, fresh_nonce) = (self.spool.clone(), generate_random_u64());
        let writer = Arc::new(run_blocking(move || spool.create_writer(fresh_nonce)).await?);
        let encode_stripe = |stripe| {
            let (site, layout, input, writer) = (self.clone(), layout.clone(), input.clone(), writer.clone());
            run_compute(move || site.encode_stripe(&layout, &input, stripe, &writer))
        };
        let encoded = map_stripes(layout, stripes, encode_stripe).await?;
        let manifest = Manifest {
            cluster_id: self.config.cluster_id.clone(),
            site: self.config.site.clone(),
            base_version: input.base_version,
            tokens: input.tokens.clone(),
            chunks: encoded.iter().map(|stripe| stripe.chunk).collect(),
            nonce: previous.as_ref().map_or(fresh_nonce, |previous| previous.nonce),
        };
        let submission_id = manifest.compute_id();
        let previous_ids =
            previous.into_iter().flat_map(|previous| [previous.replaced_ids, vec![previous.submission_id]].concat());
        let replaced_ids = previous_ids.filter(|id| *id != submission_id).collect();
        let largest_deltas = encoded.iter().map(|stripe| stripe.largest_delta);
        let entry = SpoolEntry {
            key: build_input_key(input, &encoded.iter().map(|stripe| stripe.raw_hash).collect::<Vec<_>>()),
            record: InputRecord { submission_id, nonce: manifest.nonce, replaced_ids },
            manifest,
            offsets: encoded.iter().map(|stripe| stripe.offset).collect(),
            largest_delta: largest_deltas
                .max_by_key(|delta| delta.value.abs().to_bits())
                .expect("the gate has a stripe"),
        };
        let spool = self.spool.clone();
        run_blocking(move || spool.add_submission(&writer, entry)).await
    }

    fn encode_stripe(
        &self,
        layout: &ModelLayout,
        input: &SubmissionInput,
        stripe: StripeIndex,
        writer: &ChunkWriter,
    ) -> Result<EncodedStripe> {
        let deltas = read_source(&*input.deltas, layout, stripe)?;
        let largest_delta = LargestDelta::find_in_stripe(stripe, &deltas);
        largest_delta.check_limit(layout, MAX_ABS_DELTA)?;
        let base_hash =
            self.cache.get_synced_hash(input.base_version, stripe).filter(|_| input.encoding == Encoding::Lossless);
        let base = base_hash
            .and_then(|hash| self.cache.read_stripe(layout, StripeKey { stripe, hash, format: WeightsFormat::F32 }));
        let encoded = moefed_codec::encode_delta(&deltas, base.as_deref(), input.encoding);
        Ok(EncodedStripe {
            chunk: ChunkInfo { stripe, hash: Hash::compute(&encoded), length: encoded.len() as u32 },
            offset: writer.append_chunk(&encoded)?,
            raw_hash: compute_weights_hash(&deltas),
            largest_delta,
        })
    }
}

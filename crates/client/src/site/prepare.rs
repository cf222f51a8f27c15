//! Turns deltas into a spooled submission, or finds the one that the same input already has.
//!
//! The first input for a base version is validated, hashed and encoded in one parallel pass. A later one is hashed
//! first, because it is usually a retry. `prepare_lock` is held until the spool is complete, so a concurrent call with
//! the same input finds it.

use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use moefed_codec::DeltaOptions;
use moefed_platform::process::{generate_random_u64, run_blocking, run_compute};
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration};
use moefed_protocol::study::format_study_id;
use moefed_protocol::{
    Encoding, FeatureLevel, Hash, Manifest, ModelLayout, Receipt, Settings, StripeIndex, SubmissionId, TensorSet,
    TokenCounts, Version,
};
use moefed_record::encode_message;

use super::ScreenedInput;
use super::downloader::check_quantization_support;
use super::early_upload::{EarlyUpload, split_early_stripes};
use super::encoder::{StripeEncoder, StripeSummary, find_unchanged_tensors};
use super::largest_delta::LargestDelta;
use super::repetition::{InputLookup, is_base_usable};
use super::spool::{ChunkWriter, SpoolEntry, SpooledSubmission, assign_offsets};
use super::state_directory::Durability;
use super::submissions::{InputKey, InputRecord};
use super::submitter::Submitter;
use crate::privacy::{PrivacyLogEntry, check_exact_release};
use crate::stripe_io::map_stripes;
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
    /// The upload began before the spool was complete, and the future continues it.
    Uploading(Arc<SpooledSubmission>, BoxFuture<'static, Result<Receipt>>),
    /// The input was decided earlier, and its spool is gone.
    Decided(Receipt),
}

impl PreparedSubmission {
    pub fn get_id(&self) -> SubmissionId {
        match &self.0 {
            Prepared::Spooled(submission) | Prepared::Uploading(submission, _) => submission.get_id(),
            Prepared::Decided(receipt) => receipt.submission_id,
        }
    }

    /// Returns a handle with which the upload can be repeated after it has failed.
    pub fn clone_for_retry(&self) -> Self {
        Self(match &self.0 {
            Prepared::Spooled(submission) | Prepared::Uploading(submission, _) => Prepared::Spooled(submission.clone()),
            Prepared::Decided(receipt) => Prepared::Decided(receipt.clone()),
        })
    }

    /// Returns the bytes in the spool.
    pub fn get_encoded_bytes(&self) -> u64 {
        match &self.0 {
            Prepared::Spooled(submission) | Prepared::Uploading(submission, _) => {
                submission.entry.manifest.get_encoded_bytes()
            }
            Prepared::Decided(_) => 0,
        }
    }
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum SpoolMode {
    /// Writes each chunk as it is encoded.
    SinglePass,
    /// Leaves the chunks of a large, reproducible input to [`super::backfill`].
    BackfillIfLarge,
    /// Like `SinglePass`, for noisy deltas that the caller then charges. It does not use the network.
    PrivateStep(DeclaredNoise),
}

/// An input that must be encoded.
struct Draft {
    encoder: Arc<StripeEncoder>,
    stripes: Vec<StripeIndex>,
    writer: Arc<ChunkWriter>,
    fresh_nonce: u64,
    noise: Option<DeclaredNoise>,
    log_entry: Option<PrivacyLogEntry>,
    /// An earlier submission of the input, whose nonce is reused. The id is then the same too, unless the encoding or
    /// the cached base differs.
    previous: Option<InputRecord>,
}

impl Draft {
    fn get_nonce(&self) -> u64 {
        self.previous.as_ref().map_or(self.fresh_nonce, |previous| previous.nonce)
    }
}

fn build_input_key(input: &SubmissionInput, raw_hashes: &[Hash]) -> InputKey {
    InputKey {
        base_version: input.base_version,
        input_hash: Hash::compute(&encode_message(&(&input.tokens, raw_hashes))),
    }
}

impl Submitter {
    pub async fn prepare(&self, input: ScreenedInput) -> Result<PreparedSubmission> {
        self.prepare_screened(&input, SpoolMode::SinglePass).await
    }

    pub async fn prepare_and_start_upload(&self, input: ScreenedInput) -> Result<PreparedSubmission> {
        match self.prepare_screened(&input, SpoolMode::BackfillIfLarge).await {
            Err(error @ ClientError::SpoolDamaged(_)) => {
                tracing::info!(%error, "the deltas or their cached base changed; encoding them again");
                self.prepare(input).await
            }
            result => result,
        }
    }

    pub(super) async fn prepare_input(&self, input: &SubmissionInput, mode: SpoolMode) -> Result<PreparedSubmission> {
        self.prepare_screened(&input.clone().into(), mode).await
    }

    /// An interrupted download may have filled the disk, and its stripes can be downloaded again.
    async fn prepare_screened(&self, input: &ScreenedInput, mode: SpoolMode) -> Result<PreparedSubmission> {
        loop {
            match Box::pin(self.find_or_spool_input(input, &mode)).await {
                Err(error) if self.cache.evict_if_disk_full(&error, Vec::new()).await => {}
                result => return result,
            }
        }
    }

    async fn find_or_spool_input(&self, screened: &ScreenedInput, mode: &SpoolMode) -> Result<PreparedSubmission> {
        let input = &screened.input;
        let noise = match mode {
            SpoolMode::PrivateStep(noise) => Some(noise.clone()),
            _ => check_exact_release(&self.config.privacy, "deltas without noise").map(|()| None)?,
        };
        let layout = self.rounds.get_layout().await?;
        input.tokens.validate(&layout, u32::MAX).map_err(|error| ClientError::InvalidInput(error.message))?;
        let stripes = layout.list_submission_stripes(input.tokens.iterate_experts());
        if noise.is_none() {
            self.connection.start_connecting(&stripes);
        }
        let delta_bytes: u64 = stripes.iter().map(|stripe| layout.get_stripe(*stripe).get_f32_bytes() as u64).sum();
        let encoder = Arc::new(self.create_encoder(layout, input.clone(), noise.as_ref()).await?);
        let _prepare_guard = self.prepare_lock.lock().await;
        let mut previous = None;
        if let Some(key) = self.find_input_key(&encoder, &stripes).await? {
            previous = match self.look_up_input(key, &encoder.input).await? {
                InputLookup::Found(prepared) => return Ok(PreparedSubmission(prepared)),
                InputLookup::Missing(record) => record,
            };
        }
        let (spool, fresh_nonce) = (self.spool.clone(), generate_random_u64());
        let writer = Arc::new(run_blocking(move || spool.create_writer(fresh_nonce)).await?);
        let draft =
            Draft { encoder, stripes, writer, fresh_nonce, noise, log_entry: screened.log_entry.clone(), previous };
        let is_large = delta_bytes > self.connection.options.max_single_pass_bytes;
        let prepared = if *mode == SpoolMode::BackfillIfLarge && is_large && input.deltas.is_reproducible() {
            self.spool_with_backfill(draft).await?
        } else {
            self.spool_in_single_pass(draft).await?
        };
        let cache = self.cache.clone();
        run_blocking(move || cache.unpin_base()).await;
        Ok(PreparedSubmission(prepared))
    }

    /// A node that lacks an encoding would refuse its chunks, so the cluster's feature level is read first.
    async fn create_encoder(
        &self,
        layout: Arc<ModelLayout>,
        mut input: SubmissionInput,
        noise: Option<&DeclaredNoise>,
    ) -> Result<StripeEncoder> {
        let (mut max_abs_delta, mut feature_level) = (Settings::default().max_abs_delta, FeatureLevel::V1);
        if input.encoding == Encoding::Quantized {
            let limits = self.rounds.get_encoding_limits(FeatureLevel::V2).await?;
            if !check_quantization_support(limits.feature_level) {
                input.encoding = Encoding::Lossless;
            }
            (max_abs_delta, feature_level) = (limits.max_abs_delta, limits.feature_level);
        }
        let noise_deviation = noise.map(|noise| noise.delta_deviation);
        let options = DeltaOptions { encoding: input.encoding, max_abs_delta, noise_deviation, feature_level };
        Ok(StripeEncoder { layout, cache: self.cache.clone(), options, input, retained: Default::default() })
    }

    /// Must complete before any of the draft's deltas or counts is sent. Early chunks precede the `submission_id`.
    async fn log_draft(&self, draft: &Draft, submission_id: Option<SubmissionId>) -> Result<()> {
        let Some(entry) = draft.log_entry.clone() else { return Ok(()) };
        self.append_to_privacy_log(PrivacyLogEntry { nonce: Some(draft.get_nonce()), submission_id, ..entry }).await
    }

    async fn select_unused_tensors(&self, summaries: &[StripeSummary]) -> Result<TensorSet> {
        let tensors = find_unchanged_tensors(summaries);
        if tensors.is_empty()
            || self.rounds.get_encoding_limits(FeatureLevel::V3).await?.feature_level >= FeatureLevel::V3
        {
            return Ok(tensors);
        }
        tracing::warn!("unchanged shared tensors dilute other sites' deltas until every node has feature level 3");
        Ok(TensorSet::default())
    }

    pub(super) fn announce_submission(&self, submission: &SpooledSubmission) {
        let (submission_id, manifest) = (submission.get_id(), &submission.entry.manifest);
        self.connection.emit_event(Event::SubmissionPrepared { submission_id, manifest });
    }

    /// Returns `None`, without reading the deltas, if no earlier input has the same base version.
    async fn find_input_key(&self, encoder: &Arc<StripeEncoder>, stripes: &[StripeIndex]) -> Result<Option<InputKey>> {
        let base_version = encoder.input.base_version;
        let directories = self.list_input_directories(base_version);
        let has_inputs = move || {
            directories
                .iter()
                .try_fold(false, |found, directory| Ok::<_, ClientError>(found || directory.has_inputs(base_version)?))
        };
        let is_base_spooled =
            self.spool.list_submissions().iter().any(|other| other.entry.key.base_version == base_version);
        if !is_base_spooled && !run_blocking(has_inputs).await? {
            return Ok(None);
        }
        let hash_stripe = |stripe| {
            let encoder = encoder.clone();
            run_compute(move || encoder.compute_raw_hash(stripe))
        };
        Ok(Some(build_input_key(&encoder.input, &map_stripes(&encoder.layout, stripes.to_vec(), hash_stripe).await?)))
    }

    async fn spool_in_single_pass(&self, draft: Draft) -> Result<Prepared> {
        let spool_stripe = |stripe| {
            let (encoder, writer) = (draft.encoder.clone(), draft.writer.clone());
            run_compute(move || {
                let (encoded, summary) = encoder.validate_and_encode_stripe(stripe)?;
                Ok((summary, writer.append_chunk(&encoded)?))
            })
        };
        let (summaries, offsets): (Vec<_>, _) =
            map_stripes(&draft.encoder.layout, draft.stripes.clone(), spool_stripe).await?.into_iter().unzip();
        let (spool, entry) = (self.spool.clone(), self.build_entry(&draft, &summaries, offsets).await?);
        let add_submission = move || {
            let submission = draft.writer.create_submission(entry)?;
            spool.add_submission(&draft.writer, &submission)?;
            // After a power loss no caller could supply such deltas again.
            if !draft.encoder.input.deltas.is_reproducible() {
                spool.persist_submission(&submission)?;
            }
            Ok::<_, ClientError>(submission)
        };
        let submission = run_blocking(add_submission).await?;
        self.announce_submission(&submission);
        Ok(Prepared::Spooled(submission))
    }

    /// Returns the summaries in stripe order. An input that was submitted before has no early upload, because only the
    /// answer to its begin says which chunks the cluster lacks.
    async fn summarize_with_early_upload(&self, draft: &Draft) -> Result<(Vec<StripeSummary>, Option<EarlyUpload>)> {
        let encode_stripe = |stripe| {
            let encoder = draft.encoder.clone();
            run_compute(move || {
                encoder.validate_and_encode_stripe(stripe).inspect(|(encoded, _)| encoder.retain_chunk(stripe, encoded))
            })
        };
        let summarize_stripe = |stripe| encode_stripe(stripe).map_ok(|(_, summary)| summary);
        let (layout, stripes) = (&draft.encoder.layout, draft.stripes.clone());
        if draft.previous.is_some() {
            return Ok((map_stripes(layout, stripes, summarize_stripe).await?, None));
        }
        let (early_stripes, other_stripes) = split_early_stripes(layout, stripes, draft.fresh_nonce);
        let early_results = map_stripes(layout, early_stripes, encode_stripe).await?.into_iter();
        let (chunks, mut summaries): (_, Vec<_>) =
            early_results.map(|(encoded, summary)| ((summary.chunk.stripe, encoded.into()), summary)).unzip();
        self.log_draft(draft, None).await?;
        let early_upload = EarlyUpload::start_sending(self.connection.clone(), draft.fresh_nonce, chunks);
        summaries.extend(map_stripes(layout, other_stripes, summarize_stripe).await?);
        summaries.sort_by_key(|summary| summary.chunk.stripe);
        Ok((summaries, Some(early_upload)))
    }

    async fn spool_with_backfill(&self, draft: Draft) -> Result<Prepared> {
        let (directory, base_version) = (self.study_directory.clone(), draft.encoder.input.base_version);
        let cache = self.cache.clone();
        run_blocking(move || cache.pin_base(base_version)).await?;
        // Creating the directory takes an fsync, which must not delay the upload.
        let ((), (summaries, early_upload)) = tokio::try_join!(biased;
            run_blocking(move || directory.create_base_directory(base_version)),
            self.summarize_with_early_upload(&draft),
        )?;
        let offsets = assign_offsets(&summaries.iter().map(|summary| summary.chunk).collect::<Vec<_>>());
        let entry = self.build_entry(&draft, &summaries, offsets).await?;
        // A previous record may hold an id that was committed, so it is replaced atomically.
        let durability = if draft.previous.is_some() { Durability::Durable } else { Durability::Recomputable };
        let (directory, writer) = (self.study_directory.clone(), draft.writer.clone());
        let record_submission = move || {
            directory.write_input(entry.key, &entry.record, durability)?;
            writer.create_submission(entry)
        };
        let submission = run_blocking(record_submission).await?;
        self.announce_submission(&submission);
        self.upload_during_backfill(&draft.encoder, draft.writer, submission, early_upload).await
    }

    /// Refuses an input beyond the cluster's limit before it is logged or replaces another one. If the cluster does not
    /// confirm the limit, the upload checks it.
    async fn check_new_delta(&self, encoder: &StripeEncoder, largest_delta: &LargestDelta) -> Result<()> {
        let (layout, base_version) = (&encoder.layout, encoder.input.base_version);
        if self.rounds.get_known_delta_limit().is_some_and(|limit| largest_delta.check_limit(layout, limit).is_ok()) {
            return Ok(());
        }
        match self.rounds.try_refresh_round().await {
            // For any other base, the cluster's refusal is the answer.
            Ok(Some(round)) if base_version <= round.version && is_base_usable(base_version, &round) => {
                largest_delta.check_limit(layout, round.settings.max_abs_delta)
            }
            _ => Ok(()),
        }
    }

    async fn build_entry(&self, draft: &Draft, summaries: &[StripeSummary], offsets: Vec<u64>) -> Result<SpoolEntry> {
        let (input, package_hash) = (&draft.encoder.input, *self.rounds.package_hash.lock());
        let manifest = Manifest {
            cluster_id: format_study_id(
                &self.config.cluster_id,
                self.config.study.as_deref(),
                self.rounds.get_ancestry().get_root().id,
            ),
            site: self.config.site.clone(),
            base_version: input.base_version,
            tokens: input.tokens.clone(),
            chunks: summaries.iter().map(|summary| summary.chunk).collect(),
            nonce: draft.get_nonce(),
            encoding: Some(input.encoding),
            privacy: Some(PrivacyDeclaration { mode: self.config.privacy.get_mode(), noise: draft.noise.clone() }),
            training_config_hash: self.rounds.training_configs.find_hash(input.base_version),
            package_hash,
            unused_tensors: self.select_unused_tensors(summaries).await?,
        };
        let submission_id = manifest.compute_id();
        let previous_ids =
            draft.previous.iter().flat_map(|previous| previous.replaced_ids.iter().chain([&previous.submission_id]));
        let replaced_ids = previous_ids.copied().filter(|id| *id != submission_id).collect();
        let largest_deltas = summaries.iter().map(|summary| summary.largest_delta);
        let largest_delta = largest_deltas.max_by_key(LargestDelta::get_magnitude).expect("the gate has a stripe");
        let key = build_input_key(input, &summaries.iter().map(|summary| summary.raw_hash).collect::<Vec<_>>());
        // An earlier submission of the input may have been committed under a higher limit.
        if draft.previous.is_none() && draft.noise.is_none() {
            self.check_new_delta(&draft.encoder, &largest_delta).await?;
        }
        self.log_draft(draft, Some(submission_id)).await?;
        self.record_latest_input(key).await?;
        Ok(SpoolEntry {
            key,
            record: InputRecord { submission_id, nonce: manifest.nonce, replaced_ids },
            manifest,
            offsets,
            largest_delta,
            floors: Some(self.config.privacy.get_floors()),
        })
    }
}

//! Takes a spooled submission to its receipt: begin, upload what the cluster lacks, commit.
//!
//! Each step is idempotent, and the cluster says which chunks are missing, so starting over after any failure resends
//! only those. The spool becomes durable during the upload, and before the commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{Either, select};
use moefed_platform::process::{run_blocking, run_compute};
use moefed_protocol::api::SubmissionState;
use moefed_protocol::limits::{MAX_BATCHED_CHUNK_BYTES, MAX_BATCHED_CHUNK_COUNT};
use moefed_protocol::{
    ApiError, ChunkInfo, ErrorCode, FeatureLevel, Manifest, Receipt, RefusalReason, StripeIndex, Verdict,
};
use tokio::time::{Instant, sleep};

use super::early_upload::EarlyUpload;
use super::link_rates::persist_rates;
use super::prepare::Prepared;
use super::spool::{SpooledSubmission, get_upload_rank};
use super::submitter::Submitter;
use super::{PreparedSubmission, ScreenedInput};
use crate::connection::{Direction, Request, build_path};
use crate::receipts::fetch_receipt_pages;
use crate::{ClientError, Event, Result};

/// The delay before an upload is repeated that left as many chunks missing as the one before.
const REPEAT_DELAY: Duration = Duration::from_millis(200);
/// On a slower uplink a batch saves no time, and an interruption would lose all of its chunks.
const MIN_BATCHING_MBPS: f64 = 1.0;

impl Submitter {
    pub async fn submit(&self, input: ScreenedInput) -> Result<Receipt> {
        match self.upload_and_commit(self.prepare_and_start_upload(input.clone()).await?).await {
            Err(error @ ClientError::SpoolDamaged(_)) => {
                tracing::info!(%error, "encoding the deltas again");
                self.upload_and_commit(self.prepare(input).await?).await
            }
            result => result,
        }
    }

    pub async fn upload_and_commit(&self, submission: PreparedSubmission) -> Result<Receipt> {
        match submission.0 {
            Prepared::Spooled(submission) => self.upload_submission(submission).await,
            Prepared::Uploading(submission, upload) => self.maintain_spool_during(&submission, upload).await,
            Prepared::Decided(receipt) => {
                self.connection.emit_event(Event::SubmissionDecided { receipt: &receipt });
                Ok(receipt)
            }
        }
    }

    pub(super) async fn upload_submission(&self, submission: Arc<SpooledSubmission>) -> Result<Receipt> {
        self.maintain_spool_during(&submission, self.decide_or_discard_submission(submission.clone(), None)).await
    }

    pub(super) async fn decide_or_discard_submission(
        &self,
        submission: Arc<SpooledSubmission>,
        early_upload: Option<EarlyUpload>,
    ) -> Result<Receipt> {
        let mut result = self.decide_submission(&submission, early_upload).await;
        // The next study's cluster answers `invalid_input` for a base of this one.
        if matches!(result, Err(ClientError::Api(ApiError { code: ErrorCode::InvalidInput, .. }))) {
            result = self.rounds.refresh_round().await.and(result);
        }
        let is_undecided = submission.receipt.lock().is_none();
        match result {
            Err(ClientError::StudyReplaced(_)) if submission.is_uncommitted.load(Ordering::Relaxed) => {
                return Ok(self.record_finished_study_refusal(&submission).await);
            }
            // An invalid submission can never be committed, so it must not be resumed.
            Err(ClientError::InvalidInput(_) | ClientError::Api(ApiError { code: ErrorCode::InvalidInput, .. }))
                if is_undecided =>
            {
                self.remove_spooled(&submission).await;
            }
            _ => {}
        }
        result
    }

    /// For an uncommitted `submission` on which the cluster can no longer give a verdict.
    async fn record_finished_study_refusal(&self, submission: &Arc<SpooledSubmission>) -> Receipt {
        let refusal = Receipt {
            status: Verdict::Refused,
            submission_id: submission.get_id(),
            site: self.config.site.clone(),
            base_version: submission.entry.key.base_version,
            round: None,
            reason: Some(RefusalReason::StudyFinished),
            original: None,
            outlier: None,
            encoding: None,
            max_epsilon: None,
            package_hash: None,
            timeline: Some(self.rounds.get_ancestry().current.id),
        };
        self.record_receipt(submission, refusal).await
    }

    /// An earlier process may have committed `submission`. The receipts of a read-only study are final, and their list
    /// is requested without a submission id.
    async fn decide_unwitnessed_submission(&self, submission: &Arc<SpooledSubmission>) -> Result<Receipt> {
        if !submission.is_uncommitted.load(Ordering::Relaxed) {
            let base_version = Some(submission.entry.key.base_version);
            let receipts = fetch_receipt_pages(&self.connection, "/v1/receipts", base_version, base_version).await?;
            if let Some(receipt) = receipts.into_iter().find(|receipt| receipt.submission_id == submission.get_id()) {
                return Ok(self.record_receipt(submission, receipt).await);
            }
        }
        Ok(self.record_finished_study_refusal(submission).await)
    }

    async fn decide_submission(
        &self,
        submission: &Arc<SpooledSubmission>,
        early_upload: Option<EarlyUpload>,
    ) -> Result<Receipt> {
        let manifest = &submission.entry.manifest;
        let unsent_bytes = manifest.get_encoded_bytes() - early_upload.as_ref().map_or(0, |early| early.byte_count);
        // The time that the cluster takes to witness the charge is not the site's lateness.
        let first_lateness = self.connection.estimate_lateness(manifest.base_version, unsent_bytes);
        match self.check_charge(submission).await {
            // A finished study witnesses no charge after its backup, so not even the submission's id may be sent.
            Err(ClientError::Api(ApiError { code: ErrorCode::Released, .. })) => {
                return self.decide_unwitnessed_submission(submission).await;
            }
            result => result?,
        }
        let persist = async {
            submission.wait_until_complete().await;
            let (spool, submission) = (self.spool.clone(), submission.clone());
            run_blocking(move || spool.persist_submission(&submission)).await
        };
        let first_upload = async {
            let is_new = submission.is_new.swap(false, Ordering::Relaxed);
            // A later begin may follow a delay of the cluster, and has fewer bytes left to send.
            let lateness = is_new.then_some(first_lateness);
            if is_new && early_upload.is_none() && self.is_within_known_limit(submission).await? {
                return self.upload_during_begin(submission, lateness).await;
            }
            let check_limit = async { Ok(self.check_delta_limit(submission).await) };
            let (state, limit_result) = tokio::try_join!(biased; self.send_begin(submission, lateness), check_limit)?;
            // The limit may have been lowered after a commit whose reply was lost. That submission counts.
            if matches!(state, SubmissionState::Pending { .. }) {
                limit_result?;
            }
            self.upload_unsent(submission, state, early_upload).await
        };
        let (mut decision, ()) = tokio::try_join!(biased; first_upload, persist)?;
        let (mut fewest_missing, mut progressed_at) = (usize::MAX, Instant::now());
        let timeout = self.connection.options.timeout;
        loop {
            if let Some(receipt) = decision {
                return Ok(self.record_receipt(submission, receipt).await);
            }
            let state = self.commit_submission(submission).await?;
            match &state {
                SubmissionState::Decided { .. } => {}
                SubmissionState::Pending { missing_stripes } if missing_stripes.len() < fewest_missing => {
                    (fewest_missing, progressed_at) = (missing_stripes.len(), Instant::now());
                }
                SubmissionState::Pending { .. } if progressed_at.elapsed() < timeout => sleep(REPEAT_DELAY).await,
                SubmissionState::Pending { missing_stripes } => {
                    let request = format!("the commit of submission {}", submission.get_id());
                    let cause = format!("{} chunks are not durable on a majority", missing_stripes.len());
                    return Err(ClientError::Unavailable { request, timeout, cause });
                }
            }
            decision = self.upload_missing(submission, state).await?;
        }
    }

    /// Saves the round trip of the begin. If a chunk overtakes it by too much, the commit lists what is missing.
    async fn upload_during_begin(
        &self,
        submission: &Arc<SpooledSubmission>,
        lateness: Option<Duration>,
    ) -> Result<Option<Receipt>> {
        let missing_stripes = submission.entry.manifest.chunks.iter().map(|chunk| chunk.stripe).collect();
        let upload = Box::pin(self.upload_missing(submission, SubmissionState::Pending { missing_stripes }));
        let state = match select(Box::pin(self.send_begin(submission, lateness)), upload).await {
            Either::Left((Ok(SubmissionState::Pending { .. }), upload)) => return upload.await,
            Either::Left((state, _)) => state?,
            Either::Right((result, begin)) => return begin.await.and(result),
        };
        self.upload_missing(submission, state).await
    }

    pub(super) async fn begin_submission(&self, submission: &SpooledSubmission) -> Result<SubmissionState> {
        self.send_begin(submission, None).await
    }

    async fn send_begin(&self, submission: &SpooledSubmission, lateness: Option<Duration>) -> Result<SubmissionState> {
        let request = Request::post_json("/v1/submissions".into(), &submission.entry.manifest);
        self.connection.request_json(Request { lateness: lateness.unwrap_or_default(), ..request }).await
    }

    async fn commit_submission(&self, submission: &SpooledSubmission) -> Result<SubmissionState> {
        let (id, base_version) = (submission.get_id(), submission.entry.key.base_version);
        submission.is_uncommitted.store(false, Ordering::Relaxed);
        let request = Request::post(format!("/v1/submissions/{id}/commit?base_version={base_version}"));
        match self.connection.request_json(request).await {
            // A cluster that was restored from a backup has forgotten the manifest.
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => self.begin_submission(submission).await,
            result => result,
        }
    }

    async fn is_within_known_limit(&self, submission: &SpooledSubmission) -> Result<bool> {
        let (layout, largest_delta) = (self.rounds.get_layout().await?, &submission.entry.largest_delta);
        let known_limit = self.rounds.get_last_round().map(|round| round.settings.max_abs_delta);
        Ok(known_limit.is_some_and(|limit| largest_delta.check_limit(&layout, limit).is_ok()))
    }

    /// Refuses deltas beyond the cluster's limit before they cost an upload. The nodes check them again.
    async fn check_delta_limit(&self, submission: &SpooledSubmission) -> Result<()> {
        if self.is_within_known_limit(submission).await? || submission.receipt.lock().is_some() {
            return Ok(());
        }
        let round = self.rounds.refresh_round().await?;
        submission.entry.largest_delta.check_limit(&*self.rounds.get_layout().await?, round.settings.max_abs_delta)
    }

    /// Like [`Self::upload_missing`], without the chunks that `early_upload` has sent.
    async fn upload_unsent(
        &self,
        submission: &Arc<SpooledSubmission>,
        mut state: SubmissionState,
        early_upload: Option<EarlyUpload>,
    ) -> Result<Option<Receipt>> {
        let (SubmissionState::Pending { missing_stripes }, Some(early_upload)) = (&mut state, early_upload) else {
            return self.upload_missing(submission, state).await;
        };
        let sent_stripes = early_upload.stop_sending();
        missing_stripes.retain(|stripe| !sent_stripes.contains(stripe));
        Ok(tokio::try_join!(biased; self.upload_missing(submission, state), early_upload.wait_for_transfers())?.0)
    }

    /// Uploads the chunks that `state` asks for, and returns its receipt if it has one.
    pub(super) async fn upload_missing(
        &self,
        submission: &Arc<SpooledSubmission>,
        state: SubmissionState,
    ) -> Result<Option<Receipt>> {
        let (stripes, receipt) = match state {
            SubmissionState::Pending { missing_stripes } => (missing_stripes, None),
            SubmissionState::Decided { receipt, lost_stripes } => (lost_stripes, Some(receipt)),
        };
        match self.upload_chunks(submission, &stripes).await {
            // The submission was decided meanwhile, and the commit returns the verdict.
            Err(error)
                if matches!(
                    error.get_api_code(),
                    Some(ErrorCode::NotFound | ErrorCode::Conflict | ErrorCode::Released)
                ) =>
            {
                Ok(receipt)
            }
            result => result.map(|()| receipt),
        }
    }

    async fn upload_chunks(&self, submission: &Arc<SpooledSubmission>, stripes: &[StripeIndex]) -> Result<()> {
        if stripes.is_empty() {
            return Ok(());
        }
        let _upload_receiver = self.uploads.subscribe();
        let (id, manifest) = (submission.get_id(), &submission.entry.manifest);
        let find_chunk = |stripe: &StripeIndex| match manifest.chunks.binary_search_by_key(stripe, |chunk| chunk.stripe)
        {
            Ok(index) => Ok((index, u64::from(manifest.chunks[index].length))),
            Err(_) => Err(ClientError::InvalidResponse(format!("submission {id} has no stripe {stripe}"))),
        };
        let mut items = stripes.iter().map(find_chunk).collect::<Result<Vec<_>>>()?;
        items.sort_by_key(|(index, _)| get_upload_rank(&manifest.chunks[*index]));
        let missing_bytes = items.iter().map(|(_, length)| length).sum();
        self.connection.emit_event(Event::UploadStarted { total_bytes: manifest.get_encoded_bytes(), missing_bytes });
        let transfer = |indexes: Vec<usize>| async move {
            for index in &indexes {
                submission.wait_for_chunk(*index).await;
            }
            let (chunks, reader) =
                (Vec::from_iter(indexes.iter().map(|index| manifest.chunks[*index])), submission.clone());
            let encoded = run_compute(move || reader.read_chunks(&indexes)).await?;
            let further_stripes = Vec::from_iter(chunks[1..].iter().map(|chunk| chunk.stripe.to_string())).join(",");
            let query = (chunks.len() > 1).then(|| format!("further_stripes={further_stripes}"));
            let path = build_path(&format!("/v1/submissions/{id}/chunks/{}", chunks[0].stripe), [query]);
            // The node waits for the begin by itself, and the later entries of other sites would only delay it.
            let request = Request::put(path, encoded).with_stripe(chunks[0].stripe).with_zero_log_index();
            self.connection.send_request(&request).await?;
            for ChunkInfo { stripe, length, .. } in chunks {
                self.connection.emit_event(Event::ChunkUploaded { stripe, encoded_bytes: length.into() });
            }
            Ok(request.body.len() as u64)
        };
        self.connection.run_transfers(Direction::Upload, self.batch_chunks(manifest, items), transfer).await.map(drop)
    }

    /// Takes indexes into `manifest.chunks` with their lengths, and joins small chunks that have the same first replica.
    fn batch_chunks(&self, manifest: &Manifest, items: Vec<(usize, u64)>) -> Vec<(Vec<usize>, u64)> {
        let feature_level = self.rounds.get_last_round().map(|round| round.get_feature_level());
        let measured_mbps = self.connection.get_link_rates().uplink_bytes_per_second.map(|rate| rate * 8e-6);
        let is_slow = [measured_mbps, self.connection.options.max_uplink_mbps]
            .into_iter()
            .flatten()
            .any(|mbps| mbps < MIN_BATCHING_MBPS);
        let may_batch = feature_level >= Some(FeatureLevel::V2) && !is_slow;
        let (mut batches, mut open_batches) = (Vec::<(Vec<usize>, u64)>::new(), BTreeMap::new());
        for (index, length) in items {
            let may_share = may_batch && length <= MAX_BATCHED_CHUNK_BYTES as u64;
            let key = may_share.then(|| self.connection.get_first_replica(manifest.chunks[index].stripe));
            let position = open_batches.remove(&key).unwrap_or_else(|| {
                batches.push(Default::default());
                batches.len() - 1
            });
            let (indexes, batch_bytes) = &mut batches[position];
            indexes.push(index);
            *batch_bytes += length;
            if may_share && indexes.len() < MAX_BATCHED_CHUNK_COUNT {
                open_batches.insert(key, position);
            }
        }
        batches
    }

    /// Stores the receipt, and removes the spool if the cluster cannot need it any more.
    pub(super) async fn record_receipt(&self, submission: &Arc<SpooledSubmission>, receipt: Receipt) -> Receipt {
        let receipt = self.resolve_duplicate(submission, receipt).await;
        self.connection.emit_event(Event::SubmissionDecided { receipt: &receipt });
        let (spool, decided, stored) = (self.spool.clone(), submission.clone(), receipt.clone());
        // The cluster has decided, so a failed write must not hide the verdict from the caller.
        if let Err(error) = run_blocking(move || spool.write_receipt(&decided, &stored)).await {
            tracing::warn!(%error, "cannot save the receipt");
        }
        *submission.receipt.lock() = Some(receipt.clone());
        if self.is_settled(&receipt) || receipt.submission_id != submission.get_id() {
            self.remove_spooled(submission).await;
        }
        persist_rates(&self.directory, &self.connection).await;
        receipt
    }

    /// Returns whether the submission was refused or this site has seen its round published.
    pub(super) fn is_settled(&self, receipt: &Receipt) -> bool {
        receipt.status == Verdict::Refused || receipt.round <= Some(self.rounds.get_high_water_mark())
    }
}

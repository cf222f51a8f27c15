//! A site's begin, chunk uploads, commit and lookup.
//!
//! A commit is proposed only after every chunk was found durable on a majority. A receipt is final, so any node that
//! has one may return it without a quorum. Another site's submission is indistinguishable from an unknown one.

use std::pin::pin;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Request, State};
use futures::FutureExt;
use futures::future::try_join_all;
use http::StatusCode;
use http::request::Parts;
use moefed_ledger::{BaseHistory, Ledger, Operation, Outcome, SubmissionLookup};
use moefed_protocol::api::SubmissionState;
use moefed_protocol::limits::{MAX_BATCHED_CHUNK_BYTES, MAX_BATCHED_CHUNK_COUNT};
use moefed_protocol::schedule::LATENESS_HEADER;
use moefed_protocol::{
    ApiError, ChunkInfo, ErrorCode, FeatureLevel, Manifest, ManifestSummary, Receipt, StripeIndex, SubmissionId,
    Version, quote_excerpt,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;

use super::authentication::{Access, Caller, Credential, ReceiptOwner, Site, parse_integer_header};
use super::error::HttpResult;
use super::extractors::{
    Binary, Path, Query, attach_reservation, get_max_manifest_bytes, get_stripe_bytes, read_body, read_json,
    reserve_ledger_wait,
};
use super::lost_receipts::rebuild_history;
use crate::node::NodeContext;
use crate::shard::{DurabilityReport, SubmissionKey};

/// Attempts at a commit while the placement keeps changing under it.
const MAX_COMMIT_ATTEMPT_COUNT: usize = 4;
/// Bounds the archive reads that one begin with an archived base causes.
const MAX_SEARCHED_HISTORY_COUNT: usize = 16;
/// A repeated begin waits this long for a minority of replicas. A site whose commit has timed out on an unreachable
/// replica thereby learns which chunks to upload again.
const RESUME_CHECK_DURATION: std::time::Duration = std::time::Duration::from_millis(1500);
/// How long a chunk waits for its submission's begin, which the site may have sent at the same time.
const BEGIN_TIMEOUT: Duration = Duration::from_millis(500);
/// Follows it in an overloaded cluster, where a refused chunk would only be sent again.
const DELAYED_BEGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a begin waits for the disk space that other uploads reserve.
const MAX_SPACE_WAIT: Duration = Duration::from_secs(4);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct BaseQuery {
    /// The submission's base version, under which its receipt is kept.
    base_version: Version,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct BatchQuery {
    /// Comma-separated stripes whose chunks follow the first in the body: at most 7, of at most 40 KiB each.
    further_stripes: Option<String>,
}

fn create_batch_error(id: SubmissionId, text: &str) -> ApiError {
    ApiError::invalid_input(format!(
        "further_stripes contains {}, expected fewer than {MAX_BATCHED_CHUNK_COUNT} stripes of submission {id} whose \
         chunks have at most {MAX_BATCHED_CHUNK_BYTES} bytes",
        quote_excerpt(text)
    ))
}

impl BatchQuery {
    fn list_stripes(
        &self,
        id: SubmissionId,
        manifest: &ManifestSummary,
        first: StripeIndex,
    ) -> Result<Vec<StripeIndex>, ApiError> {
        let mut stripes = vec![first];
        for text in self.further_stripes.iter().flat_map(|list| list.split_terminator(',')) {
            match text.trim().parse().ok().filter(|stripe| manifest.find_chunk(*stripe).is_some()) {
                Some(stripe) if stripes.len() < MAX_BATCHED_CHUNK_COUNT => stripes.push(stripe),
                _ => return Err(create_batch_error(id, text)),
            }
        }
        Ok(stripes)
    }
}

/// One submission of the calling site.
struct Submission<'a> {
    context: &'a NodeContext,
    site: &'a str,
    credential: Credential,
    client_level: FeatureLevel,
    id: SubmissionId,
    base_version: Version,
}

enum Progress {
    Pending(DurabilityReport),
    Decided(Receipt),
}

fn create_unknown_error(site: &str, id: SubmissionId) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("site {site} has no pending or recorded submission {id}"))
}

impl<'a> Submission<'a> {
    fn new(context: &'a NodeContext, caller: &'a Caller<impl Access>, id: SubmissionId, base_version: Version) -> Self {
        Self {
            context,
            site: &caller.name,
            credential: caller.credential,
            client_level: caller.feature_level,
            id,
            base_version,
        }
    }

    fn look_up_state(&self) -> SubmissionLookup {
        self.context.ledger.read(|ledger| ledger.look_up_submission(self.site, self.id, self.base_version))
    }

    /// Fails with `released` if the base's record is lost, and the rounds' records cannot replace it.
    async fn read_archived_history(&self) -> Result<BaseHistory, ApiError> {
        match self.context.ledger.read_histories(self.base_version).await {
            Err(error @ ApiError { code: ErrorCode::Released, .. }) => {
                Box::pin(rebuild_history(self.context, self.site, self.base_version)).await?.ok_or(error)
            }
            result => Ok(result?.get(self.site).cloned().unwrap_or_default()),
        }
    }

    /// Turns a lookup into a receipt or, for a pending submission, the replicas' account of its chunks.
    async fn resolve_lookup(&self, lookup: SubmissionLookup) -> Result<Progress, ApiError> {
        self.resolve_lookup_until(lookup, None).await
    }

    async fn resolve_lookup_until(
        &self,
        mut lookup: SubmissionLookup,
        early_deadline: Option<Instant>,
    ) -> Result<Progress, ApiError> {
        if lookup == SubmissionLookup::Pending {
            let error = match self.context.shard.durability.check_submission_until(self.id, early_deadline).await {
                Ok(durability) => return Ok(Progress::Pending(durability)),
                Err(error) => error,
            };
            // The submission may have been decided during the check, or this node may not have applied its begin.
            lookup = self.look_up_state();
            if matches!(lookup, SubmissionLookup::Pending | SubmissionLookup::Unknown) {
                return Err(if error.code.is_retryable() { error } else { ApiError::unavailable(error.message) });
            }
        }
        let receipt = match lookup {
            SubmissionLookup::Decided(receipt) => Some(receipt),
            SubmissionLookup::Archived => self.read_archived_history().await?.find_receipt(self.id).cloned(),
            SubmissionLookup::Pending | SubmissionLookup::Unknown => None,
        };
        receipt.map(Progress::Decided).ok_or_else(|| create_unknown_error(self.site, self.id))
    }

    /// The view lists only the first lost chunks of the cluster, so the replicas are asked for the rest.
    async fn list_lost_stripes(&self, receipt: &Receipt) -> Vec<StripeIndex> {
        let view = self.context.view.get_current();
        if view.lost_chunks.is_empty() || receipt.round <= Some(self.context.ledger.read(Ledger::get_latest_version)) {
            return Vec::new();
        }
        let deadline = Instant::now() + RESUME_CHECK_DURATION;
        let mut stripes = Box::pin(self.context.shard.durability.list_absent_stripes(self.id, deadline)).await;
        stripes.extend(view.list_lost_stripes(self.id));
        stripes.into_iter().collect()
    }

    async fn build_state(&self, progress: Progress) -> SubmissionState {
        match progress {
            Progress::Pending(DurabilityReport { missing_stripes, .. }) => SubmissionState::Pending { missing_stripes },
            Progress::Decided(receipt) => SubmissionState::Decided {
                lost_stripes: self.list_lost_stripes(&receipt).await,
                receipt: receipt.restrict_to(self.client_level),
            },
        }
    }

    /// Returns `None` if the ledger's answer is not a lookup: a new registration, or a changed placement.
    async fn propose_operation(&self, operation: Operation) -> Result<Option<SubmissionLookup>, ApiError> {
        let Outcome::Submission(lookup) = self.credential.propose_operation(self.context, operation).await? else {
            return Ok(None);
        };
        if let SubmissionLookup::Decided(receipt) = &lookup {
            self.report_verdict(receipt);
        }
        Ok(Some(lookup))
    }

    fn report_verdict(&self, receipt: &Receipt) {
        self.context.metrics.record_verdict(receipt.status);
        let (verdict, reason, round) = (receipt.status, receipt.reason, receipt.round.map(|round| round.0));
        tracing::info!(site = self.site, submission = %self.id, ?verdict, ?reason, round, "submission decided");
        if let Some(outlier) = &receipt.outlier {
            tracing::warn!(site = self.site, submission = %self.id, %outlier, "refused an outlier");
        }
    }

    fn distribute_entries(&self, chunks: &[ChunkInfo]) {
        let key = SubmissionKey { id: self.id, site: self.site.to_owned(), base_version: self.base_version };
        self.context.shard.chunk_lists.distribute_entries(&key, chunks);
    }

    async fn begin_submission(&self, mut manifest: Manifest) -> Result<SubmissionState, ApiError> {
        let mut lookup = self.look_up_state();
        if lookup == SubmissionLookup::Unknown {
            let is_acceptable = self.wait_for_admission(&manifest).await?;
            let feature_level = self.context.ledger.read(Ledger::get_feature_level);
            manifest = manifest.restrict_to(feature_level);
            // The list travels beside the proposal, so it is usually on the replicas before they apply the begin.
            if is_acceptable && feature_level >= FeatureLevel::V5 {
                self.distribute_entries(&manifest.chunks);
            }
            let operation = match feature_level {
                FeatureLevel::V1 => Operation::BeginSubmission(manifest.clone().into()),
                _ => Operation::RegisterSubmission { id: self.id, manifest: manifest.summarize(feature_level).into() },
            };
            match self.propose_operation(operation).await? {
                Some(ledger_lookup) => lookup = ledger_lookup,
                None if is_acceptable => {
                    let missing_stripes = manifest.chunks.iter().map(|chunk| chunk.stripe).collect();
                    return Ok(SubmissionState::Pending { missing_stripes });
                }
                None => lookup = SubmissionLookup::Pending,
            }
        }
        if self.context.shard.chunk_lists.needs_list(self.id) {
            self.distribute_entries(&manifest.chunks);
        }
        let progress = match lookup {
            SubmissionLookup::Archived => Progress::Decided(self.decide_stale_base().await?),
            lookup => self.resolve_lookup_until(lookup, Some(Instant::now() + RESUME_CHECK_DURATION)).await?,
        };
        Ok(self.build_state(progress).await)
    }

    /// A begin that only the leases of other sites keep from the disks waits for their end. The wait counts as the
    /// cluster's delay, so the close waits too. Returns the result of [`Self::check_admission`].
    async fn wait_for_admission(&self, manifest: &Manifest) -> Result<bool, ApiError> {
        let summary = &manifest.summarize(FeatureLevel::LATEST);
        let (ledger, deadline) = (&self.context.ledger, Instant::now() + MAX_SPACE_WAIT);
        loop {
            let result = ledger.read_or_catch_up(|ledger| self.check_admission(ledger, manifest, summary)).await;
            let Err(ApiError { code: ErrorCode::DiskFull, .. }) = result else { return result };
            *self.context.admission.disk_refused_at.lock() = Some(Instant::now());
            if Instant::now() >= deadline || !ledger.read(|ledger| ledger.has_space_without_leases(summary)) {
                return result;
            }
            sleep(SPACE_CHECK_INTERVAL).await;
        }
    }

    /// Keeps a begin that the ledger would refuse without a verdict out of the log. Returns whether the manifest is valid
    /// and is likely to be registered.
    fn check_admission(
        &self,
        ledger: &Ledger,
        manifest: &Manifest,
        summary: &ManifestSummary,
    ) -> Result<bool, ApiError> {
        if ledger.look_up_submission(self.site, self.id, self.base_version) != SubmissionLookup::Unknown {
            return Ok(false);
        }
        ledger.validate_manifest(manifest)?;
        if !ledger.is_base_acceptable(self.site, self.base_version) {
            return Ok(false);
        }
        ledger.check_disk_space(summary).map(|()| true)
    }

    /// A refusal for an archived base is recorded in the history of the version that was then the latest. The ledger finds
    /// it there only until that history is archived too.
    async fn is_late_refusal_archived(&self) -> bool {
        let later_bases = self.base_version.0.saturating_add(1)..self.context.ledger.read(Ledger::get_min_base).0;
        for base_version in later_bases.rev().take(MAX_SEARCHED_HISTORY_COUNT) {
            let histories = self.context.ledger.read_histories(Version(base_version)).await.unwrap_or_default();
            if histories.get(self.site).is_some_and(|history| history.find_receipt(self.id).is_some()) {
                return true;
            }
        }
        false
    }

    async fn decide_stale_base(&self) -> Result<Receipt, ApiError> {
        let history = self.read_archived_history().await?;
        let timeline = self.context.ledger.read(Ledger::get_receipt_timeline);
        let receipt = history.decide_archived(self.site, self.id, self.base_version, timeline);
        let (site, id, base_version) = (self.site.to_owned(), self.id, self.base_version);
        let operation = match receipt.original.clone() {
            Some(original) => Operation::RecordDuplicateRefusal { id, original },
            None => Operation::RecordStaleRefusal { site, id, base_version },
        };
        let is_supported = self.context.ledger.read(|ledger| ledger.check_feature_level(&operation).is_ok());
        if is_supported && history.find_receipt(id).is_none() && !self.is_late_refusal_archived().await {
            self.credential.propose_operation(self.context, operation).await?;
            self.report_verdict(&receipt);
        }
        Ok(receipt)
    }

    /// Sends the entries of `stripes` to their holders again, or fails with `not_found`, after which the site begins again.
    async fn restore_entries(&self, stripes: &[StripeIndex]) -> Result<(), ApiError> {
        let manifest = self.context.ledger.read(|ledger| Some(ledger.get_submission(&self.id)?.manifest.clone()));
        let Some(manifest) = manifest.filter(|manifest| manifest.get_chunk_list().is_none()) else { return Ok(()) };
        match self.context.shard.uploads.find_entries(self.id, &manifest, stripes).await {
            Ok(chunks) => self.distribute_entries(&chunks),
            Err(error) if error.code == ErrorCode::NotFound => return Err(error),
            Err(_) => {}
        }
        Ok(())
    }

    async fn commit_submission(&self) -> Result<Progress, ApiError> {
        if self.look_up_state() == SubmissionLookup::Unknown {
            self.context.ledger.wait_for_barrier().await?;
        }
        for _ in 0..MAX_COMMIT_ATTEMPT_COUNT {
            let DurabilityReport { placement_epoch, magnitude, .. } =
                match self.resolve_lookup(self.look_up_state()).await? {
                    Progress::Pending(durability) if durability.missing_stripes.is_empty() => durability,
                    Progress::Pending(durability) => {
                        Box::pin(self.restore_entries(&durability.missing_stripes)).await?;
                        return Ok(Progress::Pending(durability));
                    }
                    progress => return Ok(progress),
                };
            let (site, id, base_version) = (self.site.to_owned(), self.id, self.base_version);
            if let Some(lookup) = self
                .propose_operation(Operation::CommitSubmission { site, id, base_version, placement_epoch, magnitude })
                .await?
            {
                return self.resolve_lookup(lookup).await;
            }
        }
        Err(ApiError::unavailable("the placement of the submission's stripes is changing"))
    }
}

/// Begin or resume a submission
#[utoipa::path(
    post, path = "/v1/submissions", tag = "site", request_body = Manifest,
    responses((status = 200, body = SubmissionState))
)]
pub(super) async fn begin_submission(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    parts: Parts,
    body: Body,
) -> HttpResult<Json<SubmissionState>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let lateness = Duration::from_millis(parse_integer_header(&parts, LATENESS_HEADER)?);
    let (manifest, _reservation) =
        read_json::<Manifest>(&context, &caller.name, body, get_max_manifest_bytes(&context)).await?;
    if manifest.site != *caller.name {
        let message = format!(
            "the manifest names site {}, but the token belongs to {}",
            quote_excerpt(&manifest.site),
            caller.name
        );
        return Err(ApiError::new(ErrorCode::Forbidden, message).into());
    }
    let (id, base_version) = (manifest.compute_id(), manifest.base_version);
    context.site_contacts.table.lock().record_request(&caller.name);
    let _queue_entry = context.load.record_request(&caller.name, id, base_version, lateness, caller.has_failed_over);
    Ok(Json(Submission::new(&context, &caller, id, base_version).begin_submission(manifest).await?))
}

/// Upload one chunk, or several small ones
///
/// The response follows once each chunk is valid and durable on a majority of its stripe's replicas.
#[utoipa::path(
    put, path = "/v1/submissions/{id}/chunks/{stripe}", tag = "site", params(BatchQuery),
    request_body(content = Binary, content_type = "application/octet-stream"), responses((status = 204))
)]
pub(super) async fn upload_chunk(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    Path((id, stripe)): Path<(SubmissionId, StripeIndex)>,
    Query(query): Query<BatchQuery>,
    request: Request,
) -> HttpResult<StatusCode> {
    let (parts, body) = request.into_parts();
    let find_manifest = |ledger: &Ledger| {
        let record = ledger.get_submission(&id).filter(|record| record.manifest.site == *caller.name);
        Ok(record.ok_or_else(|| create_unknown_error(&caller.name, id))?.manifest.clone())
    };
    let manifest = match context.ledger.read(find_manifest) {
        Ok(manifest) => manifest,
        Err(_) => {
            let _reservation = reserve_ledger_wait(&context, &caller.name, &parts)?;
            match context.ledger.read_or_wait(BEGIN_TIMEOUT, find_manifest).await {
                Err(_) if context.load.get_state().is_overloaded => {
                    context.ledger.read_or_wait(DELAYED_BEGIN_TIMEOUT, find_manifest).await?
                }
                result => result?,
            }
        }
    };
    let _request_token = context.upload_activity.record_request(id);
    let stripes = query.list_stripes(id, &manifest, stripe)?;
    let mut find_entries = pin!(context.shard.uploads.find_entries(id, &manifest, &stripes));
    let chunks = match find_entries.as_mut().now_or_never() {
        Some(result) => result?,
        None => {
            let _reservation = reserve_ledger_wait(&context, &caller.name, &parts)?;
            find_entries.await?
        }
    };
    if let Some(chunk) = chunks[1..].iter().find(|chunk| chunk.length as usize > MAX_BATCHED_CHUNK_BYTES) {
        return Err(create_batch_error(id, &chunk.stripe.to_string()).into());
    }
    let body_bytes = chunks.iter().map(|chunk| chunk.length as usize).sum();
    let (data, reservation) = read_body(&context, &caller.name, body, body_bytes).await?;
    let decoded_bytes = chunks.iter().map(|chunk| get_stripe_bytes(&context, chunk.stripe)).sum::<Result<_, _>>()?;
    // The copy to the third replica may outlive this request.
    let mut data = attach_reservation(data, reservation);
    let uploads = Vec::from_iter(chunks.iter().map(|chunk| {
        context.shard.uploads.upload_listed_chunk(id, *chunk, data.split_to(data.len().min(chunk.length as usize)))
    }));
    let upload = async {
        let queue_entry = context.load.record_request(
            &caller.name,
            id,
            manifest.base_version,
            Duration::ZERO,
            caller.has_failed_over,
        );
        try_join_all(uploads).await.map(|_| queue_entry.record_stored_bytes(body_bytes))
    };
    let result = context.load.decoding_shares.run_upload(&caller.name, decoded_bytes, upload).await;
    let is_refused = matches!(result, Err(ApiError { code: ErrorCode::DiskFull, .. }));
    context.upload_activity.record_result(id, is_refused);
    // Only a new begin can get the space that an upload without a lease lacks.
    if is_refused && context.ledger.read(|ledger| ledger.get_submission(&id).is_some_and(|record| record.lacks_lease)) {
        context.ledger.propose(Operation::EvictSubmissions(vec![id])).await?;
    }
    Ok(result.map(|()| StatusCode::NO_CONTENT)?)
}

/// Commit a submission
///
/// The state is `pending` if chunks are missing, and otherwise holds the final receipt.
#[utoipa::path(
    post, path = "/v1/submissions/{id}/commit", tag = "site", params(BaseQuery),
    responses((status = 200, body = SubmissionState))
)]
pub(super) async fn commit_submission(
    caller: Caller<Site>,
    State(context): State<NodeContext>,
    Path(id): Path<SubmissionId>,
    Query(BaseQuery { base_version }): Query<BaseQuery>,
) -> HttpResult<Json<SubmissionState>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let submission = Submission::new(&context, &caller, id, base_version);
    let _queue_entry =
        context.load.record_request(&caller.name, id, base_version, Duration::ZERO, caller.has_failed_over);
    Ok(Json(submission.build_state(submission.commit_submission().await?).await))
}

/// Look up a submission, however old
#[utoipa::path(
    get, path = "/v1/submissions/{id}", tag = "site", params(BaseQuery),
    responses((status = 200, body = SubmissionState))
)]
pub(super) async fn get_submission(
    caller: Caller<ReceiptOwner>,
    State(context): State<NodeContext>,
    Path(id): Path<SubmissionId>,
    Query(BaseQuery { base_version }): Query<BaseQuery>,
) -> HttpResult<Json<SubmissionState>> {
    caller.check_rate(&context.admission.submission_requests)?;
    let submission = Submission::new(&context, &caller, id, base_version);
    if matches!(submission.look_up_state(), SubmissionLookup::Unknown | SubmissionLookup::Pending) {
        context.ledger.wait_for_barrier().await?;
    }
    Ok(Json(submission.build_state(submission.resolve_lookup(submission.look_up_state()).await?).await))
}

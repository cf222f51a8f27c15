//! The check before a commit: which chunks of a submission are durable on a majority.
//!
//! The answer names the placement epoch that it holds for. The ledger refuses a commit whose stripes have moved since.
//! From feature level 2 on, the same requests collect the chunks' magnitudes, by which the ledger refuses outliers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use moefed_aggregation::{ChunkMagnitudes, Intake};
use moefed_blobs::{BlobId, Replica, list_absent_stripes, list_missing_stripes};
use moefed_ledger::Ledger;
use moefed_ledger::plan::plan_submission;
use moefed_merge::combine_magnitudes;
use moefed_platform::Lane;
use moefed_platform::process::{get_core_count, spawn};
use moefed_protocol::plan::SubmissionPlan;
use moefed_protocol::{ApiError, FeatureLevel, Magnitude, NodeId, StripeIndex, StripePlacement, SubmissionId};
use moefed_rpc::Method;
use moefed_store::WritePriority;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::ledger_view::{LedgerReader, create_released_error};

pub(super) const REPORT_CHUNKS: Method<ConfirmRequest, ChunkReport> = Method::new("shard/report-chunks", Lane::Control);
/// Shorter than the timeout of [`list_missing_stripes`], so that a replica which is still fetching reports what it has.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Fetches of which none ends within this time are from a replica that this node cannot reach.
const FETCH_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const FETCH_CONCURRENCY: usize = 8;

type Placements = Vec<(StripeIndex, StripePlacement)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DurabilityReport {
    pub placement_epoch: u64,
    /// The chunks that the site must upload before it can commit.
    pub missing_stripes: Vec<StripeIndex>,
    /// Absent while chunks are missing, and at feature level 1.
    pub magnitude: Option<Magnitude>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ConfirmRequest {
    submission: SubmissionId,
    placement_epoch: u64,
    /// Chunks that some replica holds, which the receiver copies first if it should hold them too.
    stripes_to_fetch: BTreeSet<StripeIndex>,
    /// Chunks whose magnitude no replica reported, which the receiver decodes first.
    #[serde(default)]
    stripes_to_measure: BTreeSet<StripeIndex>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ChunkReport {
    /// The chunks that the replica holds durably.
    pub stripes: BTreeSet<StripeIndex>,
    magnitudes: ChunkMagnitudes,
    /// The requested chunks that wait behind other copies to this substitute. An upload would wait for the same link.
    #[serde(default)]
    queued_stripes: BTreeSet<StripeIndex>,
}

pub struct DurabilityChecker {
    pub(super) ledger: Arc<LedgerReader>,
    pub(super) replica: Arc<Replica>,
    pub(super) intake: Arc<Intake>,
}

impl DurabilityChecker {
    pub async fn check_submission(&self, submission: SubmissionId) -> Result<DurabilityReport, ApiError> {
        self.check_submission_until(submission, None).await
    }

    /// From `early_deadline` on, a chunk counts as missing although a slower replica may hold it or may still fetch it.
    pub async fn check_submission_until(
        &self,
        submission: SubmissionId,
        early_deadline: Option<Instant>,
    ) -> Result<DurabilityReport, ApiError> {
        self.ledger.restart_on_substitution(|| self.check_chunks(submission, early_deadline)).await
    }

    /// Returns the stripes whose chunk is on no holder that is up. It fetches nothing, and gives up at `deadline`.
    pub async fn list_absent_stripes(&self, submission: SubmissionId, deadline: Instant) -> BTreeSet<StripeIndex> {
        let Ok((_, placement_epoch, placements)) = self.read_placements(submission) else { return BTreeSet::new() };
        let list_chunks = async |node| {
            let (stripes_to_fetch, stripes_to_measure) = Default::default();
            let request = ConfirmRequest { submission, placement_epoch, stripes_to_fetch, stripes_to_measure };
            Ok(self.request_report(node, request).await?.stripes)
        };
        list_absent_stripes(&self.replica.peers, &placements, deadline, list_chunks).await
    }

    /// Returns the submission's plan, the placement's epoch, and the placement of each stripe of the submission.
    fn read_placements(&self, submission: SubmissionId) -> Result<(SubmissionPlan, u64, Placements), ApiError> {
        let snapshot = self.ledger.read(|ledger| {
            let (plan, placement) = (plan_submission(ledger, submission)?, ledger.get_placement());
            let stripes = plan.manifest.iterate_stripes();
            let placements: Vec<_> = stripes.map(|stripe| (stripe, placement.get_stripe(stripe).clone())).collect();
            Some((plan, placement.epoch, placements))
        });
        snapshot.ok_or_else(|| create_released_error(submission))
    }

    async fn check_chunks(
        &self,
        submission: SubmissionId,
        early_deadline: Option<Instant>,
    ) -> Result<DurabilityReport, ApiError> {
        let (plan, placement_epoch, placements) = self.read_placements(submission)?;
        let (magnitudes, queued_stripes) = (&Mutex::new(ChunkMagnitudes::new()), &Mutex::new(BTreeSet::new()));
        let confirm = |stripes_to_measure: BTreeSet<StripeIndex>| {
            list_missing_stripes(&self.replica.peers, &placements, early_deadline, move |node, stripes_to_fetch| {
                let stripes_to_measure = stripes_to_measure.clone();
                async move {
                    let request = ConfirmRequest { submission, placement_epoch, stripes_to_fetch, stripes_to_measure };
                    let report = self.request_report(node, request).await?;
                    magnitudes.lock().extend(report.magnitudes);
                    queued_stripes.lock().extend(report.queued_stripes);
                    Ok(report.stripes)
                }
            })
        };
        let stripes = self.ledger.run_until_released(submission, confirm(BTreeSet::new())).await?;
        let (awaited_stripes, missing_stripes): (Vec<_>, Vec<_>) =
            stripes.into_iter().partition(|stripe| queued_stripes.lock().contains(stripe));
        if missing_stripes.is_empty() && !awaited_stripes.is_empty() {
            let message = format!("substitutes are still fetching {} chunks", awaited_stripes.len());
            return Err(ApiError::unavailable(message).with_retry_after_ms(0));
        }
        if plan.feature_level < FeatureLevel::V2 || !missing_stripes.is_empty() {
            return Ok(DurabilityReport { placement_epoch, missing_stripes, magnitude: None });
        }
        // A magnitude is absent only if the replicas that validated its chunk have restarted or did not answer.
        let mut unmeasured_stripes: BTreeSet<_> = placements.iter().map(|(stripe, _)| *stripe).collect();
        unmeasured_stripes.retain(|stripe| !magnitudes.lock().contains_key(stripe));
        if !unmeasured_stripes.is_empty() {
            self.ledger.run_until_released(submission, confirm(unmeasured_stripes)).await?;
        }
        let magnitudes = magnitudes.lock();
        let magnitude = match placements.len() - magnitudes.len() {
            0 => Some(combine_magnitudes(&plan.layout, &magnitudes)),
            count => return Err(ApiError::unavailable(format!("the replicas have yet to measure {count} chunks"))),
        };
        Ok(DurabilityReport { placement_epoch, missing_stripes, magnitude })
    }

    async fn request_report(&self, node: NodeId, request: ConfirmRequest) -> Result<ChunkReport, ApiError> {
        let peers = &self.replica.peers;
        peers.call_node(node, &REPORT_CHUNKS, &request).await
    }

    /// Returns the stripes of the submission that this node holds durably, under an epoch at least as new as the
    /// request's. Under an older one it might be about to release them.
    pub(super) async fn report_chunks(&self, request: ConfirmRequest) -> Result<ChunkReport, ApiError> {
        let find_blobs = |ledger: &Ledger| {
            let (plan, placement) = (plan_submission(ledger, request.submission)?, ledger.get_placement());
            let is_current = placement.epoch >= request.placement_epoch;
            let mut blobs: Vec<_> =
                plan.manifest.iterate_chunks().map(|chunk| BlobId::for_chunk(plan.id, chunk)).collect();
            blobs.retain(|blob| placement.get_stripe(blob.stripe).is_held_by(self.replica.peers.node_id));
            is_current.then_some((plan, blobs))
        };
        let (plan, blobs) = &self.ledger.wait_for_entry("the submission or its epoch", find_blobs).await?;
        let select_blobs = |stripes: &BTreeSet<StripeIndex>| {
            stream::iter(Vec::from_iter(blobs.iter().copied().filter(|blob| stripes.contains(&blob.stripe))))
        };
        let (replica, mut queued_stripes) = (&self.replica, request.stripes_to_fetch.clone());
        self.ledger.read(|ledger| {
            let placement = ledger.get_placement();
            queued_stripes.retain(|stripe| placement.get_stripe(*stripe).substitutes.contains(&replica.peers.node_id));
        });
        let (queued_stripes, copy_count) =
            (&Mutex::new(queued_stripes), replica.urgent_copy_count.load(Ordering::Relaxed));
        let fetch = |blob: BlobId| async move {
            let chunk = plan.manifest.find_chunk(blob.stripe).filter(|_| queued_stripes.lock().contains(&blob.stripe));
            let result = match chunk {
                // A substitute lacks the chunks of every pending submission, so the copy may outlast this request.
                Some(chunk) => {
                    let (replica, max_length) = (replica.clone(), chunk.max_length as usize);
                    let copy = spawn(async move { replica.queue_copy(blob, max_length, WritePriority::Upload).await });
                    copy.await.unwrap_or(Ok(()))
                }
                None => replica.copy_from_peer(blob, WritePriority::Upload).await,
            };
            queued_stripes.lock().remove(&blob.stripe);
            if let Err(error) = result {
                tracing::debug!(?error, "the site has to upload a chunk again");
            }
        };
        let fetches = async {
            let mut results = select_blobs(&request.stripes_to_fetch).map(fetch).buffer_unordered(FETCH_CONCURRENCY);
            while let Ok(Some(())) = timeout(FETCH_STALL_TIMEOUT, results.next()).await {}
        };
        let measure = |blob: BlobId| async move {
            if let Err(error) = self.intake.measure_chunk(plan, blob.stripe).await {
                tracing::debug!(%error, "cannot measure a chunk");
            }
        };
        let measurements = select_blobs(&request.stripes_to_measure).for_each_concurrent(get_core_count(), measure);
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let _ = timeout_at(deadline, fetches).await;
        let _ = timeout_at(deadline, measurements).await;
        let stripes = blobs.iter().filter(|blob| self.replica.contains_blob(**blob)).map(|blob| blob.stripe);
        let has_progressed = replica.urgent_copy_count.load(Ordering::Relaxed) > copy_count;
        let queued_stripes = if has_progressed { queued_stripes.lock().clone() } else { BTreeSet::new() };
        Ok(ChunkReport { stripes: stripes.collect(), magnitudes: self.intake.list_magnitudes(plan.id), queued_stripes })
    }
}

//! Takes a chunk or imported weights, and returns once a majority of the stripe's replicas has fsynced it.
//!
//! The receiving node decides nothing, so any node can do this. Each replica verifies and validates for itself, so a
//! stored chunk can never fail a merge. A chunk is invalid only if a majority says so, because its site then deletes
//! the spool.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use moefed_ledger::Ledger;
use moefed_merge::{DeltaLimits, validate_chunk};
use moefed_platform::Lane;
use moefed_platform::process::spawn;
use moefed_protocol::{ApiError, ErrorCode, Hash, NodeId, StripeIndex, StripePlacement, SubmissionId, Version};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::Shard;
use crate::blobs::BlobId;
use crate::chunk::Chunk;
use crate::ledger_view::{describe_missing_majority, find_retained_weights, get_layout};
use crate::peer_api::format_store_operation;

/// A copy that is not stored this long after the majority is late, and is left to repair if it has not been sent. Repair
/// reads the chunk back from a disk, so a short wait is cheaper. Meanwhile the chunk counts against the upload memory.
const LATE_DELAY: Duration = Duration::from_millis(250);
/// A majority that takes longer than this is late. A site considers repeating its upload after twice as long.
const MAX_MAJORITY_DURATION: Duration = Duration::from_millis(100);

type CopyResult = (NodeId, Result<(), ApiError>);

/// A chunk with what the ledger says about its submission.
struct Arrival {
    chunk: Chunk,
    /// The round that the submission is in or, while it is pending, is expected to be in.
    round: Version,
    limits: DeltaLimits,
}

fn find_arrival(ledger: &Ledger, submission: SubmissionId, stripe: StripeIndex) -> Option<Result<Arrival, ApiError>> {
    let record = ledger.get_submission(&submission)?;
    let round = record.round.unwrap_or(ledger.get_open_round());
    let chunk = Chunk::find(submission, record.manifest.clone(), stripe);
    let limits = DeltaLimits::new(record.max_abs_delta, ledger.get_feature_level());
    Some(chunk.map(|chunk| Arrival { chunk, round, limits }))
}

impl Shard {
    /// The caller has authorised the upload and applied the submission's begin entry.
    pub async fn upload_chunk(
        &self,
        submission: SubmissionId,
        stripe: StripeIndex,
        data: Bytes,
    ) -> Result<(), ApiError> {
        let chunk = self.find_chunk(submission, stripe)?;
        let (blob, expected_length) = (chunk.get_blob(), chunk.get_info().length);
        if data.len() != expected_length as usize {
            return Err(ApiError::invalid_input(format!(
                "{blob} has {} bytes, expected {expected_length}",
                data.len()
            )));
        }
        // Retryable, so that a site with a later release keeps its spool until the nodes are upgraded.
        moefed_codec::check_method(&data, self.ledger.read(Ledger::get_feature_level)).map_err(|error| {
            ApiError::unavailable(format!("cannot accept {blob} before every node is upgraded: {error}"))
        })?;
        let placement = self.ledger.read(|ledger| ledger.get_placement().get_stripe(stripe).clone());
        self.replicate_blob(blob, data, placement).await
    }

    /// Waits until `site` has a pending submission whose manifest has `nonce`, and returns its id.
    pub async fn wait_for_begin(&self, site: &str, nonce: u64) -> SubmissionId {
        let find_submission = |ledger: &Ledger| {
            let mut ids = ledger.iterate_histories(site).flat_map(|(_, history)| &history.pending);
            ids.find(|id| ledger.get_submission(id).is_some_and(|record| record.manifest.nonce == nonce)).copied()
        };
        self.ledger.wait_for(find_submission).await
    }

    /// Takes the raw f32 weights of a stripe whose hash the ledger lists.
    pub async fn import_weights(&self, stripe: StripeIndex, hash: Hash, data: Bytes) -> Result<(), ApiError> {
        let blob = BlobId::for_weights(stripe, hash);
        let placement = self.ledger.read(|ledger| find_retained_weights(ledger, stripe, hash).cloned());
        let placement = placement.ok_or_else(|| ApiError::invalid_input(format!("no version contains {blob}")))?;
        let expected_length = self.ledger.read(get_layout).get_stripe(stripe).get_f32_bytes();
        if data.len() != expected_length {
            return Err(ApiError::invalid_input(format!(
                "{blob} have {} bytes, expected {expected_length}",
                data.len()
            )));
        }
        self.replicate_blob(blob, data, placement).await
    }

    /// Returns a stored chunk, from whichever replica has it.
    pub async fn read_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Result<Bytes, ApiError> {
        self.blobs.load_chunk(&Chunk::find(submission, self.ledger.load_manifest(submission).await?, stripe)?).await
    }

    fn find_chunk(&self, submission: SubmissionId, stripe: StripeIndex) -> Result<Chunk, ApiError> {
        let arrival = self.ledger.read(|ledger| find_arrival(ledger, submission, stripe));
        Ok(arrival.ok_or_else(|| create_released_error(submission))??.chunk)
    }

    async fn replicate_blob(&self, blob: BlobId, data: Bytes, placement: StripePlacement) -> Result<(), ApiError> {
        let started_at = Instant::now();
        blob.verify_hash(&data).await?;
        let (result_sender, mut results) = mpsc::channel(placement.iterate_holders().count());
        for node in placement.iterate_holders() {
            spawn(self.clone().send_to_replica(node, blob, data.clone(), result_sender.clone()));
        }
        drop(result_sender);
        let (mut stored, mut failed, mut rejected) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut last_error = ApiError::unavailable("the node is shutting down");
        while let Some((node, result)) = results.recv().await {
            let Err(error) = result else {
                stored.insert(node);
                if placement.has_majority(|node| stored.contains(&node)) {
                    self.reporter.delays.record_majority(started_at.elapsed() > MAX_MAJORITY_DURATION);
                    stored.iter().for_each(|node| self.reporter.delays.record_copy(*node, false));
                    let is_outstanding = |node: &NodeId| !stored.contains(node) && !failed.contains(node);
                    let outstanding = placement.iterate_holders().filter(is_outstanding).collect();
                    spawn(self.clone().wait_for_minority(outstanding, results));
                    return Ok(());
                }
                continue;
            };
            failed.insert(node);
            rejected.extend((error.code == ErrorCode::InvalidInput).then_some(node));
            if placement.has_majority(|node| rejected.contains(&node)) {
                return Err(error);
            }
            last_error = error;
            let may_reject = |node| rejected.contains(&node) || !(failed.contains(&node) || stored.contains(&node));
            if !placement.has_majority(|node| !failed.contains(&node)) && !placement.has_majority(may_reject) {
                break;
            }
        }
        let is_healthy = |_, node| !failed.contains(&node);
        let description = self.ledger.read(|ledger| describe_missing_majority(ledger, &[blob.stripe], is_healthy));
        let code = if last_error.code.is_retryable() { last_error.code } else { ErrorCode::Unavailable };
        Err(ApiError::new(code, format!("{description} ({last_error})")))
    }

    /// Records which of the `outstanding` copies are late. Dropping `results` cancels those that have not been sent.
    async fn wait_for_minority(self, mut outstanding: BTreeSet<NodeId>, mut results: mpsc::Receiver<CopyResult>) {
        outstanding.retain(|node| !self.peers.is_down(*node));
        let deadline = Instant::now() + LATE_DELAY;
        while !outstanding.is_empty()
            && let Ok(Some((node, _))) = timeout_at(deadline, results.recv()).await
        {
            outstanding.remove(&node);
            self.reporter.delays.record_copy(node, false);
        }
        outstanding.into_iter().for_each(|node| self.reporter.delays.record_copy(node, true));
    }

    /// Sends nothing if `results` closes while the send window of `node` is full. Repair then restores the copy.
    async fn send_to_replica(self, node: NodeId, blob: BlobId, data: Bytes, results: mpsc::Sender<CopyResult>) {
        let _window = tokio::select! {
            biased;
            window = self.peers.reserve_send_window(node, data.len()) => window,
            () = results.closed() => return,
        };
        let result = if node == self.node_id {
            self.store_verified_blob(blob, data).await
        } else {
            self.peers.send_request(node, &format_store_operation(blob), data, Lane::Bulk).await.map(drop)
        };
        let _ = results.send((node, result)).await;
    }

    pub(crate) async fn accept_replicated_blob(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        // The sender verified the same bytes, so a mismatch is not the site's fault.
        blob.verify_hash(&data).await.map_err(|error| ApiError::unavailable(error.message))?;
        self.store_verified_blob(blob, data).await
    }

    async fn store_verified_blob(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        if self.store.contains(&blob.get_key()) {
            return Ok(());
        }
        let Some(submission) = blob.submission else {
            let find_weights = |ledger: &Ledger| find_retained_weights(ledger, blob.stripe, blob.hash).map(drop);
            self.ledger.wait_for_entry("the weights", find_weights).await?;
            return self.blobs.put_blob(blob, data).await;
        };
        // A copy that reaches a slow replica after its round's publication has been validated by the majority.
        if self.ledger.read(|ledger| ledger.is_manifest_archived(&submission)) {
            return self.blobs.put_blob(blob, data).await;
        }
        let Arrival { chunk, round, limits } = self
            .ledger
            .wait_for_entry("the submission", |ledger| find_arrival(ledger, submission, blob.stripe))
            .await??;
        let layout = self.ledger.read(get_layout);
        let validate_and_add = {
            let (layout, chunk, sums) = (layout.clone(), chunk.clone(), self.sums.clone());
            move |deltas: &[f32]| {
                let magnitude = validate_chunk(&layout, blob.stripe, deltas, limits)?;
                Ok::<_, ApiError>((magnitude, sums.add_on_arrival(&layout, round, chunk, deltas)))
            }
        };
        let _arrival_guard = self.blobs.arriving_chunks.insert_chunk(blob, data.clone());
        let (magnitude, is_added) = chunk.decode_deltas(data.clone(), &layout, &self.blobs, validate_and_add).await??;
        self.magnitudes.record_chunk(submission, blob.stripe, magnitude);
        self.reporter.received_chunk_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.blobs.put_blob(blob, data).await?;
        if !is_added {
            self.sums.request_catch_up();
        }
        Ok(())
    }
}

pub(crate) fn create_released_error(submission: SubmissionId) -> ApiError {
    ApiError::new(ErrorCode::Released, format!("the chunks of submission {submission} have been released"))
}

//! Checks a chunk or imported weights against its manifest or the ledger: on the node that a client sends it to, and on each replica.
//!
//! A replica stores a blob only after it has applied the entry that expects it. Release would otherwise delete the blob.

use std::sync::Arc;

use bytes::Bytes;
use moefed_aggregation::{Intake, NewWeights};
use moefed_blobs::{BlobId, Catalog, Replica, Replicator};
use moefed_ledger::Ledger;
use moefed_ledger::plan::plan_submission;
use moefed_protocol::{ApiError, ChunkInfo, Hash, ManifestSummary, StripeIndex, SubmissionId};
use tokio::sync::mpsc;

use super::chunk_lists::ChunkLists;
use super::ledger_view::{LedgerReader, create_released_error, find_retained_weights};

pub struct Uploads {
    pub(super) ledger: Arc<LedgerReader>,
    pub(super) replica: Arc<Replica>,
    pub(super) chunk_lists: Arc<ChunkLists>,
    pub(super) replicator: Replicator,
    pub(super) intake: Arc<Intake>,
    /// Receives the weights that this node has stored during an import.
    pub(super) new_weights: mpsc::UnboundedSender<NewWeights>,
}

fn check_length(blob: BlobId, data: &[u8], expected_length: usize) -> Result<(), ApiError> {
    match data.len() {
        length if length == expected_length => Ok(()),
        length => Err(ApiError::invalid_input(format!("{blob} has {length} bytes, expected {expected_length}"))),
    }
}

impl Uploads {
    /// Returns once a majority holds the chunk. The caller has authorised the upload and applied the submission's begin.
    pub async fn upload_chunk(
        self: &Arc<Self>,
        submission: SubmissionId,
        stripe: StripeIndex,
        data: Bytes,
    ) -> Result<(), ApiError> {
        let manifest = self.ledger.read(|ledger| Some(ledger.get_submission(&submission)?.manifest.clone()));
        let manifest = manifest.ok_or_else(|| create_released_error(submission))?;
        let chunks = self.find_entries(submission, &manifest, &[stripe]).await?;
        self.upload_listed_chunk(submission, chunks[0], data).await
    }

    /// Returns the manifest's entry for each of `stripes`.
    pub async fn find_entries(
        &self,
        submission: SubmissionId,
        manifest: &ManifestSummary,
        stripes: &[StripeIndex],
    ) -> Result<Vec<ChunkInfo>, ApiError> {
        self.ledger.run_until_released(submission, self.chunk_lists.find_entries(submission, manifest, stripes)).await
    }

    /// Like [`Self::upload_chunk`], for a result of [`Self::find_entries`].
    pub async fn upload_listed_chunk(
        self: &Arc<Self>,
        submission: SubmissionId,
        chunk: ChunkInfo,
        data: Bytes,
    ) -> Result<(), ApiError> {
        let feature_level =
            self.ledger.read(|ledger| ledger.get_submission(&submission).map(|_| ledger.get_feature_level()));
        let feature_level = feature_level.ok_or_else(|| create_released_error(submission))?;
        let blob = BlobId::for_chunk(submission, &chunk);
        check_length(blob, &data, chunk.length as usize)?;
        // Retryable, so that a site with a later release keeps its spool until the nodes are upgraded.
        moefed_codec::check_method(&data, feature_level).map_err(|error| {
            ApiError::unavailable(format!("cannot accept {blob} before every node is upgraded: {error}"))
        })?;
        self.ledger.run_until_released(submission, self.replicate_blob(blob, data)).await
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
    pub async fn import_weights(
        self: &Arc<Self>,
        stripe: StripeIndex,
        hash: Hash,
        data: Bytes,
    ) -> Result<(), ApiError> {
        let blob = BlobId::for_weights(stripe, hash);
        if self.ledger.read(|ledger| find_retained_weights(ledger, stripe, hash).is_none()) {
            return Err(ApiError::invalid_input(format!("no version contains {blob}")));
        }
        check_length(blob, &data, self.ledger.get_stripe_bytes(stripe))?;
        self.replicate_blob(blob, data).await
    }

    async fn replicate_blob(self: &Arc<Self>, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        let (uploads, local_data) = (self.clone(), data.clone());
        let local_copy = Box::pin(async move { uploads.store_copy(blob, local_data).await });
        self.replicator.replicate_blob(blob, data, local_copy).await
    }

    /// Takes the copy that another node's [`Replicator`] has sent.
    pub(super) async fn receive_copy(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        let _reservation = self.replica.cache.reserve_bytes(data.len());
        // The sender verified the same bytes, so a mismatch is not the site's fault.
        blob.verify_hash(&data).await.map_err(|error| ApiError::unavailable(error.message))?;
        self.store_copy(blob, data).await
    }

    async fn store_copy(&self, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        if self.replica.contains_blob(blob) {
            return Ok(());
        }
        let Some(submission) = blob.submission else {
            let find_weights = |ledger: &Ledger| find_retained_weights(ledger, blob.stripe, blob.hash).map(drop);
            self.ledger.wait_for_entry("the weights", find_weights).await?;
            self.replica.put_blob(blob, data).await?;
            let _ = self.new_weights.send(NewWeights { blob, buffers: None });
            return Ok(());
        };
        // A copy that reaches a slow replica after its round's publication has been validated by the majority.
        if self.ledger.read(|ledger| ledger.is_manifest_archived(&submission)) {
            return self.replica.put_blob(blob, data).await;
        }
        let plan = self.ledger.wait_for_entry("the submission", |ledger| plan_submission(ledger, submission)).await?;
        self.intake.accept_chunk(&plan, blob, data).await
    }
}

//! Validates each arriving chunk, adds it to its sum and stores it.
//!
//! Each replica validates for itself, so a stored chunk can never fail a merge. Validation also yields the magnitude
//! that the commit needs. That is kept in memory only, and computed again from the stored chunk on request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use moefed_blobs::{BlobId, Replica};
use moefed_merge::{Chunk, ChunkMagnitude, DeltaLimits, Deltas, validate_chunk};
use moefed_protocol::plan::SubmissionPlan;
use moefed_protocol::{ApiError, StripeIndex, SubmissionId};
use parking_lot::Mutex;

use crate::decoding::{decode_chunk, get_blob};
use crate::sums::RunningSums;

pub type ChunkMagnitudes = BTreeMap<StripeIndex, ChunkMagnitude>;

pub struct Intake {
    replica: Arc<Replica>,
    sums: Arc<RunningSums>,
    magnitudes: Mutex<BTreeMap<SubmissionId, ChunkMagnitudes>>,
}

impl Intake {
    pub fn new(replica: Arc<Replica>, sums: Arc<RunningSums>) -> Self {
        Self { replica, sums, magnitudes: Mutex::default() }
    }

    /// Returns once the chunk is durable on this node. `data` has been verified against `blob.hash`, the manifest's hash.
    pub async fn accept_chunk(&self, plan: &SubmissionPlan, blob: BlobId, data: Bytes) -> Result<(), ApiError> {
        let stripe = blob.stripe;
        let chunk = Chunk::find(plan.id, plan.manifest.clone(), stripe)?;
        let (sums, layout, round) = (self.sums.clone(), plan.layout.clone(), plan.round);
        let _registration = self.sums.register_unstored_chunk((plan.id, stripe), data.clone());
        let limits = DeltaLimits::new(plan.max_abs_delta, plan.feature_level);
        let add = move |deltas: Deltas| match sums.add_on_arrival(&layout, round, &chunk, deltas, limits)? {
            Some(magnitude) => Ok((magnitude, true)),
            None => Ok((validate_chunk(&layout, stripe, deltas, limits)?, false)),
        };
        let (magnitude, is_added) = self.decode_blob(plan, blob, data.clone(), add).await?;
        self.record_magnitude(plan.id, stripe, magnitude);
        self.replica.received_chunk_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.replica.put_blob(blob, data).await?;
        if !is_added {
            self.sums.request_catch_up([(plan.id, stripe)]);
        }
        Ok(())
    }

    /// Records the magnitude of a stored chunk that this process did not validate.
    pub async fn measure_chunk(&self, plan: &SubmissionPlan, stripe: StripeIndex) -> Result<(), ApiError> {
        let chunk = Chunk::find(plan.id, plan.manifest.clone(), stripe)?;
        let encoded = self.replica.load_chunk(get_blob(&chunk)).await?;
        let layout = plan.layout.clone();
        let validate = move |deltas: Deltas| validate_chunk(&layout, stripe, deltas, DeltaLimits::default());
        self.record_magnitude(plan.id, stripe, self.decode_blob(plan, get_blob(&chunk), encoded, validate).await?);
        Ok(())
    }

    fn decode_blob<T: Send + 'static>(
        &self,
        plan: &SubmissionPlan,
        blob: BlobId,
        encoded: Bytes,
        consume: impl FnOnce(Deltas) -> Result<T, ApiError> + Send + 'static,
    ) -> impl Future<Output = Result<T, ApiError>> {
        decode_chunk(&self.replica, &plan.layout, blob, Ok(plan.base_hashes[blob.stripe.to_usize()]), encoded, consume)
    }

    fn record_magnitude(&self, submission: SubmissionId, stripe: StripeIndex, magnitude: ChunkMagnitude) {
        self.magnitudes.lock().entry(submission).or_default().insert(stripe, magnitude);
    }

    pub fn list_magnitudes(&self, submission: SubmissionId) -> ChunkMagnitudes {
        self.magnitudes.lock().get(&submission).cloned().unwrap_or_default()
    }

    pub fn retain_magnitudes(&self, is_pending: impl Fn(&SubmissionId) -> bool) {
        self.magnitudes.lock().retain(|submission, _| is_pending(submission));
    }
}

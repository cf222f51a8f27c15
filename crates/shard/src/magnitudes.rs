//! The magnitudes of this node's chunks of pending submissions, which their commits need.
//!
//! Validation computes them. They are kept in memory only, and computed again from a stored chunk on request.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use moefed_ledger::Ledger;
use moefed_merge::{ChunkMagnitude, DeltaLimits, validate_chunk};
use moefed_platform::process::get_core_count;
use moefed_protocol::{ApiError, StripeIndex, SubmissionId};
use parking_lot::Mutex;

use crate::Shard;
use crate::chunk::Chunk;
use crate::ledger_view::get_layout;

pub(crate) type ChunkMagnitudes = BTreeMap<StripeIndex, ChunkMagnitude>;

#[derive(Default)]
pub(crate) struct Magnitudes(Mutex<BTreeMap<SubmissionId, ChunkMagnitudes>>);

impl Magnitudes {
    pub fn record_chunk(&self, submission: SubmissionId, stripe: StripeIndex, magnitude: ChunkMagnitude) {
        self.0.lock().entry(submission).or_default().insert(stripe, magnitude);
    }

    pub fn list_chunks(&self, submission: SubmissionId) -> ChunkMagnitudes {
        self.0.lock().get(&submission).cloned().unwrap_or_default()
    }

    pub fn retain_pending(&self, ledger: &Ledger) {
        self.0.lock().retain(|id, _| ledger.get_submission(id).is_some_and(|record| record.round.is_none()));
    }
}

impl Shard {
    /// Records the magnitudes of chunks that this process did not validate.
    pub(crate) fn measure_chunks(&self, chunks: Vec<Chunk>) -> BoxFuture<'_, ()> {
        let measure = move |chunk: Chunk| async move {
            if let Err(error) = self.measure_chunk(&chunk).await {
                tracing::debug!(%error, "cannot measure a chunk");
            }
        };
        stream::iter(chunks).for_each_concurrent(get_core_count(), measure).boxed()
    }

    async fn measure_chunk(&self, chunk: &Chunk) -> Result<(), ApiError> {
        let (layout, stripe) = (self.ledger.read(get_layout), chunk.get_info().stripe);
        let measure = {
            let layout = layout.clone();
            move |deltas: &[f32]| validate_chunk(&layout, stripe, deltas, DeltaLimits::default())
        };
        let encoded = self.blobs.load_chunk(chunk).await?;
        let magnitude = chunk.decode_deltas(encoded, &layout, &self.blobs, measure).await??;
        self.magnitudes.record_chunk(chunk.submission, stripe, magnitude);
        Ok(())
    }
}

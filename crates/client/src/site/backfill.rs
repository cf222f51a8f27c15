//! Fills the spool of a large submission while its upload runs.
//!
//! The submission id hashes every chunk, so the begin waits until all are encoded. That first pass therefore writes
//! nothing, and the backfill encodes the same bytes again, in upload order, unless they were retained.
//! journal/site-encoding.md has the numbers.
//!
//! Invariants:
//! - Except for early chunks, a chunk is uploaded only from the spool.
//! - The commit is sent only after the backfill has ended.
//! - Until then [`super::spool::Spool`] does not list the submission, so nothing resumes or maintains it.
//! - The upload holds no lock, because the caller may leave it paused for any time.

use std::sync::Arc;

use futures::future::{self, Either};
use futures::{FutureExt, TryStreamExt};
use moefed_platform::process::{run_blocking, run_compute};

use super::early_upload::EarlyUpload;
use super::encoder::StripeEncoder;
use super::prepare::Prepared;
use super::spool::{ChunkWriter, SpooledSubmission};
use super::submitter::Submitter;
use crate::stripe_io::stream_stripes;
use crate::{ClientError, Result};

impl Submitter {
    /// Uploads `submission` until its backfill has ended, and returns the rest of the upload. A failed upload does not
    /// end the backfill, because the caller may resume the submission without its deltas.
    pub(super) async fn upload_during_backfill(
        &self,
        encoder: &Arc<StripeEncoder>,
        writer: Arc<ChunkWriter>,
        submission: Arc<SpooledSubmission>,
        early_upload: Option<EarlyUpload>,
    ) -> Result<Prepared> {
        let (submitter, uploaded) = (self.clone(), submission.clone());
        let upload = async move { submitter.decide_or_discard_submission(uploaded, early_upload).await }.boxed();
        let upload = match future::select(self.backfill_spool(encoder, writer, &submission).boxed(), upload).await {
            Either::Left((backfill_result, upload)) => backfill_result.map(|()| upload)?,
            Either::Right((upload_result, backfill)) => {
                backfill.await.map(|()| future::ready(upload_result).boxed())?
            }
        };
        Ok(Prepared::Uploading(submission, upload))
    }

    async fn backfill_spool(
        &self,
        encoder: &Arc<StripeEncoder>,
        writer: Arc<ChunkWriter>,
        submission: &Arc<SpooledSubmission>,
    ) -> Result<()> {
        let entry = &submission.entry;
        let write_chunk = |index: usize| {
            let (encoder, writer, id) = (encoder.clone(), writer.clone(), submission.get_id());
            let (chunk, offset) = (entry.manifest.chunks[index], entry.offsets[index]);
            run_compute(move || {
                let encoded = encoder.reproduce_chunk(chunk)?.ok_or(ClientError::SpoolDamaged(id))?;
                writer.write_chunk(&encoded, offset).map(|()| offset + u64::from(chunk.length))
            })
        };
        let mut indexes: Vec<usize> = (0..entry.offsets.len()).collect();
        indexes.sort_by_key(|index| entry.offsets[*index]);
        let mut end_offsets = stream_stripes(&encoder.layout, indexes, write_chunk);
        while let Some(end_offset) = end_offsets.try_next().await? {
            submission.set_written_bytes(end_offset);
        }
        drop(end_offsets);
        let (spool, submission) = (self.spool.clone(), submission.clone());
        run_blocking(move || spool.add_submission(&writer, &submission)).await
    }
}

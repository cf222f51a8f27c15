//! Decodes a chunk against its base, within the limits on memory.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use moefed_blobs::{BlobId, Replica};
use moefed_merge::{Chunk, DeltaError, Deltas};
use moefed_platform::process::run_sized_compute;
use moefed_protocol::{ApiError, Hash, ModelLayout};

/// A longer decode buffer is not kept, because each of the many threads for blocking work would keep one.
const MAX_REUSED_PARAMETER_COUNT: usize = 128 << 10;

thread_local! {
    /// Reused, so that decoding touches no fresh pages. The decoder overwrites all of it.
    static DECODE_BUFFER: RefCell<Vec<f32>> = const { RefCell::new(Vec::new()) };
}

pub(crate) fn get_blob(chunk: &Chunk) -> BlobId {
    BlobId::for_chunk(chunk.submission, chunk.get_summary())
}

/// Passes the deltas of `encoded` to `consume` on the core that decodes them, while they are in its cache. `base_hash` is
/// read only if the encoding needs a base.
pub(crate) async fn decode_chunk<T: Send + 'static>(
    replica: &Replica,
    layout: &Arc<ModelLayout>,
    blob: BlobId,
    base_hash: Result<Hash, ApiError>,
    encoded: Bytes,
    consume: impl FnOnce(Deltas) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let stripe = layout.get_stripe(blob.stripe);
    let (parameter_count, size_bytes) = (stripe.parameter_count, stripe.get_f32_bytes());
    let base_hash = moefed_codec::requires_base(&encoded).then_some(base_hash).transpose()?;
    let limit = replica.select_work_limit(&replica.decoding_limit, blob.stripe, base_hash);
    let _permit = limit.acquire_bytes(size_bytes).await;
    let base = match base_hash {
        Some(hash) => Some(replica.load_weights(blob.stripe, hash).await?),
        None => None,
    };
    // Levels take about a quarter of the time of other deltas.
    let work_bytes = if moefed_codec::has_levels(&encoded) { size_bytes / 4 } else { size_bytes };
    let layout = layout.clone();
    let decode = move |buffer: &mut Vec<f32>| {
        let describe_error = |error| DeltaError::Malformed(error).into_api_error(&layout, blob.stripe);
        if let Some(frame) = &moefed_codec::parse_levels(&encoded, parameter_count).map_err(describe_error)? {
            return consume(Deltas::Levels(frame));
        }
        if buffer.len() < parameter_count {
            buffer.resize(parameter_count, 0.0);
        }
        let values = &mut buffer[..parameter_count];
        moefed_codec::decode_delta(&encoded, base.as_deref(), values).map_err(describe_error)?;
        consume(Deltas::Values(values))
    };
    run_sized_compute(work_bytes, move || match parameter_count {
        ..=MAX_REUSED_PARAMETER_COUNT => DECODE_BUFFER.with_borrow_mut(decode),
        _ => decode(&mut Vec::new()),
    })
    .await
}

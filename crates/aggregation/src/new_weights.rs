//! What a node passes to the preparation of downloads when it has stored the weights of a stripe.

use moefed_blobs::{BlobId, Weights};
use tokio::sync::OwnedSemaphorePermit;

pub struct NewWeights {
    pub blob: BlobId,
    /// `None` after an import.
    pub buffers: Option<MergeBuffers>,
}

/// Keeps the result of a merge and its base in the cache. Later merges wait for that memory, so its holder must not wait
/// for the publication.
pub struct MergeBuffers {
    pub(crate) _weights: [Weights; 2],
    pub(crate) _permit: OwnedSemaphorePermit,
}

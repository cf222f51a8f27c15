//! Frees disk space. A compacted segment is deleted only after the copies of its blobs are durable.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use moefed_platform::process::run_blocking;

use crate::writer::Blob;
use crate::{BlobKey, SharedState, StoreError};

/// Bounds the memory of a compaction, and the delay that it adds to a put.
const CONCURRENT_COPY_COUNT: usize = 4;

impl SharedState {
    pub async fn reclaim_space(self: &Arc<Self>) {
        self.delete_dead_segments().await;
        let sparse_segments = self.index.lock().list_sparse_segments();
        for keys in sparse_segments {
            let copies = futures::stream::iter(keys).map(|key| self.copy_blob(key)).buffered(CONCURRENT_COPY_COUNT);
            if let Err(error) = copies.try_collect::<()>().await {
                return tracing::debug!(%error, "compaction is postponed");
            }
            self.delete_dead_segments().await;
        }
    }

    async fn copy_blob(self: &Arc<Self>, key: BlobKey) -> Result<(), StoreError> {
        let Some((location, data)) = self.read_blob(key).await else { return Ok(()) };
        self.write_blob(Blob { key, hash: location.extent.hash, data, replaced_location: Some(location) }).await
    }

    async fn delete_dead_segments(self: &Arc<Self>) {
        let state = self.clone();
        run_blocking(move || {
            let dead_segments = state.index.lock().remove_dead_segments();
            for path in dead_segments.iter().map(|id| id.get_path(&state.directory)) {
                if let Err(error) = state.file_system.remove_file(&path) {
                    tracing::warn!(%error, path = %path.display(), "cannot delete a segment before the next restart");
                }
            }
            if let Err(error) = state.measure_available_bytes() {
                tracing::warn!(%error, "cannot measure the free disk space");
            }
        })
        .await;
    }
}

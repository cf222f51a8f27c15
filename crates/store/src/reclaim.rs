//! Frees disk space. A compacted record is deleted only after its copy is durable.
//!
//! While space is low, the cached downloads are deleted, and then every segment with dead records is compacted. Such a
//! segment is copied from its end and truncated after each step, so free space for one record suffices.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use moefed_platform::OpenMode;
use moefed_platform::process::run_blocking;
use tokio::time::timeout;

use crate::segment::{SegmentId, get_record_bytes};
use crate::writer::{Blob, require_sync_success};
use crate::{BlobKey, SharedState, StoreError, WritePriority};

/// Bounds the memory of a compaction, and the delay that it adds to a put.
const CONCURRENT_COPY_COUNT: usize = 4;
/// A change of the free space by another program is noticed within this time.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(500);

impl SharedState {
    pub async fn run_reclaim(self: &Arc<Self>) {
        loop {
            self.reclaim_space().await;
            self.retry_failed_write().await;
            let _ = timeout(RECLAIM_INTERVAL, self.reclaim_request.notified()).await;
        }
    }

    pub fn is_space_low(&self) -> bool {
        self.available_bytes.load(Ordering::Relaxed) < self.reserve.lock().get_min_free_bytes(WritePriority::Cache)
    }

    pub async fn reclaim_space(self: &Arc<Self>) {
        self.delete_dead_segments().await;
        if self.is_space_low() && self.index.lock().remove_downloads() {
            self.delete_dead_segments().await;
        }
        let (segments, mut has_failed) = (self.index.lock().list_segments_with_dead_bytes(), false);
        for segment in segments {
            let is_space_low = self.is_space_low();
            if !self.index.lock().close_for_compaction(segment, is_space_low) {
                continue;
            }
            if let Err(error) = self.compact_segment(segment).await {
                tracing::debug!(%error, "compaction is postponed");
                has_failed = true;
            }
            self.delete_dead_segments().await;
        }
        self.has_compaction_failed.store(has_failed, Ordering::Relaxed);
    }

    async fn compact_segment(self: &Arc<Self>, segment: SegmentId) -> Result<(), StoreError> {
        let mut records = self.index.lock().list_live_records(segment);
        while let Some((_, last_extent)) = records.last().copied() {
            if self.is_space_low() {
                let end_offset = last_extent.offset + get_record_bytes(last_extent.payload_bytes) as u64;
                self.truncate_segment(segment, end_offset).await?;
            }
            // A copy frees nothing until the records behind it are copied too, so it must not take their space.
            let mut free_bytes = self.available_bytes.load(Ordering::Relaxed);
            let copies = records.iter().rev().take(CONCURRENT_COPY_COUNT).map_while(|(key, extent)| {
                free_bytes = free_bytes.checked_sub(get_record_bytes(extent.payload_bytes) as u64)?;
                Some(self.copy_blob(*key))
            });
            let results = join_all(copies).await;
            let index = self.index.lock();
            while records.pop_if(|(key, _)| index.get_location(key).is_none_or(|it| it.segment != segment)).is_some() {}
            if index.has_damaged_record(segment) || records.last().is_some_and(|(_, extent)| *extent == last_extent) {
                return results.into_iter().next().unwrap_or(Err(StoreError::DiskFull));
            }
        }
        Ok(())
    }

    async fn copy_blob(self: &Arc<Self>, key: BlobKey) -> Result<(), StoreError> {
        let Some((location, data)) = self.read_blob(key).await else { return Ok(()) };
        let (hash, priority) = (location.extent.hash, WritePriority::Compaction);
        self.write_blob(Blob { key, hash, data, priority, replaced_location: Some(location) }).await
    }

    /// Deletes what follows `end_offset`, where no record is live. Without its footer, recovery scans the segment.
    async fn truncate_segment(self: &Arc<Self>, segment: SegmentId, end_offset: u64) -> Result<(), StoreError> {
        if !self.index.lock().can_truncate(segment, end_offset) {
            return Ok(());
        }
        let state = self.clone();
        run_blocking(move || {
            let path = segment.get_path(&state.directory);
            let convert_error = |error| StoreError::from_io(&path, error);
            let file = state.file_system.open(&path, OpenMode::Existing).map_err(convert_error)?;
            file.set_length(end_offset).map_err(convert_error)?;
            require_sync_success(file.sync(), &path);
            state.measure_available_bytes()?;
            state.index.lock().record_truncation(segment, end_offset);
            Ok(())
        })
        .await
    }

    async fn delete_dead_segments(self: &Arc<Self>) {
        let state = self.clone();
        run_blocking(move || {
            let mut dead_segments = state.index.lock().close_dead_segments();
            dead_segments.retain(|id| match state.file_system.remove_file(&id.get_path(&state.directory)) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::debug!(%error, ?id, "the deletion of a segment is postponed");
                    false
                }
                _ => true,
            });
            if let Err(error) = state.measure_available_bytes() {
                tracing::warn!(%error, "cannot measure the free disk space");
            }
            let total_bytes = state.file_system.get_total_bytes(&state.directory);
            state.total_bytes.store(total_bytes.unwrap_or(u64::MAX), Ordering::Relaxed);
            // Until the measurement they count as reclaimable, so that a slow deletion does not look like a shortage.
            state.index.lock().forget_segments(&dead_segments);
        })
        .await;
    }
}

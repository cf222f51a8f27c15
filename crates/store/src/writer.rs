//! Group commit. The blobs that queue while a batch is being written form the next batch: one write and one fsync.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::OpenMode;
use moefed_platform::file_system::BLOCK_BYTES;
use moefed_platform::process::{abort_process, generate_random_u64, run_blocking, spawn_essential};
use moefed_protocol::Hash;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::{Instant, sleep_until};

use crate::buffer::{BatchBuffer, allocate_blocks, read_blocks};
use crate::index::{Index, OpenSegment};
use crate::key::{BlobClass, BlobKey};
use crate::locations::Location;
use crate::segment::{Extent, RecordHeader, SegmentId, encode_blob_record, get_record_bytes, write_footer};
use crate::{SharedState, StoreError, WritePriority};

/// A batch of several blobs has at most this length, which the disk writes in 1 to 4 ms.
const BATCH_BYTES: usize = 4 << 20;
/// Chunks that follow a commit wait until this long after its start, unless [`MIN_BATCH_BYTES`] are queued. On a fast
/// disk each would otherwise get its own fsync, which costs more CPU than decoding it (journal/round-speed.md).
const CHUNK_COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const MIN_BATCH_BYTES: usize = 1 << 20;
/// Bytes of one class that may be queued or being written. Further puts wait, and further downloads are discarded.
const QUEUE_BYTES: usize = 64 << 20;
/// Further downloads of the same weights are discarded, because a site can request any number of variants.
const MAX_DOWNLOAD_VARIANT_COUNT: usize = 8;

pub(crate) struct Blob {
    pub key: BlobKey,
    pub hash: Hash,
    pub data: Bytes,
    pub priority: WritePriority,
    /// Set by compaction: the copy enters the index only if the key is still at this location.
    pub replaced_location: Option<Location>,
}

impl Blob {
    fn get_record_bytes(&self) -> usize {
        get_record_bytes(self.data.len())
    }
}

type WriteResult = Arc<SetOnce<Result<(), StoreError>>>;

struct QueuedBlob {
    blob: Blob,
    result: WriteResult,
    _permit: OwnedSemaphorePermit,
}

pub(crate) struct WriteQueue {
    byte_permits: Arc<Semaphore>,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    blobs: VecDeque<QueuedBlob>,
    /// The puts that are queued or being written, so that a retry waits for the first attempt.
    pending_puts: BTreeMap<BlobKey, WriteResult>,
    queued_bytes: usize,
    writer_count: usize,
    idle_buffers: Vec<BatchBuffer>,
}

impl Default for WriteQueue {
    fn default() -> Self {
        Self { byte_permits: Arc::new(Semaphore::new(QUEUE_BYTES)), state: Mutex::default() }
    }
}

impl QueueState {
    fn is_batch_due(&self, class: BlobClass) -> bool {
        class != BlobClass::Chunk || self.queued_bytes >= MIN_BATCH_BYTES
    }

    /// Returns the number of stored and queued downloads of the same weights as `key`, or 0 if it is no download.
    fn count_download_variants(&self, index: &Index, key: BlobKey) -> usize {
        let BlobKey::Download { stripe, hash, .. } = key else { return 0 };
        let [first, last] = [0, u8::MAX].map(|byte| BlobKey::Download { stripe, hash, variant: Hash([byte; 32]) });
        index.iterate_keys_from(first).take_while(|key| *key <= last).count()
            + self.pending_puts.range(first..=last).count()
    }

    fn take_batch(&mut self) -> Vec<QueuedBlob> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some(queued) = self
            .blobs
            .pop_front_if(|queued| batch.is_empty() || batch_bytes + queued.blob.get_record_bytes() <= BATCH_BYTES)
        {
            batch_bytes += queued.blob.get_record_bytes();
            batch.push(queued);
        }
        self.queued_bytes -= batch_bytes;
        batch
    }
}

/// Stops the process if an fsync failed: the kernel may have dropped the data, and a retry would report success.
pub(crate) fn require_sync_success(result: io::Result<()>, path: &Path) {
    if let Err(error) = result {
        abort_process(&format!("fsync of {} failed: {error}", path.display()));
    }
}

impl SharedState {
    pub async fn write_blob(self: &Arc<Self>, blob: Blob) -> Result<(), StoreError> {
        let permit_count = blob.get_record_bytes().min(QUEUE_BYTES) as u32;
        let class = blob.key.get_class();
        let byte_permits = self.get_queue(class).byte_permits.clone();
        // No request waits for the write of a download, so nothing else bounds the memory of those that wait here.
        if !class.is_durable() && byte_permits.available_permits() < permit_count as usize {
            return Ok(());
        }
        let permit = byte_permits.acquire_many_owned(permit_count).await;
        match self.enqueue_blob(blob, permit.expect("the semaphore is never closed")) {
            Some(result) => result.wait().await.clone(),
            None => Ok(()),
        }
    }

    /// Returns the write's result, or `None` if the key is present or the download is discarded.
    fn enqueue_blob(self: &Arc<Self>, blob: Blob, permit: OwnedSemaphorePermit) -> Option<WriteResult> {
        let class = blob.key.get_class();
        let mut queue = self.get_queue(class).state.lock();
        let result = WriteResult::default();
        if blob.replaced_location.is_none() {
            let index = self.index.lock();
            if index.get_location(&blob.key).is_some()
                || queue.count_download_variants(&index, blob.key) >= MAX_DOWNLOAD_VARIANT_COUNT
            {
                return None;
            }
            if let Some(first_attempt) = queue.pending_puts.get(&blob.key) {
                return Some(first_attempt.clone());
            }
            queue.pending_puts.insert(blob.key, result.clone());
        }
        queue.queued_bytes += blob.get_record_bytes();
        queue.blobs.push_back(QueuedBlob { blob, result: result.clone(), _permit: permit });
        let needs_writer = queue.writer_count == 0 || queue.is_batch_due(class);
        if needs_writer && queue.writer_count < self.options.writer_count.max(1) {
            queue.writer_count += 1;
            let (state, buffer) = (self.clone(), queue.idle_buffers.pop().unwrap_or_default());
            drop(queue);
            spawn_essential(state.run_writer(class, buffer));
        }
        Some(result)
    }

    /// Writes batches until the queue of `class` is empty. Only the last writer waits for a batch to fill.
    async fn run_writer(self: Arc<Self>, class: BlobClass, mut buffer: BatchBuffer) {
        loop {
            let batch = {
                let mut queue = self.get_queue(class).state.lock();
                if queue.blobs.is_empty() || (queue.writer_count > 1 && !queue.is_batch_due(class)) {
                    queue.writer_count -= 1;
                    return queue.idle_buffers.push(buffer);
                }
                queue.take_batch()
            };
            let state = self.clone();
            let next_commit_at = Instant::now() + CHUNK_COMMIT_INTERVAL;
            let commit = run_blocking(move || {
                let blobs: Vec<&Blob> = batch.iter().map(|queued| &queued.blob).collect();
                let results = state.commit_admitted_blobs(class, &blobs, &mut buffer);
                let mut queue = state.get_queue(class).state.lock();
                for (queued, result) in batch.iter().zip(results) {
                    if queued.blob.replaced_location.is_none() {
                        queue.pending_puts.remove(&queued.blob.key);
                    }
                    let _ = queued.result.set(result);
                }
                buffer
            });
            buffer = self.stall_detector.monitor_write(commit).await;
            let should_wait = {
                let queue = self.get_queue(class).state.lock();
                queue.writer_count == 1 && !queue.is_batch_due(class)
            };
            if should_wait {
                sleep_until(next_commit_at).await;
            }
        }
    }

    /// Writes those of `blobs` whose priority has disk space, and returns the result of each.
    fn commit_admitted_blobs(
        &self,
        class: BlobClass,
        blobs: &[&Blob],
        buffer: &mut BatchBuffer,
    ) -> Vec<Result<(), StoreError>> {
        // Read before the measurement, so that a concurrent batch is counted at least once.
        let finished_bytes = self.finished_bytes.load(Ordering::SeqCst);
        let available_bytes = match self.measure_available_bytes() {
            Ok(available_bytes) => available_bytes,
            Err(error) => return vec![Err(error); blobs.len()],
        };
        let (reserve, mut admitted_bytes) = (*self.reserve.lock(), self.admitted_bytes.lock());
        let (mut admitted_blobs, mut batch_bytes) = (Vec::new(), 0);
        let free_bytes = available_bytes.saturating_sub(*admitted_bytes - finished_bytes);
        let admissions = Vec::from_iter(blobs.iter().map(|blob| {
            let required_bytes = batch_bytes + blob.get_record_bytes() as u64;
            if free_bytes < reserve.get_min_free_bytes(blob.priority).saturating_add(required_bytes) {
                return Err(StoreError::DiskFull);
            }
            batch_bytes = required_bytes;
            admitted_blobs.push(*blob);
            Ok(())
        }));
        *admitted_bytes += batch_bytes;
        drop(admitted_bytes);
        let result = if admitted_blobs.is_empty() { Ok(()) } else { self.commit_batch(class, &admitted_blobs, buffer) };
        if let Err(error @ StoreError::Io { .. }) = &result
            && class.is_durable()
        {
            self.failed_batch_bytes.store(batch_bytes, Ordering::SeqCst);
            if self.write_error.lock().replace(error.clone()).is_none() {
                tracing::error!(%error, "cannot write to the store");
            }
        }
        self.finished_bytes.fetch_add(batch_bytes, Ordering::SeqCst);
        // Reclaim repeats and logs a failed measurement.
        let _ = self.measure_available_bytes();
        admissions.into_iter().map(|admission| admission.and(result.clone())).collect()
    }

    /// Clears the write error if a new file can be written again in the same way as a segment. Its length is that of
    /// the failed batch, up to [`BATCH_BYTES`] and half of the free space.
    pub async fn retry_failed_write(self: &Arc<Self>) {
        if self.write_error.lock().is_none() {
            return;
        }
        let max_bytes = (self.available_bytes.load(Ordering::Relaxed) / 2).min(BATCH_BYTES as u64);
        let byte_count = self.failed_batch_bytes.load(Ordering::SeqCst).min(max_bytes) as usize;
        if self.verify_test_file("write-test", byte_count).await.is_ok() {
            *self.write_error.lock() = None;
        }
    }

    /// Writes, syncs, reads and deletes a file of about `byte_count` bytes, in the same way as a segment.
    pub async fn verify_test_file(&self, name: &str, byte_count: usize) -> Result<(), StoreError> {
        let (file_system, path) = (self.file_system.clone(), self.directory.join(name));
        let verify = move || {
            let (mut allocation, blocks) = allocate_blocks((byte_count / BLOCK_BYTES).max(1) * BLOCK_BYTES);
            let data = &mut allocation[blocks];
            data.fill(0xa5);
            let file = file_system.open_direct(&path, OpenMode::Create)?;
            let result = file.write_all_at(data, 0).and_then(|()| file.sync()).and_then(|()| {
                let is_intact = read_blocks(&*file, 0, data.len())? == *data;
                is_intact.then_some(()).ok_or_else(|| io::Error::other("a read returned other bytes than were written"))
            });
            result.and(file_system.remove_file(&path))
        };
        let result = self.stall_detector.monitor_write(run_blocking(verify)).await;
        result.map_err(|error| StoreError::from_io(&self.directory.join(name), error))
    }

    fn commit_batch(&self, class: BlobClass, blobs: &[&Blob], buffer: &mut BatchBuffer) -> Result<(), StoreError> {
        let batch_bytes: usize = blobs.iter().map(|blob| blob.get_record_bytes()).sum();
        let buffer = buffer.get_slice(batch_bytes).map_err(|error| StoreError::from_io(&self.directory, error))?;
        let idle_segment = self.index.lock().take_open_segment(class);
        let mut segment = idle_segment.map_or_else(|| self.create_segment(class), Ok)?;
        let result = self.append_records(&mut segment, blobs, buffer);

        // After a failed write the segment is closed, so that none of its blocks is written twice.
        let is_closed = result.is_err() || segment.file_bytes >= self.options.segment_bytes;
        if is_closed && class.is_durable() {
            let footer = segment
                .file
                .set_length(segment.file_bytes)
                .and_then(|()| write_footer(&*segment.file, segment.id.salt, &segment.headers, segment.file_bytes));
            segment.file_bytes = footer.unwrap_or(segment.file_bytes);
        }
        let mut index = self.index.lock();
        for (blob, (key, extent)) in blobs.iter().zip(result.iter().flatten()) {
            let location = Location { segment: segment.id, extent: *extent };
            if blob.replaced_location.is_none() || blob.replaced_location == index.get_location(key) {
                index.insert_blob(*key, location);
            } else {
                index.insert_dead_record(location);
            }
        }
        if is_closed {
            index.record_segment(segment.id, segment.file_bytes);
        } else {
            index.return_open_segment(segment);
        }
        result.map(drop)
    }

    fn create_segment(&self, class: BlobClass) -> Result<OpenSegment, StoreError> {
        let sequence_number = self.index.lock().allocate_sequence_number();
        let id = SegmentId { sequence_number, salt: generate_random_u64(), class };
        let path = id.get_path(&self.directory);
        // A download is read by many sites right after it is written, so it goes through the page cache.
        let file = match class {
            BlobClass::Chunk | BlobClass::Weights => self.file_system.open_direct(&path, OpenMode::Create),
            BlobClass::Download => self.file_system.open(&path, OpenMode::Create),
        };
        let file = file.map_err(|error| StoreError::from_io(&path, error))?;
        if class.is_durable() {
            require_sync_success(self.file_system.sync_directory(&self.directory), &self.directory);
        }
        Ok(OpenSegment { id, file, file_bytes: 0, headers: Vec::new() })
    }

    /// Writes to a deleted file succeed, and last only as long as the process.
    fn check_segment_exists(&self, segment: SegmentId, path: &Path) -> Result<(), StoreError> {
        match self.file_system.open(path, OpenMode::ReadOnly) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mut index = self.index.lock();
                for (key, _) in index.list_live_records(segment) {
                    index.mark_damaged(key, true);
                }
                Err(StoreError::from_io(path, error))
            }
            _ => Ok(()),
        }
    }

    /// Appends `blobs` by way of `buffer`, which has the length of their records, and returns their headers.
    fn append_records(
        &self,
        segment: &mut OpenSegment,
        blobs: &[&Blob],
        buffer: &mut [u8],
    ) -> Result<Vec<RecordHeader>, StoreError> {
        let (mut headers, mut start) = (Vec::with_capacity(blobs.len()), 0);
        for Blob { key, hash, data, .. } in blobs {
            let extent = Extent { offset: segment.file_bytes + start as u64, payload_bytes: data.len(), hash: *hash };
            let end = start + get_record_bytes(data.len());
            encode_blob_record(segment.id.salt, &(*key, extent), data, &mut buffer[start..end]);
            headers.push((*key, extent));
            start = end;
        }
        let path = segment.id.get_path(&self.directory);
        segment.file.write_all_at(buffer, segment.file_bytes).map_err(|error| StoreError::from_io(&path, error))?;
        if segment.id.class.is_durable() {
            require_sync_success(segment.file.sync(), &path);
            self.check_segment_exists(segment.id, &path)?;
        }
        segment.file_bytes += buffer.len() as u64;
        segment.headers.extend(&headers);
        Ok(headers)
    }
}

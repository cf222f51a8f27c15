//! A node's chunks, weights and cached downloads, in append-only segment files.
//!
//! Invariants:
//! - A chunk or weights blob enters the index only after its bytes and its segment's directory entry are durable.
//! - Bytes leave [`Store::get`] only after their hash has been verified.
//! - A segment is deleted only when no blob, intact or damaged, is in it and no write to it is in progress.
//! - A write leaves the free space that its [`WritePriority`] requires.
//! - Each class of blob has its own queue and segments, so a weights write never waits for a chunk write.
//!
//! journal/chunk-store.md has the measurements behind the design.

mod buffer;
mod index;
mod key;
mod locations;
mod reader;
mod reclaim;
mod recovery;
mod segment;
mod space;
mod studies;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use moefed_platform::process::run_blocking;
use moefed_platform::{FileSystem, StallDetector};
use moefed_protocol::{Hash, StudyIndex, SubmissionId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use index::Index;
use key::BlobClass;
pub use key::BlobKey;
pub use segment::get_record_bytes;
pub use space::{SpaceReserve, WritePriority};
use writer::{Blob, WriteQueue};

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Length at which a segment is sealed. Space is freed in units of this size, and a restart reads the payloads of
    /// at most one segment per writer.
    pub segment_bytes: u64,
    /// Group commits of one class of blob that may be in progress at once.
    pub writer_count: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { segment_bytes: 64 << 20, writer_count: 2 }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk is full")]
    DiskFull,
    #[error("{0} is in use by another process")]
    Locked(PathBuf),
    #[error("{path} has format version {actual}, but this release reads version {expected}")]
    UnsupportedFormat { path: PathBuf, actual: u32, expected: u32 },
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: Arc<io::Error> },
}

impl StoreError {
    fn from_io(path: &Path, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io { path: path.into(), cause: Arc::new(cause) },
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreUsage {
    /// Payload bytes of the blobs in the index.
    pub live_bytes: u64,
    /// The disk space of the chunks and weights in the index.
    pub durable_record_bytes: u64,
    pub file_bytes: u64,
    /// Free space of the file system, as of the last write or [`Store::reclaim`].
    pub available_bytes: u64,
    /// The size of the file system, as of the last [`Store::reclaim`]. It is `u64::MAX` before that.
    pub total_bytes: u64,
    /// Cached downloads and dead records, which the store deletes as soon as space is low.
    pub reclaimable_bytes: u64,
    /// Weights blobs that have left the index since the store was opened.
    pub removed_weights_count: u64,
    /// Blobs that failed verification since the store was opened.
    pub corrupt_blob_count: u64,
}

impl StoreUsage {
    /// Returns the free space once everything reclaimable is deleted.
    pub fn get_usable_bytes(&self) -> u64 {
        self.available_bytes.saturating_add(self.reclaimable_bytes)
    }
}

/// The blobs of one study; see [`Store::select_study`].
#[derive(Clone)]
pub struct Store(Arc<SharedState>, StudyIndex);

struct SharedState {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    options: StoreOptions,
    index: Mutex<Index>,
    /// Indexed by [`BlobClass`].
    queues: [WriteQueue; 3],
    /// The sum of `study_reserves`.
    reserve: Mutex<SpaceReserve>,
    study_reserves: Mutex<BTreeMap<StudyIndex, SpaceReserve>>,
    /// The total length of the batches that have begun, and of those that have ended.
    admitted_bytes: Mutex<u64>,
    finished_bytes: AtomicU64,
    reclaim_request: Notify,
    has_compaction_failed: AtomicBool,
    available_bytes: AtomicU64,
    total_bytes: AtomicU64,
    write_error: Mutex<Option<StoreError>>,
    /// The length of the batch that failed with `write_error`.
    failed_batch_bytes: AtomicU64,
    stall_detector: StallDetector,
    _directory_lock: Box<dyn Send + Sync>,
}

/// A store's directory that no other process can use, and whose segments are still unchanged.
pub struct LockedDirectory {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    directory_lock: Box<dyn Send + Sync>,
}

impl Store {
    /// Opens or creates the store in `directory`.
    pub async fn open(
        file_system: Arc<dyn FileSystem>,
        directory: PathBuf,
        options: StoreOptions,
    ) -> Result<Store, StoreError> {
        Self::open_locked(Self::lock_directory(file_system, directory).await?, options).await
    }

    pub async fn lock_directory(
        file_system: Arc<dyn FileSystem>,
        directory: PathBuf,
    ) -> Result<LockedDirectory, StoreError> {
        run_blocking(move || {
            let directory_lock = recovery::lock_directory(&*file_system, &directory)?;
            Ok(LockedDirectory { file_system, directory, directory_lock })
        })
        .await
    }

    /// Corrupt records are skipped, and cached downloads are deleted.
    pub async fn open_locked(directory: LockedDirectory, options: StoreOptions) -> Result<Store, StoreError> {
        let LockedDirectory { file_system, directory, directory_lock } = directory;
        run_blocking(move || {
            let state = SharedState {
                index: Mutex::new(recovery::recover_index(&*file_system, &directory)?),
                file_system,
                directory,
                options,
                queues: Default::default(),
                reserve: Mutex::default(),
                study_reserves: Mutex::default(),
                admitted_bytes: Mutex::default(),
                finished_bytes: AtomicU64::new(0),
                reclaim_request: Notify::new(),
                has_compaction_failed: AtomicBool::new(false),
                available_bytes: AtomicU64::new(0),
                total_bytes: AtomicU64::new(u64::MAX),
                write_error: Mutex::default(),
                failed_batch_bytes: AtomicU64::new(0),
                stall_detector: StallDetector::default(),
                _directory_lock: directory_lock,
            };
            state.measure_available_bytes()?;
            Ok(Store(Arc::new(state), StudyIndex::DEFAULT))
        })
        .await
    }

    /// Stores `data`, whose BLAKE3 hash the caller has verified to be `hash`. Chunks and weights are durable on return.
    ///
    /// Does nothing if `key` is present, or is a download beyond the limits of the cache. If the caller is cancelled,
    /// the blob is stored entirely or not at all.
    pub async fn put(&self, key: BlobKey, hash: Hash, data: Bytes) -> Result<(), StoreError> {
        let priority = match key.get_class() {
            BlobClass::Chunk => WritePriority::Upload,
            BlobClass::Weights => WritePriority::Publication,
            BlobClass::Download => WritePriority::Cache,
        };
        self.put_with_priority(key, hash, data, priority).await
    }

    /// Like [`Self::put`], which derives `priority` from the class of `key`.
    pub async fn put_with_priority(
        &self,
        key: BlobKey,
        hash: Hash,
        data: Bytes,
        priority: WritePriority,
    ) -> Result<(), StoreError> {
        self.0.write_blob(Blob { key: key.qualify(self.1), hash, data, priority, replaced_location: None }).await
    }

    /// Returns the blob. One that is corrupt or unreadable becomes damaged, and counts as absent.
    pub async fn get(&self, key: &BlobKey) -> Option<Bytes> {
        self.0.read_blob(key.qualify(self.1)).await.map(|(_, data)| data)
    }

    /// Like [`Self::get`] for each of `keys`. One thread reads them all, which suits small blobs.
    pub async fn get_batch(&self, keys: Vec<BlobKey>) -> Vec<Option<Bytes>> {
        self.0.read_blobs(keys.into_iter().map(|key| key.qualify(self.1)).collect()).await
    }

    /// Like [`Self::get`], with the blob's hash.
    pub async fn get_with_hash(&self, key: &BlobKey) -> Option<(Hash, Bytes)> {
        self.0.read_blob(key.qualify(self.1)).await.map(|(location, data)| (location.extent.hash, data))
    }

    /// Returns the hash and the length in the record header of a blob, which may be damaged.
    pub fn find_hash_and_length(&self, key: &BlobKey) -> Option<(Hash, usize)> {
        self.0
            .index
            .lock()
            .find_record(&key.qualify(self.1))
            .map(|location| (location.extent.hash, location.extent.payload_bytes))
    }

    /// Returns the length of a blob that is present.
    pub fn get_length(&self, key: &BlobKey) -> Option<usize> {
        self.0.index.lock().get_location(&key.qualify(self.1)).map(|location| location.extent.payload_bytes)
    }

    /// Reads the blob from the disk and returns its length. A damaged blob that is intact again becomes present.
    pub async fn verify_blob(&self, key: &BlobKey) -> Option<usize> {
        self.0.verify_blob(key.qualify(self.1)).await
    }

    /// Returns whether the record of each of `keys` is on the disk. It reads two blocks of each intact segment, so it
    /// detects a deleted, truncated or unreadable file, but not a corrupt payload.
    pub async fn probe_blobs(&self, keys: Vec<BlobKey>) -> Vec<bool> {
        self.0.probe_blobs(keys.into_iter().map(|key| key.qualify(self.1)).collect()).await
    }

    /// Their records stay on the disk until [`Self::put`] replaces them or [`Self::remove`] is called.
    pub fn list_damaged_keys(&self) -> Vec<BlobKey> {
        self.0.index.lock().list_damaged_keys().into_iter().filter_map(|key| key.unqualify(self.1)).collect()
    }

    /// Returns whether the blob is present, or only an I/O error may be hiding it.
    pub fn may_hold_blob(&self, key: &BlobKey) -> bool {
        self.0.index.lock().may_hold_blob(&key.qualify(self.1))
    }

    /// Reads the segments again that had I/O errors at the start, and returns whether all are readable now.
    pub async fn recover_unreadable_segments(&self) -> bool {
        let state = self.0.clone();
        run_blocking(move || {
            let segments = state.index.lock().list_unreadable_segments();
            for segment in segments {
                let (path, mut headers) = (segment.get_path(&state.directory), Vec::new());
                if let Ok(file_bytes) =
                    recovery::recover_segment(&*state.file_system, &path, segment.salt, &mut headers)
                {
                    state.index.lock().mark_segment_readable(segment, headers, file_bytes);
                }
            }
            state.index.lock().list_unreadable_segments().is_empty()
        })
        .await
    }

    /// Returns why the store cannot write, unless the cause is a full disk.
    pub fn get_write_error(&self) -> Option<StoreError> {
        self.0.write_error.lock().clone()
    }

    /// Returns an error unless a chunk of `byte_count` bytes can be made durable and read. Calls must not overlap.
    pub async fn test_disk(&self, byte_count: usize) -> Result<(), StoreError> {
        if !self.has_space(WritePriority::Cache, byte_count) {
            return Err(StoreError::DiskFull);
        }
        self.0.verify_test_file("chunk-test", byte_count).await
    }

    pub fn has_stalled_write(&self) -> bool {
        self.0.stall_detector.has_stalled_write()
    }

    pub fn contains(&self, key: &BlobKey) -> bool {
        self.0.index.lock().get_location(&key.qualify(self.1)).is_some()
    }

    /// Returns the disk space of the stored chunks of `submission`.
    pub fn get_submission_bytes(&self, submission: &SubmissionId) -> u64 {
        self.0.index.lock().get_submission_bytes(submission)
    }

    /// Returns the disk space of the blobs whose keys satisfy `is_included`.
    pub fn count_record_bytes(&self, is_included: impl Fn(&BlobKey) -> bool) -> u64 {
        self.0.index.lock().count_record_bytes(|key| key.unqualify(self.1).is_some_and(|key| is_included(&key)))
    }

    /// Returns all keys in ascending order.
    pub fn list_keys(&self) -> Vec<BlobKey> {
        self.0.index.lock().iterate_keys_from(BlobKey::MIN).filter_map(|key| key.unqualify(self.1)).collect()
    }

    /// Returns a number that increases whenever a blob enters or leaves the index.
    pub fn get_revision(&self) -> u64 {
        self.0.index.lock().get_revision()
    }

    /// Removes `key` from the index. The blob reappears after a restart unless its segment has been reclaimed.
    pub fn remove(&self, key: &BlobKey) {
        self.0.index.lock().remove_blob(&key.qualify(self.1));
    }

    /// Deletes the segments that hold no blob, which needs no free space, then compacts others. Calls must not overlap.
    pub async fn reclaim(&self) {
        self.0.reclaim_space().await;
    }

    /// Calls [`Self::reclaim`] periodically, after [`Self::request_reclaim`], and when space becomes low. Never returns.
    pub async fn run_reclaim(&self) {
        self.0.run_reclaim().await;
    }

    pub fn request_reclaim(&self) {
        self.0.reclaim_request.notify_one();
    }

    pub fn get_reserve(&self) -> SpaceReserve {
        *self.0.reserve.lock()
    }

    /// Returns whether a put would have had disk space at the last measurement.
    pub fn has_space(&self, priority: WritePriority, payload_bytes: usize) -> bool {
        let required_bytes = self.get_reserve().get_min_free_bytes(priority);
        self.0.available_bytes.load(Ordering::Relaxed)
            >= required_bytes.saturating_add(get_record_bytes(payload_bytes) as u64)
    }

    pub fn get_usage(&self) -> StoreUsage {
        let index = self.0.index.lock();
        let (live_bytes, file_bytes) = index.count_live_and_file_bytes();
        let (deletable_bytes, compactable_bytes) = index.count_deletable_and_compactable_bytes();
        let can_compact = !self.0.has_compaction_failed.load(Ordering::Relaxed);
        StoreUsage {
            live_bytes,
            durable_record_bytes: index.count_durable_record_bytes(),
            file_bytes,
            available_bytes: self.0.available_bytes.load(Ordering::Relaxed),
            total_bytes: self.0.total_bytes.load(Ordering::Relaxed),
            reclaimable_bytes: deletable_bytes + if can_compact { compactable_bytes } else { 0 },
            removed_weights_count: index.removed_weights_count,
            corrupt_blob_count: index.corrupt_blob_count,
        }
    }
}

impl SharedState {
    fn get_queue(&self, class: BlobClass) -> &WriteQueue {
        &self.queues[class as usize]
    }

    fn measure_available_bytes(&self) -> Result<u64, StoreError> {
        let result = self.file_system.get_available_bytes(&self.directory);
        let available_bytes = result.map_err(|error| StoreError::from_io(&self.directory, error))?;
        self.available_bytes.store(available_bytes, Ordering::Relaxed);
        Ok(available_bytes)
    }
}

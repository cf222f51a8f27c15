//! File access, and the policy for write errors: a full disk is retried, and any other error stops the process.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::{File, FileSystem, OpenMode, StallDetector, process};
use moefed_record::RecordError;

use crate::ConsensusError;

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(super) struct Directory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// The writes that wait for space, in the root directory and all its subdirectories.
    blocked_write_count: Arc<AtomicU32>,
    pub stall_detector: Arc<StallDetector>,
}

impl Directory {
    /// Creates `path` if it is missing, and makes the entries that a crashed process left in it durable.
    pub fn open(file_system: Arc<dyn FileSystem>, path: PathBuf) -> Result<Self, ConsensusError> {
        let directory = Self { file_system, path, blocked_write_count: Arc::default(), stall_detector: Arc::default() };
        let result = directory.file_system.create_directory(&directory.path).and_then(|()| directory.sync());
        result.map_err(|source| directory.describe_io_error("", source))?;
        Ok(directory)
    }

    pub fn open_subdirectory(&self, name: &str) -> Result<Self, ConsensusError> {
        let directory = Self::open(self.file_system.clone(), self.path.join(name))?;
        Ok(Self { path: directory.path, ..self.clone() })
    }

    pub fn has_blocked_write(&self) -> bool {
        self.blocked_write_count.load(Ordering::Relaxed) > 0
    }

    pub fn lock(&self) -> Result<Box<dyn Send + Sync>, ConsensusError> {
        self.file_system.lock_file(&self.path.join("lock")).map_err(|source| self.describe_io_error("lock", source))
    }

    pub fn remove_subdirectory(&self, name: &str) -> Result<(), ConsensusError> {
        self.file_system.remove_directory(&self.path.join(name)).map_err(|source| self.describe_io_error(name, source))
    }

    /// Returns the numbers in the entry names that consist of `prefix` and a number, in ascending order.
    pub fn list_numbers(&self, prefix: &str) -> Result<Vec<u64>, ConsensusError> {
        let names = self.list_names()?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn list_names(&self) -> Result<Vec<String>, ConsensusError> {
        self.file_system.list_directory(&self.path).map_err(|source| self.describe_io_error("", source))
    }

    pub fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.file_system.read_file(&self.path.join(name))
    }

    /// Reads a log segment or the snapshot. A missing permission is a mistake in the setup, not a fault of the disk.
    pub fn read_raft_file(&self, name: &str) -> Result<Vec<u8>, ConsensusError> {
        self.read_file(name).map_err(|source| match source.kind() {
            io::ErrorKind::PermissionDenied => self.describe_io_error(name, source),
            _ => ConsensusError::Unreadable { path: self.path.join(name), source },
        })
    }

    pub fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.file_system.open(&self.path.join(name), mode)
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.file_system.remove_file(&self.path.join(name))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file_system.sync_directory(&self.path)
    }

    /// Replaces the file `name` atomically and durably.
    pub async fn write_file(&self, name: &str, contents: Bytes) {
        let (file_system, path) = (self.file_system.clone(), self.path.join(name));
        self.retry_while_full(move || file_system.write_file_atomically(&path, &contents)).await;
    }

    /// Runs `write`, which must be repeatable, until the disk has space for it. It must not be cancelled.
    pub async fn retry_while_full<T: Send + 'static>(
        &self,
        write: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> T {
        let write = Arc::new(write);
        let mut is_blocked = false;
        loop {
            let attempt = write.clone();
            match self.stall_detector.monitor_write(process::run_blocking(move || attempt())).await {
                Ok(output) => {
                    self.blocked_write_count.fetch_sub(is_blocked.into(), Ordering::Relaxed);
                    return output;
                }
                Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                    if !std::mem::replace(&mut is_blocked, true) {
                        self.blocked_write_count.fetch_add(1, Ordering::Relaxed);
                        tracing::warn!(directory = %self.path.display(), "the disk is full; waiting for space");
                    }
                    tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
                }
                Err(error) => process::abort_process(&format!("cannot write in {}: {error}", self.path.display())),
            }
        }
    }

    pub fn describe_io_error(&self, name: &str, source: io::Error) -> ConsensusError {
        ConsensusError::Io { path: self.path.join(name), source }
    }

    pub fn describe_format_error(&self, name: &str, source: RecordError) -> ConsensusError {
        ConsensusError::Format { path: self.path.join(name), source }
    }
}

/// Wraps an fsync error so that it is never retried, whatever its kind: the kernel may have dropped the dirty pages.
pub(super) fn wrap_sync_error(error: io::Error) -> io::Error {
    io::Error::other(format!("fsync failed: {error}"))
}

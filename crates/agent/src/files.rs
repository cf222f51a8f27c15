//! Locks and directories. A sandbox may have written a directory's contents, so nothing here follows a link in it.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use moefed_platform::process::run_blocking;

pub(crate) const LOCK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn open_lock_file(path: &Path) -> Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

pub(crate) fn is_acquired(result: Result<(), TryLockError>) -> Result<bool> {
    match result {
        Err(TryLockError::Error(error)) => Err(error).context("flock failed"),
        result => Ok(result.is_ok()),
    }
}

/// Succeeds if `path` does not exist.
pub(crate) async fn remove_directory(path: &Path) -> Result<()> {
    let owned_path = path.to_owned();
    match run_blocking(move || std::fs::remove_dir_all(owned_path)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Counts each entry as at least one block. It blocks, and entries may vanish meanwhile.
pub(crate) fn measure_directory_bytes(root: PathBuf) -> io::Result<u64> {
    let (mut paths, mut byte_count) = (vec![root], 0);
    while let Some(path) = paths.pop() {
        let result = path.symlink_metadata().and_then(|metadata| {
            byte_count += (512 * metadata.blocks()).max(metadata.blksize());
            if metadata.is_dir() {
                paths.extend(path.read_dir()?.flatten().map(|entry| entry.path()));
            }
            Ok(())
        });
        result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(byte_count)
}

//! Small files in `/dev/shm/moefed-UID`, which outlive a process but not the machine's boot.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

fn get_directory() -> PathBuf {
    format!("/dev/shm/moefed-{}", rustix::process::geteuid().as_raw()).into()
}

fn get_path(name: &str) -> PathBuf {
    get_directory().join(name.replace('/', "_"))
}

#[cfg(target_os = "linux")]
fn is_in_memory(directory: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_directory: &Path) -> bool {
    false
}

/// Any user can create the directory or a link in its place, and one on a disk would be part of that disk's images.
fn check_directory() -> io::Result<bool> {
    let directory = get_directory();
    let metadata = fs::symlink_metadata(&directory)?;
    let is_private = metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    Ok(metadata.is_dir() && is_private && is_in_memory(&directory))
}

pub(crate) fn read_boot_record(name: &str) -> Option<Vec<u8>> {
    check_directory().ok()?.then(|| fs::read(get_path(name)).ok())?
}

pub(crate) fn write_boot_record(name: &str, contents: &[u8]) -> io::Result<()> {
    let create_directory = |_| DirBuilder::new().mode(0o700).create(get_directory()).and_then(|()| check_directory());
    if !check_directory().or_else(create_directory).or_else(|_| check_directory()).unwrap_or(false) {
        return Ok(());
    }
    // Truncation would leave no record if the process were killed before the write.
    let path = get_path(name);
    let result = OpenOptions::new().write(true).create(true).truncate(false).open(&path).and_then(|mut file| {
        file.write_all(contents)?;
        file.set_len(contents.len() as u64)
    });
    result.or_else(|_| fs::remove_file(&path)).or_else(|error| match error.kind() {
        ErrorKind::NotFound => Ok(()),
        _ => Err(error),
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn shorter_record_replaces_a_longer_one() {
        let name = format!("test/{}", std::process::id());
        for contents in [&b"long record"[..], b"short"] {
            write_boot_record(&name, contents).unwrap();
            assert_eq!(read_boot_record(&name).unwrap(), contents);
        }
        fs::remove_file(get_path(&name)).unwrap();
        assert_eq!(read_boot_record(&name), None);
    }
}

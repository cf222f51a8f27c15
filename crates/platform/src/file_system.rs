//! The disk interface. Calls block, so async code makes them inside [`crate::process::run_blocking`].
//!
//! After a power loss, only file contents covered by [`File::sync`] and directory entries covered by
//! [`FileSystem::sync_directory`] are certain to exist.

use std::io;
use std::path::Path;
use std::sync::Arc;

/// Alignment that [`FileSystem::open_direct`] requires.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reads a file that must exist, and needs no permission to write it.
    ReadOnly,
    /// Reads and writes a file that must exist.
    Existing,
    /// Creates or truncates a file that only its owner can read.
    Create,
}

pub trait File: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}

pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Creates `path` and its missing ancestors durably, accessible to their owner only.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the entry names of `path` in sorted order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Gives the file `source` the further name `destination`, which must not exist.
    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes `path` with everything below it.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;
    /// Takes an exclusive lock until the result is dropped or the process ends; fails with `WouldBlock` if it is held.
    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>>;

    /// Returns the size of the file system that contains `path`. A simulated disk has no size: its capacity stands for the
    /// space that other programs leave.
    fn get_total_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// Reads from memory that outlives a process, but not the machine's boot, and is in no image of a disk.
    fn read_boot_record(&self, _name: &str) -> Option<Vec<u8>> {
        None
    }

    /// After success, [`Self::read_boot_record`] returns `contents` or nothing. It does not block.
    fn write_boot_record(&self, _name: &str, _contents: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Opens a file that bypasses the page cache where the file system allows it. The offset, length and buffer address
    /// of each read and write must be multiples of [`BLOCK_BYTES`]. Durability still requires [`File::sync`].
    fn open_direct(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.open(path, mode)
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, OpenMode::ReadOnly)?;
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }

    /// Replaces `path` durably. After a crash it holds either its previous contents or `contents`.
    fn write_file_atomically(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let file = self.open(&temporary_path, OpenMode::Create)?;
        file.write_all_at(contents, 0)?;
        file.sync()?;
        self.rename(&temporary_path, path)?;
        self.sync_directory(get_parent_directory(path))
    }
}

/// Returns the directory that holds the entry of `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

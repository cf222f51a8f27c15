//! [`FileSystem`] on the operating system.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::file_system::{File, FileSystem, OpenMode, get_parent_directory};

#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

struct OsFile(fs::File);

/// A forked child shares the lock through its copy of the descriptor, so closing the file would not release it.
struct FileLock {
    file: fs::File,
    process_id: u32,
}

impl Drop for FileLock {
    fn drop(&mut self) {
        if self.process_id == std::process::id() {
            _ = self.file.unlock();
        }
    }
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }
}

fn build_open_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

fn open_file(path: &Path, mode: OpenMode) -> io::Result<fs::File> {
    let is_new = mode == OpenMode::Create;
    build_open_options().write(mode != OpenMode::ReadOnly).create(is_new).truncate(is_new).open(path)
}

/// For the operations that some network file systems lack, whose error codes alone do not say what failed.
fn name_operation(operation: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{operation} failed: {error}"))
}

impl FileSystem for OsFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OsFile(open_file(path, mode)?)))
    }

    #[cfg(target_os = "linux")]
    fn open_direct(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let file = open_file(path, mode)?;
        match rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
            // EINVAL is the answer of a file system without direct I/O, such as tmpfs before Linux 6.6.
            Ok(()) | Err(rustix::io::Errno::INVAL) => Ok(Arc::new(OsFile(file))),
            Err(error) => Err(error.into()),
        }
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let missing_directories: Vec<&Path> =
            path.ancestors().take_while(|ancestor| !ancestor.as_os_str().is_empty() && !ancestor.exists()).collect();
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        missing_directories.iter().try_for_each(|directory| self.sync_directory(get_parent_directory(directory)))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all().map_err(|error| name_operation("fsync of a directory", error))
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::hard_link(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    fn get_total_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_blocks * statistics.f_frsize)
    }

    fn read_boot_record(&self, name: &str) -> Option<Vec<u8>> {
        crate::boot_records::read_boot_record(name)
    }

    fn write_boot_record(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        crate::boot_records::write_boot_record(name, contents)
    }

    fn lock_file(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        let file = build_open_options().create(true).open(path)?;
        file.try_lock().map_err(|error| name_operation("flock", error.into()))?;
        Ok(Box::new(FileLock { file, process_id: std::process::id() }))
    }
}

/// Raises the soft limit on open files, commonly 1,024, to the hard limit. Returns the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

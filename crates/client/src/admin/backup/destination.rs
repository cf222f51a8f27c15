//! The directory into which a backup is being written. Methods block.
//!
//! Its marker file is locked by the one process that writes, and durably lists each file before that file is created.
//! A later run therefore removes exactly what an interrupted one wrote, and refuses a directory with anything else.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use moefed_platform::{FileSystem, OpenMode};
use moefed_record::{decode_record, encode_record};

use super::{BACKUP_FORMAT, STUDIES_DIRECTORY};
use crate::{ClientError, Result};

const MARKER_FILE: &str = "incomplete-moefed-backup";

pub(super) struct Destination {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    _lock: Box<dyn Send + Sync>,
}

impl Destination {
    /// Creates and locks `path`, and removes the files of an interrupted backup from it.
    pub fn acquire(file_system: Arc<dyn FileSystem>, path: PathBuf) -> Result<Self> {
        file_system.create_directory(&path).map_err(ClientError::wrap_io(&path))?;
        // A directory that is refused gets no marker.
        list_interrupted_files(&*file_system, &path)?;
        let lock = file_system.lock_file(&path.join(MARKER_FILE)).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => ClientError::InvalidInput(format!(
                "another process is writing a backup to {}: wait for it, or choose a new directory",
                path.display()
            )),
            _ => ClientError::wrap_io(&path)(error),
        })?;
        let names = list_interrupted_files(&*file_system, &path)?;
        let removal = names.iter().try_for_each(|name| match name.as_str() {
            STUDIES_DIRECTORY => file_system.remove_directory(&path.join(name)),
            _ => file_system.remove_file(&path.join(name)),
        });
        removal.and_then(|()| file_system.sync_directory(&path)).map_err(ClientError::wrap_io(&path))?;
        Ok(Self { file_system, path, _lock: lock })
    }

    /// Must precede the creation of each of `names`.
    pub fn declare_files(&self, names: &[String]) -> Result<()> {
        let write_marker = || {
            let marker = self.file_system.open(&self.path.join(MARKER_FILE), OpenMode::Create)?;
            marker.write_all_at(&encode_record(BACKUP_FORMAT, &names), 0)?;
            marker.sync().and_then(|()| self.file_system.sync_directory(&self.path))
        };
        write_marker().map_err(ClientError::wrap_io(&self.path))
    }

    /// Marks the backup as complete, after which no run removes its files.
    pub fn remove_marker(&self) -> Result<()> {
        let removal = self.file_system.remove_file(&self.path.join(MARKER_FILE));
        removal.and_then(|()| self.file_system.sync_directory(&self.path)).map_err(ClientError::wrap_io(&self.path))
    }
}

/// Returns the entries of `path` other than the marker. Fails unless the marker lists all of them.
fn list_interrupted_files(file_system: &dyn FileSystem, path: &Path) -> Result<Vec<String>> {
    let mut names = file_system.list_directory(path).map_err(ClientError::wrap_io(path))?;
    names.retain(|name| name != MARKER_FILE);
    let marker = file_system.read_file(&path.join(MARKER_FILE)).unwrap_or_default();
    let declared_names: Vec<String> = decode_record(BACKUP_FORMAT, &marker).unwrap_or_default();
    match names.iter().find(|name| !declared_names.contains(name)) {
        None => Ok(names),
        Some(name) => Err(ClientError::InvalidInput(format!(
            "{} is not empty, because it contains {name:?}: choose a new directory. A backup beside an earlier one \
             downloads only what is new",
            path.display()
        ))),
    }
}

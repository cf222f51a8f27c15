//! The files of a site's state directory. Methods block, except those whose names end in `_async`.
//!
//! A record that is missing or fails its checksum reads as absent: the cluster, or the caller's deltas, can replace
//! everything that is stored here. The patients' budgets are not such a record.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_platform::{File, FileSystem, OpenMode};
use moefed_protocol::config::SiteConfig;
use moefed_record::{RecordError, decode_record, encode_record};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{ClientError, Result};

const RECORD_FORMAT: u32 = 1;
const IDENTITY_FILE: &str = "identity";
pub(crate) const LOCK_FILE: &str = "lock";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    /// Survives a power loss once the write has returned.
    Durable,
    /// Written without fsync. A crash may lose it, which costs time only.
    Recomputable,
}

#[derive(Clone)]
pub(crate) struct StateDirectory {
    pub file_system: Arc<dyn FileSystem>,
    root: PathBuf,
}

impl StateDirectory {
    pub fn new(file_system: Arc<dyn FileSystem>, root: PathBuf) -> Self {
        Self { file_system, root }
    }

    pub fn get_path(&self) -> &std::path::Path {
        &self.root
    }

    pub fn get_subdirectory(&self, name: &str) -> Self {
        Self::new(self.file_system.clone(), self.root.join(name))
    }

    /// Runs `operation` on the path of `name`, and attaches the path to its error.
    pub fn access_path<T>(
        &self,
        name: &str,
        operation: impl FnOnce(&dyn FileSystem, &std::path::Path) -> io::Result<T>,
    ) -> Result<T> {
        let path = self.root.join(name);
        operation(&*self.file_system, &path).map_err(ClientError::wrap_io(&path))
    }

    /// Creates the directory and excludes other processes from it until the result is dropped.
    pub fn lock(&self) -> Result<Box<dyn Send + Sync>> {
        self.file_system.create_directory(&self.root).map_err(ClientError::wrap_io(&self.root))?;
        self.try_lock_file(LOCK_FILE)?.ok_or_else(|| ClientError::StateLocked(self.root.clone()))
    }

    /// Returns `None` if the file is locked already.
    pub fn try_lock_file(&self, name: &str) -> Result<Option<Box<dyn Send + Sync>>> {
        self.access_path(name, |file_system, path| match file_system.lock_file(path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            result => result.map(Some),
        })
    }

    /// Refuses the state directory of another site or cluster, whose versions and receipts would be taken for this
    /// one's. Returns false if the directory has no identity yet.
    pub fn check_identity(&self, config: &SiteConfig) -> Result<bool> {
        match self.read_record::<(String, String)>(IDENTITY_FILE)? {
            Some((cluster_id, site)) if (&cluster_id, &site) != (&config.cluster_id, &config.site) => {
                Err(ClientError::InvalidInput(format!(
                    "state_directory {} belongs to site {site:?} of cluster {cluster_id:?}, not to site {:?} of \
                     cluster {:?}",
                    self.root.display(),
                    config.site,
                    config.cluster_id
                )))
            }
            identity => Ok(identity.is_some()),
        }
    }

    /// Like [`Self::check_identity`], and writes the identity if the directory has none.
    pub fn claim_identity(&self, config: &SiteConfig) -> Result<()> {
        if self.check_identity(config)? {
            return Ok(());
        }
        self.write_record(IDENTITY_FILE, &(&config.cluster_id, &config.site), Durability::Durable)
    }

    pub fn create_directory(&self, name: &str) -> Result<()> {
        self.access_path(name, |file_system, path| file_system.create_directory(path))
    }

    /// Returns no names if the directory is missing.
    pub fn list_directory(&self, name: &str) -> Result<Vec<String>> {
        self.access_path(name, |file_system, path| ignore_missing(file_system.list_directory(path)))
            .map(Option::unwrap_or_default)
    }

    pub fn open_file(&self, name: &str, mode: OpenMode) -> Result<Arc<dyn File>> {
        self.access_path(name, |file_system, path| file_system.open(path, mode))
    }

    /// A file that cannot be removed only wastes space, so the failure is logged.
    pub fn remove_file(&self, name: &str) {
        if let Err(error) = self.access_path(name, |file_system, path| ignore_missing(file_system.remove_file(path))) {
            tracing::warn!(%error, "cannot remove a file");
        }
    }

    /// Durably removes the files of `subdirectory` whose names satisfy `is_selected`.
    pub fn remove_files(&self, subdirectory: &str, is_selected: impl Fn(&str) -> bool) -> Result<()> {
        let mut names = self.list_directory(subdirectory)?.into_iter().filter(|name| is_selected(name));
        self.access_path(subdirectory, |file_system, path| {
            names.try_for_each(|name| file_system.remove_file(&path.join(name)))?;
            ignore_missing(file_system.sync_directory(path)).map(drop)
        })
    }

    pub fn read_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        self.access_path(name, |file_system, path| {
            let Some(encoded) = ignore_missing(file_system.read_file(path))? else { return Ok(None) };
            match decode_record(RECORD_FORMAT, &encoded) {
                Ok(value) => Ok(Some(value)),
                Err(RecordError::Corrupt) => {
                    tracing::warn!(path = %path.display(), "ignoring a damaged file");
                    Ok(None)
                }
                Err(error) => Err(io::Error::other(error)),
            }
        })
    }

    pub fn write_record(&self, name: &str, value: &impl Serialize, durability: Durability) -> Result<()> {
        let encoded = encode_record(RECORD_FORMAT, value);
        self.access_path(name, |file_system, path| match durability {
            Durability::Durable => file_system.write_file_atomically(path, &encoded),
            Durability::Recomputable => file_system.open(path, OpenMode::Create)?.write_all_at(&encoded, 0),
        })
    }

    pub async fn write_record_async(
        &self,
        name: &'static str,
        value: impl Serialize + Send + 'static,
        durability: Durability,
    ) -> Result<()> {
        let directory = self.clone();
        run_blocking(move || directory.write_record(name, &value, durability)).await
    }
}

pub(crate) fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

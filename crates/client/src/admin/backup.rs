//! Writes a backup to a directory, verifies it, and uploads its contents.
//!
//! ```text
//! index        the ledger's state, and the length and hash of each archive record
//! archive      the records of receipts, rounds and actions, concatenated
//! version-N    the stripes of version N as raw f32, concatenated
//! ```
//!
//! The index is written last, after everything else is durable, so a directory with an index is a complete backup.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::process::run_blocking;
use moefed_platform::{File, FileSystem, OpenMode};
use moefed_protocol::admin::ActionRecord;
use moefed_protocol::backup::Backup;
use moefed_protocol::{Hash, ModelLayout, StripeIndex, Version};
use moefed_record::{decode_record, encode_record};
use serde::{Deserialize, Serialize};

use super::Admin;
use crate::connection::Request;
use crate::stripe_io::map_stripes;
use crate::{ClientError, Result, StripeSource};

const BACKUP_FORMAT: u32 = 1;
const INDEX_FILE: &str = "index";
const ARCHIVE_FILE: &str = "archive";
const CONCURRENT_RECORD_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
struct BackupIndex {
    ledger: Backup,
    /// One for each of the ledger's `archive_keys`.
    records: Vec<Extent>,
}

/// A range of a file, with the hash of its bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    length: usize,
    hash: Hash,
}

#[derive(Clone)]
struct BackupFile {
    path: PathBuf,
    file: Arc<dyn File>,
}

/// A complete backup in a directory.
pub struct BackupDirectory {
    path: PathBuf,
    file_system: Arc<dyn FileSystem>,
    index: BackupIndex,
}

fn format_weights_name(version: Version) -> String {
    format!("version-{version}")
}

fn list_stripe_extents(layout: &ModelLayout, hashes: &[Hash]) -> Vec<Extent> {
    let mut end = 0;
    let extents = layout.iterate_stripes().zip(hashes).map(|(stripe, hash)| {
        let (offset, length) = (end, layout.get_stripe(stripe).get_f32_bytes());
        end += length as u64;
        Extent { offset, length, hash: *hash }
    });
    extents.collect()
}

impl BackupIndex {
    fn is_consistent(&self) -> bool {
        let stripe_count = self.ledger.layout.iterate_stripes().count();
        self.records.len() == self.ledger.archive_keys.len()
            && self.ledger.stripe_hashes.values().all(|hashes| hashes.len() == stripe_count)
    }
}

impl BackupFile {
    fn read_extent(&self, extent: Extent) -> Result<Bytes> {
        let file_bytes = self.file.get_length().map_err(ClientError::wrap_io(&self.path))?;
        let expected_bytes = extent.offset.saturating_add(extent.length as u64);
        if file_bytes < expected_bytes {
            let path = self.path.display();
            return Err(ClientError::InvalidInput(format!(
                "{path} is truncated: it has {file_bytes} bytes, expected at least {expected_bytes}"
            )));
        }
        let mut data = vec![0; extent.length];
        self.file.read_exact_at(&mut data, extent.offset).map_err(ClientError::wrap_io(&self.path))?;
        if Hash::compute(&data) != extent.hash {
            let (path, Extent { offset, length, .. }) = (self.path.display(), extent);
            return Err(ClientError::InvalidInput(format!(
                "{path} is damaged within {length} bytes from offset {offset}"
            )));
        }
        Ok(data.into())
    }

    async fn load_extent(&self, extent: Extent) -> Result<Bytes> {
        let file = self.clone();
        run_blocking(move || file.read_extent(extent)).await
    }

    async fn access_file(&self, access: impl FnOnce(&dyn File) -> std::io::Result<()> + Send + 'static) -> Result<()> {
        let file = self.file.clone();
        run_blocking(move || access(&*file)).await.map_err(ClientError::wrap_io(&self.path))
    }
}

impl BackupDirectory {
    pub async fn open(path: &Path, file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let path = path.to_owned();
        run_blocking(move || {
            let index_path = path.join(INDEX_FILE);
            let create_error = |cause: &dyn std::fmt::Display| {
                ClientError::InvalidInput(format!("{} is not a complete backup: {INDEX_FILE}: {cause}", path.display()))
            };
            let encoded = file_system.read_file(&index_path).map_err(|error| create_error(&error))?;
            let index: BackupIndex = decode_record(BACKUP_FORMAT, &encoded).map_err(|error| create_error(&error))?;
            if !index.is_consistent() {
                return Err(create_error(&"it does not have one entry for each record and stripe"));
            }
            Ok(Self { path, file_system, index })
        })
        .await
    }

    pub fn get_ledger(&self) -> &Backup {
        &self.index.ledger
    }

    async fn open_file(&self, name: &str, mode: OpenMode) -> Result<BackupFile> {
        let (file_system, path) = (self.file_system.clone(), self.path.join(name));
        run_blocking(move || {
            Ok(BackupFile { file: file_system.open(&path, mode).map_err(ClientError::wrap_io(&path))?, path })
        })
        .await
    }

    /// Reads every record and every stripe, and checks it against its hash.
    pub async fn verify_contents(&self) -> Result<()> {
        let (layout, archive) = (&self.index.ledger.layout, self.open_file(ARCHIVE_FILE, OpenMode::Existing).await?);
        for extent in &self.index.records {
            archive.load_extent(*extent).await?;
        }
        for (version, hashes) in &self.index.ledger.stripe_hashes {
            let file = &self.open_file(&format_weights_name(*version), OpenMode::Existing).await?;
            let extents = &list_stripe_extents(layout, hashes);
            let verify =
                |stripe: StripeIndex| async move { file.load_extent(extents[stripe.to_usize()]).await.map(drop) };
            map_stripes(layout, layout.iterate_stripes().collect(), verify).await?;
        }
        Ok(())
    }

    /// Returns the operators' actions, oldest first.
    pub async fn read_actions(&self) -> Result<Vec<ActionRecord>> {
        let (archive, mut actions) = (self.open_file(ARCHIVE_FILE, OpenMode::Existing).await?, Vec::new());
        let records = self.index.ledger.archive_keys.iter().zip(&self.index.records);
        for (key, extent) in records.filter(|(key, _)| key.starts_with("action-")) {
            let action = decode_record(BACKUP_FORMAT, &archive.load_extent(*extent).await?);
            actions.push(action.map_err(|error| ClientError::InvalidInput(format!("record {key}: {error}")))?);
        }
        Ok(actions)
    }

    async fn open_weights(&self, version: Version, hashes: &[Hash]) -> Result<Arc<dyn StripeSource>> {
        let file = self.open_file(&format_weights_name(version), OpenMode::Existing).await?;
        let extents = list_stripe_extents(&self.index.ledger.layout, hashes);
        Ok(Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
            let data = file.read_extent(extents[stripe.to_usize()]).map_err(|error| error.to_string())?;
            bytemuck::cast_slice_mut(output).copy_from_slice(&data);
            Ok(())
        }))
    }
}

impl Admin {
    /// Saves the latest version, the pinned versions and the ledger to `path`, which must not hold a backup already.
    /// Rounds go on meanwhile.
    pub async fn create_backup(&self, path: &Path, file_system: Arc<dyn FileSystem>) -> Result<BackupDirectory> {
        let (directory_path, directory_system) = (path.to_owned(), file_system.clone());
        let list_names = move || {
            directory_system.create_directory(&directory_path)?;
            directory_system.list_directory(&directory_path)
        };
        let is_partial_file =
            |name: &String| name == ARCHIVE_FILE || name == "index.tmp" || name.starts_with("version-");
        if !run_blocking(list_names).await.map_err(ClientError::wrap_io(path))?.iter().all(is_partial_file) {
            return Err(ClientError::InvalidInput(format!("{} is not empty: choose a new directory", path.display())));
        }
        let ledger = self.get_operator()?.request_json(Request::get("/v1/backup".into())).await?;
        let mut backup =
            BackupDirectory { path: path.to_owned(), file_system, index: BackupIndex { ledger, records: Vec::new() } };
        // The latest version comes first, because retention releases it after a few rounds.
        for (version, hashes) in backup.index.ledger.stripe_hashes.iter().rev() {
            self.save_weights(&backup, *version, hashes).await?;
        }
        backup.index.records = self.save_records(&backup).await?;
        let (file_system, index_path) = (backup.file_system.clone(), path.join(INDEX_FILE));
        let (directory_path, encoded) = (path.to_owned(), encode_record(BACKUP_FORMAT, &backup.index));
        let write_index = move || {
            file_system.sync_directory(&directory_path)?;
            file_system.write_file_atomically(&index_path, &encoded)
        };
        run_blocking(write_index).await.map_err(ClientError::wrap_io(path))?;
        Ok(backup)
    }

    async fn save_weights(&self, backup: &BackupDirectory, version: Version, hashes: &[Hash]) -> Result<()> {
        let file = backup.open_file(&format_weights_name(version), OpenMode::Create).await?;
        let (extents, output) = (list_stripe_extents(&backup.index.ledger.layout, hashes), file.clone());
        let write_stripe = move |stripe: StripeIndex, weights: &[f32]| {
            let result = output.file.write_all_at(bytemuck::cast_slice(weights), extents[stripe.to_usize()].offset);
            result.map_err(|error| format!("cannot write {}: {error}", output.path.display()))
        };
        self.export_model(version, Arc::new(write_stripe)).await?;
        file.access_file(|file| file.sync()).await
    }

    async fn save_records(&self, backup: &BackupDirectory) -> Result<Vec<Extent>> {
        let (connection, file) = (self.get_operator()?, backup.open_file(ARCHIVE_FILE, OpenMode::Create).await?);
        let download =
            |key: String| async move { connection.send_request(&Request::get(format!("/v1/archive/{key}"))).await };
        let mut values =
            stream::iter(backup.index.ledger.archive_keys.clone()).map(download).buffered(CONCURRENT_RECORD_COUNT);
        let (mut extents, mut offset) = (Vec::new(), 0);
        while let Some(value) = values.try_next().await? {
            let extent = Extent { offset, length: value.len(), hash: Hash::compute(&value) };
            file.access_file(move |file| file.write_all_at(&value, extent.offset)).await?;
            offset += extent.length as u64;
            extents.push(extent);
        }
        file.access_file(|file| file.sync()).await?;
        Ok(extents)
    }

    /// Uploads the records and the weights of `backup` to the cluster that is being restored from it.
    pub(super) async fn import_backup(&self, backup: &BackupDirectory) -> Result<()> {
        let (connection, BackupIndex { ledger, records }) = (self.get_operator()?, &backup.index);
        let archive = &backup.open_file(ARCHIVE_FILE, OpenMode::Existing).await?;
        let import_record = |(key, extent): (String, Extent)| async move {
            let request = Request::put(format!("/v1/archive/{key}"), archive.load_extent(extent).await?);
            connection.send_request(&request).await.map(drop)
        };
        let keyed_records = stream::iter(ledger.archive_keys.iter().cloned().zip(records.iter().copied()).map(Ok));
        keyed_records.try_for_each_concurrent(CONCURRENT_RECORD_COUNT, import_record).await?;
        let layout = Arc::new(ledger.layout.clone());
        for (version, hashes) in &ledger.stripe_hashes {
            self.import_weights(&layout, hashes, backup.open_weights(*version, hashes).await?).await?;
        }
        Ok(())
    }
}

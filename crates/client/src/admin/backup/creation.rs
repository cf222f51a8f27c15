//! Writes a backup, and downloads only what the previous backup lacks.
//!
//! A file that may have other names is never truncated or overwritten: it is unlinked, or appended to under its lock.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::process::{generate_random_u64, run_blocking};
use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::backup::RecordQuery;
use moefed_protocol::{ErrorCode, Hash, StripeIndex, Version};
use moefed_record::{decode_message, encode_record};

use super::{
    ARCHIVE_FILE, BACKUP_FORMAT, BackupDirectory, BackupFile, BackupIndex, CONCURRENT_PAGE_COUNT, FileRange,
    INDEX_FILE, format_weights_name, list_pages, list_stripe_file_ranges,
};
use crate::connection::Request;
use crate::{Admin, ClientError, Result};

/// The archive's name until it is complete. Release 0.1.0 refuses such a directory; it would truncate shared files.
const PARTIAL_ARCHIVE_FILE: &str = "archive.tmp";
const BATCH_RECORD_COUNT: usize = 1024;
/// Each backup verifies this many pages of the shared archive, from a random one on, so that damage is not inherited
/// for ever.
const VERIFIED_PAGE_COUNT: usize = 1024;

pub struct BackupOutcome {
    pub backup: BackupDirectory,
    /// The bytes of the records and weights that are not shared with the previous backup.
    pub added_bytes: u64,
}

struct ArchiveWriter<'a> {
    file: BackupFile,
    end_offset: AtomicU64,
    /// The records that the file holds already, by key.
    known_records: BTreeMap<&'a str, FileRange>,
    _file_lock: Option<Box<dyn Send + Sync>>,
}

impl BackupDirectory {
    async fn access_directory<T: Send + 'static>(
        &self,
        access: impl FnOnce(&dyn FileSystem, &Path) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (file_system, path) = (self.file_system.clone(), self.path.clone());
        run_blocking(move || access(&*file_system, &path)).await.map_err(ClientError::wrap_io(&self.path))
    }

    async fn link_file(&self, source: &Path, name: &str) -> Result<()> {
        let (source, destination) = (source.to_owned(), self.path.join(name));
        self.access_directory(move |file_system, _| file_system.create_hard_link(&source, &destination)).await
    }

    async fn share_archive<'a>(&self, previous: &'a Self) -> Result<ArchiveWriter<'a>> {
        let file = previous.open_file(ARCHIVE_FILE, OpenMode::Existing).await?;
        let file_lock =
            previous.access_directory(|file_system, path| file_system.lock_file(&path.join(ARCHIVE_FILE))).await?;
        let (records, pages) = (&previous.index.records, list_pages(&previous.index.records));
        let first_page = generate_random_u64() as usize % pages.len().max(1);
        for index in first_page..first_page + pages.len().min(VERIFIED_PAGE_COUNT) {
            file.load_file_ranges(&records[pages[index % pages.len()].clone()]).await?;
        }
        // The last record reveals a truncation.
        file.load_file_ranges(records.iter().copied().max_by_key(|file_range| file_range.offset).as_slice()).await?;
        let end_offset = AtomicU64::new(file.access_file(|file| file.get_length()).await?);
        self.link_file(&file.path, PARTIAL_ARCHIVE_FILE).await?;
        let known_records = previous.index.iterate_records().collect();
        Ok(ArchiveWriter { file, end_offset, known_records, _file_lock: Some(file_lock) })
    }

    async fn open_archive_writer<'a>(&self, previous: Option<&'a Self>) -> Result<ArchiveWriter<'a>> {
        if let Some(previous) = previous {
            match self.share_archive(previous).await {
                Ok(writer) => return Ok(writer),
                Err(error) => {
                    tracing::warn!(%error, "cannot share the previous backup's archive; downloading all of it")
                }
            }
        }
        let file = self.open_file(PARTIAL_ARCHIVE_FILE, OpenMode::Create).await?;
        Ok(ArchiveWriter { file, end_offset: AtomicU64::new(0), known_records: BTreeMap::new(), _file_lock: None })
    }

    /// Returns false unless `previous` has intact weights with `hashes`, and the file system can link them.
    async fn try_share_weights(&self, previous: &Self, version: Version, hashes: &[Hash]) -> bool {
        let mut previous_versions = previous.index.ledger.stripe_hashes.iter();
        let Some((source_version, _)) = previous_versions.find(|(_, other)| *other == hashes) else { return false };
        let share = async {
            previous.verify_weights(*source_version, hashes).await?;
            self.link_file(&previous.path.join(format_weights_name(*source_version)), &format_weights_name(version))
                .await
        };
        share.await.inspect_err(|error| tracing::warn!(%error, "cannot share the previous backup's weights")).is_ok()
    }
}

impl ArchiveWriter<'_> {
    async fn append_values(&self, values: Vec<Bytes>) -> Result<Vec<FileRange>> {
        let total_bytes = values.iter().map(|value| value.len() as u64).sum();
        let mut end_offset = self.end_offset.fetch_add(total_bytes, Ordering::Relaxed);
        let write = self.file.access_file(move |file| {
            file.write_all_at(&values.concat(), end_offset)?;
            let file_ranges = values.iter().map(|value| {
                let file_range = FileRange { offset: end_offset, length: value.len(), hash: Hash::compute(value) };
                end_offset += value.len() as u64;
                file_range
            });
            Ok(file_ranges.collect())
        });
        write.await
    }
}

/// Creates `path`, or removes the files of an interrupted backup from it. It blocks.
fn prepare_directory(file_system: &dyn FileSystem, path: &Path) -> Result<()> {
    let names = file_system.create_directory(path).and_then(|()| file_system.list_directory(path));
    let names = names.map_err(ClientError::wrap_io(path))?;
    let is_partial_file = |name: &String| {
        [ARCHIVE_FILE, PARTIAL_ARCHIVE_FILE, "index.tmp"].contains(&name.as_str()) || name.starts_with("version-")
    };
    if !names.iter().all(is_partial_file) {
        return Err(ClientError::InvalidInput(format!(
            "{} is not empty: choose a new directory. A backup beside an earlier one downloads only what is new",
            path.display()
        )));
    }
    names.iter().try_for_each(|name| file_system.remove_file(&path.join(name))).map_err(ClientError::wrap_io(path))
}

impl Admin {
    /// Like [`Self::create_incremental_backup`], without a previous backup.
    pub async fn create_backup(&self, path: &Path, file_system: Arc<dyn FileSystem>) -> Result<BackupDirectory> {
        Ok(self.create_incremental_backup(path, file_system, None).await?.backup)
    }

    /// Saves the latest version, the pinned versions and the ledger to `path`, which must not hold a backup already.
    /// Rounds go on meanwhile. The backup shares files with `previous`, and either stays complete if the other is deleted.
    pub async fn create_incremental_backup(
        &self,
        path: &Path,
        file_system: Arc<dyn FileSystem>,
        previous: Option<&BackupDirectory>,
    ) -> Result<BackupOutcome> {
        let (directory_path, directory_system) = (path.to_owned(), file_system.clone());
        run_blocking(move || prepare_directory(&*directory_system, &directory_path)).await?;
        let ledger = self.get_operator()?.request_json(Request::get("/v1/backup".into())).await?;
        let mut backup =
            BackupDirectory { path: path.to_owned(), file_system, index: BackupIndex { ledger, records: Vec::new() } };
        let archive = backup.open_archive_writer(previous).await?;
        let (start_offset, mut added_bytes) = (archive.end_offset.load(Ordering::Relaxed), 0);
        // The latest version comes first, because retention releases it after a few rounds.
        for (version, hashes) in backup.index.ledger.stripe_hashes.iter().rev() {
            if let Some(previous) = previous
                && backup.try_share_weights(previous, *version, hashes).await
            {
                continue;
            }
            added_bytes += self.save_weights(&backup, *version, hashes).await?;
        }
        let batches = backup.index.ledger.archive_keys.chunks(BATCH_RECORD_COUNT);
        let downloads: Vec<_> = batches.map(|keys| self.save_records(&archive, keys)).collect();
        backup.index.records = stream::iter(downloads).buffered(CONCURRENT_PAGE_COUNT).try_concat().await?;
        archive.file.access_file(|file| file.sync()).await?;
        let encoded_index = encode_record(BACKUP_FORMAT, &backup.index);
        let write_index = backup.access_directory(move |file_system, path| {
            file_system.rename(&path.join(PARTIAL_ARCHIVE_FILE), &path.join(ARCHIVE_FILE))?;
            file_system.sync_directory(path)?;
            file_system.write_file_atomically(&path.join(INDEX_FILE), &encoded_index)
        });
        write_index.await?;
        Ok(BackupOutcome { backup, added_bytes: added_bytes + archive.end_offset.into_inner() - start_offset })
    }

    /// Returns the size of the file.
    async fn save_weights(&self, backup: &BackupDirectory, version: Version, hashes: &[Hash]) -> Result<u64> {
        let file = backup.open_file(&format_weights_name(version), OpenMode::Create).await?;
        let (file_ranges, output) = (list_stripe_file_ranges(&backup.index.ledger.layout, hashes), file.clone());
        let write_stripe = move |stripe: StripeIndex, weights: &[f32]| {
            let result = output.file.write_all_at(bytemuck::cast_slice(weights), file_ranges[stripe.to_usize()].offset);
            result.map_err(|error| format!("cannot write {}: {error}", output.path.display()))
        };
        self.export_model(version, Arc::new(write_stripe)).await?;
        file.access_file(|file| file.sync().and_then(|()| file.get_length())).await
    }

    /// Returns one range for each of `keys`.
    async fn save_records(&self, archive: &ArchiveWriter<'_>, keys: &[String]) -> Result<Vec<FileRange>> {
        let mut file_ranges = Vec::new();
        while let remaining_keys @ [_, ..] = &keys[file_ranges.len()..] {
            let page = self.download_page(archive, remaining_keys).await?;
            let mut appended = archive.append_values(page.iter().flatten().cloned().collect()).await?.into_iter();
            for (key, value) in remaining_keys.iter().zip(page) {
                let file_range =
                    if value.is_some() { appended.next() } else { archive.known_records.get(&**key).copied() };
                file_ranges.push(
                    file_range.ok_or_else(|| ClientError::InvalidResponse(format!("record {key} has no value")))?,
                );
            }
        }
        Ok(file_ranges)
    }

    /// Returns the values of a nonempty prefix of `keys`, with `None` for one that `archive` holds already.
    async fn download_page(&self, archive: &ArchiveWriter<'_>, keys: &[String]) -> Result<Vec<Option<Bytes>>> {
        let build_query = |key: &String| RecordQuery {
            key: key.clone(),
            known_hash: archive.known_records.get(&**key).map(|file_range| file_range.hash),
        };
        let request = Request::post_json("/v1/archive".into(), &Vec::from_iter(keys.iter().map(build_query)));
        let connection = self.get_operator()?;
        match connection.send_request(&request).await {
            // A backup must be possible during an upgrade, and a node of release 0.1.0 serves single records only.
            Err(error) if error.get_api_code() == Some(ErrorCode::NotFound) => {
                Ok(vec![Some(connection.send_request(&Request::get(format!("/v1/archive/{}", keys[0]))).await?)])
            }
            body => {
                let page = decode_message::<Vec<_>>(&body?).ok().filter(|page| !page.is_empty());
                page.ok_or_else(|| ClientError::InvalidResponse(format!("{} returned no records", request.description)))
            }
        }
    }
}

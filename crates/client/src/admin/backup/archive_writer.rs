//! Writes a backup's archive, and downloads only the records that the previous backup lacks or has damaged.
//!
//! A shared archive is changed only under its lock: it is appended to, or a damaged record gets its original bytes back,
//! which repairs every backup that shares it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moefed_platform::OpenMode;
use moefed_protocol::Hash;
use moefed_protocol::backup::{LOST_RECORD, RecordQuery, parse_lost_record};
use moefed_record::decode_message;
use parking_lot::Mutex;

use super::{ARCHIVE_FILE, BackupDirectory, BackupFile, CONCURRENT_PAGE_COUNT, FileRange, list_pages};
use crate::connection::Request;
use crate::{Admin, ClientError, Result};

const BATCH_RECORD_COUNT: usize = 1024;
/// Each backup verifies this much of a shared archive, and the next one continues where it ended.
const VERIFIED_BYTES: usize = 1 << 30;

type Records<'a> = BTreeMap<&'a str, FileRange>;

pub(super) struct ArchiveWriter<'a> {
    file: BackupFile,
    end_offset: AtomicU64,
    intact_records: Records<'a>,
    damaged_records: Records<'a>,
    /// By key, values that replace the cluster's current ones.
    pub fixed_values: BTreeMap<String, Vec<u8>>,
    pub lost_record_hashes: Mutex<BTreeMap<String, Hash>>,
    pub verification_offset: u64,
    pub written_bytes: AtomicU64,
    _file_lock: Option<Box<dyn Send + Sync>>,
}

/// Keeps the `records` that make up about `max_bytes` from `start_offset` on, wrapping around at the end of the file.
/// Returns the offset at which the next selection starts.
fn select_records(records: &mut Vec<(&str, FileRange)>, start_offset: u64, max_bytes: usize) -> u64 {
    records.sort_unstable_by_key(|(_, file_range)| file_range.offset.wrapping_sub(start_offset));
    let mut total_bytes = 0_usize;
    let last_index = records.iter().position(|(_, file_range)| {
        total_bytes = total_bytes.saturating_add(file_range.length);
        total_bytes >= max_bytes
    });
    let remainder = records.split_off(last_index.map_or(records.len(), |index| index + 1));
    remainder.first().map_or(0, |(_, file_range)| file_range.offset)
}

impl<'a> ArchiveWriter<'a> {
    pub async fn open(backup: &BackupDirectory, previous: Option<&'a BackupDirectory>) -> Result<Self> {
        if let Some(previous) = previous.filter(|previous| previous.shares_files) {
            match Self::share_archive(backup, previous).await {
                Ok(writer) => return Ok(writer),
                Err(error) => {
                    tracing::warn!(%error, "cannot share the previous backup's archive; copying its intact records")
                }
            }
        }
        let mut writer = Self::new(backup.open_file(ARCHIVE_FILE, OpenMode::Create).await?);
        if let Some(previous) = previous {
            writer.copy_records(previous).await?;
        }
        Ok(writer)
    }

    /// Copies the intact records of `previous`.
    async fn copy_records(&mut self, previous: &'a BackupDirectory) -> Result<()> {
        let Ok(source) = previous.open_file(ARCHIVE_FILE, OpenMode::ReadOnly).await else { return Ok(()) };
        for page in list_pages(&previous.index.records) {
            let (source, source_ranges) = (source.clone(), previous.index.records[page.clone()].to_vec());
            let start_offset = *self.end_offset.get_mut();
            let copy_page = self.file.access_file(move |file| {
                let (mut data, mut file_ranges) = (Vec::new(), Vec::new());
                for (index, source_range) in page.zip(source_ranges) {
                    if let Ok(value) = source.read_file_range(source_range) {
                        file_ranges
                            .push((index, FileRange { offset: start_offset + data.len() as u64, ..source_range }));
                        data.extend_from_slice(&value);
                    }
                }
                file.write_all_at(&data, start_offset).map(|()| (data.len() as u64, file_ranges))
            });
            let ((byte_count, file_ranges), keys) = (copy_page.await?, &previous.index.ledger.archive_keys);
            *self.end_offset.get_mut() += byte_count;
            self.intact_records.extend(file_ranges.into_iter().map(|(index, range)| (keys[index].as_str(), range)));
        }
        Ok(())
    }

    fn new(file: BackupFile) -> Self {
        let (end_offset, intact_records, damaged_records, written_bytes) = Default::default();
        Self {
            file,
            end_offset,
            intact_records,
            damaged_records,
            fixed_values: BTreeMap::new(),
            lost_record_hashes: Mutex::default(),
            verification_offset: 0,
            written_bytes,
            _file_lock: None,
        }
    }

    async fn share_archive(backup: &BackupDirectory, previous: &'a BackupDirectory) -> Result<Self> {
        let file = previous.open_file(ARCHIVE_FILE, OpenMode::Existing).await?;
        let file_lock =
            previous.access_directory(|file_system, path| file_system.lock_file(&path.join(ARCHIVE_FILE))).await?;
        let file_bytes = file.access_file(|file| file.get_length()).await?;
        if previous.index.records.iter().any(|range| range.offset.saturating_add(range.length as u64) > file_bytes) {
            return Err(ClientError::InvalidInput(format!("{} is truncated", file.path.display())));
        }
        let mut writer = Self { end_offset: file_bytes.into(), _file_lock: Some(file_lock), ..Self::new(file) };
        let mut records = Vec::from_iter(previous.index.iterate_records());
        writer.intact_records.extend(records.iter().copied());
        writer.verification_offset = select_records(&mut records, previous.index.verification_offset, VERIFIED_BYTES);
        let (keys, file_ranges): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        let failures = writer.file.find_damaged_ranges(&file_ranges).await;
        if let Some((_, error)) = failures.first() {
            tracing::warn!(%error, record_count = failures.len(), "repairing the archive that earlier backups share");
        }
        for (index, _) in failures {
            writer.damaged_records.extend(writer.intact_records.remove_entry(keys[index]));
        }
        backup.link_file(&writer.file.path, ARCHIVE_FILE).await.map(|()| writer)
    }

    /// Stores the value of each of `keys` that `page` has one for, and returns a range for each entry of `page`.
    async fn write_page(&self, keys: &[String], page: Vec<Option<Bytes>>) -> Result<Vec<FileRange>> {
        let (mut file_ranges, mut writes) = (Vec::new(), Vec::new());
        for (key, mut value) in keys.iter().zip(page) {
            if let Some(fixed_value) = self.fixed_values.get(key) {
                let stored_hash = self.intact_records.get(&**key).map(|file_range| file_range.hash);
                value = (stored_hash != Some(Hash::compute(fixed_value))).then(|| fixed_value.clone().into());
            }
            if let Some(hash) = value.as_deref().and_then(parse_lost_record) {
                self.lost_record_hashes.lock().insert(key.clone(), hash);
                value = Some(Bytes::from_static(LOST_RECORD));
            }
            let Some(value) = value else {
                let file_range = self.intact_records.get(&**key);
                file_ranges.push(
                    *file_range.ok_or_else(|| ClientError::InvalidResponse(format!("record {key} has no value")))?,
                );
                continue;
            };
            let (length, hash) = (value.len(), Hash::compute(&value));
            let offset = match self.damaged_records.get(&**key).filter(|damaged| damaged.hash == hash) {
                Some(damaged) => damaged.offset,
                None => self.end_offset.fetch_add(length as u64, Ordering::Relaxed),
            };
            self.written_bytes.fetch_add(length as u64, Ordering::Relaxed);
            file_ranges.push(FileRange { offset, length, hash });
            writes.push((value, offset));
        }
        let write = self
            .file
            .access_file(move |file| writes.iter().try_for_each(|(value, offset)| file.write_all_at(value, *offset)));
        write.await.map(|()| file_ranges)
    }
}

impl Admin {
    /// Makes the records with `keys` durable in `archive`, and returns one range for each.
    pub(super) async fn save_records(&self, archive: &ArchiveWriter<'_>, keys: &[String]) -> Result<Vec<FileRange>> {
        let downloads = Vec::from_iter(keys.chunks(BATCH_RECORD_COUNT).map(|keys| self.save_batch(archive, keys)));
        let file_ranges = stream::iter(downloads).buffered(CONCURRENT_PAGE_COUNT).try_concat().await?;
        archive.file.access_file(|file| file.sync()).await.map(|()| file_ranges)
    }

    async fn save_batch(&self, archive: &ArchiveWriter<'_>, keys: &[String]) -> Result<Vec<FileRange>> {
        let mut file_ranges = Vec::new();
        while let remaining_keys @ [_, ..] = &keys[file_ranges.len()..] {
            let page = self.download_page(archive, remaining_keys).await?;
            file_ranges.extend(archive.write_page(remaining_keys, page).await?);
        }
        Ok(file_ranges)
    }

    /// Returns the values of a nonempty prefix of `keys`, with `None` for one that `archive` holds already.
    async fn download_page(&self, archive: &ArchiveWriter<'_>, keys: &[String]) -> Result<Vec<Option<Bytes>>> {
        let build_query = |key: &String| RecordQuery {
            key: key.clone(),
            // A lost record is requested again, because the response has its original hash.
            known_hash: archive
                .intact_records
                .get(&**key)
                .filter(|range| !range.is_lost_record())
                .map(|range| range.hash),
        };
        let request = Request::post_json("/v1/archive".into(), &Vec::from_iter(keys.iter().map(build_query)));
        let body = self.get_operator()?.send_request(&request).await?;
        let page = decode_message::<Vec<_>>(&body).ok().filter(|page| !page.is_empty());
        page.ok_or_else(|| ClientError::InvalidResponse(format!("{} returned no records", request.description)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successive_selections_cover_every_record_in_file_order() {
        let records =
            [40, 0, 30, 10, 20].map(|offset| ("key", FileRange { offset, length: 10, hash: Hash::default() }));
        let mut start_offset = 0;
        for expected_offsets in [[0, 10], [20, 30], [40, 0], [10, 20]] {
            let mut selected = records.to_vec();
            start_offset = select_records(&mut selected, start_offset, 15);
            assert_eq!(Vec::from_iter(selected.iter().map(|(_, file_range)| file_range.offset)), expected_offsets);
        }
    }
}

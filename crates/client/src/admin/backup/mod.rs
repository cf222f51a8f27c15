//! The files of a backup. [`creation`] writes them, [`damage`] verifies them, and [`upload`] sends them to a cluster.
//!
//! ```text
//! index        the ledger's state, and the offset, length and hash of each archive record
//! index-copy   the same bytes, for when `index` is damaged
//! archive      the records of receipts, rounds and actions, in any order
//! version-N    the stripes of version N as raw f32, concatenated
//! studies/NAME in the default study's backup, that of each named study
//! ```
//!
//! The index is written last, after everything else is durable, so a directory with an index is a complete backup.
//! Backups may share files through hard links. A shared archive only grows, and each index refers to its own part.

mod archive_writer;
mod creation;
mod damage;
mod destination;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process::run_blocking;
use moefed_platform::{File, FileSystem, OpenMode};
use moefed_protocol::admin::ActionRecord;
use moefed_protocol::backup::{Backup, LOST_RECORD};
use moefed_protocol::limits::validate_name;
use moefed_protocol::round::{PACKED_ROUND_FORMAT, RoundRecord};
use moefed_protocol::{Hash, ModelLayout, StripeIndex, Version};
use moefed_record::decode_record;
use serde::{Deserialize, Serialize};

pub use self::creation::BackupOutcome;
pub use self::damage::BackupDamage;
use crate::{ClientError, Result, StripeSource};

const BACKUP_FORMAT: u32 = 1;
const INDEX_FILES: [&str; 2] = ["index", "index-copy"];
const ARCHIVE_FILE: &str = "archive";
const STUDIES_DIRECTORY: &str = "studies";
const ACTION_KEY_PREFIX: &str = "action-";
const ROUND_KEY_PREFIX: &str = "round-";
/// A page of records ends with the one that reaches this size. In a restore each is a log entry, and nodes keep the
/// last 512 entries in memory.
const PAGE_BYTES: usize = 256 << 10;
const CONCURRENT_PAGE_COUNT: usize = 8;

#[derive(Serialize, Deserialize)]
struct BackupIndex {
    ledger: Backup,
    /// One for each of the ledger's `archive_keys`.
    records: Vec<FileRange>,
    /// The offset in the archive at which the next backup continues to verify it.
    #[serde(default)]
    verification_offset: u64,
    /// Releases before 0.3.1 do not state whether they wrote `index-copy`.
    #[serde(default)]
    has_copy: bool,
    /// The old versions that were left out because they were damaged on every replica.
    #[serde(default)]
    lost_versions: BTreeSet<Version>,
    /// By key, the original hash of each record that is stored as [`LOST_RECORD`], if the cluster reported it.
    #[serde(default)]
    lost_record_hashes: BTreeMap<String, Hash>,
}

/// A range of a file, with the hash of its bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FileRange {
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
    /// A backup that follows this one links to its files instead of copying their contents.
    shares_files: bool,
}

fn format_weights_name(version: Version) -> String {
    format!("version-{version}")
}

fn list_stripe_file_ranges(layout: &ModelLayout, hashes: &[Hash]) -> Vec<FileRange> {
    let mut end = 0;
    let file_ranges = layout.iterate_stripes().zip(hashes).map(|(stripe, hash)| {
        let (offset, length) = (end, layout.get_stripe(stripe).get_f32_bytes());
        end += length as u64;
        FileRange { offset, length, hash: *hash }
    });
    file_ranges.collect()
}

/// Splits the indexes of `file_ranges` into ranges of about [`PAGE_BYTES`].
fn list_pages(file_ranges: &[FileRange]) -> Vec<Range<usize>> {
    let (mut pages, mut start, mut page_bytes) = (Vec::new(), 0, 0);
    for (index, file_range) in file_ranges.iter().enumerate() {
        page_bytes = file_range.length.saturating_add(page_bytes);
        if page_bytes >= PAGE_BYTES || index + 1 == file_ranges.len() {
            pages.push(start..index + 1);
            (start, page_bytes) = (index + 1, 0);
        }
    }
    pages
}

impl FileRange {
    fn is_lost_record(&self) -> bool {
        self.length == LOST_RECORD.len() && self.hash == Hash::compute(LOST_RECORD)
    }
}

impl BackupIndex {
    fn iterate_records(&self) -> impl Iterator<Item = (&str, FileRange)> {
        self.ledger.archive_keys.iter().map(String::as_str).zip(self.records.iter().copied())
    }

    /// Release 0.2.0 omits `first_version`, which is the lowest version that `archive_keys` lists.
    fn recover_first_version(&mut self) {
        let parse_round = |key: &String| key.strip_prefix(ROUND_KEY_PREFIX)?.parse().ok();
        if self.ledger.first_version == Version(0) {
            self.ledger.first_version =
                self.ledger.archive_keys.iter().filter_map(parse_round).min().unwrap_or_default();
        }
    }

    fn is_consistent(&self) -> bool {
        let stripe_count = self.ledger.layout.iterate_stripes().count();
        self.records.len() == self.ledger.archive_keys.len()
            && self.ledger.stripe_hashes.values().all(|hashes| hashes.len() == stripe_count)
    }
}

impl BackupFile {
    fn read_file_range(&self, file_range: FileRange) -> Result<Bytes> {
        let file_bytes = self.file.get_length().map_err(ClientError::wrap_io(&self.path))?;
        let expected_bytes = file_range.offset.saturating_add(file_range.length as u64);
        if file_bytes < expected_bytes {
            let path = self.path.display();
            return Err(ClientError::InvalidInput(format!(
                "{path} is truncated: it has {file_bytes} bytes, expected at least {expected_bytes}"
            )));
        }
        let mut data = vec![0; file_range.length];
        self.file.read_exact_at(&mut data, file_range.offset).map_err(ClientError::wrap_io(&self.path))?;
        if Hash::compute(&data) != file_range.hash {
            let (path, FileRange { offset, length, .. }) = (self.path.display(), file_range);
            return Err(ClientError::InvalidInput(format!(
                "{path} is damaged within {length} bytes from offset {offset}"
            )));
        }
        Ok(data.into())
    }

    async fn load_file_range(&self, file_range: FileRange) -> Result<Bytes> {
        let file = self.clone();
        run_blocking(move || file.read_file_range(file_range)).await
    }

    async fn access_file<T: Send + 'static>(
        &self,
        access: impl FnOnce(&dyn File) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let file = self.file.clone();
        run_blocking(move || access(&*file)).await.map_err(ClientError::wrap_io(&self.path))
    }
}

impl BackupDirectory {
    pub async fn open(path: &Path, file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let path = path.to_owned();
        run_blocking(move || {
            let create_error = |cause: &dyn std::fmt::Display| {
                ClientError::InvalidInput(format!("{} is not a complete backup: index: {cause}", path.display()))
            };
            let read_index = |name| -> Result<BackupIndex> {
                let encoded = file_system.read_file(&path.join(name)).map_err(|error| create_error(&error))?;
                decode_record(BACKUP_FORMAT, &encoded).map_err(|error| create_error(&error))
            };
            let mut index =
                read_index(INDEX_FILES[0]).or_else(|error| read_index(INDEX_FILES[1]).map_err(|_| error))?;
            if !index.is_consistent() {
                return Err(create_error(&"it does not have one entry for each record and stripe"));
            }
            index.recover_first_version();
            Ok(Self { path, file_system, index, shares_files: false })
        })
        .await
    }

    /// Opens the backup of one of the `named_studies` in this backup of the cluster.
    pub async fn open_study(&self, name: &str) -> Result<Self> {
        let backup = Self::open(&self.get_study_path(name)?, self.file_system.clone()).await?;
        Ok(Self { shares_files: self.shares_files, ..backup })
    }

    fn get_study_path(&self, name: &str) -> Result<PathBuf> {
        validate_name("study", name)?;
        Ok(self.path.join(STUDIES_DIRECTORY).join(name))
    }

    /// Lets the next backup share files with this one. That saves space, but damage to a file then affects both.
    pub fn with_shared_files(self) -> Self {
        Self { shares_files: true, ..self }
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

    /// Returns the keys of the records that the cluster had lost when the backup was taken.
    pub fn list_lost_records(&self) -> Vec<&str> {
        self.index.iterate_records().filter(|(_, file_range)| file_range.is_lost_record()).map(|(key, _)| key).collect()
    }

    /// Returns the old versions that the backup lacks because the cluster had lost them.
    pub fn get_lost_versions(&self) -> &BTreeSet<Version> {
        &self.index.lost_versions
    }

    /// Returns the intact records whose keys satisfy `is_selected`.
    async fn read_intact_records(&self, is_selected: impl Fn(&str) -> bool) -> Vec<(&str, Bytes)> {
        let mut records = Vec::new();
        let Ok(archive) = self.open_file(ARCHIVE_FILE, OpenMode::ReadOnly).await else { return records };
        for (key, file_range) in Vec::from_iter(self.index.iterate_records()) {
            if is_selected(key) && !file_range.is_lost_record() {
                records.extend(archive.load_file_range(file_range).await.map(|value| (key, value)));
            }
        }
        records
    }

    /// Returns the hashes of the records with `keys`, and the known original hashes of those that the cluster had lost.
    pub(super) fn collect_record_hashes(&self, keys: &BTreeSet<String>) -> BTreeMap<String, Hash> {
        let records =
            self.index.iterate_records().filter(|(key, range)| keys.contains(*key) && !range.is_lost_record());
        let hashes = records.map(|(key, file_range)| (key.into(), file_range.hash));
        hashes.chain(self.index.lost_record_hashes.clone()).collect()
    }

    /// Returns the operators' actions whose records are intact, oldest first.
    pub async fn read_actions(&self) -> Result<Vec<ActionRecord>> {
        let decode_action = |(key, value): (&str, Bytes)| {
            decode_record(BACKUP_FORMAT, &value)
                .map_err(|error| ClientError::InvalidInput(format!("record {key}: {error}")))
        };
        self.read_intact_records(|key| key.starts_with(ACTION_KEY_PREFIX))
            .await
            .into_iter()
            .map(decode_action)
            .collect()
    }

    /// Returns the highest version that an intact record shows as published before `time_ms`.
    pub(super) async fn find_latest_version_before(&self, time_ms: u64) -> Option<Version> {
        let values = self.read_intact_records(|key| key.starts_with(ROUND_KEY_PREFIX)).await;
        (values.into_iter().filter_map(|(_, value)| decode_record::<RoundRecord>(PACKED_ROUND_FORMAT, &value).ok()))
            .filter(|record| record.published_at_ms.is_some_and(|published_at_ms| published_at_ms < time_ms))
            .map(|record| record.round)
            .max()
    }

    async fn open_weights(&self, version: Version, hashes: &[Hash]) -> Result<Arc<dyn StripeSource>> {
        let file = self.open_file(&format_weights_name(version), OpenMode::ReadOnly).await?;
        let file_ranges = list_stripe_file_ranges(&self.index.ledger.layout, hashes);
        Ok(Arc::new(move |stripe: StripeIndex, output: &mut [f32]| {
            let data = file.read_file_range(file_ranges[stripe.to_usize()]).map_err(|error| error.to_string())?;
            bytemuck::cast_slice_mut(output).copy_from_slice(&data);
            Ok(())
        }))
    }
}

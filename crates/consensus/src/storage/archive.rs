//! The local copies of archive records, addressed by the hash of their value.
//!
//! The replicated state maps keys to hashes, so a lost or corrupt file is noticed and never reads as an absent key.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use moefed_platform::process;
use moefed_record::RecordError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::archive_files::{RecordHash, is_archive_file, list_file_records, read_stored_value};
use super::archive_inventory::{ArchiveInventory, Damage};
use super::disk::Directory;
use crate::ConsensusError;

const MAX_REPORTED_KEY_COUNT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub record_count: u64,
    /// The records that this process has yet to verify on its disk.
    pub unchecked_count: u64,
    /// The records that this node has yet to fetch.
    pub missing_count: u64,
    /// The records that no reachable node has. They are not part of `missing_count`.
    pub lost_count: u64,
    /// The keys of the first lost records.
    pub lost_keys: Vec<Arc<str>>,
    /// The records that have failed their checksum in this process. Only the node's own metrics use it.
    #[serde(skip)]
    pub corrupt_count: u64,
}

impl ArchiveStatus {
    /// Returns whether the node has verified, or fetched, every record that can be had.
    pub fn is_complete(&self) -> bool {
        self.unchecked_count == 0 && self.missing_count == 0
    }
}

#[derive(Clone)]
pub(crate) struct Archive {
    pub(super) directory: Directory,
    pub(super) inventory: Arc<Mutex<ArchiveInventory>>,
    pub(super) write_request: Arc<Notify>,
    pub(super) write_completion: watch::Sender<()>,
    pub(super) is_compaction_enabled: Arc<AtomicBool>,
}

impl Archive {
    pub(super) fn load(directory: Directory) -> Result<Self, ConsensusError> {
        let archive = Self {
            directory: directory.clone(),
            inventory: Arc::default(),
            write_request: Arc::default(),
            write_completion: watch::Sender::new(()),
            is_compaction_enabled: Arc::default(),
        };
        for name in directory.list_names()? {
            if name.strip_suffix(".tmp").is_some_and(is_archive_file) {
                directory.remove_file(&name).map_err(|error| directory.describe_io_error(&name, error))?;
                continue;
            }
            let name: Arc<str> = name.into();
            archive.inventory.lock().known_files.insert(name.clone());
            match archive.index_file(&name, true) {
                Err(error @ ConsensusError::Io { .. }) => {
                    tracing::warn!(%error, "keeping an unreadable archive file, to read it while records are missing");
                    archive.inventory.lock().unindexed_files.insert(name);
                }
                result => result?,
            }
        }
        Ok(archive)
    }

    /// Adds the records of the file `name` to the inventory, and blocks. After an error it may have added only some.
    /// With `precedes_scrub`, it leaves the verification of a record's first copy to the first scrub.
    pub(super) fn index_file(&self, name: &Arc<str>, precedes_scrub: bool) -> Result<(), ConsensusError> {
        let records = match list_file_records(&self.directory, name) {
            Err(error @ ConsensusError::Format { source: RecordError::Corrupt, .. }) => {
                tracing::warn!(%error, "ignoring a damaged pack; it can be deleted once this node is ready");
                return Ok(());
            }
            result => result?,
        };
        let mut result = Ok(());
        for (hash, location) in records {
            let is_unchecked = precedes_scrub && self.inventory.lock().get_location(hash).is_none();
            let is_usable = match is_unchecked {
                true => Ok(true),
                false => read_stored_value(&self.directory, hash, &location).map(|value| value.is_some()),
            };
            let mut inventory = self.inventory.lock();
            inventory.unchecked_count += u64::from(is_unchecked);
            match is_usable {
                Ok(true) => inventory.set_location(hash, location),
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    result = Err(self.directory.describe_io_error(name, error))
                }
                _ => drop(inventory.files_with_garbage.insert(location.file_name)),
            }
        }
        result
    }

    /// Counts one more key for each of `records`, which are readable at once and durable soon.
    pub(super) fn insert_values(&self, records: Vec<(RecordHash, Bytes)>) {
        let mut inventory = self.inventory.lock();
        for (hash, value) in records {
            inventory.add_reference(hash);
            inventory.supply_value(hash, value);
        }
        self.write_request.notify_one();
    }

    /// Counts one more key for each of `added`, and one fewer for each of `removed`.
    pub(super) fn update_references(
        &self,
        added: impl IntoIterator<Item = RecordHash>,
        removed: impl IntoIterator<Item = RecordHash>,
    ) {
        let mut inventory = self.inventory.lock();
        added.into_iter().for_each(|hash| inventory.add_reference(hash));
        removed.into_iter().for_each(|hash| inventory.remove_reference(hash));
        self.write_completion.send_replace(());
        self.write_request.notify_one();
    }

    /// Permits the deletion of records that no key refers to. The state must have caught up: an older one lacks keys.
    pub fn enable_compaction(&self) {
        self.is_compaction_enabled.store(true, Ordering::Relaxed);
        self.write_request.notify_one();
    }

    /// Takes the missing ones of `records`, which are verified. They are readable at once and durable soon.
    pub fn supply_values(&self, records: Vec<(RecordHash, Bytes)>) {
        let mut inventory = self.inventory.lock();
        records.into_iter().for_each(|(hash, value)| inventory.supply_value(hash, value));
        self.write_request.notify_one();
    }

    /// Returns once every value inserted earlier is durable or no longer required.
    pub async fn flush_values(&self) {
        let mut completion = self.write_completion.subscribe();
        let hashes: Vec<_> = self.inventory.lock().pending.keys().copied().collect();
        for hash in hashes {
            while self.inventory.lock().pending.contains_key(&hash) {
                completion.changed().await.expect("the archive owns the sender");
            }
        }
    }

    /// Returns the verified value, and blocks. An unreadable record becomes missing.
    pub(super) fn load_value(&self, hash: RecordHash) -> Option<Bytes> {
        loop {
            let location = {
                let inventory = self.inventory.lock();
                if let Some(value) = inventory.pending.get(&hash) {
                    return Some(value.clone());
                }
                inventory.get_location(hash)?.clone()
            };
            let (value, damage) = match read_stored_value(&self.directory, hash, &location) {
                Ok(None) => (None, Some(Damage::Corrupt)),
                Ok(value) => (value, None),
                Err(error) if error.kind() == ErrorKind::NotFound => (None, Some(Damage::NotFound(Instant::now()))),
                Err(_) => (None, Some(Damage::Unreadable)),
            };
            if self.inventory.lock().record_read(hash, &location, damage) {
                return value;
            }
        }
    }

    /// Returns the values of the shortest nonempty prefix of `hashes` that has `min_bytes`, or else of all.
    pub async fn read_values(&self, hashes: Vec<RecordHash>, min_bytes: usize) -> Vec<Option<Bytes>> {
        let archive = self.clone();
        process::run_blocking(move || {
            let (mut values, mut total_bytes) = (Vec::new(), 0);
            for value in hashes.into_iter().map(|hash| archive.load_value(hash)) {
                total_bytes += value.as_ref().map_or(0, Bytes::len);
                values.push(value);
                if total_bytes >= min_bytes {
                    break;
                }
            }
            values
        })
        .await
    }

    /// Returns the records in the order of their locations, so that reading them is sequential.
    pub async fn list_stored(&self) -> Vec<RecordHash> {
        let inventory = self.inventory.clone();
        process::run_blocking(move || {
            let mut records = inventory.lock().list_stored();
            records.sort_unstable();
            records.into_iter().map(|(_, hash)| hash).collect()
        })
        .await
    }

    /// Returns the records whose files the directory lacks, if a read has newly failed with `NotFound` since the last call.
    pub async fn find_records_without_files(&self) -> Vec<RecordHash> {
        if !std::mem::take(&mut self.inventory.lock().needs_listing) {
            return Vec::new();
        }
        let archive = self.clone();
        process::run_blocking(move || {
            let mut records = archive.inventory.lock().list_stored();
            let names = BTreeSet::from_iter(archive.directory.list_names().unwrap_or_default());
            records.retain(|(location, _)| !names.contains(&*location.file_name));
            records.into_iter().map(|(_, hash)| hash).collect()
        })
        .await
    }

    /// Takes the missing records from files that have appeared since the start. Such a file may be an unfinished copy,
    /// so it is not indexed, which could delete it.
    pub async fn read_returned_files(&self) {
        let directory = self.directory.clone();
        let mut names = process::run_blocking(move || directory.list_names().unwrap_or_default()).await;
        names.retain(|name| is_archive_file(name) && !self.inventory.lock().known_files.contains(&**name));
        for name in names {
            let archive = self.clone();
            let read_records = move || {
                let mut records = list_file_records(&archive.directory, &name.into()).unwrap_or_default();
                records.retain(|(hash, _)| archive.inventory.lock().missing.contains(hash));
                let read_record =
                    |(hash, location)| Some((hash, read_stored_value(&archive.directory, hash, &location).ok()??));
                records.into_iter().filter_map(read_record).collect()
            };
            self.supply_values(process::run_blocking(read_records).await);
            self.flush_values().await;
        }
    }

    pub fn list_missing(&self) -> Vec<RecordHash> {
        self.inventory.lock().missing.iter().copied().collect()
    }

    pub fn set_unchecked_count(&self, record_count: usize) {
        self.inventory.lock().unchecked_count = record_count as u64;
    }

    /// See [`ArchiveInventory::is_absent`].
    pub fn is_absent(&self, hash: RecordHash) -> bool {
        self.inventory.lock().is_absent(hash)
    }

    /// Returns whether the record is missing and not yet marked as lost.
    pub fn is_awaited(&self, hash: RecordHash) -> bool {
        let inventory = self.inventory.lock();
        inventory.missing.contains(&hash) && !inventory.lost.contains_key(&hash)
    }

    /// Does nothing unless the record is missing. The mark lasts until a copy is found.
    pub fn mark_lost(&self, hash: RecordHash, key: Arc<str>) {
        let mut inventory = self.inventory.lock();
        if inventory.missing.contains(&hash) {
            inventory.lost.insert(hash, key);
        }
    }

    /// Removes all marks if `found_hash` has one: the peer that holds this record may hold the other lost ones too.
    pub fn reconsider_losses(&self, found_hash: RecordHash) {
        let lost = &mut self.inventory.lock().lost;
        if lost.contains_key(&found_hash) {
            lost.clear();
        }
    }

    pub fn list_lost_keys(&self) -> Vec<Arc<str>> {
        self.inventory.lock().lost.values().cloned().collect()
    }

    pub fn get_status(&self) -> ArchiveStatus {
        let inventory = self.inventory.lock();
        ArchiveStatus {
            record_count: inventory.required_count,
            unchecked_count: inventory.unchecked_count,
            missing_count: (inventory.missing.len() - inventory.lost.len()) as u64,
            corrupt_count: inventory.corrupt_count,
            lost_count: inventory.lost.len() as u64,
            lost_keys: inventory.lost.values().take(MAX_REPORTED_KEY_COUNT).cloned().collect(),
        }
    }
}

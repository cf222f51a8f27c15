//! The only task that creates and deletes archive files.
//!
//! A file is deleted only when each required record in it is durable in another file.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use moefed_platform::process;
use tokio::time::{Instant, timeout_at};

use super::archive::Archive;
use super::archive_files::{
    FileRecords, RecordHash, RecordLocation, encode_file, is_loose_file, list_file_records, locate_encoded,
};

/// Fewer pending records are written as loose files, so that the packs do not become as numerous as the rounds.
const MIN_PACK_RECORD_COUNT: usize = 16;
/// A pack ends with the record that reaches this size.
const PACK_BYTES: usize = 16 << 20;
/// Three weeks of 15-minute rounds. This many loose files are combined into packs.
const MAX_LOOSE_FILE_COUNT: usize = 4096;
const INDEX_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The files that one step of a compaction replaces, and the live records that it has read from them.
#[derive(Default)]
struct Compaction {
    files: Vec<(Arc<str>, FileRecords)>,
    records: Vec<(RecordHash, Bytes)>,
}

impl Archive {
    pub(super) async fn run_writer(self) {
        let (mut is_packing, mut retry_at) = (false, Instant::now());
        loop {
            if Instant::now() >= retry_at {
                self.retry_unindexed_files().await;
                retry_at = Instant::now() + INDEX_RETRY_INTERVAL;
            }
            let records = self.list_pending_batch();
            let file_record_count = if records.len() < MIN_PACK_RECORD_COUNT { 1 } else { records.len() };
            join_all(records.chunks(file_record_count).map(|records| self.write_records(records))).await;
            let has_garbage = {
                let inventory = self.inventory.lock();
                let file_count = inventory.loose_files.len();
                is_packing = file_count >= if is_packing { MIN_PACK_RECORD_COUNT } else { MAX_LOOSE_FILE_COUNT };
                !inventory.files_with_garbage.is_empty()
            };
            if (has_garbage || is_packing) && self.is_compaction_enabled.load(Ordering::Relaxed) {
                self.compact_files(is_packing).await;
            } else if records.is_empty() && self.inventory.lock().unindexed_files.is_empty() {
                self.write_request.notified().await;
            } else if records.is_empty() {
                let _ = timeout_at(retry_at, self.write_request.notified()).await;
            }
        }
    }

    /// Reads nothing unless a record is missing, because a read of a bad sector can stall the disk.
    async fn retry_unindexed_files(&self) {
        let names = self.inventory.lock().unindexed_files.clone();
        for name in names {
            let archive = self.clone();
            process::run_blocking(move || {
                let has_missing_records = !archive.inventory.lock().missing.is_empty();
                if has_missing_records && archive.index_file(&name, false).is_ok() {
                    let mut inventory = archive.inventory.lock();
                    inventory.unindexed_files.remove(&name);
                    inventory.files_with_garbage.insert(name);
                }
            })
            .await;
            // The file may hold a pending value.
            self.write_completion.send_replace(());
        }
    }

    fn list_pending_batch(&self) -> Vec<(RecordHash, Bytes)> {
        let (inventory, mut total_bytes) = (self.inventory.lock(), 0);
        let batch = inventory.pending.iter().take_while(|(_, value)| {
            total_bytes += value.len();
            total_bytes - value.len() < PACK_BYTES
        });
        batch.map(|(hash, value)| (*hash, value.clone())).collect()
    }

    async fn write_records(&self, records: &[(RecordHash, Bytes)]) {
        let (name, contents) = encode_file(records);
        let locations = locate_encoded(records, &name, contents.len());
        self.directory.write_file(&name, contents).await;
        let mut inventory = self.inventory.lock();
        inventory.unindexed_files.remove(&name);
        inventory.known_files.insert(name);
        locations.into_iter().for_each(|(hash, location)| inventory.set_location(hash, location));
        self.write_completion.send_replace(());
    }

    /// Writes at most one file, so that new records do not wait for a whole compaction.
    async fn compact_files(&self, includes_loose_files: bool) {
        let archive = self.clone();
        let compaction = process::run_blocking(move || archive.prepare_compaction(includes_loose_files)).await;
        if !compaction.records.is_empty() {
            self.write_records(&compaction.records).await;
            let archive = self.clone();
            let remove_files = move || {
                for (name, records) in &compaction.files {
                    archive.try_remove_file(name, records);
                }
            };
            process::run_blocking(remove_files).await;
        }
    }

    /// Deletes the files without a live record, and reads those that are at least half garbage. It blocks.
    fn prepare_compaction(&self, includes_loose_files: bool) -> Compaction {
        let (mut compaction, mut total_bytes) = (Compaction::default(), 0);
        let take_candidate = || {
            let inventory = &mut *self.inventory.lock();
            let loose_file = includes_loose_files.then(|| inventory.loose_files.pop_first()).flatten();
            loose_file.map(|name| (name, true)).or_else(|| Some((inventory.files_with_garbage.pop_first()?, false)))
        };
        while total_bytes < PACK_BYTES
            && let Some((name, must_pack)) = take_candidate()
        {
            if self.inventory.lock().unindexed_files.contains(&name) {
                continue;
            }
            let Ok(records) = list_file_records(&self.directory, &name) else { continue };
            let is_live = |(hash, location): &&(_, _)| self.inventory.lock().is_live(*hash, location);
            let live_hashes: Vec<_> = records.iter().filter(is_live).map(|(hash, _)| *hash).collect();
            let is_sparse = !is_loose_file(&name) && 2 * live_hashes.len() <= records.len();
            if !self.try_remove_file(&name, &records) && (must_pack || is_sparse) {
                let values = live_hashes.into_iter().filter_map(|hash| Some((hash, self.load_value(hash)?)));
                compaction.records.extend(values.inspect(|(_, value)| total_bytes += value.len()));
                compaction.files.push((name, records));
            }
        }
        compaction
    }

    /// Returns false if the file has a live record. It blocks.
    fn try_remove_file(&self, name: &str, records: &[(RecordHash, RecordLocation)]) -> bool {
        let is_removable = self.inventory.lock().try_remove_file(name, records);
        if is_removable && let Err(error) = self.directory.remove_file(name) {
            tracing::warn!(%error, file = name, "cannot delete an archive file before the next restart");
        }
        is_removable
    }
}

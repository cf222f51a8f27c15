//! The local copies of archive records: one immutable file per record, named by the hash of its value.
//!
//! The replicated state maps keys to hashes, so a lost or corrupt file is noticed and never reads as an absent key.
//! A hash is in at most one of three sets: pending (in memory, not yet durable), stored, or missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process;
use moefed_record::{decode_record, encode_record};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::FORMAT_VERSION;
use super::disk::Directory;
use crate::ConsensusError;

const CONCURRENT_WRITE_COUNT: usize = 16;

/// The BLAKE3 hash of a value, in hexadecimal.
pub(crate) type RecordHash = String;

#[derive(Clone)]
pub(crate) struct Archive {
    directory: Directory,
    inventory: Arc<Mutex<Inventory>>,
    write_request: Arc<Notify>,
    write_completion: watch::Sender<()>,
}

#[derive(Default)]
struct Inventory {
    pending: BTreeMap<RecordHash, Bytes>,
    stored: BTreeSet<RecordHash>,
    missing: BTreeSet<RecordHash>,
}

impl Inventory {
    fn contains(&self, hash: &RecordHash) -> bool {
        self.stored.contains(hash) || self.pending.contains_key(hash)
    }
}

impl Archive {
    pub(super) fn load(directory: Directory) -> Result<Self, ConsensusError> {
        let stored = directory.list_names()?.into_iter().filter(|name| blake3::Hash::from_hex(name).is_ok()).collect();
        let inventory = Arc::new(Mutex::new(Inventory { stored, ..Inventory::default() }));
        Ok(Self { directory, inventory, write_request: Arc::default(), write_completion: watch::Sender::new(()) })
    }

    pub fn compute_hash(value: &[u8]) -> RecordHash {
        blake3::hash(value).to_string()
    }

    /// Makes `value` readable at once and durable soon.
    pub fn insert_value(&self, value: Bytes) -> RecordHash {
        let hash = Self::compute_hash(&value);
        let mut inventory = self.inventory.lock();
        if !inventory.contains(&hash) {
            inventory.missing.remove(&hash);
            inventory.pending.insert(hash.clone(), value);
            self.write_request.notify_one();
        }
        hash
    }

    pub(super) async fn run_writer(self) {
        loop {
            let batch: Vec<_> = {
                let pending = &self.inventory.lock().pending;
                pending.iter().take(CONCURRENT_WRITE_COUNT).map(|(hash, value)| (hash.clone(), value.clone())).collect()
            };
            if batch.is_empty() {
                self.write_request.notified().await;
            }
            futures::future::join_all(batch.into_iter().map(|(hash, value)| self.write_value(hash, value))).await;
        }
    }

    async fn write_value(&self, hash: RecordHash, value: Bytes) {
        self.directory.write_file(&hash, encode_record(FORMAT_VERSION, &value).into()).await;
        let mut inventory = self.inventory.lock();
        inventory.pending.remove(&hash);
        inventory.stored.insert(hash);
        self.write_completion.send_replace(());
    }

    /// Returns once every value inserted earlier is durable.
    pub async fn flush_values(&self) {
        let mut completion = self.write_completion.subscribe();
        let hashes: Vec<_> = self.inventory.lock().pending.keys().cloned().collect();
        for hash in hashes {
            while self.inventory.lock().pending.contains_key(&hash) {
                completion.changed().await.expect("the archive owns the sender");
            }
        }
    }

    /// Returns the verified value. An unreadable file becomes missing.
    pub async fn read_value(&self, hash: &RecordHash) -> Option<Bytes> {
        {
            let inventory = self.inventory.lock();
            if !inventory.stored.contains(hash) {
                return inventory.pending.get(hash).cloned();
            }
        }
        let (directory, name) = (self.directory.clone(), hash.clone());
        let value = process::run_blocking(move || {
            let value: Bytes = decode_record(FORMAT_VERSION, &directory.read_file(&name).ok()?).ok()?;
            (Self::compute_hash(&value) == name).then_some(value)
        })
        .await;
        let mut inventory = self.inventory.lock();
        if value.is_none() && inventory.stored.remove(hash) {
            tracing::warn!(hash, "an archive record is unreadable; fetching it again from the peers");
            inventory.missing.insert(hash.clone());
        }
        value
    }

    /// Returns those of `hashes` that have no local copy.
    pub fn find_absent<'a>(&self, hashes: impl Iterator<Item = &'a RecordHash>) -> BTreeSet<RecordHash> {
        let inventory = self.inventory.lock();
        hashes.filter(|hash| !inventory.contains(hash)).cloned().collect()
    }

    /// Declares `hashes` to be all the records that this node must hold.
    pub(super) fn set_required<'a>(&self, hashes: impl Iterator<Item = &'a RecordHash>) {
        let mut inventory = self.inventory.lock();
        inventory.missing = hashes.filter(|hash| !inventory.contains(hash)).cloned().collect();
    }

    pub fn list_missing(&self) -> BTreeSet<RecordHash> {
        self.inventory.lock().missing.clone()
    }

    pub fn get_missing_count(&self) -> usize {
        self.inventory.lock().missing.len()
    }
}

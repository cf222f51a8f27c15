//! Which archive records the applied state requires, and where this node has them. It performs no I/O.
//!
//! A required record is missing unless it is pending or has an undamaged location. A damaged location is kept until
//! another copy is durable, because the read error may be transient.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::archive_files::{RecordHash, RecordLocation, is_loose_file};

/// A file that has been absent this long counts as deleted. A remount should end sooner.
const DELETION_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub(super) enum Damage {
    /// The file is truncated, or the value has another hash.
    Corrupt,
    /// No read has found the file since this time.
    NotFound(Instant),
    /// The read failed with an I/O error, so the value may be intact.
    Unreadable,
}

#[derive(Default)]
struct Entry {
    /// The number of keys that have this value.
    key_count: u32,
    location: Option<RecordLocation>,
    /// Why the latest read of `location` failed.
    damage: Option<Damage>,
}

#[derive(Default)]
pub(super) struct ArchiveInventory {
    entries: BTreeMap<RecordHash, Entry>,
    /// Values that are not durable yet.
    pub pending: BTreeMap<RecordHash, Bytes>,
    pub missing: BTreeSet<RecordHash>,
    /// The missing records that the peers lack too, with their keys.
    pub lost: BTreeMap<RecordHash, Arc<str>>,
    /// The files that existed at the start of this process, and those that it has written.
    pub known_files: BTreeSet<Arc<str>>,
    pub loose_files: BTreeSet<Arc<str>>,
    /// Files with a record that is not required, or that has a newer location.
    pub files_with_garbage: BTreeSet<Arc<str>>,
    /// Files that may hold any record, because an I/O error interrupted their indexing. They are never compacted.
    pub unindexed_files: BTreeSet<Arc<str>>,
    pub required_count: u64,
    pub corrupt_count: u64,
    /// The stored records that the first scrub of this process has yet to read.
    pub unchecked_count: u64,
    /// Set when a record becomes [`Damage::NotFound`], until the directory is listed.
    pub needs_listing: bool,
}

impl ArchiveInventory {
    /// Applies `change` to the entry of `hash`, and updates everything that is derived from it.
    fn update_entry(&mut self, hash: RecordHash, change: impl FnOnce(&mut Entry)) {
        let entry = self.entries.entry(hash).or_default();
        self.required_count -= u64::from(entry.key_count > 0);
        change(entry);
        self.required_count += u64::from(entry.key_count > 0);
        if entry.key_count > 0
            && (entry.location.is_none() || entry.damage.is_some())
            && !self.pending.contains_key(&hash)
        {
            self.missing.insert(hash);
            return;
        }
        self.missing.remove(&hash);
        self.lost.remove(&hash);
        if entry.key_count == 0 {
            self.pending.remove(&hash);
            match &entry.location {
                Some(location) => drop(self.files_with_garbage.insert(location.file_name.clone())),
                None => drop(self.entries.remove(&hash)),
            }
        }
    }

    pub fn add_reference(&mut self, hash: RecordHash) {
        self.update_entry(hash, |entry| entry.key_count += 1);
    }

    pub fn remove_reference(&mut self, hash: RecordHash) {
        self.update_entry(hash, |entry| entry.key_count -= 1);
    }

    /// Does nothing unless the record is missing.
    pub fn supply_value(&mut self, hash: RecordHash, value: Bytes) {
        if self.missing.contains(&hash) {
            self.pending.insert(hash, value);
            self.update_entry(hash, |_| {});
        }
    }

    pub fn get_location(&self, hash: RecordHash) -> Option<&RecordLocation> {
        self.entries.get(&hash)?.location.as_ref()
    }

    pub fn set_location(&mut self, hash: RecordHash, location: RecordLocation) {
        self.files_with_garbage.extend(self.get_location(hash).map(|previous| previous.file_name.clone()));
        self.loose_files.extend(is_loose_file(&location.file_name).then(|| location.file_name.clone()));
        self.pending.remove(&hash);
        self.update_entry(hash, |entry| (entry.location, entry.damage) = (Some(location), None));
    }

    /// Returns false, and records nothing, if the record has left `location` during the read.
    pub fn record_read(&mut self, hash: RecordHash, location: &RecordLocation, damage: Option<Damage>) -> bool {
        let is_current = self.get_location(hash) == Some(location);
        if is_current && self.entries[&hash].damage.as_ref().map(discriminant) != damage.as_ref().map(discriminant) {
            if let Some(damage) = damage {
                let file = &*location.file_name;
                tracing::warn!(file, ?damage, "an archive record is unreadable; asking the peers for it");
            }
            self.corrupt_count += u64::from(matches!(damage, Some(Damage::Corrupt)));
            self.needs_listing |= matches!(damage, Some(Damage::NotFound(_)));
            self.update_entry(hash, |entry| entry.damage = damage);
        }
        is_current
    }

    /// Returns whether this node has no intact copy of the record, not even one that an I/O error hides.
    pub fn is_absent(&self, hash: RecordHash) -> bool {
        let is_permanent = |damage| match damage {
            Damage::Corrupt => true,
            Damage::NotFound(time) => time.elapsed() >= DELETION_DELAY,
            Damage::Unreadable => false,
        };
        self.unindexed_files.is_empty()
            && !self.pending.contains_key(&hash)
            && (self.get_location(hash).is_none() || self.entries[&hash].damage.is_some_and(is_permanent))
    }

    /// Returns whether `location` is where this node keeps a required record.
    pub fn is_live(&self, hash: RecordHash, location: &RecordLocation) -> bool {
        self.get_location(hash) == Some(location) && self.entries[&hash].key_count > 0
    }

    /// Forgets the file `name`, which holds `records`, and returns true, unless one of them is live.
    pub fn try_remove_file(&mut self, name: &str, records: &[(RecordHash, RecordLocation)]) -> bool {
        if records.iter().any(|(hash, location)| self.is_live(*hash, location)) {
            return false;
        }
        for (hash, location) in records {
            if self.get_location(*hash) == Some(location) {
                self.entries.remove(hash);
            }
        }
        self.known_files.remove(name);
        self.loose_files.remove(name);
        self.files_with_garbage.remove(name);
        true
    }

    pub fn list_stored(&self) -> Vec<(RecordLocation, RecordHash)> {
        self.entries.iter().filter_map(|(hash, entry)| Some((entry.location.clone()?, *hash))).collect()
    }
}

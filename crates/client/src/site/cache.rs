//! The stripes that a site holds, and the one version that it has synced. [`super::cache_files`] stores the stripes.
//!
//! The synced version is a list of hashes from a single manifest: replacing the list switches versions atomically.
//! It also names the copy of each stripe, so a damaged file is replaced by the same values that the site has trained from.
//! Each stripe keeps these copies, and on a full disk only one:
//! - that of the synced version, and its latest download, which later ones are diffed against;
//! - that of a pinned base, against which an unfinished spool can be encoded again;
//! - that of the last whole version, for an evaluation;
//! - during a background download, the one that the site's model was loaded with.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use moefed_platform::process::run_blocking;
use moefed_protocol::api::{Roundings, WeightsFormat};
use moefed_protocol::{Hash, ModelLayout, StripeIndex, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::cache_files::{CACHE_DIRECTORY, CacheFile, Storage, read_chain};
use super::state_directory::{Durability, StateDirectory};
use crate::weights::{StripeHashes, StripeKey};
use crate::{ClientError, Result};

const SYNCED_VERSION_FILE: &str = "synced-version";
const PINNED_BASE_FILE: &str = "pinned-base";
const WHOLE_VERSION_FILE: &str = "whole-version";
/// The cluster refuses the metrics of a version once four later ones are published, and a report may be a round late.
const MAX_WHOLE_VERSION_AGE: u64 = 2;

#[derive(Clone, Serialize, Deserialize)]
struct SyncedVersion {
    version: Version,
    hashes: StripeHashes,
    /// The format that the sync requested.
    #[serde(default)]
    format: WeightsFormat,
    #[serde(default)]
    roundings: Roundings,
    /// The hash of each stripe in the latest version of which its whole group was downloaded.
    #[serde(default)]
    complete_hashes: StripeHashes,
}

impl SyncedVersion {
    fn get_key(&self, stripe: StripeIndex) -> Option<StripeKey> {
        let (format, precision) = self.roundings.get(&stripe).copied().unwrap_or_default();
        Some(StripeKey { stripe, hash: *self.hashes.get(&stripe)?, format, precision })
    }

    fn insert_key(&mut self, key: StripeKey) {
        self.hashes.insert(key.stripe, key.hash);
        if key.format != WeightsFormat::F32 {
            self.roundings.insert(key.stripe, (key.format, key.precision));
        }
    }

    fn is_whole(&self, layout: &ModelLayout) -> bool {
        self.hashes.len() == layout.get_stripe_count()
    }
}

#[derive(Clone, Copy)]
struct Entry {
    file: CacheFile,
    /// This process has written or read the file.
    is_verified: bool,
}

#[derive(Default)]
struct Index {
    /// The most recent entry of a stripe is its last.
    entries: BTreeMap<StripeIndex, Vec<Entry>>,
    synced: Option<SyncedVersion>,
    pinned_base: Option<SyncedVersion>,
    /// It precedes the synced version.
    whole: Option<SyncedVersion>,
    keeps_whole_version: bool,
    /// The results of [`Self::find_complete`] when the background download began.
    pinned_copies: BTreeMap<StripeIndex, StripeKey>,
}

impl Index {
    fn iterate_files(&self, stripe: StripeIndex) -> impl DoubleEndedIterator<Item = CacheFile> + Clone {
        self.entries.get(&stripe).into_iter().flatten().map(|entry| entry.file)
    }

    fn find_entry(&mut self, key: StripeKey) -> Option<&mut Entry> {
        self.entries.get_mut(&key.stripe)?.iter_mut().find(|entry| entry.file.key == key)
    }

    fn get_synced_key(&self, stripe: StripeIndex) -> Option<StripeKey> {
        self.synced.as_ref()?.get_key(stripe)
    }

    fn resolve_key(&self, key: StripeKey) -> StripeKey {
        if key.format != WeightsFormat::Quantized || key.precision.is_some() {
            return key;
        }
        let cached_keys = self.iterate_files(key.stripe).rev().map(|file| file.key);
        let mut candidates = self.get_synced_key(key.stripe).into_iter().chain(cached_keys);
        let is_usable = |other: &StripeKey| other.format == WeightsFormat::F32 || other.precision.is_some();
        candidates.find(|other| other.hash == key.hash && is_usable(other)).unwrap_or(key)
    }

    fn find_complete(&self, stripe: StripeIndex) -> Option<StripeKey> {
        let (hash, pinned_key) = (self.synced.as_ref()?.complete_hashes.get(&stripe)?, self.pinned_copies.get(&stripe));
        let mut keys = self.iterate_files(stripe).map(|file| file.key);
        keys.rfind(|key| key.hash == *hash && pinned_key.is_none_or(|pinned_key| pinned_key == key))
    }

    /// Keeps the selected files of `stripe` that have all their ancestors, and those. Returns the paths of the others.
    fn retain_chains(&mut self, stripe: StripeIndex, is_selected: impl Fn(&CacheFile) -> bool) -> Vec<String> {
        let files = self.iterate_files(stripe);
        let chains = files.clone().filter(is_selected).filter_map(|file| file.list_chain(files.clone()));
        let kept_files = Vec::from_iter(chains.flatten());
        drop(files);
        let removed = self.entries.entry(stripe).or_default().extract_if(.., |entry| !kept_files.contains(&entry.file));
        removed.map(|entry| entry.file.get_path()).collect()
    }

    /// Returns the paths of the files of `stripe` that nothing needs, and forgets them.
    fn take_obsolete_files(&mut self, stripe: StripeIndex, keeps_latest: bool, keeps_complete: bool) -> Vec<String> {
        let kept_hashes =
            [&self.synced, &self.pinned_base, &self.whole].map(|it| it.as_ref()?.hashes.get(&stripe).copied());
        let pinned_key =
            if keeps_complete { self.find_complete(stripe) } else { self.pinned_copies.get(&stripe).copied() };
        let latest = self.iterate_files(stripe).next_back().filter(|_| keeps_latest);
        self.retain_chains(stripe, |file| {
            kept_hashes.contains(&Some(file.key.hash)) || pinned_key == Some(file.key) || latest == Some(*file)
        })
    }
}

/// Methods that read or write stripes, or change the synced version, block.
pub(super) struct WeightsCache {
    directory: StateDirectory,
    index: Mutex<Index>,
}

impl WeightsCache {
    pub fn open(directory: StateDirectory) -> Result<Self> {
        directory.create_directory(CACHE_DIRECTORY)?;
        let mut index = Index {
            synced: directory.read_record(SYNCED_VERSION_FILE)?,
            pinned_base: directory.read_record(PINNED_BASE_FILE)?,
            whole: directory.read_record(WHOLE_VERSION_FILE)?,
            ..Index::default()
        };
        let names = directory.list_directory(CACHE_DIRECTORY)?;
        let mut files: Vec<_> = names.iter().filter_map(|name| CacheFile::parse_name(name)).collect();
        files.sort_by_key(|file| {
            let (synced, stripe) = (index.synced.as_ref(), file.key.stripe);
            let is_complete = synced.is_some_and(|synced| synced.complete_hashes.get(&stripe) == Some(&file.key.hash));
            (index.get_synced_key(stripe) == Some(file.key), is_complete, file.get_depth())
        });
        for file in files {
            index.entries.entry(file.key.stripe).or_default().push(Entry { file, is_verified: false });
        }
        // Earlier releases do not record the complete groups.
        if let Some(synced) = index.synced.as_mut().filter(|synced| synced.complete_hashes.is_empty()) {
            let keys = index.entries.values().flatten().map(|entry| entry.file.key);
            synced.complete_hashes.extend(keys.map(|key| (key.stripe, key.hash)));
        }
        Ok(Self { directory, index: Mutex::new(index) })
    }

    pub fn remove_files(directory: &StateDirectory) -> Result<()> {
        [SYNCED_VERSION_FILE, PINNED_BASE_FILE, WHOLE_VERSION_FILE]
            .into_iter()
            .for_each(|it| directory.remove_file(it));
        directory.remove_files(CACHE_DIRECTORY, |name| CacheFile::parse_name(name).is_some())
    }

    pub fn keep_whole_version(&self) {
        self.index.lock().keeps_whole_version = true;
    }

    pub fn get_whole_version(&self, layout: &ModelLayout) -> Option<Version> {
        let index = self.index.lock();
        [&index.synced, &index.whole].into_iter().flatten().find(|it| it.is_whole(layout)).map(|it| it.version)
    }

    pub fn get_synced_version(&self) -> Option<Version> {
        self.index.lock().synced.as_ref().map(|synced| synced.version)
    }

    pub fn get_synced_format(&self) -> Option<WeightsFormat> {
        self.index.lock().synced.as_ref().map(|synced| synced.format)
    }

    pub fn list_synced_roundings(&self) -> Roundings {
        self.index.lock().synced.as_ref().map(|synced| synced.roundings.clone()).unwrap_or_default()
    }

    /// Returns the synced version or else the whole one, if it includes all `stripes`, with their hashes.
    pub fn find_version_hashes(&self, stripes: &[StripeIndex]) -> Option<(Version, Vec<Hash>)> {
        let index = self.index.lock();
        [&index.synced, &index.whole].into_iter().flatten().find_map(|it| {
            Some((it.version, stripes.iter().map(|stripe| it.hashes.get(stripe).copied()).collect::<Option<_>>()?))
        })
    }

    /// Returns the key of `stripe`, if `version` is the synced version and includes the stripe.
    pub fn get_synced_key(&self, version: Version, stripe: StripeIndex) -> Option<StripeKey> {
        let index = self.index.lock();
        Some(index.resolve_key(index.synced.as_ref().filter(|synced| synced.version == version)?.get_key(stripe)?))
    }

    /// Like [`Self::get_synced_key`], but `version` may also be the whole version.
    pub fn get_readable_key(&self, version: Version, stripe: StripeIndex) -> Option<StripeKey> {
        let find_whole_key =
            || self.index.lock().whole.as_ref().filter(|whole| whole.version == version)?.get_key(stripe);
        self.get_synced_key(version, stripe).or_else(find_whole_key)
    }

    /// Returns the key of `stripe`, if `version` is the synced version or the pinned base and includes the stripe.
    pub fn get_base_key(&self, version: Version, stripe: StripeIndex) -> Option<StripeKey> {
        let index = self.index.lock();
        [&index.synced, &index.pinned_base].into_iter().flatten().find(|base| base.version == version)?.get_key(stripe)
    }

    /// If `key` stands for any quantized copy, returns the synced or cached one. The exact weights serve as a copy too.
    pub fn resolve_key(&self, key: StripeKey) -> StripeKey {
        self.index.lock().resolve_key(key)
    }

    /// If `version` is the synced version, keeps its stripes through later syncs and a crash, until [`Self::unpin_base`].
    pub fn pin_base(&self, version: Version) -> Result<()> {
        let mut index = self.index.lock();
        if let Some(base) = index.synced.clone().filter(|synced| synced.version == version) {
            self.directory.write_record(PINNED_BASE_FILE, &base, Durability::Recomputable)?;
            index.pinned_base = Some(base);
        }
        Ok(())
    }

    /// The files that only the pinned base names are removed by the next download of their stripe.
    pub fn unpin_base(&self) {
        if self.index.lock().pinned_base.take().is_some() {
            self.directory.remove_file(PINNED_BASE_FILE);
        }
    }

    /// Returns `None` if the cache lacks `key`, and otherwise whether this process has verified its file.
    pub fn get_verification(&self, key: StripeKey) -> Option<bool> {
        self.index.lock().find_entry(key).map(|entry| entry.is_verified)
    }

    pub fn get_checksum(&self, key: StripeKey) -> Option<Hash> {
        self.index.lock().find_entry(key).map(|entry| entry.file.checksum)
    }

    /// Returns the copy of `stripe` in the latest complete version of its group, unless a later download has replaced it.
    pub fn find_complete(&self, stripe: StripeIndex) -> Option<StripeKey> {
        self.index.lock().find_complete(stripe)
    }

    /// Keeps the result of [`Self::find_complete`] for each stripe, until a switch includes it or changes the version.
    pub fn pin_complete_copies(&self) {
        let mut index = self.index.lock();
        index.pinned_copies = index.entries.keys().filter_map(|it| Some((*it, index.find_complete(*it)?))).collect();
    }

    /// Adds `keys`, which are whole groups, to the synced version. They become the complete copies at the next version.
    pub fn extend_synced_version(&self, keys: &[StripeKey]) {
        let mut index = self.index.lock();
        for key in keys {
            let key = index.resolve_key(*key);
            index.synced.iter_mut().for_each(|synced| synced.insert_key(key));
        }
    }

    pub fn persist_synced_version(&self) -> Result<()> {
        let index = self.index.lock();
        index
            .synced
            .iter()
            .try_for_each(|it| self.directory.write_record(SYNCED_VERSION_FILE, it, Durability::Recomputable))
    }

    /// If `error` is a full disk, reduces each stripe to one copy, preferably that in `preferred_keys` or else the synced
    /// one. Returns whether it removed any.
    pub async fn evict_if_disk_full(self: &Arc<Self>, error: &ClientError, preferred_keys: Vec<StripeKey>) -> bool {
        let ClientError::Storage { cause, .. } = error else { return false };
        let cache = self.clone();
        matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            && run_blocking(move || cache.evict_copies(preferred_keys)).await
    }

    fn evict_copies(&self, preferred_keys: Vec<StripeKey>) -> bool {
        let mut index = self.index.lock();
        let preferred_keys =
            BTreeMap::from_iter(preferred_keys.into_iter().map(|key| (key.stripe, index.resolve_key(key))));
        let mut paths = Vec::new();
        for stripe in Vec::from_iter(index.entries.keys().copied()) {
            let (preferred_key, synced_key) = (preferred_keys.get(&stripe).copied(), index.get_synced_key(stripe));
            let rank_file = |file: &CacheFile| (preferred_key == Some(file.key), synced_key == Some(file.key));
            let kept_file = index.iterate_files(stripe).max_by_key(rank_file);
            paths.extend(index.retain_chains(stripe, |file| kept_file == Some(*file)));
        }
        paths.extend(index.whole.take().map(|_| WHOLE_VERSION_FILE.into()));
        paths.iter().for_each(|path| self.directory.remove_file(path));
        !paths.is_empty()
    }

    /// Returns the most recent other copy of the stripe that a node can encode `key` against.
    pub fn find_held(&self, key: StripeKey) -> Option<StripeKey> {
        let index = self.index.lock();
        let mut keys = index.iterate_files(key.stripe).map(|file| file.key);
        keys.rfind(|held| (held.format == WeightsFormat::Bf16) == (key.format == WeightsFormat::Bf16) && *held != key)
    }

    /// Returns `None` if a file is missing or damaged, and then forgets its chain.
    pub fn read_stripe(&self, layout: &ModelLayout, key: StripeKey) -> Option<Vec<f32>> {
        let mut index = self.index.lock();
        let file = index.find_entry(key)?.file;
        let chain = file.list_chain(index.iterate_files(key.stripe));
        drop(index);
        let parameter_count = layout.get_stripe(key.stripe).parameter_count;
        if let Some(weights) = chain.as_ref().and_then(|chain| read_chain(&self.directory, chain, parameter_count)) {
            self.index.lock().find_entry(key).into_iter().for_each(|entry| entry.is_verified = true);
            return Some(weights);
        }
        tracing::info!(file = file.get_path(), "discarding a missing or damaged cached stripe");
        let (chain, mut index) = (chain.unwrap_or(vec![file]), self.index.lock());
        index.entries.entry(key.stripe).or_default().retain(|entry| !chain.contains(&entry.file));
        let orphans = index.retain_chains(key.stripe, |_| true);
        chain.iter().map(CacheFile::get_path).chain(orphans).for_each(|path| self.directory.remove_file(&path));
        None
    }

    pub fn write_stripe(&self, key: StripeKey, checksum: Hash, weights: &[f32]) -> Result<()> {
        if key.format == WeightsFormat::Quantized {
            let encoded = moefed_codec::encode_weights(weights, None);
            return self.write_file(CacheFile { key, checksum, storage: Storage::Whole }, &encoded);
        }
        self.write_file(CacheFile { key, checksum, storage: Storage::Raw }, bytemuck::cast_slice(weights))
    }

    /// Stores `encoded`, which is whole or a difference from `held`. Returns false if it must be decoded first.
    pub fn try_write_encoded(
        &self,
        key: StripeKey,
        checksum: Hash,
        encoded: &[u8],
        held: Option<StripeKey>,
    ) -> Result<bool> {
        let storage =
            held.map_or(Some(Storage::Whole), |it| self.index.lock().find_entry(it)?.file.get_child_storage());
        let Some(storage) = storage.filter(|_| key.format == WeightsFormat::Quantized) else { return Ok(false) };
        self.write_file(CacheFile { key, checksum, storage }, encoded).map(|()| true)
    }

    fn write_file(&self, file: CacheFile, contents: &[u8]) -> Result<()> {
        file.write_contents(&self.directory, contents)?;
        let mut index = self.index.lock();
        let entries = index.entries.entry(file.key.stripe).or_default();
        entries.retain(|entry| entry.file != file);
        entries.push(Entry { file, is_verified: true });
        let obsolete_paths = index.take_obsolete_files(file.key.stripe, true, false);
        drop(index);
        obsolete_paths.iter().for_each(|path| self.directory.remove_file(path));
        Ok(())
    }

    /// Makes `keys` the synced version, or adds them to it if it has `version` and `format` already. Returns the paths of
    /// the files that this makes obsolete, for the caller to remove off its critical path.
    pub fn switch_version(
        &self,
        layout: &ModelLayout,
        version: Version,
        format: WeightsFormat,
        keys: &[StripeKey],
    ) -> Result<Vec<String>> {
        let mut index = self.index.lock();
        let (previous, had_whole) = (index.synced.clone(), index.whole.is_some());
        let is_same_version = previous.as_ref().is_some_and(|previous| previous.version == version);
        let mut synced = match &previous {
            Some(previous) if previous.version > version => return Ok(Vec::new()),
            Some(previous) if is_same_version && previous.format == format => previous.clone(),
            previous => SyncedVersion {
                version,
                format,
                hashes: StripeHashes::new(),
                roundings: BTreeMap::new(),
                complete_hashes: previous
                    .iter()
                    .flat_map(|it| it.complete_hashes.clone().into_iter().chain(it.hashes.clone()))
                    .collect(),
            },
        };
        for key in keys.iter().map(|key| index.resolve_key(*key)) {
            synced.insert_key(key);
            synced.complete_hashes.insert(key.stripe, key.hash);
        }
        let is_needed = |whole: &SyncedVersion| {
            index.keeps_whole_version
                && !synced.is_whole(layout)
                && whole.is_whole(layout)
                && (1..=MAX_WHOLE_VERSION_AGE).contains(&version.0.saturating_sub(whole.version.0))
        };
        let whole = [previous.as_ref(), index.whole.as_ref()].into_iter().flatten().find(|it| is_needed(it)).cloned();
        let is_same_whole = whole.as_ref().map(|it| it.version) == index.whole.as_ref().map(|it| it.version);
        match &whole {
            Some(whole) if !is_same_whole => {
                self.directory.write_record(WHOLE_VERSION_FILE, whole, Durability::Recomputable)?
            }
            None if had_whole => self.directory.remove_file(WHOLE_VERSION_FILE),
            _ => {}
        }
        self.directory.write_record(SYNCED_VERSION_FILE, &synced, Durability::Recomputable)?;
        let is_replaced = !is_same_version || previous.is_some_and(|previous| previous.format != format);
        (index.synced, index.whole) = (Some(synced), whole);
        if is_replaced {
            index.pinned_copies.clear();
        }
        let mut paths = Vec::new();
        for key in keys {
            index.pinned_copies.remove(&key.stripe);
            paths.extend(index.take_obsolete_files(key.stripe, false, true));
        }
        if is_replaced || !is_same_whole {
            for stripe in Vec::from_iter(index.entries.keys().copied()) {
                paths.extend(index.take_obsolete_files(stripe, true, true));
            }
        }
        Ok(paths)
    }
}

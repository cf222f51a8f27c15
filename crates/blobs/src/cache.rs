//! The memory that a node has for weights, encoded downloads and chunks in flight.
//!
//! It is a least-recently-used cache in which concurrent misses of one key share one load. Other buffers reserve their
//! bytes from the same capacity, so the cache shrinks under load.
//!
//! Invariants:
//! - An entry is pinned from the start of its load until the last reference to its value is dropped. A pinned entry is
//!   never evicted, so each value is in memory once and counts for as long as it is.
//! - Evictable entries take only the capacity that pinned entries and reservations leave.
//! - Nothing here waits for memory. The server refuses sites' requests instead, by [`Cache::get_admissible_bytes`].

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use moefed_protocol::{ApiError, StudyIndex};
use moefed_store::BlobKey;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Sites' requests leave this fraction of the capacity to entries, because decoding a chunk needs its base.
const MIN_CACHED_SHARE_DIVISOR: usize = 8;

struct Entry {
    size_bytes: usize,
    cell: Arc<OnceCell<Bytes>>,
    pin_count: usize,
}

struct State {
    capacity_bytes: usize,
    pinned_entries: BTreeMap<BlobKey, Entry>,
    evictable_entries: LruCache<BlobKey, Entry>,
    pinned_bytes: usize,
    evictable_bytes: usize,
    reserved_bytes: usize,
}

impl State {
    fn remove_evictable(&mut self, key: &BlobKey) -> Option<Entry> {
        self.evictable_entries.pop(key).inspect(|entry| self.evictable_bytes -= entry.size_bytes)
    }

    fn remove_excess(&mut self) -> Option<Entry> {
        if self.pinned_bytes + self.reserved_bytes + self.evictable_bytes <= self.capacity_bytes {
            return None;
        }
        self.evictable_entries
            .pop_lru()
            .map(|(_, entry)| entry)
            .inspect(|entry| self.evictable_bytes -= entry.size_bytes)
    }

    fn get_pinned(&mut self, key: &BlobKey) -> &mut Entry {
        self.pinned_entries.get_mut(key).expect("a pin has an entry")
    }
}

/// The entries of one study, within the capacity that all studies share.
#[derive(Clone)]
pub struct Cache(Arc<Mutex<State>>, StudyIndex);

/// Memory that the cache does not use until this is dropped.
pub struct CacheReservation {
    cache: Cache,
    size_bytes: usize,
}

impl Drop for CacheReservation {
    fn drop(&mut self) {
        self.cache.0.lock().reserved_bytes -= self.size_bytes;
    }
}

struct EntryPin {
    cache: Cache,
    key: BlobKey,
}

impl Drop for EntryPin {
    fn drop(&mut self) {
        self.cache.update_state(|state| {
            let entry = state.get_pinned(&self.key);
            entry.pin_count -= 1;
            if entry.pin_count == 0
                && let Some(entry) = state.pinned_entries.remove(&self.key)
            {
                state.pinned_bytes -= entry.size_bytes;
                if entry.cell.initialized() {
                    state.evictable_bytes += entry.size_bytes;
                    state.evictable_entries.put(self.key, entry);
                }
            }
        });
    }
}

struct ReservedBytes<R> {
    data: Bytes,
    _reservation: R,
}

impl<R> AsRef<[u8]> for ReservedBytes<R> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Keeps `reservation` until the last reference to `data` is dropped.
pub fn attach_reservation(data: Bytes, reservation: impl Send + 'static) -> Bytes {
    Bytes::from_owner(ReservedBytes { data, _reservation: reservation })
}

impl Cache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(
            Arc::new(Mutex::new(State {
                capacity_bytes,
                pinned_entries: BTreeMap::new(),
                evictable_entries: LruCache::unbounded(),
                pinned_bytes: 0,
                evictable_bytes: 0,
                reserved_bytes: 0,
            })),
            StudyIndex::DEFAULT,
        )
    }

    pub fn select_study(&self, study: StudyIndex) -> Self {
        Self(self.0.clone(), study)
    }

    /// Returns the value of `key`, which counts as `max_bytes` until it is loaded. A failed `load` is not cached.
    pub async fn get_or_load<F: Future<Output = Result<Bytes, ApiError>>>(
        &self,
        key: BlobKey,
        max_bytes: usize,
        load: impl FnOnce() -> F,
    ) -> Result<Bytes, ApiError> {
        let key = key.qualify(self.1);
        let (cell, pin) = self.pin_entry(key, max_bytes);
        let load_and_count = || async {
            // Boxed on a miss only. Inline, the nested loads made the future of every download 73 KB.
            Box::pin(load()).await.inspect(|value| self.set_entry_size(&key, value.len()))
        };
        Ok(attach_reservation(cell.get_or_try_init(load_and_count).await?.clone(), pin))
    }

    /// Returns a reference to `value` that pins its entry.
    pub fn insert_entry(&self, key: BlobKey, value: Bytes) -> Bytes {
        let (cell, pin) = self.pin_entry(key.qualify(self.1), value.len());
        // A key determines its value, so one that is already present or loading is equal.
        let _ = cell.set(value.clone());
        attach_reservation(cell.get().cloned().unwrap_or(value), pin)
    }

    pub fn contains_key(&self, key: &BlobKey) -> bool {
        let (state, key) = (self.0.lock(), &key.qualify(self.1));
        state.pinned_entries.contains_key(key) || state.evictable_entries.contains(key)
    }

    /// Takes `size_bytes`, which the caller is about to allocate, from the capacity.
    pub fn reserve_bytes(&self, size_bytes: usize) -> CacheReservation {
        self.update_state(|state| state.reserved_bytes += size_bytes);
        CacheReservation { cache: self.clone(), size_bytes }
    }

    /// Takes the size of `data` from the capacity until its last reference is dropped.
    pub fn reserve_for(&self, data: Bytes) -> Bytes {
        let reservation = self.reserve_bytes(data.len());
        attach_reservation(data, reservation)
    }

    /// Makes `key` the next entry to be evicted, unless it is pinned.
    pub fn demote_entry(&self, key: &BlobKey) {
        self.0.lock().evictable_entries.demote(&key.qualify(self.1));
    }

    pub fn list_evictable_keys(&self) -> Vec<BlobKey> {
        self.0.lock().evictable_entries.iter().filter_map(|(key, _)| key.unqualify(self.1)).collect()
    }

    /// Does nothing if `key` is pinned.
    pub fn evict_entry(&self, key: &BlobKey) {
        self.update_state(|state| state.remove_evictable(&key.qualify(self.1)));
    }

    pub fn get_cached_bytes(&self) -> usize {
        let state = self.0.lock();
        state.pinned_bytes + state.evictable_bytes
    }

    /// Returns the bytes that further requests of sites may pin or reserve.
    pub fn get_admissible_bytes(&self) -> usize {
        let state = self.0.lock();
        let limit_bytes = state.capacity_bytes - state.capacity_bytes / MIN_CACHED_SHARE_DIVISOR;
        limit_bytes.saturating_sub(state.pinned_bytes + state.reserved_bytes)
    }

    /// Applies `update`, then evicts what exceeds the capacity. The evicted values are freed outside the lock.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let output = update(&mut state);
        let evicted_entries: Vec<_> = std::iter::from_fn(|| state.remove_excess()).collect();
        drop(state);
        drop(evicted_entries);
        output
    }

    fn pin_entry(&self, key: BlobKey, size_bytes: usize) -> (Arc<OnceCell<Bytes>>, EntryPin) {
        let cell = self.update_state(|state| {
            if !state.pinned_entries.contains_key(&key) {
                let create_entry = || Entry { size_bytes, cell: Arc::default(), pin_count: 0 };
                let entry = state.remove_evictable(&key).unwrap_or_else(create_entry);
                state.pinned_bytes += entry.size_bytes;
                state.pinned_entries.insert(key, entry);
            }
            let entry = state.get_pinned(&key);
            entry.pin_count += 1;
            entry.cell.clone()
        });
        (cell, EntryPin { cache: self.clone(), key })
    }

    fn set_entry_size(&self, key: &BlobKey, size_bytes: usize) {
        self.update_state(|state| {
            state.pinned_bytes -= std::mem::replace(&mut state.get_pinned(key).size_bytes, size_bytes);
            state.pinned_bytes += size_bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use moefed_protocol::{Hash, StripeIndex};

    use super::*;

    const ENTRY_BYTES: usize = 10;

    fn create_key(index: u8) -> BlobKey {
        BlobKey::Weights { stripe: StripeIndex(index.into()), hash: Hash::default() }
    }

    fn insert_value(cache: &Cache, index: u8) -> Bytes {
        cache.insert_entry(create_key(index), create_value(index))
    }

    fn create_value(index: u8) -> Bytes {
        vec![index; ENTRY_BYTES].into()
    }

    /// Returns a cache that holds the keys below `entry_count`, oldest first, and has no free capacity.
    fn create_full_cache(entry_count: u8) -> Cache {
        let cache = Cache::new(usize::from(entry_count) * ENTRY_BYTES);
        (0..entry_count).for_each(|index| drop(insert_value(&cache, index)));
        cache
    }

    fn list_cached_indexes(cache: &Cache) -> Vec<u8> {
        (0..=u8::MAX).filter(|index| cache.contains_key(&create_key(*index))).collect()
    }

    #[tokio::test]
    async fn evicts_the_least_recently_used_entry_and_does_not_cache_errors() {
        let cache = create_full_cache(2);
        let load = |index, result| cache.get_or_load(create_key(index), ENTRY_BYTES, || ready(result));
        assert_eq!(load(0, Ok(create_value(9))).await, Ok(create_value(0)));
        assert!(load(2, Err(ApiError::unavailable("down"))).await.is_err());
        assert_eq!(list_cached_indexes(&cache), [0]);
        assert_eq!(load(2, Ok(create_value(2))).await, Ok(create_value(2)));
        assert_eq!(list_cached_indexes(&cache), [0, 2]);
    }

    #[test]
    fn evicts_a_demoted_entry_before_an_older_one() {
        let cache = create_full_cache(2);
        cache.demote_entry(&create_key(1));
        insert_value(&cache, 2);
        assert_eq!(list_cached_indexes(&cache), [0, 2]);
    }

    #[tokio::test]
    async fn entry_counts_at_its_maximum_size_during_its_load_and_at_its_actual_size_afterwards() {
        let cache = Cache::new(100);
        let mut stalled_load = Box::pin(cache.get_or_load(create_key(0), 100, pending));
        assert!(stalled_load.as_mut().now_or_never().is_none());
        assert_eq!((cache.get_cached_bytes(), cache.get_admissible_bytes()), (100, 0));
        drop(stalled_load);
        assert_eq!(cache.get_cached_bytes(), 0);
        cache.get_or_load(create_key(0), 100, || ready(Ok(create_value(0)))).await.unwrap();
        assert_eq!(cache.get_cached_bytes(), ENTRY_BYTES);
    }

    #[test]
    fn reservations_displace_entries_until_they_are_dropped() {
        let cache = create_full_cache(8);
        let reservation = cache.reserve_bytes(3 * ENTRY_BYTES);
        assert_eq!(list_cached_indexes(&cache), [3, 4, 5, 6, 7]);
        assert_eq!(cache.get_admissible_bytes(), 4 * ENTRY_BYTES);
        drop(reservation);
        (0..3).for_each(|index| drop(insert_value(&cache, index)));
        assert_eq!((cache.get_cached_bytes(), cache.get_admissible_bytes()), (8 * ENTRY_BYTES, 7 * ENTRY_BYTES));
    }

    #[test]
    fn referenced_value_is_not_evicted_and_counts_once_until_its_last_reference_is_dropped() {
        let cache = create_full_cache(8);
        let (first_reference, last_reference) = (insert_value(&cache, 0), insert_value(&cache, 0).slice(1..));
        assert_eq!(first_reference[1..].as_ptr(), last_reference.as_ptr());
        assert_eq!(cache.get_admissible_bytes(), 6 * ENTRY_BYTES);
        drop(first_reference);
        let _reservation = cache.reserve_bytes(8 * ENTRY_BYTES);
        cache.evict_entry(&create_key(0));
        assert_eq!((list_cached_indexes(&cache), cache.get_cached_bytes()), (vec![0], ENTRY_BYTES));
        drop(last_reference);
        assert_eq!((list_cached_indexes(&cache), cache.get_cached_bytes()), (vec![], 0));
    }
}

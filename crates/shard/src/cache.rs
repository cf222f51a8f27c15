//! The memory that a node has for weights, encoded downloads and chunks in flight.
//!
//! It is a least-recently-used cache in which concurrent misses of one key share one load. A chunk in flight reserves
//! its bytes from the same capacity, so the cache shrinks under load and their total stays constant.
//!
//! Invariant: no cached value owns a [`CacheReservation`]. Values are dropped under the lock, which that would take again.

use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use moefed_protocol::ApiError;
use moefed_store::BlobKey;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Reservations leave the entries at least this fraction of the capacity, because decoding a chunk needs its base.
const MIN_CACHED_SHARE_DIVISOR: usize = 4;

struct Entry {
    size_bytes: usize,
    cell: Arc<OnceCell<Bytes>>,
}

struct State {
    capacity_bytes: usize,
    entries: LruCache<BlobKey, Entry>,
    cached_bytes: usize,
    reserved_bytes: usize,
}

impl State {
    fn evict_excess(&mut self) {
        let unreserved_bytes = self.capacity_bytes.saturating_sub(self.reserved_bytes);
        let max_cached_bytes = unreserved_bytes.max(self.capacity_bytes / MIN_CACHED_SHARE_DIVISOR);
        while self.cached_bytes > max_cached_bytes
            && let Some((_, entry)) = self.entries.pop_lru()
        {
            self.cached_bytes -= entry.size_bytes;
        }
    }
}

#[derive(Clone)]
pub(crate) struct Cache(Arc<Mutex<State>>);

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

impl Cache {
    pub fn new(capacity_bytes: usize) -> Self {
        let state = State { capacity_bytes, entries: LruCache::unbounded(), cached_bytes: 0, reserved_bytes: 0 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns the value of `key`, which counts as `max_bytes` until it is loaded. A failed `load` is not cached.
    pub async fn get_or_load(
        &self,
        key: BlobKey,
        max_bytes: usize,
        load: impl Future<Output = Result<Bytes, ApiError>>,
    ) -> Result<Bytes, ApiError> {
        let load_and_count = || async { load.await.inspect(|value| self.set_entry_size(&key, value.len())) };
        self.get_cell(key, max_bytes).get_or_try_init(load_and_count).await.cloned()
    }

    pub fn insert_entry(&self, key: BlobKey, value: Bytes) {
        // A key determines its value, so one that is already present or loading is equal.
        let _ = self.get_cell(key, value.len()).set(value);
    }

    pub fn contains_key(&self, key: &BlobKey) -> bool {
        self.0.lock().entries.contains(key)
    }

    /// Takes `size_bytes`, which the caller is about to allocate, from the capacity.
    pub fn reserve_bytes(&self, size_bytes: usize) -> CacheReservation {
        let mut state = self.0.lock();
        state.reserved_bytes += size_bytes;
        state.evict_excess();
        CacheReservation { cache: self.clone(), size_bytes }
    }

    /// Makes `key` the next entry to be evicted.
    pub fn demote_entry(&self, key: &BlobKey) {
        self.0.lock().entries.demote(key);
    }

    /// Evicts the entries for which `predicate` is false. `predicate` must not use this cache.
    pub fn retain_keys(&self, predicate: impl Fn(&BlobKey) -> bool) {
        let state = &mut *self.0.lock();
        let evicted_keys: Vec<_> = state.entries.iter().map(|(key, _)| *key).filter(|key| !predicate(key)).collect();
        for entry in evicted_keys.iter().filter_map(|key| state.entries.pop(key)) {
            state.cached_bytes -= entry.size_bytes;
        }
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.0.lock().cached_bytes
    }

    fn get_cell(&self, key: BlobKey, size_bytes: usize) -> Arc<OnceCell<Bytes>> {
        let mut state = self.0.lock();
        if let Some(entry) = state.entries.get(&key) {
            return entry.cell.clone();
        }
        let cell = Arc::<OnceCell<Bytes>>::default();
        state.entries.put(key, Entry { size_bytes, cell: cell.clone() });
        state.cached_bytes += size_bytes;
        state.evict_excess();
        cell
    }

    fn set_entry_size(&self, key: &BlobKey, size_bytes: usize) {
        let state = &mut *self.0.lock();
        if let Some(entry) = state.entries.peek_mut(key) {
            state.cached_bytes += size_bytes;
            state.cached_bytes -= std::mem::replace(&mut entry.size_bytes, size_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use moefed_protocol::{Hash, StripeIndex};

    use super::*;

    const ENTRY_BYTES: usize = 10;

    fn create_key(index: u8) -> BlobKey {
        BlobKey::Weights { stripe: StripeIndex(index.into()), hash: Hash::default() }
    }

    fn create_value(index: u8) -> Bytes {
        vec![index; ENTRY_BYTES].into()
    }

    /// Returns a cache that holds the keys below `entry_count`, oldest first, and has no free capacity.
    fn create_full_cache(entry_count: u8) -> Cache {
        let cache = Cache::new(usize::from(entry_count) * ENTRY_BYTES);
        (0..entry_count).for_each(|index| cache.insert_entry(create_key(index), create_value(index)));
        cache
    }

    fn list_cached_indexes(cache: &Cache) -> Vec<u8> {
        (0..=u8::MAX).filter(|index| cache.contains_key(&create_key(*index))).collect()
    }

    #[tokio::test]
    async fn evicts_the_least_recently_used_entry_and_does_not_cache_errors() {
        let cache = create_full_cache(2);
        let load = |index, result| cache.get_or_load(create_key(index), ENTRY_BYTES, std::future::ready(result));
        assert_eq!(load(0, Ok(create_value(9))).await, Ok(create_value(0)));
        assert!(load(2, Err(ApiError::unavailable("down"))).await.is_err());
        assert_eq!(load(2, Ok(create_value(2))).await, Ok(create_value(2)));
        assert_eq!(list_cached_indexes(&cache), [0, 2]);
    }

    #[test]
    fn evicts_a_demoted_entry_before_an_older_one() {
        let cache = create_full_cache(2);
        cache.demote_entry(&create_key(1));
        cache.insert_entry(create_key(2), create_value(2));
        assert_eq!(list_cached_indexes(&cache), [0, 2]);
    }

    #[tokio::test]
    async fn loaded_entry_counts_at_its_actual_size() {
        let cache = Cache::new(100);
        cache.get_or_load(create_key(0), 100, async { Ok(create_value(0)) }).await.unwrap();
        assert_eq!(cache.get_cached_bytes(), ENTRY_BYTES);
    }

    #[test]
    fn reservations_displace_entries_down_to_the_minimum_share_until_they_are_dropped() {
        let cache = create_full_cache(8);
        let small_reservation = cache.reserve_bytes(3 * ENTRY_BYTES);
        assert_eq!(list_cached_indexes(&cache), [3, 4, 5, 6, 7]);
        let large_reservation = cache.reserve_bytes(100 * ENTRY_BYTES);
        assert_eq!(list_cached_indexes(&cache), [6, 7]);
        drop((small_reservation, large_reservation));
        (0..6).for_each(|index| cache.insert_entry(create_key(index), create_value(index)));
        assert_eq!(cache.get_cached_bytes(), 8 * ENTRY_BYTES);
    }
}

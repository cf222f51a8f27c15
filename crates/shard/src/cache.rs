//! A least-recently-used cache with a byte limit, in which concurrent misses of one key share one load.

use std::hash::Hash;
use std::sync::Arc;

use lru::LruCache;
use moefed_protocol::ApiError;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

struct Entries<K, V> {
    cells: LruCache<K, (usize, Arc<OnceCell<V>>)>,
    total_bytes: usize,
}

pub(crate) struct Cache<K, V> {
    capacity_bytes: usize,
    entries: Mutex<Entries<K, V>>,
}

impl<K: Hash + Eq + Copy, V: Clone> Cache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, entries: Mutex::new(Entries { cells: LruCache::unbounded(), total_bytes: 0 }) }
    }

    /// Returns the value of `key`, which takes at most `size_bytes`. A failed `load` is not cached.
    pub async fn get_or_load(
        &self,
        key: K,
        size_bytes: usize,
        load: impl Future<Output = Result<V, ApiError>>,
    ) -> Result<V, ApiError> {
        self.get_cell(key, size_bytes).get_or_try_init(|| load).await.cloned()
    }

    pub fn insert(&self, key: K, size_bytes: usize, value: V) {
        // A key determines its value, so one that is already present or loading is equal.
        let _ = self.get_cell(key, size_bytes).set(value);
    }

    /// Makes `key` the next entry to be evicted.
    pub fn demote(&self, key: &K) {
        self.entries.lock().cells.demote(key);
    }

    /// Evicts the entries for which `predicate` is false. `predicate` must not use this cache.
    pub fn retain_keys(&self, predicate: impl Fn(&K) -> bool) {
        let entries = &mut *self.entries.lock();
        let evicted_keys: Vec<K> = entries.cells.iter().map(|(key, _)| *key).filter(|key| !predicate(key)).collect();
        for (size_bytes, _) in evicted_keys.iter().filter_map(|key| entries.cells.pop(key)) {
            entries.total_bytes -= size_bytes;
        }
    }

    pub fn get_total_bytes(&self) -> usize {
        self.entries.lock().total_bytes
    }

    fn get_cell(&self, key: K, size_bytes: usize) -> Arc<OnceCell<V>> {
        let entries = &mut *self.entries.lock();
        if let Some((_, cell)) = entries.cells.get(&key) {
            return cell.clone();
        }
        entries.total_bytes += size_bytes;
        while entries.total_bytes > self.capacity_bytes
            && let Some((_, (evicted_bytes, _))) = entries.cells.pop_lru()
        {
            entries.total_bytes -= evicted_bytes;
        }
        let cell = Arc::<OnceCell<V>>::default();
        entries.cells.put(key, (size_bytes, cell.clone()));
        cell
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn evicts_the_least_recently_used_entry_and_does_not_cache_errors() {
        let cache = Cache::new(20);
        cache.insert("first", 10, 1);
        cache.insert("second", 10, 2);
        assert_eq!(cache.get_or_load("first", 10, async { Ok(-1) }).await, Ok(1));
        assert!(cache.get_or_load("third", 10, async { Err(ApiError::unavailable("down")) }).await.is_err());
        assert_eq!(cache.get_or_load("third", 10, async { Ok(3) }).await, Ok(3));
        assert_eq!(cache.get_or_load("first", 10, async { Ok(-1) }).await, Ok(1));
        assert_eq!(cache.get_or_load("second", 10, async { Ok(-2) }).await, Ok(-2));
    }

    #[tokio::test]
    async fn evicts_a_demoted_entry_before_an_older_one() {
        let cache = Cache::new(20);
        cache.insert("older", 10, 1);
        cache.insert("demoted", 10, 2);
        cache.demote(&"demoted");
        cache.insert("new", 10, 3);
        assert_eq!(cache.get_or_load("older", 10, async { Ok(-1) }).await, Ok(1));
        assert_eq!(cache.get_or_load("demoted", 10, async { Ok(-2) }).await, Ok(-2));
    }
}

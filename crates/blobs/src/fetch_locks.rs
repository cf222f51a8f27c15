//! Lets one task at a time fetch a blob. Repair, commits and the close all request the blobs that a substitute lacks,
//! and the link of the one surviving replica limits them.

use std::collections::BTreeMap;
use std::sync::Arc;

use moefed_store::BlobKey;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct FetchLocks(Mutex<BTreeMap<BlobKey, Arc<tokio::sync::Mutex<()>>>>);

/// Removes the blob's lock from the map when its last user ends or is cancelled.
struct LockUser<'a> {
    locks: &'a FetchLocks,
    key: BlobKey,
    lock: Arc<tokio::sync::Mutex<()>>,
}

impl Drop for LockUser<'_> {
    fn drop(&mut self) {
        let mut locks = self.locks.0.lock();
        drop(std::mem::take(&mut self.lock));
        if locks.get(&self.key).is_some_and(|lock| Arc::strong_count(lock) == 1) {
            locks.remove(&self.key);
        }
    }
}

impl FetchLocks {
    pub async fn run_exclusively<T>(&self, key: BlobKey, fetch: impl Future<Output = T>) -> T {
        let user = LockUser { locks: self, key, lock: self.0.lock().entry(key).or_default().clone() };
        let _guard = user.lock.lock().await;
        fetch.await
    }
}

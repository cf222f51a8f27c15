//! Reads every stored blob back at a limited rate. The store drops those whose checksum fails, and repair replaces them.

use std::time::Duration;

use moefed_store::{BlobKey, Store};
use tokio::time::sleep;

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(10);
/// Each read is charged at least this much, because its thread wake-ups cost more than hashing a small blob. At the
/// default rate that allows 16 reads a second.
const MIN_READ_BYTES: usize = 256 << 10;

/// A rate of zero turns scrubbing off.
pub async fn run_scrubber(store: Store, bytes_per_second: u64) {
    if bytes_per_second == 0 {
        return;
    }
    loop {
        sleep(PAUSE_BETWEEN_PASSES).await;
        let mut keys = store.list_keys();
        // Weights come first because they live longest: an unused expert's are never rewritten.
        keys.retain(|key| !matches!(key, BlobKey::Download { .. }));
        keys.sort_by_key(|key| matches!(key, BlobKey::Chunk { .. }));
        for key in keys {
            if let Some(length) = store.get(&key).await.map(|data| data.len()) {
                sleep(Duration::from_secs_f64(length.max(MIN_READ_BYTES) as f64 / bytes_per_second as f64)).await;
            }
        }
    }
}

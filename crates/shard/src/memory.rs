//! The limits that keep a node's memory beyond its sums independent of its load.
//!
//! Buffers count against the capacity of the [`crate::cache`]. Sites' requests are refused when it is in use. The work
//! that an admitted request causes is never refused, so it has fixed limits of its own. [`crate::resident_limit`] subtracts
//! all other memory from the capacity. docs/sizing.md lists the limits.

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Shard;
use crate::cache::{CacheReservation, attach_reservation};

/// Four encodings of the largest stripes, or 16 decodings of the default ones.
const WORK_LIMIT_BYTES: usize = 32 << 20;

/// Limits the stripes that one kind of work has loaded at a time. Without it, every request that waits for a core would
/// pin its own. A holder must not wait for a second permit.
pub(crate) struct WorkLimit(Semaphore);

impl Default for WorkLimit {
    fn default() -> Self {
        Self(Semaphore::new(WORK_LIMIT_BYTES))
    }
}

impl WorkLimit {
    pub async fn acquire_bytes(&self, size_bytes: usize) -> SemaphorePermit<'_> {
        self.0.acquire_many(size_bytes.min(WORK_LIMIT_BYTES) as u32).await.expect("the semaphore is never closed")
    }
}

impl Shard {
    /// Shrinks the cache by the `size_bytes` of a request or response body.
    pub fn reserve_cache_bytes(&self, size_bytes: usize) -> CacheReservation {
        self.blobs.cache.reserve_bytes(size_bytes)
    }

    /// Shrinks the cache by the size of `data` until its last reference is dropped.
    pub fn attach_cache_reservation(&self, data: Bytes) -> Bytes {
        let reservation = self.reserve_cache_bytes(data.len());
        attach_reservation(data, reservation)
    }

    /// Returns the part of `buffer_memory_bytes` that further requests of sites may take.
    pub fn get_admissible_bytes(&self) -> u64 {
        self.blobs.cache.get_admissible_bytes() as u64
    }
}

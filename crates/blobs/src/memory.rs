//! The limits that keep a node's memory beyond its sums independent of its load.
//!
//! Buffers count against the capacity of the [`crate::cache`]. Sites' requests are refused when it is in use. The work
//! that an admitted request causes is never refused, so it has fixed limits of its own. docs/sizing.md lists the limits.

use tokio::sync::{Semaphore, SemaphorePermit};

/// Four encodings of the largest stripes, or 16 decodings of the default ones.
const WORK_LIMIT_BYTES: usize = 32 << 20;

/// Limits the stripes that one kind of work has loaded at a time. Without it, every request that waits for a core would
/// pin its own. A holder must not wait for a second permit.
pub struct WorkLimit(Semaphore);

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

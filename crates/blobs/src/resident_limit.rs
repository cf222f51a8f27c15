//! Keeps the resident set beyond the sums under a limit, by giving the [`crate::cache`] only what the rest leaves.
//!
//! The rest is the overhead: connections, the ledger, the records of chunks, code, and what the allocators retain. It is
//! measured, because it depends on the model, the sites and the timing (journal/node-memory.md).
//!
//! Invariants:
//! - The overhead is measured only just after the heap's free pages were released. An evicted entry would otherwise count
//!   as overhead and cause further evictions.
//! - The capacity is between a quarter of `buffer_memory_bytes` and all of it. No result depends on it.
//! - The process runs one node and nothing else, whose memory would count as overhead.

use std::time::Duration;

use moefed_platform::process::{get_resident_bytes, release_free_memory};
use tokio::time::{Instant, sleep};

use crate::cache::Cache;

/// Overhead beyond this is subtracted from `buffer_memory_bytes`.
const OVERHEAD_ALLOWANCE_BYTES: usize = 96 << 20;
/// Free pages may accumulate up to this size before they are released. Reusing a released page costs a page fault.
const FREE_PAGE_ALLOWANCE_BYTES: usize = 40 << 20;
/// A resident set that stays above its limit must grow by this much before free pages are released again.
const MIN_GROWTH_BYTES: usize = 8 << 20;
const MIN_CAPACITY_DIVISOR: usize = 4;
/// The resident set exceeds its limit by what it grows in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A reduced capacity is recomputed at this interval, so that it recovers when the overhead shrinks.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

trait ProcessMemory {
    /// Returns the resident set less the sums, or `None` if it cannot be measured.
    fn measure_resident_bytes(&self) -> Option<usize>;

    async fn release_free_pages(&self);
}

struct OwnProcess<F> {
    get_sum_bytes: F,
}

impl<F: Fn() -> usize> ProcessMemory for OwnProcess<F> {
    fn measure_resident_bytes(&self) -> Option<usize> {
        Some(get_resident_bytes()?.saturating_sub((self.get_sum_bytes)()))
    }

    async fn release_free_pages(&self) {
        release_free_memory().await;
    }
}

pub async fn run_resident_limit(cache: Cache, buffer_memory_bytes: usize, get_sum_bytes: impl Fn() -> usize) {
    // A simulated process has no resident set, and a timer at this rate would only slow the simulation.
    if get_resident_bytes().is_some() {
        enforce_resident_limit(&OwnProcess { get_sum_bytes }, &cache, buffer_memory_bytes).await;
    }
}

fn compute_capacity(buffer_memory_bytes: usize, overhead_bytes: usize) -> usize {
    let excess_bytes = overhead_bytes.saturating_sub(OVERHEAD_ALLOWANCE_BYTES);
    buffer_memory_bytes.saturating_sub(excess_bytes).max(buffer_memory_bytes / MIN_CAPACITY_DIVISOR)
}

/// Never returns.
async fn enforce_resident_limit(process: &impl ProcessMemory, cache: &Cache, buffer_memory_bytes: usize) {
    if std::env::var_os("MOEFED_WITHOUT_LIMITER").is_some() {
        return std::future::pending().await;
    }
    let limit_bytes = buffer_memory_bytes.saturating_add(OVERHEAD_ALLOWANCE_BYTES + FREE_PAGE_ALLOWANCE_BYTES);
    let (mut threshold_bytes, mut recover_at) = (limit_bytes, None);
    loop {
        sleep(POLL_INTERVAL).await;
        let is_over_threshold = process.measure_resident_bytes().is_some_and(|size_bytes| size_bytes > threshold_bytes);
        if !is_over_threshold && recover_at.is_none_or(|time| Instant::now() < time) {
            continue;
        }
        process.release_free_pages().await;
        let Some(resident_bytes) = process.measure_resident_bytes() else { continue };
        let overhead_bytes = resident_bytes.saturating_sub(cache.get_used_bytes());
        let capacity_bytes = compute_capacity(buffer_memory_bytes, overhead_bytes);
        tracing::debug!(resident_bytes, overhead_bytes, capacity_bytes, "resized the buffer memory");
        cache.set_capacity(capacity_bytes);
        threshold_bytes = limit_bytes.max(resident_bytes + MIN_GROWTH_BYTES);
        let needs_recovery = capacity_bytes < buffer_memory_bytes || threshold_bytes > limit_bytes;
        recover_at = needs_recovery.then(|| Instant::now() + RECOVERY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bytes::Bytes;
    use moefed_protocol::{Hash, StripeIndex};
    use moefed_store::BlobKey;

    use super::*;

    const MIB: usize = 1 << 20;
    const BUFFER_MIB: usize = 288;
    const LIMIT_MIB: usize = BUFFER_MIB + 96 + 40;

    /// A process whose heap keeps the pages of evicted entries until they are released.
    struct TestProcess {
        cache: Cache,
        overhead_mib: Cell<usize>,
        heap_bytes: Cell<usize>,
        release_count: Cell<usize>,
    }

    impl ProcessMemory for TestProcess {
        fn measure_resident_bytes(&self) -> Option<usize> {
            self.heap_bytes.set(self.heap_bytes.get().max(self.cache.get_used_bytes()));
            Some(self.overhead_mib.get() * MIB + self.heap_bytes.get())
        }

        async fn release_free_pages(&self) {
            self.heap_bytes.set(0);
            self.release_count.set(self.release_count.get() + 1);
        }
    }

    impl TestProcess {
        fn new(overhead_mib: usize) -> Self {
            let (cache, overhead_mib) = (Cache::new(BUFFER_MIB * MIB), overhead_mib.into());
            let process = Self { cache, overhead_mib, heap_bytes: 0.into(), release_count: 0.into() };
            process.measure_capacity_mib();
            process
        }

        /// Fills the cache, and returns its size.
        fn measure_capacity_mib(&self) -> usize {
            let value = Bytes::from(vec![0; MIB]);
            for index in 0..2 * BUFFER_MIB as u32 {
                let key = BlobKey::Weights { stripe: StripeIndex(index), hash: Hash::default() };
                self.cache.insert_entry(key, value.clone());
            }
            self.cache.get_cached_bytes() / MIB
        }

        async fn run_with_limit(&self, test: impl Future<Output = ()>) {
            tokio::select! {
                biased;
                () = enforce_resident_limit(self, &self.cache, BUFFER_MIB * MIB) => panic!("the limit has stopped"),
                () = test => {}
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn process_within_its_limit_keeps_its_capacity_and_its_free_pages() {
        let process = TestProcess::new(LIMIT_MIB - BUFFER_MIB);
        process.run_with_limit(sleep(3 * RECOVERY_INTERVAL)).await;
        assert_eq!((process.measure_capacity_mib(), process.release_count.get()), (BUFFER_MIB, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn free_pages_beyond_the_limit_are_released_and_cost_no_capacity() {
        let process = TestProcess::new(90);
        process.heap_bytes.set(LIMIT_MIB * MIB);
        process.run_with_limit(sleep(3 * RECOVERY_INTERVAL)).await;
        assert_eq!((process.measure_capacity_mib(), process.release_count.get()), (BUFFER_MIB, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn capacity_loses_the_excess_overhead_once_and_recovers() {
        let process = TestProcess::new(96 + 60);
        let test = async {
            for duration in [POLL_INTERVAL, 3 * RECOVERY_INTERVAL] {
                sleep(duration).await;
                assert_eq!(process.measure_capacity_mib(), BUFFER_MIB - 60);
            }
            assert_eq!(process.measure_resident_bytes(), Some((LIMIT_MIB - 40) * MIB));
            process.overhead_mib.set(50);
            sleep(RECOVERY_INTERVAL).await;
            assert_eq!(process.measure_capacity_mib(), BUFFER_MIB);
        };
        process.run_with_limit(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn overhead_beyond_the_limit_leaves_a_minimum_capacity_and_causes_no_continuous_release() {
        let process = TestProcess::new(2 * LIMIT_MIB);
        process.run_with_limit(sleep(RECOVERY_INTERVAL / 2)).await;
        assert_eq!((process.measure_capacity_mib(), process.release_count.get()), (BUFFER_MIB / 4, 1));
    }
}

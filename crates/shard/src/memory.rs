//! The limits that keep a node's memory beyond its sums independent of its load.
//!
//! Buffers count against the capacity of the [`crate::cache`]. Sites' requests are refused when it is in use. The work
//! that an admitted request causes is never refused, so it has fixed limits of its own. docs/sizing.md lists them.

use bytes::Bytes;
use moefed_ledger::Ledger;
use moefed_protocol::ModelLayout;
use moefed_protocol::admin::Role;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Shard;
use crate::cache::{CacheReservation, attach_reservation};

/// About what a site's connections and the records of its chunks take; see journal/node-memory.md.
const SITE_BYTES: usize = 128 << 10;
/// Sites take at most this many eighths of `buffer_memory_bytes`.
const MAX_SITE_EIGHTHS: usize = 5;
/// Below this mean size, stripes have so many requests and records for each byte that those need memory of their own.
const MIN_LARGE_STRIPE_BYTES: usize = 1 << 20;
/// A model with small stripes leaves buffers this many ninths of `buffer_memory_bytes`.
const SMALL_STRIPE_NINTHS: usize = 7;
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

fn has_small_stripes(layout: &ModelLayout) -> bool {
    let model_bytes: usize = layout.iterate_stripes().map(|stripe| layout.get_stripe(stripe).get_f32_bytes()).sum();
    model_bytes < layout.get_stripe_count() * MIN_LARGE_STRIPE_BYTES
}

/// Returns what the model and the sites of `ledger` leave of `buffer_memory_bytes`.
pub(crate) fn compute_cache_capacity(buffer_memory_bytes: usize, ledger: &Ledger) -> usize {
    let sites = ledger.iterate_accounts().filter(|account| account.spec.role == Role::Site);
    let site_count = sites.filter(|account| account.check_active().is_ok()).count();
    subtract_overhead(
        buffer_memory_bytes,
        site_count,
        ledger.get_layout().is_some_and(|layout| has_small_stripes(layout)),
    )
}

fn subtract_overhead(buffer_memory_bytes: usize, site_count: usize, has_small_stripes: bool) -> usize {
    let size_bytes =
        if has_small_stripes { buffer_memory_bytes / 9 * SMALL_STRIPE_NINTHS } else { buffer_memory_bytes };
    size_bytes - (site_count * SITE_BYTES).min(size_bytes / 8 * MAX_SITE_EIGHTHS)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_stripes_and_sites_reduce_the_capacity_down_to_a_minimum() {
        let compute_mebibytes = |site_count, is_small| subtract_overhead(288 << 20, site_count, is_small) >> 20;
        assert_eq!([0, 400, 100_000].map(|site_count| compute_mebibytes(site_count, false)), [288, 238, 108]);
        assert_eq!([0, 400, 100_000].map(|site_count| compute_mebibytes(site_count, true)), [224, 174, 84]);
    }
}

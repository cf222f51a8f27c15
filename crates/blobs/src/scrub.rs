//! Reads every stored blob back: at full speed after a start, beginning with those that a round needs, and then at a
//! limited rate. The store counts those whose read fails as absent, and repair replaces them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use moefed_platform::process::generate_random_u64;
use moefed_store::{BlobKey, Store};
use tokio::time::sleep;

use crate::background::BackgroundLimits;
use crate::catalog::ExpectedBlobs;

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(10);
/// Each read is charged at least this much, because its thread wake-ups cost more than hashing a small blob. At the
/// default rate that allows 16 reads a second.
const MIN_READ_BYTES: usize = 256 << 10;
const FIRST_PASS_CONCURRENCY: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SEGMENT_RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// A retry of the damaged blobs ends after this many failures, because each may keep a faulty disk busy for seconds.
const MAX_RETRY_FAILURE_COUNT: usize = 4;

pub struct Scrubber {
    store: Store,
    bytes_per_second: u64,
    unverified_count: AtomicU64,
    /// The blobs of old versions and published rounds at the start. They are read last.
    history_count: AtomicU64,
}

/// Weights come first because they live longest: an unused expert's are never rewritten.
fn iterate_durable_keys(store: &Store) -> impl Iterator<Item = BlobKey> + use<> {
    let weights = store.iterate_keys(BlobKey::MIN_WEIGHTS).take_while(|key| matches!(key, BlobKey::Weights { .. }));
    weights.chain(store.iterate_keys(BlobKey::MIN).take_while(|key| matches!(key, BlobKey::Chunk { .. })))
}

/// Returns the keys of the latest version and of unpublished submissions, and then the others.
fn partition_keys(keys: Vec<BlobKey>, expected: &ExpectedBlobs) -> (Vec<BlobKey>, Vec<BlobKey>) {
    let (latest_version, hashes) = expected.versions.last_key_value().expect("the latest version is retained");
    let unpublished = expected.submissions.iter().filter(|(_, version)| version.is_none_or(|it| it > *latest_version));
    let unpublished_ids = BTreeSet::from_iter(unpublished.map(|(id, _)| id));
    keys.into_iter().partition(|key| match key {
        BlobKey::Chunk { submission, .. } => unpublished_ids.contains(submission),
        BlobKey::Weights { stripe, hash } => hashes.get(stripe.to_usize()) == Some(hash),
        BlobKey::Download { .. } => false,
    })
}

impl Scrubber {
    /// With a rate of zero, only damaged blobs are read.
    pub fn new(store: Store, bytes_per_second: u64) -> Self {
        let unverified_count = if bytes_per_second == 0 { 0 } else { store.iterate_keys(BlobKey::MIN).count() as u64 };
        Self { store, bytes_per_second, unverified_count: unverified_count.into(), history_count: 0.into() }
    }

    /// Returns the number of blobs from before this process that it has yet to read.
    pub fn get_unverified_count(&self) -> u64 {
        self.unverified_count.load(Ordering::Relaxed)
    }

    /// Returns how many of the unverified blobs neither the latest version nor an unpublished round needs.
    pub fn get_unverified_history_count(&self) -> u64 {
        self.history_count.load(Ordering::Relaxed).min(self.get_unverified_count())
    }

    /// Never returns. `expected` yields the catalog's contents once they are current.
    pub async fn run_scrubs(&self, expected: impl Future<Output = ExpectedBlobs>, limits: &BackgroundLimits) {
        let recover_segments = async {
            let mut delay = RETRY_INTERVAL;
            while !self.store.recover_unreadable_segments().await {
                sleep(delay).await;
                delay = MAX_SEGMENT_RETRY_INTERVAL.min(2 * delay);
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = recover_segments => {}
            () = self.retry_damaged_blobs() => {}
            () = self.run_passes(expected, limits), if self.bytes_per_second > 0 => {}
        }
    }

    async fn run_passes(&self, expected: impl Future<Output = ExpectedBlobs>, limits: &BackgroundLimits) {
        let keys = Vec::from_iter(iterate_durable_keys(&self.store));
        let (urgent_keys, history_keys) = partition_keys(keys, &expected.await);
        self.unverified_count.store((urgent_keys.len() + history_keys.len()) as u64, Ordering::Relaxed);
        self.history_count.store(history_keys.len() as u64, Ordering::Relaxed);
        self.verify_initial_blobs(urgent_keys).await;
        self.verify_initial_blobs(history_keys).await;
        loop {
            sleep(PAUSE_BETWEEN_PASSES).await;
            for key in iterate_durable_keys(&self.store) {
                let length = self.store.verify_blob(&key).await.unwrap_or(0).max(MIN_READ_BYTES);
                limits.pause_scrub(Duration::from_secs_f64(length as f64 / self.bytes_per_second as f64)).await;
            }
        }
    }

    async fn verify_initial_blobs(&self, keys: Vec<BlobKey>) {
        let verify = |key| async move {
            // The blob stays present if its segment could not be opened.
            while self.store.verify_blob(&key).await.is_none() && self.store.contains(&key) {
                sleep(RETRY_INTERVAL).await;
            }
            self.unverified_count.fetch_sub(1, Ordering::Relaxed);
        };
        stream::iter(keys).for_each_concurrent(FIRST_PASS_CONCURRENCY, verify).await;
    }

    async fn retry_damaged_blobs(&self) {
        loop {
            sleep(RETRY_INTERVAL).await;
            let (mut keys, mut failure_count) = (self.store.list_damaged_keys(), 0);
            keys.sort_by_cached_key(|_| generate_random_u64());
            while let Some(key) = keys.pop().filter(|_| failure_count < MAX_RETRY_FAILURE_COUNT) {
                failure_count += usize::from(self.store.verify_blob(&key).await.is_none());
            }
        }
    }
}

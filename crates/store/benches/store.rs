//! Throughput, latency and CPU time of the store on the disk that holds the build directory.
//!
//! `cargo bench -p moefed-store` alternates direct and buffered I/O and the number of writers, three times.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use moefed_platform::{File, FileSystem, OpenMode, OsFileSystem};
use moefed_protocol::{Hash, StripeIndex, SubmissionId};
use moefed_store::{BlobKey, Store, StoreOptions};
use rustix::time::{ClockId, clock_gettime};

const BLOB_BYTES: usize = 170_000;

/// Keeps the default `open_direct`, which goes through the page cache.
struct BufferedFileSystem;

macro_rules! delegate_to_os {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> io::Result<$output> { OsFileSystem.$name($($parameter),*) })*
    };
}

impl FileSystem for BufferedFileSystem {
    delegate_to_os! {
        open(path: &Path, mode: OpenMode) -> Arc<dyn File>;
        create_directory(path: &Path) -> ();
        list_directory(path: &Path) -> Vec<String>;
        sync_directory(path: &Path) -> ();
        rename(source: &Path, destination: &Path) -> ();
        create_hard_link(source: &Path, destination: &Path) -> ();
        remove_file(path: &Path) -> ();
        remove_directory(path: &Path) -> ();
        get_available_bytes(path: &Path) -> u64;
        lock_file(path: &Path) -> Box<dyn Send + Sync>;
    }
}

fn get_cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
}

/// Puts a blob under each key and returns the median and 99th percentile of the latency.
async fn measure_puts(store: &Store, keys: impl Iterator<Item = BlobKey>, concurrency: usize) -> String {
    let data: Bytes = (0..BLOB_BYTES).map(|index| index as u8).collect();
    let hash = Hash::compute(&data);
    let puts = stream::iter(keys).map(async |key| {
        let start = Instant::now();
        store.put(key, hash, data.clone()).await.unwrap();
        start.elapsed()
    });
    let mut latencies: Vec<Duration> = puts.buffer_unordered(concurrency).collect().await;
    latencies.sort();
    format!("p50 {:.1?} p99 {:.1?}", latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100])
}

async fn measure_store(name: &str, file_system: Arc<dyn FileSystem>, writer_count: usize) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options = StoreOptions { writer_count, ..StoreOptions::default() };
    let open_store = || Store::open(file_system.clone(), directory.path().into(), options.clone());
    let store = open_store().await.unwrap();
    let chunk_key = |index| BlobKey::Chunk { submission: SubmissionId(Hash::default()), stripe: StripeIndex(index) };
    let weights_key = |index| BlobKey::Weights { stripe: StripeIndex(index), hash: Hash::default() };
    let idle_latency = measure_puts(&store, (0..200).map(chunk_key), 1).await;

    let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let (chunk_latency, weights_latency) = tokio::join!(
        measure_puts(&store, (200..10_200).map(chunk_key), 128),
        measure_puts(&store, (0..100).map(weights_key), 1)
    );
    let gigabytes = (10_100 * BLOB_BYTES) as f64 / 1e9;
    let (rate, cpu_cost) =
        (gigabytes / start.elapsed().as_secs_f64(), (get_cpu_seconds() - start_cpu_seconds) / gigabytes);

    drop(store);
    tokio::time::sleep(Duration::from_millis(100)).await;
    let start = Instant::now();
    assert_eq!(open_store().await.unwrap().list_keys().len(), 10_300);
    println!(
        "{name:8} {writer_count} writers: {rate:.2} GB/s, {cpu_cost:.2} CPU s/GB, chunk {chunk_latency}, \
         weights {weights_latency}, idle {idle_latency}, restart {:.0?}",
        start.elapsed()
    );
}

#[tokio::main]
async fn main() {
    for _ in 0..3 {
        measure_store("buffered", Arc::new(BufferedFileSystem), 2).await;
        for writer_count in [1, 2, 4] {
            measure_store("direct", Arc::new(OsFileSystem), writer_count).await;
        }
    }
}

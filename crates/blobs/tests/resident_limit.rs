//! The cache's response to the resident set of its process. No other test may share that process.
#![cfg(target_os = "linux")]

use std::time::Duration;

use moefed_blobs::{Cache, run_resident_limit};
use tokio::time::{sleep, timeout};

async fn wait_for_admissible_bytes(cache: &Cache, expected_bytes: usize) {
    let poll = async {
        while cache.get_admissible_bytes() != expected_bytes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let result = timeout(Duration::from_secs(120), poll).await;
    assert!(result.is_ok(), "{} bytes are admissible, expected {expected_bytes}", cache.get_admissible_bytes());
}

#[tokio::test]
async fn other_allocations_reduce_the_buffer_memory_until_they_are_freed() {
    let cache = Cache::new(64 << 20);
    tokio::spawn(run_resident_limit(cache.clone(), 64 << 20, || 0));
    let initial_bytes = cache.get_admissible_bytes();

    let allocation = std::hint::black_box(vec![1_u8; 256 << 20]);
    wait_for_admissible_bytes(&cache, initial_bytes / 4).await;
    drop(allocation);
    wait_for_admissible_bytes(&cache, initial_bytes).await;
}

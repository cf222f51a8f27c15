//! In a process of its own, so that no other test changes the resident set.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;

use moefed_platform::process::{get_resident_bytes, release_free_memory};

/// Below glibc's threshold for a mapping, so that the blocks are in its heap.
const BLOCK_BYTES: usize = 64 << 10;
const BLOCK_COUNT: usize = 1024;

#[tokio::test]
async fn freed_blocks_between_live_ones_stay_resident_until_they_are_released() {
    let initial_bytes = get_resident_bytes().unwrap();
    let measure_growth_mib = || get_resident_bytes().unwrap().saturating_sub(initial_bytes) >> 20;
    let blocks: Vec<_> = (0..BLOCK_COUNT).map(|_| black_box(vec![1_u8; BLOCK_BYTES])).collect();
    let live_blocks: Vec<_> = blocks.into_iter().rev().step_by(16).collect();
    assert!((56..80).contains(&measure_growth_mib()), "{} MiB", measure_growth_mib());
    release_free_memory().await;
    assert!(measure_growth_mib() < 16, "{} MiB", measure_growth_mib());
    black_box(live_blocks);
}

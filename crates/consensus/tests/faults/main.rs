//! The real node on simulated disks and a simulated network.
//!
//! `CONSENSUS_SEEDS=first..end` replaces the seeds of every test, and `RUST_LOG` prints the nodes' logs.

#![recursion_limit = "256"]

mod archive;
mod boot_records;
mod distance;
mod fuzz;
mod leadership;
mod membership;
mod random_faults;
mod read_errors;
mod returning_voters;
mod storage;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};

use moefed_platform::simulation::{Simulation, run_simulation};

/// Runs `scenario` with seeds `0..seed_count`, and names all that fail.
fn run_seeds(seed_count: u64, scenario: impl AsyncFn(Simulation)) {
    moefed_test_cluster::install_log_subscriber();
    let seeds = std::env::var("CONSENSUS_SEEDS").map_or(0..seed_count, |range| {
        let (first, end) = range.split_once("..").expect("CONSENSUS_SEEDS is first..end");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let is_failing = |seed: &u64| catch_unwind(AssertUnwindSafe(|| run_simulation(*seed, &scenario))).is_err();
    let failing_seeds: Vec<u64> = seeds.filter(is_failing).collect();
    assert!(failing_seeds.is_empty(), "failing seeds: {failing_seeds:?}");
}

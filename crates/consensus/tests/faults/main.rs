//! The real node on simulated disks and a simulated network.
//!
//! `CONSENSUS_SEEDS=first..end` replaces the seeds of every test, and `RUST_LOG` prints the nodes' logs.

mod archive;
mod fuzz;
mod leadership;
mod membership;
mod random_faults;
mod returning_voters;
mod storage;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};

use moefed_platform::simulation::{Simulation, get_current_process, run_simulation};
use tracing_subscriber::fmt::format::Writer;

fn write_log_prefix(writer: &mut Writer<'_>) -> std::fmt::Result {
    let Some(process) = get_current_process() else { return Ok(()) };
    write!(writer, "{:.3?} {}", process.get_simulation().get_elapsed_time(), process.get_name())
}

/// Runs `scenario` with seeds `0..seed_count`, and names all that fail.
fn run_seeds(seed_count: u64, scenario: impl AsyncFn(Simulation)) {
    // Only the first test of a run installs the subscriber.
    let _ = tracing_subscriber::fmt()
        .with_env_filter(std::env::var("RUST_LOG").unwrap_or("off".into()))
        .with_timer(write_log_prefix as fn(&mut Writer<'_>) -> std::fmt::Result)
        .with_ansi(false)
        .with_test_writer()
        .try_init();
    let seeds = std::env::var("CONSENSUS_SEEDS").map_or(0..seed_count, |range| {
        let (first, end) = range.split_once("..").expect("CONSENSUS_SEEDS is first..end");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let is_failing = |seed: &u64| catch_unwind(AssertUnwindSafe(|| run_simulation(*seed, &scenario))).is_err();
    let failing_seeds: Vec<u64> = seeds.filter(is_failing).collect();
    assert!(failing_seeds.is_empty(), "failing seeds: {failing_seeds:?}");
}

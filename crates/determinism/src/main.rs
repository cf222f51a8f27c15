//! Runs a range of seeds, or replays one with logs.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use moefed_determinism::{
    Coverage, run_disks_seed, run_double_failure_seed, run_mistakes_seed, run_outage_seed, run_punctuality_seed,
    run_quantized_seed, run_restore_seed, run_seed, run_seeds, run_studies_seed,
};
use moefed_test_cluster::write_log_prefix;
use parking_lot::Mutex;
use tracing_subscriber::fmt::format::Writer;

/// The system allocator takes an eighth of a run.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the moefed node and client under seeded faults. The exit status is 1 if any seed breaks a promise.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    #[arg(long, default_value_t = moefed_platform::process::get_core_count())]
    thread_count: usize,
    /// Run restores from backups, with disks from before them, instead of the other faults.
    #[arg(long, group = "mode")]
    restores: bool,
    /// Let the sites switch between quantized and lossless transfers.
    #[arg(long, group = "mode")]
    quantized: bool,
    /// Disturb the cluster just before deadlines, and check that punctual sites are on time.
    #[arg(long, group = "mode")]
    punctuality: bool,
    /// Add outliers, untrained tensors, and settings that make every site's submission fail.
    #[arg(long, group = "mode")]
    mistakes: bool,
    /// Run rounds on small disks of unequal size, and check their progress.
    #[arg(long, group = "mode")]
    disks: bool,
    /// Fail two holders of a stripe at a time, beside the other faults.
    #[arg(long, group = "mode")]
    outages: bool,
    /// Lose two of six nodes, or a zone and a node, during the uploads, and check that every site is on time.
    #[arg(long, group = "mode")]
    double_failures: bool,
    /// Run three studies whose sites overlap, and create and delete a fourth.
    #[arg(long, group = "mode")]
    studies: bool,
    /// A tracing filter, such as `info,openraft=off` or, for every request, `moefed=trace`.
    #[arg(long)]
    log: Option<tracing_subscriber::filter::Targets>,
}

#[derive(Default)]
struct Summary {
    failed_seed_count: u64,
    simulated_time: Duration,
    coverage: Coverage,
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        seed_count,
        thread_count,
        restores,
        quantized,
        punctuality,
        mistakes,
        disks,
        outages,
        double_failures,
        studies,
        log,
    } = Arguments::parse();
    if let Some(filter) = log {
        use tracing_subscriber::prelude::*;
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result = write_log_prefix;
        let layer = tracing_subscriber::fmt::layer().with_timer(timer).with_ansi(false);
        tracing_subscriber::registry().with(layer).with(filter).init();
    }
    let (start, summary) = (Instant::now(), Mutex::new(Summary::default()));
    let run_seed = if restores {
        run_restore_seed
    } else if punctuality {
        run_punctuality_seed
    } else if outages {
        run_outage_seed
    } else if double_failures {
        run_double_failure_seed
    } else if studies {
        run_studies_seed
    } else if disks {
        run_disks_seed
    } else if mistakes {
        run_mistakes_seed
    } else if quantized {
        run_quantized_seed
    } else {
        run_seed
    };
    run_seeds(run_seed, first_seed..first_seed.saturating_add(seed_count), thread_count.max(1), |seed, outcome| {
        let mut summary = summary.lock();
        for violation in &outcome.violations {
            println!("seed {seed}: {violation}");
        }
        summary.failed_seed_count += u64::from(!outcome.violations.is_empty());
        summary.simulated_time += outcome.simulated_time;
        for (name, count) in outcome.coverage {
            *summary.coverage.entry(name).or_default() += count;
        }
    });
    let Summary { failed_seed_count, simulated_time, coverage } = summary.into_inner();
    for (name, count) in coverage {
        println!("{count:>10}  {name}");
    }
    println!(
        "{failed_seed_count} of {seed_count} seeds failed; {:.1} simulated hours in {:.0} s",
        simulated_time.as_secs_f64() / 3600.0,
        start.elapsed().as_secs_f64()
    );
    if failed_seed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

//! A process that runs one or more sites on one thread.

use std::io::{self, Read};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep_until};

use super::rounds::SimulatedSite;
use super::{SitePlan, emit_line};

/// Bounds the threads of a process, so that hundreds of them fit one machine.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// An idle runtime's timers are late by up to this much.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

/// The total time by which the sites of this process have delayed a timer. It stays 0 in a process with one site.
static LAG_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

/// Runs sites as their supervisor directs. It must be called outside a Tokio runtime.
pub fn run_site_process() -> anyhow::Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let plans: Vec<SitePlan> = serde_json::from_str(&line).context("invalid site plans on standard input")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let (start_sender, start_receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        if io::stdin().read_exact(&mut [0]).is_ok() && start_sender.send(()).is_ok() {
            // Returns when the supervisor closes the pipe.
            _ = io::stdin().read(&mut [0]);
            moefed_platform::process::exit_process(1);
        }
    });
    if plans.len() > 1 {
        runtime.spawn(measure_lag());
    }
    runtime.block_on(async {
        let sites: Vec<_> = FuturesUnordered::from_iter(plans.iter().map(SimulatedSite::connect)).try_collect().await?;
        emit_line("");
        start_receiver.await.context("the supervisor has exited")?;
        FuturesUnordered::from_iter(sites.iter().map(SimulatedSite::run_submissions)).count().await;
        Ok(())
    })
}

async fn measure_lag() {
    loop {
        let due_at = Instant::now() + LAG_SAMPLE_INTERVAL;
        sleep_until(due_at).await;
        let lag = due_at.elapsed().saturating_sub(TIMER_RESOLUTION);
        LAG_MICROSECONDS.fetch_add(lag.as_micros() as u64, Ordering::Relaxed);
    }
}

/// Returns the total time for which a site of this process has waited for a processor or for the other sites.
pub(super) fn read_cpu_wait_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/self/schedstat").unwrap_or_default();
    let run_queue_nanoseconds = statistics.split(' ').nth(1).and_then(|text| text.parse().ok()).unwrap_or(0.0);
    f64::max(run_queue_nanoseconds / 1e9, LAG_MICROSECONDS.load(Ordering::Relaxed) as f64 / 1e6)
}

//! The chunk bytes that each node stored in a published round.
//!
//! A node counts them when it scans its store, four times a second. Right after a publication, its last scan may
//! precede the round's last commits, which in a deadline burst are a large part of the round.

use std::time::Duration;

use moefed_protocol::Version;
use moefed_protocol::status::ShardReport;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(150);
const SCAN_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the bytes of `round` on each node, from a scan after its publication. A node that reports no such scan within
/// [`SCAN_TIMEOUT`], or that has released the round, is left out.
pub(crate) async fn measure_node_loads<F: Future<Output = anyhow::Result<Vec<ShardReport>>>>(
    round: Version,
    read_reports: impl Fn() -> F,
) -> anyhow::Result<Vec<u64>> {
    let deadline = Instant::now() + SCAN_TIMEOUT;
    let is_current = |report: &ShardReport| report.scanned_version >= round;
    loop {
        let reports = read_reports().await?;
        if reports.iter().all(is_current) || Instant::now() >= deadline {
            let loads = reports.into_iter().filter(is_current).flat_map(|report| report.round_chunk_bytes);
            return Ok(loads.filter(|(load_round, _)| *load_round == round).map(|(_, bytes)| bytes).collect());
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const ROUND: Version = Version(2);

    fn create_report(scanned_version: Version, chunk_bytes: u64) -> ShardReport {
        let round_chunk_bytes = vec![(Version(1), 7), (ROUND, chunk_bytes)];
        ShardReport { scanned_version, round_chunk_bytes, ..ShardReport::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn count_from_before_the_publication_is_replaced_by_a_later_one() {
        let read_count = Cell::new(0);
        let read_reports = async || {
            let is_stale = read_count.replace(read_count.get() + 1) < 2;
            let second_report = if is_stale { create_report(Version(1), 40) } else { create_report(ROUND, 101) };
            Ok(vec![create_report(ROUND, 100), second_report])
        };
        assert_eq!(measure_node_loads(ROUND, read_reports).await.unwrap(), [100, 101]);
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_does_not_scan_again_is_left_out() {
        let read_reports = async || Ok(vec![create_report(Version(1), 40), create_report(Version(3), 100)]);
        assert_eq!(measure_node_loads(ROUND, read_reports).await.unwrap(), [100]);
    }
}

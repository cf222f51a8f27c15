//! Waits for a state of the cluster.

use std::time::Duration;

use moefed_client::Admin;
use moefed_protocol::status::ClusterStatus;
use tokio::time::{Instant, sleep};

/// Simulated time after which [`wait_for_status`] panics.
const STATUS_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the first status that satisfies `predicate`.
pub async fn wait_for_status(
    admin: &Admin,
    description: &str,
    predicate: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    loop {
        let status = admin.get_status().await.unwrap();
        if predicate(&status) {
            return status;
        }
        assert!(Instant::now() < deadline, "timeout waiting for {description}: {:?}", status.problems);
        sleep(STATUS_POLL_INTERVAL).await;
    }
}

pub async fn wait_until_ready(admin: &Admin) -> ClusterStatus {
    let is_ready = |status: &ClusterStatus| status.nodes.iter().all(|node| node.ready) && status.problems.is_empty();
    wait_for_status(admin, "every node to be ready", is_ready).await
}

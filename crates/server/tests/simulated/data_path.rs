//! A node that fails the test of its data path is replaced, and one that is overloaded or full is not.

use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::api::ClusterInfo;
use moefed_protocol::status::ClusterStatus;
use moefed_test_cluster::{ClusterOptions, TestCluster, format_host, run_with_cluster};
use tokio::time::{Instant, sleep};

use crate::full_disks::set_free_bytes;

const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);
/// A test chunk takes 6.6 s at this rate, which exceeds its timeout. Heartbeats and small entries pass.
const BROKEN_BYTES_PER_SECOND: f64 = 1e4;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::default();
    options.settings.replace_node_after = REPLACEMENT_DELAY;
    options
}

async fn find_follower(cluster: &TestCluster) -> u32 {
    (cluster.find_leader().await + 1) % cluster.options.node_count
}

/// Requires that the placement, which a failed node would change, stays the same for ten times the delay.
async fn assert_placement_is_stable(cluster: &TestCluster) {
    let node = cluster.get_node(cluster.find_leader().await);
    let get_epoch =
        async || node.call_json::<ClusterInfo>("operator", "GET /v1/cluster", ()).await.unwrap().placement_epoch;
    let expected_epoch = get_epoch().await;
    sleep(10 * REPLACEMENT_DELAY).await;
    assert_eq!(get_epoch().await, expected_epoch);
}

async fn verify_replacement(cluster: &TestCluster, index: u32, repair: impl FnOnce()) {
    cluster.wait_for_problem(&format!("{} cannot receive, store and return a test chunk", format_host(index))).await;
    let is_replaced = |status: &ClusterStatus| {
        let node = &status.nodes[index as usize];
        node.stripe_count == 0 && !node.is_voter
    };
    cluster.wait_for_status("the node's replacement", is_replaced).await;
    cluster.run_round().await;
    assert_placement_is_stable(cluster).await;
    repair();
    cluster.wait_for_status("the node's return", |status| status.nodes[index as usize].stripe_count > 0).await;
}

#[test]
fn idle_node_with_an_unwritable_store_is_replaced_until_its_repair() {
    run_with_cluster(create_options(), async |cluster| {
        let index = find_follower(&cluster).await;
        let disk = cluster.get_node(index).disk;
        disk.set_unwritable_directory(Some("/data/store"));
        verify_replacement(&cluster, index, || disk.set_unwritable_directory(None)).await;
    });
}

#[test]
fn node_whose_link_carries_no_chunk_is_replaced_until_its_repair() {
    run_with_cluster(create_options(), async |cluster| {
        let index = find_follower(&cluster).await;
        cluster.network.limit_link(&format_host(index), BROKEN_BYTES_PER_SECOND);
        verify_replacement(&cluster, index, || cluster.network.limit_link(&format_host(index), 1e9)).await;
    });
}

#[test]
fn no_node_is_replaced_if_most_fail_the_test() {
    run_with_cluster(create_options(), async |cluster| {
        (0..4).for_each(|index| cluster.network.limit_link(&format_host(index), BROKEN_BYTES_PER_SECOND));
        assert_placement_is_stable(&cluster).await;
        cluster.wait_for_problem("cannot receive, store and return a test chunk").await;
    });
}

#[test]
fn node_whose_link_is_saturated_by_chunks_is_not_replaced() {
    run_with_cluster(ClusterOptions { parameter_count: 16 << 10, ..create_options() }, async |cluster| {
        let index = find_follower(&cluster).await;
        cluster.network.limit_link(&format_host(index), 1e5);
        let deadline = Instant::now() + 10 * REPLACEMENT_DELAY;
        let submit_deltas = async {
            while Instant::now() < deadline {
                join_all((0..8).map(|site_index| cluster.submit_accepted(site_index))).await;
                cluster.admin.close_round().await.unwrap();
                sleep(REPLACEMENT_DELAY).await;
            }
        };
        tokio::join!(biased; assert_placement_is_stable(&cluster), submit_deltas);
    });
}

#[test]
fn disks_without_space_for_a_test_chunk_pass_the_test() {
    for full_count in [1, 5] {
        run_with_cluster(create_options(), async |cluster| {
            set_free_bytes(&cluster, 0..full_count, 48 << 10);
            sleep(10 * REPLACEMENT_DELAY).await;
            let status = cluster.admin.get_status().await.unwrap();
            assert!(status.nodes.iter().all(|node| node.is_voter), "{:?}", status.nodes);
            assert!(!status.problems.join("\n").contains("test chunk"), "{:?}", status.problems);
        });
    }
}

//! The ledger of six nodes in three zones, without an operator and before `replace_node_after`.

use std::time::Duration;

use moefed_protocol::status::ClusterStatus;
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use tokio::time::sleep;

const NODE_COUNT: u32 = 6;
/// Covers an election, the detection of the failure and the change of the voters.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(8);

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions { node_count: NODE_COUNT, zone_count: 3, ..Default::default() };
    options.settings.replace_node_after = Duration::from_secs(3600);
    options
}

/// Checks that every other node passes a read barrier, and returns the voters.
async fn verify_ledger_without(cluster: &TestCluster, down_nodes: &[u32]) -> Vec<u32> {
    let mut voters = Vec::new();
    for index in (0..NODE_COUNT).filter(|index| !down_nodes.contains(index)) {
        let node = cluster.get_node(index);
        node.call("site-0", "GET /v1/round", ()).await.unwrap();
        voters = list_voters(&node.call_json("operator", "GET /v1/status", ()).await.unwrap());
    }
    voters
}

fn list_voters(status: &ClusterStatus) -> Vec<u32> {
    status.nodes.iter().filter(|node| node.is_voter).map(|node| node.id.0).collect()
}

#[test]
fn any_two_nodes_lose_their_votes_and_the_others_resume_after_a_power_loss() {
    for pair in (0..NODE_COUNT).flat_map(|first| (0..first).map(move |second| [first, second])) {
        run_with_cluster(create_options(), async |cluster| {
            cluster.get_node(pair[0]).process.crash();
            cluster.get_node(pair[1]).process.pause();
            sleep(REPLACEMENT_TIMEOUT).await;
            let voters = verify_ledger_without(&cluster, &pair).await;
            assert!(voters.len() >= 3 && !voters.iter().any(|voter| pair.contains(voter)), "{pair:?}: {voters:?}");
            cluster.cut_power(0..NODE_COUNT as usize);
            for index in (0..NODE_COUNT).filter(|index| !pair.contains(index)) {
                cluster.start_node(index).await;
            }
            assert_eq!(verify_ledger_without(&cluster, &pair).await, voters);
        });
    }
}

#[test]
fn ledger_survives_a_zone_and_then_any_node_and_restores_the_zone_balance() {
    for (zone, node) in (0..3).flat_map(|zone| (0..NODE_COUNT).map(move |node| (zone, node))) {
        if node % 3 == zone {
            continue;
        }
        run_with_cluster(create_options(), async |cluster| {
            let down_nodes = [zone, zone + 3, node];
            for indexes in down_nodes.chunks(2) {
                cluster.cut_power(indexes.iter().map(|index| *index as usize));
                sleep(REPLACEMENT_TIMEOUT).await;
            }
            assert_eq!(verify_ledger_without(&cluster, &down_nodes).await.len(), 3);
            for index in down_nodes {
                cluster.start_node(index).await;
            }
            let is_balanced = |status: &ClusterStatus| {
                let voters = list_voters(status);
                voters.len() == 5 && (0..3).all(|zone| voters.iter().any(|voter| voter % 3 == zone))
            };
            cluster.wait_for_status("five voters in three zones", is_balanced).await;
        });
    }
}

//! The ledger of six nodes in three zones, without an operator and before `replace_node_after`.

use std::time::Duration;

use moefed_protocol::NodeId;
use moefed_protocol::api::Liveness;
use moefed_protocol::status::ClusterStatus;
use moefed_server::{Node, NodeError};
use moefed_test_cluster::{ClusterOptions, TestCluster, build_node_config, run_with_cluster, serve_node};
use tokio::time::{sleep, timeout};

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

async fn restart_service(cluster: &TestCluster, index: u32) -> Node {
    cluster.crash_node(index as usize);
    let (spec, mut service) = (cluster.options.create_node_spec(index), None);
    let start = cluster.start_service(index as usize, async |process, disk, transport| {
        let config = build_node_config(spec.id, cluster.options.list_node_specs());
        let node = process.run(Node::start(config, disk, transport)).await.unwrap()?;
        serve_node(&cluster.network, process, &spec, &node);
        Ok::<_, NodeError>(service.insert(node).get_api_router())
    });
    start.await.unwrap();
    service.unwrap()
}

#[test]
fn rolling_restart_beside_a_dead_node_stalls_no_read_and_no_submission() {
    run_with_cluster(create_options(), async |cluster| {
        let mut services = Vec::new();
        for index in 0..NODE_COUNT {
            services.push(restart_service(&cluster, index).await);
        }
        cluster.wait_until_ready().await;
        cluster.cut_power([0]);
        sleep(REPLACEMENT_TIMEOUT).await;
        for index in 1..NODE_COUNT {
            let (node, reader) = (cluster.get_node(index), cluster.get_node(index % 5 + 1));
            let restart_node = async {
                let service = services[index as usize].clone();
                node.process.run(async move { service.drain_requests().await }).await.unwrap();
                assert!(node.call("site-0", "GET /v1/round", ()).await.unwrap_err().code.is_retryable());
                // The same heartbeat is on its way to the other nodes.
                sleep(Duration::from_millis(5)).await;
                let liveness: Liveness = reader.call_json("site-0", "GET /v1/liveness", ()).await.unwrap();
                assert!(liveness.down_nodes.contains(&NodeId(index)), "{liveness:?}");
                node.process.crash();
                let submission = timeout(Duration::from_millis(200), cluster.submit_accepted(0));
                let receipt = submission.await.expect("the submission has stalled");
                cluster.verify_version(cluster.admin.close_round().await.unwrap(), &[receipt]).await;
                cluster.start_node(index).await;
                let is_ready = |status: &ClusterStatus| status.nodes[1..].iter().all(|node| node.ready);
                cluster.wait_for_status("the other nodes to be ready", is_ready).await;
            };
            let read_rounds = async {
                loop {
                    let read = timeout(Duration::from_millis(100), reader.call("site-0", "GET /v1/round", ()));
                    read.await.expect("the read has stalled").unwrap();
                    sleep(Duration::from_millis(20)).await;
                }
            };
            tokio::select! {
                biased;
                () = restart_node => {}
                () = read_rounds => {}
            }
        }
    });
}

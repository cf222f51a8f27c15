//! A node that is slow but answers delays a site once, and only briefly.

use std::time::Duration;

use moefed_test_cluster::TestCluster;
use tokio::time::{Instant, sleep, timeout};

use crate::failover::{CHUNK_COUNT, check_sync_with_each_faulty_node, measure_overhead};
use crate::workload::{EXPERT_COUNT, NODE_COUNT, create_input, publish_round, run_with_cluster};

/// The node's share of one submission takes more than 10 s at this rate.
const SLOW_BYTES_PER_SECOND: f64 = 1e5;
/// If every node has this rate, most majorities take several hundred milliseconds.
const OVERLOADED_BYTES_PER_SECOND: f64 = 2e5;

/// Uploads from site "south" until the status names node `name` as slow, and publishes the round.
async fn expose_slow_node(cluster: &TestCluster, name: &str) {
    cluster.network.limit_link(name, SLOW_BYTES_PER_SECOND);
    publish_round(cluster, 0..EXPERT_COUNT).await;
    let problems = cluster.admin.get_status().await.unwrap().problems;
    let slow_nodes: Vec<_> = problems.iter().filter_map(|problem| problem.split_once(" stores chunks later")).collect();
    assert!(matches!(slow_nodes[..], [(slow_name, _)] if slow_name == name), "{problems:?}");
}

#[test]
fn any_node_that_becomes_slow_during_an_upload_costs_less_than_a_second() {
    for index in 0..NODE_COUNT {
        run_with_cluster(async |cluster| {
            let fault = async {
                sleep(Duration::from_millis(200)).await;
                cluster.network.limit_link(&format!("node-{index}"), SLOW_BYTES_PER_SECOND);
            };
            let overhead = measure_overhead(&cluster, &cluster.create_site("north"), 20.0, 30, fault).await;
            assert!(overhead < 1.0, "{overhead} s with node {index}");
        });
    }
}

#[test]
fn download_leaves_a_slow_node_that_the_cluster_has_not_noticed() {
    check_sync_with_each_faulty_node(|cluster, node| cluster.network.limit_link(node, SLOW_BYTES_PER_SECOND));
}

#[test]
fn site_sends_no_chunk_to_a_node_that_another_site_has_exposed_as_slow() {
    run_with_cluster(async |cluster| {
        expose_slow_node(&cluster, "node-3").await;
        let north = cluster.create_site("north");
        north.open().await.submit(create_input(1, 0..EXPERT_COUNT, 1)).await.unwrap();
        let uploads: Vec<_> =
            north.link.take_requests().into_iter().filter(|request| request.contains("PUT")).collect();
        assert_eq!(uploads.len(), CHUNK_COUNT);
        assert!(uploads.iter().all(|request| !request.contains("//node-3:")), "{uploads:?}");
    });
}

#[test]
fn chunk_is_sent_once_while_it_waits_for_the_slower_of_the_two_usable_replicas() {
    run_with_cluster(async |cluster| {
        expose_slow_node(&cluster, "node-3").await;
        cluster.network.limit_link("node-2", 10.0 * SLOW_BYTES_PER_SECOND);
        let north = cluster.create_site("north");
        north.open().await.submit(create_input(1, 0..EXPERT_COUNT, 1)).await.unwrap();
        let requests = north.link.take_requests();
        // Stripe `s` is on the three nodes from `3 * s`, so these are on nodes 2 and 3.
        for stripe in (0..CHUNK_COUNT).filter(|stripe| matches!(3 * stripe % NODE_COUNT, 1 | 2)) {
            let upload_count =
                requests.iter().filter(|request| request.ends_with(&format!("/chunks/{stripe}"))).count();
            assert_eq!(upload_count, 1, "stripe {stripe}");
        }
    });
}

#[test]
fn upload_leaves_a_node_that_cannot_reach_its_peers_although_another_replica_is_slow() {
    run_with_cluster(async |cluster| {
        expose_slow_node(&cluster, "node-3").await;
        cluster.network.limit_link("node-3", f64::INFINITY);
        cluster.wait_until_ready().await;
        let leader = cluster.admin.get_status().await.unwrap().ledger_leader.unwrap();
        let blocked_node = if leader == "node-2" { "node-4" } else { "node-2" };
        (0..NODE_COUNT).for_each(|index| cluster.network.block_connections(blocked_node, &format!("node-{index}")));
        let (site, started_at) = (cluster.create_site("north").open().await, Instant::now());
        site.submit(create_input(1, 0..EXPERT_COUNT, 1)).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
    });
}

#[test]
fn overloaded_cluster_names_no_node_as_slow() {
    run_with_cluster(async |cluster| {
        let (north, south) = (cluster.create_site("north"), cluster.create_site("south"));
        let (north_site, south_site) = (north.open().await, south.open().await);
        for index in 0..NODE_COUNT {
            cluster.network.limit_link(&format!("node-{index}"), OVERLOADED_BYTES_PER_SECOND);
        }
        let submit_later = async {
            sleep(Duration::from_secs(2)).await;
            south_site.submit(create_input(0, 0..EXPERT_COUNT, 2)).await
        };
        tokio::try_join!(biased; north_site.submit(create_input(0, 0..EXPERT_COUNT, 1)), submit_later).unwrap();
        let problems = cluster.admin.get_status().await.unwrap().problems;
        assert!(!problems.iter().any(|problem| problem.contains("stores chunks later")), "{problems:?}");
        // Hedged uploads must not multiply an overload.
        assert_eq!(south.link.take_request_count("/chunks/"), CHUNK_COUNT);
    });
}

#[test]
fn site_abandons_its_request_to_a_silent_node() {
    run_with_cluster(async |cluster| {
        let leader = cluster.admin.get_status().await.unwrap().ledger_leader.unwrap();
        let index = if leader == "node-2" { 3 } else { 2 };
        let process = &cluster.get_node(index as u32).process;
        let pause_node = async {
            process.pause();
            sleep(Duration::from_millis(1500)).await;
            process.resume();
        };
        let mut north = cluster.create_site("north");
        north.config.connection.addresses = vec![format!("node-{index}:1")];
        let site = north.open().await;
        site.sync(None).await.unwrap();
        north.link.take_requests();
        let get_round = timeout(Duration::from_millis(500), site.get_round());
        tokio::join!(biased; pause_node, get_round).1.expect("the request waits for the paused node").unwrap();
        let first_request = north.link.take_requests().into_iter().find(|request| request.contains("/v1/round"));
        assert!(first_request.unwrap().contains(&format!("//node-{index}:")));
    });
}

#[test]
fn node_forwards_no_download_to_a_slow_replica() {
    for index in 1..NODE_COUNT {
        run_with_cluster(async |cluster| {
            expose_slow_node(&cluster, &format!("node-{index}")).await;
            let mut north = cluster.create_site("north");
            north.config.connection.addresses.truncate(1);
            north.config.connection.connect_to_nodes = false;
            let (site, started_at) = (north.open().await, Instant::now());
            site.sync(None).await.unwrap();
            // A read from the slow replica would be hedged after 300 ms.
            assert!(started_at.elapsed() < Duration::from_millis(300), "{:?} with node {index}", started_at.elapsed());
        });
    }
}

#[test]
fn slow_ledger_leader_transfers_its_leadership_and_catches_up_later() {
    run_with_cluster(async |cluster| {
        let slow_leader = cluster.admin.get_status().await.unwrap().ledger_leader.unwrap();
        expose_slow_node(&cluster, &slow_leader).await;
        sleep(Duration::from_secs(1)).await;
        assert_ne!(cluster.admin.get_status().await.unwrap().ledger_leader.unwrap(), slow_leader);
        cluster.wait_until_ready().await;
    });
}

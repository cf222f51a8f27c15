//! A slow node gives up the ledger's leadership, and only while it is slow.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;

use crate::workload::{EXPERT_COUNT, publish_round, run_with_cluster};

#[test]
fn formerly_slow_leader_keeps_the_leadership_when_it_gets_it_back() {
    run_with_cluster(async |cluster| {
        let has_slow_node = async || {
            let problems = cluster.admin.get_status().await.unwrap().problems;
            problems.iter().any(|problem| problem.contains("stores chunks later"))
        };
        let (mut leader, mut former_leaders) = (cluster.find_leader().await, BTreeSet::new());
        while former_leaders.insert(leader) {
            let slow_leader = leader;
            cluster.network.limit_link(&format!("node-{slow_leader}"), 1e5);
            publish_round(&cluster, 0..EXPERT_COUNT).await;
            sleep(Duration::from_secs(2)).await;
            leader = cluster.find_leader().await;
            assert!(leader != slow_leader && has_slow_node().await, "node {leader} leads after node {slow_leader}");
            cluster.network.limit_link(&format!("node-{slow_leader}"), f64::INFINITY);
            while has_slow_node().await {
                for _ in 0..100 {
                    sleep(Duration::from_millis(100)).await;
                    assert_eq!(cluster.find_leader().await, leader);
                }
            }
        }
    });
}

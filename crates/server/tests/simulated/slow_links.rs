//! The status names the nodes whose links delay submissions.

use futures::future::join_all;
use moefed_platform::simulation::NetworkFaults;
use moefed_test_cluster::{ClusterOptions, format_host, run_with_cluster};

/// Limits the links of `slow_count` followers of three nodes, and returns how many of them the status names.
fn count_named_nodes(slow_count: u32) -> usize {
    let mut named_count = 0;
    run_with_cluster(
        ClusterOptions { node_count: 3, parameter_count: 16 << 10, ..Default::default() },
        async |cluster| {
            let leader = cluster.find_leader().await;
            let slow_hosts = Vec::from_iter((1..=slow_count).map(|offset| format_host((leader + offset) % 3)));
            slow_hosts.iter().for_each(|host| cluster.network.limit_link(host, 1e5));
            for site_index in 0..6 {
                cluster.submit_accepted(site_index).await;
            }
            let problems = cluster.admin.get_status().await.unwrap().problems.join("\n");
            named_count =
                slow_hosts.iter().filter(|host| problems.contains(&format!("{host} stores chunks later"))).count();
        },
    );
    named_count
}

#[test]
fn status_names_one_slow_link_of_three() {
    assert_eq!(count_named_nodes(1), 1);
}

/// Known issue N22b. Every copy between two nodes passes a slow link.
#[test]
#[should_panic(expected = "the status names 0 of 2 slow nodes")]
fn status_names_two_slow_links_of_three() {
    let named_count = count_named_nodes(2);
    assert!(named_count == 2, "the status names {named_count} of 2 slow nodes");
}

/// Known issue M4. Random delays of a few messages to one node suffice for two reports.
#[test]
#[should_panic(expected = "stores chunks later")]
fn status_names_no_node_if_all_links_lose_and_delay_messages_equally() {
    run_with_cluster(ClusterOptions { node_count: 4, ..Default::default() }, async |cluster| {
        let faults = NetworkFaults { loss_probability: 0.01, stall_probability: 0.01, ..Default::default() };
        cluster.network.set_faults(faults);
        for _ in 0..100 {
            join_all((0..8).map(|site_index| cluster.submit_accepted(site_index))).await;
            cluster.admin.close_round().await.unwrap();
            let problems = cluster.admin.get_status().await.unwrap().problems.join("\n");
            assert!(!problems.contains("stores chunks later"), "{problems}");
        }
    });
}

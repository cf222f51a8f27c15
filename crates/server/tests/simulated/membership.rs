//! Changes of membership while two sites run verified rounds without a pause.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use moefed_protocol::admin::{ActionRequest, AdminAction};
use moefed_protocol::api::RoundInfo;
use moefed_protocol::status::ClusterStatus;
use moefed_server::Node;
use moefed_test_cluster::{
    ClusterOptions, TestCluster, build_node_config, list_node_specs, parse_node_index, run_with_cluster, serve_node,
};

use crate::requests::RawSubmission;

/// Runs rounds from before `change` starts until one has begun after it ended.
async fn run_rounds_during(cluster: &TestCluster, change: impl Future<Output = ()>) {
    cluster.run_round().await;
    let is_finished = Cell::new(false);
    let run_rounds = async {
        while !is_finished.get() {
            cluster.run_round().await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        cluster.run_round().await;
    };
    tokio::join!(biased; run_rounds, async {
        change.await;
        is_finished.set(true);
    });
}

fn list_holders(status: &ClusterStatus) -> Vec<u32> {
    status.nodes.iter().filter(|node| node.stripe_count > 0).map(|node| node.id.0).collect()
}

fn list_voters(status: &ClusterStatus) -> Vec<u32> {
    status.nodes.iter().filter(|node| node.is_voter).map(|node| node.id.0).collect()
}

/// Waits until exactly `holders` hold stripes, all of them ready, with no move in progress.
async fn wait_for_holders(cluster: &TestCluster, holders: &[u32]) -> ClusterStatus {
    let is_settled = |status: &ClusterStatus| {
        list_holders(status) == holders
            && status.nodes.iter().all(|node| node.ready || node.stripe_count == 0)
            && !status.problems.iter().any(|problem| problem.contains("moving"))
    };
    cluster.wait_for_status(&format!("nodes {holders:?} to hold the stripes"), is_settled).await
}

pub async fn add_node(cluster: &TestCluster, index: u32) {
    cluster.start_node(index).await;
    cluster.execute_action(AdminAction::AddNode { node: cluster.options.create_node_spec(index) }).await;
}

fn create_options(node_count: u32, zone_count: u32) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, zone_count, ..Default::default() };
    options.settings.replace_node_after = Duration::from_secs(8);
    options
}

#[test]
fn added_nodes_take_stripes_and_votes() {
    run_with_cluster(create_options(3, 0), async |cluster| {
        run_rounds_during(&cluster, async {
            add_node(&cluster, 3).await;
            add_node(&cluster, 4).await;
            assert_eq!(list_voters(&wait_for_holders(&cluster, &[0, 1, 2, 3, 4]).await), [0, 1, 2, 3, 4]);
        })
        .await;
        // The ledger survives the loss of two voters only if the new ones really vote.
        [0, 1].into_iter().for_each(|index| cluster.get_node(index).process.crash());
        cluster.execute_action(AdminAction::PauseRounds).await;
    });
}

#[test]
fn stripes_follow_the_capacity_that_a_node_is_restarted_with() {
    run_with_cluster(create_options(6, 0), async |cluster| {
        run_rounds_during(&cluster, async {
            // The nodes share 27 replicas, and the planner is greedy, so it can end one stripe from the exact share.
            for (percent, expected_count) in [(20, 1), (250, 9)] {
                let capacity = Some(percent.try_into().unwrap());
                cluster.start_node_with_capacity(5, capacity).await;
                let has_share = |status: &ClusterStatus| {
                    status.nodes[5].capacity == capacity && status.nodes[5].stripe_count.abs_diff(expected_count) <= 1
                };
                cluster.wait_for_status(&format!("node 5 to hold {expected_count} stripes"), has_share).await;
                wait_for_holders(&cluster, &[0, 1, 2, 3, 4, 5]).await;
            }
        })
        .await;
    });
}

#[test]
fn single_node_grows_into_a_cluster_that_survives_its_loss() {
    run_with_cluster(create_options(1, 0), async |cluster| {
        run_rounds_during(&cluster, async {
            add_node(&cluster, 1).await;
            add_node(&cluster, 2).await;
            let has_three_replicas = |status: &ClusterStatus| status.nodes.iter().all(|node| node.stripe_count == 9);
            cluster.wait_for_status("three replicas", has_three_replicas).await;
            wait_for_holders(&cluster, &[0, 1, 2]).await;
        })
        .await;
        cluster.get_node(0).process.crash();
        // The operator's configuration names the first node only.
        let node = cluster.get_node(1);
        let round: RoundInfo = node.call_json("site-0", "GET /v1/round", ()).await.unwrap();
        let receipt = RawSubmission::new(&cluster, 0, round.version.0, &[1]).submit(&node).await.unwrap();
        let close = ActionRequest {
            request_id: 1,
            expected_settings: None,
            action: AdminAction::CloseRound { round: round.open_round },
        };
        node.call("operator", "POST /v1/actions", serde_json::to_vec(&close).unwrap()).await.unwrap();
        let endpoint = format!("GET /v1/round?min_version={}&wait_ms=60000", round.open_round);
        assert_eq!(Some(node.call_json::<RoundInfo>("site-0", &endpoint, ()).await.unwrap().version), receipt.round);
    });
}

#[test]
fn voters_do_not_shrink_to_a_set_whose_majority_has_just_crashed() {
    run_with_cluster(create_options(5, 0), async |cluster| {
        assert_eq!(cluster.find_leader().await, 0);
        let execute_action = async |request_id, action| {
            let body = serde_json::to_vec(&ActionRequest { request_id, expected_settings: None, action }).unwrap();
            cluster.get_node(0).call("operator", "POST /v1/actions", body).await.unwrap();
        };
        [1, 2].into_iter().for_each(|index| cluster.get_node(index).process.crash());
        // The desired voters are now nodes 0, 1 and 2.
        execute_action(1, AdminAction::DrainNode { name: "node-4".into() }).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        execute_action(2, AdminAction::PauseRounds).await;
    });
}

#[test]
fn ledger_leader_is_drained_and_another_node_removed() {
    run_with_cluster(create_options(5, 0), async |cluster| {
        let drained = cluster.find_leader().await;
        let removed = (drained + 1) % 5;
        run_rounds_during(&cluster, async {
            cluster.execute_action(AdminAction::DrainNode { name: format!("node-{drained}") }).await;
            cluster.execute_action(AdminAction::RemoveNode { name: format!("node-{removed}") }).await;
            let remaining = Vec::from_iter((0..5).filter(|index| ![drained, removed].contains(index)));
            cluster.wait_for_status("the removal", |status| status.nodes.len() == 4).await;
            let status = wait_for_holders(&cluster, &remaining).await;
            assert_eq!((list_voters(&status), status.nodes.len()), (remaining, 4));
            assert_ne!(cluster.find_leader().await, drained);
            [drained, removed].into_iter().for_each(|index| cluster.get_node(index).process.crash());
        })
        .await;
    });
}

#[test]
fn dead_voters_are_replaced_one_after_another_until_no_original_majority_is_left() {
    run_with_cluster(create_options(8, 0), async |cluster| {
        run_rounds_during(&cluster, async {
            for dead in 0..3 {
                cluster.get_node(dead).process.crash();
                let status = wait_for_holders(&cluster, &Vec::from_iter(dead + 1..8)).await;
                assert_eq!(list_voters(&status), Vec::from_iter(dead + 1..dead + 6));
            }
        })
        .await;
    });
}

#[test]
fn move_to_a_node_that_dies_is_aborted() {
    run_with_cluster(create_options(3, 0), async |cluster| {
        run_rounds_during(&cluster, async {
            add_node(&cluster, 3).await;
            cluster.wait_for_problem("stripes are moving").await;
            cluster.get_node(3).process.crash();
            wait_for_holders(&cluster, &[0, 1, 2]).await;
        })
        .await;
    });
}

#[test]
fn loss_of_a_zone_stops_no_round_and_its_return_restores_one_replica_in_each_zone() {
    run_with_cluster(create_options(6, 3), async |cluster| {
        let zone = cluster.find_leader().await % 3;
        run_rounds_during(&cluster, async {
            [zone, zone + 3].into_iter().for_each(|index| cluster.get_node(index).process.crash());
            wait_for_holders(&cluster, &Vec::from_iter((0..6).filter(|index| index % 3 != zone))).await;
            for index in [zone, zone + 3] {
                cluster.get_node(index).disk.wipe();
                cluster.start_node(index).await;
            }
            let spans_all_zones = |status: &ClusterStatus| {
                let mut stripes = status.experts.iter().flat_map(|expert| &expert.stripes).chain(&status.gate);
                stripes.all(|stripe| {
                    BTreeSet::from_iter(stripe.replicas.iter().map(|name| parse_node_index(name) % 3)).len() == 3
                })
            };
            cluster.wait_for_status("a replica in each zone", spans_all_zones).await;
        })
        .await;
    });
}

/// Returns options under which a node that is down is not replaced during the test.
fn create_options_without_replacement(node_count: u32) -> ClusterOptions {
    let mut options = create_options(node_count, 0);
    options.settings.replace_node_after = Duration::from_secs(3600);
    options
}

#[test]
fn removed_voters_stay_listed_until_their_votes_have_moved() {
    for down_nodes in [&[5][..], &[5, 6, 7]] {
        run_with_cluster(create_options_without_replacement(5), async move |cluster| {
            for index in 5..8 {
                if !down_nodes.contains(&index) {
                    cluster.start_node(index).await;
                }
                cluster.execute_action(AdminAction::AddNode { node: cluster.options.create_node_spec(index) }).await;
            }
            // This node takes stripes, but is no desired voter.
            add_node(&cluster, 8).await;
            for index in 2..5 {
                cluster.execute_action(AdminAction::RemoveNode { name: format!("node-{index}") }).await;
            }
            let holders = Vec::from_iter([0, 1, 5, 6, 7, 8].into_iter().filter(|index| !down_nodes.contains(index)));
            cluster.wait_for_status("the stripes to move", |status| list_holders(status) == holders).await;
            tokio::time::sleep(Duration::from_secs(5)).await;
            let status = cluster.wait_for_status("a leader", |status| status.ledger_leader.is_some()).await;
            assert!(down_nodes.iter().all(|index| !list_voters(&status).contains(index)), "{:?}", status.nodes);
            assert_eq!(list_voters(&status).len(), 5);
            for index in 2..5 {
                let name = format!("node-{index}");
                let Some(node) = status.nodes.iter().find(|node| node.name == name) else {
                    cluster.get_node(index).process.crash();
                    continue;
                };
                assert!(node.is_voter && node.is_draining && !node.ready, "{node:?}");
                let is_reported = |problem: &String| problem.contains("still vote") && problem.contains(&name);
                assert!(status.problems.iter().any(is_reported), "{:?}", status.problems);
            }
            cluster.run_round().await;
            for index in down_nodes {
                cluster.start_node(*index).await;
            }
            let status = cluster.wait_for_status("the removals to end", |status| status.nodes.len() == 6).await;
            assert!(list_voters(&status).iter().all(|index| !(2..5).contains(index)));
            (2..5).for_each(|index| cluster.get_node(index).process.crash());
            cluster.run_round().await;
        });
    }
}

#[test]
fn shrinking_to_three_voters_keeps_no_voter_that_is_down() {
    run_with_cluster(create_options_without_replacement(5), async |cluster| {
        cluster.get_node(0).process.crash();
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.execute_action(AdminAction::RemoveNode { name: "node-4".into() }).await;
        let status = cluster.wait_for_status("three voters", |status| list_voters(status).len() == 3).await;
        assert_eq!(list_voters(&status), [1, 2, 3]);
        cluster.get_node(1).process.crash();
        cluster.execute_action(AdminAction::PauseRounds).await;
    });
}

#[test]
fn drain_beside_a_lost_node_promotes_the_surviving_learner() {
    run_with_cluster(create_options(7, 0), async |cluster| {
        [5, 6].into_iter().for_each(|index| cluster.get_node(index).process.crash());
        tokio::time::sleep(Duration::from_secs(1)).await;
        for index in 1..5 {
            cluster.execute_action(AdminAction::DrainNode { name: format!("node-{index}") }).await;
        }
        cluster.start_node(5).await;
        let is_ready = |status: &ClusterStatus| status.nodes[0].ready && status.nodes[5].ready;
        let voters = list_voters(&cluster.wait_for_status("the nodes in service to be ready", is_ready).await);
        assert!(matches!(voters[..], [0, 1..5, 5]), "{voters:?}");
    });
}

#[test]
fn removed_node_refuses_requests_without_waiting_for_a_leader() {
    run_with_cluster(create_options(4, 0), async |cluster| {
        let node = cluster.get_node(3);
        cluster.execute_action(AdminAction::RemoveNode { name: "node-3".into() }).await;
        let mut refusal_count = 0;
        while refusal_count < 50 {
            let reply =
                tokio::time::timeout(Duration::from_millis(100), node.call("site-0", "GET /v1/round", ())).await;
            refusal_count += u32::from(reply.expect("the removed node holds the request").is_err());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn removed_voter_that_no_other_configuration_lists_keeps_its_name() {
    run_with_cluster(create_options_without_replacement(3), async |cluster| {
        add_node(&cluster, 3).await;
        add_node(&cluster, 4).await;
        cluster.wait_for_status("five voters", |status| list_voters(status).len() == 5).await;
        cluster.execute_action(AdminAction::AddNode { node: cluster.options.create_node_spec(5) }).await;
        cluster.execute_action(AdminAction::RemoveNode { name: "node-3".into() }).await;
        tokio::time::sleep(Duration::from_secs(20)).await;
        let status: ClusterStatus = cluster.get_node(0).call_json("operator", "GET /v1/status", ()).await.unwrap();
        let node = &status.nodes[3];
        assert_eq!((&*node.name, node.is_voter, node.stripe_count), ("node-3", true, 0));
    });
}

#[test]
fn member_whose_configuration_lists_a_spare_serves_after_the_voters_are_replaced() {
    run_with_cluster(create_options(3, 0), async |cluster| {
        let start_member = async || {
            cluster.crash_node(3);
            let spec = cluster.options.create_node_spec(3);
            let config = build_node_config(spec.id, list_node_specs(5, 0));
            let start = cluster.start_service(3, async |process, disk, transport| {
                let node = process.run(Node::start(config, disk, transport)).await.unwrap();
                node.inspect(|node| serve_node(&cluster.network, process, &spec, node))
                    .map(|node| node.get_api_router())
            });
            start.await.unwrap();
        };
        start_member().await;
        cluster.execute_action(AdminAction::AddNode { node: cluster.options.create_node_spec(3) }).await;
        cluster.wait_until_ready().await;
        add_node(&cluster, 5).await;
        add_node(&cluster, 6).await;
        for index in 0..3 {
            cluster.execute_action(AdminAction::DrainNode { name: format!("node-{index}") }).await;
        }
        wait_for_holders(&cluster, &[3, 5, 6]).await;
        cluster.get_node(3).call("site-0", "GET /v1/round", ()).await.unwrap();
        start_member().await;
        cluster.wait_until_ready().await;
        cluster.get_node(3).call("site-0", "GET /v1/round", ()).await.unwrap();
    });
}

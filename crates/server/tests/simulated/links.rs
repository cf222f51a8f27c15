//! Faults of the leader's links that leave it a Raft quorum.

use std::time::Duration;

use futures::future::{join_all, select_all};
use moefed_platform::simulation::run_simulation;
use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::status::{ClusterStatus, StripeStatus};
use moefed_test_cluster::{
    ClusterOptions, TestCluster, create_input, create_source, format_host, get_test_seed, parse_node_index,
    run_with_cluster,
};
use tokio::time::{Instant, sleep, timeout};

use crate::monitoring::read_metric;
use crate::requests::RawSubmission;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// Checks that a round is published within `PROGRESS_TIMEOUT`, and that its leader then stays. Returns that leader.
async fn verify_progress(cluster: &TestCluster) -> u32 {
    let publish = async { (cluster.submit_accepted(0).await, cluster.admin.close_round().await.unwrap()) };
    let (receipt, version) = timeout(PROGRESS_TIMEOUT, publish).await.expect("no version within PROGRESS_TIMEOUT");
    cluster.verify_version(version, &[receipt]).await;
    let leader = cluster.find_leader().await;
    for _ in 0..3 {
        cluster.run_round().await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.find_leader().await, leader);
    }
    leader
}

fn block_inbound_connections(cluster: &TestCluster, index: u32) {
    let clients = ["site-0", "site-1", "operator"].map(String::from);
    for host in (0..cluster.options.node_count).map(format_host).chain(clients) {
        cluster.network.block_connections(&host, &format_host(index));
    }
}

#[test]
fn leader_that_accepts_no_connections_is_replaced() {
    for node_count in [3, 5, 9] {
        run_with_cluster(ClusterOptions { node_count, ..Default::default() }, async |cluster| {
            let leader = cluster.find_leader().await;
            block_inbound_connections(&cluster, leader);
            assert_ne!(verify_progress(&cluster).await, leader);
        });
    }
}

#[test]
fn leader_that_is_cut_off_from_two_replicas_of_a_stripe_is_replaced() {
    // Of nine nodes, 6 and 7 are learners.
    for (node_count, cut_nodes) in [(5, [1, 2]), (9, [6, 7])] {
        run_with_cluster(ClusterOptions { node_count, ..Default::default() }, async |cluster| {
            let leader = cluster.find_leader().await;
            for node in cut_nodes {
                assert_ne!(node, leader);
                cluster.network.partition_hosts(&format_host(leader), &format_host(node));
            }
            assert_ne!(verify_progress(&cluster).await, leader);
        });
    }
}

#[test]
fn voter_that_restarts_while_cut_off_from_the_leader_rejoins_when_rounds_need_it() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let leader = cluster.find_leader().await;
        let [restarted, crashed] = [1, 2].map(|offset| (leader + offset) % 5);
        cluster.network.block_connections(&format_host(restarted), &format_host(leader));
        cluster.start_node(restarted).await;
        cluster.get_node(crashed).process.crash();
        assert_ne!(verify_progress(&cluster).await, leader);
    });
}

#[test]
fn follower_that_is_cut_off_from_the_leader_alone_stays_in_service() {
    run_with_cluster(ClusterOptions { node_count: 3, ..Default::default() }, async |cluster| {
        let leader = cluster.find_leader().await;
        cluster.network.partition_hosts(&format_host(leader), &format_host((leader + 1) % 3));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(verify_progress(&cluster).await, (leader + 2) % 3);
        for index in 0..3 {
            cluster.get_node(index).call("site-0", "GET /v1/round", ()).await.unwrap();
        }
    });
}

#[test]
fn leader_stays_if_no_voter_has_better_links() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let leader = cluster.find_leader().await;
        let followers = [1, 2].map(|offset| (leader + offset) % 5);
        cluster.get_node(followers[0]).process.pause();
        assert_eq!(verify_progress(&cluster).await, leader);
        followers.into_iter().for_each(|index| cluster.get_node(index).process.crash());
        cluster.wait_for_problem("no majority of replicas").await;
        for _ in 0..10 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(cluster.find_leader().await, leader);
        }
    });
}

#[test]
fn leader_is_replaced_if_the_replicas_that_it_reaches_are_not_linked() {
    run_with_cluster(ClusterOptions { node_count: 4, zone_count: 3, ..Default::default() }, async |cluster| {
        // Node 3 is a learner in the zone of the leader, so its stripes need `cut_voter` or `successor`.
        let leader = cluster.find_leader().await;
        let [cut_voter, successor] = [1, 2].map(|offset| (leader + offset) % 3);
        cluster.network.partition_hosts(&format_host(leader), &format_host(cut_voter));
        cluster.network.partition_hosts(&format_host(successor), &format_host(3));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(verify_progress(&cluster).await, successor);
    });
}

#[test]
fn leader_without_inbound_connections_is_replaced_during_moves_to_an_isolated_node() {
    for delay_ms in [0, 100, 200, 300] {
        run_with_cluster(ClusterOptions { node_count: 3, ..Default::default() }, async |cluster| {
            let leader = cluster.find_leader().await;
            crate::membership::add_node(&cluster, 3).await;
            while !cluster.admin.get_status().await.unwrap().problems.concat().contains("stripes are moving") {}
            sleep(Duration::from_millis(delay_ms)).await;
            for host in (0..3).map(format_host) {
                cluster.network.block_connections(&host, &format_host(leader));
                cluster.network.partition_hosts(&host, &format_host(3));
            }
            assert_ne!(verify_progress(&cluster).await, leader);
        });
    }
}

#[test]
fn move_onto_a_leader_without_inbound_connections_completes_only_after_their_repair() {
    run_with_cluster(ClusterOptions { node_count: 4, ..Default::default() }, async |cluster| {
        let leader = cluster.find_leader().await;
        let get_status = async || -> ClusterStatus {
            cluster.get_node(leader).call_json("operator", "GET /v1/status", ()).await.unwrap()
        };
        let count_replicas = |status: &ClusterStatus| {
            let stripes = status.gate.iter().chain(status.experts.iter().flat_map(|expert| &expert.stripes));
            stripes.filter(|stripe| stripe.replicas.contains(&format_host(leader))).count()
        };
        let initial_count = count_replicas(&get_status().await);
        cluster.execute_action(AdminAction::DrainNode { name: format_host(3) }).await;
        // No follower can open a connection, so the leader has no successor.
        for source in (0..4).filter(|node| *node != leader) {
            for destination in (0..4).filter(|node| *node != source) {
                cluster.network.block_connections(&format_host(source), &format_host(destination));
            }
        }
        sleep(Duration::from_secs(3)).await;
        let status = get_status().await;
        assert_eq!(count_replicas(&status), initial_count);
        assert!(!status.nodes[leader as usize].shard.as_ref().unwrap().completed_moves.is_empty());
        cluster.network.heal_partitions();
        cluster.wait_for_status("the moves to complete", |status| count_replicas(status) > initial_count).await;
    });
}

/// Cuts a node off from the other replicas of one stripe, which only round 1 may change. Returns the duration of
/// the publication of round 2, which needs that node for another stripe.
fn measure_publication_beside_unreachable_stripe(is_stripe_changed: bool) -> Duration {
    let mut duration = Duration::ZERO;
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (status, leader) = (cluster.admin.get_status().await.unwrap(), cluster.find_leader().await);
        let stripes = status.gate.iter().chain(status.experts.iter().flat_map(|expert| &expert.stripes));
        let replicas: Vec<Vec<u32>> =
            stripes.map(|stripe| stripe.replicas.iter().map(|name| parse_node_index(name)).collect()).collect();
        let cut_replicas = replicas.iter().find(|nodes| !nodes.contains(&leader)).unwrap();
        let crashed_node = (0..5).find(|node| *node != leader && !cut_replicas.contains(node)).unwrap();
        let is_needed =
            |node: &&u32| replicas.iter().any(|nodes| nodes.contains(node) && nodes.contains(&crashed_node));
        let cut_node = *cut_replicas.iter().find(is_needed).unwrap();
        for node in cut_replicas.iter().filter(|node| **node != cut_node) {
            cluster.network.partition_hosts(&format_host(cut_node), &format_host(node));
        }
        let is_cut =
            |stripe: &StripeStatus| stripe.replicas.iter().all(|name| cut_replicas.contains(&parse_node_index(name)));
        for round in [1, 2] {
            let experts = status
                .experts
                .iter()
                .filter(|expert| (round == 1 && is_stripe_changed) || !expert.stripes.iter().any(is_cut));
            let experts = Vec::from_iter(experts.map(|expert| expert.index.0));
            let submission = RawSubmission::new(&cluster, 0, round - 1, &experts);
            submission.begin(&cluster.get_node(leader)).await.unwrap();
            for (index, chunk) in submission.manifest.chunks.iter().enumerate() {
                let nodes = &replicas[chunk.stripe.to_usize()];
                let node = nodes.iter().max_by_key(|node| (**node == crashed_node, **node != cut_node)).unwrap();
                submission.upload_chunk(&cluster.get_node(*node), index).await.unwrap();
            }
            submission.commit(&cluster.get_node(leader)).await.unwrap();
            if round == 2 {
                // The third copies complete.
                sleep(Duration::from_millis(100)).await;
                cluster.get_node(crashed_node).process.crash();
            }
            let started_at = Instant::now();
            assert_eq!(cluster.admin.close_round().await.unwrap(), Version(round));
            duration = started_at.elapsed();
        }
    });
    duration
}

/// Known issue XE3. A node begins a round's merge only after its fetches for the previous round have timed out.
#[test]
#[should_panic(expected = "bug XE3")]
fn publication_does_not_wait_for_a_fetch_of_the_previous_round() {
    let [control_duration, duration] = [false, true].map(measure_publication_beside_unreachable_stripe);
    assert!(control_duration < PROGRESS_TIMEOUT, "control_duration = {control_duration:?}");
    assert!(duration < PROGRESS_TIMEOUT, "bug XE3: duration = {duration:?}");
}

/// Runs a round over limited links, so that the next round usually has a byte limit.
async fn run_overloaded_round(cluster: &TestCluster) {
    let hosts = Vec::from_iter((0..cluster.options.node_count).map(format_host));
    let sites = join_all((0..cluster.options.sites.len()).map(|index| cluster.open_site(index))).await;
    hosts.iter().for_each(|host| cluster.network.limit_link(host, 300e3));
    join_all(
        sites.iter().zip(0..).map(async |(site, seed)| site.submit(create_input(Version(0), seed)).await.unwrap()),
    )
    .await;
    hosts.iter().for_each(|host| cluster.network.limit_link(host, f64::INFINITY));
    cluster.admin.wait_for_version(Version(1)).await.unwrap();
}

fn create_overload_options(site_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions { node_count: 7, parameter_count: 16 << 10, ..Default::default() };
    options.sites.truncate(site_count);
    options.settings.round_duration = Duration::from_secs(20);
    options
}

/// Each trial has its own seed, because the start of a cluster largely determines which voter wins an election.
fn run_overload_trial(trial_index: u64, site_count: usize, test: impl AsyncFnOnce(TestCluster)) {
    run_simulation(get_test_seed() + trial_index, async |simulation| {
        let cluster = TestCluster::start_empty(simulation, create_overload_options(site_count)).await;
        cluster.import_model(create_source(0)).await;
        test(cluster).await;
    });
}

/// Returns whether 40 simultaneous submissions complete within 300 s, which is about three times their usual duration.
fn complete_severe_overload(trial_index: u64) -> bool {
    let mut is_complete = false;
    run_overload_trial(trial_index, 40, async |cluster| {
        is_complete = timeout(Duration::from_secs(300), run_overloaded_round(&cluster)).await.is_ok();
    });
    is_complete
}

/// Without a transfer of the leadership no trial completes.
#[test]
fn leader_whose_link_is_full_of_repeated_appends_is_replaced() {
    assert!((0..30).any(complete_severe_overload));
}

/// Regression: copies of chunks time out in the links' queues, and their repetitions keep those full.
#[test]
fn submissions_complete_in_a_severe_congestion_of_all_links() {
    assert!((1..3).all(complete_severe_overload), "bug M2b: the submissions did not complete");
}

#[test]
#[ignore = "takes minutes"]
fn submissions_complete_in_a_severe_congestion_in_thirty_trials() {
    assert!((0..30).all(complete_severe_overload), "bug M2b: the submissions did not complete");
}

#[test]
fn new_leader_with_broken_links_is_replaced_in_time_despite_a_byte_limit() {
    // The election takes the other 3 s of `PROGRESS_TIMEOUT`.
    const MAX_FAULTY_TERM: Duration = Duration::from_secs(2);
    let measure_faulty_term = |trial_index: u64| {
        let mut term_duration = None;
        run_overload_trial(trial_index, 16, async |cluster| {
            run_overloaded_round(&cluster).await;
            // The replicas complete their copies.
            sleep(Duration::from_secs(5)).await;
            let (status, leader) = (cluster.admin.get_status().await.unwrap(), cluster.find_leader().await);
            if status.load.is_none_or(|load| load.max_upload_bytes.is_none()) {
                return;
            }
            let (mut voters, learners): (Vec<u32>, Vec<u32>) =
                (0..7).filter(|node| *node != leader).partition(|node| status.nodes[*node as usize].is_voter);
            let faulty_voter = voters.remove(trial_index as usize % 4);
            for node in (0..7).filter(|node| *node != leader) {
                cluster.network.block_route(&format_host(node), &format_host(leader));
            }
            // The voter must not inherit the leader's view, in which every other node is down.
            cluster.network.block_route(&format_host(leader), &format_host(faulty_voter));
            for node in learners.iter().chain(&voters[..1]) {
                cluster.network.block_connections(&format_host(faulty_voter), &format_host(*node));
            }
            // Each node has its own loop, because one without a leader delays its metrics.
            let wait_until_leader = async |node| {
                while read_metric(&cluster.get_node(node), "moefed_ledger_is_leader").await == 0.0 {
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let mut linked_leader = select_all(voters.iter().map(|node| Box::pin(wait_until_leader(*node))));
            let measure_term = async {
                tokio::select! {
                    biased;
                    _ = &mut linked_leader => return None,
                    () = wait_until_leader(faulty_voter) => {}
                }
                let elected_at = Instant::now();
                drop(linked_leader.await);
                Some(elected_at.elapsed())
            };
            term_duration =
                timeout(2 * PROGRESS_TIMEOUT, measure_term).await.expect("no voter with intact links leads");
        });
        term_duration
    };
    let term_duration = (0..40).find_map(measure_faulty_term).expect("the voter with broken links won no election");
    assert!(term_duration < MAX_FAULTY_TERM, "term_duration = {term_duration:?}");
}

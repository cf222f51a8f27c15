//! The close waits for the cluster's own delays, and for none that a site causes (P9).

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::RoundInfo;
use moefed_protocol::{ErrorCode, RefusalReason, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, format_host, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::monitoring::read_metric;
use crate::requests::RawSubmission;

fn create_options(node_count: u32) -> ClusterOptions {
    let mut options =
        ClusterOptions { node_count, sites: vec!["site-0".into(), "site-1".into()], ..Default::default() };
    options.settings.round_duration = Duration::from_secs(60);
    options
}

async fn sleep_until_before_deadline(cluster: &TestCluster, lead_ms: u64) {
    sleep(Duration::from_millis(cluster.admin.get_round().await.unwrap().remaining_ms.unwrap() - lead_ms)).await;
}

#[test]
fn close_after_an_outage_waits_for_a_site_that_has_only_a_refusal() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.run_round().await;
        let version = cluster.execute_action(AdminAction::RevertModel { version: Version(0) }).await.unwrap();
        cluster.admin.wait_for_version(version).await.unwrap();
        let refusal = RawSubmission::new(&cluster, 1, 1, &[1]).submit(&cluster.get_node(0)).await.unwrap();
        assert_eq!(refusal.reason, Some(RefusalReason::StaleBase));
        cluster.submit_accepted(0).await;
        sleep_until_before_deadline(&cluster, 3000).await;
        (0..3).for_each(|index| cluster.get_node(index).process.pause());
        sleep(Duration::from_secs(6)).await;
        (0..3).for_each(|index| cluster.get_node(index).process.resume());
        sleep(Duration::from_secs(3)).await;
        let receipt = RawSubmission::new(&cluster, 1, version.0, &[1]).submit(&cluster.get_node(0)).await.unwrap();
        assert_eq!(receipt.status, Verdict::Accepted);
    });
}

/// Round 1 has one submission, and the followers cannot write their stores from 6 s before its deadline.
async fn block_follower_stores(cluster: &TestCluster) {
    cluster.submit_accepted(0).await;
    let leader_index = cluster.find_leader().await;
    sleep_until_before_deadline(cluster, 6000).await;
    for index in (0..3).filter(|index| *index != leader_index) {
        cluster.get_node(index).disk.set_unwritable_directory(Some("/data/store"));
    }
}

#[test]
fn close_waits_while_a_stripe_has_no_writable_majority() {
    run_with_cluster(create_options(3), async |cluster| {
        let site = cluster.open_site(1).await;
        site.sync(None).await.unwrap();
        block_follower_stores(&cluster).await;
        let repair_stores = async {
            sleep(Duration::from_secs(8)).await;
            (0..3).for_each(|index| cluster.get_node(index).disk.set_unwritable_directory(None));
        };
        let (receipt, ()) = tokio::join!(biased; site.submit(create_input(Version(0), 1)), repair_stores);
        assert_eq!(receipt.unwrap().status, Verdict::Accepted);
    });
}

#[test]
fn unpublished_time_of_a_round_excludes_its_close_delay() {
    run_with_cluster(create_options(3), async |cluster| {
        block_follower_stores(&cluster).await;
        let leader_index = cluster.find_leader().await;
        (0..3).for_each(|index| cluster.get_node(index).process.pause());
        sleep(Duration::from_secs(70)).await;
        (0..3).for_each(|index| cluster.get_node(index).process.resume());
        sleep(Duration::from_secs(10)).await;
        let seconds = read_metric(&cluster.get_node(leader_index), "moefed_round_unpublished_seconds").await;
        assert!(0.0 < seconds && seconds <= 10.0, "round_unpublished_seconds = {seconds}");
    });
}

#[test]
fn requests_of_a_superseded_submission_do_not_wait_for_the_replicas() {
    run_with_cluster(create_options(3), async |cluster| {
        let leader = cluster.get_node(cluster.find_leader().await);
        let submissions = Vec::from_iter((0..20).map(|_| RawSubmission::new(&cluster, 1, 0, &[1])));
        for submission in &submissions[..2] {
            submission.begin(&leader).await.unwrap();
        }
        for window in submissions.windows(3) {
            let send_superseded_requests = async |index| {
                let node = cluster.get_node(index);
                tokio::join!(biased; window[0].commit(&node), window[0].upload_chunk(&node, 0))
            };
            let requests = async {
                tokio::join!(biased; window[2].begin(&leader), join_all((0..3).map(send_superseded_requests)))
            };
            timeout(Duration::from_millis(200), requests).await.expect("the wait counts as a delay").0.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
    });
}

#[test]
fn repeated_invalid_chunks_take_only_the_decoding_share_of_their_site() {
    // A site's share is 32 of these stripes.
    run_with_cluster(ClusterOptions { parameter_count: 64 << 10, ..create_options(3) }, async |cluster| {
        let (node, mut submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 1, 0, &[1]));
        submission.set_chunk(0, submission.chunks[0].slice(..80));
        submission.begin(&node).await.unwrap();
        let refusal_count = std::cell::Cell::new(0);
        let upload = async |_| {
            assert_eq!(submission.upload_chunk(&node, 0).await.unwrap_err().code, ErrorCode::InvalidInput);
            refusal_count.update(|count| count + 1);
        };
        let submit_other = async {
            let other_submission = RawSubmission::new(&cluster, 0, 0, &[1]);
            tokio::join!(biased; other_submission.submit(&node), sleep(Duration::from_millis(200))).0.unwrap();
            assert_eq!(refusal_count.get(), 32);
        };
        tokio::join!(biased; join_all((0..200).map(upload)), submit_other);
    });
}

#[test]
fn drained_node_that_is_down_delays_no_close() {
    let mut options = create_options(4);
    options.settings.replace_node_after = Duration::from_secs(8);
    run_with_cluster(options, async |cluster| {
        cluster.execute_action(AdminAction::DrainNode { name: "node-3".into() }).await;
        cluster.wait_for_status("the drain", |status| status.nodes[3].stripe_count == 0).await;
        cluster.get_node(3).process.crash();
        sleep(Duration::from_secs(150)).await;
        cluster.submit_accepted(0).await;
        sleep_until_before_deadline(&cluster, 1000).await;
        RawSubmission::new(&cluster, 1, 0, &[1]).begin(&cluster.get_node(0)).await.unwrap();
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!(record.closed_at_ms, record.due_at_ms);
    });
}

#[test]
fn node_that_stays_down_delays_no_later_close() {
    for (is_paused, has_begun) in [(true, true), (true, false), (false, true), (false, false)] {
        run_with_cluster(create_options(4), async |cluster| {
            let leader_index = cluster.find_leader().await;
            let (leader, follower) = (cluster.get_node(leader_index), cluster.get_node((leader_index + 1) % 4));
            if is_paused {
                follower.process.pause()
            } else {
                follower.process.crash()
            }
            cluster.submit_accepted(0).await;
            cluster.admin.wait_for_version(Version(1)).await.unwrap();
            RawSubmission::new(&cluster, 0, 1, &[1]).submit(&leader).await.unwrap();
            sleep_until_before_deadline(&cluster, 1000).await;
            if has_begun {
                RawSubmission::new(&cluster, 1, 1, &[1]).begin(&leader).await.unwrap();
            }
            cluster.admin.wait_for_version(Version(2)).await.unwrap();
            let record = cluster.admin.get_round_record(Version(2)).await.unwrap();
            assert_eq!(record.closed_at_ms, record.due_at_ms, "is_paused = {is_paused}, has_begun = {has_begun}");
        });
    }
}

/// The process has not synced, so it learns of the failure only when its first requests have met it.
#[test]
fn new_site_process_is_accepted_beside_a_node_that_fell_silent_in_an_earlier_round() {
    for node_index in 0..4 {
        run_with_cluster(create_options(4), async |cluster| {
            cluster.open_site(1).await.sync(None).await.unwrap();
            cluster.get_node(node_index).process.pause();
            cluster.submit_accepted(0).await;
            cluster.admin.wait_for_version(Version(1)).await.unwrap();
            cluster.submit_accepted(0).await;
            sleep_until_before_deadline(&cluster, 500).await;
            let receipt = cluster.open_site(1).await.submit(create_input(Version(1), 1)).await.unwrap();
            assert_eq!(receipt.status, Verdict::Accepted, "node_index = {node_index}");
        });
    }
}

/// Round 1 has one submission, and a running follower is removed `lead_ms` before its deadline.
async fn remove_follower_before_deadline(cluster: &TestCluster, lead_ms: u64) {
    cluster.submit_accepted(0).await;
    let name = format!("node-{}", (cluster.find_leader().await + 1) % 4);
    sleep_until_before_deadline(cluster, lead_ms).await;
    cluster.execute_action(AdminAction::RemoveNode { name }).await;
}

#[test]
fn close_waits_for_the_failover_from_a_node_that_has_just_been_removed() {
    for (removal_lead_ms, has_begun) in [(1500, true), (1500, false), (4000, true), (4000, false)] {
        run_with_cluster(create_options(4), async |cluster| {
            let leader = cluster.get_node(cluster.find_leader().await);
            remove_follower_before_deadline(&cluster, removal_lead_ms).await;
            sleep_until_before_deadline(&cluster, 300).await;
            let submission = RawSubmission::new(&cluster, 1, 0, &[1]);
            if has_begun {
                submission.begin(&leader).await.unwrap();
            }
            // The client repeats a request on another node after 1 s without a response.
            sleep(Duration::from_millis(1100)).await;
            let status = submission.submit(&leader).await.unwrap().status;
            assert_eq!(status, Verdict::Accepted, "removal_lead_ms = {removal_lead_ms}, has_begun = {has_begun}");
        });
    }
}

#[test]
fn node_that_was_removed_earlier_in_the_round_delays_no_close() {
    run_with_cluster(create_options(4), async |cluster| {
        let leader = cluster.get_node(cluster.find_leader().await);
        remove_follower_before_deadline(&cluster, 10_000).await;
        sleep_until_before_deadline(&cluster, 1000).await;
        RawSubmission::new(&cluster, 1, 0, &[1]).begin(&leader).await.unwrap();
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!(record.closed_at_ms, record.due_at_ms);
    });
}

#[test]
fn api_addresses_that_only_the_nodes_have_lost_stop_delaying_the_close() {
    run_with_cluster(create_options(3), async |cluster| {
        let leader_index = cluster.find_leader().await;
        sleep(Duration::from_secs(10)).await;
        // Sites use the leader's address, which it does not probe.
        let stopped_process = cluster.simulation.start_process("unreachable-api");
        for index in (0..3).filter(|index| *index != leader_index) {
            let address = cluster.options.create_node_spec(index).api_address;
            cluster.network.serve(&address, &stopped_process, |_| std::future::pending());
        }
        stopped_process.crash();
        let leader = cluster.get_node(leader_index);
        let mut delays_ms = Vec::new();
        for round in 1..=3 {
            RawSubmission::new(&cluster, 0, round - 1, &[1]).submit(&leader).await.unwrap();
            cluster.admin.wait_for_version(Version(round)).await.unwrap();
            let record = cluster.admin.get_round_record(Version(round)).await.unwrap();
            delays_ms.push(record.closed_at_ms.unwrap() - record.due_at_ms.unwrap());
        }
        assert!(delays_ms[0] >= 30_000 && delays_ms[2] == 0, "delays_ms = {delays_ms:?}");
    });
}

/// Applies `break_node` to a follower, and submits when a site would that tries it 0.3 s before the deadline.
fn check_failover_before_deadline(break_node: fn(&TestCluster, u32)) {
    // The fault's age covers the intervals during and between the follower's periodic read barriers.
    for fault_lead_ms in (3000..12_000).step_by(1000) {
        run_with_cluster(create_options(3), async |cluster| {
            cluster.submit_accepted(0).await;
            let follower = (cluster.find_leader().await + 1) % 3;
            sleep_until_before_deadline(&cluster, fault_lead_ms).await;
            break_node(&cluster, follower);
            sleep(Duration::from_millis(fault_lead_ms - 300)).await;
            // The client repeats a request on another node after 1 s without a response.
            sleep(Duration::from_millis(1100)).await;
            let other_node = cluster.get_node((follower + 1) % 3);
            let receipt = RawSubmission::new(&cluster, 1, 0, &[1]).submit(&other_node).await.unwrap();
            assert_eq!(receipt.status, Verdict::Accepted, "fault_lead_ms = {fault_lead_ms}");
        });
    }
}

#[test]
fn close_waits_for_the_failover_from_a_node_that_cannot_connect_to_its_peers() {
    check_failover_before_deadline(|cluster, node| {
        (0..3).for_each(|peer| cluster.network.block_connections(&format_host(node), &format_host(peer)));
    });
}

fn block_api_address(cluster: &TestCluster, node: u32) {
    let address = cluster.options.create_node_spec(node).api_address;
    cluster.network.serve(&address, &cluster.get_node(node).process, |_| std::future::pending());
}

#[test]
fn close_waits_for_the_failover_from_an_unreachable_api_address() {
    check_failover_before_deadline(block_api_address);
}

/// Submits once in time, and once 15 s after the deadline. Neither submission passes an API address.
async fn check_wait_for_api_outage(cluster: &TestCluster, node_index: u32) {
    let node = cluster.get_node(node_index);
    let receipt = RawSubmission::new(cluster, 0, 0, &[1]).submit(&node).await.unwrap();
    assert_eq!(receipt.status, Verdict::Accepted);
    let round = node.call_json::<RoundInfo>("site-1", "GET /v1/round", ()).await.unwrap();
    sleep(Duration::from_millis(round.remaining_ms.unwrap() + 15_000)).await;
    let receipt = RawSubmission::new(cluster, 1, 0, &[1]).submit(&node).await.unwrap();
    assert_eq!(receipt.status, Verdict::Accepted);
}

#[test]
fn close_waits_for_an_api_outage_that_begins_right_after_the_nodes_start() {
    for delay_ms in (200..=800).step_by(200) {
        run_with_cluster(create_options(3), async |cluster| {
            (0..3).for_each(|index| cluster.get_node(index).process.crash());
            join_all((0..3).map(|index| cluster.start_node(index))).await;
            sleep(Duration::from_millis(delay_ms)).await;
            (0..3).for_each(|index| block_api_address(&cluster, index));
            sleep(Duration::from_secs(10)).await;
            check_wait_for_api_outage(&cluster, 0).await;
        });
    }
}

#[test]
fn close_waits_for_an_api_outage_that_began_before_the_election_of_the_leader() {
    run_with_cluster(create_options(3), async |cluster| {
        let leader_index = cluster.find_leader().await;
        sleep_until_before_deadline(&cluster, 30_000).await;
        (0..3).for_each(|index| block_api_address(&cluster, index));
        cluster.get_node(leader_index).process.crash();
        sleep(Duration::from_secs(10)).await;
        check_wait_for_api_outage(&cluster, (leader_index + 1) % 3).await;
    });
}

/// Known issue UA10b. The leader cannot distinguish this address from one that only the nodes have no route to.
#[test]
#[should_panic(expected = "P9: the status is Deferred")]
fn close_waits_for_the_failover_from_an_api_address_that_has_long_been_unreachable() {
    run_with_cluster(create_options(3), async |cluster| {
        let leader_index = cluster.find_leader().await;
        block_api_address(&cluster, (leader_index + 1) % 3);
        sleep(Duration::from_secs(130)).await;
        let leader = cluster.get_node(leader_index);
        RawSubmission::new(&cluster, 0, 0, &[1]).submit(&leader).await.unwrap();
        sleep_until_before_deadline(&cluster, 300).await;
        sleep(Duration::from_millis(1100)).await;
        let status = RawSubmission::new(&cluster, 1, 0, &[1]).submit(&leader).await.unwrap().status;
        assert!(status == Verdict::Accepted, "P9: the status is {status:?}");
    });
}

#[test]
fn cancelled_requests_delay_no_close() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.submit_accepted(0).await;
        let follower = cluster.get_node((cluster.find_leader().await + 1) % 3);
        sleep_until_before_deadline(&cluster, 1500).await;
        assert!(follower.call("site-1", "GET /readyz", ()).now_or_never().is_none());
        assert!(RawSubmission::new(&cluster, 1, 0, &[1]).begin(&follower).now_or_never().is_none());
        sleep(Duration::from_secs(10)).await;
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!(record.closed_at_ms, record.due_at_ms);
    });
}

/// Known issue SE2. The simulated links deliver queued messages at the old rate, while later heartbeats pass at once.
#[test]
#[should_panic(expected = "P9: the status is Deferred")]
fn close_waits_for_chunks_that_are_still_in_transit_after_a_congestion() {
    run_with_cluster(ClusterOptions { parameter_count: 16 << 10, ..create_options(3) }, async |cluster| {
        cluster.submit_accepted(0).await;
        let site = cluster.create_site("site-1");
        site.link.set_shape(50.0, 30);
        let client = site.open().await;
        client.sync(None).await.unwrap();
        sleep_until_before_deadline(&cluster, 2500).await;
        let limit_links = |bytes_per_second| {
            (0..3).for_each(|index| cluster.network.limit_link(&format_host(index), bytes_per_second));
        };
        let congest_links = async {
            limit_links(10e3);
            sleep(Duration::from_secs(1)).await;
            limit_links(f64::INFINITY);
        };
        let (receipt, ()) = tokio::join!(biased; client.submit(create_input(Version(0), 1)), congest_links);
        let status = receipt.unwrap().status;
        assert!(status == Verdict::Accepted, "P9: the status is {status:?}");
    });
}

/// Known issue L5b. The nodes still reach each other's API addresses, so they have no evidence of the outage.
#[test]
#[should_panic(expected = "P9: the status is Deferred")]
fn close_waits_for_an_outage_of_a_firewall_that_only_sites_pass() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.submit_accepted(0).await;
        let site = cluster.open_site(1).await;
        site.sync(None).await.unwrap();
        sleep_until_before_deadline(&cluster, 3000).await;
        (0..3).for_each(|index| cluster.network.block_connections("site-1", &format_host(index)));
        let end_outage = async {
            sleep(Duration::from_secs(5)).await;
            cluster.network.heal_partitions();
        };
        let (receipt, ()) = tokio::join!(biased; site.submit(create_input(Version(0), 1)), end_outage);
        let status = receipt.unwrap().status;
        assert!(status == Verdict::Accepted, "P9: the status is {status:?}");
    });
}

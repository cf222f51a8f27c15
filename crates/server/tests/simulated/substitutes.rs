//! Stripes that lose two replicas. `crates/determinism` has the random cases.

use std::time::Duration;

use futures::future::join_all;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::{SubmissionState, WeightsFormat};
use moefed_protocol::status::{ClusterStatus, StripeStatus};
use moefed_protocol::{Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, format_host, parse_node_index, run_with_cluster};
use tokio::time::{Instant, sleep, timeout};

use crate::requests::{RawSubmission, unwrap_receipt};

const SECOND: Duration = Duration::from_secs(1);

/// The gate is on nodes 0 to 2, and expert 0 on nodes 3 to 5. Nodes 0 to 4 vote.
fn create_options() -> ClusterOptions {
    ClusterOptions { node_count: 6, zone_count: 3, ..Default::default() }
}

fn list_stripes(status: &ClusterStatus) -> Vec<StripeStatus> {
    status.gate.iter().chain(status.experts.iter().flat_map(|expert| &expert.stripes)).cloned().collect()
}

async fn wait_for_no_problem(cluster: &TestCluster) -> ClusterStatus {
    cluster.wait_for_status("no problem", |status| status.problems.is_empty()).await
}

#[test]
fn round_publishes_within_seconds_without_any_two_nodes_and_their_return_restores_the_placement() {
    for nodes in (0..6).flat_map(|first| (0..first).map(move |second| [first, second])) {
        run_with_cluster(create_options(), async |cluster| {
            let initial_stripes = list_stripes(&cluster.wait_until_ready().await);
            let early_receipt = cluster.submit_accepted(2).await;
            sleep(SECOND).await;
            nodes.into_iter().for_each(|index| cluster.get_node(index).process.crash());
            let publish = async { (cluster.submit_accepted(0).await, cluster.admin.close_round().await.unwrap()) };
            let (receipt, version) = timeout(4 * SECOND, publish).await.unwrap_or_else(|_| panic!("nodes {nodes:?}"));
            cluster.verify_version(version, &[early_receipt, receipt]).await;
            for index in nodes {
                cluster.get_node(index).disk.wipe();
                cluster.start_node(index).await;
            }
            assert_eq!(list_stripes(&wait_for_no_problem(&cluster).await), initial_stripes);
            assert!(cluster.admin.audit(version).await.unwrap().matches);
        });
    }
}

#[test]
fn requests_that_wait_for_paused_replicas_continue_on_the_substitute() {
    run_with_cluster(create_options(), async |cluster| {
        let node = cluster.get_node(3);
        let [uploaded, begun] = [0, 1].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &[0]));
        uploaded.begin(&node).await.unwrap();
        uploaded.upload_chunks(&node).await.unwrap();
        begun.begin(&node).await.unwrap();
        [4, 5].into_iter().for_each(|index| cluster.get_node(index).process.pause());
        let requests = async { tokio::try_join!(biased; uploaded.commit(&node), begun.upload_chunks(&node)) };
        let (state, ()) = timeout(2 * SECOND, requests).await.unwrap().unwrap();
        let receipts = [unwrap_receipt(state), unwrap_receipt(begun.commit(&node).await.unwrap())];
        cluster.close_and_verify_round(&receipts).await;
    });
}

#[test]
fn substitute_serves_the_round_at_once_and_fetches_the_history_at_the_repair_rate() {
    let mut options = create_options();
    options.resources.repair_bytes_per_second = 100;
    run_with_cluster(options, async |cluster| {
        cluster.run_round().await;
        cluster.run_round().await;
        let early_receipt = cluster.submit_accepted(2).await;
        sleep(SECOND).await;
        [4, 5].into_iter().for_each(|index| cluster.crash_node(index));
        let publish = async { (cluster.submit_accepted(0).await, cluster.admin.close_round().await.unwrap()) };
        let (receipt, version) = timeout(3 * SECOND, publish).await.unwrap();
        cluster.verify_version(version, &[early_receipt, receipt]).await;
        cluster.wait_for_problem("is fetching").await;
    });
}

#[test]
fn chunk_that_only_the_lost_nodes_hold_blocks_the_round_until_its_waiting_site_sends_it_again() {
    run_with_cluster(create_options(), async |cluster| {
        let sites = [cluster.open_site(0).await, cluster.open_site(1).await];
        let complete_submission = RawSubmission::new(&cluster, 2, 0, &[0]);
        let mut receipts = vec![complete_submission.submit(&cluster.get_node(3)).await.unwrap()];
        sleep(SECOND).await;
        cluster.crash_node(5);
        for (site, seed) in sites.iter().zip(0..) {
            receipts.push(site.submit(create_input(Version(0), seed)).await.unwrap());
        }
        assert!(receipts.iter().all(|receipt| receipt.status == Verdict::Accepted));
        let wait_for_version = |index: usize| sites[index].sync_in_format(Version(1), None, WeightsFormat::F32);
        let fail_nodes = async {
            sleep(SECOND / 10).await;
            [3, 4].into_iter().for_each(|index| cluster.get_node(index).process.pause());
            cluster.start_node(5).await;
            cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
            sleep(4 * SECOND).await;
            // The first site has been waiting for the version, and so has sent its chunks already.
            let problems = cluster.admin.get_status().await.unwrap().problems.concat();
            assert!(problems.contains("Site site-1 uploads") && !problems.contains("site-0"), "{problems}");
            let state = complete_submission.look_up(&cluster.get_node(0)).await.unwrap();
            assert!(matches!(state, SubmissionState::Decided { lost_stripes, .. } if lost_stripes.is_empty()));
            timeout(2 * SECOND, wait_for_version(1)).await.unwrap().unwrap();
        };
        tokio::join!(biased; wait_for_version(0), fail_nodes).0.unwrap();
        cluster.verify_version(Version(1), &receipts).await;
    });
}

#[test]
fn lost_nodes_are_replaced_by_their_substitutes_and_can_be_removed() {
    let mut options = create_options();
    options.settings.replace_node_after = 10 * SECOND;
    run_with_cluster(options, async |cluster| {
        let receipts = cluster.run_round().await;
        sleep(SECOND).await;
        [4, 5].into_iter().for_each(|index| cluster.crash_node(index));
        cluster.wait_for_problem("have substitutes").await;
        let substitutes = list_stripes(&cluster.admin.get_status().await.unwrap());
        for name in [4, 5].map(format_host) {
            cluster.execute_action(AdminAction::RemoveNode { name }).await;
        }
        for (stripe, earlier) in list_stripes(&wait_for_no_problem(&cluster).await).iter().zip(substitutes) {
            assert!(earlier.substitutes.iter().all(|name| stripe.replicas.contains(name)), "{earlier:?}, {stripe:?}");
        }
        cluster.verify_version(Version(1), &receipts).await;
        cluster.run_round().await;
    });
}

#[test]
fn lost_substitute_is_substituted() {
    run_with_cluster(ClusterOptions { node_count: 9, ..Default::default() }, async |cluster| {
        let early_receipt = cluster.submit_accepted(2).await;
        sleep(SECOND).await;
        [7, 8].into_iter().for_each(|index| cluster.crash_node(index));
        cluster.wait_for_problem("have substitutes").await;
        let status = cluster.admin.get_status().await.unwrap();
        cluster.crash_node(parse_node_index(&status.experts[1].stripes[0].substitutes[0]) as usize);
        let receipt = timeout(4 * SECOND, cluster.submit_accepted(0)).await.unwrap();
        cluster.close_and_verify_round(&[early_receipt, receipt]).await;
    });
}

#[test]
fn failure_during_a_replacement_waits_for_no_history() {
    let mut options = create_options();
    options.settings.replace_node_after = 10 * SECOND;
    options.resources.repair_bytes_per_second = 100;
    run_with_cluster(options, async |cluster| {
        cluster.run_round().await;
        cluster.run_round().await;
        sleep(SECOND).await;
        cluster.crash_node(5);
        cluster.wait_for_problem("stripes are moving").await;
        cluster.crash_node(4);
        let started_at = Instant::now();
        cluster.run_round().await;
        assert!(started_at.elapsed() < 4 * SECOND, "the round took {:?}", started_at.elapsed());
        let status = cluster.admin.get_status().await.unwrap();
        assert_eq!(status.experts[0].stripes[0].substitutes, ["node-2"], "expected the incoming node");
        assert!(status.problems.concat().contains("stripes are moving"));
    });
}

#[test]
fn commit_waits_for_a_substitute_on_a_slow_link_instead_of_asking_for_the_chunks_again() {
    run_with_cluster(ClusterOptions { parameter_count: 8 << 10, ..create_options() }, async |cluster| {
        let node = cluster.get_node(3);
        let submissions = Vec::from_iter((0..6).map(|index| RawSubmission::new(&cluster, index, 0, &[0, 2, 4, 6])));
        for submission in &submissions {
            submission.begin(&node).await.unwrap();
            submission.upload_chunks(&node).await.unwrap();
        }
        sleep(SECOND).await;
        // The survivor needs about 6 s for the weights and the chunks.
        cluster.network.limit_link(&format_host(3), 150e3);
        [4, 5].into_iter().for_each(|index| cluster.crash_node(index));
        cluster.wait_for_problem("have substitutes").await;
        let commit = async |submission: &RawSubmission| loop {
            if let Ok(state) = submission.commit(&cluster.get_node(0)).await {
                return unwrap_receipt(state);
            }
        };
        let receipts = timeout(8 * SECOND, join_all(submissions.iter().map(commit))).await.unwrap();
        cluster.close_and_verify_round(&receipts).await;
    });
}

//! A shard without a majority, a ledger without a quorum, full disks, lost chunks and paused nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::{Liveness, SubmissionState};
use moefed_protocol::status::ClusterStatus;
use moefed_protocol::{ErrorCode, NodeId, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use tokio::time::sleep;

use crate::full_disks::upload_chunks_with_retries;
use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

/// On nine nodes the gate is on nodes 0 to 2, expert 0 on 3 to 5, and expert 1 on 6 to 8. Nodes 0 to 4 vote.
fn create_nine_nodes() -> ClusterOptions {
    ClusterOptions { node_count: 9, ..Default::default() }
}

async fn list_down_nodes(cluster: &TestCluster, observer: u32) -> BTreeSet<NodeId> {
    cluster.get_node(observer).call_json::<Liveness>("site-0", "GET /v1/liveness", ()).await.unwrap().down_nodes
}

#[test]
fn shard_without_a_majority_delays_only_what_needs_it_and_the_round_publishes_when_it_returns() {
    run_with_cluster(create_nine_nodes(), async |cluster| {
        let node = cluster.get_node(0);
        let [early, uploaded, blocked] = [0, 1, 2].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &[1]));
        let early_receipt = early.submit(&node).await.unwrap();
        uploaded.begin(&node).await.unwrap();
        uploaded.upload_chunks(&node).await.unwrap();
        // An upload returns once two replicas have the chunk, and only node 6 will return.
        let get_received_bytes =
            |status: &ClusterStatus, index: usize| Some(status.nodes[index].shard.as_ref()?.received_chunk_bytes);
        let has_all_copies =
            |status: &ClusterStatus| (7..9).all(|it| get_received_bytes(status, it) == get_received_bytes(status, 6));
        cluster.wait_for_status("the third copies", has_all_copies).await;
        // No replica remains from which a substitute could fetch the weights.
        (6..9).for_each(|index| cluster.get_node(index).process.crash());
        assert_error(uploaded.commit(&node).await, ErrorCode::Unavailable, "expert 1 without node-6, node-7, node-8");
        assert_error(blocked.submit(&node).await, ErrorCode::Unavailable, "expert 1");
        let unaffected_receipt = RawSubmission::new(&cluster, 3, 0, &[0]).submit(&node).await.unwrap();
        cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
        cluster
            .wait_for_problem("no majority of replicas for expert 1, expert 4, expert 7 without node-6, node-7, node-8")
            .await;
        assert!(cluster.wait_for_problem("Round 1 is closed but not published").await.contains("expert 1"));
        cluster.start_node(6).await;
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        cluster.verify_version(Version(1), &[early_receipt, unaffected_receipt]).await;
        let late_receipts =
            [unwrap_receipt(uploaded.commit(&node).await.unwrap()), blocked.submit(&node).await.unwrap()];
        cluster.close_and_verify_round(&late_receipts).await;
    });
}

/// Cuts the power of all nodes at the leader's `step_count`th step after the close of round 1 is sent, and verifies the
/// round. Returns whether a client had seen its publication before the power loss.
fn lose_power_during_first_publication(step_count: u64) -> bool {
    let mut was_published = false;
    run_with_cluster(ClusterOptions { node_count: 3, ..Default::default() }, async |cluster| {
        let receipts = [cluster.submit_accepted(0).await, cluster.submit_accepted(1).await];
        let leader = cluster.get_node(cluster.find_leader().await).process;
        leader.crash_after_steps(Some(step_count));
        let close = async {
            cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
            cluster.admin.wait_for_version(Version(1)).await.unwrap();
            was_published = leader.is_alive();
        };
        let lose_power = async {
            leader.wait_for_exit().await;
            for node in (0..3).map(|index| cluster.get_node(index)) {
                node.process.crash();
                node.disk.lose_power();
            }
            for index in 0..3 {
                cluster.start_node(index).await;
            }
        };
        tokio::join!(biased; close, lose_power);
        assert_eq!(cluster.wait_until_ready().await.version, Version(1));
        cluster.verify_version(Version(1), &receipts).await;
        assert_eq!(cluster.run_round().await[0].round, Some(Version(2)));
    });
    was_published
}

#[test]
fn power_loss_at_any_step_of_the_first_publication_yields_that_version_once() {
    let step_count = (0..500).position(lose_power_during_first_publication).expect("a publication has under 500 steps");
    assert!(step_count > 10, "the close and the publication took only {step_count} steps");
}

#[test]
fn round_blocked_on_a_lost_chunk_names_it_and_takes_it_again() {
    run_with_cluster(create_nine_nodes(), async |cluster| {
        let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1]));
        cluster.get_node(8).process.crash();
        let snapshots = [6, 7].map(|index| (index, cluster.get_node(index).disk.take_snapshot()));
        let receipt = submission.submit(&node).await.unwrap();
        for (index, snapshot) in &snapshots {
            cluster.get_node(*index).process.crash();
            cluster.get_node(*index).disk.restore_snapshot(snapshot);
        }
        for index in 6..9 {
            cluster.start_node(index).await;
        }
        cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
        let problem = cluster.wait_for_problem("Round 1 needs stripe 2 of expert 1").await;
        assert!(problem.contains("site-0") && problem.contains(&receipt.submission_id.to_string()));
        sleep(Duration::from_secs(1)).await;
        let lost_stripes = vec![submission.manifest.chunks[1].stripe];
        assert_eq!(
            submission.look_up(&node).await,
            Ok(SubmissionState::Decided { receipt: receipt.clone(), lost_stripes })
        );
        submission.upload_chunk(&node, 1).await.unwrap();
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        cluster.verify_version(Version(1), &[receipt]).await;
    });
}

#[test]
fn node_without_a_quorum_gives_status_and_receipts_but_no_version_and_no_acknowledgement() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let [decided, uploaded] = [0, 1].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &[1]));
        let receipt = decided.submit(&node).await.unwrap();
        uploaded.begin(&node).await.unwrap();
        uploaded.upload_chunks(&node).await.unwrap();
        (2..5).for_each(|index| cluster.get_node(index).process.pause());
        cluster.wait_for_problem("The ledger has no leader").await;
        let status = cluster.admin.get_status().await.unwrap();
        assert_eq!((status.ledger_leader, status.nodes.len()), (None, 5));
        assert!(status.nodes.iter().all(|node| !node.ready && node.is_reachable == (node.id.0 < 2)));
        assert_eq!(unwrap_receipt(decided.look_up(&node).await.unwrap()), receipt);
        assert_eq!(uploaded.commit(&node).await.unwrap_err().code, ErrorCode::Unavailable);
        for endpoint in ["GET /v1/versions/latest", "GET /v1/round?min_version=1&wait_ms=60000", "GET /readyz"] {
            assert_eq!(node.call("site-0", endpoint, ()).await.unwrap_err().code, ErrorCode::Unavailable);
        }
        node.call("", "GET /healthz", ()).await.unwrap();
        (2..5).for_each(|index| cluster.get_node(index).process.resume());
        cluster.wait_until_ready().await;
        node.call("", "GET /readyz", ()).await.unwrap();
        cluster.close_and_verify_round(&[receipt, unwrap_receipt(uploaded.commit(&node).await.unwrap())]).await;
    });
}

#[test]
fn paused_node_is_reported_down_by_all_even_if_it_led_and_accuses_nobody_when_it_resumes() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        for offset in [1, 0] {
            let paused = (cluster.find_leader().await + offset) % 5;
            cluster.get_node(paused).process.pause();
            sleep(Duration::from_millis(750)).await;
            for _ in 0..30 {
                for observer in (0..5).filter(|index| *index != paused) {
                    assert_eq!(list_down_nodes(&cluster, observer).await, [NodeId(paused)].into());
                }
                sleep(Duration::from_millis(100)).await;
            }
            cluster.get_node(paused).process.resume();
            for _ in 0..40 {
                for observer in 0..5 {
                    assert!(list_down_nodes(&cluster, observer).await.is_subset(&[NodeId(paused)].into()));
                }
                sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(list_down_nodes(&cluster, paused).await, [].into());
        }
    });
}

#[test]
fn node_is_reported_down_only_after_four_silent_ticks() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let leader = cluster.find_leader().await;
        let follower = NodeId((leader + 1) % 5);
        let is_down_after_pause = async |pause_ms| {
            cluster.get_node(follower.0).process.pause();
            sleep(Duration::from_millis(pause_ms)).await;
            let is_down = list_down_nodes(&cluster, leader).await.contains(&follower);
            cluster.get_node(follower.0).process.resume();
            sleep(Duration::from_millis(500)).await;
            is_down
        };
        assert!(!is_down_after_pause(400).await);
        assert!(is_down_after_pause(750).await);
    });
}

#[test]
fn full_disks_refuse_new_submissions_at_their_begin_yet_publish_and_free_space() {
    let mut options = ClusterOptions { node_count: 3, parameter_count: 64 << 10, ..Default::default() };
    options.settings.round_duration = Duration::from_secs(90);
    options.resources.reserved_disk_bytes = 4 << 20;
    run_with_cluster(options, async |cluster| {
        let (node, experts) = (cluster.get_node(0), [0, 1, 2, 3, 4, 5, 6, 7]);
        let fill_disks = async |base_version| {
            let mut receipts = Vec::new();
            loop {
                sleep(Duration::from_secs(3)).await;
                let submission = RawSubmission::new(&cluster, receipts.len(), base_version, &experts);
                if let Err(error) = submission.begin(&node).await {
                    assert!(error.code == ErrorCode::DiskFull && error.retry_after_ms.is_some(), "{error:?}");
                    return receipts;
                }
                // Only this begin releases history, which the nodes must delete before they have space for the chunks.
                if base_version == 1 && receipts.is_empty() {
                    let audit_error = cluster.admin.audit(Version(1)).await.unwrap_err();
                    assert_eq!(audit_error.get_api_code(), Some(ErrorCode::Released));
                    upload_chunks_with_retries(&submission, &node).await;
                }
                receipts.push(submission.submit(&node).await.unwrap());
            }
        };
        for disk in (0..3).map(|index| cluster.get_node(index).disk) {
            disk.set_capacity_bytes(Some(disk.count_used_bytes() + (40 << 20)));
        }
        let first_receipts = fill_disks(0).await;
        assert!(first_receipts.len() > 5);
        cluster.close_and_verify_round(&first_receipts).await;
        cluster.wait_for_problem("lack disk space").await;
        // The retained round still fills the disks, so the next begin releases it.
        let second_receipts = fill_disks(1).await;
        assert!(second_receipts.len() > 5);
        cluster.close_and_verify_round(&second_receipts).await;
    });
}

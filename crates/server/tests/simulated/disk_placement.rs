//! Moves of stripes and votes between nodes whose disks are small or full.

use std::time::Duration;

use moefed_protocol::admin::AdminAction;
use moefed_protocol::layout::Striping;
use moefed_protocol::{Dtype, ErrorCode, ExpertIndex, ModelLayout, TensorInfo, TensorRole, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, parse_node_index, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::full_disks::*;
use crate::membership::add_node;
use crate::requests::RawSubmission;

fn create_four_node_options() -> ClusterOptions {
    let mut options = ClusterOptions { node_count: 4, ..create_options() };
    options.settings.replace_node_after = Duration::from_secs(8);
    options
}

async fn list_stripe_counts(cluster: &TestCluster) -> Vec<usize> {
    cluster.admin.get_status().await.unwrap().nodes.iter().map(|node| node.stripe_count).collect()
}

#[test]
fn replacement_of_a_node_leaves_the_reserve_and_ends_after_an_unpin() {
    run_with_cluster(create_four_node_options(), async |cluster| {
        publish_pinned_versions(&cluster, 30).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + 3 * MODEL_BYTES);
        let initial_bytes = cluster.get_node(0).disk.count_used_bytes();
        cluster.crash_node(3);
        sleep(Duration::from_secs(30)).await;
        assert!(cluster.get_node(0).disk.count_used_bytes() < initial_bytes + 3 * MODEL_BYTES);
        cluster.wait_for_problem("no other node has disk space for them").await;
        let receipt = timeout(Duration::from_secs(10), cluster.submit_accepted(0)).await.unwrap();
        cluster.close_and_verify_round(&[receipt]).await;
        unpin_versions(&cluster, 30).await;
        cluster.disable_version_history().await;
        cluster.wait_for_status("the replacement", |status| status.nodes[3].stripe_count == 0).await;
    });
}

#[test]
fn move_to_a_node_without_space_does_not_block_stripes_after_a_crash() {
    for is_full_before_move in [true, false] {
        let mut options = create_options();
        options.resources.repair_bytes_per_second = STRIPE_BYTES / 4;
        run_with_cluster(options, async |cluster| {
            publish_pinned_versions(&cluster, 3).await;
            add_node(&cluster, 3).await;
            if !is_full_before_move {
                cluster.wait_for_problem("stripes are moving").await;
            }
            set_free_bytes(&cluster, [3], RESERVED_BYTES / 2);
            sleep(Duration::from_secs(3)).await;
            cluster.crash_node(1);
            let receipt = timeout(Duration::from_secs(10), cluster.submit_accepted(0)).await.unwrap();
            assert!(cluster.admin.audit(Version(4)).await.unwrap().matches);
            cluster.close_and_verify_round(&[receipt]).await;
        });
    }
}

#[test]
fn node_with_a_small_disk_gives_stripes_away_and_does_not_take_them_back() {
    run_with_cluster(create_four_node_options(), async |cluster| {
        cluster.get_node(3).disk.set_capacity_bytes(Some(RESERVED_BYTES + 8 * MODEL_BYTES));
        publish_pinned_versions(&cluster, 14).await;
        cluster.wait_until_ready().await;
        let stripe_counts = list_stripe_counts(&cluster).await;
        assert!((1..5).contains(&stripe_counts[3]), "{stripe_counts:?}");
        for _ in 0..60 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(list_stripe_counts(&cluster).await, stripe_counts);
        }
    });
}

#[test]
fn voter_that_cannot_write_its_ledger_is_replaced() {
    run_with_cluster(create_four_node_options(), async |cluster| {
        for full_index in [1, cluster.find_leader().await] {
            cluster.get_node(full_index).disk.set_capacity_bytes(Some(0));
            cluster.execute_action(AdminAction::ResumeRounds).await;
            cluster
                .wait_for_status("the replacement", |status| {
                    let node = &status.nodes[full_index as usize];
                    !node.is_voter && node.stripe_count == 0
                })
                .await;
            cluster.run_round().await;
            cluster.get_node(full_index).disk.set_capacity_bytes(None);
            cluster.wait_for_status("its return", |status| status.nodes[full_index as usize].stripe_count > 0).await;
            cluster.wait_until_ready().await;
        }
    });
}

#[test]
fn status_says_that_voters_with_full_disks_block_rounds() {
    run_with_cluster(create_options(), async |cluster| {
        set_free_bytes(&cluster, [1, 2], 0);
        assert!(timeout(Duration::from_secs(3), cluster.admin.execute(AdminAction::ResumeRounds)).await.is_err());
        cluster.wait_for_problem("rounds are blocked: the disks of node-1, node-2 are full").await;
    });
}

#[test]
fn unpinned_history_yields_to_the_replacement_of_a_failed_node() {
    let mut options = create_four_node_options();
    options.settings.retained_rounds = 50;
    run_with_cluster(options, async |cluster| {
        for _ in 0..12 {
            publish_round(&cluster, &ALL_EXPERTS).await;
        }
        sleep(Duration::from_secs(1)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + 2 * MODEL_BYTES);
        cluster.crash_node(3);
        cluster.wait_for_status("the replacement", |status| status.nodes[3].stripe_count == 0).await;
        assert!(cluster.admin.audit(Version(12)).await.unwrap().matches);
    });
}

#[test]
fn full_majority_of_a_stripe_gives_it_to_nodes_with_space() {
    run_with_cluster(ClusterOptions { node_count: 6, ..create_options() }, async |cluster| {
        let replicas = &cluster.admin.get_status().await.unwrap().gate[0].replicas;
        set_free_bytes(&cluster, replicas[..2].iter().map(|name| parse_node_index(name)), RESERVED_BYTES / 2);
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(20), cluster.submit_accepted(0)).await.unwrap();
    });
}

#[test]
fn stored_chunks_of_stalled_submissions_yield_to_a_stripe_without_a_majority() {
    let mut options = ClusterOptions { node_count: 5, ..create_options() };
    options.settings.replace_node_after = Duration::from_secs(600);
    run_with_cluster(options, async |cluster| {
        let node = cluster.get_node(0);
        for site_index in 1..6 {
            let submission = RawSubmission::new(&cluster, site_index, 0, &ALL_EXPERTS);
            submission.begin(&node).await.unwrap();
            for chunk_index in 0..9 {
                submission.upload_chunk(&node, chunk_index).await.unwrap();
            }
        }
        sleep(Duration::from_secs(2)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + MODEL_BYTES - 2 * STRIPE_BYTES);
        cluster.crash_node(3);
        cluster.crash_node(4);
        sleep(Duration::from_secs(45)).await;
        let receipt = timeout(Duration::from_secs(1), cluster.submit_accepted(0)).await.unwrap();
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn submission_that_fits_no_node_moves_no_stripe() {
    run_with_cluster(create_four_node_options(), async |cluster| {
        let list_repaired_counts = async || {
            let nodes = cluster.admin.get_status().await.unwrap().nodes;
            Vec::from_iter(nodes.into_iter().map(|node| node.shard.unwrap().repaired_blob_count))
        };
        sleep(Duration::from_secs(7)).await;
        set_free_bytes(&cluster, 0..4, RESERVED_BYTES + MODEL_BYTES + 2 * STRIPE_BYTES);
        sleep(Duration::from_secs(7)).await;
        let expected_counts = list_repaired_counts().await;
        for _ in 0..30 {
            RawSubmission::new(&cluster, 0, 0, &ALL_EXPERTS).begin(&cluster.get_node(0)).await.unwrap_err();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(list_repaired_counts().await, expected_counts, "stripes were moved");
        }
    });
}

#[test]
fn history_yields_to_the_replacement_of_a_hot_stripe() {
    let mut options = create_four_node_options();
    options.settings.retained_rounds = 50;
    run_with_cluster(options, async |cluster| {
        for base_version in 0..6 {
            for site_index in 0..10 {
                let submission = RawSubmission::new(&cluster, site_index, base_version, &[6]);
                submission.submit(&cluster.get_node(0)).await.unwrap();
            }
            cluster.admin.close_round().await.unwrap();
        }
        sleep(Duration::from_secs(7)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + MODEL_BYTES + 60 * STRIPE_BYTES);
        cluster.crash_node(3);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(list_stripe_counts(&cluster).await[3], 0);
        assert!(cluster.admin.audit(Version(4)).await.unwrap().matches, "more history than required is released");
    });
}

#[test]
fn latest_round_of_a_finished_study_yields_to_a_replacement() {
    run_with_cluster(create_four_node_options(), async |cluster| {
        for site_index in 0..10 {
            RawSubmission::new(&cluster, site_index, 0, &ALL_EXPERTS).submit(&cluster.get_node(0)).await.unwrap();
        }
        cluster.admin.close_round().await.unwrap();
        cluster.execute_action(AdminAction::FinishStudy).await;
        sleep(Duration::from_secs(7)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + MODEL_BYTES);
        cluster.crash_node(3);
        cluster.wait_for_status("the replacement", |status| status.nodes[3].stripe_count == 0).await;
    });
}

/// Each expert and the gate have one stripe of `STRIPE_BYTES`.
fn create_six_node_options(expert_count: u32) -> ClusterOptions {
    let create_tensor = |name, role| TensorInfo { name, dtype: Dtype::F32, shape: vec![STRIPE_BYTES / 4], role };
    let experts = (0..expert_count).map(ExpertIndex);
    let tensors = experts.map(|expert| create_tensor(format!("experts.{expert}"), TensorRole::Expert { expert }));
    let tensors = tensors.chain([create_tensor("gate".into(), TensorRole::Shared)]).collect();
    let layout = ModelLayout::new(expert_count, tensors, Striping { stripe_count_multiple: 1, ..Striping::default() });
    ClusterOptions { node_count: 6, layout: Some(layout.unwrap()), ..create_options() }
}

/// Leaves two replicas of the gate `deficit_bytes` below their reserve, and the other nodes `spare_bytes` above it.
async fn fill_gate_majority(cluster: &TestCluster, deficit_bytes: u64, spare_bytes: u64) {
    sleep(Duration::from_secs(7)).await;
    let status = cluster.admin.get_status().await.unwrap();
    let full_indexes = Vec::from_iter(status.gate[0].replicas[..2].iter().map(|name| parse_node_index(name)));
    for (node, index) in status.nodes.iter().zip(0..) {
        let reserve_bytes = cluster.options.resources.reserved_disk_bytes + node.stripe_count as u64 * STRIPE_BYTES;
        let is_full = full_indexes.contains(&index);
        set_free_bytes(
            cluster,
            [index],
            if is_full { reserve_bytes - deficit_bytes } else { reserve_bytes + spare_bytes },
        );
    }
    sleep(Duration::from_secs(2)).await;
}

/// Retries `submission` every second until it has a receipt.
async fn submit_with_retries(cluster: &TestCluster, submission: RawSubmission) {
    while submission.submit(&cluster.get_node(0)).await.is_err() {
        sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn submission_that_fits_no_node_does_not_prevent_moves_for_a_smaller_one() {
    run_with_cluster(create_six_node_options(48), async |cluster| {
        fill_gate_majority(&cluster, 2 * STRIPE_BYTES, 20 * STRIPE_BYTES).await;
        let large_submission = RawSubmission::new(&cluster, 0, 0, &Vec::from_iter(0..48));
        let small_submission = RawSubmission::new(&cluster, 1, 0, &[0]);
        tokio::select! {
            biased;
            () = submit_with_retries(&cluster, large_submission) => panic!("the large submission fits"),
            () = submit_with_retries(&cluster, small_submission) => {}
            () = sleep(Duration::from_secs(120)) => panic!("the small submission is refused for 120 s"),
        }
    });
}

/// Calls `verify` after a site has retried for up to 120 s, with whether it got a receipt. Only a release of the latest
/// round gives the other nodes space for both the submission and the stripes of the two full nodes.
fn run_with_full_majority(verify: impl AsyncFnOnce(&TestCluster, bool)) {
    let mut options = create_six_node_options(24);
    options.resources.reserved_disk_bytes = 48 * STRIPE_BYTES;
    run_with_cluster(options, async |cluster| {
        let experts = Vec::from_iter(0..24);
        for site_index in 0..2 {
            RawSubmission::new(&cluster, site_index, 0, &experts).submit(&cluster.get_node(0)).await.unwrap();
        }
        cluster.admin.close_round().await.unwrap();
        fill_gate_majority(&cluster, 18 * STRIPE_BYTES, 10 * STRIPE_BYTES).await;
        let submission = RawSubmission::new(&cluster, 0, 1, &experts);
        let result = timeout(Duration::from_secs(120), submit_with_retries(&cluster, submission)).await;
        verify(&cluster, result.is_ok()).await;
    });
}

#[test]
fn latest_round_yields_to_moves_from_a_full_majority() {
    run_with_full_majority(async |cluster, _| {
        let audit_code = cluster.admin.audit(Version(1)).await.err().and_then(|error| error.get_api_code());
        assert_eq!(audit_code, Some(ErrorCode::Released), "round 1 is still retained");
    });
}

#[test]
fn moves_from_a_full_majority_end_the_refusals() {
    run_with_full_majority(async |_, has_receipt| assert!(has_receipt, "no receipt after 120 s"));
}

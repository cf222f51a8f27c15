//! Moves of stripes and votes between nodes whose disks are small or full.

use std::time::Duration;

use moefed_protocol::Version;
use moefed_protocol::admin::AdminAction;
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
            assert_eq!(list_repaired_counts().await, expected_counts);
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

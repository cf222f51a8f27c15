//! Stores whose files are unreadable, unwritable, corrupt or deleted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use moefed_platform::{FileSystem, OpenMode};
use moefed_protocol::admin::{ActionRequest, AdminAction};
use moefed_protocol::api::{RoundInfo, SubmissionState};
use moefed_protocol::layout::Striping;
use moefed_protocol::{ErrorCode, ModelLayout, NodeId, StripeIndex, Version};
use moefed_server::Node;
use moefed_test_cluster::{
    ClusterOptions, EXPERT_COUNT, Reply, TestCluster, TestNode, build_node_config, create_layout, create_values,
    run_with_cluster,
};
use tokio::time::sleep;

use crate::full_disks::{ALL_EXPERTS, publish_round};
use crate::membership::add_node;
use crate::monitoring::read_metric;
use crate::requests::RawSubmission;

const STORE_DIRECTORY: &str = "/data/store";

fn create_options(node_count: u32) -> ClusterOptions {
    let mut options = ClusterOptions { node_count, ..Default::default() };
    options.settings.replace_node_after = Duration::from_secs(8);
    options
}

fn list_nodes(cluster: &TestCluster) -> Vec<TestNode> {
    (0..3).map(|index| cluster.get_node(index)).collect()
}

fn list_segments(node: &TestNode, extension: &str) -> Vec<PathBuf> {
    let names = node.disk.list_directory(STORE_DIRECTORY.as_ref()).unwrap().into_iter();
    names.filter(|name| name.ends_with(extension)).map(|name| Path::new(STORE_DIRECTORY).join(name)).collect()
}

async fn seal_segments(cluster: &TestCluster) {
    for index in 0..3 {
        cluster.wait_until_ready().await;
        cluster.start_node(index).await;
    }
    cluster.wait_until_ready().await;
}

/// Crashes the node, and overwrites the start of stripe 3 of version 0.
fn corrupt_initial_weights(node: &TestNode) {
    node.process.crash();
    overwrite_initial_weights(node, StripeIndex(3));
}

fn overwrite_initial_weights(node: &TestNode, stripe: StripeIndex) {
    let values = create_values(0, stripe, 16);
    let prefix = bytemuck::cast_slice::<f32, u8>(&values);
    for path in &list_segments(node, "weights") {
        if let Some(offset) = node.disk.read_file(path).unwrap().windows(prefix.len()).position(|bytes| bytes == prefix)
        {
            node.disk.open(path, OpenMode::Existing).unwrap().write_all_at(&[0; 8], offset as u64).unwrap();
        }
    }
}

#[test]
fn transient_read_errors_on_every_replica_lose_nothing() {
    run_with_cluster(create_options(3), async |cluster| {
        let receipts = cluster.run_round().await;
        sleep(Duration::from_secs(1)).await;
        list_nodes(&cluster).iter().for_each(|node| node.disk.set_unreadable_directory(Some(STORE_DIRECTORY)));
        sleep(Duration::from_secs(40)).await;
        assert!(cluster.admin.get_status().await.unwrap().nodes.iter().all(|node| !node.ready));
        list_nodes(&cluster).iter().for_each(|node| node.disk.set_unreadable_directory(None));
        cluster.wait_until_ready().await;
        cluster.verify_version(Version(1), &receipts).await;
    });
}

#[test]
fn read_errors_at_the_start_lose_nothing() {
    run_with_cluster(create_options(3), async |cluster| {
        let (receipts, nodes) = (cluster.run_round().await, list_nodes(&cluster));
        nodes.iter().for_each(|node| node.process.crash());
        for (node, index) in nodes.iter().zip(0..) {
            node.disk.set_unreadable_directory(Some(STORE_DIRECTORY));
            cluster.start_node(index).await;
        }
        sleep(Duration::from_secs(20)).await;
        nodes.iter().for_each(|node| node.disk.set_unreadable_directory(None));
        cluster.wait_until_ready().await;
        cluster.verify_version(Version(1), &receipts).await;
    });
}

#[test]
fn moves_wait_for_old_weights_that_are_unreadable_on_every_replica() {
    for should_restart in [false, true] {
        run_with_cluster(create_options(3), async |cluster| {
            seal_segments(&cluster).await;
            for _ in 0..4 {
                publish_round(&cluster, &ALL_EXPERTS).await;
            }
            for (node, index) in list_nodes(&cluster).iter().zip(0..) {
                node.disk.set_unreadable_directory(list_segments(node, "weights")[0].to_str());
                if should_restart {
                    cluster.start_node(index).await;
                }
            }
            for index in 0..3 {
                add_node(&cluster, index + 3).await;
                cluster.execute_action(AdminAction::DrainNode { name: format!("node-{index}") }).await;
            }
            sleep(Duration::from_secs(40)).await;
            list_nodes(&cluster).iter().for_each(|node| node.disk.set_unreadable_directory(None));
            cluster.wait_until_ready().await;
            cluster.execute_action(AdminAction::RevertModel { version: Version(0) }).await;
            cluster.run_round().await;
        });
    }
}

#[test]
fn node_that_cannot_write_its_store_is_replaced_until_it_can() {
    run_with_cluster(create_options(4), async |cluster| {
        cluster.get_node(1).disk.set_unwritable_directory(Some(STORE_DIRECTORY));
        cluster.run_round().await;
        cluster.wait_for_status("the replacement", |status| status.nodes[1].stripe_count == 0).await;
        cluster.wait_for_problem("node-1 cannot store chunks or weights").await;
        cluster.get_node(1).disk.set_unwritable_directory(None);
        cluster.wait_for_status("the return", |status| status.nodes[1].stripe_count > 0).await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn leader_changes_do_not_postpone_the_replacement_of_a_node_that_cannot_write() {
    let mut options = create_options(5);
    options.settings.replace_node_after = Duration::from_secs(30);
    run_with_cluster(options, async |cluster| {
        let index = (cluster.find_leader().await + 1) % 5;
        cluster.get_node(index).disk.set_unwritable_directory(Some(STORE_DIRECTORY));
        cluster.run_round().await;
        for election_index in 0..5 {
            let leader = cluster.get_node(cluster.find_leader().await);
            leader.process.pause();
            sleep(Duration::from_secs(3)).await;
            leader.process.resume();
            sleep(Duration::from_secs(8)).await;
            let stripe_count = cluster.admin.get_status().await.unwrap().nodes[index as usize].stripe_count;
            assert!(election_index >= 2 || stripe_count > 0, "the node is replaced before replace_node_after");
            assert!(election_index < 4 || stripe_count == 0, "the node has {stripe_count} stripes");
        }
    });
}

#[test]
fn missing_weights_that_a_revert_republishes_count_once() {
    let mut options = ClusterOptions { node_count: 3, ..Default::default() };
    options.settings.retained_rounds = 10;
    run_with_cluster(options, async |cluster| {
        let node = cluster.get_node(1);
        let count_missing_blobs = async || {
            sleep(Duration::from_secs(10)).await;
            read_metric(&node, "moefed_missing_blobs").await
        };
        node.disk.set_unwritable_directory(Some(STORE_DIRECTORY));
        cluster.run_round().await;
        cluster.run_round().await;
        let expected_count = count_missing_blobs().await;
        assert!(expected_count > 0.0);
        cluster.execute_action(AdminAction::RevertModel { version: Version(1) }).await;
        assert_eq!(count_missing_blobs().await, expected_count);
        node.disk.set_unwritable_directory(None);
        assert_eq!(count_missing_blobs().await, 0.0);
    });
}

#[test]
fn chunk_in_a_deleted_segment_does_not_count_as_durable() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.run_round().await;
        sleep(Duration::from_secs(1)).await;
        let node = cluster.get_node(1);
        list_segments(&node, "chunks").iter().for_each(|path| node.disk.remove_file(path).unwrap());
        node.disk.sync_directory(STORE_DIRECTORY.as_ref()).unwrap();
        cluster.crash_node(2);
        let submission = RawSubmission::new(&cluster, 5, 1, &[0]);
        while submission.submit(&node).await.is_err() {}
        for chunk in &submission.chunks {
            assert!(node.disk.has_durable_file(|contents| contents.windows(chunk.len()).any(|bytes| bytes == chunk)));
        }
    });
}

#[test]
fn restarted_node_is_ready_only_after_it_has_verified_and_repaired_its_store() {
    run_with_cluster(create_options(3), async |cluster| {
        seal_segments(&cluster).await;
        for index in 0..3 {
            corrupt_initial_weights(&cluster.get_node(index));
            cluster.start_node(index).await;
            let report = cluster.wait_until_ready().await.nodes[index as usize].shard.clone().unwrap();
            assert_eq!((report.corrupt_blob_count, report.repaired_blob_count), (1, 1));
        }
        cluster.run_round().await;
    });
}

#[test]
fn lost_weights_of_an_old_version_are_reported_and_block_nothing() {
    run_with_cluster(create_options(3), async |cluster| {
        for _ in 0..4 {
            publish_round(&cluster, &ALL_EXPERTS).await;
        }
        seal_segments(&cluster).await;
        list_nodes(&cluster).iter().for_each(corrupt_initial_weights);
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        cluster.wait_for_problem("cannot be downloaded or reverted to: 0.").await;
        let error = cluster.admin.execute(AdminAction::RevertModel { version: Version(0) }).await.unwrap_err();
        assert_eq!(error.get_api_code(), Some(ErrorCode::Conflict));
        add_node(&cluster, 3).await;
        cluster.execute_action(AdminAction::RemoveNode { name: "node-2".into() }).await;
        cluster
            .wait_for_status("the removal", |status| {
                status.nodes.len() == 3 && status.nodes.iter().all(|node| node.ready)
            })
            .await;
        cluster.run_round().await;
    });
}

#[test]
fn lagging_node_does_not_report_the_latest_weights_as_released() {
    run_with_cluster(create_options(3), async |cluster| {
        let index = (cluster.find_leader().await + 1) % 3;
        cluster.isolate_node(index as usize);
        cluster.run_round().await;
        let hashes = cluster.admin.get_stripe_hashes(Version(1)).await.unwrap();
        let (node, endpoint) = (cluster.get_node(index), format!("GET /v1/weights/0/{}", hashes[0]));
        assert_eq!(node.call("site-0", &endpoint, ()).await.unwrap_err().code, ErrorCode::Unavailable);
        cluster.network.heal_partitions();
        cluster.wait_until_ready().await;
        node.call("site-0", &endpoint, ()).await.unwrap();
    });
}

#[test]
fn site_is_told_all_of_its_lost_chunks() {
    let tensors = create_layout(1024).get_spec().tensors.clone();
    let striping = Striping { stripe_count_multiple: 16, min_stripe_bytes: 256, ..Striping::default() };
    let layout = ModelLayout::new(EXPERT_COUNT, tensors, striping).unwrap();
    run_with_cluster(
        ClusterOptions { layout: Some(layout), parameter_count: 64, ..create_options(3) },
        async |cluster| {
            let submissions = [0, 1].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &ALL_EXPERTS));
            for submission in &submissions {
                submission.submit(&cluster.get_node(0)).await.unwrap();
            }
            let nodes = list_nodes(&cluster);
            nodes.iter().for_each(|node| node.process.crash());
            for (node, index) in nodes.iter().zip(0..) {
                list_segments(node, "chunks").iter().for_each(|path| node.disk.remove_file(path).unwrap());
                cluster.start_node(index).await;
            }
            cluster.wait_for_problem("MoefedChunksLost").await;
            sleep(Duration::from_secs(1)).await;
            for submission in submissions {
                let state = submission.begin(&cluster.get_node(0)).await.unwrap();
                assert!(matches!(state, SubmissionState::Decided { lost_stripes, .. } if lost_stripes.len() == 144));
            }
        },
    );
}

#[test]
fn data_directory_of_another_node_stays_unchanged() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.run_round().await;
        let owner = cluster.get_node(1);
        owner.process.crash();
        let expected_bytes = owner.disk.count_used_bytes();
        let config = build_node_config(NodeId(0), cluster.options.list_node_specs());
        assert!(Node::start(config, owner.disk.clone(), cluster.network.create_transport("node-1")).await.is_err());
        assert_eq!(owner.disk.count_used_bytes(), expected_bytes);
    });
}

#[test]
fn revert_needs_one_replica_of_each_segment_and_deleted_weights_count_as_lost() {
    for deleted_count in [2, 3] {
        run_with_cluster(create_options(3), async |cluster| {
            seal_segments(&cluster).await;
            let segments = Vec::from_iter(list_nodes(&cluster).iter().map(|node| list_segments(node, "weights")));
            for _ in 0..4 {
                publish_round(&cluster, &ALL_EXPERTS).await;
            }
            for (node, paths) in list_nodes(&cluster).iter().zip(segments).take(deleted_count) {
                paths.iter().for_each(|path| node.disk.remove_file(path).unwrap());
            }
            let result = cluster.admin.execute(AdminAction::RevertModel { version: Version(0) }).await;
            if deleted_count == 3 {
                assert_eq!(result.unwrap_err().get_api_code(), Some(ErrorCode::Conflict));
                cluster.wait_for_problem("cannot be downloaded or reverted to: 0. Moves").await;
                // A running node keeps the records of an absent segment, because the file may return.
                for index in 0..3 {
                    cluster.start_node(index).await;
                }
                cluster.wait_for_problem("cannot be downloaded or reverted to: 0. Rounds go on").await;
            } else {
                result.unwrap();
            }
            cluster.run_round().await;
        });
    }
}

/// Returns each node's segments with version 0, which shares no weights with a later retained version.
async fn isolate_initial_segments(cluster: &TestCluster) -> Vec<(TestNode, PathBuf)> {
    seal_segments(cluster).await;
    let list_node_segments =
        |node: TestNode| list_segments(&node, "weights").into_iter().map(move |path| (node.clone(), path));
    let segments = list_nodes(cluster).into_iter().flat_map(list_node_segments).collect();
    for _ in 0..4 {
        publish_round(cluster, &ALL_EXPERTS).await;
    }
    segments
}

#[test]
fn revert_does_not_count_a_replica_that_has_not_answered() {
    run_with_cluster(create_options(3), async |cluster| {
        for (node, path) in isolate_initial_segments(&cluster).await {
            node.disk.remove_file(&path).unwrap();
        }
        let leader = cluster.find_leader().await;
        cluster.crash_node((leader as usize + 1) % 3);
        let error = cluster.admin.execute(AdminAction::RevertModel { version: Version(0) }).await.unwrap_err();
        assert_eq!(error.get_api_code(), Some(ErrorCode::Conflict));
    });
}

#[test]
fn revert_does_not_take_an_empty_substitute_for_lost_weights() {
    run_with_cluster(ClusterOptions { node_count: 6, ..Default::default() }, async |cluster| {
        cluster.wait_until_ready().await;
        // The last replica is not yet unavailable when the substitutes are chosen, but they cannot fetch from it.
        (3..5).for_each(|index| cluster.crash_node(index));
        sleep(Duration::from_millis(300)).await;
        cluster.crash_node(5);
        cluster.wait_for_problem("have substitutes").await;
        let result = request_action(&cluster.get_node(0), 1, AdminAction::RevertModel { version: Version(0) }).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    });
}

#[test]
fn revert_needs_one_replica_with_an_intact_payload() {
    for (corrupt_count, expected_code) in [(2, None), (3, Some(ErrorCode::Conflict))] {
        run_with_cluster(create_options(3), async |cluster| {
            isolate_initial_segments(&cluster).await;
            (0..corrupt_count).for_each(|index| overwrite_initial_weights(&cluster.get_node(index), StripeIndex(3)));
            let result = cluster.admin.execute(AdminAction::RevertModel { version: Version(0) }).await;
            assert_eq!(result.err().map(|error| error.get_api_code().unwrap()), expected_code);
            cluster.run_round().await;
        });
    }
}

/// Stalls one write of a follower's ledger, and publishes `round_count` rounds, which that node does not apply. Its
/// store stays readable. Returns that follower, the other one and the leader.
async fn publish_beside_stalled_ledger(cluster: &TestCluster, round_count: u64) -> [TestNode; 3] {
    cluster.wait_until_ready().await;
    let leader = cluster.find_leader().await;
    let nodes = [1, 2, 0].map(|offset| cluster.get_node((leader + offset) % 3));
    nodes[0].process.set_max_blocking_delay(Duration::from_secs(1_000_000));
    request_action(&nodes[2], 1, AdminAction::ResumeRounds).await.unwrap();
    sleep(Duration::from_millis(50)).await;
    nodes[0].process.set_max_blocking_delay(Duration::from_millis(1));
    for version in 1..=round_count {
        RawSubmission::new(cluster, 0, version - 1, &ALL_EXPERTS).submit(&nodes[2]).await.unwrap();
        request_action(&nodes[2], 1 + version, AdminAction::CloseRound { round: Version(version) }).await.unwrap();
        while nodes[2].call_json::<RoundInfo>("site-0", "GET /v1/round", ()).await.unwrap().version.0 < version {
            sleep(Duration::from_millis(20)).await;
        }
    }
    nodes
}

async fn request_action(node: &TestNode, request_id: u64, action: AdminAction) -> Reply {
    let request = ActionRequest { request_id, action, expected_settings: None };
    node.call("operator", "POST /v1/actions", serde_json::to_string(&request).unwrap()).await
}

#[test]
fn revert_does_not_trust_a_replica_whose_stale_ledger_has_the_target_as_its_latest_version() {
    for (corrupt_count, expected_code) in [(2, None), (3, Some(ErrorCode::Conflict))] {
        run_with_cluster(create_options(3), async |cluster| {
            let nodes = publish_beside_stalled_ledger(&cluster, 4).await;
            nodes.iter().rev().take(corrupt_count).for_each(|node| overwrite_initial_weights(node, StripeIndex(3)));
            let result = request_action(&nodes[2], 100, AdminAction::RevertModel { version: Version(0) }).await;
            assert_eq!(result.err().map(|error| error.code), expected_code);
        });
    }
}

#[test]
fn follower_with_a_stale_ledger_does_not_revert_to_deleted_weights() {
    run_with_cluster(create_options(3), async |cluster| {
        let nodes = publish_beside_stalled_ledger(&cluster, 2).await;
        for node in &nodes {
            list_segments(node, "weights").iter().for_each(|path| node.disk.remove_file(path).unwrap());
        }
        let action = AdminAction::RevertModel { version: Version(1) };
        request_action(&nodes[0], 100, action.clone()).await.unwrap_err();
        // The leader would return the record of a revert that the follower had proposed.
        assert_eq!(request_action(&nodes[2], 100, action).await.unwrap_err().code, ErrorCode::Conflict);
    });
}

/// A replica needs about 3.6 s to read 144 stripes, and the last one is corrupt.
#[test]
fn revert_verifies_the_payloads_that_slow_disks_do_not_read_within_the_timeout() {
    for (corrupt_count, expected_code) in [(2, None), (3, Some(ErrorCode::Conflict))] {
        let tensors = create_layout(1024).get_spec().tensors.clone();
        let striping = Striping { stripe_count_multiple: 16, min_stripe_bytes: 256, ..Striping::default() };
        let layout = Some(ModelLayout::new(EXPERT_COUNT, tensors, striping).unwrap());
        run_with_cluster(ClusterOptions { layout, parameter_count: 64, ..create_options(3) }, async |cluster| {
            isolate_initial_segments(&cluster).await;
            (0..corrupt_count).for_each(|index| overwrite_initial_weights(&cluster.get_node(index), StripeIndex(143)));
            for node in list_nodes(&cluster) {
                node.process.set_max_blocking_delay(Duration::from_millis(200));
            }
            let result = cluster.admin.execute(AdminAction::RevertModel { version: Version(0) }).await;
            assert_eq!(result.err().map(|error| error.get_api_code().unwrap()), expected_code);
        });
    }
}

#[test]
fn moves_wait_for_segments_that_are_temporarily_absent() {
    run_with_cluster(create_options(3), async |cluster| {
        let segments = isolate_initial_segments(&cluster).await;
        for (node, path) in &segments {
            node.disk.rename(path, &path.with_extension("moved")).unwrap();
        }
        for index in 0..3 {
            add_node(&cluster, index + 3).await;
            cluster.execute_action(AdminAction::DrainNode { name: format!("node-{index}") }).await;
        }
        sleep(Duration::from_secs(40)).await;
        for (node, path) in &segments {
            node.disk.rename(&path.with_extension("moved"), path).unwrap();
        }
        cluster.wait_until_ready().await;
        cluster.execute_action(AdminAction::RevertModel { version: Version(0) }).await;
        cluster.run_round().await;
    });
}

#[test]
fn status_reports_blocked_rounds_for_an_unwritable_and_a_down_replica() {
    run_with_cluster(create_options(3), async |cluster| {
        cluster.get_node(1).disk.set_unwritable_directory(Some(STORE_DIRECTORY));
        cluster.run_round().await;
        cluster.crash_node(2);
        cluster.wait_for_problem("no majority of replicas").await;
        let problems = cluster.admin.get_status().await.unwrap().problems;
        assert!(!problems.iter().any(|problem| problem.contains("Rounds continue")), "{problems:?}");
    });
}

#[test]
fn node_with_an_unreadable_log_recovers_from_its_peers() {
    run_with_cluster(create_options(3), async |cluster| {
        let receipts = cluster.run_round().await;
        cluster.crash_node(2);
        cluster.disks[2].set_unreadable_directory(Some("/data/ledger/raft-0"));
        cluster.start_node(2).await;
        cluster.wait_until_ready().await;
        cluster.verify_version(Version(1), &receipts).await;
    });
}

#[test]
fn node_whose_writes_hang_is_replaced() {
    run_with_cluster(create_options(4), async |cluster| {
        let index = (cluster.find_leader().await + 1) % 3;
        cluster.get_node(index).process.set_max_blocking_delay(Duration::from_secs(1_000_000));
        cluster.execute_action(AdminAction::ResumeRounds).await;
        cluster.wait_for_status("the replacement", |status| status.nodes[index as usize].stripe_count == 0).await;
        cluster.crash_node(3);
        RawSubmission::new(&cluster, 0, 0, &ALL_EXPERTS).submit(&cluster.get_node((index + 2) % 3)).await.unwrap();
    });
}

#[test]
fn node_that_restarts_without_completing_a_write_is_replaced() {
    run_with_cluster(create_options(4), async |cluster| {
        let index = (cluster.find_leader().await + 1) % 3;
        for _ in 0..10 {
            cluster.start_node(index).await;
            cluster.get_node(index).process.set_max_blocking_delay(Duration::from_secs(1_000_000));
            sleep(Duration::from_secs(1)).await;
            cluster.crash_node(index as usize);
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(cluster.admin.get_status().await.unwrap().nodes[index as usize].stripe_count, 0);
    });
}

#[test]
fn restarted_node_is_ready_before_it_has_verified_its_history() {
    let mut options = create_options(3);
    options.settings.retained_rounds = 10;
    run_with_cluster(options, async |cluster| {
        for _ in 0..8 {
            cluster.run_round().await;
        }
        for site_index in 0..2 {
            cluster.submit_accepted(site_index).await;
        }
        let index = (cluster.find_leader().await + 1) % 3;
        cluster.start_node(index).await;
        cluster.get_node(index).process.set_max_blocking_delay(Duration::from_millis(200));
        let started_at = tokio::time::Instant::now();
        let status = cluster.wait_for_status("the node", |status| status.nodes[index as usize].ready).await;
        assert!(status.problems.concat().contains("is verifying its store"), "{:?}", status.problems);
        let ready_duration = started_at.elapsed();
        cluster.wait_for_status("the verification", |status| status.problems.is_empty()).await;
        println!("ready after {ready_duration:?}, verified after {:?}", started_at.elapsed());
    });
}

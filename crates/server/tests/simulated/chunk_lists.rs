//! Chunk lists: where they are kept, for how long, and what their loss costs.

use std::time::Duration;

use moefed_platform::FileSystem;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::SubmissionState;
use moefed_protocol::{ErrorCode, Manifest, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, create_input, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

const LIST_DIRECTORY: &str = "/data/chunk-lists";
const STORE_DIRECTORY: &str = "/data/store";

fn list_files(cluster: &TestCluster, index: u32, directory: &str) -> Vec<String> {
    cluster.get_node(index).disk.list_directory(directory.as_ref()).unwrap_or_default()
}

/// Cuts the power of all nodes, and deletes their files in each directory that end with its suffix.
async fn restart_without_files(cluster: &TestCluster, patterns: &[(&str, &str)]) {
    sleep(Duration::from_secs(1)).await;
    let indexes = 0..cluster.options.node_count;
    indexes.clone().for_each(|index| cluster.get_node(index).process.crash());
    for index in indexes {
        let disk = cluster.get_node(index).disk;
        disk.lose_power();
        for (directory, suffix) in patterns {
            for name in list_files(cluster, index, directory).into_iter().filter(|name| name.ends_with(suffix)) {
                disk.remove_file(format!("{directory}/{name}").as_ref()).unwrap();
            }
        }
        cluster.start_node(index).await;
    }
    sleep(Duration::from_secs(10)).await;
}

/// On nine nodes the gate is on nodes 0 to 2, expert 0 on 3 to 5, and expert 1 on 6 to 8.
fn create_nine_nodes() -> ClusterOptions {
    ClusterOptions { node_count: 9, ..Default::default() }
}

#[test]
fn list_is_only_on_the_holders_and_the_node_of_the_begin_until_the_publication() {
    run_with_cluster(create_nine_nodes(), async |cluster| {
        let list_keepers = || Vec::from_iter((0..9).filter(|it| !list_files(&cluster, *it, LIST_DIRECTORY).is_empty()));
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        submission.begin(&cluster.get_node(3)).await.unwrap();
        submission.upload_chunks(&cluster.get_node(4)).await.unwrap();
        let receipt = unwrap_receipt(submission.commit(&cluster.get_node(5)).await.unwrap());
        sleep(Duration::from_secs(3)).await;
        assert_eq!(list_keepers(), [0, 1, 2, 3, 6, 7, 8]);
        let endpoint = format!("GET /v1/submissions/{}/manifest", receipt.submission_id);
        cluster.close_and_verify_round(&[receipt]).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(list_keepers(), [0; 0]);
        assert_eq!(cluster.get_node(4).call_json::<Manifest>("auditor", &endpoint, ()).await, Ok(submission.manifest));
    });
}

#[test]
fn pending_upload_continues_after_a_power_loss_and_still_refuses_other_bytes() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let submission = RawSubmission::new(&cluster, 0, 0, &[0, 1]);
        submission.begin(&cluster.get_node(0)).await.unwrap();
        restart_without_files(&cluster, &[]).await;
        let mut altered = submission.clone();
        altered.chunks.swap(0, 1);
        for index in 0..cluster.options.node_count {
            assert_error(altered.upload_chunk(&cluster.get_node(index), 0).await, ErrorCode::InvalidInput, "has hash");
        }
        submission.upload_chunks(&cluster.get_node(4)).await.unwrap();
        cluster.close_and_verify_round(&[unwrap_receipt(submission.commit(&cluster.get_node(4)).await.unwrap())]).await;
    });
}

#[test]
fn pending_submission_without_any_list_keeps_its_chunks_and_continues_after_another_begin() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        submission.begin(&cluster.get_node(0)).await.unwrap();
        submission.upload_chunk(&cluster.get_node(0), 0).await.unwrap();
        restart_without_files(&cluster, &[(LIST_DIRECTORY, "")]).await;
        let node = cluster.get_node(1);
        assert_error(submission.upload_chunk(&node, 1).await, ErrorCode::NotFound, "or its hash");
        assert_error(submission.commit(&node).await, ErrorCode::NotFound, "or its hash");
        let missing_stripes = vec![submission.manifest.chunks[1].stripe];
        assert_eq!(submission.begin(&node).await, Ok(SubmissionState::Pending { missing_stripes }));
        submission.upload_chunk(&cluster.get_node(2), 1).await.unwrap();
        cluster.close_and_verify_round(&[unwrap_receipt(submission.commit(&node).await.unwrap())]).await;
    });
}

#[test]
fn acknowledged_submission_is_published_and_audited_without_any_list() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let receipt = cluster.submit_accepted(0).await;
        restart_without_files(&cluster, &[(LIST_DIRECTORY, "")]).await;
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn lost_chunk_is_taken_without_a_begin_although_its_holders_have_lost_its_entry() {
    run_with_cluster(create_nine_nodes(), async |cluster| {
        cluster.get_node(8).process.crash();
        sleep(Duration::from_secs(5)).await;
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        let receipt = submission.submit(&cluster.get_node(6)).await.unwrap();
        for index in [6, 7] {
            cluster.get_node(index).process.crash();
            cluster.get_node(index).disk.wipe();
        }
        for index in 6..9 {
            cluster.start_node(index).await;
        }
        cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
        cluster.wait_for_problem("Round 1 needs stripe 2 of expert 1").await;
        submission.upload_chunk(&cluster.get_node(8), 1).await.unwrap();
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        cluster.verify_version(Version(1), &[receipt]).await;
    });
}

#[test]
fn waiting_site_restores_a_round_whose_chunks_and_lists_are_all_lost() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let site = cluster.open_site(0).await;
        site.sync(None).await.unwrap();
        let receipt = site.submit(create_input(Version(0), 0)).await.unwrap();
        restart_without_files(&cluster, &[(LIST_DIRECTORY, ""), (STORE_DIRECTORY, ".chunks")]).await;
        cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
        cluster.wait_for_problem("MoefedChunksLost").await;
        timeout(Duration::from_secs(60), site.wait_for_version(Version(1))).await.unwrap().unwrap();
        cluster.verify_version(Version(1), &[receipt]).await;
    });
}

#[test]
fn refused_and_superseded_begins_leave_no_list() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        for base_version in [0, 0, 0, 0, 0, 0, 0, 7] {
            RawSubmission::new(&cluster, 0, base_version, &[1]).begin(&node).await.unwrap();
        }
        sleep(Duration::from_secs(3)).await;
        assert_eq!(list_files(&cluster, 0, LIST_DIRECTORY).len(), 2);
    });
}

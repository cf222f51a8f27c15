//! Chunks that arrive before their begin: which submission gets them, and the memory that they may hold.

use std::time::Duration;

use bytes::Bytes;
use moefed_protocol::api::SubmissionState;
use moefed_protocol::config::NodeResources;
use moefed_protocol::{ErrorCode, StripeIndex};
use moefed_test_cluster::{ClusterOptions, Reply, SITE_COUNT, TestNode, run_with_cluster};
use tokio::time::sleep;

use crate::monitoring::read_metric;
use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

/// Longer than the replication of a chunk.
const REPLICATION_DELAY: Duration = Duration::from_secs(1);

async fn upload_early_chunk(node: &TestNode, submission: &RawSubmission, index: usize) -> Reply {
    let manifest = &submission.manifest;
    let endpoint = format!("PUT /v1/early-chunks/{}/{}", manifest.nonce, manifest.chunks[index].stripe);
    node.call(&manifest.site, &endpoint, submission.chunks[index].clone()).await
}

async fn list_missing_stripes(node: &TestNode, submission: &RawSubmission) -> Vec<StripeIndex> {
    sleep(REPLICATION_DELAY).await;
    match submission.look_up(node).await.unwrap() {
        SubmissionState::Pending { missing_stripes } => missing_stripes,
        decided => panic!("expected a pending submission, got {decided:?}"),
    }
}

#[test]
fn early_chunks_on_any_node_count_whether_they_arrive_before_or_after_the_begin() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let submission = RawSubmission::new(&cluster, 0, 0, &[1, 2]);
        upload_early_chunk(&cluster.get_node(0), &submission, 0).await.unwrap();
        upload_early_chunk(&cluster.get_node(4), &submission, 1).await.unwrap();
        sleep(Duration::from_secs(50)).await;
        submission.begin(&cluster.get_node(1)).await.unwrap();
        upload_early_chunk(&cluster.get_node(2), &submission, 2).await.unwrap();
        sleep(REPLICATION_DELAY).await;
        let receipt = unwrap_receipt(submission.commit(&cluster.get_node(3)).await.unwrap());
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn early_chunk_of_another_site_or_nonce_or_with_wrong_or_invalid_values_is_not_stored() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, mut submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1, 2, 3, 4]));
        let parameter_count = cluster.options.parameter_count as usize;
        submission.set_deltas(3, &vec![f32::NAN; parameter_count]);
        let mut senders = [(); 5].map(|()| submission.clone());
        senders[0].manifest.site = "site-1".into();
        senders[1].manifest.nonce ^= 1;
        senders[2].set_deltas(2, &vec![0.5; parameter_count]);
        for (index, sender) in senders.iter().enumerate() {
            upload_early_chunk(&node, sender, index).await.unwrap();
        }
        submission.begin(&node).await.unwrap();
        let expected_stripes = Vec::from_iter(submission.manifest.chunks[..4].iter().map(|chunk| chunk.stripe));
        assert_eq!(list_missing_stripes(&node, &submission).await, expected_stripes);
    });
}

#[test]
fn early_chunk_beyond_its_stripe_or_the_model_is_refused() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, body) = (cluster.get_node(0), Bytes::from(vec![0; 4 * 256 + 65]));
        assert_error(node.call("site-0", "PUT /v1/early-chunks/7/1", body).await, ErrorCode::TooLarge, "1088 bytes");
        assert_error(node.call("site-0", "PUT /v1/early-chunks/7/99", ()).await, ErrorCode::NotFound, "no stripe 99");
    });
}

#[test]
fn early_chunks_without_a_begin_leave_memory_for_other_uploads_and_expire() {
    const BUDGET_BYTES: u64 = 8 << 20;
    let resources = NodeResources { upload_memory_bytes: BUDGET_BYTES, ..Default::default() };
    let options = ClusterOptions { node_count: 3, parameter_count: 64 << 10, resources, ..Default::default() };
    run_with_cluster(options, async |cluster| {
        let node = cluster.get_node(0);
        let abandoned = Vec::from_iter((0..SITE_COUNT).map(|index| RawSubmission::new(&cluster, index, 0, &[1])));
        for submission in &abandoned {
            let refusal = loop {
                if let reply @ Err(_) = upload_early_chunk(&node, submission, 0).await {
                    break reply;
                }
            };
            assert_error(refusal, ErrorCode::Conflict, "upload_memory_bytes");
        }
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        submission.begin(&node).await.unwrap();
        for index in 0..submission.chunks.len() {
            submission.upload_chunk(&node, index).await.unwrap();
            sleep(REPLICATION_DELAY).await;
        }
        let receipt = unwrap_receipt(submission.commit(&node).await.unwrap());
        let held_bytes = read_metric(&node, "moefed_upload_memory_bytes").await as u64;
        let chunk_bytes = abandoned[0].chunks[0].len() as u64;
        assert!((BUDGET_BYTES / 2..=BUDGET_BYTES / 2 + chunk_bytes).contains(&held_bytes), "{held_bytes} bytes");

        sleep(Duration::from_secs(60)).await;
        assert_eq!(read_metric(&node, "moefed_upload_memory_bytes").await, 0.0);
        abandoned[1].begin(&node).await.unwrap();
        assert_eq!(list_missing_stripes(&node, &abandoned[1]).await.len(), abandoned[1].chunks.len());
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

//! The list of a site's receipts.

use std::time::Duration;

use moefed_protocol::{ErrorCode, Receipt, RefusalReason};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use tokio::time::sleep;

use crate::requests::RawSubmission;

#[test]
fn repeated_refusal_for_an_archived_base_is_listed_once() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let (node, mut expected) = (cluster.get_node(0), vec![cluster.submit_accepted(3).await]);
        cluster.close_and_verify_round(&expected).await;
        let submissions = [0, 1].map(|base_version| RawSubmission::new(&cluster, 3, base_version, &[0]));
        for _ in 0..2 {
            for _ in 0..6 {
                cluster.run_round().await;
            }
            expected.truncate(1);
            for (submission, reason) in submissions.iter().zip([RefusalReason::Duplicate, RefusalReason::StaleBase]) {
                expected.push(submission.submit(&node).await.unwrap());
                assert_eq!(expected.last().unwrap().reason, Some(reason));
            }
            let listed: Vec<Receipt> = node.call_json("site-3", "GET /v1/receipts", ()).await.unwrap();
            assert_eq!(listed[1..], expected[1..]);
        }
    });
}

/// Returns the latest version. Site 3 then has an acknowledged submission for that base and for base 0.
async fn submit_for_archived_and_latest_base(cluster: &TestCluster) -> u64 {
    cluster.close_and_verify_round(&[cluster.submit_accepted(3).await]).await;
    for _ in 0..6 {
        cluster.run_round().await;
    }
    cluster.submit_accepted(3).await.base_version.0
}

#[test]
fn duplicates_of_archived_bases_leave_room_for_the_latest_versions_refusals() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let latest_base = submit_for_archived_and_latest_base(&cluster).await;
        let mut expected = Vec::new();
        for base_version in [0; 16].into_iter().chain([latest_base]) {
            expected.push(RawSubmission::new(&cluster, 3, base_version, &[0]).submit(&node).await.unwrap());
        }
        let listed: Vec<Receipt> = node.call_json("site-3", "GET /v1/receipts", ()).await.unwrap();
        assert!(expected.iter().all(|receipt| receipt.reason == Some(RefusalReason::Duplicate)));
        assert_eq!(listed.iter().filter(|receipt| expected.contains(receipt)).count(), 17);
    });
}

#[test]
fn every_refusal_is_listed_and_a_flood_of_them_is_rate_limited() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let latest_base = submit_for_archived_and_latest_base(&cluster).await;
        let mut expected = Vec::new();
        // Archived duplicates, archived stale bases, a recent stale base, and current duplicates.
        for base_version in [0, 1, latest_base - 2, latest_base] {
            let mut error_count = 0;
            for _ in 0..36 {
                let submission = RawSubmission::new(&cluster, 3, base_version, &[0]);
                expected.push(loop {
                    sleep(Duration::from_millis(100)).await;
                    match submission.submit(&node).await {
                        Ok(receipt) => break receipt,
                        Err(error) => assert_eq!(error.code, ErrorCode::Overloaded),
                    }
                    error_count += 1;
                    sleep(Duration::from_secs(10)).await;
                });
            }
            let listed: Vec<Receipt> = node.call_json("site-3", "GET /v1/receipts", ()).await.unwrap();
            assert!(expected.iter().all(|receipt| listed.contains(receipt)), "base_version = {base_version}");
            assert!(error_count >= 3, "base_version = {base_version}, error_count = {error_count}");
        }
    });
}

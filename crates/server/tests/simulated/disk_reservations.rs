//! Pending submissions that reserve disk space and do not use it.

use std::time::Duration;

use moefed_protocol::{ErrorCode, Version};
use moefed_test_cluster::{TestCluster, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::full_disks::{
    ALL_EXPERTS, MODEL_BYTES, STRIPE_BYTES, assert_only_round_3_is_released, create_options, limit_chunk_bytes,
    publish_four_rounds,
};
use crate::requests::RawSubmission;

/// Repeats the first chunk of each submission, so that none counts as stalled, until site 0 has submitted.
async fn submit_beside_slow_uploads(cluster: &TestCluster, submissions: &[RawSubmission]) {
    let node = cluster.get_node(0);
    limit_chunk_bytes(cluster, submissions.len() as u64 * MODEL_BYTES + 2 * STRIPE_BYTES).await;
    for submission in submissions {
        submission.begin(&node).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let upload_slowly = async {
        loop {
            for submission in submissions {
                submission.upload_chunk(&node, 0).await.unwrap();
            }
            sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::select! {
        biased;
        receipt = timeout(Duration::from_secs(20), cluster.submit_accepted(0)) => drop(receipt.unwrap()),
        () = upload_slowly => {}
    }
}

#[test]
fn site_that_begins_beside_slow_uploads_costs_only_the_history_that_it_needs() {
    run_with_cluster(create_options(), async |cluster| {
        publish_four_rounds(&cluster).await;
        let submissions = [3, 4].map(|site_index| RawSubmission::new(&cluster, site_index, 4, &ALL_EXPERTS));
        submit_beside_slow_uploads(&cluster, &submissions).await;
        assert_eq!(cluster.admin.get_round().await.unwrap().pending_count, 2);
        assert_only_round_3_is_released(&cluster).await;
    });
}

#[test]
fn site_reserves_space_for_only_one_of_its_pending_submissions() {
    run_with_cluster(create_options(), async |cluster| {
        let submissions = [0, 1].map(|start| RawSubmission::new(&cluster, 3, 0, &ALL_EXPERTS[start..]));
        submit_beside_slow_uploads(&cluster, &submissions).await;
    });
}

/// Runs `test` 3 s before the deadline, just after site 3 has reserved the remaining space.
fn run_beside_stalled_upload(test: impl AsyncFnOnce(&TestCluster)) {
    let mut options = create_options();
    options.settings.round_duration = Duration::from_secs(60);
    run_with_cluster(options, async |cluster| {
        cluster.submit_accepted(0).await;
        limit_chunk_bytes(&cluster, MODEL_BYTES + STRIPE_BYTES).await;
        sleep(Duration::from_millis(cluster.admin.get_round().await.unwrap().remaining_ms.unwrap() - 4000)).await;
        RawSubmission::new(&cluster, 3, 0, &ALL_EXPERTS).begin(&cluster.get_node(0)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        test(&cluster).await;
    });
}

#[test]
fn close_waits_for_a_punctual_site_until_a_stalled_upload_is_evicted() {
    run_beside_stalled_upload(async |cluster| assert_eq!(cluster.submit_accepted(1).await.round, Some(Version(1))));
}

#[test]
fn site_that_its_own_reservation_blocks_does_not_delay_the_close() {
    run_beside_stalled_upload(async |cluster| {
        let submission = RawSubmission::new(cluster, 3, 0, &ALL_EXPERTS[1..]);
        for _ in 0..10 {
            assert_eq!(submission.begin(&cluster.get_node(0)).await.unwrap_err().code, ErrorCode::DiskFull);
            sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(cluster.admin.get_round().await.unwrap().version, Version(1));
    });
}

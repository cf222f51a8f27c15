//! Disks that fill after begins were admitted. Rounds must resume without an operator and without a deadline.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use futures::future::{join_all, select_all};
use futures::{FutureExt, StreamExt, stream};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, TestNode, create_input, format_host, run_with_cluster};
use tokio::time::{sleep, timeout};

use crate::membership::add_node;
use crate::monitoring::read_metric;
use crate::requests::{RawSubmission, assert_error};

pub const ALL_EXPERTS: [u32; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
pub const STRIPE_BYTES: u64 = 256 << 10;
/// Of a version, and of a raw submission with all experts.
pub const MODEL_BYTES: u64 = 9 * STRIPE_BYTES;
pub const RESERVED_BYTES: u64 = 4 << 20;
/// An upload without a chunk request has lost its lease after this time.
const LEASE_TIMEOUT: Duration = Duration::from_secs(11);

pub fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions { node_count: 3, parameter_count: STRIPE_BYTES / 4, ..Default::default() };
    options.resources.reserved_disk_bytes = RESERVED_BYTES;
    options.tuning.store.segment_bytes = 1 << 20;
    options
}

pub fn set_free_bytes(cluster: &TestCluster, node_indexes: impl IntoIterator<Item = u32>, free_bytes: u64) {
    for disk in node_indexes.into_iter().map(|index| cluster.get_node(index).disk) {
        disk.set_capacity_bytes(Some(disk.count_used_bytes() + free_bytes));
    }
}

/// Leaves `chunk_bytes` for chunks on every disk, and waits until the nodes have measured that.
pub async fn limit_chunk_bytes(cluster: &TestCluster, chunk_bytes: u64) {
    set_free_bytes(cluster, 0..3, RESERVED_BYTES + MODEL_BYTES + chunk_bytes);
    sleep(Duration::from_secs(7)).await;
}

#[test]
fn retained_round_yields_to_an_admitted_upload_only_if_no_majority_has_space() {
    for (full_count, is_third_node_down) in [(1, false), (1, true), (3, false)] {
        run_with_cluster(create_options(), async |cluster| {
            cluster.run_round().await;
            if is_third_node_down {
                cluster.get_node(2).process.crash();
            }
            sleep(Duration::from_secs(2)).await;
            set_free_bytes(&cluster, 0..full_count, RESERVED_BYTES + MODEL_BYTES + STRIPE_BYTES);
            let receipt = timeout(Duration::from_secs(5), cluster.submit_accepted(0)).await.unwrap();
            let is_released = full_count > 1 || is_third_node_down;
            let audit_code = cluster.admin.audit(Version(1)).await.err().and_then(|error| error.get_api_code());
            assert_eq!(audit_code, is_released.then_some(ErrorCode::Released));
            cluster.close_and_verify_round(&[receipt]).await;
        });
    }
}

#[test]
fn rounds_that_share_a_segment_yield_together() {
    let mut options = create_options();
    (options.settings.retained_rounds, options.tuning.store.segment_bytes) = (50, 3 * MODEL_BYTES);
    run_with_cluster(options, async |cluster| {
        for _ in 0..12 {
            cluster.close_and_verify_round(&[cluster.submit_accepted(0).await]).await;
        }
        limit_chunk_bytes(&cluster, STRIPE_BYTES).await;
        let receipt = timeout(Duration::from_secs(3), cluster.submit_accepted(0)).await.unwrap();
        assert!(cluster.admin.audit(Version(7)).await.unwrap().matches);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn older_round_yields_to_the_second_site_of_a_round_and_the_latest_stays_auditable() {
    run_with_cluster(create_options(), async |cluster| {
        for _ in 0..2 {
            cluster.run_round().await;
        }
        let first_receipt = cluster.submit_accepted(0).await;
        limit_chunk_bytes(&cluster, STRIPE_BYTES).await;
        let second_receipt = timeout(Duration::from_secs(5), cluster.submit_accepted(1)).await.unwrap();
        assert!(cluster.admin.audit(Version(2)).await.unwrap().matches);
        cluster.close_and_verify_round(&[first_receipt, second_receipt]).await;
    });
}

#[test]
fn retained_round_yields_to_a_publication() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.run_round().await;
        let receipt = cluster.submit_accepted(0).await;
        set_free_bytes(&cluster, 0..3, STRIPE_BYTES / 2);
        let version = timeout(Duration::from_secs(5), cluster.admin.close_round()).await.unwrap().unwrap();
        cluster.verify_version(version, &[receipt]).await;
    });
}

#[test]
fn concurrent_uploads_that_fill_the_disks_halfway_yield_to_each_other() {
    run_with_cluster(create_options(), async |cluster| {
        let sites = join_all((0..6).map(|index| cluster.open_site(index))).await;
        // The nodes have not measured this yet, so they admit every begin.
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES + 3 * MODEL_BYTES);
        (0..6).for_each(|index| cluster.network.limit_link(&format!("site-{index}"), 1e6));
        let mut submissions: Vec<_> =
            sites.iter().zip(0..).map(|(site, seed)| Box::pin(site.submit(create_input(Version(0), seed)))).collect();
        assert!(timeout(Duration::from_secs(2), select_all(&mut submissions)).await.is_err());
        assert_eq!(cluster.admin.get_round().await.unwrap().pending_count, 6);
        let (receipt, ..) = timeout(Duration::from_secs(20), select_all(submissions)).await.unwrap();
        assert_eq!(receipt.unwrap().status, Verdict::Accepted);
        // With their leases, the dropped uploads would take the space of the round once it is published.
        sleep(2 * LEASE_TIMEOUT).await;
        let version = cluster.admin.close_round().await.unwrap();
        assert!(cluster.admin.audit(version).await.unwrap().matches);
    });
}

#[test]
fn abandoned_uploads_yield_while_rounds_are_paused_and_can_begin_again() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.execute_action(AdminAction::PauseRounds).await;
        limit_chunk_bytes(&cluster, 2 * MODEL_BYTES + 4 * STRIPE_BYTES).await;
        let node = cluster.get_node(0);
        let abandoned = [1, 2].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &ALL_EXPERTS));
        for submission in &abandoned {
            submission.begin(&node).await.unwrap();
            submission.upload_chunk(&node, 0).await.unwrap();
        }
        // They stay as long as no other site needs their space.
        sleep(Duration::from_secs(70)).await;
        assert_eq!(cluster.admin.get_round().await.unwrap().pending_count, 2);
        let receipt = timeout(Duration::from_secs(5), cluster.submit_accepted(0)).await.unwrap();
        assert_error(abandoned[0].commit(&node).await, ErrorCode::NotFound, "no pending or recorded submission");
        cluster.close_and_verify_round(&[receipt, abandoned[0].submit(&node).await.unwrap()]).await;
    });
}

#[test]
fn unpinned_old_versions_yield_so_that_rounds_go_on() {
    run_with_cluster(create_options(), async |cluster| {
        cluster.run_round().await;
        cluster.execute_action(AdminAction::PinVersion { version: Version(1) }).await;
        limit_chunk_bytes(&cluster, 7 * MODEL_BYTES).await;
        for _ in 1..24 {
            cluster.close_and_verify_round(&[cluster.submit_accepted(0).await]).await;
        }
        // With enough space, 0, 1, 8, 12, 16, 18 and 20 to 24 would remain.
        let versions = cluster.admin.get_status().await.unwrap().retained_versions;
        assert!(versions.contains(&Version(1)) && versions.len() < 11, "{versions:?}");
    });
}

async fn list_versions(cluster: &TestCluster) -> Vec<Version> {
    cluster.admin.get_status().await.unwrap().retained_versions
}

/// Publishes a round whose only submission changes the gate and `experts`.
pub async fn publish_round(cluster: &TestCluster, experts: &[u32]) -> Version {
    let base_version = cluster.admin.get_round().await.unwrap().version;
    RawSubmission::new(cluster, 0, base_version.0, experts).submit(&cluster.get_node(0)).await.unwrap();
    cluster.admin.close_round().await.unwrap()
}

/// Publishes and pins `version_count` versions that share no weights, and then two small rounds.
pub async fn publish_pinned_versions(cluster: &TestCluster, version_count: u64) {
    for _ in 0..version_count {
        cluster.execute_action(AdminAction::PinVersion { version: publish_round(cluster, &ALL_EXPERTS).await }).await;
    }
    for _ in 0..2 {
        publish_round(cluster, &[0]).await;
    }
    sleep(Duration::from_secs(7)).await;
}

pub async fn unpin_versions(cluster: &TestCluster, version_count: u64) {
    for version in (1..=version_count).map(Version) {
        cluster.execute_action(AdminAction::UnpinVersion { version }).await;
    }
}

#[test]
fn released_versions_are_deleted_while_a_round_is_closing() {
    for is_pinned_at_close in [false, true] {
        run_with_cluster(create_options(), async |cluster| {
            publish_pinned_versions(&cluster, 6).await;
            if is_pinned_at_close {
                cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
            } else {
                unpin_versions(&cluster, 6).await;
            }
            let receipt = cluster.submit_accepted(0).await;
            sleep(Duration::from_secs(7)).await;
            set_free_bytes(&cluster, 0..3, STRIPE_BYTES / 2);
            cluster.execute_action(AdminAction::CloseRound { round: Version(9) }).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(list_versions(&cluster).await.contains(&Version(9)), !is_pinned_at_close);
            unpin_versions(&cluster, 6).await;
            timeout(Duration::from_secs(10), cluster.admin.wait_for_version(Version(9))).await.unwrap().unwrap();
            cluster.verify_version(Version(9), &[receipt]).await;
        });
    }
}

pub async fn publish_four_rounds(cluster: &TestCluster) {
    for _ in 0..4 {
        publish_round(cluster, &ALL_EXPERTS).await;
    }
    sleep(Duration::from_secs(7)).await;
}

/// Follows [`publish_four_rounds`].
pub async fn assert_only_round_3_is_released(cluster: &TestCluster) {
    sleep(Duration::from_secs(10)).await;
    assert_eq!(list_versions(cluster).await, [0, 1, 2, 3, 4].map(Version));
    assert_eq!(cluster.admin.audit(Version(3)).await.unwrap_err().get_api_code(), Some(ErrorCode::Released));
    assert!(cluster.admin.audit(Version(4)).await.unwrap().matches);
}

/// Runs `disturb` after four rounds, and checks that it costs no version and no retained round.
fn assert_history_is_kept(disturb: impl AsyncFnOnce(&TestCluster)) {
    run_with_cluster(create_options(), async |cluster| {
        publish_four_rounds(&cluster).await;
        disturb(&cluster).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(list_versions(&cluster).await, [0, 1, 2, 3, 4].map(Version));
        assert!(cluster.admin.audit(Version(3)).await.unwrap().matches);
    });
}

#[test]
fn burst_of_small_begins_leaves_space_for_a_large_one() {
    assert_history_is_kept(async |cluster| {
        limit_chunk_bytes(cluster, 8 * MODEL_BYTES).await;
        for site_index in 1..20 {
            RawSubmission::new(cluster, site_index, 4, &[0]).begin(&cluster.get_node(0)).await.unwrap();
        }
        RawSubmission::new(cluster, 0, 4, &ALL_EXPERTS).begin(&cluster.get_node(0)).await.unwrap();
    });
}

#[test]
fn begins_without_uploads_are_evicted_after_their_lease_and_cost_no_history() {
    assert_history_is_kept(async |cluster| {
        cluster.submit_accepted(2).await;
        limit_chunk_bytes(cluster, 2 * MODEL_BYTES + 2 * STRIPE_BYTES).await;
        for site_indexes in [[3, 4], [5, 6]] {
            for site_index in site_indexes {
                RawSubmission::new(cluster, site_index, 4, &ALL_EXPERTS).begin(&cluster.get_node(0)).await.unwrap();
            }
            sleep(LEASE_TIMEOUT).await;
        }
        timeout(Duration::from_secs(2), cluster.submit_accepted(0)).await.unwrap();
    });
}

#[test]
fn history_is_kept_if_the_shortage_is_brief_or_no_release_can_end_it() {
    for (free_bytes, attempt_count) in [(RESERVED_BYTES + MODEL_BYTES, 1), (STRIPE_BYTES, 40)] {
        assert_history_is_kept(async |cluster| {
            for version in (0..4).map(Version) {
                cluster.execute_action(AdminAction::PinVersion { version }).await;
            }
            set_free_bytes(cluster, 0..3, free_bytes);
            let submission = RawSubmission::new(cluster, 0, 4, &ALL_EXPERTS);
            for _ in 0..attempt_count {
                assert_eq!(submission.submit(&cluster.get_node(0)).await.unwrap_err().code, ErrorCode::DiskFull);
                sleep(Duration::from_millis(300)).await;
            }
            (0..3).for_each(|index| cluster.get_node(index).disk.set_capacity_bytes(None));
        });
    }
}

#[test]
fn cached_downloads_are_bounded_and_yield_to_submissions() {
    let mut options = create_options();
    options.resources.buffer_memory_bytes = 2 * STRIPE_BYTES;
    run_with_cluster(options, async |cluster| {
        limit_chunk_bytes(&cluster, 12 * MODEL_BYTES).await;
        let hashes = cluster.admin.get_stripe_hashes(Version(0)).await.unwrap();
        for node in (0..3).map(|index| cluster.get_node(index)) {
            let initial_bytes = node.disk.count_used_bytes();
            for (precision, (stripe, hash)) in (0..120).zip(hashes.iter().enumerate().cycle()) {
                node.call("site-9", &format!("GET /v1/weights/{stripe}/{hash}?precision={precision}"), ())
                    .await
                    .unwrap();
                sleep(Duration::from_millis(20)).await;
            }
            assert!((4 * MODEL_BYTES..8 * MODEL_BYTES).contains(&(node.disk.count_used_bytes() - initial_bytes)));
        }
        for site_index in 0..10 {
            RawSubmission::new(&cluster, site_index, 0, &ALL_EXPERTS).submit(&cluster.get_node(0)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn node_with_the_smallest_disk_keeps_space_for_its_ledger_and_recovers_after_an_unpin() {
    run_with_cluster(create_options(), async |cluster| {
        let disk = cluster.get_node(2).disk;
        disk.set_capacity_bytes(Some(8 * MODEL_BYTES));
        publish_pinned_versions(&cluster, 10).await;
        assert!(8 * MODEL_BYTES - disk.count_used_bytes() > RESERVED_BYTES / 5);
        unpin_versions(&cluster, 10).await;
        cluster.disable_version_history().await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn replica_without_space_reports_no_lost_chunks() {
    run_with_cluster(create_options(), async |cluster| {
        set_free_bytes(&cluster, [2], RESERVED_BYTES);
        cluster.submit_accepted(0).await;
        sleep(Duration::from_secs(5)).await;
        let report = cluster.admin.get_status().await.unwrap().nodes[2].shard.clone().unwrap();
        assert_eq!((report.missing_blob_count, report.lost_chunks), (9, Vec::new()));
    });
}

#[test]
fn replica_with_a_stalled_ledger_does_not_report_released_chunks_as_lost() {
    run_with_cluster(create_options(), async |cluster| {
        let leader_index = cluster.find_leader().await;
        let index = if leader_index == 2 { 1 } else { 2 };
        set_free_bytes(&cluster, [index], RESERVED_BYTES);
        cluster.submit_accepted(1).await;
        sleep(Duration::from_secs(1)).await;
        cluster.get_node(index).disk.set_capacity_bytes(Some(0));
        cluster.execute_action(AdminAction::ResumeRounds).await;
        sleep(Duration::from_secs(1)).await;
        // The node would otherwise go on applying entries from its memory.
        cluster.network.block_connections(&format_host(leader_index), &format_host(index));
        publish_pinned_versions(&cluster, 3).await;
        assert_eq!(read_metric(&cluster.get_node(index), "moefed_lost_chunks").await, 0.0);
    });
}

#[test]
fn added_nodes_free_the_space_of_the_stripes_that_they_take() {
    let mut options = create_options();
    options.tuning.store.segment_bytes = 4 * MODEL_BYTES;
    run_with_cluster(options, async |cluster| {
        cluster.execute_action(AdminAction::PinVersion { version: Version(0) }).await;
        publish_pinned_versions(&cluster, 12).await;
        limit_chunk_bytes(&cluster, 0).await;
        for index in [3, 4] {
            add_node(&cluster, index).await;
        }
        for site_index in 0..5 {
            timeout(Duration::from_secs(20), cluster.submit_accepted(site_index)).await.unwrap();
        }
    });
}

#[test]
fn close_waits_for_a_punctual_site_while_space_is_freed() {
    let mut options = create_options();
    options.settings.round_duration = Duration::from_secs(30);
    run_with_cluster(options, async |cluster| {
        for _ in 0..2 {
            cluster.run_round().await;
        }
        cluster.submit_accepted(0).await;
        limit_chunk_bytes(&cluster, STRIPE_BYTES).await;
        sleep(Duration::from_millis(cluster.admin.get_round().await.unwrap().remaining_ms.unwrap() - 600)).await;
        assert_eq!(cluster.submit_accepted(1).await.round, Some(Version(3)));
    });
}

#[test]
fn uploads_that_stop_after_one_chunk_cost_no_history_after_their_lease() {
    assert_history_is_kept(async |cluster| {
        limit_chunk_bytes(cluster, 2 * MODEL_BYTES + 2 * STRIPE_BYTES).await;
        for submission in [3, 4].map(|site_index| RawSubmission::new(cluster, site_index, 4, &ALL_EXPERTS)) {
            submission.begin(&cluster.get_node(0)).await.unwrap();
            submission.upload_chunk(&cluster.get_node(0), 0).await.unwrap();
        }
        sleep(LEASE_TIMEOUT).await;
        timeout(Duration::from_secs(4), cluster.submit_accepted(0)).await.unwrap();
    });
}

/// Repeats each upload that gets `DiskFull`, for 5 s in total. The submission must stay pending.
pub async fn upload_chunks_with_retries(submission: &RawSubmission, node: &TestNode) {
    let upload_chunks = async {
        for index in 0..submission.chunks.len() {
            while let Err(error) = submission.upload_chunk(node, index).await {
                assert_eq!(error.code, ErrorCode::DiskFull);
                sleep(Duration::from_millis(50)).await;
            }
        }
    };
    timeout(Duration::from_secs(5), upload_chunks).await.unwrap();
}

#[test]
fn upload_whose_first_chunk_is_slow_is_not_evicted_and_history_yields_instead() {
    run_with_cluster(create_options(), async |cluster| {
        for _ in 0..4 {
            publish_round(&cluster, &ALL_EXPERTS).await;
        }
        sleep(Duration::from_secs(2)).await;
        limit_chunk_bytes(&cluster, MODEL_BYTES + 2 * STRIPE_BYTES).await;
        let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 1, 4, &ALL_EXPERTS));
        submission.begin(&node).await.unwrap();
        let parts = Vec::from_iter(submission.chunks[0].chunks(10_000).map(Vec::from));
        let body = stream::iter(parts).then(|part| sleep(Duration::from_secs(1)).map(|()| Ok::<_, Infallible>(part)));
        let endpoint = submission.format_upload_endpoint(0);
        let other_submission =
            sleep(LEASE_TIMEOUT).then(|()| timeout(Duration::from_secs(9), cluster.submit_accepted(0)));
        let (reply, other_receipt) =
            tokio::join!(node.call("site-1", &endpoint, Body::from_stream(body)), other_submission);
        reply.unwrap();
        upload_chunks_with_retries(&submission, &node).await;
        assert_only_round_3_is_released(&cluster).await;
        cluster.close_and_verify_round(&[other_receipt.unwrap(), submission.submit(&node).await.unwrap()]).await;
    });
}

#[test]
fn blocked_publication_may_use_half_of_the_space_of_the_ledger() {
    for (free_bytes, is_published) in [(STRIPE_BYTES * 3, false), (STRIPE_BYTES * 5, true)] {
        let mut options = create_options();
        options.resources.reserved_disk_bytes = 4 * RESERVED_BYTES;
        run_with_cluster(options, async |cluster| {
            RawSubmission::new(&cluster, 0, 0, &[0]).submit(&cluster.get_node(0)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            set_free_bytes(&cluster, 0..3, free_bytes);
            assert_eq!(timeout(Duration::from_secs(15), cluster.admin.close_round()).await.is_ok(), is_published);
            if !is_published {
                cluster.wait_for_problem("for the weights of the closed round").await;
            }
        });
    }
}

#[test]
fn node_without_space_for_its_ledger_deletes_what_the_other_nodes_have_released() {
    run_with_cluster(create_options(), async |cluster| {
        publish_pinned_versions(&cluster, 10).await;
        // Less than it uses, because a start frees a few blocks.
        let disk = cluster.get_node(2).disk;
        disk.set_capacity_bytes(Some(disk.count_used_bytes() - 2 * MODEL_BYTES));
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        unpin_versions(&cluster, 8).await;
        cluster.disable_version_history().await;
        let report = cluster.wait_until_ready().await.nodes[2].shard.clone().unwrap();
        assert_eq!(report.repaired_blob_count, 0);
    });
}

#[test]
fn versions_are_not_released_for_a_full_node_that_lacks_them() {
    run_with_cluster(create_options(), async |cluster| {
        set_free_bytes(&cluster, [2], RESERVED_BYTES / 4);
        for _ in 0..24 {
            publish_round(&cluster, &ALL_EXPERTS).await;
        }
        let expected_versions = list_versions(&cluster).await;
        cluster.crash_node(1);
        assert!(timeout(Duration::from_secs(20), cluster.submit_accepted(0)).await.is_err());
        assert_eq!(list_versions(&cluster).await, expected_versions);
    });
}

#[test]
fn abandoned_upload_yields_to_a_publication_before_old_versions() {
    run_with_cluster(create_options(), async |cluster| {
        publish_pinned_versions(&cluster, 6).await;
        unpin_versions(&cluster, 6).await;
        let (node, abandoned) = (cluster.get_node(0), RawSubmission::new(&cluster, 1, 8, &ALL_EXPERTS));
        abandoned.begin(&node).await.unwrap();
        for index in 0..9 {
            abandoned.upload_chunk(&node, index).await.unwrap();
        }
        RawSubmission::new(&cluster, 0, 8, &[0]).submit(&node).await.unwrap();
        sleep(Duration::from_secs(12)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES / 4);
        // The nodes now reclaim their dead records, whose space would otherwise suffice for the publication.
        sleep(Duration::from_secs(7)).await;
        set_free_bytes(&cluster, 0..3, RESERVED_BYTES / 4);
        let expected_versions = list_versions(&cluster).await;
        cluster.admin.close_round().await.unwrap();
        assert_error(abandoned.commit(&node).await, ErrorCode::NotFound, "no pending or recorded submission");
        let versions = list_versions(&cluster).await;
        assert!(versions.len() >= expected_versions.len(), "{versions:?} remain of {expected_versions:?}");
    });
}

#[test]
fn stalled_write_beside_a_full_node_releases_no_history() {
    run_with_cluster(create_options(), async |cluster| {
        publish_pinned_versions(&cluster, 6).await;
        unpin_versions(&cluster, 6).await;
        let leader = cluster.find_leader().await;
        set_free_bytes(&cluster, [(leader + 1) % 3], RESERVED_BYTES / 2);
        let expected_versions = list_versions(&cluster).await;
        cluster.get_node((leader + 2) % 3).process.set_max_blocking_delay(Duration::from_secs(1_000_000));
        cluster.execute_action(AdminAction::ResumeRounds).await;
        sleep(Duration::from_secs(7)).await;
        let result = timeout(Duration::from_secs(20), cluster.submit_accepted(0)).await;
        assert_eq!(list_versions(&cluster).await, expected_versions);
        assert!(result.is_err(), "the full node has stored the submission");
    });
}

#[test]
fn failed_write_releases_no_history_after_its_submission_is_acknowledged() {
    for reduction_count in [1, 2] {
        let mut options = create_options();
        options.settings.retained_rounds = 50;
        run_with_cluster(options, async |cluster| {
            for _ in 0..3 {
                publish_round(&cluster, &ALL_EXPERTS).await;
            }
            limit_chunk_bytes(&cluster, MODEL_BYTES + 2 * STRIPE_BYTES).await;
            let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 1, 3, &ALL_EXPERTS));
            submission.begin(&node).await.unwrap();
            // Each reduction takes the space of the admitted upload, for which the ledger releases one round.
            for _ in 0..reduction_count {
                set_free_bytes(&cluster, 0..3, RESERVED_BYTES + MODEL_BYTES + STRIPE_BYTES / 2);
                sleep(Duration::from_secs(3)).await;
            }
            upload_chunks_with_retries(&submission, &node).await;
            submission.commit(&node).await.unwrap();
            assert!(cluster.admin.audit(Version(reduction_count)).await.is_err());
            sleep(Duration::from_secs(6)).await;
            assert!(cluster.admin.audit(Version(reduction_count + 1)).await.unwrap().matches);
        });
    }
}

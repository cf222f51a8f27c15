//! Deadlines, long polls, permanent receipts and the revert. Times here are simulated, and therefore exact.

use std::time::Duration;

use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::{RoundInfo, SubmissionState, VersionManifest};
use moefed_protocol::round::compute_version_hash;
use moefed_protocol::{ErrorCode, ExpertIndex, Hash, RefusalReason, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, run_with_cluster};
use tokio::time::sleep;

use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

#[test]
fn round_closes_at_its_deadline_and_its_publication_wakes_long_polls() {
    let mut options = ClusterOptions::default();
    options.settings.round_duration = Duration::from_millis(7777);
    run_with_cluster(options, async |cluster| {
        let receipt = cluster.submit_accepted(0).await;
        let node = cluster.get_node((cluster.find_leader().await + 1) % 5);
        let round: RoundInfo = node.call_json("site-1", "GET /v1/round?min_version=1&wait_ms=100", ()).await.unwrap();
        assert_eq!(round.version, Version(0));
        let endpoint = "GET /v1/versions/latest?experts=3&min_version=1&wait_ms=60000";
        let manifest: VersionManifest = node.call_json("site-1", endpoint, ()).await.unwrap();
        assert_eq!((manifest.version, manifest.experts.len()), (Version(1), 1));
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!([record.due_at_ms, record.closed_at_ms], [Some(record.opened_at_ms + 7777); 2]);
        assert!(manifest.round.server_time_ms - record.closed_at_ms.unwrap() < 100);
        cluster.verify_version(Version(1), &[receipt]).await;
    });
}

#[test]
fn disk_usage_and_running_sums_level_off_over_hundreds_of_rounds() {
    // The series of old versions reaches its full length within the first 100 rounds.
    check_disk_growth(Some(Duration::from_secs(3)), 0);
}

#[test]
fn disk_usage_grows_by_two_versions_when_the_rounds_double_under_the_default_settings() {
    check_disk_growth(moefed_protocol::Settings::default().version_history, 2);
}

fn check_disk_growth(version_history: Option<Duration>, added_version_count: u64) {
    let mut options = ClusterOptions { node_count: 3, parameter_count: 4096, ..Default::default() };
    options.tuning.store.segment_bytes = 256 << 10;
    options.tuning.consensus.segment_bytes = 32 << 10;
    options.tuning.consensus.snapshot_entry_count = 64;
    options.tuning.consensus.retained_entry_count = 16;
    options.settings.version_history = version_history;
    let segment_bytes = options.tuning.store.segment_bytes;
    run_with_cluster(options, async |cluster| {
        // Returns the peak disk usage and the last report of node 0, which holds every stripe.
        let run_100_rounds = async || {
            let mut peak_disk_bytes = 0;
            for _ in 0..100 {
                cluster.run_round().await;
                sleep(Duration::from_millis(300)).await;
                peak_disk_bytes = peak_disk_bytes.max(cluster.get_node(0).disk.count_used_bytes());
            }
            (peak_disk_bytes, cluster.wait_until_ready().await.nodes.swap_remove(0).shard.unwrap())
        };
        let (first_disk_bytes, first_report) = run_100_rounds().await;
        let (second_disk_bytes, second_report) = run_100_rounds().await;
        // Receipts and round records are permanent, and take a few kB a round.
        let max_growth_bytes = (second_report.received_chunk_bytes - first_report.received_chunk_bytes) / 20;
        let model_bytes: u64 =
            cluster.layout.get_tensors().iter().map(|tensor| 4 * tensor.shape.iter().product::<u64>()).sum();
        // A version also retains the rest of its first and last segment.
        let max_growth_bytes = max_growth_bytes + added_version_count * (model_bytes + 2 * segment_bytes);
        assert!(
            second_disk_bytes < first_disk_bytes + max_growth_bytes,
            "{first_disk_bytes}, then {second_disk_bytes}"
        );
        assert_eq!(second_report.sum_bytes, first_report.sum_bytes);
    });
}

#[test]
fn repeated_begin_lists_only_the_chunks_that_the_cluster_lacks() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let submission = RawSubmission::new(&cluster, 0, 0, &[1, 2]);
        submission.begin(&cluster.get_node(0)).await.unwrap();
        submission.upload_chunk(&cluster.get_node(1), 1).await.unwrap();
        let missing_stripes = [0, 2].map(|index| submission.manifest.chunks[index].stripe).into();
        let expected = Ok(SubmissionState::Pending { missing_stripes });
        assert_eq!(submission.begin(&cluster.get_node(2)).await, expected);
        assert_eq!(submission.commit(&cluster.get_node(3)).await, expected);
    });
}

#[test]
fn receipts_and_round_records_outlive_retention_even_on_a_node_with_a_new_disk() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let [first, duplicate, expired, stale] =
            [5, 5, 6, 7].map(|site_index| RawSubmission::new(&cluster, site_index, 0, &[1]));
        let receipt = first.submit(&cluster.get_node(0)).await.unwrap();
        expired.begin(&cluster.get_node(0)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        for _ in 0..5 {
            cluster.run_round().await;
        }
        cluster.get_node(4).process.crash();
        cluster.get_node(4).disk.wipe();
        cluster.start_node(4).await;
        cluster.wait_until_ready().await;
        let node = cluster.get_node(4);
        for state in [first.begin(&node).await, first.commit(&node).await, first.look_up(&node).await] {
            assert_eq!(unwrap_receipt(state.unwrap()), receipt);
        }
        assert_eq!(duplicate.submit(&node).await.unwrap().original.as_deref(), Some(&receipt));
        assert_eq!(unwrap_receipt(expired.look_up(&node).await.unwrap()).reason, Some(RefusalReason::Expired));
        let refusal = stale.submit(&node).await.unwrap();
        assert_eq!(
            (refusal.reason, stale.submit(&node).await.unwrap()),
            (Some(RefusalReason::StaleBase), refusal.clone())
        );
        assert_eq!(cluster.admin.list_receipts("site-7", None, None).await.unwrap(), [refusal]);
        let receipts = cluster.admin.list_receipts("site-0", Some(Version(2)), Some(Version(5))).await.unwrap();
        assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.base_version.0)), [2, 3, 4, 5]);
        let record = cluster.admin.get_round_record(Version(1)).await.unwrap();
        assert_eq!(record.contributions[0].submission_id, receipt.submission_id);
        assert_error(node.call("site-0", "GET /v1/versions/1", ()).await, ErrorCode::Released, "version 1");
    });
}

#[test]
fn revert_publishes_the_open_round_and_then_the_old_weights_as_a_higher_version() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        cluster.run_round().await;
        let (node, receipt) = (cluster.get_node(0), cluster.submit_accepted(0).await);
        let uncommitted = RawSubmission::new(&cluster, 1, 1, &[1]);
        uncommitted.begin(&node).await.unwrap();
        uncommitted.upload_chunks(&node).await.unwrap();
        assert_eq!(cluster.execute_action(AdminAction::RevertModel { version: Version(0) }).await, Some(Version(3)));
        assert_eq!(cluster.admin.wait_for_version(Version(3)).await.unwrap().version, Version(3));
        cluster.verify_version(Version(2), &[receipt]).await;
        assert_eq!(unwrap_receipt(uncommitted.commit(&node).await.unwrap()).reason, Some(RefusalReason::StaleBase));
        let original_hashes = cluster.admin.get_stripe_hashes(Version(0)).await.unwrap();
        assert_eq!(cluster.admin.get_stripe_hashes(Version(3)).await.unwrap(), original_hashes);
        assert_eq!(cluster.admin.list_actions().await.unwrap().last().unwrap().version, Some(Version(3)));
        assert!(cluster.run_round().await.iter().all(|receipt| receipt.status == Verdict::Accepted));
    });
}

#[test]
fn clusters_of_one_and_two_nodes_run_rounds() {
    for node_count in [1, 2] {
        run_with_cluster(ClusterOptions { node_count, ..Default::default() }, async |cluster| {
            cluster.run_round().await;
            cluster.start_node(0).await;
            cluster.run_round().await;
        });
    }
}

#[test]
fn manifest_omits_the_groups_whose_hashes_the_caller_proves_to_hold() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let fetch_manifest = async |path: &str| -> VersionManifest {
            let body = node.call("site-1", &format!("GET /v1/versions/{path}&message_pack=true"), ()).await.unwrap();
            moefed_record::decode_message(&body).unwrap()
        };
        let held = fetch_manifest("0?expert_bitmap=6").await;
        let held_hashes = Vec::from_iter(held.gate.iter().chain(held.experts.values().flatten()).copied());
        RawSubmission::new(&cluster, 0, 0, &[0, 2]).submit(&node).await.unwrap();
        cluster.admin.wait_for_version(cluster.admin.close_round().await.unwrap()).await.unwrap();
        let whole: VersionManifest = node.call_json("site-1", "GET /v1/versions/1?experts=1,2", ()).await.unwrap();

        let checksum = compute_version_hash(&held_hashes);
        let difference = fetch_manifest(&format!("1?expert_bitmap=6&since=0.{checksum}")).await;
        assert!(difference.is_difference && difference.gate == whole.gate);
        assert_eq!(difference.experts, [(ExpertIndex(2), whole.experts[&ExpertIndex(2)].clone())].into());
        for since in [format!("0.{}", Hash::default()), format!("7.{checksum}")] {
            let manifest = fetch_manifest(&format!("1?expert_bitmap=6&since={since}")).await;
            assert_eq!((manifest.is_difference, &manifest.experts), (false, &whole.experts));
        }
        for (query, expected_text) in [("since=0", "VERSION.HASH"), ("expert_bitmap=00000001", "unknown expert 28")] {
            let reply = node.call("site-1", &format!("GET /v1/versions/1?{query}"), ()).await;
            assert_error(reply, ErrorCode::InvalidInput, expected_text);
        }
    });
}

//! Rounds without node faults: the merge, downloads, verdicts and bad input.

use std::time::Duration;

use crate::support::{EXPERT_COUNT, TestCluster, wait_until};

#[test]
fn uneven_usage_merges_exactly_and_sync_downloads_only_changed_experts() {
    let mut cluster = TestCluster::start();
    assert_eq!(cluster.sync_site("site-000"), Vec::from_iter(0..EXPERT_COUNT));
    cluster.submit_accepted("site-000", &[(0, u32::MAX.into()), (2, 1)]);
    cluster.submit_accepted("site-001", &[(0, u32::MAX.into()), (1, 5_000_000)]);
    cluster.submit_accepted("site-002", &[(2, 3), (15, 9)]);
    cluster.close_round();
    assert_eq!(cluster.sync_site("site-000"), [0, 1, 2, 15]);
    assert!(cluster.sync_site("site-000").is_empty());
    let shares = cluster.build_admin_command("audit --experts 2").expect_text(0);
    let rows: Vec<Vec<_>> = shares.lines().map(|line| line.split_whitespace().collect()).collect();
    assert_eq!(rows[1..3], [["2", "site-002", "3", "75.0%"], ["2", "site-000", "1", "25.0%"]]);
}

#[test]
fn retries_duplicates_and_old_bases_get_their_verdicts() {
    let mut cluster = TestCluster::start();
    let [first, duplicate, late, stale, mut future] = ["site-000", "site-000", "site-001", "site-002", "site-003"]
        .map(|site| cluster.prepare_submission(site, &[(3, 10)]));
    let receipt = cluster.submit(&first, "accepted");
    assert_eq!(cluster.submit(&first, "accepted"), receipt);
    assert_eq!(cluster.submit(&duplicate, "refused")["reason"], "duplicate");
    future.base_version = 9;
    assert_eq!(cluster.submit(&future, "refused")["reason"], "unknown_base");
    cluster.close_round();
    assert_eq!(cluster.submit(&late, "deferred")["round"], 2);
    cluster.submit_accepted("site-001", &[(3, 4)]);
    cluster.close_round();
    assert_eq!(cluster.submit(&stale, "refused")["reason"], "stale_base");
    assert_eq!(cluster.submit(&first, "accepted"), receipt);
    cluster.build_admin_command("round close").expect_error(3, "round 3");

    let receipts = cluster.run_admin_command("receipts site-001")["receipts"].take();
    assert_eq!(
        Vec::from_iter(receipts.as_array().unwrap().iter().map(|receipt| &receipt["status"])),
        ["deferred", "accepted"]
    );
    assert_eq!(cluster.run_admin_command("round show 2")["contributions"].as_array().unwrap().len(), 2);
}

#[test]
fn invalid_submission_names_its_cause_and_nothing_of_it_is_merged() {
    let mut cluster = TestCluster::start();
    let valid = cluster.prepare_submission("site-000", &[(1, 5), (14, 6)]);
    let name = "experts.14.bias";
    for values in [vec![f32::NAN; 33], vec![1024.0; 33], vec![0.0; 32]] {
        let mut submission = valid.clone();
        submission.deltas.0.insert(name.into(), values);
        cluster.build_submit_command(&submission).expect_error(2, name);
    }
    for (expert, token_count) in [(14, 0), (14, -1), (14, 1 << 32), (77, 1)] {
        let mut submission = valid.clone();
        submission.tokens.insert(expert, token_count);
        cluster.build_submit_command(&submission).expect_error(2, &format!("expert {expert}"));
    }
    cluster.submit_accepted("site-000", &[(14, 1)]);
    cluster.close_round();
}

#[test]
fn submission_without_a_positive_count_is_refused_and_the_weights_carry_forward() {
    let mut cluster = TestCluster::start();
    for (tokens, expected_text) in [(&[(1, 0), (14, 0)][..], "expert 1 is 0"), (&[], "no expert")] {
        let submission = cluster.prepare_submission("site-000", tokens);
        cluster.build_submit_command(&submission).expect_error(2, expected_text);
    }
    cluster.build_admin_command("round close").expect_error(3, "empty");
    cluster.submit_accepted("site-001", &[(2, 1)]);
    cluster.close_round();
}

#[test]
fn order_of_the_tensors_in_the_deltas_file_changes_neither_the_receipt_nor_the_merge() {
    let mut cluster = TestCluster::start();
    let submission = cluster.prepare_submission("site-000", &[(1, 5), (14, 6)]);
    let command = cluster.build_submit_command(&submission);
    submission.deltas.save_in_reverse_order(&cluster.get_deltas_path("site-000"));
    let receipt = command.expect_json(0);
    assert_eq!(cluster.submit(&submission, "accepted"), receipt);
    cluster.close_round();
}

#[test]
fn site_killed_during_its_upload_counts_in_full_or_not_at_all() {
    let mut cluster = TestCluster::start();
    let tokens = Vec::from_iter((0..EXPERT_COUNT).map(|expert| (expert, 7)));
    let submissions = ["site-000", "site-001"].map(|site| cluster.prepare_submission(site, &tokens));
    // At this rate an upload takes longer than any wait in this test.
    let uploads = submissions
        .each_ref()
        .map(|submission| cluster.build_submit_command(submission).with_option("--uplink-mbps", "0.02").spawn());
    wait_until("both uploads to begin and a chunk to arrive", || {
        let status = cluster.run_admin_command("status");
        let has_chunks = |node: &serde_json::Value| node["shard"]["received_chunk_bytes"].as_u64() > Some(0);
        status["pending_count"] == 2 && status["nodes"].as_array().unwrap().iter().any(has_chunks)
    });
    for mut upload in uploads {
        upload.0.kill().unwrap();
    }
    cluster.submit(&submissions[0], "accepted");
    cluster.close_round();
    cluster.submit(&submissions[1], "deferred");
    cluster.close_round();
}

#[test]
fn round_closes_at_its_deadline_only_while_rounds_are_not_paused() {
    let mut cluster = TestCluster::start_with(|options| options.settings.round_duration = Duration::from_millis(300));
    cluster.run_admin_command("round pause");
    cluster.submit_accepted("site-000", &[(1, 1)]);
    std::thread::sleep(Duration::from_secs(1));
    cluster.submit_accepted("site-001", &[(1, 2)]);
    assert!(cluster.build_admin_command("status").expect_text(0).contains("1, paused; 2 acknowledged"));
    cluster.run_admin_command("round resume");
    wait_until("version 1", || cluster.run_admin_command("status")["version"] == 1);
    cluster.verify_next_version();
}

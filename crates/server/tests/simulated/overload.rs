//! Backpressure: stalled and flooding sites, and all sites at once.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use moefed_platform::process::spawn;
use moefed_protocol::config::NodeResources;
use moefed_protocol::{ErrorCode, Verdict, Version};
use moefed_test_cluster::{ClusterOptions, SITE_COUNT, build_request, run_with_cluster};
use tokio::time::sleep;

use crate::monitoring::read_metric;
use crate::requests::{RawSubmission, assert_error};

const BUDGET_BYTES: u64 = 8 << 20;

/// Chunks of 256 KiB, so that 31 of them fill a node's budget.
fn create_options() -> ClusterOptions {
    let resources =
        NodeResources { upload_memory_bytes: BUDGET_BYTES, download_memory_bytes: BUDGET_BYTES, ..Default::default() };
    ClusterOptions { node_count: 3, parameter_count: 64 << 10, resources, ..Default::default() }
}

/// Sends `chunk` in `frame_count` frames, each after `delay`.
fn create_slow_body(chunk: &Bytes, frame_count: usize, delay: Duration) -> Body {
    let frames = Vec::from_iter(chunk.chunks(chunk.len().div_ceil(frame_count)).map(Bytes::copy_from_slice));
    Body::from_stream(stream::iter(frames).then(move |frame| async move {
        sleep(delay).await;
        Ok::<_, std::io::Error>(frame)
    }))
}

#[test]
fn site_with_stalled_uploads_holds_only_its_share_and_only_until_the_timeout() {
    run_with_cluster(create_options(), async |cluster| {
        let (node, stalled) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1]));
        stalled.begin(&node).await.unwrap();
        let start_upload = |_| {
            let (node, endpoint) = (node.clone(), stalled.format_upload_endpoint(0));
            let body = create_slow_body(&stalled.chunks[0], 1, Duration::from_secs(3600));
            spawn(async move { node.call("site-0", &endpoint, body).await.unwrap_err() })
        };
        let uploads = Vec::from_iter((0..200).map(start_upload));
        let receipt = RawSubmission::new(&cluster, 1, 0, &[1, 2]).submit(&node).await.unwrap();
        assert!((1.0..=BUDGET_BYTES as f64 / 8.0).contains(&read_metric(&node, "moefed_upload_memory_bytes").await));
        let errors = Vec::from_iter(join_all(uploads).await.into_iter().map(Result::unwrap));
        let (refused, timed_out): (Vec<_>, Vec<_>) =
            errors.iter().partition(|error| error.code == ErrorCode::Overloaded);
        assert!(refused.iter().all(|error| error.retry_after_ms.is_some()));
        assert!(
            timed_out.len() == 3 && timed_out.iter().all(|error| error.message.contains("no progress")),
            "{timed_out:?}"
        );
        assert_eq!(read_metric(&node, "moefed_upload_memory_bytes").await, 0.0);
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn study_whose_stalled_uploads_fill_every_node_delays_no_submission_of_another() {
    run_with_cluster(create_options(), async |cluster| {
        let study = cluster.create_study("sepsis", Default::default()).await;
        let measure_submission = async |site_index| {
            let started_at = tokio::time::Instant::now();
            (study.submit_accepted(site_index).await, started_at.elapsed())
        };
        let (first_receipt, unloaded_duration) = measure_submission(0).await;
        for site_index in 0..SITE_COUNT {
            let stalled = RawSubmission::new(&cluster, site_index, 0, &[1]);
            for node in (0..3).map(|index| cluster.get_node(index)) {
                stalled.begin(&node).await.unwrap();
                let (site, endpoint) = (stalled.manifest.site.clone(), stalled.format_upload_endpoint(0));
                let body = create_slow_body(&stalled.chunks[0], 1, Duration::from_secs(3600));
                spawn(async move { node.call(&site, &endpoint, body).await });
            }
        }
        sleep(Duration::from_secs(1)).await;
        for node in (0..3).map(|index| cluster.get_node(index)) {
            assert!(read_metric(&node, "moefed_upload_memory_bytes").await > 0.7 * BUDGET_BYTES as f64);
        }
        let (second_receipt, loaded_duration) = measure_submission(1).await;
        // The stalled uploads keep their memory for 30 s.
        assert!(
            loaded_duration < unloaded_duration + Duration::from_secs(5),
            "{loaded_duration:?}, {unloaded_duration:?}"
        );
        study.close_and_verify_round(&[first_receipt, second_receipt]).await;
    });
}

#[test]
fn slow_upload_that_keeps_progressing_has_no_time_limit() {
    run_with_cluster(create_options(), async |cluster| {
        let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1]));
        submission.begin(&node).await.unwrap();
        let body = create_slow_body(&submission.chunks[0], 6, Duration::from_secs(20));
        node.call("site-0", &submission.format_upload_endpoint(0), body).await.unwrap();
    });
}

#[test]
fn simultaneous_uploads_stay_within_the_budget_and_all_succeed_by_following_the_retry_hint() {
    run_with_cluster(create_options(), async |cluster| {
        let node = cluster.get_node(0);
        let submit = async |site_index| {
            let (submission, mut refusal_count) = (RawSubmission::new(&cluster, site_index, 0, &[1]), 0);
            submission.begin(&node).await.unwrap();
            let create_body = || create_slow_body(&submission.chunks[0], 2, Duration::from_secs(1));
            while let Err(error) =
                node.call(&submission.manifest.site, &submission.format_upload_endpoint(0), create_body()).await
            {
                assert!(read_metric(&node, "moefed_upload_memory_bytes").await <= BUDGET_BYTES as f64);
                refusal_count += 1;
                sleep(Duration::from_millis(error.retry_after_ms.unwrap())).await;
            }
            (submission, refusal_count)
        };
        let (submissions, refusal_counts): (Vec<_>, Vec<usize>) =
            join_all((0..SITE_COUNT).map(submit)).await.into_iter().unzip();
        assert!(refusal_counts.iter().any(|count| *count > 0));
        let mut receipts = Vec::new();
        for submission in submissions {
            receipts.push(submission.submit(&node).await.unwrap());
        }
        cluster.close_and_verify_round(&receipts).await;
    });
}

#[test]
fn site_that_never_reads_its_downloads_holds_only_its_share() {
    run_with_cluster(create_options(), async |cluster| {
        let node = cluster.get_node(0);
        let endpoint = format!("GET /v1/weights/0/{}", cluster.admin.get_stripe_hashes(Version(0)).await.unwrap()[0]);
        let unread =
            join_all((0..100).map(|_| node.send_request(build_request("site-0", &endpoint, Body::empty())))).await;
        assert_eq!(unread.iter().filter(|response| response.status() == 200).count(), 3);
        assert_error(node.call("site-0", &endpoint, ()).await, ErrorCode::Overloaded, "download_memory_bytes");
        node.call("site-1", &endpoint, ()).await.unwrap();
        drop(unread);
        node.call("site-0", &endpoint, ()).await.unwrap();
    });
}

#[test]
fn site_that_never_reads_its_version_manifests_holds_only_its_share() {
    run_with_cluster(create_options(), async |cluster| {
        let (node, endpoint) = (cluster.get_node(0), "GET /v1/versions/latest");
        let unread =
            join_all((0..200).map(|_| node.send_request(build_request("site-0", endpoint, Body::empty())))).await;
        assert_error(node.call("site-0", endpoint, ()).await, ErrorCode::Overloaded, "download_memory_bytes");
        assert!(read_metric(&node, "moefed_download_memory_bytes").await <= BUDGET_BYTES as f64 / 8.0);
        node.call("site-1", endpoint, ()).await.unwrap();
        drop(unread);
        node.call("site-0", endpoint, ()).await.unwrap();
    });
}

#[test]
fn site_that_never_reads_large_json_responses_holds_only_its_share() {
    let mut options = create_options();
    options.settings.training_config = serde_json::from_value(serde_json::json!({"note": "x".repeat(4000)})).unwrap();
    run_with_cluster(options, async |cluster| {
        let (node, endpoint, mut unread) = (cluster.get_node(0), "GET /v1/round", Vec::new());
        for _ in 0..500 {
            unread.push(node.send_request(build_request("site-0", endpoint, Body::empty())).await);
            sleep(Duration::from_millis(20)).await;
        }
        assert_error(node.call("site-0", endpoint, ()).await.map(drop), ErrorCode::Overloaded, "unread responses");
        node.call("site-1", endpoint, ()).await.unwrap();
        drop(unread);
        node.call("site-0", endpoint, ()).await.unwrap();
    });
}

#[test]
fn flood_of_begins_adds_few_ledger_entries_and_delays_no_other_site() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let first_index = read_metric(&node, "moefed_ledger_applied_index").await;
        let flood = join_all((0..2000).map(async |_| RawSubmission::new(&cluster, 0, 0, &[1]).begin(&node).await));
        let other_submission = RawSubmission::new(&cluster, 1, 0, &[1]);
        let (replies, receipt) = tokio::join!(biased; flood, other_submission.submit(&node));
        assert_eq!(receipt.unwrap().status, Verdict::Accepted);
        assert!(
            replies.iter().filter(|reply| reply.as_ref().is_err_and(|error| error.retry_after_ms.is_some())).count()
                > 1900
        );
        assert!(read_metric(&node, "moefed_ledger_applied_index").await < first_index + 100.0);
        assert_eq!(cluster.admin.get_status().await.unwrap().pending_count, 2);
    });
}

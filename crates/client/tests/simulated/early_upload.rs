//! A large submission sends chunks before its begin. Whatever becomes of them, it is counted once and in full.

use moefed_client::{ClientError, Site};
use moefed_protocol::{ApiError, ErrorCode};
use moefed_test_cluster::{Fault, TestCluster, TestSite};

use crate::backfill::{CHUNK_COUNT, create_backfilling_site, create_observed_input};
use crate::workload::{create_input, run_with_cluster};

const EARLY_CHUNK_COUNT: usize = CHUNK_COUNT.div_ceil(8);
const BEGIN_PATH: &str = "/v1/submissions";

#[derive(Debug, PartialEq, Eq)]
struct RequestCounts {
    early_chunks: usize,
    other_chunks: usize,
    commits: usize,
}

fn count_requests(requests: &[String]) -> RequestCounts {
    let count_matches = |pattern| requests.iter().filter(|request| request.contains(pattern)).count();
    RequestCounts {
        early_chunks: count_matches("/early-chunks/"),
        other_chunks: count_matches("/chunks/"),
        commits: count_matches("/commit"),
    }
}

/// Submits ten experts, verifies their round, and returns the requests of the submission.
async fn submit_and_verify(cluster: &TestCluster, north: &TestSite, site: &Site) -> Vec<String> {
    north.link.take_requests();
    let receipt = site.submit(create_input(0, 0..10, 1)).await.unwrap();
    let requests = north.link.take_requests();
    cluster.close_and_verify_round(&[receipt]).await;
    requests
}

#[test]
fn chunks_leave_while_the_begin_is_delayed_and_none_is_sent_twice() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        north.link.set_single_fault(BEGIN_PATH, Fault::Hang);
        let requests = submit_and_verify(&cluster, &north, &north.open().await).await;
        let answered_begin_index = requests.iter().rposition(|request| request.ends_with(BEGIN_PATH)).unwrap();
        assert_eq!(count_requests(&requests[..answered_begin_index]).early_chunks, EARLY_CHUNK_COUNT);
        let other_chunks = CHUNK_COUNT - EARLY_CHUNK_COUNT;
        assert_eq!(
            count_requests(&requests),
            RequestCounts { early_chunks: EARLY_CHUNK_COUNT, other_chunks, commits: 1 }
        );
    });
}

#[test]
fn early_chunks_in_flight_at_the_begin_are_awaited_and_the_others_come_from_the_spool() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        north.link.set_shape(0.5, 30);
        let site = north.open().await;
        // The first submission measures the link, so that the second has few chunks in flight.
        submit_and_verify(&cluster, &north, &site).await;
        let receipt = site.submit(create_input(1, 0..10, 2)).await.unwrap();
        let RequestCounts { early_chunks, other_chunks, commits } = count_requests(&north.link.take_requests());
        assert!((1..EARLY_CHUNK_COUNT).contains(&early_chunks), "{early_chunks} early chunks");
        assert_eq!((early_chunks + other_chunks, commits), (CHUNK_COUNT, 1));
        cluster.close_and_verify_round(&[receipt]).await;
    });
}

#[test]
fn early_chunks_that_a_node_lost_are_sent_again_after_the_commit() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        north.link.set_faults(|request| request.contains("/early-chunks/").then(|| Fault::Respond(202, String::new())));
        let counts = count_requests(&submit_and_verify(&cluster, &north, &north.open().await).await);
        assert!(counts.early_chunks > 0);
        assert_eq!((counts.other_chunks, counts.commits), (CHUNK_COUNT, 2));
    });
}

#[test]
fn refusal_by_an_older_node_a_full_node_or_a_proxy_ends_the_early_upload() {
    let format_error = |code| serde_json::to_string(&ApiError::new(code, "refused")).unwrap();
    for (status, body) in
        [(404, format_error(ErrorCode::NotFound)), (409, format_error(ErrorCode::Conflict)), (403, "<html>".into())]
    {
        run_with_cluster(async |cluster| {
            let (north, _) = create_backfilling_site(&cluster);
            north.link.set_faults(move |request| {
                request.contains("/early-chunks/").then(|| Fault::Respond(status, body.clone()))
            });
            let counts = count_requests(&submit_and_verify(&cluster, &north, &north.open().await).await);
            assert!((1..EARLY_CHUNK_COUNT).contains(&counts.early_chunks), "{counts:?}");
            assert_eq!((counts.other_chunks, counts.commits), (CHUNK_COUNT, 1));
        });
    }
}

#[test]
fn invalid_delta_after_the_early_chunks_begins_nothing_and_does_not_affect_the_next_input() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        let site = north.open().await;
        let input = create_observed_input(|read_count, _, deltas| {
            deltas[0] = if read_count == CHUNK_COUNT { f32::NAN } else { 0.5 };
        });
        assert!(matches!(site.submit(input).await, Err(ClientError::InvalidInput(_))));
        let requests = north.link.take_requests();
        assert!(count_requests(&requests).early_chunks > 0);
        assert!(!requests.iter().any(|request| request.contains(BEGIN_PATH)));
        assert_eq!(count_requests(&submit_and_verify(&cluster, &north, &site).await).commits, 1);
    });
}

#[test]
fn input_that_was_begun_before_sends_no_early_chunk() {
    run_with_cluster(async |cluster| {
        let (north, _) = create_backfilling_site(&cluster);
        let site = north.open().await;
        north.disk.set_capacity_bytes(Some(1 << 20));
        assert!(matches!(site.submit(create_input(0, 0..10, 1)).await, Err(ClientError::Storage { .. })));
        north.disk.set_capacity_bytes(None);
        assert_eq!(count_requests(&submit_and_verify(&cluster, &north, &site).await).early_chunks, 0);
    });
}

//! The memory that the cache, request bodies and responses share.

use std::time::Duration;

use axum::body::Body;
use futures::future::join_all;
use futures::stream;
use http::header::CONTENT_LENGTH;
use moefed_platform::process::spawn;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::api::LOG_INDEX_HEADER;
use moefed_protocol::config::NodeResources;
use moefed_protocol::{ErrorCode, Version};
use moefed_test_cluster::{ClusterOptions, SITE_COUNT, TestCluster, TestNode, build_request, run_with_cluster};
use tokio::time::sleep;

use crate::monitoring::read_metric;
use crate::requests::{RawSubmission, assert_error, unwrap_receipt};

const STRIPE_BYTES: u64 = 1 << 20;
/// What uploads, and downloads, may use even if the buffer memory is full.
const GUARANTEED_BYTES: u64 = 16 << 20;

fn create_options(buffer_memory_bytes: u64) -> ClusterOptions {
    let resources = NodeResources { buffer_memory_bytes, ..Default::default() };
    ClusterOptions { node_count: 3, parameter_count: STRIPE_BYTES / 4, resources, ..Default::default() }
}

async fn list_download_endpoints(cluster: &TestCluster) -> Vec<String> {
    let hashes = cluster.admin.get_stripe_hashes(Version(0)).await.unwrap();
    hashes.iter().enumerate().map(|(stripe, hash)| format!("GET /v1/weights/{stripe}/{hash}")).collect()
}

async fn read_cache_bytes(node: &TestNode) -> u64 {
    read_metric(node, "moefed_cache_memory_bytes").await as u64
}

#[test]
fn unread_download_counts_once_for_all_its_readers_until_the_last_is_dropped() {
    run_with_cluster(create_options(0), async |cluster| {
        let (node, endpoints) = (cluster.get_node(0), list_download_endpoints(&cluster).await);
        let encoded_bytes = node.call("site-0", &endpoints[0], ()).await.unwrap().len() as u64;
        let request = |index| node.send_request(build_request(&format!("site-{index}"), &endpoints[0], Body::empty()));
        let mut unread = join_all((0..10).map(request)).await;
        while let Some(response) = unread.pop() {
            assert_eq!((response.status().as_u16(), read_cache_bytes(&node).await), (200, encoded_bytes));
        }
        assert_eq!(read_cache_bytes(&node).await, 0);
    });
}

#[test]
fn stalled_readers_that_fill_the_buffer_memory_block_no_upload_or_publication() {
    run_with_cluster(create_options(4 * STRIPE_BYTES), async |cluster| {
        let (endpoints, mut unread) = (list_download_endpoints(&cluster).await, Vec::new());
        for node in (0..3).map(|index| cluster.get_node(index)) {
            let request = |index: usize| {
                let endpoint = &endpoints[index % endpoints.len()];
                node.send_request(build_request(&format!("site-{index}"), endpoint, Body::empty()))
            };
            let responses = join_all((1..SITE_COUNT).map(request)).await;
            let admitted_count = responses.iter().filter(|response| response.status() == 200).count();
            assert_eq!(admitted_count as u64, GUARANTEED_BYTES / STRIPE_BYTES);
            assert_error(node.call("site-0", &endpoints[0], ()).await, ErrorCode::Overloaded, "buffer_memory_bytes");
            unread.push(responses);
        }
        let (node, submission) = (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1, 2]));
        submission.begin(&node).await.unwrap();
        for index in 0..submission.chunks.len() {
            submission.upload_chunk(&node, index).await.unwrap();
            // The copy to the third replica holds the site's share for a moment.
            sleep(Duration::from_millis(500)).await;
        }
        let receipt = unwrap_receipt(submission.commit(&node).await.unwrap());
        cluster.execute_action(AdminAction::CloseRound { round: Version(1) }).await;
        cluster.admin.wait_for_version(Version(1)).await.unwrap();
        drop(unread);
        cluster.verify_version(Version(1), &[receipt]).await;
    });
}

#[test]
fn stalled_uploads_stop_at_the_buffer_memory_and_block_no_download() {
    const BUFFER_BYTES: u64 = 32 << 20;
    run_with_cluster(create_options(BUFFER_BYTES), async |cluster| {
        let (node, endpoints) = (cluster.get_node(0), list_download_endpoints(&cluster).await);
        for site_index in 0..SITE_COUNT {
            let submission = RawSubmission::new(&cluster, site_index, 0, &[1]);
            submission.begin(&node).await.unwrap();
            let (node, endpoint) = (node.clone(), submission.format_upload_endpoint(0));
            let body = Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>());
            spawn(async move { node.call(&submission.manifest.site, &endpoint, body).await });
        }
        sleep(Duration::from_secs(1)).await;
        let limit_bytes = BUFFER_BYTES / 8 * 7;
        let upload_bytes = read_metric(&node, "moefed_upload_memory_bytes").await as u64;
        assert!((limit_bytes - 2 * STRIPE_BYTES..=limit_bytes).contains(&upload_bytes), "{upload_bytes}");
        for endpoint in &endpoints {
            node.call("site-0", endpoint, ()).await.unwrap();
        }
    });
}

/// Sends 1,000 requests at once, and returns how many were not refused for memory.
async fn count_admitted_requests(node: &TestNode, endpoint: &str, log_index: u64, body_bytes: Option<u64>) -> usize {
    let send_request = |_| {
        let mut request = build_request("site-0", endpoint, Body::empty());
        request.headers_mut().insert(LOG_INDEX_HEADER, log_index.into());
        request.headers_mut().extend(body_bytes.map(|body_bytes| (CONTENT_LENGTH, body_bytes.into())));
        node.send_request(request)
    };
    let responses = join_all((0..1000).map(send_request)).await;
    responses.iter().filter(|response| response.status() != ErrorCode::Overloaded.get_http_status()).count()
}

#[test]
fn requests_that_wait_for_the_ledger_hold_only_the_share_of_their_site() {
    run_with_cluster(create_options(1 << 30), async |cluster| {
        let (node, endpoint) =
            (cluster.get_node(0), RawSubmission::new(&cluster, 0, 0, &[1]).format_upload_endpoint(0));
        // An account's requests may take a ninth of a budget: of 192 MiB for bodies, and of 2,048 requests without one.
        assert_eq!(count_admitted_requests(&node, "GET /v1/weights/99/invalid", u64::MAX, Some(0)).await, 227);
        // An upload waits for a log index that no node has applied, or for the begin of its submission.
        for log_index in [u64::MAX, 0] {
            assert_eq!(count_admitted_requests(&node, &endpoint, log_index, Some(STRIPE_BYTES)).await, 21);
            assert_eq!(count_admitted_requests(&node, &endpoint, log_index, None).await, 5);
        }
    });
}

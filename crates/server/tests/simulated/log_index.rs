//! The log index that a client sends to a node whose ledger lags.

use axum::body::Body;
use moefed_protocol::api::LOG_INDEX_HEADER;
use moefed_test_cluster::{ClusterOptions, TestNode, build_request, run_with_cluster};

use crate::requests::RawSubmission;

/// Returns the response's status and log index.
async fn send_with_index(node: &TestNode, endpoint: &str, body: impl Into<Body>, log_index: u64) -> (u16, u64) {
    let mut request = build_request("site-0", endpoint, body.into());
    request.headers_mut().insert(LOG_INDEX_HEADER, log_index.into());
    let response = node.send_request(request).await;
    (response.status().as_u16(), response.headers()[LOG_INDEX_HEADER].to_str().unwrap().parse().unwrap())
}

#[test]
fn lagging_node_stores_a_chunk_but_answers_no_client_that_has_seen_a_later_entry() {
    run_with_cluster(ClusterOptions { node_count: 3, ..Default::default() }, async |cluster| {
        let leader_index = cluster.find_leader().await;
        let lagging_index = (leader_index + 1) % 3;
        let (leader, lagging) = (cluster.get_node(leader_index), cluster.get_node(lagging_index));
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        submission.begin(&lagging).await.unwrap();
        cluster.network.partition_hosts(&format!("node-{leader_index}"), &format!("node-{lagging_index}"));
        RawSubmission::new(&cluster, 1, 0, &[1]).begin(&leader).await.unwrap();
        let (_, seen_index) = send_with_index(&leader, "GET /v1/cluster", (), 0).await;

        let (endpoint, chunk) = (submission.format_upload_endpoint(0), submission.chunks[0].clone());
        assert_eq!(send_with_index(&lagging, &endpoint, chunk, 0).await, (204, seen_index - 1));
        // The third node would otherwise take over the leadership, and end the lag.
        let third_index = (leader_index + 2) % 3;
        cluster.network.partition_hosts(&format!("node-{third_index}"), &format!("node-{lagging_index}"));
        assert_eq!(send_with_index(&lagging, "GET /v1/cluster", (), 0).await, (200, seen_index - 1));
        assert_eq!(send_with_index(&lagging, "GET /v1/cluster", (), seen_index).await.0, 503);
        cluster.network.heal_partitions();
        let (status, applied_index) = send_with_index(&lagging, "GET /v1/cluster", (), seen_index).await;
        assert!(status == 200 && applied_index >= seen_index, "{status} {applied_index}");
    });
}

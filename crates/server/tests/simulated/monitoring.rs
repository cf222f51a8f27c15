//! Metrics, the dashboard's data, and the warning before a certificate expires.

use std::path::Path;
use std::time::Duration;

use moefed_platform::FileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_test_cluster::{ClusterOptions, TestNode, run_with_cluster};

use crate::requests::RawSubmission;

const DAY: Duration = Duration::from_secs(86_400);

/// `series` is a metric's name with its labels.
pub async fn read_metric(node: &TestNode, series: &str) -> f64 {
    let text = String::from_utf8(node.call("auditor", "GET /metrics", ()).await.unwrap().into()).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no series {series} in {text}")).parse().unwrap()
}

/// Returns the Unix time at which the new certificate expires, `lifetime` after yesterday.
fn write_api_certificate(node: &TestNode, lifetime: Duration) -> u64 {
    let expiry = Duration::from_secs(get_unix_millis() / 1000) - DAY + lifetime;
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + expiry;
    let certificate = parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
    node.disk.write_file_atomically(Path::new("/api.pem"), certificate.pem().as_bytes()).unwrap();
    expiry.as_secs()
}

#[test]
fn metrics_follow_rounds_requests_and_faults() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let receipt = RawSubmission::new(&cluster, 0, 0, &[1]).submit(&node).await.unwrap();
        assert_eq!(read_metric(&node, "moefed_acknowledged_submissions").await, 1.0);
        cluster.close_and_verify_round(&[receipt]).await;
        [3, 4].into_iter().for_each(|index| cluster.get_node(index).process.crash());
        cluster.find_leader().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let expected_values = [
            ("moefed_version", 1.0),
            ("moefed_ready", 1.0),
            ("moefed_down_nodes", 2.0),
            ("moefed_stripes_without_majority", 3.0),
            ("moefed_verdicts_total{verdict=\"accepted\"}", 1.0),
            ("moefed_http_responses_total{route=\"/v1/submissions/{id}/commit\",status=\"200\"}", 1.0),
        ];
        for (series, expected_value) in expected_values {
            assert_eq!(read_metric(&node, series).await, expected_value, "{series}");
        }
    });
}

#[test]
fn certificate_near_its_expiry_is_reported_until_its_file_is_renewed() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(2);
        let expiry = write_api_certificate(&node, 10 * DAY + DAY / 2);
        cluster.wait_for_problem("The api certificate of node-2 expires within 10 days").await;
        let series = "moefed_certificate_expiry_timestamp_seconds{certificate=\"api\"}";
        assert_eq!(read_metric(&node, series).await, expiry as f64);
        write_api_certificate(&node, DAY / 2);
        cluster.wait_for_problem("The api certificate of node-2 has expired").await;
        write_api_certificate(&node, 365 * DAY);
        cluster.wait_until_ready().await;
    });
}

#[test]
fn round_activity_lists_a_refusal_for_the_largest_base_version() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        RawSubmission::new(&cluster, 0, u64::MAX, &[1]).submit(&node).await.unwrap();
        let activity: serde_json::Value = node.call_json("operator", "GET /v1/rounds/1/activity", ()).await.unwrap();
        assert_eq!(activity["sites"][0]["refusal_reasons"], serde_json::json!(["unknown_base"]));
    });
}

//! Metrics, the dashboard's data, and the warning before a certificate expires.

use std::path::Path;
use std::time::Duration;

use moefed_platform::FileSystem;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::Hash;
use moefed_protocol::admin::{AccountSpec, AccountState, AdminAction, Role};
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
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap();
    node.disk.write_file_atomically(Path::new("/key.pem"), key.serialize_pem().as_bytes()).unwrap();
    node.disk.write_file_atomically(Path::new("/api.pem"), certificate.pem().as_bytes()).unwrap();
    expiry.as_secs()
}

#[test]
fn metrics_follow_rounds_requests_and_faults() {
    run_with_cluster(ClusterOptions { node_count: 9, ..Default::default() }, async |cluster| {
        let node = cluster.get_node(0);
        let receipt = RawSubmission::new(&cluster, 0, 0, &[1]).submit(&node).await.unwrap();
        assert_eq!(read_metric(&node, "moefed_acknowledged_submissions").await, 1.0);
        cluster.close_and_verify_round(&[receipt]).await;
        (6..9).for_each(|index| cluster.get_node(index).process.crash());
        cluster.find_leader().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        let expected_values = [
            ("moefed_version", 1.0),
            ("moefed_ready", 1.0),
            ("moefed_down_nodes", 3.0),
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

async fn read_site_activities(node: &TestNode, round: u64) -> Vec<serde_json::Value> {
    let endpoint = format!("GET /v1/rounds/{round}/activity");
    let activity: serde_json::Value = node.call_json("operator", &endpoint, ()).await.unwrap();
    activity["sites"].as_array().unwrap().clone()
}

#[test]
fn closed_round_keeps_its_own_refusals_and_site_states() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        RawSubmission::new(&cluster, 1, 2, &[1]).submit(&node).await.unwrap();
        cluster.close_and_verify_round(&[cluster.submit_accepted(0).await]).await;
        let sites = read_site_activities(&node, 1).await;
        assert_eq!(Vec::from_iter(sites[..3].iter().map(|site| &site["state"])), ["accepted", "refused", "absent"]);

        let name = sites[2]["name"].as_str().unwrap().to_owned();
        cluster.execute_action(AdminAction::SetAccountState { name, state: AccountState::Suspended }).await;
        let account = AccountSpec { name: "zone-clinic".into(), role: Role::Site, token_hash: Hash::compute(b"new") };
        cluster.execute_action(AdminAction::AddAccounts { accounts: vec![account] }).await;
        for round in 2..=8 {
            cluster.close_and_verify_round(&[cluster.submit_accepted(0).await]).await;
            assert_eq!(read_site_activities(&node, 1).await, sites);
            let later_sites = read_site_activities(&node, round).await;
            assert_eq!([&later_sites[1]["state"], &later_sites[2]["state"]], ["absent", "suspended"]);
            assert_eq!(later_sites.len(), sites.len() + 1);
        }
    });
}

#[test]
fn upload_is_stalled_while_no_node_receives_a_chunk_of_it() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let read_state = async || read_site_activities(&cluster.get_node(0), 1).await[0]["state"].clone();
        let submission = RawSubmission::new(&cluster, 0, 0, &[1]);
        submission.begin(&cluster.get_node(1)).await.unwrap();
        assert_eq!(read_state().await, "uploading");
        tokio::time::sleep(Duration::from_secs(61)).await;
        assert_eq!(read_state().await, "stalled");
        submission.upload_chunk(&cluster.get_node(2), 0).await.unwrap();
        assert_eq!(read_state().await, "uploading");
    });
}

#[test]
fn upload_is_stalled_only_60_seconds_after_its_node_crashed_or_restarted() {
    for should_restart in [false, true] {
        run_with_cluster(ClusterOptions::default(), async |cluster| {
            let read_state = async || read_site_activities(&cluster.get_node(0), 1).await[0]["state"].clone();
            tokio::time::sleep(Duration::from_secs(61)).await;
            RawSubmission::new(&cluster, 0, 0, &[1]).begin(&cluster.get_node(1)).await.unwrap();
            cluster.get_node(1).process.crash();
            if should_restart {
                cluster.start_node(1).await;
            }
            tokio::time::sleep(Duration::from_secs(5)).await;
            assert_eq!(read_state().await, "uploading");
            tokio::time::sleep(Duration::from_secs(61)).await;
            assert_eq!(read_state().await, "stalled");
        });
    }
}

#[test]
fn views_of_a_round_and_of_the_status_have_only_the_selected_site_or_expert() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let node = cluster.get_node(0);
        let read_json = async |path: &str| -> serde_json::Value {
            node.call_json("operator", &format!("GET /v1/{path}"), ()).await.unwrap()
        };
        for (site_index, base_version, experts) in [(0, 0, &[0, 2][..]), (1, 0, &[2]), (1, 9, &[1])] {
            RawSubmission::new(&cluster, site_index, base_version, experts).submit(&node).await.unwrap();
        }
        let activity = read_json("rounds/1/activity").await;
        assert_eq!(activity["expert_site_counts"].as_array().unwrap()[..3], [1, 0, 2]);
        assert_eq!(activity["expert_token_counts"].as_array().unwrap()[..3], [5, 0, 10]);
        assert_eq!(read_json("rounds/1/experts/0").await, serde_json::json!([{"site": "site-0", "token_count": 5}]));
        for (query, expected_counts) in [("", [0, 0]), ("?site=site-0", [1, 0]), ("?site=site-1", [1, 1])] {
            let summary = read_json(&format!("rounds/1/summary{query}")).await;
            assert_eq!(summary["site_count"], 2);
            assert_eq!(["commits", "refusals"].map(|key| summary[key].as_array().unwrap().len()), expected_counts);
        }
        cluster.wait_until_ready().await;
        let (whole, selected) = (read_json("status").await, read_json("status?experts=2").await);
        assert_eq!(selected["experts"], serde_json::json!([whole["experts"][2]]));
        let led_counts =
            selected["nodes"].as_array().unwrap().iter().map(|it| it["led_stripe_count"].as_u64().unwrap());
        assert_eq!(led_counts.sum::<u64>(), cluster.layout.get_stripe_count() as u64);
    });
}

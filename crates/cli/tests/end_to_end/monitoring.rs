//! The example alert rules fit the metrics that a node serves, and the runbooks.

use moefed_platform::{HttpsOptions, load_config};
use moefed_protocol::config::AdminConfig;

use crate::support::{TestCluster, send_request};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const RUNBOOKS: &str = include_str!("../../../../docs/runbooks.md");

#[test]
fn node_serves_every_metric_that_an_alert_or_a_runbook_names() {
    let cluster = TestCluster::start_with(|options| options.node_count = 3);
    let admin: AdminConfig = load_config(cluster.nodes.get_admin_config_path()).unwrap();
    let scrape = || {
        let request = http::Request::get(format!("https://{}/metrics", admin.connection.addresses[0]))
            .header("authorization", format!("Bearer {}", admin.auditor_token.as_ref().unwrap().0));
        send_request(request, HttpsOptions { ca_file: Some(cluster.get_path("ca.pem")), ..HttpsOptions::default() })
    };
    // The first response creates the series that count responses.
    scrape().unwrap();
    let metrics = scrape().unwrap();
    let served_names: Vec<_> = metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let words = [ALERT_RULES, RUNBOOKS].into_iter().flat_map(|text| text.split(is_separator));
    let missing_names: Vec<_> =
        words.filter(|word| word.starts_with("moefed_") && !served_names.contains(word)).collect();
    assert!(missing_names.is_empty(), "{missing_names:?} are not in {metrics}");
}

#[test]
fn every_alert_has_a_runbook() {
    let alerts: Vec<_> = ALERT_RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert_eq!(alerts, Vec::from_iter(RUNBOOKS.lines().filter_map(|line| line.strip_prefix("## "))));
}

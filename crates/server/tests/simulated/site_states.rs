//! Every site's state, with and without an agent, while nodes fail.

use std::time::Duration;

use moefed_protocol::ErrorCode;
use moefed_protocol::site_state::{AgentState, LogSource, LogText, SiteList, SiteState};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::monitoring::read_metric;
use crate::packages::{build_package, open_package_client};
use crate::requests::{RawSubmission, assert_error};

fn build_options(site_count: usize) -> ClusterOptions {
    ClusterOptions { sites: (0..site_count).map(|index| format!("site-{index}")).collect(), ..Default::default() }
}

async fn list_states(cluster: &TestCluster) -> String {
    let sites = cluster.admin.list_sites().await.unwrap().sites;
    assert!(sites.iter().all(|site| site.last_contact.is_none() == (site.state == SiteState::NeverConnected)));
    Vec::from_iter(sites.iter().map(|site| site.state.get_name())).join(" ")
}

async fn send_report(cluster: &TestCluster, node_index: u32, site: &str, state: &str) -> u64 {
    let body = json!({"state": state}).to_string();
    let offer: Value = cluster.get_node(node_index).call_json(site, "PUT /v1/site-state", body).await.unwrap();
    offer["report_interval_ms"].as_u64().unwrap()
}

#[test]
fn reported_states_reach_the_list_the_status_and_every_node_s_metrics() {
    run_with_cluster(build_options(6), async |cluster| {
        for (index, state) in (0..).zip(["awaiting_approval", "installing", "ready", "withheld", "failed"]) {
            send_report(&cluster, index, &format!("site-{index}"), state).await;
        }
        sleep(Duration::from_secs(11)).await;
        for node in (0..5).map(|index| cluster.get_node(index)) {
            assert_eq!(read_metric(&node, "moefed_sites{state=\"never_connected\"}").await, 1.0);
            assert_eq!(read_metric(&node, "moefed_sites_with_problem{state=\"failed\"}").await, 1.0);
            assert_eq!(read_metric(&node, "moefed_sites_with_problem{state=\"installing\"}").await, 0.0);
        }
        assert_eq!(list_states(&cluster).await, "awaiting_approval installing ready withheld failed never_connected");
        let status = cluster.admin.get_status().await.unwrap();
        assert_eq!(Vec::from_iter(status.site_states.values().copied()), [1; 6]);
        let problems = Vec::from_iter(status.problems.iter().filter_map(|problem| problem.split('.').next()));
        let expected = ["awaiting_approval: site-0", "withheld: site-3", "failed: site-4"];
        assert_eq!(problems, expected.map(|text| format!("These sites have the state {text}")));

        sleep(Duration::from_secs(20)).await;
        send_report(&cluster, 0, "site-4", "ready").await;
        assert_eq!(list_states(&cluster).await, "silent silent silent silent ready never_connected");
        cluster.wait_for_problem("silent: site-0, site-1, site-2, site-3.").await;
    });
}

#[test]
fn states_survive_the_leader_that_received_them_and_a_power_loss_of_all_nodes() {
    run_with_cluster(build_options(3), async |cluster| {
        let leader = cluster.find_leader().await;
        send_report(&cluster, (leader + 1) % 5, "site-0", "installing").await;
        sleep(Duration::from_secs(1)).await;
        send_report(&cluster, leader, "site-0", "failed").await;
        RawSubmission::new(&cluster, 1, 0, &[0]).submit(&cluster.get_node(leader)).await.unwrap();
        sleep(Duration::from_secs(11)).await;
        cluster.get_node(leader).process.crash();
        cluster.get_node(leader).disk.wipe();
        assert_eq!(list_states(&cluster).await, "failed ready never_connected");

        cluster.start_node(leader).await;
        sleep(Duration::from_secs(30)).await;
        cluster.cut_power(0..5);
        for index in 0..5 {
            cluster.start_node(index).await;
        }
        assert_eq!(list_states(&cluster).await, "silent ready never_connected");
    });
}

#[test]
fn state_without_an_agent_follows_from_the_requests() {
    let (mut options, period) = (build_options(3), Duration::from_secs(900));
    options.settings.round_duration = period;
    options.node_count = 3;
    run_with_cluster(options, async move |cluster| {
        let sync_site =
            async |site| cluster.get_node(1).call(site, "GET /v1/versions/latest", ()).await.map(drop).unwrap();
        RawSubmission::new(&cluster, 0, 0, &[0]).submit(&cluster.get_node(0)).await.unwrap();
        cluster.admin.close_round().await.unwrap();
        sync_site("site-1").await;
        assert_eq!(list_states(&cluster).await, "ready ready never_connected");
        sleep(2 * period + Duration::from_secs(1)).await;
        sync_site("site-1").await;
        assert_eq!(list_states(&cluster).await, "ready withheld never_connected");
        sleep(period).await;
        cluster.wait_for_problem("silent: site-0.").await;
        cluster.admin.publish_package(&build_package(""), &[]).await.unwrap();
        assert_eq!(list_states(&cluster).await, "silent awaiting_approval never_connected");
    });
}

#[test]
fn only_an_operator_reads_a_log_and_only_that_of_the_last_report() {
    run_with_cluster(build_options(2), async |cluster| {
        let (client, node) = (open_package_client(&cluster, "site-0"), cluster.get_node(0));
        let state = AgentState::SyntheticRunFailed(LogText::from_output(b"Traceback\nKeyError: 'age'"));
        client.report_state(None, &state).await.unwrap();
        let log = cluster.admin.fetch_site_log("site-0").await.unwrap();
        assert_eq!((log.source, log.text.as_str()), (LogSource::SyntheticRun, "Traceback\nKeyError: 'age'"));
        for (token, path) in [("site-1", ""), ("site-1", "/site-0/log"), ("auditor", "/site-0/log")] {
            assert_error(node.call(token, &format!("GET /v1/sites{path}"), ()).await, ErrorCode::Forbidden, "role");
        }
        sleep(Duration::from_secs(1)).await;
        for node_index in 0..2 {
            send_report(&cluster, node_index, "site-0", "failed").await;
            assert_error(node.call("operator", "GET /v1/sites/site-0/log", ()).await, ErrorCode::NotFound, "no log");
        }
        for report in [json!({"state": "silent"}), json!({"state": "ready", "log": {"source": "released", "text": ""}})]
        {
            assert_error(
                node.call("site-0", "PUT /v1/site-state", report.to_string()).await,
                ErrorCode::InvalidInput,
                "state",
            );
        }
    });
}

#[test]
fn reports_of_6000_sites_add_no_ledger_entry() {
    const SITE_COUNT: usize = 6000;
    let mut options = build_options(SITE_COUNT);
    options.tuning.checks_invariants = false;
    run_with_cluster(options, async |cluster| {
        let node = cluster.get_node(cluster.find_leader().await);
        sleep(Duration::from_secs(15)).await;
        let applied_index = read_metric(&node, "moefed_ledger_applied_index").await;
        let mut interval_ms = 0;
        for index in 0..SITE_COUNT {
            interval_ms = send_report(&cluster, index as u32 % 5, &format!("site-{index}"), "failed").await;
        }
        assert_eq!(interval_ms, 30_000);
        assert_eq!(read_metric(&node, "moefed_ledger_applied_index").await, applied_index);
        let list: SiteList = node.call_json("auditor", "GET /v1/sites", ()).await.unwrap();
        assert_eq!(list.sites.iter().filter(|site| site.state == SiteState::Failed).count(), SITE_COUNT);
        cluster.wait_for_problem("and 5992 more").await;
    });
}

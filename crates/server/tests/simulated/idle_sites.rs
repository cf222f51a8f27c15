//! What the status says about sites that sync but do not contribute.

use std::time::Duration;

use moefed_protocol::admin::AdminAction;
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use serde_json::Value;
use tokio::time::sleep;

use crate::requests::RawSubmission;

async fn sync_site(cluster: &TestCluster, site: &str, node_index: u32) {
    let _: Value = cluster.get_node(node_index).call_json(site, "GET /v1/versions/latest", ()).await.unwrap();
}

async fn list_idle_sites(cluster: &TestCluster) -> String {
    let status = cluster.admin.get_status().await.unwrap();
    assert!(status.idle_sites.iter().all(|site| status.problems.concat().contains(site)), "{:?}", status.problems);
    Vec::from_iter(status.idle_sites).join(" ")
}

#[test]
fn site_that_only_syncs_is_named_until_it_contributes_but_no_late_or_absent_one() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let submit_deltas = async |site_index, base_version| {
            RawSubmission::new(&cluster, site_index, base_version, &[0]).submit(&cluster.get_node(0)).await.unwrap();
        };
        for version in 0..8 {
            for site in ["site-0", "site-1", "site-2"] {
                sync_site(&cluster, site, version as u32 % 3).await;
            }
            assert_eq!(list_idle_sites(&cluster).await, if version < 2 { "" } else { "site-2" });
            submit_deltas(0, version).await;
            if version > 0 {
                submit_deltas(1, version - 1).await;
            }
            cluster.admin.close_round().await.unwrap();
        }
        submit_deltas(2, 8).await;
        assert_eq!(list_idle_sites(&cluster).await, "");
    });
}

#[test]
fn sites_are_named_although_the_round_stays_empty_but_not_for_a_pause() {
    let (mut options, period) = (ClusterOptions::default(), Duration::from_secs(5));
    options.settings.round_duration = period;
    run_with_cluster(options, async move |cluster| {
        for (node_index, site) in (0..).zip(["site-0", "site-1", "site-2"]) {
            sync_site(&cluster, site, node_index).await;
        }
        cluster.execute_action(AdminAction::PauseRounds).await;
        sleep(3 * period).await;
        cluster.execute_action(AdminAction::ResumeRounds).await;
        sleep(period).await;
        assert_eq!(list_idle_sites(&cluster).await, "");
        sleep(2 * period).await;
        assert_eq!(list_idle_sites(&cluster).await, "site-0 site-1 site-2");
    });
}

#[test]
fn shorter_duration_for_the_next_round_makes_no_sync_overdue() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        sync_site(&cluster, "site-0", 0).await;
        let mut settings = cluster.admin.get_round().await.unwrap().settings;
        settings.round_duration = Duration::from_secs(1);
        cluster.execute_action(AdminAction::UpdateSettings { settings }).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(list_idle_sites(&cluster).await, "");
    });
}

#[test]
fn status_says_that_every_site_has_stopped_but_not_before_the_first_submission_or_for_a_pause() {
    let (mut options, period) = (ClusterOptions::default(), Duration::from_secs(5));
    options.settings.round_duration = period;
    run_with_cluster(options, async move |cluster| {
        let read_problems = async || cluster.admin.get_status().await.unwrap().problems.concat();
        let submit_deltas = async |base_version| {
            RawSubmission::new(&cluster, 0, base_version, &[0]).submit(&cluster.get_node(0)).await.unwrap();
        };
        sleep(10 * period).await;
        assert_eq!(read_problems().await, "");
        submit_deltas(0).await;
        cluster.admin.close_round().await.unwrap();
        sleep(2 * period).await;
        assert_eq!(read_problems().await, "");
        cluster.execute_action(AdminAction::PauseRounds).await;
        sleep(10 * period).await;
        cluster.execute_action(AdminAction::ResumeRounds).await;
        sleep(2 * period).await;
        assert_eq!(read_problems().await, "");
        sleep(period * 5 / 2).await;
        let problems = read_problems().await;
        assert!(problems.starts_with("No site has submitted to round 2 for 4 periods"), "{problems}");
        submit_deltas(1).await;
        assert_eq!(read_problems().await, "");
    });
}

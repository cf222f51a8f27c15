//! Reported metrics: who sees what, and their durability.

use std::sync::Arc;

use moefed_protocol::admin::AdminAction;
use moefed_protocol::evaluation::{EvaluationQuery, MetricMean, MetricReport, ReportStatus};
use moefed_protocol::{Settings, Version};
use moefed_test_cluster::{ClusterOptions, TestCluster, run_with_cluster};
use serde_json::{Value, json};

use crate::backup::{create_backup, replace_all_disks};
use crate::monitoring::read_metric;

/// Site 2 has 100 records and site 3 has 300.
async fn report_loss(cluster: &TestCluster, site_index: usize, version: u64, loss: f64) -> ReportStatus {
    let (record_count, metrics) = (if site_index == 2 { 100 } else { 300 }, [("loss".into(), loss)].into());
    let report = MetricReport { version: Version(version), record_count, metrics, ..Default::default() };
    cluster.open_site(site_index).await.report_metrics(report).await.unwrap()
}

#[test]
fn site_sees_only_its_own_values_and_final_means_of_three_sites_while_prometheus_has_all() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let settings = Settings { best_metric: Some("min:loss".into()), ..cluster.options.settings.clone() };
        cluster.execute_action(AdminAction::UpdateSettings { settings }).await;
        for (site_index, loss) in [(2, 7.0), (2, 1.0), (3, 5.0), (3, 5.0)] {
            assert_eq!(report_loss(&cluster, site_index, 0, loss).await, ReportStatus::Accepted);
        }
        let node = cluster.get_node(1);
        let read_page = async || -> Value {
            node.call_json("site-2", "GET /v1/evaluations?site=site-3&all_sites=true", ()).await.unwrap()
        };
        assert_eq!(read_metric(&node, "moefed_evaluation_mean{metric=\"loss\"}").await, 4.0);
        assert_eq!(read_metric(&node, "moefed_evaluation_site_value{metric=\"loss\",site=\"site-3\"}").await, 5.0);
        cluster.run_round().await;
        for site_index in [0, 1, 3] {
            report_loss(&cluster, site_index, 1, 2.0).await;
        }
        let own =
            json!({"version": 0, "means": {}, "sites": {"site-2": {"loss": {"value": 1.0, "record_count": 100}}}});
        for _ in 0..4 {
            assert_eq!(read_page().await, json!({"versions": [own], "next_to_version": null, "best": null}));
            cluster.run_round().await;
        }
        let page = read_page().await;
        assert_eq!(page["versions"], json!([own, {"version": 1, "means": {"loss": {"mean": 2.0}}, "sites": {}}]));
        assert_eq!(page["best"], json!({"version": 1, "metric": "loss", "mean": 2.0}));
    });
}

#[test]
fn delayed_retry_replaces_no_later_report_and_a_clock_that_went_back_loses_none() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let future_ms = 1u64 << 50;
        let send_report = async |sequence: u64, loss: f64| -> Value {
            let report = json!({"version": 0, "record_count": 100, "metrics": {"loss": loss}});
            let request = format!("POST /v1/evaluations?sequence={sequence}");
            cluster.get_node(sequence as u32 % 2).call_json("site-2", &request, report.to_string()).await.unwrap()
        };
        let read_loss =
            async || cluster.admin.list_evaluations(Default::default()).await.unwrap().versions[0].means["loss"].mean;
        for (sequence, loss) in [(future_ms, 1.0), (future_ms + 1, 2.0), (future_ms + 1, 2.0)] {
            assert_eq!(send_report(sequence, loss).await, json!({"status": "accepted"}));
        }
        assert_eq!(send_report(future_ms, 1.0).await, json!({"status": "refused", "min_sequence": future_ms + 2}));
        assert_eq!(read_loss().await, 2.0);
        assert_eq!(report_loss(&cluster, 2, 0, 3.0).await, ReportStatus::Accepted);
        assert_eq!(read_loss().await, 3.0);
        assert_eq!(send_report(1 << 53, 4.0).await, json!({"status": "accepted"}));
        assert_eq!(report_loss(&cluster, 2, 0, 5.0).await, ReportStatus::Accepted);
        assert_eq!(read_loss().await, 5.0);
    });
}

#[test]
fn metrics_and_the_best_version_survive_restarts_and_a_restore() {
    run_with_cluster(ClusterOptions::default(), async |cluster| {
        let settings = Settings { best_metric: Some("min:loss".into()), ..cluster.options.settings.clone() };
        cluster.execute_action(AdminAction::UpdateSettings { settings }).await;
        for version in 1..=6 {
            cluster.run_round().await;
            if version % 2 == 1 {
                report_loss(&cluster, 2, version, version as f64).await;
            }
        }
        assert_eq!(report_loss(&cluster, 2, 1, 1.0).await, ReportStatus::Accepted);
        assert_eq!(report_loss(&cluster, 3, 1, 1.0).await, ReportStatus::Refused);
        for index in 0..cluster.options.node_count {
            cluster.start_node(index).await;
        }
        let query = EvaluationQuery { all_sites: true, ..EvaluationQuery::default() };
        let page = cluster.admin.list_evaluations(query.clone()).await.unwrap();
        let expected =
            [1, 3, 5].map(|it| (it, MetricMean { mean: it as f64, record_count: 100, site_count: 1, deviation: None }));
        assert_eq!(Vec::from_iter(page.versions.iter().map(|it| (it.version.0, it.means["loss"]))), expected);
        assert_eq!(cluster.wait_until_ready().await.pinned_versions, [Version(1)]);

        let (_, backup) = create_backup(&cluster).await;
        replace_all_disks(&cluster).await;
        let version = cluster.restore_backup(&backup, None).await.unwrap();
        assert_eq!(cluster.admin.list_evaluations(query.clone()).await.unwrap(), page);
        cluster.admin.export_model(Version(1), Arc::new(|_, _: &[f32]| Ok(()))).await.unwrap();
        assert_eq!(report_loss(&cluster, 3, 6, 0.5).await, ReportStatus::Refused);
        assert_eq!(report_loss(&cluster, 2, version.0, 0.5).await, ReportStatus::Accepted);
        report_loss(&cluster, 3, version.0, 9.0).await;
        assert_eq!(cluster.admin.list_evaluations(query).await.unwrap().best.unwrap().version, version);
    });
}

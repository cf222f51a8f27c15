//! Reports of metrics, and the retention of the best version.

use moefed_ledger::{Operation, Response};
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::{ErrorCode, Version};

use crate::harness::{Harness, assert_error};

fn report_metric(harness: &mut Harness, site: usize, version: u64, name: &str, value: f64) -> Response {
    let report = MetricReport { version: Version(version), record_count: 100, metrics: [(name.into(), value)].into() };
    harness.apply(Operation::ReportMetrics { site: format!("site-{site}"), report })
}

#[test]
fn invalid_excess_early_and_late_reports_change_nothing() {
    let harness = &mut Harness::new();
    assert_error(report_metric(harness, 0, 0, "loss", f64::NAN), ErrorCode::InvalidInput, "loss is NaN");
    assert_error(report_metric(harness, 0, 0, "a,b", 1.0), ErrorCode::InvalidInput, "metric name \"a,b\"");
    assert_error(report_metric(harness, 0, 1, "loss", 1.0), ErrorCode::InvalidInput, "not published");
    for index in 0..64 {
        report_metric(harness, 0, 0, &format!("class-{index}"), 1.0).unwrap();
    }
    assert_error(report_metric(harness, 0, 0, "loss", 1.0), ErrorCode::InvalidInput, "65 metrics");
    harness.run_rounds(3);
    report_metric(harness, 1, 0, "loss", 1.0).unwrap();
    harness.run_rounds(1);
    assert_error(report_metric(harness, 2, 0, "loss", 1.0), ErrorCode::Released, "final");
    assert!(harness.ledger.get_open_evaluations().is_empty() && harness.archive.contains_key("metrics-0"));
}

#[test]
fn best_version_outlasts_retention_full_disks_and_a_mean_that_later_reports_worsen() {
    let harness = &mut Harness::new();
    let get_best = |harness: &Harness| harness.ledger.find_best_version().map(|best| (best.version.0, best.mean));
    harness.update_settings(|settings| settings.version_history = Some(Default::default()));
    harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
    for (version, loss) in (0..).zip([9.0, 2.0, 3.0, 2.0, 5.0, 6.0, 7.0, 8.0]) {
        for site in 0..3 {
            report_metric(harness, site, version, "loss", loss).unwrap();
        }
        harness.run_rounds(1);
    }
    assert_eq!(harness.list_versions(), [1, 5, 6, 7, 8]);
    for (site, loss, expected) in [(0, 1.0, (1, 2.0)), (1, 1.0, (8, 1.0)), (2, 7.0, (1, 2.0))] {
        report_metric(harness, site, 8, "loss", loss).unwrap();
        harness.apply(Operation::ReleaseVersions([Version(1)].into())).unwrap();
        assert_eq!((get_best(harness), harness.list_versions()[0]), (Some(expected), 1));
    }
    harness.update_settings(|settings| settings.best_metric = Some("max:loss".into()));
    assert_eq!((get_best(harness), harness.list_versions()), (Some((7, 8.0)), vec![5, 6, 7, 8]));
}

//! Reports of metrics, and the retention of the best version.

use moefed_ledger::archive::{decode_value, format_action_key, format_evaluation_key};
use moefed_ledger::{Operation, Response};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::backup::{LOST_RECORD, Restore};
use moefed_protocol::evaluation::MetricReport;
use moefed_protocol::{ErrorCode, FeatureLevel, Hash, Version};

use crate::harness::{Harness, assert_error};
use crate::restore::{create_restore, restore_cluster};

fn report_metric(harness: &mut Harness, site: usize, version: u64, name: &str, value: f64) -> Response {
    let report = MetricReport {
        version: Version(version),
        record_count: 100,
        metrics: [(name.into(), value)].into(),
        ..Default::default()
    };
    harness.apply(Operation::ReportMetrics { site: format!("site-{site}"), report, sequence: None })
}

fn create_study() -> Harness {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.version_history = Some(Default::default()));
    harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
    harness
}

/// For each row, site `i` reports element `i` as the latest version's loss, and a round follows.
fn run_scored_rounds(harness: &mut Harness, rows: &[&[f64]]) {
    for losses in rows {
        for (site, loss) in losses.iter().enumerate() {
            report_metric(harness, site, harness.ledger.get_latest_version().0, "loss", *loss).unwrap();
        }
        harness.run_rounds(1);
    }
}

fn find_retained_best(harness: &Harness) -> Option<u64> {
    let version = harness.ledger.find_best_version()?.version;
    assert!(harness.ledger.get_version(version).is_some(), "the best version {version} is released");
    Some(version.0)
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
fn late_reports_select_the_best_version_with_the_shortest_retention() {
    for (retained_rounds, max_staleness) in [(2, 1), (1, 1), (2, 0), (1, 0)] {
        let harness = &mut create_study();
        harness.update_settings(|it| (it.retained_rounds, it.max_staleness) = (retained_rounds, max_staleness));
        harness.run_rounds(3);
        for (version, loss) in (0..).zip([9.0, 2.0, 3.0]) {
            report_metric(harness, 0, version, "loss", loss).unwrap();
            harness.run_rounds(1);
        }
        assert_eq!(find_retained_best(harness), Some(1), "retained_rounds {retained_rounds}");
        assert_eq!(harness.list_versions(), [1, 3, 4, 5, 6]);
        harness.update_settings(|settings| settings.best_metric = Some("off".into()));
        assert_eq!(harness.list_versions(), Vec::from_iter(6 - retained_rounds - max_staleness..=6));
    }
}

#[test]
fn best_version_outlasts_retention_full_disks_and_a_mean_that_later_reports_worsen() {
    let harness = &mut create_study();
    let get_best = |harness: &Harness| harness.ledger.find_best_version().map(|best| (best.version.0, best.mean));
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
    assert_eq!((get_best(harness), harness.list_versions()), (Some((7, 8.0)), vec![1, 5, 6, 7, 8]));
    harness.update_settings(|settings| settings.best_metric = Some("off".into()));
    assert_eq!((get_best(harness), harness.list_versions()), (None, vec![5, 6, 7, 8]));
}

#[test]
fn versions_are_compared_on_the_sites_that_reported_both() {
    let harness = &mut create_study();
    run_scored_rounds(harness, &[&[3.0, 3.0], &[2.0, 2.0, 20.0], &[2.5, 2.5]]);
    assert_eq!(find_retained_best(harness), Some(1));
    harness.run_rounds(5);
    run_scored_rounds(harness, &[&[2.1, 2.1]]);
    assert_eq!(find_retained_best(harness), Some(1));
    run_scored_rounds(harness, &[&[1.9, 1.9, 19.0, 90.0]]);
    assert_eq!(find_retained_best(harness), Some(9));
}

#[test]
fn mistyped_best_metrics_lose_no_best_version() {
    let harness = &mut create_study();
    run_scored_rounds(harness, &[&[3.0], &[2.0]]);
    for (index, criterion) in ["min:los", "max:loss", "min:a", "min:b", "min:c", "min:loss"].into_iter().enumerate() {
        harness.update_settings(|settings| settings.best_metric = Some(criterion.into()));
        run_scored_rounds(harness, &[&[1.0 + index as f64], &[9.0]]);
    }
    assert_eq!(find_retained_best(harness), Some(2));
}

#[test]
fn reverted_version_is_not_the_best_until_the_revert_is_undone() {
    for later_round_count in [0, 6] {
        let harness = &mut create_study();
        run_scored_rounds(harness, &[&[9.0], &[3.0], &[4.0]]);
        harness.execute(AdminAction::PinVersion { version: Version(2) }).unwrap();
        run_scored_rounds(harness, &[&[1.0]]);
        harness.run_rounds(later_round_count);
        harness.execute(AdminAction::RevertModel { version: Version(2) }).unwrap();
        harness.run_rounds(6);
        assert_eq!(find_retained_best(harness), Some(if later_round_count == 0 { 1 } else { 2 }));
        harness.execute(AdminAction::RevertModel { version: Version(3) }).unwrap();
        assert_eq!(find_retained_best(harness), Some(3));
    }
}

#[test]
fn best_version_outlasts_a_series_of_reverts() {
    let harness = &mut create_study();
    pin_and_score_versions(harness, &[9.0, 5.0, 4.0, 3.0]);
    run_scored_rounds(harness, &[&[1.0]]);
    for target in [3, 2, 1, 0] {
        harness.execute(AdminAction::RevertModel { version: Version(target) }).unwrap();
        harness.run_rounds(6);
    }
    harness.execute(AdminAction::RevertModel { version: Version(4) }).unwrap();
    assert_eq!(find_retained_best(harness), Some(4));
}

#[test]
fn version_that_is_first_reported_after_its_revert_is_the_best_once_the_revert_is_undone() {
    let harness = &mut create_study();
    harness.run_rounds(3);
    harness.execute(AdminAction::PinVersion { version: Version(3) }).unwrap();
    harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
    for (version, loss) in [(2, 1.0), (3, 2.0)] {
        report_metric(harness, 0, version, "loss", loss).unwrap();
    }
    harness.run_rounds(8);
    assert_eq!(harness.list_versions(), [2, 3, 9, 10, 11, 12]);
    harness.execute(AdminAction::RevertModel { version: Version(3) }).unwrap();
    assert_eq!(find_retained_best(harness), Some(2));
}

#[test]
fn best_version_of_level_2_outlasts_the_upgrade() {
    let harness = &mut Harness::with_feature_level(FeatureLevel::V2);
    harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
    run_scored_rounds(harness, &[&[3.0], &[2.0]]);
    harness.run_rounds(5);
    harness.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::V3 }).unwrap();
    run_scored_rounds(harness, &[&[2.5][..]; 6]);
    assert_eq!(find_retained_best(harness), Some(1));
    run_scored_rounds(harness, &[&[1.0]]);
    assert_eq!(find_retained_best(harness), Some(13));
}

#[test]
fn revert_selects_a_retained_version_if_the_last_publication_released_a_better_one() {
    for (level, is_delayed) in
        [FeatureLevel::V3, FeatureLevel::LATEST].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let harness = &mut Harness::with_feature_level(level);
        harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
        for loss in [2.3, 1.5, 1.0, 1.1, 1.05, 0.9, 0.8, 0.7, 0.6, 0.5] {
            run_scored_rounds(harness, &[&[loss]]);
        }
        if is_delayed {
            harness.submit(0, 10);
        }
        harness.execute(AdminAction::RevertModel { version: Version(4) }).unwrap();
        if is_delayed {
            assert_eq!(harness.ledger.create_backup(0).unwrap().best_version.unwrap().version, Version(4));
            harness.publish_round();
        }
        assert_eq!(find_retained_best(harness), Some(4));
    }
}

fn pin_and_score_versions(harness: &mut Harness, losses: &[f64]) {
    for loss in losses {
        harness.execute(AdminAction::PinVersion { version: harness.ledger.get_latest_version() }).unwrap();
        run_scored_rounds(harness, &[&[*loss]]);
    }
}

#[test]
fn revert_in_or_after_a_restore_selects_the_best_of_the_versions_in_the_backup() {
    let source = &mut create_study();
    pin_and_score_versions(source, &[2.3, 0.5, 0.7, 0.4, 0.9]);
    let harness = &mut restore_cluster(source, create_restore(source));
    assert_eq!(find_retained_best(harness), Some(3));
    harness.execute(AdminAction::RevertModel { version: Version(2) }).unwrap();
    assert_eq!(find_retained_best(harness), Some(1));
    let harness = restore_cluster(source, Restore { reverted_to: Some(Version(2)), ..create_restore(source) });
    assert_eq!(find_retained_best(&harness), Some(1));
}

#[test]
fn version_that_a_revert_or_an_earlier_restore_undid_is_not_the_best_after_a_restore() {
    let mut reverted = create_study();
    pin_and_score_versions(&mut reverted, &[2.3, 1.0, 0.1]);
    let restored = restore_cluster(&reverted, Restore { reverted_to: Some(Version(1)), ..create_restore(&reverted) });
    reverted.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
    for source in [reverted, restored] {
        let mut harness = restore_cluster(&source, Restore { version: Version(2000), ..create_restore(&source) });
        harness.execute(AdminAction::RevertModel { version: Version(2000) }).unwrap();
        assert_eq!(find_retained_best(&harness), Some(1));
    }
}

#[test]
fn version_that_was_reverted_at_level_2_is_not_the_best_after_the_upgrade() {
    for (later_round_count, level) in [(0, FeatureLevel::V2), (6, FeatureLevel::V2), (6, FeatureLevel::V3)] {
        let harness = &mut Harness::with_feature_level(FeatureLevel::V2);
        harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
        pin_and_score_versions(harness, &[2.3, 1.0, 0.1]);
        harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
        harness.apply(Operation::RaiseFeatureLevel { feature_level: level }).unwrap();
        harness.run_rounds(later_round_count);
        harness.upgrade_ledger();
        assert_eq!(find_retained_best(harness), Some(1));
    }
}

#[test]
fn backup_with_a_mistyped_best_metric_has_the_best_version() {
    let source = &mut create_study();
    run_scored_rounds(source, &[&[2.0], &[0.1], &[3.0]]);
    source.update_settings(|settings| settings.best_metric = Some("min:los".into()));
    let harness = &mut restore_cluster(source, create_restore(source));
    harness.run_rounds(6);
    harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
    assert_eq!(find_retained_best(harness), Some(1));
}

#[test]
fn better_version_with_few_reporters_is_retained_and_is_the_best_while_the_other_sites_are_absent() {
    let harness = &mut create_study();
    run_scored_rounds(harness, &[&[2.3; 4]]);
    for (version, loss) in (1..).zip([0.1, 0.5, 0.5, 0.5, 0.5, 0.5]) {
        (0..3).for_each(|site| drop(harness.submit(site, version)));
        report_metric(harness, 3, version, "loss", loss).unwrap();
        harness.run_rounds(1);
        assert_eq!(find_retained_best(harness), Some(0));
    }
    harness.run_rounds(4);
    assert_eq!(find_retained_best(harness), Some(1));
    run_scored_rounds(harness, &[&[9.0; 4]]);
    assert_eq!(find_retained_best(harness), Some(0));
}

#[test]
fn backup_has_the_best_version_of_all_sites_and_the_better_one_with_few_reporters() {
    for (absent_round_count, expected_version) in [(0, 0), (8, 1)] {
        let source = &mut create_study();
        run_scored_rounds(source, &[&[2.3; 4]]);
        report_metric(source, 3, 1, "loss", 0.1).unwrap();
        source.run_rounds(1 + absent_round_count);
        assert_eq!(find_retained_best(source), Some(expected_version));
        let harness = &mut restore_cluster(source, create_restore(source));
        harness.run_rounds(8);
        assert_eq!(find_retained_best(harness), Some(1));
        run_scored_rounds(harness, &[&[9.0; 4]]);
        assert_eq!(find_retained_best(harness), Some(0));
    }
}

#[test]
fn restore_that_undoes_a_revert_selects_the_best_version_again() {
    let source = &mut create_study();
    pin_and_score_versions(source, &[3.0, 2.0, 1.0]);
    source.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
    source.run_rounds(1);
    let harness = restore_cluster(source, Restore { reverted_to: Some(Version(2)), ..create_restore(source) });
    assert_eq!(find_retained_best(&harness), Some(2));
}

#[test]
fn restore_does_not_resume_a_search_that_ended_before_or_after_the_backup() {
    for is_ended_before_backup in [true, false] {
        let source = &mut create_study();
        pin_and_score_versions(source, &[0.1]);
        source.run_rounds(4);
        pin_and_score_versions(source, &[2.0, 1.0]);
        let (mut restore, action_count) = (create_restore(source), source.ledger.get_action_count());
        for criterion in ["off", "min:loss"] {
            source.update_settings(|settings| settings.best_metric = Some(criterion.into()));
        }
        if is_ended_before_backup {
            restore = create_restore(source);
        } else {
            let keys = (action_count..source.ledger.get_action_count()).map(format_action_key);
            restore.later_actions = keys.map(|key| decode_value(&source.archive[&key]).unwrap()).collect();
        }
        let harness = &mut restore_cluster(source, restore);
        harness.execute(AdminAction::RevertModel { version: Version(6) }).unwrap();
        assert_eq!(find_retained_best(harness), Some(6));
    }
}

#[test]
fn repaired_metrics_count_in_a_revert_unless_their_search_has_ended() {
    for (is_repaired_first, is_search_ended) in [(true, false), (false, false), (true, true)] {
        let source = &mut create_study();
        pin_and_score_versions(source, &[0.3, 0.8, 0.1]);
        source.run_rounds(4);
        let key = format_evaluation_key(Version(0));
        let record = source.archive.insert(key.clone(), LOST_RECORD.to_vec()).unwrap();
        let damaged_records = [(key.clone(), Hash::compute(&record))].into();
        let harness = &mut restore_cluster(source, Restore { damaged_records, ..create_restore(source) });
        assert_eq!(harness.ledger.create_backup(0).unwrap().search_first_versions["min:loss"], Version(0));
        harness.archive.remove(&key).unwrap();
        for criterion in ["off", "min:loss"].into_iter().filter(|_| is_search_ended) {
            harness.update_settings(|settings| settings.best_metric = Some(criterion.into()));
        }
        for is_repair in [is_repaired_first, !is_repaired_first] {
            if is_repair {
                harness.apply(Operation::ImportArchiveRecords(vec![(key.clone(), record.clone().into())])).unwrap();
            } else {
                harness.execute(AdminAction::RevertModel { version: Version(1) }).unwrap();
            }
        }
        assert_eq!(find_retained_best(harness), (!is_search_ended).then_some(0));
    }
}

#[test]
fn upgrade_does_not_resume_a_search_that_ended_at_level_3() {
    let harness = &mut Harness::with_feature_level(FeatureLevel::V3);
    harness.update_settings(|settings| settings.best_metric = Some("min:loss".into()));
    pin_and_score_versions(harness, &[0.1]);
    harness.run_rounds(4);
    for criterion in ["off", "min:loss"] {
        harness.update_settings(|settings| settings.best_metric = Some(criterion.into()));
    }
    pin_and_score_versions(harness, &[2.0, 1.0]);
    harness.run_rounds(4);
    harness.upgrade_ledger();
    harness.execute(AdminAction::RevertModel { version: Version(5) }).unwrap();
    assert_eq!(find_retained_best(harness), Some(5));
}

#[test]
fn site_that_only_evaluates_participates_equally_long_after_restores() {
    for restore_count in 0..3 {
        let mut harness = create_study();
        (0..3).for_each(|site| drop(report_metric(&mut harness, site, 0, "loss", 5.0).unwrap()));
        harness.run_rounds(1);
        for (version, loss) in (1..).zip([4.0, 3.0, 2.0, 1.0, 2.0, 3.0]) {
            report_metric(&mut harness, 0, version, "loss", loss).unwrap();
            harness.run_rounds(1);
        }
        for index in 1..=restore_count {
            harness = restore_cluster(&harness, Restore { version: Version(1000 * index), ..create_restore(&harness) });
        }
        for expected_version in [4, 4, 4, 0] {
            assert_eq!(find_retained_best(&harness), Some(expected_version), "restore_count {restore_count}");
            harness.run_rounds(1);
        }
    }
}

/// Begins a submission on the smallest disks that admit it, which causes every release that frees space.
fn release_all_history(harness: &mut Harness) {
    let manifest = harness.create_manifest(0, harness.ledger.get_latest_version().0);
    let is_admitted = |record_count: &u64| {
        harness.declare_storage(0..5, *record_count);
        harness.begin(&manifest).is_ok()
    };
    assert!((0..200).find(is_admitted).is_some(), "no size of the disks admits the submission");
    harness.apply(Operation::EvictSubmissions(vec![manifest.compute_id()])).unwrap();
    harness.declare_storage(0..5, 1 << 40);
}

/// The reverted versions 1 and 3 have the losses 9 and 8, and version 5 has `best_loss`. Version 10 is the latest.
fn create_study_with_reverted_versions(best_loss: f64) -> Harness {
    let mut harness = create_study();
    for (version, reverted_loss) in [(1, 9.0), (3, 8.0)] {
        harness.run_rounds(1);
        report_metric(&mut harness, 0, version, "loss", reverted_loss).unwrap();
        harness.execute(AdminAction::RevertModel { version: Version(version - 1) }).unwrap();
    }
    run_scored_rounds(&mut harness, &[&[], &[best_loss], &[], &[], &[], &[]]);
    harness
}

#[test]
fn full_disks_retain_the_reverted_best_versions_until_best_metric_is_turned_off() {
    for loss in [1.0, 8.5, 10.0] {
        let harness = &mut create_study_with_reverted_versions(loss);
        release_all_history(harness);
        assert_eq!(harness.list_versions(), [1, 3, 5, 9, 10], "loss {loss}");
        harness.execute(AdminAction::PinVersion { version: Version(5) }).unwrap();
        harness.update_settings(|settings| settings.best_metric = Some("off".into()));
        release_all_history(harness);
        assert_eq!(harness.list_versions(), [5, 9, 10], "loss {loss}");
    }
}

#[test]
fn replaced_reports_do_not_cost_a_reverted_best_version() {
    let harness = &mut create_study();
    harness.run_rounds(1);
    (0..4).for_each(|site| drop(report_metric(harness, site, 1, "loss", 5.0).unwrap()));
    harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
    run_scored_rounds(harness, &[&[], &[9.0; 4], &[], &[], &[], &[]]);
    (0..4).for_each(|site| drop(report_metric(harness, site, 8, "loss", 4.0).unwrap()));
    release_all_history(harness);
    (0..4).for_each(|site| drop(report_metric(harness, site, 8, "loss", 20.0).unwrap()));
    assert!(harness.list_versions().contains(&1));
}

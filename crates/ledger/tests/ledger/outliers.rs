//! The refusal of outliers.

use std::sync::Arc;

use moefed_ledger::MAX_REFUSALS_PER_BASE;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::*;

use crate::harness::{Harness, assert_error};

/// A total count, an RMS and a group RMS.
type Size = (u32, f32, f32);
const USUAL_SIZE: Size = (10, 0.5, 1.0);

fn begin_sized(harness: &mut Harness, site: usize, (count, rms, group_rms): Size) -> Arc<Manifest> {
    let mut manifest = harness.create_manifest(site, harness.ledger.get_latest_version().0);
    Arc::make_mut(&mut manifest).tokens.0.insert(ExpertIndex(0), count);
    assert_eq!(harness.begin(&manifest), Ok(None));
    harness.magnitude = Some(Magnitude { largest_delta: group_rms, rms, group_rms });
    manifest
}

fn submit_sized(harness: &mut Harness, site: usize, size: Size) -> Verdict {
    let manifest = begin_sized(harness, site, size);
    harness.commit(&manifest).unwrap().status
}

fn run_round(harness: &mut Harness, size: Size) {
    (0..4).for_each(|site| assert_eq!(submit_sized(harness, site, size), Verdict::Accepted));
    harness.close_round().unwrap();
    harness.publish_round();
}

/// Round 1 has four submissions of `size`, and the open round has one, from site 3.
fn create_reference(size: Size) -> Harness {
    let mut harness = Harness::new();
    run_round(&mut harness, size);
    submit_sized(&mut harness, 3, size);
    harness
}

#[test]
fn refusal_has_both_figures_is_final_and_leaves_the_base_usable() {
    for (size, measure, value, reference, factor) in [
        ((100_001, 0.5, 1.0), OutlierMeasure::TokenCount, 100_001.0, 10.0, 10_000.0),
        ((10, 151.0, 151.0), OutlierMeasure::Rms, 151.0, 0.5, 300.0),
        ((10, 50.0, 301.0), OutlierMeasure::GroupRms, 301.0, 1.0, 300.0),
    ] {
        let (mut harness, expected) = (create_reference(USUAL_SIZE), Outlier { measure, value, reference, factor });
        let manifest = begin_sized(&mut harness, 0, size);
        let receipt = harness.commit(&manifest).unwrap();
        assert_eq!((receipt.reason, receipt.outlier.as_deref()), (Some(RefusalReason::Outlier), Some(&expected)));
        assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Refused);
        assert_eq!(harness.ledger.get_pending_count(), 0);
        harness.update_settings(|settings| {
            (settings.outlier_count_factor, settings.outlier_rms_factor) = (Some(0.0), Some(0.0))
        });
        assert_eq!(harness.begin(&manifest), Ok(Some(receipt.clone())));
        assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Accepted);
        harness.close_round().unwrap();
        harness.publish_round();
        assert_eq!(harness.ledger.list_outlier_refusals(), [("site-0", expected)].into());
        (0..4).for_each(|_| run_round(&mut harness, USUAL_SIZE));
        assert!(harness.ledger.list_outlier_refusals().is_empty());
        assert_eq!(harness.begin(&manifest), Ok(Some(receipt)));
        assert_eq!(harness.read_round_record(2).contributions[1].magnitude.unwrap().rms, size.1);
    }
}

#[test]
fn submission_at_both_limits_passes() {
    assert_eq!(submit_sized(&mut create_reference(USUAL_SIZE), 0, (100_000, 150.0, 300.0)), Verdict::Accepted);
}

#[test]
fn four_submissions_or_zero_deltas_are_no_reference() {
    let mut harness = Harness::new();
    run_round(&mut harness, USUAL_SIZE);
    assert_eq!(submit_sized(&mut harness, 0, (u32::MAX, 1000.0, 1000.0)), Verdict::Accepted);
    assert_eq!(submit_sized(&mut create_reference((10, 0.0, 0.0)), 0, USUAL_SIZE), Verdict::Accepted);
}

#[test]
fn reference_follows_the_learning_rate_and_outlasts_a_revert() {
    let mut harness = Harness::new();
    for rms in [1e-4, 1e-2, 1.0, 1e-2, 1e-4] {
        run_round(&mut harness, (10, rms, rms));
    }
    harness.execute(AdminAction::RevertModel { version: Version(4) }).unwrap();
    assert_eq!(submit_sized(&mut harness, 0, (10, 1e-4, 1e-4)), Verdict::Accepted);
    assert_eq!(submit_sized(&mut harness, 1, (10, 0.1, 0.1)), Verdict::Refused);
}

#[test]
fn reference_outlasts_reverts_of_rounds_with_only_a_refusal() {
    let (mut harness, size) = (Harness::new(), (u32::MAX, 0.5, 1.0));
    // Site 3's deferred submission is the fifth of round 2.
    (0..3).for_each(|site| assert_eq!(submit_sized(&mut harness, site, USUAL_SIZE), Verdict::Accepted));
    harness.close_round().unwrap();
    harness.publish_round();
    assert_eq!(harness.submit(3, 0).1.status, Verdict::Deferred);
    run_round(&mut harness, USUAL_SIZE);
    for _ in 0..3 {
        assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Refused);
        harness.execute(AdminAction::RevertModel { version: harness.ledger.get_latest_version() }).unwrap();
    }
}

#[test]
fn outlier_beyond_the_limit_of_refusals_gets_an_error() {
    let (mut harness, size) = (create_reference(USUAL_SIZE), (u32::MAX, 0.5, 1.0));
    (0..MAX_REFUSALS_PER_BASE).for_each(|_| assert_eq!(submit_sized(&mut harness, 0, size), Verdict::Refused));
    let manifest = begin_sized(&mut harness, 0, size);
    assert_error(harness.apply(harness.create_commit(&manifest)), ErrorCode::Conflict, "refused submissions");
    assert_eq!(submit_sized(&mut harness, 0, USUAL_SIZE), Verdict::Accepted);
}

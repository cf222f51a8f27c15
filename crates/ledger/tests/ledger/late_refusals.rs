//! Refusals of stale bases: their repetition and their rate limit.

use moefed_ledger::{MAX_INDEXED_REFUSAL_COUNT, MAX_REFUSALS_PER_BASE, Operation};
use moefed_protocol::{ErrorCode, FeatureLevel, RefusalReason, Version};

use crate::harness::{Harness, assert_error};
use crate::restore::{create_restore, restore_cluster};

/// Records 16 refusals of base 0 in each round, and runs rounds until all are archived. Returns them, oldest first.
fn archive_refusals(harness: &mut Harness, refusal_count: usize) -> Vec<Operation> {
    let refusals = Vec::from_iter((0..refusal_count).map(|_| {
        let id = harness.create_manifest(1, 0).compute_id();
        Operation::RecordStaleRefusal { site: "site-1".into(), id, base_version: Version(0) }
    }));
    archive_latest_base(harness);
    for batch in refusals.chunks(16) {
        harness.run_rounds(1);
        assert_eq!(count_recorded_refusals(harness, batch), batch.len());
    }
    archive_latest_base(harness);
    refusals
}

fn archive_latest_base(harness: &mut Harness) {
    let base_version = harness.ledger.get_latest_version();
    while harness.ledger.get_min_base() <= base_version {
        harness.run_rounds(1);
    }
}

/// Applies `refusals`, and returns how many of them add a receipt.
fn count_recorded_refusals(harness: &mut Harness, refusals: &[Operation]) -> usize {
    let count_receipts = |harness: &Harness| -> usize {
        harness.ledger.iterate_histories("site-1").map(|(_, history)| history.refusals.len()).sum()
    };
    let previous_count = count_receipts(harness);
    for refusal in refusals {
        harness.apply(refusal.clone()).unwrap();
    }
    count_receipts(harness) - previous_count
}

#[test]
fn archived_refusal_is_not_recorded_again() {
    let mut harness = Harness::new();
    let refusals = archive_refusals(&mut harness, MAX_INDEXED_REFUSAL_COUNT + 16);
    assert_eq!(count_recorded_refusals(&mut harness, &refusals[16..]), 0);
}

#[test]
fn archived_refusal_is_not_recorded_again_after_a_restore() {
    let mut harness = Harness::new();
    let refusals = archive_refusals(&mut harness, MAX_INDEXED_REFUSAL_COUNT + 16);
    let mut restored = restore_cluster(&harness, create_restore(&harness));
    assert_eq!(count_recorded_refusals(&mut restored, &refusals[16..]), 0);
}

#[test]
fn feature_level_3_records_an_archived_refusal_again() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    let refusals = archive_refusals(&mut harness, 1);
    assert_eq!(count_recorded_refusals(&mut harness, &refusals), 1);
}

#[test]
#[should_panic(expected = "bug UA15b")]
fn refusal_that_left_the_index_is_not_recorded_again() {
    let mut harness = Harness::new();
    let refusals = archive_refusals(&mut harness, MAX_INDEXED_REFUSAL_COUNT + 16);
    assert_eq!(count_recorded_refusals(&mut harness, &refusals[..16]), 0, "bug UA15b");
}

#[test]
fn rate_limited_site_gets_its_refusal_after_a_publication() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.max_staleness = 0);
    harness.submit(0, 0);
    harness.close_round().unwrap();
    let manifests = Vec::from_iter((0..MAX_REFUSALS_PER_BASE + 3).map(|_| harness.create_manifest(1, 0)));
    let [refused_manifests @ .., limited_manifest, next_manifest] = &manifests[..] else { unreachable!() };
    refused_manifests.iter().for_each(|manifest| assert!(harness.begin(manifest).unwrap().is_some()));
    assert_error(harness.begin(limited_manifest), ErrorCode::Overloaded, "stale submissions");
    harness.publish_round();
    assert_eq!(harness.begin(limited_manifest).unwrap().unwrap().reason, Some(RefusalReason::StaleBase));
    assert_error(harness.begin(next_manifest), ErrorCode::Overloaded, "stale submissions");
}

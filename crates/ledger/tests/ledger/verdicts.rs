//! One test for each verdict on a submission.

use std::sync::Arc;

use moefed_ledger::{MAX_REFUSALS_PER_BASE, MAX_UNKNOWN_BASE_COUNT, Operation, Outcome, SubmissionLookup};
use moefed_protocol::admin::{AccountState, AdminAction};
use moefed_protocol::{ErrorCode, ExpertIndex, FeatureLevel, Manifest, Receipt, RefusalReason, Verdict, Version};

use crate::harness::{Harness, assert_error, create_node};

#[track_caller]
fn assert_refused(receipt: &Receipt, reason: RefusalReason) {
    assert_eq!((receipt.status, receipt.reason, receipt.round), (Verdict::Refused, Some(reason), None));
}

#[test]
fn current_base_is_accepted_into_the_open_round() {
    let mut harness = Harness::new();
    let (manifest, receipt) = harness.submit(0, 0);
    assert_eq!((receipt.status, receipt.round), (Verdict::Accepted, Some(Version(1))));
    assert_eq!(harness.ledger.get_round(Version(1)).unwrap().submissions, [manifest.compute_id()]);
}

#[test]
fn decided_id_gets_its_original_receipt_however_much_later() {
    let mut harness = Harness::new();
    let (manifest, receipt) = harness.submit(0, 0);
    for _ in 0..10 {
        assert_eq!(harness.begin(&manifest), Ok(Some(receipt.clone())));
        assert_eq!(harness.commit(&manifest), Some(receipt.clone()));
        harness.run_rounds(1);
    }
    assert!(harness.ledger.get_submission(&receipt.submission_id).is_none());
}

#[test]
fn second_submission_for_a_base_is_a_duplicate_even_when_the_base_is_stale() {
    let mut harness = Harness::new();
    let (_, original) = harness.submit(0, 0);
    for _ in 0..4 {
        let (_, receipt) = harness.submit(0, 0);
        assert_refused(&receipt, RefusalReason::Duplicate);
        assert_eq!(receipt.original.as_deref(), Some(&original));
        harness.run_rounds(1);
    }
}

#[test]
fn commit_refuses_the_other_pending_submission_for_its_base_and_releases_its_chunks() {
    let mut harness = Harness::new();
    let (first, second) = (harness.begin_pending(0, 0), harness.begin_pending(0, 0));
    assert_eq!(harness.commit(&second).unwrap().status, Verdict::Accepted);
    assert!(harness.ledger.get_submission(&first.compute_id()).is_none());
    assert_refused(&harness.commit(&first).unwrap(), RefusalReason::Duplicate);
}

#[test]
fn unpublished_base_is_refused_and_stays_refused_once_published() {
    let mut harness = Harness::new();
    harness.submit(1, 0);
    harness.close_round().unwrap();
    let (manifest, receipt) = harness.submit(0, 1);
    assert_refused(&receipt, RefusalReason::UnknownBase);
    harness.publish_round();
    assert_eq!(harness.begin(&manifest), Ok(Some(receipt)));
    assert_eq!(harness.submit(0, 1).1.status, Verdict::Accepted);
}

#[test]
fn stale_refusals_during_a_close_do_not_use_up_the_limit_of_unknown_bases() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.max_staleness = 0);
    harness.submit(1, 0);
    harness.close_round().unwrap();
    for _ in 0..MAX_UNKNOWN_BASE_COUNT {
        let id = harness.create_manifest(0, 0).compute_id();
        harness.apply(Operation::RecordStaleRefusal { site: "site-0".into(), id, base_version: Version(0) }).unwrap();
    }
    assert_refused(&harness.submit(0, 1).1, RefusalReason::UnknownBase);
}

#[test]
fn base_before_a_revert_is_stale() {
    let mut harness = Harness::new();
    harness.run_rounds(1);
    let pending = harness.begin_pending(0, 1);
    harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
    assert_refused(&harness.commit(&pending).unwrap(), RefusalReason::StaleBase);
    assert_refused(&harness.submit(1, 1).1, RefusalReason::StaleBase);
    assert_eq!(harness.submit(1, 2).1.status, Verdict::Accepted);
}

#[test]
fn commit_after_the_close_is_deferred_beside_the_fresh_submission_of_the_same_site() {
    let mut harness = Harness::new();
    let late = harness.begin_pending(0, 0);
    harness.submit(1, 0);
    harness.close_round().unwrap();
    let receipt = harness.commit(&late).unwrap();
    assert_eq!((receipt.status, receipt.round), (Verdict::Deferred, Some(Version(2))));
    harness.publish_round();
    let (fresh, _) = harness.submit(0, 1);
    assert_eq!(harness.read_round_record(1).contributions.len(), 1);
    assert_eq!(harness.ledger.get_round(Version(2)).unwrap().submissions, [late.compute_id(), fresh.compute_id()]);
}

#[test]
fn base_is_stale_exactly_beyond_max_staleness_also_after_the_limit_is_raised() {
    let mut harness = Harness::new();
    harness.run_rounds(2);
    assert_refused(&harness.submit(0, 0).1, RefusalReason::StaleBase);
    assert_eq!(harness.submit(0, 1).1.status, Verdict::Deferred);
    harness.update_settings(|settings| settings.max_staleness = 5);
    harness.run_rounds(4);
    assert_refused(&harness.submit(1, 0).1, RefusalReason::StaleBase);
    assert_eq!(harness.submit(1, 1).1.status, Verdict::Deferred);
}

#[test]
fn higher_max_staleness_applies_at_once_to_the_recent_bases_and_earlier_refusals_stay() {
    for feature_level in [FeatureLevel::V3, FeatureLevel::LATEST] {
        check_higher_max_staleness(Harness::with_feature_level(feature_level));
    }
}

fn check_higher_max_staleness(mut harness: Harness) {
    harness.run_rounds(4);
    // Site 1 has more refusals than feature level 3 records.
    let refusals = Vec::from_iter((0..=MAX_REFUSALS_PER_BASE).map(|index| harness.submit(index.min(1), 1)));
    assert_eq!(harness.submit(0, 3).1.status, Verdict::Deferred);
    harness.update_settings(|settings| settings.max_staleness = 5);
    assert_eq!(harness.submit(0, 1).1.status, Verdict::Deferred);
    assert_refused(&harness.submit(0, 0).1, RefusalReason::StaleBase);
    for round_count in [0, 8] {
        harness.run_rounds(round_count);
        for (manifest, _) in &refusals {
            assert_refused(&harness.begin(manifest).unwrap().unwrap(), RefusalReason::StaleBase);
        }
    }
}

#[test]
fn lower_max_staleness_applies_at_once() {
    let mut harness = Harness::new();
    harness.run_rounds(1);
    let (pending, (acknowledged, receipt)) = (harness.begin_pending(0, 0), harness.submit(1, 0));
    harness.update_settings(|settings| settings.max_staleness = 0);
    assert_refused(&harness.commit(&pending).unwrap(), RefusalReason::Expired);
    assert_refused(&harness.submit(2, 0).1, RefusalReason::StaleBase);
    assert_eq!((receipt.status, harness.commit(&acknowledged)), (Verdict::Deferred, Some(receipt)));
}

#[test]
fn third_pending_submission_supersedes_the_oldest() {
    let mut harness = Harness::new();
    let manifests = [(); 3].map(|()| harness.begin_pending(0, 0));
    assert_eq!(harness.ledger.get_pending_count(), 2);
    assert_refused(&harness.commit(&manifests[0]).unwrap(), RefusalReason::Superseded);
    assert_eq!(harness.commit(&manifests[1]).unwrap().status, Verdict::Accepted);
}

#[test]
fn pending_submission_expires_with_its_base() {
    let mut harness = Harness::new();
    let manifest = harness.begin_pending(0, 0);
    harness.run_rounds(1);
    assert_eq!(harness.ledger.get_pending_count(), 1);
    harness.run_rounds(1);
    assert_eq!(harness.ledger.get_pending_count(), 0);
    assert_refused(&harness.commit(&manifest).unwrap(), RefusalReason::Expired);
}

#[test]
fn commit_checked_under_an_older_placement_is_not_acknowledged() {
    let mut harness = Harness::new();
    let manifest = harness.begin_pending(0, 0);
    let commit = harness.create_commit(&manifest);
    harness.execute(AdminAction::DrainNode { name: "node-0".into() }).unwrap();
    harness.begin_moves(&[]);
    assert_eq!(harness.apply(commit), Ok(Outcome::PlacementChanged));
    let commit = harness.create_commit(&manifest);
    harness.complete_moves();
    assert_eq!(harness.apply(commit), Ok(Outcome::PlacementChanged));
    let commit = harness.create_commit(&manifest);
    harness.execute(AdminAction::AddNode { node: create_node(9, None) }).unwrap();
    assert!(matches!(harness.apply(commit), Ok(Outcome::Submission(SubmissionLookup::Decided(_)))));
}

#[test]
fn site_cannot_see_or_commit_the_submission_of_another() {
    let mut harness = Harness::new();
    let id = harness.begin_pending(0, 0).compute_id();
    let commit = Operation::CommitSubmission {
        site: "site-1".into(),
        id,
        base_version: Version(0),
        placement_epoch: 0,
        magnitude: None,
    };
    assert_eq!(harness.apply(commit), Ok(Outcome::Submission(SubmissionLookup::Unknown)));
}

#[test]
fn suspended_site_can_commit_only_after_it_is_reinstated() {
    let mut harness = Harness::new();
    let manifest = harness.begin_pending(0, 0);
    harness.execute(AdminAction::SetAccountState { name: "site-0".into(), state: AccountState::Suspended }).unwrap();
    assert_error(harness.apply(harness.create_commit(&manifest)), ErrorCode::Forbidden, "suspended");
    harness.execute(AdminAction::SetAccountState { name: "site-0".into(), state: AccountState::Active }).unwrap();
    assert_eq!(harness.commit(&manifest).unwrap().status, Verdict::Accepted);
}

#[test]
fn invalid_manifest_is_an_error_and_a_submission_keeps_the_limits_of_its_begin() {
    let mut harness = Harness::new();
    let pending = harness.begin_pending(0, 0);
    harness.update_settings(|settings| (settings.max_token_count, settings.max_abs_delta) = (9, 0.5));
    let mut manifest = Manifest::clone(&harness.create_manifest(1, 0));
    assert_error(harness.begin(&Arc::new(manifest.clone())), ErrorCode::InvalidInput, "expected 1 to 9");
    manifest.tokens.0.insert(ExpertIndex(0), 9);
    let foreign_manifest = Manifest { cluster_id: "other".into(), ..manifest.clone() };
    assert_error(harness.begin(&Arc::new(foreign_manifest)), ErrorCode::InvalidInput, "\"other\"");
    assert_eq!(harness.begin(&Arc::new(manifest.clone())), Ok(None));
    let get_limit = |manifest: &Manifest| harness.ledger.get_submission(&manifest.compute_id()).unwrap().max_abs_delta;
    assert_eq!((get_limit(&pending), get_limit(&manifest)), (1024.0, 0.5));
    assert_eq!(harness.commit(&pending).unwrap().status, Verdict::Accepted);
}

#[test]
fn flooding_site_adds_bounded_state_and_can_still_commit() {
    let mut harness = Harness::new();
    let (mut pending, mut duplicate_count) = (Vec::new(), 0);
    for index in 0..200 {
        let (current, future) = (harness.create_manifest(0, 0), harness.create_manifest(0, 10 + index));
        pending.extend(harness.begin(&current).is_ok().then_some(current));
        let _ = harness.begin(&future);
        let repeated = harness.create_manifest(1, 0);
        match harness.begin(&repeated) {
            Ok(None) => assert_eq!(harness.commit(&repeated).unwrap().status, Verdict::Accepted),
            Ok(Some(receipt)) => duplicate_count += usize::from(receipt.reason == Some(RefusalReason::Duplicate)),
            Err(error) => assert_eq!(error.code, ErrorCode::Overloaded),
        }
    }
    let count_receipts = |site| {
        harness.ledger.iterate_histories(site).map(|(_, history)| history.iterate_receipts().count()).sum::<usize>()
    };
    assert_eq!(count_receipts("site-0"), MAX_REFUSALS_PER_BASE + MAX_UNKNOWN_BASE_COUNT);
    // The rate limit admits one duplicate at once.
    assert_eq!((duplicate_count, count_receipts("site-1")), (MAX_REFUSALS_PER_BASE + 1, duplicate_count + 1));
    assert_eq!(harness.commit(pending.last().unwrap()).unwrap().status, Verdict::Accepted);
    for (elapsed_ms, is_refusal_expected) in [(29_999, false), (1, true), (0, false)] {
        harness.time_ms += elapsed_ms;
        let repeated = harness.create_manifest(1, 0);
        match is_refusal_expected {
            true => assert_refused(&harness.begin(&repeated).unwrap().unwrap(), RefusalReason::Duplicate),
            false => assert_error(harness.begin(&repeated), ErrorCode::Overloaded, "one such refusal"),
        }
    }
}

#[test]
fn duplicates_add_bounded_state_at_feature_level_3() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V3);
    harness.submit(1, 0);
    (0..200).for_each(|_| assert_refused(&harness.submit(1, 0).1, RefusalReason::Duplicate));
    let receipts = harness.ledger.iterate_histories("site-1").flat_map(|(_, history)| history.iterate_receipts());
    assert!(receipts.count() <= MAX_REFUSALS_PER_BASE);
}

#[test]
fn unused_tensors_must_be_shared_ones_in_canonical_ranges_at_feature_level_3() {
    let begin_with_ranges = |harness: &mut Harness, ranges: &[[u32; 2]]| {
        let mut manifest = harness.create_manifest(0, 0);
        Arc::make_mut(&mut manifest).unused_tensors.0 = ranges.to_vec();
        harness.begin(&manifest)
    };
    let mut harness = Harness::new();
    assert_error(begin_with_ranges(&mut harness, &[[0, 2]]), ErrorCode::InvalidInput, "experts, which is not a shared");
    for ranges in [&[[1, 1]][..], &[[2, 1]], &[[1, u32::MAX]], &[[1, 2], [1, 2]]] {
        assert_error(begin_with_ranges(&mut harness, ranges), ErrorCode::InvalidInput, "has the range");
    }
    assert_eq!(begin_with_ranges(&mut harness, &[[1, 2]]), Ok(None));
    let mut harness = Harness::with_feature_level(FeatureLevel::V2);
    assert_error(begin_with_ranges(&mut harness, &[[1, 2]]), ErrorCode::Conflict, "feature level 3");
}

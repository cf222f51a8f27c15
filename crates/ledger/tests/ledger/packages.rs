//! When a package takes effect, and which declarations the ledger accepts.

use std::sync::Arc;

use moefed_ledger::Operation;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::package::{PackageSignature, PublishedPackage, ReviewerKey};
use moefed_protocol::privacy::{DeclaredNoise, PrivacyDeclaration, PrivacyMode};
use moefed_protocol::{ErrorCode, FeatureLevel, Hash, Receipt, RefusalReason, Verdict};

use crate::harness::Harness;

fn describe_package(name: &'static str) -> PublishedPackage {
    let hash = Hash::compute(name.as_bytes());
    PublishedPackage { hash, block_hashes: vec![hash], signatures: Vec::new() }
}

fn publish_package(harness: &mut Harness, name: &'static str) -> Option<Hash> {
    harness.apply(Operation::StorePackageBlock(name.into())).unwrap();
    harness.execute(AdminAction::PublishPackage { package: describe_package(name) }).unwrap();
    Some(describe_package(name).hash)
}

fn submit_with(harness: &mut Harness, site: usize, base_version: u64, hash: Option<Hash>, is_private: bool) -> Receipt {
    harness.package_hash = hash;
    let mut manifest = harness.create_manifest(site, base_version);
    let noise = DeclaredNoise {
        gradient_deviation: 0.1,
        delta_deviation: 0.1,
        max_epsilon: 1.0,
        remaining_steps: 5,
        statistics: Default::default(),
    };
    Arc::make_mut(&mut manifest).privacy =
        is_private.then_some(PrivacyDeclaration { mode: PrivacyMode::Differential, noise: Some(noise) });
    let receipt = harness.begin(&manifest).unwrap().or_else(|| harness.commit(&manifest)).unwrap();
    assert_eq!(receipt.package_hash, hash);
    assert_eq!(receipt.reason, (receipt.status == Verdict::Refused).then_some(RefusalReason::WrongPackage));
    receipt
}

fn finish_round(harness: &mut Harness) {
    harness.close_round().unwrap();
    harness.publish_round();
}

#[test]
fn study_that_begins_with_a_package_accepts_nothing_else() {
    let mut harness = Harness::new();
    assert_eq!(submit_with(&mut harness, 0, 0, Some(Hash::default()), false).status, Verdict::Refused);
    let hash = publish_package(&mut harness, "first");
    for (declared, is_private) in [(None, false), (None, true), (Some(Hash::default()), true)] {
        assert_eq!(submit_with(&mut harness, 0, 0, declared, is_private).status, Verdict::Refused);
    }
    assert_eq!(submit_with(&mut harness, 0, 0, hash, false).status, Verdict::Accepted);
    finish_round(&mut harness);
    let record = harness.read_round_record(1);
    assert_eq!((record.package_hash, record.contributions[0].package_hash), (hash, hash));
    assert_eq!(submit_with(&mut harness, 1, 0, None, true).status, Verdict::Refused);
}

#[test]
fn package_waits_for_the_end_of_a_round_with_submissions_and_late_training_still_counts() {
    let mut harness = Harness::new();
    let first = publish_package(&mut harness, "first");
    submit_with(&mut harness, 0, 0, first, false);
    let second = publish_package(&mut harness, "second");
    assert_eq!(submit_with(&mut harness, 1, 0, second, true).status, Verdict::Refused);
    assert_eq!(submit_with(&mut harness, 1, 0, first, false).status, Verdict::Accepted);
    finish_round(&mut harness);

    assert_eq!(submit_with(&mut harness, 2, 0, first, false).status, Verdict::Deferred);
    assert_eq!(submit_with(&mut harness, 0, 1, first, true).status, Verdict::Refused);
    assert_eq!(submit_with(&mut harness, 0, 1, second, false).status, Verdict::Accepted);
    finish_round(&mut harness);
    let record = harness.read_round_record(2);
    assert_eq!((harness.read_round_record(1).package_hash, record.package_hash), (first, second));
    assert_eq!(Vec::from_iter(record.contributions.iter().map(|it| it.package_hash)), [first, second]);
}

#[test]
fn replacement_in_an_empty_round_keeps_charged_steps_and_begun_uploads() {
    for has_first_package in [false, true] {
        let mut harness = Harness::new();
        let first = has_first_package.then(|| publish_package(&mut harness, "first")).flatten();
        harness.package_hash = first;
        harness.run_rounds(1);
        let pending = harness.begin_pending(2, 1);
        publish_package(&mut harness, "second");
        let third = publish_package(&mut harness, "third");
        assert_eq!(harness.ledger.get_package_hash(), third);
        assert_eq!(submit_with(&mut harness, 0, 1, first, false).status, Verdict::Refused);
        assert_eq!(submit_with(&mut harness, 0, 1, first, true).status, Verdict::Accepted);
        assert_eq!(harness.commit(&pending).unwrap().status, Verdict::Accepted);
        finish_round(&mut harness);
        assert_eq!(submit_with(&mut harness, 1, 1, first, true).status, Verdict::Deferred);
        assert_eq!(submit_with(&mut harness, 0, 2, first, true).status, Verdict::Refused);
    }
}

#[test]
fn publishing_the_current_package_cancels_the_next_and_adds_signatures() {
    let mut harness = Harness::new();
    let first = publish_package(&mut harness, "first");
    submit_with(&mut harness, 0, 0, first, false);
    publish_package(&mut harness, "second");
    let create_signature = |key: u8, max_epsilon| PackageSignature {
        cluster_id: "cluster".into(),
        study: "default@0000000000000000".into(),
        package_hash: first.unwrap(),
        max_epsilon,
        public_key: ReviewerKey(Hash([key; 32])),
        signature: vec![Hash::default(); 2],
    };
    for (key, max_epsilon) in [(1, 1.0), (2, 2.0), (1, 3.0), (1, -1.0)] {
        let package =
            PublishedPackage { signatures: vec![create_signature(key, max_epsilon)], ..describe_package("first") };
        assert_eq!(harness.execute(AdminAction::PublishPackage { package }).is_ok(), max_epsilon > 0.0);
    }
    finish_round(&mut harness);
    let package = harness.ledger.get_packages().current.as_ref().unwrap();
    assert_eq!(package.signatures, [create_signature(2, 2.0), create_signature(1, 3.0)]);
}

#[test]
fn package_needs_its_blocks_and_feature_level_5() {
    let action = AdminAction::PublishPackage { package: describe_package("first") };
    assert_eq!(Harness::new().execute(action.clone()).unwrap_err().code, ErrorCode::Conflict);
    let mut harness = Harness::with_feature_level(FeatureLevel::V4);
    assert!(harness.apply(Operation::StorePackageBlock("first".into())).is_err());
    assert!(harness.execute(action).unwrap_err().message.contains("upgrade"));
}

use std::path::Path;
use std::sync::Arc;

use moefed_package::{Approvals, SigningKey};
use moefed_platform::OsFileSystem;
use moefed_protocol::Hash;
use moefed_protocol::package::PackageSignature;

use crate::fixtures::{build_kit, build_package};

fn create_key(name: &str) -> SigningKey {
    SigningKey::from_seed(Hash::compute(name.as_bytes()))
}

fn open_approvals(directory: &Path, reviewers: &[&str]) -> Approvals {
    let format_entry =
        |name| format!("[[reviewers]]\nname = '{name}'\npublic_key = '{}'\n", create_key(name).get_public_key().0);
    Approvals::new(
        &build_kit(directory, &String::from_iter(reviewers.iter().copied().map(format_entry))),
        Arc::new(OsFileSystem),
    )
}

#[test]
fn approval_is_durable_and_names_one_study_package_and_epsilon() {
    let (directory, package) = (tempfile::tempdir().unwrap(), build_package("a"));
    let approvals = open_approvals(directory.path(), &[]);
    approvals.store_package(&package).unwrap();
    assert_eq!(approvals.find_approval("sepsis", &package, &[]).unwrap(), None);
    let approval = approvals.approve("sepsis", &package, Some(1.5)).unwrap();
    assert_eq!(approval.max_epsilon, 1.5);

    let approvals = open_approvals(directory.path(), &[]);
    assert_eq!(approvals.find_approval("sepsis", &package, &[]).unwrap(), Some(approval));
    assert_eq!(approvals.find_approval("stroke", &package, &[]).unwrap(), None);
    assert_eq!(approvals.find_approval("sepsis", &build_package("b"), &[]).unwrap(), None);
    for max_epsilon in [None, Some(9.0)] {
        assert_eq!(approvals.approve("sepsis", &package, max_epsilon).unwrap().max_epsilon, 4.0);
    }
    for max_epsilon in [0.0, -1.0, f64::NAN, f64::INFINITY] {
        assert!(approvals.approve("sepsis", &package, Some(max_epsilon)).is_err());
    }
    assert_eq!((approvals.list_events().unwrap().len(), approvals.list_approvals().unwrap().len()), (2, 1));
}

#[test]
fn signature_counts_only_for_its_cluster_study_package_and_epsilon_and_a_listed_key() {
    let (directory, package, key) = (tempfile::tempdir().unwrap(), build_package("a"), create_key("board"));
    let (approvals, hash) = (open_approvals(directory.path(), &["board"]), package.get_hash());
    let valid = key.sign_package("cluster", "sepsis", hash, 2.0).unwrap();
    let others = [
        key.sign_package("other", "sepsis", hash, 2.0),
        key.sign_package("cluster", "sepsis@1000000", hash, 2.0),
        key.sign_package("cluster", "sepsis", Hash::default(), 2.0),
        key.sign_package("clusters", "epsis", hash, 2.0),
        create_key("operator").sign_package("cluster", "sepsis", hash, 2.0),
    ]
    .map(Result::unwrap);
    let mut invalid = Vec::from(others.clone());
    invalid.extend(others.map(|other| PackageSignature { signature: other.signature, ..valid.clone() }));
    invalid.push(PackageSignature { max_epsilon: 4.0, ..valid.clone() });
    invalid.push(PackageSignature { signature: Vec::new(), ..valid.clone() });
    assert_eq!(approvals.find_approval("sepsis", &package, &invalid).unwrap(), None);

    invalid.push(valid.clone());
    for _ in 0..2 {
        let approval = approvals.find_approval("sepsis", &package, &invalid).unwrap().unwrap();
        assert_eq!((approval.max_epsilon, approval.reviewer.as_deref()), (2.0, Some("board")));
    }
    assert_eq!(approvals.list_events().unwrap().len(), 1);
    assert_eq!(approvals.find_approval("sepsis", &package, &[]).unwrap(), None);
    assert_eq!(open_approvals(directory.path(), &[]).find_approval("sepsis", &package, &[valid]).unwrap(), None);
}

#[test]
fn hospital_overrides_every_signature() {
    let (directory, package) = (tempfile::tempdir().unwrap(), build_package("a"));
    let approvals = open_approvals(directory.path(), &["board", "officer"]);
    let signatures = [("board", 8.0), ("officer", 3.0)].map(|(name, epsilon)| {
        create_key(name).sign_package("cluster", "sepsis", package.get_hash(), epsilon).unwrap()
    });
    let find_epsilon =
        |count| approvals.find_approval("sepsis", &package, &signatures[..count]).unwrap().map(|it| it.max_epsilon);
    assert_eq!((find_epsilon(1), find_epsilon(2)), (Some(4.0), Some(3.0)));
    approvals.withdraw("sepsis", package.get_hash()).unwrap();
    assert_eq!((find_epsilon(2), approvals.list_approvals().unwrap()), (None, Vec::new()));
    approvals.approve("sepsis", &package, Some(1.0)).unwrap();
    assert_eq!(find_epsilon(2), Some(1.0));

    std::fs::write(directory.path().join("approvals/log"), b"damaged").unwrap();
    assert!(approvals.find_approval("sepsis", &package, &signatures).is_err());
}

#[test]
fn withdrawal_covers_a_name_or_all_studies() {
    let (directory, package) = (tempfile::tempdir().unwrap(), build_package("a"));
    let approvals = open_approvals(directory.path(), &[]);
    let list_studies = || Vec::from_iter(approvals.list_approvals().unwrap().into_iter().map(|it| it.study));
    for _ in 0..2 {
        for study in ["sepsis@1", "stroke@2"] {
            approvals.approve(study, &package, None).unwrap();
        }
        approvals.withdraw("sepsis", package.get_hash()).unwrap();
        assert_eq!(list_studies(), ["stroke@2"]);
        approvals.withdraw(moefed_package::ALL_STUDIES, package.get_hash()).unwrap();
        assert_eq!(list_studies(), [""; 0]);
    }
}

#[test]
fn concurrent_commands_lose_no_event() {
    let directory = tempfile::tempdir().unwrap();
    let approvals = &open_approvals(directory.path(), &[]);
    std::thread::scope(|scope| {
        for index in 0..8 {
            scope.spawn(move || approvals.approve("sepsis", &build_package(&index.to_string()), None).unwrap());
        }
    });
    assert_eq!(approvals.list_approvals().unwrap().len(), 8);
}

#[test]
fn only_approved_and_offered_copies_are_kept() {
    let (directory, packages) = (tempfile::tempdir().unwrap(), ["a", "b", "c", "d"].map(build_package));
    let (approvals, hashes) = (open_approvals(directory.path(), &[]), packages.each_ref().map(|it| it.get_hash()));
    packages.iter().for_each(|package| approvals.store_package(package).unwrap());
    for package in &packages[..2] {
        approvals.approve("sepsis", package, None).unwrap();
    }
    approvals.remove_unapproved_packages(&[hashes[2]]).unwrap();
    assert_eq!(hashes.map(|hash| approvals.load_package(hash).unwrap().is_some()), [true, true, true, false]);
    assert_eq!(approvals.load_last_approved("sepsis", hashes[2]).unwrap().as_ref(), Some(&packages[1]));
    assert_eq!(approvals.load_last_approved("sepsis", hashes[1]).unwrap().as_ref(), Some(&packages[0]));
    assert_eq!(approvals.load_last_approved("stroke", hashes[2]).unwrap(), None);
}

#[test]
fn key_file_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("reviewer.key");
    let public_key = SigningKey::create(&path).unwrap().get_public_key();
    assert!(SigningKey::create(&path).is_err());
    assert_eq!(SigningKey::load(&path).unwrap().get_public_key(), public_key);
}

//! The thinning series of versions, and the archival of manifests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use moefed_ledger::archive::{decode_value, format_manifest_key};
use moefed_ledger::{Command, Operation};
use moefed_protocol::admin::{AdminAction, Role};
use moefed_protocol::{ChunkInfo, ExpertIndex, FeatureLevel, Hash, Manifest, ManifestSummary, TokenCounts, Version};
use moefed_record::encode_message;

use crate::harness::{Harness, create_account, create_genesis};

const HOUR_MS: u64 = 3_600_000;

fn archive_manifests(harness: &mut Harness) {
    while let Some(operation) = harness.ledger.plan_manifest_archival() {
        harness.apply(operation).unwrap();
    }
}

#[test]
fn series_keeps_version_0_and_reaches_back_30_days_with_few_versions() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.round_duration = Duration::from_millis(HOUR_MS));
    for latest in 1..=2000 {
        harness.time_ms += HOUR_MS;
        harness.run_rounds(1);
        let versions = harness.list_versions();
        assert!(versions[0] == 0 && versions.len() <= 21, "{versions:?}");
        let ages: Vec<_> = versions[1..].iter().map(|version| latest - version).collect();
        assert!(ages.windows(2).all(|pair| pair[0] <= 2 * pair[1] + 1), "{ages:?}");
        assert!(latest < 1000 || (720..1440).contains(&ages[0]), "{ages:?}");
    }
    harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
}

#[test]
fn revert_after_an_earlier_one_discards_at_most_as_many_good_rounds_as_followed() {
    for (target, last_undone) in [(31, 32), (29, 35), (15, 33), (23, 24), (31, 40)] {
        let mut harness = Harness::new();
        harness.run_rounds(target as usize);
        harness.execute(AdminAction::PinVersion { version: Version(target) }).unwrap();
        harness.run_rounds((last_undone - target) as usize);
        harness.execute(AdminAction::RevertModel { version: Version(target) }).unwrap();
        harness.execute(AdminAction::UnpinVersion { version: Version(target) }).unwrap();
        let is_good = |version: &u64| !(target + 1..=last_undone).contains(version);
        for latest in last_undone + 2..200 {
            harness.run_rounds(1);
            let versions = harness.list_versions();
            assert!(versions.len() <= 18, "{versions:?}");
            for bad_round in last_undone + 2..=latest {
                let nearest = versions.iter().copied().filter(is_good).rfind(|it| *it < bad_round).unwrap();
                let discarded_count = (nearest + 1..bad_round).filter(is_good).count() as u64;
                assert!(discarded_count <= latest - bad_round, "round {bad_round} of {latest}: {versions:?}");
            }
        }
    }
}

#[test]
fn undone_series_of_reverts_keeps_the_version_that_an_earlier_revert_published() {
    for mistaken_targets in [&[0][..], &[0, 16], &[0, 0, 16, 0, 16]] {
        let mut harness = Harness::new();
        harness.run_rounds(32);
        assert_eq!(harness.execute(AdminAction::RevertModel { version: Version(31) }), Ok(Some(Version(33))));
        harness.run_rounds(13);
        for target in mistaken_targets.iter().chain(&[46]) {
            harness.execute(AdminAction::RevertModel { version: Version(*target) }).unwrap();
        }
        while harness.list_versions().contains(&32) {
            let versions = harness.list_versions();
            assert!(versions.contains(&33), "mistaken_targets {mistaken_targets:?}: {versions:?}");
            harness.run_rounds(1);
        }
        assert!(!harness.list_versions().contains(&33));
    }
}

#[test]
fn longer_history_releases_no_version() {
    for level in [FeatureLevel::V3, FeatureLevel::LATEST] {
        let mut harness = Harness::with_feature_level(level);
        let set_history = |harness: &mut Harness, round_count| {
            harness.update_settings(|it| it.version_history = Some(round_count * it.round_duration));
        };
        set_history(&mut harness, 15);
        for _ in 0..21 {
            harness.time_ms += HOUR_MS;
            harness.run_rounds(1);
        }
        let expected_versions = harness.list_versions();
        harness.upgrade_ledger();
        set_history(&mut harness, 1000);
        assert_eq!(harness.list_versions(), expected_versions);
        harness.run_rounds(30);
        assert_eq!(harness.list_versions()[1], expected_versions[1]);
        set_history(&mut harness, 1);
        assert!(harness.list_versions()[1] > expected_versions[1]);
    }
}

#[test]
fn jump_of_the_clock_does_not_shorten_the_series() {
    let mut harness = Harness::new();
    harness.run_rounds(31);
    harness.time_ms += 10_000 * HOUR_MS;
    harness.run_rounds(1);
    assert_eq!(harness.list_versions(), [0, 8, 16, 20, 24, 26, 28, 29, 30, 31, 32]);
}

#[test]
fn full_disks_thin_the_unpinned_old_versions_and_release_version_0_last() {
    let mut harness = Harness::new();
    harness.run_rounds(32);
    harness.execute(AdminAction::PinVersion { version: Version(16) }).unwrap();
    for expected_versions in [&[8, 24, 28][..], &[20, 29], &[26], &[0], &[]] {
        let versions = harness.ledger.list_releasable_versions();
        assert_eq!(Vec::from_iter(versions.iter().map(|version| version.0)), expected_versions);
        harness.apply(Operation::ReleaseVersions(versions)).unwrap();
    }
    harness.apply(Operation::ReleaseVersions((0..=32).map(Version).collect())).unwrap();
    assert_eq!(harness.list_versions(), [16, 30, 31, 32]);
}

#[test]
fn published_manifest_moves_to_the_archive_until_its_round_is_released() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.version_history = Some(Duration::ZERO));
    harness.run_rounds(1);
    let (manifest, receipt) = harness.submit(0, 0);
    let (id, key) = (receipt.submission_id, format_manifest_key(receipt.submission_id));
    harness.close_round().unwrap();
    harness.apply(Operation::ArchiveManifests(vec![id])).unwrap();
    assert!(harness.ledger.get_submission(&id).is_some(), "the round is not published");
    harness.publish_round();
    harness.begin_pending(1, 2);
    archive_manifests(&mut harness);
    assert_eq!((harness.ledger.iterate_submissions().count(), harness.ledger.get_pending_count()), (1, 1));
    let summary = decode_value::<ManifestSummary>(&harness.archive[&key]).unwrap();
    assert_eq!(summary.build_manifest(manifest.chunks.clone()), *manifest);
    harness.run_rounds(1);
    assert!(harness.ledger.is_submission_retained(&id));
    assert!(harness.ledger.list_releasable_versions().is_empty(), "version 0 is the deferred submission's base");
    harness.run_rounds(1);
    archive_manifests(&mut harness);
    assert!(!harness.ledger.is_submission_retained(&id) && !harness.archive.contains_key(&key));
    assert_eq!(harness.commit(&manifest), Some(receipt));
}

/// Prints the figures of docs/history.md. Each site has 25 experts of 20 stripes.
#[test]
#[ignore = "a measurement"]
fn measure_the_state_of_4000_sites() {
    let mut genesis = create_genesis(12, 0, 1280);
    genesis.accounts.extend((4..4000).map(|index| create_account(&format!("site-{index}"), Role::Site)));
    let mut harness = Harness::from_genesis(genesis);
    let tokens = TokenCounts((0..125).map(|expert| (ExpertIndex(expert), 10)).collect());
    let stripes = harness.ledger.get_layout().unwrap().list_submission_stripes(tokens.iterate_experts());
    let chunks =
        Vec::from_iter(stripes.into_iter().map(|stripe| ChunkInfo { stripe, hash: Hash::default(), length: 4 }));
    let apply =
        |harness: &mut Harness, operation| harness.ledger.apply(Command { time_ms: 0, operation }, &mut Vec::new());
    for base_version in 0..2 {
        for site in 0..4000 {
            let template = Arc::unwrap_or_clone(harness.create_manifest(site, base_version));
            let manifest = Arc::new(Manifest { tokens: tokens.clone(), chunks: chunks.clone(), ..template });
            for operation in [Operation::BeginSubmission(manifest.clone()), harness.create_commit(&manifest)] {
                apply(&mut harness, operation).unwrap();
            }
        }
        harness.close_round().unwrap();
        harness.publish_round();
    }
    let print_state = |harness: &Harness| {
        let started_at = Instant::now();
        let (ledger, clone_duration) = (harness.ledger.clone(), started_at.elapsed());
        let size_bytes = encode_message(&ledger).len();
        println!("{size_bytes} bytes; clone {clone_duration:?}; encoding {:?}", started_at.elapsed() - clone_duration);
    };
    print_state(&harness);
    let (started_at, mut entry_count) = (Instant::now(), 0);
    while let Some(operation) = harness.ledger.plan_manifest_archival() {
        apply(&mut harness, operation).unwrap();
        entry_count += 1;
    }
    println!("{entry_count} entries of {:?}", started_at.elapsed() / entry_count);
    print_state(&harness);
    assert_eq!(harness.ledger.iterate_archived_submissions().count(), 8000);
}

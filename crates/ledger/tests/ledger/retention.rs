//! The thinning series of versions, and the archival of manifests.

use std::time::Duration;

use moefed_ledger::Operation;
use moefed_ledger::archive::{decode_value, format_manifest_key};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{Manifest, Version};

use crate::harness::Harness;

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
fn jump_of_the_clock_does_not_shorten_the_series() {
    let mut harness = Harness::new();
    harness.run_rounds(31);
    harness.time_ms += 10_000 * HOUR_MS;
    harness.run_rounds(1);
    assert_eq!(harness.list_versions(), [0, 8, 16, 20, 24, 26, 28, 29, 30, 31, 32]);
}

#[test]
fn full_disks_release_unpinned_old_versions_oldest_first_and_version_0_last() {
    let mut harness = Harness::new();
    harness.run_rounds(32);
    harness.execute(AdminAction::PinVersion { version: Version(16) }).unwrap();
    let mut released_versions = Vec::new();
    while let Some(version) = harness.ledger.find_releasable_version() {
        harness.apply(Operation::ReleaseVersion { version }).unwrap();
        released_versions.push(version.0);
    }
    assert_eq!(released_versions, [8, 20, 24, 26, 28, 29, 0]);
    for version in harness.list_versions() {
        harness.apply(Operation::ReleaseVersion { version: Version(version) }).unwrap();
    }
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
    assert_eq!(decode_value::<Manifest>(&harness.archive[&key]).unwrap(), *manifest);
    harness.run_rounds(1);
    assert!(harness.ledger.is_submission_retained(&id));
    assert_eq!(harness.ledger.find_releasable_version(), None, "version 0 is the deferred submission's base");
    harness.run_rounds(1);
    archive_manifests(&mut harness);
    assert!(!harness.ledger.is_submission_retained(&id) && !harness.archive.contains_key(&key));
    assert_eq!(harness.commit(&manifest), Some(receipt));
}

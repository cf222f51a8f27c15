//! Deadlines, publication, retention and revert.

use std::time::Duration;

use moefed_ledger::plan::plan_round;
use moefed_ledger::{Operation, Outcome};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, FeatureLevel, GateWeighting, Hash, RefusalReason, Version};
use moefed_record::encode_message;

use crate::harness::{Harness, PERIOD_MS, assert_error};

fn check_deadline(harness: &mut Harness, round: u64, time_ms: u64) {
    harness.time_ms = time_ms;
    harness.apply(Operation::CheckDeadline { round: Version(round) }).unwrap();
}

fn get_deadline_ms(harness: &Harness) -> u64 {
    harness.ledger.get_round(harness.ledger.get_open_round()).unwrap().deadline_ms
}

#[test]
fn round_closes_at_its_deadline_and_the_next_keeps_the_cadence() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    check_deadline(&mut harness, 1, PERIOD_MS - 1);
    assert_eq!(harness.ledger.get_closing_round(), None);
    check_deadline(&mut harness, 1, PERIOD_MS + 7);
    assert_eq!((harness.ledger.get_closing_round(), harness.ledger.get_open_round()), (Some(Version(1)), Version(2)));
    harness.publish_round();
    assert_eq!(get_deadline_ms(&harness), 2 * PERIOD_MS);
    let record = harness.read_round_record(1);
    assert_eq!((record.due_at_ms, record.closed_at_ms), (Some(PERIOD_MS), Some(PERIOD_MS + 7)));
}

#[test]
fn empty_round_stays_open_for_another_period_and_cannot_be_closed() {
    let mut harness = Harness::new();
    harness.begin_pending(0, 0);
    check_deadline(&mut harness, 1, PERIOD_MS);
    assert_eq!((harness.ledger.get_open_round(), get_deadline_ms(&harness)), (Version(1), 2 * PERIOD_MS));
    assert_error(harness.close_round(), ErrorCode::Conflict, "empty");
}

#[test]
fn repeated_close_does_not_close_the_next_round() {
    let mut harness = Harness::new();
    harness.run_rounds(1);
    harness.submit(0, 1);
    check_deadline(&mut harness, 1, 5 * PERIOD_MS);
    assert_eq!(harness.execute(AdminAction::CloseRound { round: Version(1) }), Ok(Some(Version(1))));
    assert_eq!(harness.ledger.get_open_round(), Version(2));
}

#[test]
fn delayed_close_takes_nothing_from_the_next_round() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    check_deadline(&mut harness, 1, PERIOD_MS + 1500);
    harness.publish_round();
    assert_eq!(harness.ledger.get_round(Version(1)).unwrap().deadline_ms, PERIOD_MS);
    assert_eq!(get_deadline_ms(&harness), 2 * PERIOD_MS + 1500);
}

#[test]
fn round_waits_for_its_predecessor_and_a_late_publication_leaves_80_percent_of_a_period() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    check_deadline(&mut harness, 1, PERIOD_MS);
    harness.submit(1, 0);
    check_deadline(&mut harness, 2, 3 * PERIOD_MS);
    assert_error(harness.close_round(), ErrorCode::Unavailable, "before round 1 is published");
    harness.publish_round();
    let round = harness.ledger.get_round(Version(2)).unwrap();
    assert_eq!((round.deadline_ms, round.deadline_extension_ms, round.closed_at_ms), (38_000, 18_000, None));
}

#[test]
fn deadline_extension_applies_only_to_the_open_round_and_never_shortens_it() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    check_deadline(&mut harness, 1, PERIOD_MS);
    harness.publish_round();
    for (round, time_ms, expected_ms) in [(1, 30_000, 10_000), (2, 11_000, 20_000), (2, 30_000, 38_000)] {
        harness.time_ms = time_ms;
        harness.apply(Operation::ExtendDeadline { round: Version(round) }).unwrap();
        assert_eq!(harness.ledger.get_round(Version(round)).unwrap().deadline_ms, expected_ms);
    }
}

#[test]
fn deadline_from_a_clock_far_ahead_is_brought_back() {
    let mut harness = Harness::new();
    check_deadline(&mut harness, 1, 1000 * PERIOD_MS);
    check_deadline(&mut harness, 1, 2 * PERIOD_MS);
    assert_eq!(get_deadline_ms(&harness), 3 * PERIOD_MS);
}

#[test]
fn paused_round_accepts_submissions_and_gets_a_full_period_when_resumed() {
    let mut harness = Harness::new();
    harness.execute(AdminAction::PauseRounds).unwrap();
    harness.submit(0, 0);
    check_deadline(&mut harness, 1, 5 * PERIOD_MS);
    assert_eq!((harness.ledger.get_open_round(), harness.ledger.get_remaining_ms(0)), (Version(1), None));
    harness.execute(AdminAction::ResumeRounds).unwrap();
    assert_eq!(harness.ledger.get_remaining_ms(harness.time_ms), Some(PERIOD_MS));
}

#[test]
fn resumed_round_keeps_its_duration_unless_it_is_empty() {
    for (submission_count, expected_ms) in [(0, 1000), (1, PERIOD_MS)] {
        let mut harness = Harness::new();
        (0..submission_count).for_each(|site| drop(harness.submit(site, 0)));
        harness.execute(AdminAction::PauseRounds).unwrap();
        harness.update_settings(|settings| settings.round_duration = Duration::from_secs(1));
        harness.execute(AdminAction::ResumeRounds).unwrap();
        assert_eq!(harness.ledger.get_remaining_ms(harness.time_ms), Some(expected_ms));
    }
}

#[test]
fn policy_and_duration_change_from_the_next_round_on() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| {
        settings.policy.gate_weighting = GateWeighting::Total;
        settings.round_duration = Duration::from_secs(1);
    });
    assert_eq!(get_deadline_ms(&harness), PERIOD_MS);
    harness.run_rounds(2);
    assert_eq!(get_deadline_ms(&harness), 1000);
    let weightings = [1, 2].map(|round| harness.read_round_record(round).policy.gate_weighting);
    assert_eq!(weightings, [GateWeighting::PerRow, GateWeighting::Total]);
}

#[test]
fn publication_needs_a_closed_round_and_the_current_placement() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    let publication = harness.create_publication(Version(1));
    assert_error(harness.apply(publication.clone()), ErrorCode::Conflict, "not closed");
    harness.close_round().unwrap();
    harness.execute(AdminAction::DrainNode { name: "node-0".into() }).unwrap();
    harness.begin_moves(&[]);
    assert_eq!(harness.apply(publication), Ok(Outcome::PlacementChanged));
    assert_eq!(harness.ledger.get_latest_version(), Version(0));
}

#[test]
fn publication_from_level_5_on_carries_only_the_changed_hashes() {
    let mut harness = Harness::new();
    harness.submit(0, 0);
    harness.close_round().unwrap();
    let plan = plan_round(&harness.ledger, Version(1), &Default::default()).unwrap();
    let mut expected_hashes = plan.versions[&Version(0)].to_vec();
    [0, 1, 3].into_iter().for_each(|stripe| expected_hashes[stripe] = Hash::compute(&[stripe as u8; 7]));
    let create_publication = |level| Operation::create_publication(&plan, expected_hashes.clone(), level);
    assert!(matches!(create_publication(FeatureLevel::V4), Operation::PublishRound { stripe_ranges: None, .. }));
    let Operation::PublishRound { round, placement_epoch, hashes, stripe_ranges } =
        create_publication(FeatureLevel::V5)
    else {
        panic!("expected a publication")
    };
    assert_eq!((hashes.len(), stripe_ranges), (3, Some(vec![[0, 2], [3, 4]])));
    for ranges in [vec![[0, 2]], vec![[0, 4]], vec![[2, 0]], vec![[9000, 9003]]] {
        let (hashes, stripe_ranges) = (hashes.clone(), Some(ranges));
        let result = harness.apply(Operation::PublishRound { round, placement_epoch, hashes, stripe_ranges });
        assert_error(result, ErrorCode::InvalidInput, "do not fit");
    }
    harness.apply(create_publication(FeatureLevel::V5)).unwrap();
    assert_eq!(**harness.ledger.get_version(Version(1)).unwrap(), expected_hashes);
}

#[test]
fn published_version_never_changes() {
    let mut harness = Harness::new();
    harness.run_rounds(2);
    let previous_ledger = harness.ledger.clone();
    let hashes = harness.ledger.get_version(Version(0)).unwrap().clone();
    harness
        .apply(Operation::PublishRound { round: Version(2), placement_epoch: 0, hashes, stripe_ranges: None })
        .unwrap();
    assert_eq!(harness.ledger, previous_ledger);
}

#[test]
fn retention_keeps_the_last_rounds_and_pinned_versions() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.version_history = Some(Duration::ZERO));
    harness.run_rounds(1);
    harness.execute(AdminAction::PinVersion { version: Version(1) }).unwrap();
    harness.run_rounds(9);
    assert_eq!(harness.list_versions(), [1, 7, 8, 9, 10]);
    let mut rounds: Vec<_> = harness.ledger.iterate_submissions().map(|(_, record)| record.round.unwrap().0).collect();
    rounds.sort();
    assert_eq!(rounds, [9, 10]);
    assert_error(harness.execute(AdminAction::PinVersion { version: Version(2) }), ErrorCode::Released, "version 2");
    harness.execute(AdminAction::UnpinVersion { version: Version(1) }).unwrap();
    assert_eq!(harness.list_versions(), [7, 8, 9, 10]);
}

#[test]
fn state_size_levels_off_over_hundreds_of_rounds() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.version_history = Some(Duration::from_millis(8 * PERIOD_MS)));
    assert_size_levels_off(harness, |ledger| encode_message(ledger).len());
}

#[test]
fn only_the_series_of_old_versions_grows_under_the_default_settings() {
    assert_size_levels_off(Harness::new(), |ledger| {
        let mut ledger = ledger.clone();
        while !ledger.list_releasable_versions().is_empty() {
            let operation = Operation::ReleaseVersions(ledger.list_releasable_versions());
            ledger.apply(moefed_ledger::Command { time_ms: 0, operation }, &mut Vec::new()).unwrap();
        }
        encode_message(&ledger).len()
    });
}

fn assert_size_levels_off(mut harness: Harness, measure_size: impl Fn(&moefed_ledger::Ledger) -> usize) {
    let mut sizes = Vec::new();
    for round in 1..=400 {
        harness.begin_pending(0, round - 1);
        harness.submit(1, round - 1);
        let time_ms = get_deadline_ms(&harness);
        check_deadline(&mut harness, round, time_ms);
        harness.publish_round();
        sizes.push(measure_size(&harness.ledger));
    }
    // Larger version numbers and times take a few more bytes.
    assert!(sizes[399] < sizes[19] + sizes[19] / 50, "{} bytes after 20 rounds, {} after 400", sizes[19], sizes[399]);
}

#[test]
fn revert_publishes_every_acknowledged_submission_first_and_none_afterwards() {
    let mut harness = Harness::new();
    harness.run_rounds(1);
    let (in_closing_round, _) = harness.submit(0, 1);
    harness.close_round().unwrap();
    let (in_open_round, _) = harness.submit(1, 1);
    assert_eq!(harness.execute(AdminAction::RevertModel { version: Version(0) }), Ok(Some(Version(4))));
    assert_error(harness.execute(AdminAction::RevertModel { version: Version(1) }), ErrorCode::Conflict, "in progress");
    harness.update_settings(|settings| (settings.retained_rounds, settings.max_staleness) = (1, 0));
    harness.publish_round();
    assert_eq!(harness.submit(2, 2).1.reason, Some(RefusalReason::StaleBase));
    let original_hashes = harness.ledger.get_version(Version(0)).unwrap().clone();
    harness.publish_round();
    assert_eq!(harness.ledger.get_latest_version(), Version(4));
    assert_eq!(harness.ledger.get_version(Version(4)), Some(&original_hashes));
    for (round, manifest) in [(2, in_closing_round), (3, in_open_round)] {
        assert_eq!(harness.read_round_record(round).contributions[0].submission_id, manifest.compute_id());
    }
    let record = harness.read_round_record(4);
    assert_eq!((record.reverted_to, record.contributions.len()), (Some(Version(0)), 0));
    assert!(harness.ledger.get_round(Version(3)).is_some(), "the round before the revert must stay auditable");
}

#[test]
fn held_version_outlasts_retention_but_yields_to_full_disks() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| settings.version_history = Some(Duration::ZERO));
    harness.run_rounds(2);
    harness.apply(Operation::HoldVersions([Version(1), Version(2)].into())).unwrap();
    harness.run_rounds(7);
    assert_eq!(harness.list_versions(), [1, 2, 6, 7, 8, 9]);
    harness.apply(Operation::HoldVersions([Version(2)].into())).unwrap();
    assert_eq!(harness.list_versions(), [2, 6, 7, 8, 9]);
    harness.apply(Operation::ReleaseVersions([Version(2)].into())).unwrap();
    assert_eq!(harness.list_versions(), [6, 7, 8, 9]);
}

#[test]
fn period_starts_once_after_a_publication_or_a_revert_that_commits_late() {
    for is_revert in [false, true] {
        let mut harness = Harness::new();
        if is_revert {
            harness.execute(AdminAction::RevertModel { version: Version(0) }).unwrap();
        } else {
            harness.submit(0, 0);
            harness.close_round().unwrap();
            harness.apply(harness.create_publication(Version(1))).unwrap();
        }
        harness.time_ms += 3 * PERIOD_MS;
        assert_eq!(harness.ledger.get_remaining_ms(harness.time_ms), Some(8000));
        for expected_ms in [8000, 7000] {
            harness.apply(Operation::StartPeriod { round: Version(2) }).unwrap();
            assert_eq!(harness.ledger.get_remaining_ms(harness.time_ms), Some(expected_ms));
            harness.time_ms += 1000;
        }
    }
}

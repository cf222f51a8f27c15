//! The training configuration and the reservations of each round.

use moefed_ledger::{MAX_REFUSALS_PER_BASE, Operation, Outcome};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::instructions::{Reservation, TrainingConfig};
use moefed_protocol::{ErrorCode, ExpertIndex, RefusalReason, Settings, Verdict, Version};

use crate::harness::{Harness, PERIOD_MS, assert_error};

fn create_reservation(expert: u32, site: &str) -> Reservation {
    Reservation { experts: [ExpertIndex(expert)].into(), sites: [site.to_owned()].into() }
}

#[test]
fn reservation_and_configuration_apply_from_the_next_round_and_stay_in_its_record() {
    let (mut harness, reservations) = (Harness::new(), vec![create_reservation(0, "site-3")]);
    let config = TrainingConfig::from([("learning_rate".into(), 0.001.into()), ("steps".into(), vec![1, -2].into())]);
    harness.update_settings(|settings| {
        (settings.reservations, settings.training_config) = (Some(reservations.clone()), Some(config.clone()));
    });
    assert_eq!(harness.submit(0, 0).1.status, Verdict::Accepted);
    harness.run_rounds(1);
    harness.update_settings(|settings| *settings = Settings::default());
    assert_eq!(harness.submit(1, 0).1.status, Verdict::Deferred);
    let (manifest, refusal) = harness.submit(0, 1);
    assert_eq!(refusal.reason, Some(RefusalReason::ReservedExpert));
    harness.run_rounds(1);
    assert_eq!(harness.begin(&manifest), Ok(Some(refusal)));
    assert_eq!(harness.submit(0, 2).1.status, Verdict::Accepted);
    harness.run_rounds(1);
    let records = [1, 2, 3].map(|round| harness.read_round_record(round));
    let expected = [Default::default(), (config, reservations), Default::default()];
    assert_eq!(records.map(|record| (record.training_config, record.reservations)), expected);
}

#[test]
fn invalid_reservations_configurations_and_best_metrics_are_refused() {
    let reserve_experts = |reservations| Settings { reservations: Some(reservations), ..Settings::default() };
    let configure_key = |key| Settings { training_config: Some([(key, 1.into())].into()), ..Settings::default() };
    for (settings, expected_text) in [
        (reserve_experts(vec![create_reservation(2, "site-0")]), "expert 2"),
        (reserve_experts(vec![create_reservation(0, "operator")]), "unknown site \"operator\""),
        (reserve_experts(vec![create_reservation(0, "site-0"); 2]), "in two reservations"),
        (configure_key("x".repeat(4096)), "at most 4096"),
        (configure_key("$serde_json::private::RawValue".into()), "$serde"),
        (Settings { best_metric: Some("loss".into()), ..Settings::default() }, "min:NAME"),
    ] {
        let result = Harness::new().execute(AdminAction::UpdateSettings { settings });
        assert_error(result, ErrorCode::InvalidInput, expected_text);
    }
}

/// Every manifest of the harness has expert 0.
fn reserve_first_expert(harness: &mut Harness, site: Option<&str>) {
    let reservations = Vec::from_iter(site.map(|site| create_reservation(0, site)));
    harness.update_settings(|settings| settings.reservations = Some(reservations));
}

fn pass_deadline(harness: &mut Harness) {
    harness.time_ms += PERIOD_MS;
    harness.apply(Operation::CheckDeadline { round: harness.ledger.get_open_round() }).unwrap();
}

#[test]
fn empty_round_takes_the_current_settings_at_its_deadline_and_at_a_resume() {
    let resume_rounds = |harness: &mut Harness| {
        harness.execute(AdminAction::PauseRounds).and_then(|_| harness.execute(AdminAction::ResumeRounds)).unwrap();
    };
    for restart_period in [pass_deadline, resume_rounds] {
        let (mut harness, config) = (Harness::new(), TrainingConfig::from([("learning_rate".into(), 0.001.into())]));
        reserve_first_expert(&mut harness, Some("site-3"));
        harness.update_settings(|it| (it.training_config, it.policy.site_token_cap) = (Some(config.clone()), Some(5)));
        restart_period(&mut harness);
        let round = harness.ledger.get_round(Version(1)).unwrap();
        assert_eq!(
            (&round.training_config, round.policy.site_token_cap, round.reservations.len()),
            (&config, Some(5), 1)
        );
        // The site may have begun to train in the first period.
        assert_eq!(harness.submit(0, 0).1.status, Verdict::Accepted);
        harness.update_settings(|settings| settings.policy.site_token_cap = None);
        restart_period(&mut harness);
        assert_eq!(harness.ledger.get_round(Version(1)).unwrap().policy.site_token_cap, Some(5));
    }
}

#[test]
fn round_closes_without_a_submission_only_if_a_refused_site_waits_for_its_version() {
    let mut harness = Harness::new();
    reserve_first_expert(&mut harness, Some("site-3"));
    harness.run_rounds(2);
    for (site, base_version) in [(3, 1), (0, 0), (0, 9), (0, 1)] {
        assert_eq!(harness.submit(site, base_version).1.status, Verdict::Refused);
    }
    pass_deadline(&mut harness);
    assert_error(harness.close_round(), ErrorCode::Conflict, "empty");
    assert_eq!(harness.submit(0, 2).1.reason, Some(RefusalReason::ReservedExpert));
    reserve_first_expert(&mut harness, None);
    pass_deadline(&mut harness);
    harness.publish_round();
    assert_eq!(harness.read_round_record(3).contributions, []);
    assert_eq!(harness.submit(0, 3).1.status, Verdict::Accepted);
}

#[test]
fn late_site_is_judged_by_its_own_round_after_the_release_of_that_round() {
    let mut harness = Harness::new();
    harness.update_settings(|settings| (settings.max_staleness, settings.retained_rounds) = (5, 1));
    reserve_first_expert(&mut harness, Some("site-3"));
    harness.run_rounds(5);
    assert_eq!(harness.submit(0, 0).1.status, Verdict::Deferred);
    assert_eq!(harness.submit(0, 1).1.reason, Some(RefusalReason::ReservedExpert));
}

#[test]
fn site_that_has_exhausted_its_refusals_can_begin_and_commit() {
    let mut harness = Harness::new();
    let manifests = Vec::from_iter((0..MAX_REFUSALS_PER_BASE + 2).map(|_| harness.begin_pending(0, 0)));
    let forgotten = &manifests[MAX_REFUSALS_PER_BASE];
    let delayed_commit = harness.create_commit(forgotten);
    harness.begin_pending(0, 0);
    assert_eq!(harness.begin(forgotten), Ok(None));
    assert_eq!(harness.ledger.get_pending_count(), 2);
    // The replicas may have released its chunks between the two begins.
    assert_eq!(harness.apply(delayed_commit), Ok(Outcome::PlacementChanged));
    assert_eq!(harness.commit(forgotten).unwrap().status, Verdict::Accepted);
}

#[test]
fn configuration_that_release_0_3_0_cannot_decode_requires_level_4_and_is_refused_there() {
    let optimizer = [("$serde_json::private::RawValue", "1"), ("a", "1")].into_iter().collect();
    let settings = Settings { training_config: Some([("optimizer".into(), optimizer)].into()), ..Settings::default() };
    let action = AdminAction::UpdateSettings { settings: settings.restrict_to(moefed_protocol::FeatureLevel::V4) };
    let result = Harness::with_feature_level(moefed_protocol::FeatureLevel::V3).execute(action.clone());
    assert_error(result, ErrorCode::Conflict, "needs feature level 4");
    assert_error(Harness::new().execute(action), ErrorCode::InvalidInput, "$serde");
}

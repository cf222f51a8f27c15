//! The training configuration and the reservations of each round.

use moefed_protocol::admin::AdminAction;
use moefed_protocol::instructions::{Reservation, TrainingConfig};
use moefed_protocol::{ErrorCode, ExpertIndex, RefusalReason, Settings, Verdict};

use crate::harness::{Harness, assert_error};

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

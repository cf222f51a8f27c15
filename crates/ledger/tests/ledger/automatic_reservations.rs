//! The reservations that the ledger derives from the sites' fit reports.

use moefed_ledger::Operation;
use moefed_protocol::admin::{Genesis, Role};
use moefed_protocol::fit::FitReport;
use moefed_protocol::instructions::{Reservation, ReservationMode};
use moefed_protocol::*;

use crate::harness::{Harness, assert_error, create_account, create_genesis};

const SITE_COUNT: usize = 8;

/// The record count, the error share, and the expert that gets most of the tokens.
type Profile = (u32, f32, usize);

const HOSPITAL: Profile = (2000, 0.1, 0);
const ORDINARY_CLINIC: Profile = (150, 0.2, 1);
const FIRST_RARE_CLINIC: Profile = (150, 0.5, 2);
const SECOND_RARE_CLINIC: Profile = (150, 0.5, 3);

fn create_routed_genesis(expert_count: u32) -> Genesis {
    let (mut genesis, first_expert) = (create_genesis(3, 0, expert_count), ExpertIndex(0));
    let create_tensor = |name: &str, shape, role| TensorInfo { name: name.into(), dtype: Dtype::F32, shape, role };
    let tensors = vec![
        create_tensor("experts", vec![expert_count.into(), 4], TensorRole::FusedExperts { first_expert }),
        create_tensor("gate.weight", vec![expert_count.into(), 4], TensorRole::Router { first_expert }),
        create_tensor("gate.bias", vec![expert_count.into()], TensorRole::Router { first_expert }),
    ];
    genesis.layout = ModelLayout::new(expert_count, tensors, Default::default()).unwrap();
    genesis.stripe_hashes = vec![Hash::default(); genesis.layout.get_stripe_count()];
    genesis.accounts.extend((4..SITE_COUNT).map(|index| create_account(&format!("site-{index}"), Role::Site)));
    genesis
}

/// The use of the experts falls with their index, by the factor `decay`.
fn create_report(harness: &Harness, (record_count, error_share, main_expert): Profile, decay: f32) -> FitReport {
    let expert_count = harness.ledger.get_layout().unwrap().get_expert_count();
    let mut routing = Vec::from_iter((0..expert_count).map(|expert| 0.1 * decay.powi(expert as i32)));
    routing[main_expert] += 0.2;
    let version = harness.ledger.get_latest_version();
    FitReport { version, record_count, error_share, error_deviation: 0.04, routing, routing_deviation: 0.01 }
}

fn run_rounds(harness: &mut Harness, profiles: &[Profile], decay: f32) {
    for _ in 0..4 {
        for (index, profile) in profiles.iter().enumerate() {
            let report = create_report(harness, *profile, decay);
            harness.apply(Operation::ReportFit { site: format!("site-{index}"), report }).unwrap();
        }
        harness.run_rounds(1);
    }
}

fn run_study(expert_count: u32, profiles: &[Profile], decay: f32) -> Harness {
    let mut harness = Harness::from_genesis(create_routed_genesis(expert_count));
    run_rounds(&mut harness, profiles, decay);
    harness
}

fn create_reservation(experts: &[u32], sites: &[usize]) -> Reservation {
    let sites = sites.iter().map(|index| format!("site-{index}")).collect();
    Reservation { experts: experts.iter().copied().map(ExpertIndex).collect(), sites }
}

fn list_reservations(harness: &Harness) -> Vec<Reservation> {
    harness.ledger.get_settings().automatic_reservations.clone().unwrap()
}

const ONE_TASK: [Profile; 5] = [FIRST_RARE_CLINIC, FIRST_RARE_CLINIC, HOSPITAL, HOSPITAL, ORDINARY_CLINIC];

#[test]
fn each_rare_task_gets_spare_experts_that_the_other_sites_mask() {
    let profiles = [&ONE_TASK[..], &[SECOND_RARE_CLINIC, SECOND_RARE_CLINIC]].concat();
    let harness = run_study(16, &profiles, 0.7);
    let expected = [create_reservation(&[14, 15], &[0, 1]), create_reservation(&[12, 13], &[5, 6])];
    assert_eq!(list_reservations(&harness), expected);
    let record = harness.read_round_record(4);
    assert_eq!((record.reservations, record.has_masks), (expected.into(), true));
    let [clinic, hospital] = ["site-0", "site-2"].map(|site| harness.ledger.build_routing_instructions(site));
    assert_eq!(clinic.training_mask.masked_experts, (0..14).map(ExpertIndex).collect());
    assert_eq!(hospital.evaluation_mask.masked_experts, (12..16).map(ExpertIndex).collect());
    assert!(clinic.is_automatic && !clinic.needs_fit_report && hospital.needs_fit_report);
}

#[test]
fn ordinary_studies_get_no_reservation() {
    let [hard_hospital, easy_hospital] = [(2000, 0.5, 2), (2000, 0.0, 0)];
    for profiles in [
        &[ORDINARY_CLINIC, HOSPITAL, HOSPITAL, HOSPITAL][..],
        &[hard_hospital, HOSPITAL, HOSPITAL, HOSPITAL],
        &[FIRST_RARE_CLINIC, hard_hospital, HOSPITAL, HOSPITAL, HOSPITAL],
        &[FIRST_RARE_CLINIC, ORDINARY_CLINIC, ORDINARY_CLINIC, ORDINARY_CLINIC],
        &[FIRST_RARE_CLINIC, hard_hospital, easy_hospital, (2000, 0.25, 0)],
    ] {
        let harness = run_study(16, profiles, 0.7);
        assert_eq!((list_reservations(&harness), harness.ledger.list_unprotected_sites(&[])), (vec![], vec![]));
    }
}

#[test]
fn raised_error_share_below_the_limit_is_not_ordinary() {
    let harness = run_study(16, &[(150, 0.25, 2), (150, 0.15, 1), HOSPITAL, HOSPITAL], 0.7);
    assert_eq!(list_reservations(&harness), []);
    assert_eq!(["site-0", "site-1"].map(|site| harness.ledger.has_ordinary_fit(site)), [false, true]);
}

#[test]
fn model_with_few_experts_asks_for_no_report() {
    let harness = run_study(6, &ONE_TASK, 0.1);
    assert!(list_reservations(&harness).is_empty() && !harness.ledger.needs_fit_report("site-0"));
}

#[test]
fn experts_in_use_are_not_taken_and_the_cause_is_named() {
    let harness = run_study(16, &ONE_TASK, 1.0);
    let expected = ["site-0", "site-1"].map(|site| (site.into(), "gate.weight has no 2 spare experts".into()));
    assert_eq!((list_reservations(&harness), harness.ledger.list_unprotected_sites(&[])), (vec![], expected.into()));
}

#[test]
fn contributor_without_reports_prevents_a_reservation() {
    let harness = run_study(16, &[FIRST_RARE_CLINIC, HOSPITAL, HOSPITAL], 0.7);
    assert_eq!(list_reservations(&harness), []);
    assert!(harness.ledger.list_unprotected_sites(&["site-3".into()])[0].1.contains("site-3 reports no error share"));
}

#[test]
fn operator_overrides_and_ends_automatic_reservations_for_good() {
    type Update = fn(&mut Settings);
    let updates: [(Update, Vec<Reservation>); 4] = [
        (
            |settings| settings.reservations = Some(vec![create_reservation(&[5], &[0])]),
            vec![create_reservation(&[14, 15], &[1])],
        ),
        (|settings| settings.reservations = Some(vec![create_reservation(&[15], &[4])]), vec![]),
        (|settings| settings.automatic_reservations = Some(vec![]), vec![]),
        (|settings| settings.reservation_mode = Some(ReservationMode::Manual), vec![]),
    ];
    for (update, expected) in updates {
        let mut harness = run_study(16, &ONE_TASK, 0.7);
        harness.update_settings(update);
        run_rounds(&mut harness, &ONE_TASK, 0.7);
        assert_eq!(list_reservations(&harness), expected);
    }
}

#[test]
fn upgraded_study_neither_reserves_nor_masks() {
    let mut harness = Harness::from_genesis_at_level(create_routed_genesis(16), FeatureLevel::V4);
    harness.update_settings(|settings| settings.reservations = Some(vec![create_reservation(&[9], &[4])]));
    harness.upgrade_ledger();
    run_rounds(&mut harness, &ONE_TASK, 0.7);
    assert_eq!(list_reservations(&harness), []);
    assert_eq!(harness.ledger.build_routing_instructions("site-2"), Default::default());
}

#[test]
fn invalid_reports_are_refused() {
    let mut harness = Harness::from_genesis(create_routed_genesis(16));
    let valid = create_report(&harness, HOSPITAL, 0.7);
    for (report, expected_text) in [
        (FitReport { routing: vec![1.0], ..valid.clone() }, "each of 16 experts"),
        (FitReport { error_share: f32::NAN, ..valid.clone() }, "NaN"),
        (FitReport { error_deviation: 0.0, ..valid.clone() }, "must be positive"),
        (FitReport { version: Version(1), ..valid.clone() }, "not published"),
    ] {
        let response = harness.apply(Operation::ReportFit { site: "site-0".into(), report });
        assert_error(response, ErrorCode::InvalidInput, expected_text);
    }
}

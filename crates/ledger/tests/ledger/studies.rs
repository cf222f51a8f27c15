//! Several studies in one ledger.

use moefed_ledger::archive::parse_study_key;
use moefed_ledger::{Ledger, Operation, Response};
use moefed_protocol::admin::{AccountState, ActionRequest, AdminAction, Role};
use moefed_protocol::privacy::{PrivacyMode, SitePrivacy};
use moefed_protocol::study::{MAX_STUDY_COUNT, NewStudy, StudyMembers, StudySource};
use moefed_protocol::*;
use moefed_record::{decode_exact, encode_message};

use crate::harness::*;

pub fn request_study(harness: &mut Harness, name: &str, members: StudyMembers) -> Response {
    let genesis = create_genesis(5, 0, 2);
    let source =
        StudySource::Model { layout: genesis.layout, stripe_hashes: genesis.stripe_hashes, settings: genesis.settings };
    harness.counter += 1;
    harness.apply(Operation::CreateStudy {
        operator: "operator".into(),
        study: NewStudy { name: name.into(), members, source }.into(),
        timeline: TimelineId::from_random_bits(harness.counter),
    })
}

/// Makes the new study the one that `harness` addresses.
fn open_study(harness: &mut Harness, name: &str, members: StudyMembers) -> StudyIndex {
    request_study(harness, name, members).unwrap();
    harness.study = harness.ledger.find_study(name).unwrap().0;
    harness.apply(Operation::OpenCluster).unwrap();
    harness.study
}

fn create_members(sites: &[&str], operators: &[&str]) -> StudyMembers {
    let collect_names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    StudyMembers { sites: Some(collect_names(sites)), operators: collect_names(operators) }
}

fn delete_study(harness: &mut Harness) -> Result<Option<Version>, ApiError> {
    let study = harness.get_study();
    let action =
        AdminAction::DeleteStudy { name: study.get_study_name().into(), id: study.get_ancestry().get_root().id };
    harness.execute(action)
}

fn witness_charges(harness: &mut Harness, charge_count: u64, charge_id: u8) -> Response {
    let privacy = SitePrivacy {
        mode: PrivacyMode::Differential,
        charge_count,
        charge_id: Some(Hash([charge_id; 32])),
        max_epsilon: 1.0,
    };
    harness.apply(Operation::WitnessCharges { site: "site-0".into(), privacy })
}

#[test]
fn study_counts_its_own_versions_from_0_and_leaves_the_default_study_unchanged() {
    let mut harness = Harness::new();
    harness.run_rounds(3);
    let default_manifest = harness.create_manifest(0, 0);
    open_study(&mut harness, "sepsis", StudyMembers::default());
    assert_error(harness.begin(&default_manifest), ErrorCode::InvalidInput, "the manifest is for cluster");
    harness.run_rounds(2);
    harness.execute(AdminAction::PauseRounds).unwrap();
    assert_eq!((harness.list_versions(), harness.get_study().is_paused()), (vec![0, 1, 2], true));
    assert_eq!((harness.ledger.get_latest_version(), harness.ledger.is_paused()), (Version(3), false));
    assert_eq!(decode_exact::<Ledger>(&encode_message(&harness.ledger)).unwrap(), harness.ledger);
}

#[test]
fn only_an_active_member_submits() {
    let mut harness = Harness::new();
    open_study(&mut harness, "sepsis", create_members(&["site-0", "site-1"], &[]));
    let outsider_manifest = harness.create_manifest(2, 0);
    assert_error(harness.begin(&outsider_manifest), ErrorCode::Forbidden, "is in no study named");
    let (leaving, suspended) = (harness.begin_pending(0, 0), harness.begin_pending(1, 0));
    harness.execute(AdminAction::SetStudySites { sites: create_members(&["site-1", "site-2"], &[]).sites }).unwrap();
    harness.execute(AdminAction::SetAccountState { name: "site-1".into(), state: AccountState::Suspended }).unwrap();
    assert_error(harness.apply(harness.create_commit(&leaving)), ErrorCode::Forbidden, "is in no study named");
    assert_error(harness.apply(harness.create_commit(&suspended)), ErrorCode::Forbidden, "suspended");
    assert_eq!(harness.submit(2, 0).1.round, Some(Version(1)));
}

#[test]
fn study_operator_changes_nothing_outside_its_study() {
    let mut harness = Harness::new();
    harness.execute(AdminAction::AddAccounts { accounts: vec![create_account("alice", Role::StudyOperator)] }).unwrap();
    let other_study = open_study(&mut harness, "stroke", StudyMembers::default());
    let own_study = open_study(&mut harness, "sepsis", create_members(&[], &["alice"]));
    let id = harness.get_study().get_ancestry().get_root().id;
    let mut execute = |study, action| {
        (harness.study, harness.counter) = (study, harness.counter + 1);
        let request = ActionRequest { request_id: harness.counter, expected_settings: None, action };
        harness.apply(Operation::ExecuteAction { operator: "alice".into(), request }).map(drop).map_err(|it| it.code)
    };
    assert_eq!(execute(own_study, AdminAction::FinishStudy), Ok(()));
    for (study, action) in [
        (other_study, AdminAction::PauseRounds),
        (StudyIndex::DEFAULT, AdminAction::PauseRounds),
        (own_study, AdminAction::DrainNode { name: "node-0".into() }),
        (own_study, AdminAction::AddAccounts { accounts: vec![create_account("bob", Role::Operator)] }),
        (own_study, AdminAction::SetStudyOperators { operators: Default::default() }),
        (own_study, AdminAction::DeleteStudy { name: "sepsis".into(), id }),
    ] {
        assert_eq!(execute(study, action.clone()), Err(ErrorCode::Forbidden), "{action:?}");
    }
}

#[test]
fn site_has_one_chain_of_charges_that_outlasts_a_deleted_study() {
    let mut harness = Harness::new();
    witness_charges(&mut harness, 1, 10).unwrap();
    let study = open_study(&mut harness, "sepsis", StudyMembers::default());
    assert_error(witness_charges(&mut harness, 1, 11), ErrorCode::Conflict, "lacks charge 1");
    witness_charges(&mut harness, 2, 20).unwrap();
    harness.execute(AdminAction::FinishStudy).unwrap();
    harness.apply(Operation::SetStudyReadOnly).unwrap();
    assert_error(witness_charges(&mut harness, 3, 30), ErrorCode::Released, "finished and backed up");
    delete_study(&mut harness).unwrap();
    assert!(harness.ledger.is_study_deleted(study));
    harness.study = StudyIndex::DEFAULT;
    assert_error(witness_charges(&mut harness, 1, 10), ErrorCode::Conflict, "lacks charge 2");
    assert_eq!(harness.ledger.create_backup(0).unwrap().site_privacy["site-0"].charge_count, 2);
    witness_charges(&mut harness, 3, 30).unwrap();
}

#[test]
fn deletion_removes_every_record_and_the_name_gets_a_new_index_and_id() {
    let mut harness = Harness::new();
    let first_index = open_study(&mut harness, "sepsis", StudyMembers::default());
    harness.run_rounds(12);
    harness.apply(harness.get_study().plan_manifest_archival().unwrap()).unwrap();
    let old_manifest = harness.create_manifest(0, 0);
    assert_error(request_study(&mut harness, "sepsis", StudyMembers::default()), ErrorCode::Conflict, "already exists");
    assert_error(delete_study(&mut harness), ErrorCode::Conflict, "not finished");
    harness.execute(AdminAction::FinishStudy).unwrap();
    delete_study(&mut harness).unwrap();
    assert!(harness.archive.keys().all(|key| parse_study_key(key).0 == StudyIndex::DEFAULT));
    assert!(open_study(&mut harness, "sepsis", StudyMembers::default()) > first_index);
    assert_error(harness.begin(&old_manifest), ErrorCode::InvalidInput, "the manifest is for cluster");
}

#[test]
fn creation_is_refused_below_level_5_beyond_the_limit_and_without_disk_space() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V4);
    assert_error(
        request_study(&mut harness, "sepsis", StudyMembers::default()),
        ErrorCode::Conflict,
        "feature level 5",
    );
    harness.upgrade_ledger();
    assert_error(
        request_study(&mut harness, "default", StudyMembers::default()),
        ErrorCode::Conflict,
        "already exists",
    );
    harness.declare_storage(0..5, 30);
    assert_error(request_study(&mut harness, "sepsis", StudyMembers::default()), ErrorCode::Conflict, "its share");
    harness.declare_storage(0..5, 10_000);
    for index in 1..MAX_STUDY_COUNT {
        request_study(&mut harness, &format!("study-{index}"), StudyMembers::default()).unwrap();
    }
    assert_error(request_study(&mut harness, "sepsis", StudyMembers::default()), ErrorCode::Conflict, "32 studies");
}

#[test]
fn full_disk_of_a_failed_node_does_not_prevent_a_creation() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V5);
    harness.declare_storage(0..4, 10_000);
    harness.declare_storage([4], 1);
    assert_error(request_study(&mut harness, "sepsis", StudyMembers::default()), ErrorCode::Conflict, "its share");
    harness.apply(Operation::SetNodeFailed { node: NodeId(4), is_failed: true }).unwrap();
    request_study(&mut harness, "sepsis", StudyMembers::default()).unwrap();
}

#[test]
fn node_leaves_only_when_no_study_has_a_stripe_on_it() {
    let mut harness = Harness::new();
    let removal = AdminAction::RemoveNode { name: "node-0".into() };
    request_study(&mut harness, "sepsis", StudyMembers::default()).unwrap();
    assert_error(harness.execute(removal.clone()), ErrorCode::Conflict, "study sepsis is being imported");
    let study = open_study(&mut harness, "sepsis", StudyMembers::default());
    harness.execute(removal).unwrap();
    harness.study = StudyIndex::DEFAULT;
    assert!(harness.settle_placement(&[]) > 0 && harness.ledger.get_node(NodeId(0)).is_some());
    harness.study = study;
    assert!(harness.settle_placement(&[]) > 0);
    assert!(harness.ledger.get_node(NodeId(0)).is_none() && harness.get_study().get_node(NodeId(0)).is_none());
}

#[test]
fn full_study_takes_no_space_from_another_and_history_yields_to_a_new_study() {
    const RECORD_COUNT: u64 = 200;
    let count_records = |study: &Ledger| study.count_accounted_bytes().unwrap()[&NodeId(0)] / RECORD_BYTES;
    let mut harness = Harness::from_genesis(create_genesis(3, 0, 2));
    harness.declare_storage(0..3, RECORD_COUNT);
    harness.update_settings(|settings| settings.retained_rounds = 50);
    harness.run_rounds(20);
    assert!(count_records(&harness.ledger) > RECORD_COUNT * 3 / 4);
    let study = open_study(&mut harness, "sepsis", StudyMembers::default());
    assert!(count_records(&harness.ledger) <= RECORD_COUNT / 2);

    // Pinned versions fill the new study's share until it refuses submissions.
    let refusal = loop {
        let version = harness.get_study().get_latest_version();
        harness.execute(AdminAction::PinVersion { version }).unwrap();
        let manifest = harness.create_manifest(0, version.0);
        if let Err(error) = harness.begin(&manifest) {
            break error;
        }
        harness.commit(&manifest).unwrap();
        harness.close_round().unwrap();
        harness.publish_round();
    };
    assert_eq!(refusal.code, ErrorCode::DiskFull);
    harness.study = StudyIndex::DEFAULT;
    for _ in 0..20 {
        harness.run_rounds(1);
        assert!(
            count_records(&harness.ledger) + count_records(harness.ledger.get_study(study).unwrap()) <= RECORD_COUNT
        );
    }
    assert_eq!(harness.ledger.get_latest_version(), Version(40));
}

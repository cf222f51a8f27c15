//! The creation of a ledger from a backup.

use std::sync::Arc;

use moefed_ledger::Operation;
use moefed_ledger::archive::{encode_value, parse_evaluation_key, parse_history_key};
use moefed_protocol::admin::{AccountState, ActionRecord, AdminAction};
use moefed_protocol::backup::Restore;
use moefed_protocol::{FeatureLevel, Hash, RefusalReason, Verdict, Version};

use crate::harness::Harness;

const RESTORED_VERSION: u64 = 1001;

pub fn create_restore(source: &Harness) -> Restore {
    Restore {
        timeline: None,
        backup: source.ledger.create_backup(source.time_ms).unwrap(),
        nodes: source.ledger.iterate_nodes().map(|node| node.spec.clone()).collect(),
        version: Version(RESTORED_VERSION),
        operator_token_hash: Hash::compute(b"operator"),
        known_version: Version(0),
        reverted_to: None,
        later_actions: Vec::new(),
        former_nodes: Vec::new(),
        damaged_records: Default::default(),
    }
}

pub fn restore_cluster(source: &Harness, restore: Restore) -> Harness {
    restore_at_level(source, restore, FeatureLevel::LATEST)
}

pub fn restore_at_level(source: &Harness, restore: Restore, level: FeatureLevel) -> Harness {
    let (mut harness, keys) = (Harness::default(), restore.backup.archive_keys.clone());
    harness.counter = source.counter;
    harness.apply(Operation::RestoreCluster(Arc::new(restore)).wrap_first_entry(level)).unwrap();
    let encode_open_record = |key: &str| match parse_evaluation_key(key) {
        Some(version) => encode_value(&source.ledger.get_open_evaluations().get(&version).cloned().unwrap_or_default()),
        None => encode_value(&source.ledger.collect_histories(parse_history_key(key).unwrap())),
    };
    let records = keys.into_iter().map(|key| {
        let value = source.archive.get(&key).cloned().unwrap_or_else(|| encode_open_record(&key));
        (key, value.into())
    });
    harness.apply(Operation::ImportArchiveRecords(records.collect())).unwrap();
    harness.apply(Operation::OpenCluster).unwrap();
    harness
}

#[test]
fn receipt_survives_a_restore_exactly_if_its_round_was_published() {
    let mut source = Harness::new();
    let (published, receipt) = source.submit(0, 0);
    source.run_rounds(3);
    let (unpublished, _) = source.submit(0, 3);
    let mut harness = restore_cluster(&source, create_restore(&source));
    assert_eq!(harness.begin(&published), Ok(Some(receipt)));
    assert_eq!(harness.begin(&unpublished).unwrap().unwrap().reason, Some(RefusalReason::StaleBase));
    assert_eq!(harness.submit(0, RESTORED_VERSION).1.status, Verdict::Accepted);
    harness.run_rounds(8);
    assert_eq!(harness.ledger.get_latest_version(), Version(RESTORED_VERSION + 8));
}

#[test]
fn resumed_restore_at_level_4_repeats_each_new_invalidation_once_before_it_opens() {
    let mut restore = create_restore(&Harness::with_feature_level(FeatureLevel::V4));
    let mut harness = Harness::default();
    let set_state = |name: &str, state| AdminAction::SetAccountState { name: name.into(), state };
    let rotate_token =
        |name: &str, token| AdminAction::RotateToken { name: name.into(), token_hash: Hash::compute(token) };
    let first_actions = vec![set_state("site-0", AccountState::Suspended), set_state("site-0", AccountState::Active)];
    let new_actions = vec![
        set_state("site-1", AccountState::Revoked),
        set_state("site-0", AccountState::Suspended),
        rotate_token("site-2", b"new"),
        rotate_token("operator", b"unused"),
        set_state("site-0", AccountState::Active),
    ];
    for actions in [first_actions, new_actions, Vec::new()] {
        for action in actions {
            let request_id = restore.later_actions.len() as u64;
            restore.later_actions.push(ActionRecord {
                request_id,
                operator: "operator".into(),
                time_ms: 0,
                action,
                version: None,
            });
        }
        harness.apply(Operation::RestoreCluster(Arc::new(restore.clone())).wrap_first_entry(FeatureLevel::V4)).unwrap();
        assert_eq!(harness.ledger.get_action_count(), restore.backup.action_count + restore.later_actions.len() as u64);
    }
    let get_account = |name| harness.ledger.get_account(name).unwrap();
    assert_eq!(get_account("site-0").state, AccountState::Active);
    assert_eq!(get_account("site-1").state, AccountState::Revoked);
    assert_eq!(get_account("site-2").spec.token_hash, Hash::compute(b"new"));
    assert_eq!(get_account("operator").spec.token_hash, restore.operator_token_hash);
}

#[test]
fn restore_repeats_the_suspension_and_the_revert_that_followed_the_backup() {
    let mut source = Harness::new();
    source.run_rounds(3);
    source.execute(AdminAction::PinVersion { version: Version(1) }).unwrap();
    let actions = [
        AdminAction::SetAccountState { name: "site-1".into(), state: AccountState::Suspended },
        AdminAction::RevertModel { version: Version(1) },
    ];
    let later_actions = (100..).zip(actions).map(|(request_id, action)| ActionRecord {
        request_id,
        operator: "operator".into(),
        time_ms: 0,
        action,
        version: None,
    });
    let restore =
        Restore { reverted_to: Some(Version(1)), later_actions: later_actions.collect(), ..create_restore(&source) };
    let mut harness = restore_cluster(&source, restore);
    assert_eq!(harness.ledger.get_account("site-1").unwrap().state, AccountState::Suspended);
    assert_eq!(harness.ledger.get_version(Version(RESTORED_VERSION)), source.ledger.get_version(Version(1)));
    harness.run_rounds(8);
    assert!(harness.list_versions().contains(&1));
}

#[test]
fn version_that_a_restore_or_an_upgrade_starts_from_outlasts_the_thinning_and_yields_to_full_disks() {
    let source = Harness::new();
    let upgraded = [FeatureLevel::V1, FeatureLevel::V2].map(|feature_level| {
        let mut harness = Harness::with_feature_level(feature_level);
        harness.run_rounds(7);
        harness.apply(Operation::RaiseFeatureLevel { feature_level: FeatureLevel::LATEST }).unwrap();
        harness
    });
    for mut harness in upgraded.into_iter().chain([restore_cluster(&source, create_restore(&source))]) {
        let version = harness.ledger.get_latest_version();
        harness.run_rounds(40);
        harness.execute(AdminAction::RevertModel { version }).unwrap();
        harness.apply(Operation::ReleaseVersions([version].into())).unwrap();
        assert!(harness.ledger.get_version(version).is_none());
    }
}

#[test]
fn executed_request_has_no_further_effect_after_many_actions_an_upgrade_and_a_restore() {
    let action = AdminAction::SetAccountState { name: "site-1".into(), state: AccountState::Suspended };
    for level in [FeatureLevel::V3, FeatureLevel::LATEST] {
        let mut source = Harness::with_feature_level(level);
        let first_response = source.execute_request(u64::MAX, action.clone());
        for _ in 0..1024 {
            source
                .execute(AdminAction::SetAccountState { name: "site-1".into(), state: AccountState::Active })
                .unwrap();
        }
        source.upgrade_ledger();
        let restored = restore_cluster(&source, create_restore(&source));
        for mut harness in [source, restored] {
            assert_eq!(harness.execute_request(u64::MAX, action.clone()), first_response);
            assert_eq!(harness.ledger.get_account("site-1").unwrap().state, AccountState::Active);
        }
    }
}

#[test]
fn version_of_an_upgrade_outlasts_the_next_upgrade() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V2);
    harness.run_rounds(7);
    for feature_level in [FeatureLevel::V3, FeatureLevel::V4] {
        harness.apply(Operation::RaiseFeatureLevel { feature_level }).unwrap();
        harness.run_rounds(10);
    }
    assert!([7, 17].iter().all(|version| harness.list_versions().contains(version)));
}

#[test]
fn executed_request_has_no_further_effect_after_the_repair_of_its_record() {
    let create_action = |state| AdminAction::SetAccountState { name: "site-1".into(), state };
    let mut source = Harness::with_feature_level(FeatureLevel::LATEST);
    let key = moefed_ledger::archive::format_action_key(source.ledger.get_action_count());
    source.execute_request(u64::MAX, create_action(AccountState::Suspended)).unwrap();
    source.execute(create_action(AccountState::Active)).unwrap();
    let record = source.archive.insert(key.clone(), moefed_protocol::backup::LOST_RECORD.to_vec()).unwrap();
    let damaged_records = [(key.clone(), moefed_protocol::Hash::compute(&record))].into();
    let mut harness = restore_cluster(&source, Restore { damaged_records, ..create_restore(&source) });
    harness.archive.remove(&key).unwrap();
    harness.apply(Operation::ImportArchiveRecords(vec![(key, record.into())])).unwrap();
    harness.execute_request(u64::MAX, create_action(AccountState::Suspended)).unwrap();
    assert_eq!(harness.ledger.get_account("site-1").unwrap().state, AccountState::Active);
}

#[test]
fn restore_migrates_the_outlier_factor_only_if_the_last_settings_are_of_level_2() {
    let mut source = Harness::with_feature_level(FeatureLevel::V2);
    source.update_settings(|settings| settings.outlier_rms_factor = Some(300.0));
    for (level, expected_factor) in [(FeatureLevel::V2, 30.0), (FeatureLevel::LATEST, 300.0)] {
        let mut restore = create_restore(&source);
        let settings = restore.backup.settings.convert_to(level, &Default::default());
        let action = AdminAction::UpdateSettings { settings };
        restore.later_actions =
            vec![ActionRecord { request_id: 100, operator: "operator".into(), time_ms: 0, action, version: None }];
        let harness = restore_cluster(&source, restore);
        assert_eq!(harness.ledger.get_settings().outlier_rms_factor, Some(expected_factor));
    }
}

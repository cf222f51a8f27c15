//! Cluster creation, accounts and the record of actions.

use moefed_ledger::archive::{decode_value, format_action_key};
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::admin::{AccountSpec, AccountState, ActionRecord, ActionRequest, AdminAction, Genesis, Role};
use moefed_protocol::{ErrorCode, Hash};

use crate::harness::{Harness, assert_error, create_account, create_first_operation, create_genesis};

#[test]
fn cluster_takes_no_submission_before_it_opens_and_no_second_genesis() {
    let mut harness = Harness::default();
    assert_error(harness.apply(Operation::OpenCluster), ErrorCode::Conflict, "not been created");
    harness.apply(create_first_operation(create_genesis(3, 0, 2))).unwrap();
    let manifest = harness.create_manifest(0, 0);
    assert_error(harness.begin(&manifest), ErrorCode::Unavailable, "not imported");
    let other_genesis = create_first_operation(create_genesis(3, 0, 3));
    assert_error(harness.apply(other_genesis), ErrorCode::Conflict, "already exists");
}

#[test]
fn invalid_genesis_names_its_cause() {
    type Corruption = fn(&mut Genesis);
    let cases: [(Corruption, &str); 7] = [
        (|genesis| genesis.nodes.clear(), "no nodes"),
        (|genesis| genesis.nodes[1].name = "node-0".into(), "name or peer_address of node node-0"),
        (|genesis| genesis.nodes[1].peer_address = "host/path:1".into(), "host:port"),
        (|genesis| genesis.stripe_hashes.truncate(1), "1 stripe hashes"),
        (|genesis| genesis.accounts.truncate(1), "no operator"),
        (|genesis| genesis.accounts[0].name = "../site".into(), "\"../site\""),
        (|genesis| genesis.settings.retained_rounds = 0, "retained_rounds"),
    ];
    for (corrupt, expected_text) in cases {
        let mut genesis = create_genesis(3, 0, 2);
        corrupt(&mut genesis);
        let message = Ledger::from_genesis(&genesis, moefed_protocol::FeatureLevel::LATEST).unwrap_err().message;
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn accounts_are_added_all_or_none_and_leave_existing_tokens_valid() {
    let mut harness = Harness::new();
    let new_account = create_account("new", Role::Site);
    let same_token = AccountSpec { name: "other".into(), ..create_account("site-0", Role::Site) };
    for (conflicting, expected_text) in [(create_account("site-0", Role::Auditor), "exists"), (same_token, "in use")] {
        let accounts = vec![new_account.clone(), conflicting];
        assert_error(harness.execute(AdminAction::AddAccounts { accounts }), ErrorCode::Conflict, expected_text);
    }
    let accounts = vec![new_account, create_account("site-0", Role::Site)];
    harness.execute(AdminAction::AddAccounts { accounts }).unwrap();
    for name in ["new", "site-0"] {
        assert_eq!(harness.ledger.find_account_by_token(&Hash::compute(name.as_bytes())).unwrap().spec.name, name);
    }
}

#[test]
fn revoked_account_returns_only_with_a_new_token() {
    let mut harness = Harness::new();
    let set_state = |state| AdminAction::SetAccountState { name: "site-0".into(), state };
    let rotate_token =
        |token: &[u8]| AdminAction::RotateToken { name: "site-0".into(), token_hash: Hash::compute(token) };
    harness.execute(set_state(AccountState::Revoked)).unwrap();
    assert_error(harness.execute(set_state(AccountState::Active)), ErrorCode::Conflict, "rotate its token");
    assert_error(harness.execute(rotate_token(b"site-0")), ErrorCode::Conflict, "in use");
    harness.execute(rotate_token(b"new")).unwrap();
    assert!(harness.ledger.find_account_by_token(&Hash::compute(b"site-0")).is_none());
    assert_eq!(harness.ledger.find_account_by_token(&Hash::compute(b"new")).unwrap().state, AccountState::Active);
}

#[test]
fn last_active_operator_cannot_be_suspended() {
    let action = AdminAction::SetAccountState { name: "operator".into(), state: AccountState::Suspended };
    assert_error(Harness::new().execute(action), ErrorCode::Conflict, "only active operator");
}

#[test]
fn retried_action_returns_its_first_record_and_does_not_undo_a_later_one() {
    let mut harness = Harness::new();
    let request = ActionRequest { request_id: 777, expected_settings: None, action: AdminAction::PauseRounds };
    let create_pause =
        |operator: &str| Operation::ExecuteAction { operator: operator.into(), request: request.clone() };
    assert_error(harness.apply(create_pause("site-0")), ErrorCode::Forbidden, "lacks the role");
    let first_response = harness.apply(create_pause("operator"));
    harness.time_ms = 5;
    harness.execute(AdminAction::ResumeRounds).unwrap();
    assert_eq!(harness.apply(create_pause("operator")), first_response);
    assert!(!harness.ledger.is_paused());
    assert_eq!(harness.ledger.get_action_count(), 2);
    let record: ActionRecord = decode_value(&harness.archive[&format_action_key(1)]).unwrap();
    assert_eq!((&*record.operator, record.time_ms, record.action), ("operator", 5, AdminAction::ResumeRounds));
}

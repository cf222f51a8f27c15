//! The exchange of invitations for tokens.

use moefed_ledger::{Operation, Response};
use moefed_protocol::admin::{AccountSpec, AccountState, AdminAction, Role};
use moefed_protocol::invitation::{compute_invitation_id, format_invitation_secret, replace_invitation_expiry};
use moefed_protocol::{ErrorCode, FeatureLevel, Hash};

use crate::harness::{Harness, assert_error};
use crate::restore::{create_restore, restore_cluster};

const EXPIRY_MS: u64 = 5000;

fn invite_account(harness: &mut Harness, name: &str, role: Role) -> Hash {
    let secret = format_invitation_secret(EXPIRY_MS, Hash::compute(name.as_bytes()).0);
    let token_hash = compute_invitation_id(&secret.0).unwrap();
    assert!(token_hash != secret.compute_hash());
    let accounts = vec![AccountSpec { name: name.into(), role, token_hash }];
    harness.execute(AdminAction::AddAccounts { accounts }).unwrap();
    token_hash
}

fn enrol_site(harness: &mut Harness, invitation_id: Hash, token: &str) -> Response {
    harness.apply(Operation::EnrolSite { invitation_id, token_hash: Hash::compute(token.as_bytes()) })
}

fn is_token_valid(harness: &Harness, token: &str) -> bool {
    harness.ledger.authenticate_token(&Hash::compute(token.as_bytes())).is_ok()
}

fn set_state(harness: &mut Harness, name: &str, state: AccountState) {
    harness.execute(AdminAction::SetAccountState { name: name.into(), state }).unwrap();
}

#[test]
fn only_the_first_token_is_valid_and_a_second_use_is_reported_until_that_token_is_replaced() {
    let mut harness = Harness::new();
    let invitation_id = invite_account(&mut harness, "north", Role::Site);
    enrol_site(&mut harness, invitation_id, "first").unwrap();
    harness.time_ms = EXPIRY_MS;
    enrol_site(&mut harness, invitation_id, "first").unwrap();
    assert_eq!(harness.ledger.iterate_reused_invitations().count(), 0);
    enrol_site(&mut harness, invitation_id, "second").unwrap();
    assert_error(enrol_site(&mut harness, invitation_id, "second"), ErrorCode::Conflict, "already been used");
    assert!(is_token_valid(&harness, "first") && !is_token_valid(&harness, "second"));
    assert_eq!(Vec::from_iter(harness.ledger.iterate_reused_invitations()), ["north"]);
    let rotate_token = |token_hash| AdminAction::RotateToken { name: "north".into(), token_hash };
    assert_error(harness.execute(rotate_token(invitation_id)), ErrorCode::Conflict, "already in use");
    harness.execute(rotate_token(Hash::compute(b"third"))).unwrap();
    assert_eq!(harness.ledger.iterate_reused_invitations().count(), 0);
    assert_error(enrol_site(&mut harness, invitation_id, "first"), ErrorCode::Unauthenticated, "replaced");
}

#[test]
fn invitation_needs_an_active_site_an_unused_token_and_its_own_expiry() {
    let mut harness = Harness::new();
    let operator_id = invite_account(&mut harness, "alice", Role::Operator);
    assert_error(enrol_site(&mut harness, operator_id, "new"), ErrorCode::Unauthenticated, "unknown");
    assert_error(enrol_site(&mut harness, Hash::compute(b"site-0"), "new"), ErrorCode::Unauthenticated, "expired");
    let invitation_id = invite_account(&mut harness, "north", Role::Site);
    let extended_id = replace_invitation_expiry(invitation_id, u64::MAX);
    assert_error(enrol_site(&mut harness, extended_id, "new"), ErrorCode::Unauthenticated, "unknown");
    assert_error(enrol_site(&mut harness, invitation_id, "site-0"), ErrorCode::Conflict, "already in use");
    let result = harness.apply(Operation::EnrolSite { invitation_id, token_hash: extended_id });
    assert_error(result, ErrorCode::InvalidInput, "id of an invitation");
    set_state(&mut harness, "north", AccountState::Suspended);
    assert_error(enrol_site(&mut harness, invitation_id, "new"), ErrorCode::Forbidden, "suspended");
    set_state(&mut harness, "north", AccountState::Active);
    harness.time_ms = EXPIRY_MS;
    assert_error(enrol_site(&mut harness, invitation_id, "new"), ErrorCode::Unauthenticated, "expired");
    set_state(&mut harness, "north", AccountState::Revoked);
    assert_error(enrol_site(&mut harness, invitation_id, "new"), ErrorCode::Unauthenticated, "revoked");
}

#[test]
fn restore_keeps_the_tokens_of_its_backup_and_ends_every_invitation() {
    let mut harness = Harness::new();
    let invitation_ids = ["used", "open", "revoked"].map(|name| invite_account(&mut harness, name, Role::Site));
    enrol_site(&mut harness, invitation_ids[0], "first").unwrap();
    set_state(&mut harness, "revoked", AccountState::Revoked);
    let mut restored = restore_cluster(&harness, create_restore(&harness));
    for invitation_id in invitation_ids {
        assert_error(enrol_site(&mut restored, invitation_id, "second"), ErrorCode::Unauthenticated, "restore");
    }
    assert!(is_token_valid(&restored, "first"));
    assert_eq!(restored.ledger.get_account("revoked").unwrap().state, AccountState::Revoked);
}

#[test]
fn enrolment_needs_feature_level_5() {
    let mut harness = Harness::with_feature_level(FeatureLevel::V4);
    let invitation_id = invite_account(&mut harness, "north", Role::Site);
    assert!(enrol_site(&mut harness, invitation_id, "first").unwrap_err().message.contains("feature level"));
}

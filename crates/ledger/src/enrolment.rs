//! The exchange of a site's invitation for its own token. [`moefed_protocol::invitation`] describes the ids.

use moefed_protocol::admin::{Account, AccountState, ActionRecord, AdminAction, Role};
use moefed_protocol::invitation::{find_invitation_expiry, replace_invitation_expiry};
use moefed_protocol::{ApiError, ErrorCode, Hash};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveRecords;
use crate::state::create_conflict;
use crate::{Ledger, Outcome, Response};

/// The `operator` of an enrolment's action record. It is not a valid account name.
const ENROLMENT_OPERATOR: &str = "(invitation)";

/// The latest use of an invitation by one site. It counts only while that site has this token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    site: String,
    token_hash: Hash,
    /// The invitation has been presented with another token too.
    is_reused: bool,
}

fn create_refusal(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

impl Ledger {
    fn find_enrolled_account(&self, enrolment: &Enrolment) -> Option<&Account> {
        self.find_account_by_token(&enrolment.token_hash).filter(|account| account.state != AccountState::Revoked)
    }

    /// Returns the site that has this invitation, or that still has the token for which it exchanged it.
    pub fn authenticate_invitation(&self, invitation_id: &Hash) -> Result<&Account, ApiError> {
        self.check_open()?;
        if !self.is_default_study() {
            return Err(ApiError::invalid_input("an enrolment concerns the cluster, expected a path without a study"));
        }
        let account = match self.enrolments.get(invitation_id) {
            Some(enrolment) => self.find_enrolled_account(enrolment),
            None => self.find_account_by_token(invitation_id),
        };
        let account = account.filter(|it| it.spec.role == Role::Site && it.state != AccountState::Revoked);
        account.ok_or_else(|| {
            create_refusal("the invitation is unknown, revoked, replaced or older than a restore: ask for a new code")
        })
    }

    /// Returns whether [`crate::Operation::EnrolSite`] would change the ledger, or its error if it would not.
    pub fn check_enrolment(&self, invitation_id: &Hash, token_hash: &Hash, time_ms: u64) -> Result<bool, ApiError> {
        let account = self.authenticate_invitation(invitation_id)?;
        let site = &account.spec.name;
        match self.enrolments.get(invitation_id) {
            Some(enrolment) if enrolment.token_hash == *token_hash => return Ok(false),
            Some(enrolment) if enrolment.is_reused => {
                return Err(create_conflict(format!(
                    "the invitation of {site} has already been used for another kit; tell the operator at once"
                )));
            }
            Some(_) => return Ok(true),
            None => self.authenticate_token(invitation_id)?,
        };
        if find_invitation_expiry(invitation_id).is_none_or(|expires_at_ms| expires_at_ms <= time_ms) {
            return Err(create_refusal(format!("the invitation of {site} has expired: ask for a new code")));
        }
        if find_invitation_expiry(token_hash).is_some() {
            return Err(ApiError::invalid_input("token_hash is the id of an invitation, expected a token's hash"));
        }
        self.accounts.check_token_unused(site, token_hash).map(|()| true)
    }

    /// The record of a second use is an effect, so only the next [`Self::check_enrolment`] returns its error.
    pub(crate) fn enrol_site(
        &mut self,
        invitation_id: Hash,
        token_hash: Hash,
        time_ms: u64,
        archive: &mut ArchiveRecords,
    ) -> Response {
        if !self.check_enrolment(&invitation_id, &token_hash, time_ms)? {
            return Ok(Outcome::Applied);
        }
        if let Some(enrolment) = self.enrolments.get_mut(&invitation_id) {
            enrolment.is_reused = true;
            return Ok(Outcome::Applied);
        }
        let site = self.authenticate_invitation(&invitation_id)?.spec.name.clone();
        let action = AdminAction::RotateToken { name: site.clone(), token_hash };
        self.perform_action(&action, time_ms, archive)?;
        let record =
            ActionRecord { request_id: 0, operator: ENROLMENT_OPERATOR.into(), time_ms, action, version: None };
        self.archive_action(&record, archive);
        self.enrolments.retain(|_, enrolment| enrolment.site != site);
        self.enrolments.insert(invitation_id, Enrolment { site, token_hash, is_reused: false });
        Ok(Outcome::Applied)
    }

    /// Yields the sites whose tokens came from an invitation that someone else has presented too.
    pub fn iterate_reused_invitations(&self) -> impl Iterator<Item = &str> {
        let enrolments = self.enrolments.values().filter(|it| it.is_reused && self.find_enrolled_account(it).is_some());
        enrolments.map(|enrolment| enrolment.site.as_str())
    }

    /// Ends every open invitation of a ledger that replaces another, in which any of them may have been used.
    pub(crate) fn expire_invitations(&mut self) -> Result<(), ApiError> {
        let accounts = self.iterate_accounts().filter(|account| {
            account.state != AccountState::Revoked && find_invitation_expiry(&account.spec.token_hash).is_some()
        });
        for spec in Vec::from_iter(accounts.map(|account| account.spec.clone())) {
            let expired_id = replace_invitation_expiry(spec.token_hash, 0);
            self.change_account(&spec.name, |accounts| {
                // An id that has expired before is among the revoked ones.
                let result = accounts.rotate_token(&spec.name, expired_id);
                result.or_else(|_| accounts.set_state(&spec.name, AccountState::Revoked))
            })?;
        }
        Ok(())
    }
}

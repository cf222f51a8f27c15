//! The accounts that can use a study. To any other account, the study is indistinguishable from one that does not exist.

use std::collections::BTreeSet;

use moefed_protocol::admin::{Account, Role};
use moefed_protocol::study::StudyMembers;
use moefed_protocol::{ApiError, ErrorCode, quote_excerpt};

use crate::Ledger;

/// Returns the error for `account` if it may not use the study `name`, or there is no such study.
pub fn create_study_error(account: &Account, name: &str) -> ApiError {
    let (account_name, name) = (&account.spec.name, quote_excerpt(name));
    match account.spec.role {
        Role::Operator | Role::Auditor => ApiError::new(ErrorCode::NotFound, format!("unknown study {name}")),
        Role::Site | Role::StudyOperator => {
            ApiError::new(ErrorCode::Forbidden, format!("account {account_name} is in no study named {name}"))
        }
    }
}

impl Ledger {
    pub fn get_members(&self) -> &StudyMembers {
        &self.members
    }

    /// Ignores the account's state.
    pub fn is_member(&self, account: &Account) -> bool {
        let name = &account.spec.name;
        match account.spec.role {
            Role::Operator | Role::Auditor => true,
            Role::Site => self.members.sites.as_ref().is_none_or(|sites| sites.contains(name)),
            Role::StudyOperator => self.members.operators.contains(name),
        }
    }

    pub fn check_member(&self, account: &Account) -> Result<(), ApiError> {
        if self.is_member(account) { Ok(()) } else { Err(create_study_error(account, self.get_study_name())) }
    }

    /// Yields the accounts of the study's sites, in any state.
    pub fn iterate_sites(&self) -> impl Iterator<Item = &Account> {
        self.iterate_accounts().filter(|account| account.spec.role == Role::Site && self.is_member(account))
    }

    /// Fails unless `name` is an active site of this study.
    pub fn check_site(&self, name: &str) -> Result<(), ApiError> {
        self.accounts.check_role(name, Role::Site)?;
        self.check_member(self.get_account(name)?)
    }

    /// Fails unless `name` is an active operator of the cluster or of this study.
    pub fn check_operator(&self, name: &str) -> Result<(), ApiError> {
        let account = self.get_account(name)?;
        match account.spec.role {
            Role::StudyOperator => account.check_active().and_then(|()| self.check_member(account)),
            _ => self.accounts.check_role(name, Role::Operator),
        }
    }

    fn check_roles(&self, names: &BTreeSet<String>, role: Role) -> Result<(), ApiError> {
        match names.iter().find(|name| !self.get_account(name).is_ok_and(|account| account.spec.role == role)) {
            Some(name) => Err(ApiError::invalid_input(format!(
                "the cluster has no account {} with the role {role:?}",
                quote_excerpt(name)
            ))),
            None => Ok(()),
        }
    }

    /// The acknowledged submissions of a site that leaves stay in their rounds, as after a suspension.
    pub(crate) fn set_members(&mut self, members: StudyMembers) -> Result<(), ApiError> {
        if self.study_name.is_none() && !members.operators.is_empty() {
            let message = "the default study's backups hold the cluster's accounts, so it cannot have study operators";
            return Err(ApiError::invalid_input(message));
        }
        members.sites.iter().try_for_each(|sites| self.check_roles(sites, Role::Site))?;
        self.check_roles(&members.operators, Role::StudyOperator)?;
        self.members = members;
        Ok(())
    }
}

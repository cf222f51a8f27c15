//! Accounts of sites, operators and auditors.
//!
//! Names and token hashes are unique, an account is never deleted, and at least one operator is active.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::admin::{Account, AccountSpec, AccountState, Role};
use moefed_protocol::limits::validate_name;
use moefed_protocol::{ApiError, ErrorCode, FeatureLevel, Hash, quote_excerpt};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::state::create_conflict;

const MAX_ACCOUNT_COUNT: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    by_name: BTreeMap<String, Account>,
    names_by_token: BTreeMap<Hash, String>,
    /// The tokens that were revoked or replaced from feature level 5 on. None is ever removed, or valid again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revoked_token_hashes: BTreeSet<Hash>,
}

impl Accounts {
    /// Adds all of `specs` or none. An account that exists exactly as specified is left as it is.
    pub fn add_accounts(&mut self, specs: &[AccountSpec]) -> Result<(), ApiError> {
        let is_new = |spec: &&AccountSpec| self.by_name.get(&spec.name).is_none_or(|account| account.spec != **spec);
        let new_specs: Vec<_> = specs.iter().filter(is_new).collect();
        if self.by_name.len() + new_specs.len() > MAX_ACCOUNT_COUNT {
            return Err(create_conflict(format!("the accounts would exceed the limit of {MAX_ACCOUNT_COUNT}")));
        }
        let (mut names, mut token_hashes) = (BTreeSet::new(), BTreeSet::new());
        for spec in &new_specs {
            validate_name("account", &spec.name)?;
            if self.by_name.contains_key(&spec.name) || !names.insert(&spec.name) {
                return Err(create_conflict(format!("account {} already exists", spec.name)));
            }
            if self.is_token_used(&spec.token_hash) || !token_hashes.insert(spec.token_hash) {
                return Err(create_conflict(format!("the token of account {} is already in use", spec.name)));
            }
        }
        for spec in new_specs {
            self.insert_account(Account { spec: spec.clone(), state: AccountState::Active });
        }
        Ok(())
    }

    fn is_token_used(&self, token_hash: &Hash) -> bool {
        self.names_by_token.contains_key(token_hash) || self.revoked_token_hashes.contains(token_hash)
    }

    pub fn check_token_unused(&self, name: &str, token_hash: &Hash) -> Result<(), ApiError> {
        if self.is_token_used(token_hash) {
            return Err(create_conflict(format!("the new token of account {name} is already in use")));
        }
        Ok(())
    }

    /// Revokes the accounts that have one of these tokens. The caller ensures that an operator stays active.
    pub fn revoke_tokens(&mut self, token_hashes: &BTreeSet<Hash>) {
        for name in token_hashes.iter().filter_map(|token_hash| self.names_by_token.get(token_hash)) {
            self.by_name.get_mut(name).expect("every token has an account").state = AccountState::Revoked;
        }
        self.revoked_token_hashes.extend(token_hashes);
    }

    fn insert_account(&mut self, account: Account) {
        self.names_by_token.insert(account.spec.token_hash, account.spec.name.clone());
        self.by_name.insert(account.spec.name.clone(), account);
    }

    pub fn get_account(&self, name: &str) -> Result<&Account, ApiError> {
        self.by_name
            .get(name)
            .ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("unknown account {}", quote_excerpt(name))))
    }

    pub fn check_role(&self, name: &str, role: Role) -> Result<(), ApiError> {
        let account = self.get_account(name)?;
        if account.spec.role != role {
            return Err(ApiError::new(ErrorCode::Forbidden, format!("account {name} lacks the role {role:?}")));
        }
        account.check_active()
    }

    pub fn set_state(&mut self, name: &str, state: AccountState) -> Result<(), ApiError> {
        let account = self.get_account(name)?.clone();
        if account.state == AccountState::Revoked && state != AccountState::Revoked {
            return Err(create_conflict(format!("account {name} is revoked: rotate its token to reinstate it")));
        }
        let is_other_operator = |other: &Account| {
            other.spec.role == Role::Operator && other.state == AccountState::Active && other.spec.name != name
        };
        if account.spec.role == Role::Operator
            && state != AccountState::Active
            && !self.by_name.values().any(is_other_operator)
        {
            return Err(create_conflict(format!("account {name} is the only active operator")));
        }
        self.insert_account(Account { state, ..account });
        Ok(())
    }

    /// Invalidates the previous token. A revoked account becomes active; a suspended one stays suspended.
    pub fn rotate_token(&mut self, name: &str, token_hash: Hash) -> Result<(), ApiError> {
        let mut account = self.get_account(name)?.clone();
        if account.spec.token_hash == token_hash && account.state != AccountState::Revoked {
            return Ok(());
        }
        self.check_token_unused(name, &token_hash)?;
        self.names_by_token.remove(&account.spec.token_hash);
        account.replace_token(token_hash);
        self.insert_account(account);
        Ok(())
    }
}

impl Ledger {
    /// Applies `change` to account `name`, and records its token as revoked if the change has invalidated that.
    pub(crate) fn change_account(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut Accounts) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let token_hash = self.get_account(name)?.spec.token_hash;
        change(&mut self.accounts)?;
        if self.feature_level >= FeatureLevel::V5
            && self.find_account_by_token(&token_hash).is_none_or(|account| account.state == AccountState::Revoked)
        {
            self.accounts.revoked_token_hashes.insert(token_hash);
        }
        Ok(())
    }

    pub fn get_revoked_token_hashes(&self) -> &BTreeSet<Hash> {
        &self.accounts.revoked_token_hashes
    }

    pub fn get_account(&self, name: &str) -> Result<&Account, ApiError> {
        self.accounts.get_account(name)
    }

    pub fn find_account_by_token(&self, token_hash: &Hash) -> Option<&Account> {
        self.accounts.names_by_token.get(token_hash).map(|name| &self.accounts.by_name[name])
    }

    pub fn iterate_accounts(&self) -> impl Iterator<Item = &Account> {
        self.accounts.by_name.values()
    }
}

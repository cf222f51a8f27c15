//! What an operator knows of the accounts outside any cluster, and its union with the accounts of a backup.
//!
//! A token that was revoked or replaced is never valid again, so the union needs no order of events. Where the two
//! sides differ and neither shows which is newer, the account gets the state that permits less.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::Hash;
use moefed_protocol::admin::{Account, AccountSpec, AccountState, ActionRecord, AdminAction};
use moefed_protocol::backup::Backup;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownAccounts {
    /// By name, as last seen. `revoked_token_hashes` overrides their states.
    accounts: BTreeMap<String, Account>,
    revoked_token_hashes: BTreeSet<Hash>,
}

/// Returns the name and the token hash of each account to which `action` gives a token.
pub fn list_assigned_tokens(action: &AdminAction) -> Vec<(&str, Hash)> {
    match action {
        AdminAction::AddAccounts { accounts } => accounts.iter().map(|spec| (&*spec.name, spec.token_hash)).collect(),
        AdminAction::RotateToken { name, token_hash } => vec![(name, *token_hash)],
        _ => Vec::new(),
    }
}

impl KnownAccounts {
    pub fn get_revoked_token_hashes(&self) -> &BTreeSet<Hash> {
        &self.revoked_token_hashes
    }

    pub fn revoke_tokens(&mut self, token_hashes: impl IntoIterator<Item = Hash>) {
        self.revoked_token_hashes.extend(token_hashes);
    }

    /// Records `account` as current, and revokes the token that it had before. An account whose token is already revoked
    /// comes from a rolled-back cluster, and replaces nothing. Its revocation may be newer than the known token.
    pub fn record_account(&mut self, account: Account) {
        let (name, token_hash) = (account.spec.name.clone(), account.spec.token_hash);
        let is_outdated = self.revoked_token_hashes.contains(&token_hash) && self.accounts.contains_key(&name);
        if account.state == AccountState::Revoked {
            let known_hash = self.accounts.get(&name).map(|known| known.spec.token_hash);
            self.revoke_tokens(known_hash.into_iter().chain([token_hash]));
        }
        if !is_outdated && let Some(previous) = self.accounts.insert(name, account) {
            self.revoke_tokens(Some(previous.spec.token_hash).filter(|previous_hash| *previous_hash != token_hash));
        }
    }

    /// Gives the account of `spec` that token. Like the ledger, it ends a revocation and keeps a suspension.
    pub fn record_token(&mut self, spec: AccountSpec) {
        let is_suspended = self.accounts.get(&spec.name).is_some_and(|known| known.state == AccountState::Suspended);
        self.record_account(Account {
            spec,
            state: if is_suspended { AccountState::Suspended } else { AccountState::Active },
        });
    }

    /// Adds those of `specs` whose names are unknown.
    pub fn add_missing_accounts(&mut self, specs: Vec<AccountSpec>) {
        for spec in specs {
            self.accounts.entry(spec.name.clone()).or_insert(Account { spec, state: AccountState::Active });
        }
    }

    pub fn find_account(&self, name: &str) -> Option<Account> {
        let Account { spec, state } = self.accounts.get(name)?.clone();
        let is_revoked = self.revoked_token_hashes.contains(&spec.token_hash);
        Some(Account { spec, state: if is_revoked { AccountState::Revoked } else { state } })
    }

    /// Returns the accounts by name.
    pub fn list_accounts(&self) -> Vec<Account> {
        self.accounts.keys().filter_map(|name| self.find_account(name)).collect()
    }

    /// Returns the union with `backup`, whose intact action records are `saved_actions`.
    pub fn merge_backup(&self, backup: &Backup, saved_actions: &[ActionRecord]) -> Self {
        let assignments = saved_actions.iter().flat_map(|record| list_assigned_tokens(&record.action));
        let (assigned_names, mut earlier_hashes): (BTreeSet<_>, BTreeSet<_>) = assignments.unzip();
        earlier_hashes.extend(&backup.revoked_token_hashes);
        // Below feature level 5, only the actions show which tokens were replaced, and only within the first study.
        let has_all_actions = saved_actions.len() as u64 == backup.action_count && backup.first_version.0 == 0;
        let mut merged = self.clone();
        merged.revoke_tokens(backup.revoked_token_hashes.iter().copied());
        for saved in &backup.accounts {
            let (name, saved_hash) = (&saved.spec.name, saved.spec.token_hash);
            let known = self.find_account(name).unwrap_or_else(|| saved.clone());
            let known_hash = known.spec.token_hash;
            let is_first_token = has_all_actions && !assigned_names.contains(name.as_str());
            let (spec, replaced_hashes) = if known_hash == saved_hash {
                (&saved.spec, vec![])
            } else if earlier_hashes.contains(&known_hash) {
                (&saved.spec, vec![known_hash])
            } else if self.revoked_token_hashes.contains(&saved_hash) || is_first_token {
                (&known.spec, vec![saved_hash])
            } else {
                (&saved.spec, vec![known_hash, saved_hash])
            };
            merged.revoke_tokens(replaced_hashes);
            merged.revoke_tokens((saved.state == AccountState::Revoked).then_some(saved_hash));
            // A revocation names an account, and may have followed the rotation that the backup has.
            merged.revoke_tokens((known.state == AccountState::Revoked).then_some(spec.token_hash));
            let is_suspended = [saved.state, known.state].contains(&AccountState::Suspended);
            let state = if is_suspended { AccountState::Suspended } else { AccountState::Active };
            merged.accounts.insert(name.clone(), Account { spec: spec.clone(), state });
        }
        merged
    }
}

//! Converts `authority/history/`, in which releases 0.2.0 to 0.3.1 record the cluster's actions.
//!
//! ```text
//! NUMBER-ID.json, level-N/NUMBER-ID.json   a confirmed action of this directory, or the version of a restore
//! sent/NUMBER-ID.json                      an action of this directory, from before it was sent
//! logs/VERSION.json                        a copy of one ledger's actions and accounts
//! ```
//!
//! Those actions name accounts, whereas the record needs tokens. A token is revoked if a revocation or another token
//! follows it in any of the orders that the files give. The files stay, for a rollback to such a release.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use moefed_client::{KnownAccounts, list_assigned_tokens};
use moefed_protocol::admin::{Account, AccountInfo, AccountSpec, AccountState, ActionRecord, AdminAction};
use moefed_protocol::{Hash, Version};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Deployment;
use crate::cluster_record::{ClusterRecord, LoggedCommand};
use crate::deployment::get_authority_directory;
use crate::files::read_json;

#[derive(Deserialize)]
struct Entry {
    #[serde(alias = "record")]
    action: Option<ActionRecord>,
    restored_version: Option<Version>,
    /// Set if the action got no response.
    deadline_ms: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LogCopy {
    latest_version: Version,
    records: BTreeMap<u64, ActionRecord>,
    rolled_back_actions: Vec<Entry>,
    accounts: Vec<AccountInfo>,
    /// The inventory's accounts when `accounts` was stored.
    provisioned_accounts: Vec<AccountSpec>,
    completed_at_ms: Option<u64>,
}

struct History {
    /// Each is in the order of its actions. The last has all actions, by time.
    sequences: Vec<Vec<ActionRecord>>,
    /// From the oldest ledger to the newest.
    accounts: Vec<AccountInfo>,
    /// Those of the newest ledger's copy.
    provisioned_accounts: Vec<AccountSpec>,
    known_version: Version,
}

fn get_action_id(record: &ActionRecord) -> (u64, u64) {
    (record.request_id, record.time_ms)
}

/// Reads the files of `directory` whose names begin with a number, by that number and then by name.
fn read_numbered_files<T: DeserializeOwned>(directory: &Path) -> Result<BTreeMap<(u64, String), T>> {
    let mut values = BTreeMap::new();
    if directory.try_exists()? {
        for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if let Some(number) = name.split_once(['-', '.']).and_then(|(prefix, _)| prefix.parse().ok()) {
                values.insert((number, name.clone()), read_json(&directory.join(name))?);
            }
        }
    }
    Ok(values)
}

impl History {
    fn read_files(directory: &Path) -> Result<Self> {
        let mut entries = BTreeMap::<_, Entry>::new();
        for subdirectory in ["", "level-3", "level-4", "sent"] {
            entries.extend(read_numbered_files(&directory.join(subdirectory))?);
        }
        let logs = Vec::<LogCopy>::from_iter(read_numbered_files(&directory.join("logs"))?.into_values());
        let completed_at_ms = logs.iter().filter_map(|log| log.completed_at_ms).max();
        let versions = entries.values().filter_map(|entry| entry.restored_version);
        let known_version = versions.chain(logs.iter().map(|log| log.latest_version)).max().unwrap_or_default();
        // A later copy of the log has an action without a response if it took effect. Otherwise it may only invalidate.
        let own_actions = entries.into_values().filter_map(|Entry { action, deadline_ms, .. }| {
            let invalidates_token = |action: &AdminAction| {
                matches!(
                    action,
                    AdminAction::RotateToken { .. } | AdminAction::SetAccountState { state: AccountState::Revoked, .. }
                )
            };
            action.filter(|record| {
                deadline_ms.is_none() || (completed_at_ms <= deadline_ms && invalidates_token(&record.action))
            })
        });
        let (mut sequences, mut accounts, mut all_actions) = (vec![own_actions.collect()], Vec::new(), Vec::new());
        let provisioned_accounts = logs.last().map(|log| log.provisioned_accounts.clone()).unwrap_or_default();
        for log in logs {
            sequences.push(log.records.into_values().collect());
            all_actions.extend(log.rolled_back_actions.into_iter().filter_map(|entry| entry.action));
            accounts.extend(log.accounts);
        }
        all_actions.extend(sequences.iter().flatten().cloned());
        all_actions.sort_by_key(|record| (record.time_ms, record.request_id));
        all_actions.dedup_by_key(|record| get_action_id(record));
        sequences.push(all_actions);
        Ok(Self { sequences, accounts, provisioned_accounts, known_version })
    }

    fn list_actions(&self) -> &[ActionRecord] {
        self.sequences.last().expect("the last sequence has all actions")
    }
}

/// Returns the tokens that `sequence` assigns and then replaces or revokes.
fn list_invalidated_tokens(sequence: &[ActionRecord]) -> Vec<Hash> {
    let (mut current_hashes, mut invalidated_hashes) = (BTreeMap::new(), Vec::new());
    for record in sequence {
        if let AdminAction::SetAccountState { name, state: AccountState::Revoked } = &record.action {
            invalidated_hashes.extend(current_hashes.get(name.as_str()));
        }
        for (name, token_hash) in list_assigned_tokens(&record.action) {
            invalidated_hashes
                .extend(current_hashes.insert(name, token_hash).filter(|previous| *previous != token_hash));
        }
    }
    invalidated_hashes
}

/// A token that is not in `assigned_hashes` precedes every action.
fn apply_action(accounts: &mut KnownAccounts, action: &AdminAction, assigned_hashes: &BTreeSet<Hash>) {
    match action {
        AdminAction::AddAccounts { accounts: specs } => {
            specs.iter().cloned().for_each(|spec| accounts.record_token(spec))
        }
        AdminAction::RotateToken { name, token_hash } => {
            if let Some(Account { spec, .. }) = accounts.find_account(name) {
                accounts.record_token(AccountSpec { token_hash: *token_hash, ..spec });
            }
        }
        AdminAction::SetAccountState { name, state } => {
            // An assigned token may follow this revocation, and its own sequences say whether it does.
            let is_affected = |account: &Account| {
                *state != AccountState::Revoked || !assigned_hashes.contains(&account.spec.token_hash)
            };
            if let Some(account) = accounts.find_account(name).filter(is_affected) {
                accounts.record_account(Account { state: *state, ..account });
            }
        }
        _ => {}
    }
}

impl Deployment {
    fn read_history(&self) -> Result<History> {
        History::read_files(&get_authority_directory(&self.directory).join("history"))
    }

    /// Adds to `record` what it lacks of the history.
    pub(crate) fn convert_history(&self, record: &mut ClusterRecord) -> Result<()> {
        let history = self.read_history()?;
        let ClusterRecord { accounts, known_version, converted_action_ids, .. } = record;
        *known_version = history.known_version.max(*known_version);
        let actions = history.list_actions();
        let assignments = actions.iter().flat_map(|record| list_assigned_tokens(&record.action));
        let assigned_hashes = BTreeSet::from_iter(assignments.map(|(_, token_hash)| token_hash));
        accounts.revoke_tokens(history.sequences.iter().flat_map(|sequence| list_invalidated_tokens(sequence)));
        let mut copied_accounts = KnownAccounts::default();
        for AccountInfo { name, role, state, token_hash } in history.accounts.iter().cloned() {
            let token_hash = token_hash.or(self.inventory.accounts.get(&name).map(|spec| spec.token_hash));
            token_hash.into_iter().for_each(|token_hash| {
                copied_accounts
                    .record_account(Account { spec: AccountSpec { name: name.clone(), role, token_hash }, state });
            });
        }
        // Release 0.1.0 records a rotation in the inventory alone.
        for spec in &history.provisioned_accounts {
            let rotated = self.inventory.accounts.get(&spec.name).filter(|current| *current != spec);
            rotated.into_iter().for_each(|current| copied_accounts.record_token(current.clone()));
        }
        accounts.revoke_tokens(copied_accounts.get_revoked_token_hashes().iter().copied());
        for account in copied_accounts.list_accounts() {
            if accounts.find_account(&account.spec.name).is_none() {
                accounts.add_missing_accounts(
                    self.inventory.accounts.get(&account.spec.name).cloned().into_iter().collect(),
                );
                accounts.record_account(account);
            }
        }
        for record in actions.iter().filter(|record| converted_action_ids.insert(get_action_id(record))) {
            if let AdminAction::SetAccountState { name, .. } | AdminAction::RotateToken { name, .. } = &record.action {
                accounts.add_missing_accounts(self.inventory.accounts.get(name).cloned().into_iter().collect());
            }
            apply_action(accounts, &record.action, &assigned_hashes);
        }
        Ok(())
    }

    pub(crate) fn list_history_commands(&self) -> Result<Vec<LoggedCommand>> {
        let describe_record = |record: &ActionRecord| {
            Ok(LoggedCommand { time_ms: record.time_ms, command: serde_json::to_string(&record.action)? })
        };
        self.read_history()?.list_actions().iter().map(describe_record).collect()
    }
}

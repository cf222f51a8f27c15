//! What the directory knows of its cluster beyond the inventory: the accounts, the revoked tokens and the commands.
//!
//! ```text
//! authority/record/accounts.json   the accounts as last seen, and the hashes of revoked and replaced tokens
//! authority/record/commands.log    one JSON line for each command that changes the cluster; only people read it
//! ```
//!
//! A revocation is durable here before the cluster is contacted, so it holds in a restore even if it got no response.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};
use moefed_client::{Admin, ClientError, KnownAccounts};
use moefed_protocol::admin::{Account, AccountSpec, AccountState, ActionRecord, AdminAction};
use moefed_protocol::config::ConfigFormat;
use moefed_protocol::{ErrorCode, Hash, Version};
use serde::{Deserialize, Serialize};

use crate::Deployment;
use crate::deployment::get_authority_directory;
use crate::files::{append_private_file, create_inherited_directory, read_json, write_private_file};

const ACCOUNTS_FILE: &str = "accounts.json";
const COMMANDS_FILE: &str = "commands.log";
/// Keeps a request well below the limit on request bodies.
const ACCOUNTS_PER_REQUEST: usize = 5000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClusterRecord {
    format: ConfigFormat,
    pub accounts: KnownAccounts,
    /// By a random id, the tokens that a revocation or a rotation without a response was meant to invalidate.
    pub attempted_revocations: BTreeMap<u64, BTreeSet<Hash>>,
    /// Likewise, the accounts whose tokens were unknown, until the cluster or a backup supplies them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    attempted_names: BTreeMap<u64, String>,
    /// The highest version that a restore or a study is known to have begun with.
    pub known_version: Version,
    /// The `request_id` and `time_ms` of the actions in `authority/history/` that this record includes.
    pub converted_action_ids: BTreeSet<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct LoggedCommand {
    pub time_ms: u64,
    pub command: String,
}

impl ClusterRecord {
    pub fn has_seen_cluster(&self) -> bool {
        self.accounts != KnownAccounts::default()
            || self.known_version > Version(0)
            || !self.converted_action_ids.is_empty()
    }

    /// Gives each attempt on an unknown account the token that this account has in `accounts`.
    pub fn identify_attempted_tokens(&mut self, accounts: &[Account]) {
        for (attempt_id, name) in std::mem::take(&mut self.attempted_names) {
            let token_hash =
                accounts.iter().find(|account| account.spec.name == name).map(|account| account.spec.token_hash);
            self.attempted_revocations.entry(attempt_id).or_default().extend(token_hash);
        }
    }

    /// Returns the accounts for a new ledger, in which every attempted revocation holds.
    pub fn resolve_attempts(&self) -> KnownAccounts {
        let mut accounts = self.accounts.clone();
        accounts.revoke_tokens(self.attempted_revocations.values().flatten().copied());
        accounts
    }
}

impl Deployment {
    fn get_record_directory(&self) -> PathBuf {
        get_authority_directory(&self.directory).join("record")
    }

    fn read_stored_record(&self) -> Result<ClusterRecord> {
        let path = self.get_record_directory().join(ACCOUNTS_FILE);
        if path.try_exists()? { read_json(&path) } else { Ok(ClusterRecord::default()) }
    }

    /// Includes what an earlier release has recorded since the last update.
    pub(crate) fn read_record(&self) -> Result<ClusterRecord> {
        let mut record = self.read_stored_record()?;
        self.convert_history(&mut record).map(|()| record)
    }

    /// Applies `update` under a lock of its own, so that no command waits for another one's requests.
    pub(crate) fn update_record(&self, update: impl FnOnce(&mut ClusterRecord)) -> Result<ClusterRecord> {
        let directory = self.get_record_directory();
        create_inherited_directory(&directory)?;
        let lock = File::open(&directory).with_context(|| format!("cannot open {directory:?}"))?;
        lock.lock()?;
        let stored = self.read_stored_record()?;
        let mut record = stored.clone();
        self.convert_history(&mut record)?;
        update(&mut record);
        if record != stored {
            write_private_file(&directory.join(ACCOUNTS_FILE), serde_json::to_vec(&record)?)?;
            self.update_bootstrap_token(&record)?;
        }
        Ok(record)
    }

    /// Copies the cluster's accounts and revoked tokens. Returns the accounts whose tokens the cluster has not revoked,
    /// although this directory has: a command got no response, or a rollback of the disks has undone it.
    pub async fn copy_accounts(&self, client: &Admin) -> Result<Vec<String>> {
        let (infos, revoked_hashes) = tokio::try_join!(client.list_accounts(), client.list_revoked_tokens())?;
        let accounts = Vec::from_iter(infos.into_iter().filter_map(|info| {
            let spec = AccountSpec { name: info.name, role: info.role, token_hash: info.token_hash? };
            Some(Account { spec, state: info.state })
        }));
        let names = BTreeSet::from_iter(accounts.iter().map(|account| &account.spec.name));
        let provisioned = self.list_accounts().into_iter().filter(|spec| names.contains(&spec.name)).collect();
        let record = self.update_record(|record| {
            record.identify_attempted_tokens(&accounts);
            record.accounts.add_missing_accounts(provisioned);
            accounts.iter().cloned().for_each(|account| record.accounts.record_account(account));
            record.accounts.revoke_tokens(revoked_hashes);
        })?;
        let known = record.resolve_attempts();
        let is_revived = |account: &Account| {
            account.state != AccountState::Revoked
                && known.get_revoked_token_hashes().contains(&account.spec.token_hash)
        };
        Ok(accounts.into_iter().filter(is_revived).map(|account| account.spec.name).collect())
    }

    /// Runs `send`, which invalidates the token of account `name`. That token counts as revoked from before the first
    /// request on, unless the cluster refuses the action. `new_hash` is that of the token which `send` may have installed.
    pub(crate) async fn invalidate_token<T>(
        &self,
        client: &Admin,
        name: &str,
        new_hash: Option<Hash>,
        send: impl AsyncFnOnce() -> Result<T>,
    ) -> Result<T> {
        let attempt_id = rand::random();
        let record_attempt = |record: &mut ClusterRecord| {
            let spec = record.accounts.find_account(name).map(|account| account.spec);
            let token_hash = spec.as_ref().or(self.inventory.accounts.get(name)).map(|spec| spec.token_hash);
            record.attempted_names.extend(token_hash.is_none().then(|| (attempt_id, name.to_owned())));
            record
                .attempted_revocations
                .entry(attempt_id)
                .or_default()
                .extend(token_hash.filter(|hash| Some(*hash) != new_hash));
        };
        self.update_record(record_attempt)?;
        let (result, is_sent) = match self.copy_accounts(client).await {
            Ok(_) => (
                async {
                    self.update_record(record_attempt)?;
                    send().await
                }
                .await,
                true,
            ),
            Err(error) => (Err(error), false),
        };
        let is_answered = match result.as_ref().err().map(|error| error.downcast_ref::<ClientError>()) {
            Some(Some(ClientError::Unavailable { .. })) => false,
            // A retry gets this code if the first attempt has invalidated the caller's own token.
            Some(Some(error)) => !(is_sent && error.get_api_code() == Some(ErrorCode::Unauthenticated)),
            Some(None) | None => true,
        };
        if is_answered {
            self.update_record(|record| {
                record.attempted_names.remove(&attempt_id);
                let token_hashes = record.attempted_revocations.remove(&attempt_id).filter(|_| result.is_ok());
                record.accounts.revoke_tokens(token_hashes.into_iter().flatten());
            })?;
        }
        result
    }

    pub async fn set_account_state(&self, client: &Admin, name: &str, state: AccountState) -> Result<ActionRecord> {
        let send = async || Ok(client.execute(AdminAction::SetAccountState { name: name.into(), state }).await?);
        if state == AccountState::Revoked {
            return self.invalidate_token(client, name, None, send).await;
        }
        // The action may suspend the caller, who could not read the accounts afterwards.
        self.copy_accounts(client).await?;
        let action = send().await?;
        self.update_record(|record| {
            let known = record.accounts.find_account(name);
            known.into_iter().for_each(|account| record.accounts.record_account(Account { state, ..account }));
        })?;
        Ok(action)
    }

    /// Registers the accounts of `specs`, whose files this directory has.
    pub async fn add_accounts(&self, client: &Admin, specs: &[AccountSpec]) -> Result<()> {
        for batch in specs.chunks(ACCOUNTS_PER_REQUEST) {
            client.execute(AdminAction::AddAccounts { accounts: batch.to_vec() }).await?;
            self.update_record(|record| batch.iter().cloned().for_each(|spec| record.accounts.record_token(spec)))?;
        }
        Ok(())
    }

    pub fn log_command(&self, command: &LoggedCommand) -> Result<()> {
        append_private_file(&self.get_record_directory().join(COMMANDS_FILE), serde_json::to_string(command)? + "\n")
    }

    /// Returns the commands from `min_time_ms` on, with the actions that earlier releases have recorded, by time.
    pub fn list_commands(&self, min_time_ms: u64) -> Result<Vec<LoggedCommand>> {
        let path = self.get_record_directory().join(COMMANDS_FILE);
        let log = if path.try_exists()? { fs::read(path)? } else { Vec::new() };
        let mut commands = self.list_history_commands()?;
        // A crash can leave a part of a line.
        commands.extend(log.split(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()));
        commands.retain(|command| command.time_ms >= min_time_ms);
        commands.sort_by_key(|command| command.time_ms);
        Ok(commands)
    }
}

//! Prepares the creation of a ledger on empty nodes: its accounts, the caller's token in it, and the token that the
//! nodes accept before it exists.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use moefed_client::{Admin, BackupDirectory, ClusterSpec, KnownAccounts, Predecessor, StripeSource};
use moefed_platform::load_config;
use moefed_protocol::admin::{Account, AccountSpec, AccountState, Role};
use moefed_protocol::config::{AdminConfig, Token};
use moefed_protocol::{ApiError, ErrorCode, Hash, ModelLayout, Version};

use crate::credentials::PendingRotation;
use crate::deployment::get_initialized_marker_path;
use crate::files::write_private_file;
use crate::{Deployment, InputError, LockedDeployment};

pub struct Bootstrap {
    /// Has the token of an active operator of `predecessor`.
    pub client: Admin,
    pub predecessor: Predecessor,
    /// Set if the caller's file lacks that token, until the nodes have accepted it.
    rotation: Option<PendingRotation>,
}

impl Bootstrap {
    pub fn is_caller_token_replaced(&self) -> bool {
        self.rotation.is_some()
    }
}

fn is_active_operator(account: &Account) -> bool {
    (account.spec.role, account.state) == (Role::Operator, AccountState::Active)
}

impl LockedDeployment {
    /// `client` is that of `config_path`. Without `backup`, the ledger gets every provisioned account. It sends no request.
    pub async fn prepare_bootstrap(
        &self,
        client: &Admin,
        config_path: &Path,
        backup: Option<&BackupDirectory>,
    ) -> Result<Bootstrap> {
        let mut record = self.read_record()?;
        record.identify_attempted_tokens(backup.map_or(&[], |backup| &backup.get_ledger().accounts));
        let (mut accounts, mut provisioned) = (record.resolve_attempts(), self.list_accounts());
        if let Some(backup) = backup {
            let ledger = backup.get_ledger();
            provisioned.retain(|spec| ledger.accounts.iter().any(|saved| saved.spec.name == spec.name));
            accounts.add_missing_accounts(provisioned);
            accounts = accounts.merge_backup(ledger, &backup.read_actions().await?);
        } else {
            accounts.add_missing_accounts(provisioned);
        }
        let token = load_config::<AdminConfig>(config_path)?.operator_token;
        let token =
            token.ok_or_else(|| InputError("this operation needs operator_token in the configuration file".into()))?;
        let rotation = self.authorize_caller(&mut accounts, token.compute_hash())?;
        let own_token = rotation.as_ref().map_or(&token, |rotation| &rotation.token).clone();
        let candidates = self.list_operator_tokens(&record.accounts).into_iter().chain([token]);
        let mut client = client.reconnect_with_token(config_path, own_token.clone())?;
        for candidate in candidates.filter(|candidate| candidate.0 != own_token.0) {
            let candidate = client.reconnect_with_token(config_path, candidate)?;
            client = client.with_bootstrap_candidate(candidate);
        }
        let nodes = self.inventory.nodes.values().cloned().collect();
        Ok(Bootstrap {
            client,
            predecessor: Predecessor { accounts, nodes, known_version: record.known_version },
            rotation,
        })
    }

    /// Returns this directory's tokens of the operators that `accounts` does not show as inactive. Which one the nodes
    /// accept depends on the age of their `node.toml`, and on whether a command without a response took effect.
    fn list_operator_tokens(&self, accounts: &KnownAccounts) -> Vec<Token> {
        let operators = self.inventory.accounts.values().filter(|spec| {
            spec.role == Role::Operator && accounts.find_account(&spec.name).as_ref().is_none_or(is_active_operator)
        });
        // The caller's own token may suffice, so an unreadable file is no error.
        operators.filter_map(|spec| self.read_token(&spec.name, spec.role).ok()?).collect()
    }

    /// Ensures that the caller is an active operator of `accounts`. Returns the rotation that this takes, if any: a
    /// revoked token is never valid again, so its account gets a new one if the directory has no other operator's.
    fn authorize_caller(&self, accounts: &mut KnownAccounts, token_hash: Hash) -> Result<Option<PendingRotation>> {
        let operators = Vec::from_iter(accounts.list_accounts().into_iter().filter(is_active_operator));
        if operators.iter().any(|account| account.spec.token_hash == token_hash) {
            return Ok(None);
        }
        let refuse =
            |message| Err(moefed_client::ClientError::Api(ApiError::new(ErrorCode::Unauthenticated, message)).into());
        let Some(AccountSpec { name, .. }) =
            self.inventory.accounts.values().find(|spec| spec.token_hash == token_hash)
        else {
            return refuse(
                "the configuration's operator_token has been revoked or replaced: use the account's current file"
                    .into(),
            );
        };
        let is_held = |account: &&Account| {
            let token = self.read_token(&account.spec.name, Role::Operator).ok().flatten();
            token.is_some_and(|token| token.compute_hash() == account.spec.token_hash)
        };
        let is_rotating = self.read_pending_token(name)?.is_some()
            && self.read_record()?.accounts.find_account(name).as_ref().is_none_or(is_active_operator);
        let is_active = is_rotating || operators.iter().any(|account| account.spec.name == *name);
        if let Some(other) = operators.iter().find(is_held).filter(|_| !is_active) {
            let path = self.get_credentials_path(&other.spec.name, Role::Operator);
            return refuse(format!(
                "account {name} is suspended or revoked: pass an active operator's file as --config {}",
                path.display()
            ));
        }
        let rotation = self.begin_rotation(name, Role::Operator, accounts.get_revoked_token_hashes())?;
        accounts.record_account(Account { spec: rotation.account.clone(), state: AccountState::Active });
        Ok(Some(rotation))
    }

    /// Records that the nodes have accepted `bootstrap`, for a ledger that begins with `version`.
    pub fn complete_bootstrap(&mut self, bootstrap: &Bootstrap, version: Version) -> Result<()> {
        let accounts = &bootstrap.predecessor.accounts;
        self.update_record(|record| {
            accounts.list_accounts().into_iter().for_each(|account| record.accounts.record_account(account));
            record.accounts.revoke_tokens(accounts.get_revoked_token_hashes().iter().copied());
            record.known_version = record.known_version.max(version);
        })?;
        if let Some(rotation) = &bootstrap.rotation {
            self.complete_rotation(rotation)?;
        }
        write_private_file(&get_initialized_marker_path(&self.directory), "")
    }

    pub fn build_cluster_spec(&self, layout: ModelLayout) -> ClusterSpec {
        let settings = self.inventory.description.settings.clone();
        ClusterSpec { layout, nodes: self.list_nodes(), accounts: self.list_accounts(), settings }
    }

    /// Creates a cluster on running, empty nodes, and returns the version of `model`. It resumes an interrupted call.
    ///
    /// If the directory has had a cluster, the new one keeps the accounts' states and tokens, refuses the former nodes,
    /// and begins above every earlier version. It has no ancestor.
    pub async fn initialize_cluster(
        &mut self,
        client: &Admin,
        config_path: &Path,
        layout: ModelLayout,
        model: Arc<dyn StripeSource>,
    ) -> Result<Version> {
        let has_predecessor = Deployment::is_initialized(&self.directory) || self.read_record()?.has_seen_cluster();
        let (bootstrap, spec) =
            (self.prepare_bootstrap(client, config_path, None).await?, self.build_cluster_spec(layout));
        let version = if has_predecessor {
            bootstrap.client.recreate_cluster(&bootstrap.predecessor, spec, model).await?
        } else {
            client.create_cluster(spec, model).await.map(|()| Version(0))?
        };
        self.complete_bootstrap(&bootstrap, version).map(|()| version)
    }
}

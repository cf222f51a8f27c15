//! The operator's side of invitations. Each secret is in `authority/invitations/` before the cluster has its id, so a
//! repeated command returns the same codes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use moefed_client::Admin;
use moefed_platform::https::tls::parse_certificates;
use moefed_platform::process::get_unix_millis;
use moefed_protocol::admin::{AccountSpec, AccountState, AdminAction, Role};
use moefed_protocol::config::Token;
use moefed_protocol::invitation::{compute_invitation_id, find_invitation_expiry, format_invitation_secret};
use moefed_protocol::{FeatureLevel, Hash};

use crate::deployment::get_authority_directory;
use crate::files::write_private_file;
use crate::{InvitationCode, LockedDeployment, ensure_input};

impl LockedDeployment {
    /// Invites the new sites among `names` and those whose invitations have expired, or with `replaces_tokens` all.
    /// Returns the code and the expiry of each open invitation of `names` that this directory has issued.
    pub async fn invite_sites(
        &mut self,
        client: &Admin,
        names: &BTreeSet<String>,
        validity: Duration,
        replaces_tokens: bool,
    ) -> Result<Vec<(InvitationCode, u64)>> {
        self.check_account_names(&Vec::from_iter(names.clone()), Role::Site)?;
        let (connection, ca_pem) = self.describe_connection(Role::Site)?;
        let certificates = parse_certificates(&ca_pem.unwrap_or_default())?;
        let certificates = Vec::from_iter(certificates.iter().flat_map(|der| der.iter().copied()));
        let accounts = BTreeMap::from_iter(client.list_accounts().await?.into_iter().map(|it| (it.name.clone(), it)));
        for account in names.iter().filter_map(|name| accounts.get(name)) {
            ensure_input!(account.role == Role::Site, "account {} has the role {:?}", account.name, account.role);
        }
        ensure_input!(
            client.get_status().await?.feature_level >= Some(FeatureLevel::V5.into()),
            "invitations need feature level 5: upgrade every node, or use `moefed account add`"
        );
        let now_ms = get_unix_millis();
        let (mut new_accounts, mut codes) = (Vec::new(), Vec::new());
        for name in names {
            let account = accounts.get(name);
            let is_revoked = account.is_some_and(|account| account.state == AccountState::Revoked);
            // A provisioned kit may have been handed out before its account is added.
            let provisioned_id = self.inventory.accounts.get(name).map(|spec| spec.token_hash);
            let mut current_id = account.map_or(provisioned_id, |account| account.token_hash);
            let is_expired = |id| find_invitation_expiry(&id).is_some_and(|expires_at_ms| expires_at_ms <= now_ms);
            if replaces_tokens || (current_id.is_none_or(is_expired) && !is_revoked) {
                let expires_at_ms = now_ms.saturating_add(validity.as_millis().try_into().unwrap_or(u64::MAX));
                let token_hash = self.create_secret(name, expires_at_ms)?;
                let spec = AccountSpec { name: name.clone(), role: Role::Site, token_hash };
                if account.is_some() {
                    let action = AdminAction::RotateToken { name: name.clone(), token_hash };
                    self.invalidate_token(client, name, None, async || Ok(client.execute(action).await?)).await?;
                    self.update_record(|record| record.accounts.record_token(spec.clone()))?;
                }
                self.deployment.inventory.accounts.insert(name.clone(), spec);
                current_id = Some(token_hash);
            } else if is_revoked {
                continue;
            }
            let Some((id, secret)) = current_id.and_then(|id| Some((id, self.read_secret(name, id)?))) else {
                continue;
            };
            new_accounts.extend(account.is_none().then(|| self.inventory.accounts[name].clone()));
            let code = InvitationCode {
                cluster_id: self.inventory.cluster_id.clone(),
                site: name.clone(),
                secret,
                addresses: connection.addresses.clone(),
                connect_to_nodes: connection.connect_to_nodes,
                certificates: certificates.clone(),
            };
            codes.extend(find_invitation_expiry(&id).map(|expires_at_ms| (code, expires_at_ms)));
        }
        self.save_inventory()?;
        self.add_accounts(client, &new_accounts).await.map(|()| codes)
    }

    fn get_secret_path(&self, name: &str) -> PathBuf {
        get_authority_directory(&self.directory).join("invitations").join(name)
    }

    /// Returns the new invitation's id.
    fn create_secret(&self, name: &str, expires_at_ms: u64) -> Result<Hash> {
        let secret = format_invitation_secret(expires_at_ms, rand::random());
        write_private_file(&self.get_secret_path(name), &secret.0)?;
        Ok(compute_invitation_id(&secret.0).expect("the secret is that of an invitation"))
    }

    fn read_secret(&self, name: &str, invitation_id: Hash) -> Option<Token> {
        let secret = fs::read_to_string(self.get_secret_path(name)).ok()?;
        (compute_invitation_id(&secret) == Some(invitation_id)).then_some(Token(secret))
    }
}

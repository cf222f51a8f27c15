//! The configuration files that carry tokens: `admin.toml`, site kits, and the files of further accounts.
//!
//! A token is on disk before its hash reaches the inventory or the cluster, so no crash leaves an account whose token
//! nobody holds. A file that was handed out and deleted is not written again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_client::Admin;
use moefed_platform::file_system::get_parent_directory;
use moefed_platform::load_config;
use moefed_protocol::Hash;
use moefed_protocol::admin::{AccountSpec, AdminAction, OPERATOR_NAME, Role};
use moefed_protocol::config::{AdminConfig, ConfigFormat, ConnectionConfig, SiteConfig, Token};
use moefed_protocol::limits::validate_name;
use moefed_protocol::privacy::{PrivacyConfig, PrivacyMode};

use crate::authority::Listener;
use crate::deployment::{ACCOUNTS_DIRECTORY, get_admin_config_path, get_site_config_path};
use crate::description::{Description, TrustAnchor};
use crate::files::{read_input, write_private_file, write_toml};
use crate::{InputError, LockedDeployment, ensure_input};

const AUDITOR_NAME: &str = "auditor";
const CA_FILE: &str = "ca.pem";
const SECRET_COMMENT: &str = "Holds a secret token. Keep it readable by its owner only, and keep ca.pem beside it.";

pub fn write_site_config(path: &Path, config: &SiteConfig) -> Result<()> {
    write_toml(path, SECRET_COMMENT, config)
}
const TOKEN_COMMENT: &str = "A secret token. Replace the line `token = ...` of the site's kit with this one.";

/// A new token that is on disk and that the cluster may not know yet.
pub(crate) struct PendingRotation {
    pub account: AccountSpec,
    pub token: Token,
    token_path: PathBuf,
    writes_kit: bool,
}

impl LockedDeployment {
    pub fn get_credentials_path(&self, name: &str, role: Role) -> PathBuf {
        match (name, role) {
            (OPERATOR_NAME | AUDITOR_NAME, _) => get_admin_config_path(&self.directory),
            (_, Role::Site) => get_site_config_path(&self.directory, name),
            _ => self.directory.join(ACCOUNTS_DIRECTORY).join(format!("{name}.toml")),
        }
    }

    pub(crate) fn write_admin_credentials(&mut self) -> Result<()> {
        self.create_accounts(&[OPERATOR_NAME.into()], Role::Operator)?;
        self.create_accounts(&[AUDITOR_NAME.into()], Role::Auditor)?;
        // The operator's addresses follow the description, so that the file outlives the first set of nodes.
        let path = get_admin_config_path(&self.directory);
        match self.read_token(OPERATOR_NAME, Role::Operator)? {
            Some(token) => self.write_token(&path, OPERATOR_NAME, Role::Operator, token),
            None => Ok(()),
        }
    }

    /// Writes credentials for each of `names` that has none, and returns those names.
    pub fn create_accounts(&mut self, names: &[String], role: Role) -> Result<Vec<String>> {
        let new_names = self.write_new_credentials(names, role)?;
        self.save_inventory().map(|()| new_names)
    }

    /// Like [`Self::create_accounts`]. A site counts as new until its kit has `mode`, so an interrupted call resumes.
    pub fn create_sites(&mut self, names: &[String], mode: Option<PrivacyMode>) -> Result<Vec<String>> {
        let new_names = self.write_new_credentials(names, Role::Site)?;
        self.set_privacy_mode(&new_names, mode)?;
        self.save_inventory().map(|()| new_names)
    }

    fn write_new_credentials(&mut self, names: &[String], role: Role) -> Result<Vec<String>> {
        self.check_account_names(names, role)?;
        let mut new_names = Vec::new();
        for name in names {
            if self.inventory.accounts.contains_key(name) {
                continue;
            }
            let token = self.read_token(name, role)?.unwrap_or_else(generate_token);
            let account = AccountSpec { name: name.clone(), role, token_hash: token.compute_hash() };
            self.write_token(&self.get_credentials_path(name, role), name, role, token)?;
            self.deployment.inventory.accounts.insert(name.clone(), account);
            new_names.push(name.clone());
        }
        Ok(new_names)
    }

    /// Writes `mode`, if there is one, into the kits of `site_names`.
    pub fn set_privacy_mode(&self, site_names: &[String], mode: Option<PrivacyMode>) -> Result<()> {
        for name in site_names.iter().filter(|_| mode.is_some()) {
            let path = get_site_config_path(&self.directory, name);
            let mut config: SiteConfig = load_config(&path)?;
            config.privacy.mode = mode;
            if mode == Some(PrivacyMode::Public) {
                (config.privacy.min_records, config.privacy.min_positions_per_width) = (None, None);
            }
            write_toml(&path, SECRET_COMMENT, &config)?;
        }
        Ok(())
    }

    /// The site may have made its own copy of the kit stricter, and may be sent this one.
    async fn apply_declared_privacy_mode(&self, client: &Admin, name: &str) -> Result<()> {
        let Some(mode) = self.read_privacy_mode(name)?.filter(|mode| *mode != PrivacyMode::Differential) else {
            return Ok(());
        };
        let declared_mode = client.get_status_summary().await?.site_privacy.get(name).map(|declared| declared.mode);
        self.set_privacy_mode(&[name.into()], declared_mode.filter(|declared_mode| *declared_mode < mode))
    }

    /// Returns `None` if the directory lacks the site's kit.
    pub fn read_privacy_mode(&self, name: &str) -> Result<Option<PrivacyMode>> {
        let path = get_site_config_path(&self.directory, name);
        Ok(path.try_exists()?.then(|| load_config::<SiteConfig>(path)).transpose()?.map(|kit| kit.privacy.get_mode()))
    }

    /// Gives the current connection to each account's file that can no longer connect, and returns those accounts.
    pub(crate) fn replace_retired_addresses(&self, retired_addresses: &[String]) -> Result<Vec<String>> {
        let is_retired = |address: &String| {
            (retired_addresses.contains(address)
                || self.inventory.nodes.values().any(|node| node.api_address == *address))
                && !self.inventory.description.has_api_address(address)
        };
        // The files of a directory share `ca.pem`, and the nodes' certificates are not valid under `public_ca`.
        let is_authority_replaced = |connection: &ConnectionConfig, role| {
            let description = &self.inventory.description;
            matches!(description.public_ca, Some(TrustAnchor::File(_)))
                && connection.ca_file.as_deref() == Some(Path::new(CA_FILE))
                && description.get_public_address(role).is_some_and(|address| !connection.addresses.contains(&address))
                && connection.addresses.iter().any(|address| description.has_api_address(address))
        };
        let mut updated_names = Vec::new();
        for AccountSpec { name, role, .. } in self.inventory.accounts.values() {
            let path = self.get_credentials_path(name, *role);
            // The file may have been handed out and deleted.
            let Ok(mut config) = load_config::<toml::Table>(&path) else { continue };
            if let Some(connection) = config.get_mut("connection")
                && let Ok(previous) = connection.clone().try_into::<ConnectionConfig>()
                && (previous.addresses.iter().all(is_retired) || is_authority_replaced(&previous, *role))
            {
                *connection = toml::Value::try_from(self.prepare_connection(get_parent_directory(&path), *role)?)?;
                write_toml(&path, SECRET_COMMENT, &config)?;
                updated_names.push(name.clone());
            }
        }
        Ok(updated_names)
    }

    /// Copies a PEM file of `public_ca` over each `ca.pem` that is used for the public address, and one of
    /// `api_certificate.ca` over the others.
    pub(crate) fn update_public_authority(&self) -> Result<()> {
        let description = &self.inventory.description;
        for role in [Role::Site, Role::Operator] {
            let path = self.get_credentials_path("", role).with_file_name(CA_FILE);
            if let Some(TrustAnchor::File(source_path)) = description.get_trust_anchor(role)
                && path.exists()
                && source_path.exists()
            {
                write_private_file(&path, read_input(source_path)?)?;
            }
        }
        Ok(())
    }

    /// Applies a `public_ca` or an `[api_certificate]` that differs from `previous_description` to the accounts' files.
    /// An edited `ca_file` path is kept. Returns the accounts outside `admin.toml` whose addresses have changed.
    pub(crate) fn replace_trust_anchors(&self, previous_description: &Description) -> Result<Vec<String>> {
        let description = &self.inventory.description;
        let is_api_anchor_changed = previous_description.get_api_anchor() != description.get_api_anchor();
        let (mut connections, mut updated_names) = (BTreeMap::new(), Vec::new());
        for &AccountSpec { ref name, role, .. } in self.inventory.accounts.values() {
            let path = self.get_credentials_path(name, role);
            let directory = get_parent_directory(&path);
            let is_anchor_changed = previous_description.get_trust_anchor(role) != description.get_trust_anchor(role);
            if !(directory.exists() && (is_anchor_changed || is_api_anchor_changed)) {
                continue;
            }
            if !connections.contains_key(directory) {
                connections.insert(directory.to_owned(), self.prepare_connection(directory, role)?);
            }
            let Ok(mut config) = load_config::<toml::Table>(&path) else { continue };
            let Some(connection) = config.get_mut("connection") else { continue };
            let Ok(previous) = connection.clone().try_into::<ConnectionConfig>() else { continue };
            if previous.ca_file.as_deref().is_some_and(|ca_file| ca_file != Path::new(CA_FILE)) {
                continue;
            }
            let (current, public_address) = (&connections[directory], description.get_public_address(role));
            let bypasses_public_ca = description.public_ca.is_some()
                && public_address.as_ref().is_some_and(|address| !previous.addresses.contains(address));
            // In both cases, the authority of `current` may be valid only for the addresses of `current`.
            let needs_current_addresses = is_api_anchor_changed
                && (bypasses_public_ca
                    || previous_description.get_public_address(role).is_some() != public_address.is_some())
                && previous.addresses.iter().any(|address| description.has_api_address(address));
            let updated = match (needs_current_addresses, bypasses_public_ca) {
                (true, _) => current.clone(),
                (false, true) => continue,
                (false, false) => ConnectionConfig { ca_file: current.ca_file.clone(), ..previous.clone() },
            };
            if updated.addresses != previous.addresses && path != get_admin_config_path(&self.directory) {
                updated_names.push(name.clone());
            }
            if updated != previous {
                *connection = toml::Value::try_from(updated)?;
                write_toml(&path, SECRET_COMMENT, &config)?;
            }
        }
        Ok(updated_names)
    }

    pub(crate) fn check_account_names(&self, names: &[String], role: Role) -> Result<()> {
        let known_accounts = self.inventory.accounts.values().map(|account| (account.name.as_str(), account.role));
        let mut accounts: BTreeMap<_, _> = known_accounts.map(|account| (account.0.to_lowercase(), account)).collect();
        for name in names {
            validate_name("account", name).map_err(|error| InputError(error.message))?;
            let (known_name, known_role) = *accounts.entry(name.to_lowercase()).or_insert((name, role));
            ensure_input!(
                (known_name, known_role) == (name, role),
                "the name {name:?} conflicts with account {known_name:?}, whose role is {known_role:?}"
            );
        }
        Ok(())
    }

    /// Replaces the token of `name` in the cluster, or completes an interrupted rotation. Returns the account's role and
    /// the file that has the token. A site without a kit in this directory gets one only if `writes_kit`.
    pub async fn rotate_token(&mut self, client: &Admin, name: &str, writes_kit: bool) -> Result<(Role, PathBuf)> {
        let send_rotation = async || {
            let accounts = self.read_record()?.accounts;
            let account =
                accounts.find_account(name).ok_or_else(|| InputError(format!("no account is named {name:?}")))?;
            if account.spec.role == Role::Site {
                self.apply_declared_privacy_mode(client, name).await?;
            }
            let rotation = self.begin_rotation(name, account.spec.role, accounts.get_revoked_token_hashes())?;
            let action = AdminAction::RotateToken { name: name.into(), token_hash: rotation.account.token_hash };
            client.execute(action).await.with_context(|| {
                format!(
                    "the rotation may have taken effect: repeat the command; the new token is in {:?} until it succeeds",
                    rotation.token_path
                )
            })?;
            Ok(PendingRotation { writes_kit, ..rotation })
        };
        let revoked_hashes = self.read_record()?.accounts.get_revoked_token_hashes().clone();
        let pending_hash = self.read_pending_token(name)?.map(|token| token.compute_hash());
        let new_hash = pending_hash.filter(|hash| !revoked_hashes.contains(hash));
        let rotation = self.invalidate_token(client, name, new_hash, send_rotation).await?;
        Ok((rotation.account.role, self.complete_rotation(&rotation)?))
    }

    fn get_pending_token_path(&self, name: &str) -> Result<PathBuf> {
        validate_name("account", name).map_err(|error| InputError(error.message))?;
        Ok(self.directory.join("authority/rotations").join(name))
    }

    /// Returns the token of an interrupted rotation of `name`.
    pub fn read_pending_token(&self, name: &str) -> Result<Option<Token>> {
        let path = self.get_pending_token_path(name)?;
        Ok(if path.try_exists()? { Some(Token(fs::read_to_string(path)?)) } else { None })
    }

    /// Stores a new token for `name`, or returns that of an interrupted rotation unless it is in `revoked_hashes`.
    pub(crate) fn begin_rotation(
        &self,
        name: &str,
        role: Role,
        revoked_hashes: &BTreeSet<Hash>,
    ) -> Result<PendingRotation> {
        let token_path = self.get_pending_token_path(name)?;
        // The inputs of the account's file must be readable before the cluster invalidates the old token.
        self.read_token(name, role)?;
        self.prepare_connection(get_parent_directory(&self.get_credentials_path(name, role)), role)
            .context("the rotation was not sent (if the directory has moved, run `moefed cluster provision` again)")?;
        let pending_token =
            self.read_pending_token(name)?.filter(|token| !revoked_hashes.contains(&token.compute_hash()));
        let token = pending_token.unwrap_or_else(generate_token);
        write_private_file(&token_path, &token.0)?;
        let account = AccountSpec { name: name.into(), role, token_hash: token.compute_hash() };
        Ok(PendingRotation { account, token_path, token, writes_kit: false })
    }

    /// Puts the token into the account's file, once the cluster has accepted it. Returns the file's path.
    ///
    /// The directory cannot know what a site has changed in a kit that was handed out and deleted, so that site gets a
    /// file with only the token's line.
    pub(crate) fn complete_rotation(&mut self, rotation: &PendingRotation) -> Result<PathBuf> {
        let PendingRotation { account, token_path, token, writes_kit } = rotation;
        self.update_record(|record| record.accounts.record_token(account.clone()))?;
        let mut path = self.get_credentials_path(&account.name, account.role);
        if account.role == Role::Site && !writes_kit && !path.try_exists()? {
            path.set_extension("token");
            write_toml(&path, TOKEN_COMMENT, &BTreeMap::from([("token", token)]))?;
        } else {
            self.write_token(&path, &account.name, account.role, token.clone())?;
        }
        self.deployment.inventory.accounts.insert(account.name.clone(), account.clone());
        self.save_inventory()?;
        fs::remove_file(token_path)?;
        Ok(path)
    }

    pub(crate) fn read_token(&self, name: &str, role: Role) -> Result<Option<Token>> {
        let path = self.get_credentials_path(name, role);
        if !path.try_exists()? {
            return Ok(None);
        }
        Ok(match role {
            Role::Site => Some(load_config::<SiteConfig>(&path)?.token),
            Role::Operator | Role::StudyOperator => load_config::<AdminConfig>(&path)?.operator_token,
            Role::Auditor => load_config::<AdminConfig>(&path)?.auditor_token,
        })
    }

    /// Writes the account's file. An operator's token and an auditor's may share one.
    fn write_token(&self, path: &Path, name: &str, role: Role, token: Token) -> Result<()> {
        let format = ConfigFormat::default();
        let cluster_id = self.inventory.cluster_id.clone();
        let connection = self.prepare_connection(get_parent_directory(path), role)?;
        if role == Role::Site {
            let parent = self.inventory.description.site_state_directory.as_deref().unwrap_or(Path::new(""));
            let (state_directory, privacy) = (parent.join(format!("{name}.state")), PrivacyConfig::default());
            let mut config = SiteConfig {
                format,
                cluster_id,
                site: name.into(),
                study: None,
                token,
                state_directory,
                connection,
                privacy,
                agent: Default::default(),
                reviewers: Vec::new(),
            };
            if path.try_exists()? {
                config = SiteConfig { token: config.token, ..load_config(path)? };
            }
            return write_toml(path, SECRET_COMMENT, &config);
        }
        let mut config =
            AdminConfig { format, cluster_id, study: None, operator_token: None, auditor_token: None, connection };
        if path.try_exists()? {
            AdminConfig {
                study: config.study,
                operator_token: config.operator_token,
                auditor_token: config.auditor_token,
                ..
            } = load_config(path)?;
        }
        *(if role == Role::Auditor { &mut config.auditor_token } else { &mut config.operator_token }) = Some(token);
        write_toml(path, SECRET_COMMENT, &config)
    }

    /// Returns how `role` reaches the cluster, and the contents of that `ca_file`.
    pub(crate) fn describe_connection(&self, role: Role) -> Result<(ConnectionConfig, Option<Vec<u8>>)> {
        let description = &self.inventory.description;
        let public_address = description.get_public_address(role);
        let addresses = match &public_address {
            Some(address) => vec![address.clone()],
            None => self.list_nodes().into_iter().map(|node| node.api_address).collect(),
        };
        let ca_pem = match description.get_trust_anchor(role) {
            None => Some(self.load_authority(Listener::Api)?.certificate_pem.into_bytes()),
            Some(TrustAnchor::File(path)) => Some(read_input(path)?),
            Some(TrustAnchor::System) => None,
        };
        let ca_file = ca_pem.as_ref().map(|_| CA_FILE.into());
        Ok((ConnectionConfig { addresses, ca_file, connect_to_nodes: public_address.is_none() }, ca_pem))
    }

    /// Returns how `role` reaches the cluster, and writes the authority that it trusts to `directory`.
    fn prepare_connection(&self, directory: &Path, role: Role) -> Result<ConnectionConfig> {
        let (connection, ca_pem) = self.describe_connection(role)?;
        if let Some(ca_pem) = &ca_pem {
            let path = directory.join(CA_FILE);
            let is_beside = |account: &AccountSpec| {
                get_parent_directory(&self.get_credentials_path(&account.name, account.role)) == directory
            };
            ensure_input!(
                self.inventory.accounts.values().any(is_beside)
                    || !fs::read(&path).is_ok_and(|existing| existing != *ca_pem),
                "{path:?} exists, and provisioning would replace it: rename it, or use another directory"
            );
            write_private_file(&path, ca_pem)?;
        }
        Ok(connection)
    }
}

/// Returns 256 random bits. The prefix lets secret scanners recognize a token.
fn generate_token() -> Token {
    Token(format!("moefed_{}", Hash(rand::random())))
}

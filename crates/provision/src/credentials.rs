//! The configuration files that carry tokens: `admin.toml`, site kits, and the files of further accounts.
//!
//! A token is on disk before its hash reaches the inventory or the cluster, so no crash leaves an account whose token
//! nobody holds. A file that was handed out and deleted is not written again; a rotation issues a new one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_client::Admin;
use moefed_platform::file_system::get_parent_directory;
use moefed_platform::load_config;
use moefed_protocol::admin::{AccountSpec, AdminAction, OPERATOR_NAME, Role};
use moefed_protocol::config::{AdminConfig, ConfigFormat, ConnectionConfig, SiteConfig, Token};
use moefed_protocol::limits::validate_name;
use moefed_protocol::privacy::{PrivacyConfig, PrivacyMode};
use moefed_protocol::{ErrorCode, Hash};

use crate::authority::Listener;
use crate::deployment::{ACCOUNTS_DIRECTORY, get_admin_config_path, get_site_config_path};
use crate::description::{Description, TrustAnchor};
use crate::files::{format_toml, read_input, write_private_file, write_toml};
use crate::{InputError, LockedDeployment, ensure_input};

const AUDITOR_NAME: &str = "auditor";
const CA_FILE: &str = "ca.pem";
const SECRET_COMMENT: &str = "Holds a secret token. Keep it readable by its owner only, and keep ca.pem beside it.";

/// A new token that is on disk and that the cluster may not know yet.
pub struct PendingRotation {
    pub account: AccountSpec,
    pub token_path: PathBuf,
    token: Token,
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
            self.write_kit(name, &config)?;
        }
        Ok(())
    }

    /// Returns the path of the copy of a kit's `[privacy]` section, which remains after the kit is deleted.
    fn get_privacy_path(&self, name: &str) -> PathBuf {
        self.directory.join("authority/privacy").join(format!("{name}.toml"))
    }

    pub fn read_site_privacy(&self, name: &str) -> Result<PrivacyConfig> {
        let (kit_path, copy_path) = (get_site_config_path(&self.directory, name), self.get_privacy_path(name));
        if kit_path.try_exists()? {
            return Ok(load_config::<SiteConfig>(kit_path)?.privacy);
        }
        Ok(if copy_path.try_exists()? { load_config(copy_path)? } else { PrivacyConfig::default() })
    }

    fn write_privacy_copy(&self, name: &str, privacy: &PrivacyConfig) -> Result<()> {
        let copy_path = self.get_privacy_path(name);
        let has_copy = copy_path.try_exists().with_context(|| format!("cannot read {copy_path:?}"))?;
        let stored = if has_copy { load_config(&copy_path).ok() } else { Some(PrivacyConfig::default()) };
        if stored.as_ref() != Some(privacy) {
            let content = format_toml("The [privacy] section for a rotation after the kit is deleted.", privacy)?;
            write_private_file(&copy_path, content)?;
        }
        Ok(())
    }

    /// Copies the `[privacy]` section of each readable kit, which the operator may have edited. A failure does not block
    /// the command, which may need no copy.
    pub(crate) fn update_privacy_copies(&self) {
        for name in self.inventory.accounts.keys() {
            if let Ok(kit) = load_config::<SiteConfig>(get_site_config_path(&self.directory, name))
                && let Err(error) = self.write_privacy_copy(name, &kit.privacy)
            {
                tracing::warn!(site = name, "cannot copy the kit's [privacy] section: {error:#}");
            }
        }
    }

    /// The site's kit may differ from the directory's copies, so its declared mode applies if stricter.
    async fn apply_declared_privacy_mode(&self, client: &Admin, name: &str) -> Result<()> {
        let privacy = self.read_site_privacy(name)?;
        if privacy.get_mode() == PrivacyMode::Differential {
            return Ok(());
        }
        let declared_mode = client.get_status().await?.site_privacy.get(name).map(|declared| declared.mode);
        match declared_mode.filter(|mode| *mode < privacy.get_mode()) {
            None => Ok(()),
            mode if get_site_config_path(&self.directory, name).try_exists()? => {
                self.set_privacy_mode(&[name.into()], mode)
            }
            mode => self.write_privacy_copy(name, &PrivacyConfig { mode, ..privacy }),
        }
    }

    fn write_kit(&self, name: &str, config: &SiteConfig) -> Result<()> {
        self.write_privacy_copy(name, &config.privacy)?;
        write_toml(&get_site_config_path(&self.directory, name), SECRET_COMMENT, config)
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

    fn check_account_names(&self, names: &[String], role: Role) -> Result<()> {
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

    /// Replaces the token of `name` in the cluster and in the account's file. Returns the file's path.
    pub async fn rotate_token(&mut self, client: &Admin, name: &str, role: Role) -> Result<PathBuf> {
        let is_resumed = self.read_pending_token(name)?.is_some();
        self.apply_declared_privacy_mode(client, name).await?;
        let send_rotation = |token_hash| client.execute(AdminAction::RotateToken { name: name.into(), token_hash });
        let mut rotation = self.begin_rotation(name, role)?;
        let mut result = send_rotation(rotation.account.token_hash).await;
        if is_resumed && result.as_ref().is_err_and(|error| error.get_api_code() == Some(ErrorCode::Conflict)) {
            // The interrupted rotation took effect, and its token has been revoked since.
            fs::remove_file(&rotation.token_path)?;
            rotation = self.begin_rotation(name, role)?;
            result = send_rotation(rotation.account.token_hash).await;
        }
        result.with_context(|| {
            format!(
                "the rotation may have taken effect: repeat the command; the new token is in {:?} until it succeeds",
                rotation.token_path
            )
        })?;
        self.complete_rotation(rotation)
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

    /// Stores a new token for `name`, or returns the token of an interrupted rotation.
    pub fn begin_rotation(&self, name: &str, role: Role) -> Result<PendingRotation> {
        let token_path = self.get_pending_token_path(name)?;
        // The inputs of the account's file must be readable before the cluster invalidates the old token.
        self.read_token(name, role)?;
        if role == Role::Site {
            self.write_privacy_copy(name, &self.read_site_privacy(name)?)?;
        }
        self.prepare_connection(get_parent_directory(&self.get_credentials_path(name, role)), role)
            .context("the rotation was not sent (if the directory has moved, run `moefed cluster provision` again)")?;
        let token = self.read_pending_token(name)?.unwrap_or_else(generate_token);
        write_private_file(&token_path, &token.0)?;
        let account = AccountSpec { name: name.into(), role, token_hash: token.compute_hash() };
        Ok(PendingRotation { account, token_path, token })
    }

    /// Puts the token into the account's file, once the cluster has accepted it. Returns the file's path.
    pub fn complete_rotation(&mut self, rotation: PendingRotation) -> Result<PathBuf> {
        let PendingRotation { account, token_path, token } = rotation;
        let path = self.get_credentials_path(&account.name, account.role);
        self.write_token(&path, &account.name, account.role, token)?;
        self.deployment.inventory.accounts.insert(account.name.clone(), account);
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
            Role::Operator => load_config::<AdminConfig>(&path)?.operator_token,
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
            let default_directory = PathBuf::from(format!("{name}.state"));
            // The site's receipts and budgets are in the directory that its kit names.
            let state_directory = match load_config::<SiteConfig>(path) {
                Ok(kit) if kit.state_directory != default_directory => kit.state_directory,
                _ => parent.join(default_directory),
            };
            let privacy = self.read_site_privacy(name)?;
            let config =
                SiteConfig { format, cluster_id, site: name.into(), token, state_directory, connection, privacy };
            return self.write_kit(name, &config);
        }
        let mut config = AdminConfig { format, cluster_id, operator_token: None, auditor_token: None, connection };
        if path.try_exists()? {
            AdminConfig { operator_token: config.operator_token, auditor_token: config.auditor_token, .. } =
                load_config(path)?;
        }
        *(if role == Role::Operator { &mut config.operator_token } else { &mut config.auditor_token }) = Some(token);
        write_toml(path, SECRET_COMMENT, &config)
    }

    /// Returns how `role` reaches the cluster, and writes the authority that it trusts to `directory`.
    fn prepare_connection(&self, directory: &Path, role: Role) -> Result<ConnectionConfig> {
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
        let ca_file = ca_pem.map(|_| CA_FILE.into());
        Ok(ConnectionConfig { addresses, ca_file, connect_to_nodes: public_address.is_none() })
    }
}

/// Returns the hash of a new token that is stored nowhere.
pub fn generate_unused_token_hash() -> Hash {
    generate_token().compute_hash()
}

/// Returns 256 random bits. The prefix lets secret scanners recognize a token.
fn generate_token() -> Token {
    Token(format!("moefed_{}", Hash(rand::random())))
}

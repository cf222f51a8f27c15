//! The site's side of an invitation: it creates its token, registers the hash and writes its kit.
//!
//! The token is on disk before its hash is sent, and begins with a part of the invitation's id. A repetition thus finds
//! the same token, in the pending file or in the kit, and is never taken for a second use of the code.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use moefed_client::{ClientOptions, register_token};
use moefed_platform::file_system::get_parent_directory;
use moefed_platform::https::tls::load_certificates;
use moefed_platform::load_config;
use moefed_protocol::Hash;
use moefed_protocol::config::{ConnectionConfig, SiteConfig, Token};
use moefed_protocol::privacy::PrivacyMode;

use crate::files::{create_inherited_directory, write_private_file, write_toml};
use crate::{InputError, InvitationCode, ensure_input};

const KIT_COMMENT: &str = "Holds a secret token. Keep it readable by its owner only, and keep its ca_file beside it.";

impl InvitationCode {
    /// Also trusts the authorities of the PEM file at `path`.
    pub fn add_authorities(&mut self, path: &Path) -> Result<()> {
        let certificates = load_certificates(path).map_err(|error| InputError(error.to_string()))?;
        self.certificates.extend(certificates.iter().flat_map(|der| der.iter()));
        ensure_input!(self.format_certificates().is_some(), "{path:?} has an invalid certificate");
        Ok(())
    }

    /// Writes the kit at `kit_path` and returns it. An existing kit of the site keeps all but its token and connection.
    pub async fn enrol_site(&self, kit_path: &Path, options: ClientOptions) -> Result<SiteConfig> {
        let directory = get_parent_directory(kit_path);
        create_inherited_directory(directory)?;
        let lock = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
        lock.lock()?;
        let previous: Option<SiteConfig> = kit_path.try_exists()?.then(|| load_config(kit_path)).transpose()?;
        if let Some(SiteConfig { cluster_id, site, .. }) = &previous {
            ensure_input!(
                (cluster_id, site) == (&self.cluster_id, &self.site),
                "{kit_path:?} is the kit of site {site} in cluster {cluster_id}, but the code is for site {} in cluster \
                 {}: pass another --config",
                self.site,
                self.cluster_id
            );
        }
        let id_suffix = self.get_invitation_id().to_string().split_off(48);
        let (token_prefix, pending_path) =
            (format!("moefed_{id_suffix}"), directory.join(format!(".token-{id_suffix}")));
        let installed_token =
            previous.as_ref().map(|kit| &kit.token).filter(|token| token.0.starts_with(&token_prefix));
        let token = match installed_token {
            Some(token) => token.clone(),
            None if pending_path.try_exists()? => Token(fs::read_to_string(&pending_path)?),
            None => Token(format!("{token_prefix}{}", Hash(rand::random()))),
        };
        let is_installed = installed_token.is_some();
        if !is_installed {
            write_private_file(&pending_path, &token.0)?;
        }
        let connection = self.write_authority(directory)?;
        let ca_file = connection.ca_file.as_ref().map(|name| directory.join(name));
        let resolved = ConnectionConfig { ca_file, ..connection.clone() };
        register_token(&self.cluster_id, &resolved, &self.secret, token.compute_hash(), options).await?;
        if !is_installed {
            let mut kit = if previous.is_some() { load_config(kit_path)? } else { self.create_kit() };
            kit.insert("token".into(), token.0.into());
            kit.insert("connection".into(), toml::Value::try_from(connection)?);
            write_toml(kit_path, KIT_COMMENT, &kit)?;
        }
        if pending_path.try_exists()? {
            fs::remove_file(pending_path)?;
        }
        Ok(load_config(kit_path)?)
    }

    /// Nothing in a code can choose the privacy mode.
    fn create_kit(&self) -> toml::Table {
        let Self { cluster_id, site, .. } = self.clone();
        let (state_directory, mode) = (format!("{site}.state"), PrivacyMode::Differential.to_string());
        toml::toml! {
            format = 1
            cluster_id = cluster_id
            site = site
            state_directory = state_directory
            [privacy]
            mode = mode
        }
    }

    /// The file's name has the hash of its contents, so a refused code changes no kit's authority.
    fn write_authority(&self, directory: &Path) -> Result<ConnectionConfig> {
        let mut ca_file = None;
        if let Some(pem) = self.format_certificates().filter(|pem| !pem.is_empty()) {
            let name = format!("ca-{:.32}.pem", Hash::compute(&self.certificates).to_string());
            write_private_file(&directory.join(&name), pem)?;
            ca_file = Some(name.into());
        }
        Ok(ConnectionConfig { addresses: self.addresses.clone(), ca_file, connect_to_nodes: self.connect_to_nodes })
    }
}

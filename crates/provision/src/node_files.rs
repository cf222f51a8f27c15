//! The files of each node: `node.toml`, which follows the description, and certificates, which only a renewal changes.

use std::path::Path;

use anyhow::Result;
use moefed_platform::https::tls::{is_valid_identity, parse_certificates};
use moefed_platform::load_config;
use moefed_protocol::Hash;
use moefed_protocol::admin::{OPERATOR_NAME, find_bootstrap_operator};
use moefed_protocol::config::{ConfigFormat, NodeConfig, REMOVED_NODES_FILE};

use crate::authority::Listener;
use crate::cluster_record::ClusterRecord;
use crate::deployment::{DEFAULT_VALID_DAYS, get_node_directory};
use crate::description::{Description, ExternalCertificate, NodeDescription};
use crate::files::{format_toml, read_input, write_private_file, write_toml};
use crate::{Deployment, LockedDeployment, ensure_input};

const PEER_CA_FILE: &str = "peer-ca.pem";
const NODE_CONFIG_COMMENT: &str = "Written by `moefed cluster provision`, which overwrites it. Edit the description.";

/// A running node ignores invalid files, and would fail only at its next start.
fn check_external_certificate(external: &ExternalCertificate) -> Result<()> {
    let ExternalCertificate { certificate_file, key_file, .. } = external;
    let (certificate, key) = (read_input(certificate_file)?, read_input(key_file)?);
    ensure_input!(
        parse_certificates(certificate.as_ref()).is_ok_and(|chain| is_valid_identity(chain, key.as_ref())),
        "[api_certificate] is invalid: expected a PEM certificate in {certificate_file:?} and its private key in {key_file:?}"
    );
    Ok(())
}

/// Checks `[api_certificate]` if a node in `directory` would receive it. A later provisioning does not replace it.
pub(crate) fn check_new_node_certificates(directory: &Path, description: &Description) -> Result<()> {
    let has_certificate = |node: &NodeDescription| {
        Listener::Api.get_certificate_files(&get_node_directory(directory, &node.name)).certificate_file.exists()
    };
    match &description.api_certificate {
        Some(external) if !description.nodes.iter().all(has_certificate) => check_external_certificate(external),
        _ => Ok(()),
    }
}

impl Deployment {
    /// An action without a response does not count, because the nodes may not have it.
    fn choose_bootstrap_token(&self, record: &ClusterRecord) -> Hash {
        let mut accounts = record.accounts.clone();
        accounts.add_missing_accounts(self.list_accounts());
        let accounts = accounts.list_accounts();
        let operator = find_bootstrap_operator(&accounts).map(|account| &account.spec);
        operator.unwrap_or(&self.inventory.accounts[OPERATOR_NAME]).token_hash
    }

    /// Replaces a `bootstrap_token_hash` that is no longer valid in each `node.toml` that the directory has.
    pub(crate) fn update_bootstrap_token(&self, record: &ClusterRecord) -> Result<()> {
        let token_hash = toml::Value::try_from(self.choose_bootstrap_token(record))?;
        for node in self.list_nodes() {
            let path = get_node_directory(&self.directory, &node.name).join("node.toml");
            if path.try_exists()? {
                let mut config: toml::Table = load_config(&path)?;
                if config.insert("bootstrap_token_hash".into(), token_hash.clone()).as_ref() != Some(&token_hash) {
                    write_private_file(&path, format_toml(NODE_CONFIG_COMMENT, &config)?)?;
                }
            }
        }
        Ok(())
    }
}

impl LockedDeployment {
    pub(crate) fn write_node_files(&self) -> Result<()> {
        let peer_ca_pem = self.load_authority(Listener::Peer)?.certificate_pem;
        let bootstrap_token_hash = self.choose_bootstrap_token(&self.read_record()?);
        let nodes = &self.inventory.description.nodes;
        let removed_names = self.inventory.nodes.keys().filter(|name| nodes.iter().all(|node| node.name != **name));
        let removed_lines: String = removed_names.flat_map(|name| [name, "\n"]).collect();
        for node in nodes {
            let directory = get_node_directory(&self.directory, &node.name);
            for listener in [Listener::Api, Listener::Peer] {
                if !listener.get_certificate_files(&directory).certificate_file.try_exists()? {
                    self.write_certificate(node, listener, DEFAULT_VALID_DAYS)?;
                }
            }
            write_private_file(&directory.join(PEER_CA_FILE), &peer_ca_pem)?;
            write_private_file(&directory.join(REMOVED_NODES_FILE), &removed_lines)?;
            write_toml(
                &directory.join("node.toml"),
                NODE_CONFIG_COMMENT,
                &self.build_node_config(node, bootstrap_token_hash),
            )?;
        }
        Ok(())
    }

    /// Replaces both certificates of the named nodes, or of all if `node_names` is empty. Returns the nodes' names.
    pub fn renew_certificates(&self, node_names: &[String], valid_days: u16) -> Result<Vec<String>> {
        let nodes = &self.inventory.description.nodes;
        for name in node_names {
            ensure_input!(nodes.iter().any(|node| node.name == *name), "the description has no node named {name:?}");
        }
        self.inventory.description.api_certificate.iter().try_for_each(check_external_certificate)?;
        let mut renewed_names = Vec::new();
        for node in nodes.iter().filter(|node| node_names.is_empty() || node_names.contains(&node.name)) {
            self.write_certificate(node, Listener::Api, valid_days)?;
            self.write_certificate(node, Listener::Peer, valid_days)?;
            renewed_names.push(node.name.clone());
        }
        Ok(renewed_names)
    }

    fn write_certificate(&self, node: &NodeDescription, listener: Listener, valid_days: u16) -> Result<()> {
        let description = &self.inventory.description;
        let directory = get_node_directory(&self.directory, &node.name);
        let addresses = match (listener, &description.api_certificate) {
            (Listener::Api, Some(external)) => {
                let (certificate, key) = (read_input(&external.certificate_file)?, read_input(&external.key_file)?);
                let files = listener.get_certificate_files(&directory);
                write_private_file(&files.key_file, key)?;
                return write_private_file(&files.certificate_file, certificate);
            }
            (Listener::Api, None) => description.public_address.iter().chain([&node.api_address]).collect(),
            (Listener::Peer, _) => vec![&node.peer_address],
        };
        let hosts = addresses.into_iter().map(|address| address.host.clone()).collect();
        self.load_authority(listener)?.issue_certificate(&directory, &node.name, hosts, valid_days)
    }

    fn build_node_config(&self, node: &NodeDescription, bootstrap_token_hash: Hash) -> NodeConfig {
        let inventory = &self.inventory;
        NodeConfig {
            format: ConfigFormat::default(),
            cluster_id: inventory.cluster_id.clone(),
            node_id: inventory.nodes[&node.name].id,
            data_directory: node.data_directory.clone().unwrap_or_else(|| "data".into()),
            api_listen_address: node.get_api_listen_address(),
            peer_listen_address: node.get_peer_listen_address(),
            ca_file: PEER_CA_FILE.into(),
            bootstrap_token_hash,
            bootstrap_tokens_file: None,
            assume_no_disk_rollback: inventory.description.assume_no_disk_rollback,
            capacity: node.capacity,
            api_certificate: Listener::Api.get_certificate_files(Path::new("")),
            peer_certificate: Listener::Peer.get_certificate_files(Path::new("")),
            resources: inventory.description.resources.clone(),
            nodes: self.list_nodes(),
        }
    }
}

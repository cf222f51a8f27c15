//! The description of a cluster: the one TOML file that an operator writes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use moefed_platform::file_system::get_parent_directory;
use moefed_platform::load_config;
use moefed_protocol::admin::Role;
use moefed_protocol::config::{ConfigFormat, NodeResources};
use moefed_protocol::limits::{REPLICA_COUNT, validate_name};
use moefed_protocol::{Capacity, Settings};
use serde::{Deserialize, Serialize};

use crate::{InputError, ensure_input};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    pub format: ConfigFormat,
    /// The one address that sites connect to. Without it, sites connect to every node.
    pub public_address: Option<Address>,
    /// What sites trust at `public_address`, if a proxy there presents its own certificate.
    pub public_ca: Option<TrustAnchor>,
    /// A CSV file of site names.
    pub sites_file: Option<PathBuf>,
    /// Where sites keep their state, one subdirectory each. The default is beside the site's configuration.
    pub site_state_directory: Option<PathBuf>,
    #[serde(default)]
    pub assume_no_disk_rollback: bool,
    /// Replaces the API certificates that the cluster's own authority would issue.
    pub api_certificate: Option<ExternalCertificate>,
    #[serde(default, deserialize_with = "Settings::deserialize_strictly")]
    pub settings: Settings,
    #[serde(default)]
    pub resources: NodeResources,
    pub nodes: Vec<NodeDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescription {
    pub name: String,
    pub zone: Option<String>,
    pub capacity: Option<Capacity>,
    pub api_address: Address,
    pub peer_address: Address,
    pub api_listen_address: Option<SocketAddr>,
    pub peer_listen_address: Option<SocketAddr>,
    /// On the node's machine. The default is `data`, beside `node.toml`.
    pub data_directory: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalCertificate {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    pub ca: TrustAnchor,
}

/// `"system"` for the operating system's authorities, or the path of a PEM file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrustAnchor {
    System,
    #[serde(untagged)]
    File(PathBuf),
}

/// `host:port`, with an IPv6 host in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// Without brackets.
    pub host: String,
    pub port: u16,
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let authority = text.parse::<http::uri::Authority>().ok().filter(|_| !text.contains('@'));
        let address = authority.and_then(|authority| {
            let host = authority.host().trim_matches(['[', ']']).to_lowercase();
            Some(Self { host, port: authority.port_u16()? })
        });
        address
            .filter(|address| !address.host.is_empty() && address.port != 0)
            .ok_or_else(|| format!("address is {text:?}, expected host:port, such as \"moefed.example.org:7443\""))
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, self.port).fmt(formatter),
            Err(_) => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

impl NodeDescription {
    pub fn get_api_listen_address(&self) -> SocketAddr {
        self.api_listen_address.unwrap_or(self.api_address.get_default_listen_address())
    }

    pub fn get_peer_listen_address(&self) -> SocketAddr {
        self.peer_listen_address.unwrap_or(self.peer_address.get_default_listen_address())
    }
}

impl Address {
    /// Returns the loopback address for a loopback host, and every interface otherwise.
    fn get_default_listen_address(&self) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port)
    }
}

impl Description {
    /// Reads and checks a description, and makes the paths of its input files absolute.
    pub fn load(path: &Path) -> Result<Self> {
        let mut description: Self = load_config(path)?;
        description.validate().with_context(|| format!("invalid description {path:?}"))?;
        description.resolve_paths(&std::path::absolute(get_parent_directory(path))?);
        Ok(description)
    }

    /// Returns the addresses that a new kit lists.
    pub(crate) fn list_site_addresses(&self) -> Vec<String> {
        match &self.public_address {
            Some(address) => vec![address.to_string()],
            None => self.nodes.iter().map(|node| node.api_address.to_string()).collect(),
        }
    }

    /// Operators bypass the public address, unless an external certificate may name no other.
    pub(crate) fn get_public_address(&self, role: Role) -> Option<String> {
        let address = self.public_address.as_ref()?;
        (role == Role::Site || self.api_certificate.is_some()).then(|| address.to_string())
    }

    /// Returns the authority of the nodes' API certificates, or `None` for the cluster's own.
    pub(crate) fn get_api_anchor(&self) -> Option<&TrustAnchor> {
        self.api_certificate.as_ref().map(|certificate| &certificate.ca)
    }

    /// Returns the authority that a new file of `role` trusts, or `None` for the cluster's own.
    pub(crate) fn get_trust_anchor(&self, role: Role) -> Option<&TrustAnchor> {
        self.get_public_address(role).and(self.public_ca.as_ref()).or(self.get_api_anchor())
    }

    pub(crate) fn has_api_address(&self, address: &str) -> bool {
        let mut addresses = self.nodes.iter().map(|node| &node.api_address).chain(&self.public_address);
        addresses.any(|current| current.to_string() == address)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let mut paths = Vec::from_iter(&mut self.sites_file);
        let mut anchors = Vec::from_iter(&mut self.public_ca);
        if let Some(ExternalCertificate { certificate_file, key_file, ca }) = &mut self.api_certificate {
            paths.extend([certificate_file, key_file]);
            anchors.push(ca);
        }
        for anchor in anchors {
            if let TrustAnchor::File(path) = anchor {
                paths.push(path);
            }
        }
        for path in paths {
            *path = directory.join(&*path);
        }
    }

    pub fn validate(&self) -> Result<()> {
        self.settings.validate().map_err(|error| InputError(error.message))?;
        toml::to_string(&self.settings).map_err(|error| {
            InputError(format!(
                "a new cluster's settings are stored as TOML, which has no null for training_config: {error}"
            ))
        })?;
        let node_count = self.nodes.len();
        ensure_input!(node_count >= REPLICA_COUNT, "the node count is {node_count}, expected at least {REPLICA_COUNT}");
        ensure_input!(self.public_ca.is_none() || self.public_address.is_some(), "public_ca requires public_address");
        let has_zones = self.nodes.iter().any(|node| node.zone.is_some());
        let mut names = BTreeSet::new();
        let mut zones = BTreeMap::new();
        let mut addresses = BTreeSet::new();
        for NodeDescription { name, zone, api_address, peer_address, .. } in &self.nodes {
            validate_name("node", name).map_err(|error| InputError(error.message))?;
            ensure_input!(names.insert(name.to_lowercase()), "two nodes are named {name:?}");
            ensure_input!(zone.is_some() == has_zones, "node {name} has no zone, but other nodes have one");
            if let Some(zone) = zone {
                validate_name("zone", zone).map_err(|error| InputError(error.message))?;
                // A misspelled zone would put two replicas into one real zone.
                let spelling = *zones.entry(zone.trim_end_matches('.').to_lowercase()).or_insert(zone);
                ensure_input!(spelling == zone, "zone {zone:?} of node {name} is also spelled {spelling:?}");
            }
            for address in [api_address, peer_address] {
                ensure_input!(addresses.insert(address), "address {address} of node {name} is used twice");
            }
        }
        Ok(())
    }
}

//! Configurations with default values, which a test overrides with the struct update syntax.

use std::fmt::Display;
use std::time::Duration;

use moefed_client::ClusterSpec;
use moefed_protocol::admin::{AccountSpec, Role};
use moefed_protocol::config::{AdminConfig, CertificateFiles, ConnectionConfig, NodeConfig, SiteConfig, Token};
use moefed_protocol::privacy::PrivacyMode;
use moefed_protocol::{ModelLayout, NodeId, NodeSpec, Settings};

pub const CLUSTER_ID: &str = "test";
pub const OPERATOR: &str = "operator";
pub const AUDITOR: &str = "auditor";

fn build_token(account: &str) -> Token {
    Token(account.into())
}

pub fn format_host(index: impl Display) -> String {
    format!("node-{index}")
}

pub fn parse_node_index(name: &str) -> u32 {
    name.strip_prefix("node-").unwrap().parse().unwrap()
}

/// With a `zone_count` of 0 the node has no zone.
pub fn build_node_spec(index: u32, zone_count: u32) -> NodeSpec {
    NodeSpec {
        id: NodeId(index),
        name: format_host(index),
        zone: index.checked_rem(zone_count).map(|zone| format!("zone-{zone}")),
        api_address: format!("node-{index}:1"),
        peer_address: format!("node-{index}:2"),
    }
}

pub fn list_node_specs(node_count: usize, zone_count: u32) -> Vec<NodeSpec> {
    (0..node_count as u32).map(|index| build_node_spec(index, zone_count)).collect()
}

/// The simulated network uses neither the listen addresses nor the certificates, so their files need not exist.
pub fn build_node_config(node_id: NodeId, nodes: Vec<NodeSpec>) -> NodeConfig {
    let build_files = |path: &str| CertificateFiles { certificate_file: path.into(), key_file: "/key.pem".into() };
    NodeConfig {
        format: Default::default(),
        cluster_id: CLUSTER_ID.into(),
        node_id,
        data_directory: "/data".into(),
        api_listen_address: ([127, 0, 0, 1], 0).into(),
        peer_listen_address: ([127, 0, 0, 1], 0).into(),
        ca_file: "/ca.pem".into(),
        bootstrap_token_hash: build_token(OPERATOR).compute_hash(),
        bootstrap_tokens_file: None,
        capacity: None,
        assume_no_disk_rollback: false,
        api_certificate: build_files("/api.pem"),
        peer_certificate: build_files("/peer.pem"),
        resources: Default::default(),
        nodes,
    }
}

pub fn build_connection_config(node_count: usize) -> ConnectionConfig {
    let addresses = list_node_specs(node_count, 0).into_iter().map(|node| node.api_address).collect();
    ConnectionConfig { addresses, ca_file: None, connect_to_nodes: true }
}

pub fn build_admin_config(connection: ConnectionConfig) -> AdminConfig {
    AdminConfig {
        format: Default::default(),
        cluster_id: CLUSTER_ID.into(),
        study: None,
        operator_token: Some(build_token(OPERATOR)),
        auditor_token: Some(build_token(AUDITOR)),
        connection,
    }
}

pub fn build_site_config(site: &str, connection: ConnectionConfig) -> SiteConfig {
    SiteConfig {
        format: Default::default(),
        cluster_id: CLUSTER_ID.into(),
        site: site.into(),
        study: None,
        token: build_token(site),
        state_directory: "/state".into(),
        connection,
        privacy: PrivacyMode::Consortium.into(),
        agent: Default::default(),
        reviewers: Vec::new(),
    }
}

/// Returns settings under which no deadline passes during a test.
pub fn build_settings() -> Settings {
    Settings { round_duration: Duration::from_secs(86_400), ..Settings::default() }
}

/// The accounts are `sites`, [`OPERATOR`] and [`AUDITOR`].
pub fn build_cluster_spec(
    layout: ModelLayout,
    nodes: Vec<NodeSpec>,
    sites: impl IntoIterator<Item = impl Into<String>>,
    settings: Settings,
) -> ClusterSpec {
    let accounts = (sites.into_iter().map(|name| (name.into(), Role::Site)))
        .chain([(OPERATOR.into(), Role::Operator), (AUDITOR.into(), Role::Auditor)])
        .map(|(name, role)| AccountSpec { token_hash: build_token(&name).compute_hash(), name, role });
    ClusterSpec { layout, nodes, accounts: accounts.collect(), settings }
}

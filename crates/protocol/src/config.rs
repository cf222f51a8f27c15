//! The TOML configuration files of nodes, sites and operators. Relative paths start at the file's directory.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::agent_config::AgentConfig;
use crate::privacy::PrivacyConfig;
use crate::study::DEFAULT_STUDY_NAME;
use crate::{Capacity, Hash, NodeId, NodeSpec};

/// The `format` key of a configuration file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct ConfigFormat(u32);

impl Default for ConfigFormat {
    fn default() -> Self {
        Self(1)
    }
}

impl<'de> Deserialize<'de> for ConfigFormat {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u32::deserialize(deserializer)? {
            1 => Ok(Self(1)),
            format => Err(de::Error::custom(format!("format is {format}, but this release reads format 1"))),
        }
    }
}

/// A bearer token. Its `Debug` output is redacted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(pub String);

impl Token {
    pub fn compute_hash(&self) -> Hash {
        Hash::compute(self.0.as_bytes())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(redacted)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeResources {
    /// Memory for running sums, usually 8 bytes a parameter. Stripes beyond it are summed when their round closes.
    /// The node's cgroup or machine determines the default, which is also the maximum.
    pub sum_memory_bytes: Option<u64>,
    /// Memory for the cache, request bodies and responses together; docs/sizing.md has the details. The default is not
    /// written, because earlier releases refuse a file with this key.
    #[serde(skip_serializing_if = "is_default_buffer_memory")]
    pub buffer_memory_bytes: u64,
    /// Memory for request bodies. Uploads beyond it are refused with a retry hint.
    pub upload_memory_bytes: u64,
    /// Memory for responses that clients have yet to read. Downloads beyond it wait.
    pub download_memory_bytes: u64,
    /// Disk space that chunks never use, in addition to the space that publication needs.
    pub reserved_disk_bytes: u64,
    /// The rate of background repair, from which the node's recent upload rate is subtracted, down to an eighth. What
    /// blocks a round is fetched at once.
    pub repair_bytes_per_second: u64,
    /// The rate at which stored data is read back and verified.
    pub scrub_bytes_per_second: u64,
}

fn is_default_buffer_memory(size_bytes: &u64) -> bool {
    *size_bytes == NodeResources::default().buffer_memory_bytes
}

impl Default for NodeResources {
    fn default() -> Self {
        Self {
            sum_memory_bytes: None,
            buffer_memory_bytes: 288 << 20,
            upload_memory_bytes: 192 << 20,
            download_memory_bytes: 512 << 20,
            reserved_disk_bytes: 256 << 20,
            repair_bytes_per_second: 200 << 20,
            scrub_bytes_per_second: 4 << 20,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub format: ConfigFormat,
    pub cluster_id: String,
    pub node_id: NodeId,
    pub data_directory: PathBuf,
    pub api_listen_address: SocketAddr,
    pub peer_listen_address: SocketAddr,
    /// The authority that signs the certificates of nodes.
    pub ca_file: PathBuf,
    /// Accepted as an operator only while this node has no ledger.
    pub bootstrap_token_hash: Hash,
    /// Where the node records which bootstrap tokens are no longer valid. It is beside the configuration file.
    #[serde(skip)]
    pub bootstrap_tokens_file: Option<PathBuf>,
    /// Lets a majority of voters resume after a power loss without waiting for the rest. It is off because it loses
    /// acknowledged submissions if a disk was restored from a backup or snapshot. Turn it on where that never happens;
    /// see journal/returning-voters.md.
    #[serde(default)]
    pub assume_no_disk_rollback: bool,
    /// Absent unless the description states it, because earlier releases refuse a file with this key.
    pub capacity: Option<Capacity>,
    pub api_certificate: CertificateFiles,
    pub peer_certificate: CertificateFiles,
    #[serde(default)]
    pub resources: NodeResources,
    /// The nodes known when this file was written, including this one. The ledger's list replaces it.
    pub nodes: Vec<NodeSpec>,
}

/// Lists the names of removed nodes, one a line. It is optional, and beside a node's `ca_file`.
pub const REMOVED_NODES_FILE: &str = "removed-nodes.txt";

impl NodeConfig {
    pub fn resolve_paths(&mut self, directory: &Path) {
        self.bootstrap_tokens_file = Some(directory.join("bootstrap-tokens.json"));
        let certificates = [&mut self.api_certificate, &mut self.peer_certificate];
        let certificate_paths =
            certificates.into_iter().flat_map(|files| [&mut files.certificate_file, &mut files.key_file]);
        for path in certificate_paths.chain([&mut self.data_directory, &mut self.ca_file]) {
            *path = directory.join(&*path);
        }
    }
}

/// How a client reaches the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionConfig {
    /// `host:port` of nodes or of a load balancer.
    pub addresses: Vec<String>,
    /// Without it, the operating system's authorities are trusted.
    pub ca_file: Option<PathBuf>,
    /// Sends each stripe's traffic to its replicas. If false, only `addresses` are used.
    #[serde(default)]
    pub connect_to_nodes: bool,
}

impl ConnectionConfig {
    fn resolve_paths(&mut self, directory: &Path) {
        self.ca_file = self.ca_file.take().map(|path| directory.join(path));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    pub format: ConfigFormat,
    pub cluster_id: String,
    pub site: String,
    /// Absent for the default study.
    pub study: Option<String>,
    pub token: Token,
    /// Holds the spool, the stripe cache and the highest version seen.
    pub state_directory: PathBuf,
    pub connection: ConnectionConfig,
    /// An empty section is omitted, so that release 0.1.0 can read the kit.
    #[serde(default, skip_serializing_if = "crate::is_default", deserialize_with = "PrivacyConfig::deserialize_valid")]
    pub privacy: PrivacyConfig,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub agent: AgentConfig,
    /// Only the hospital adds these: no moefed command writes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reviewers: Vec<crate::package::Reviewer>,
}

impl SiteConfig {
    pub fn get_study(&self) -> &str {
        self.study.as_deref().unwrap_or(DEFAULT_STUDY_NAME)
    }

    /// Returns the directory of the study's own files. The default study's are where every release has them.
    pub fn get_study_directory(&self) -> PathBuf {
        match self.get_study() {
            DEFAULT_STUDY_NAME => self.state_directory.clone(),
            study => self.state_directory.join("studies").join(study),
        }
    }

    pub fn get_agent_directory(&self) -> PathBuf {
        self.state_directory.join("agent")
    }

    pub fn get_agent_study_directory(&self) -> PathBuf {
        self.get_agent_directory().join("studies").join(self.get_study())
    }

    pub fn resolve_paths(&mut self, directory: &Path) {
        self.state_directory = directory.join(&self.state_directory);
        let key_file = self.privacy.key_file.take().unwrap_or_else(|| format!("{}.key", self.site).into());
        self.privacy.key_file = Some(directory.join(key_file));
        self.agent.resolve_paths(directory);
        self.connection.resolve_paths(directory);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    pub format: ConfigFormat,
    pub cluster_id: String,
    /// Absent for the default study.
    pub study: Option<String>,
    pub operator_token: Option<Token>,
    pub auditor_token: Option<Token>,
    pub connection: ConnectionConfig,
}

impl AdminConfig {
    pub fn get_study(&self) -> &str {
        self.study.as_deref().unwrap_or(DEFAULT_STUDY_NAME)
    }

    pub fn resolve_paths(&mut self, directory: &Path) {
        self.connection.resolve_paths(directory);
    }
}

//! The configuration of one node, and size limits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::Transport;
use moefed_protocol::NodeId;
use moefed_rpc::Rpc;

/// The largest encoded command.
pub const MAX_COMMAND_BYTES: usize = 128 << 20;
/// The payload at which a batch of log entries, a snapshot page or an archive page ends.
pub(crate) const PAGE_BYTES: usize = 512 << 10;
/// The largest request body that a peer sends.
pub const MAX_PEER_BODY_BYTES: usize = MAX_COMMAND_BYTES + 2 * PAGE_BYTES;

#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub node_id: u32,
    /// Requests and directories that carry another id are refused.
    pub cluster_id: String,
    /// This node's `host:port`.
    pub peer_address: String,
    /// Peers to ask for the cluster when the directory is empty or old. May include `peer_address`.
    pub seed_addresses: Vec<String>,
    pub directory: PathBuf,
    /// Lets a majority resume after a power loss without an operator while a voter stays missing. Off by default,
    /// because a disk restored from an older image can then lose committed entries. Turn it on where disks are never
    /// restored from snapshots or backups. See journal/returning-voters.md.
    pub assume_no_disk_rollback: bool,
    pub tuning: Tuning,
}

impl ConsensusConfig {
    pub fn create_rpc(&self, transport: Arc<dyn Transport>) -> Arc<Rpc> {
        Rpc::new(&self.cluster_id, NodeId(self.node_id), &self.peer_address, transport)
    }
}

/// Settings that affect timing and resource use, never safety.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub heartbeat_interval: Duration,
    /// A voter campaigns after 1 to 1.2 times this long without a message from the leader.
    pub election_timeout: Duration,
    /// The longest that a proposal or a read barrier takes.
    pub request_timeout: Duration,
    /// A snapshot is due after this many entries or `snapshot_log_bytes`, whichever comes first, but not before the
    /// log has grown by half the size of the previous snapshot.
    pub snapshot_entry_count: u64,
    pub snapshot_log_bytes: u64,
    /// Entries kept behind a snapshot, so that a node that lags slightly needs no snapshot.
    pub retained_entry_count: u64,
    pub segment_bytes: u64,
    /// The pause between two verifications of the whole archive.
    pub archive_scrub_interval: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_millis(800),
            request_timeout: Duration::from_secs(5),
            snapshot_entry_count: 2048,
            snapshot_log_bytes: 16 << 20,
            retained_entry_count: 512,
            segment_bytes: 4 << 20,
            archive_scrub_interval: Duration::from_secs(6 * 3600),
        }
    }
}

//! The components of a node, which its handlers and background tasks share. No component imports this module.

use std::sync::Arc;

use moefed_consensus::Member;
use moefed_ledger::Ledger;
use moefed_platform::FileSystem;
use moefed_protocol::config::NodeConfig;
use moefed_protocol::{NodeId, NodeSpec};
use moefed_rpc::Rpc;

use crate::admission::Admission;
use crate::certificates::KnownExpiries;
use crate::cluster_view::ViewTracker;
use crate::data_path::DataPathMonitor;
use crate::expert_advice::RecentRounds;
use crate::hold_requests::HoldRequests;
use crate::idle_sites::RecentSyncs;
use crate::load::Load;
use crate::peer_filter::PeerFilter;
use crate::replicated_ledger::ReplicatedLedger;
use crate::request_metrics::RequestMetrics;
use crate::response_cache::ResponseCache;
use crate::shard::Shard;
use crate::shutdown::Shutdown;
use crate::upload_activity::UploadActivity;

pub(crate) type NodeContext = Arc<Components>;

pub(crate) struct Components {
    pub config: NodeConfig,
    pub file_system: Arc<dyn FileSystem>,
    /// Sends through `peer_filter`.
    pub rpc: Arc<Rpc>,
    pub peer_filter: Arc<PeerFilter>,
    pub ledger: Arc<ReplicatedLedger>,
    pub shard: Shard,
    pub view: ViewTracker,
    pub admission: Admission,
    pub responses: ResponseCache,
    pub recent_rounds: RecentRounds,
    pub load: Load,
    pub upload_activity: UploadActivity,
    pub recent_syncs: RecentSyncs,
    pub hold_requests: HoldRequests,
    pub metrics: RequestMetrics,
    pub known_expiries: KnownExpiries,
    pub shutdown: Shutdown,
    pub data_path: DataPathMonitor,
    /// The start of [`crate::probes::NodeReport::write_blocked_duration`].
    pub write_blocked_since: parking_lot::Mutex<Option<tokio::time::Instant>>,
}

impl Components {
    /// Returns the ledger's nodes, and the removed nodes that Raft's membership still contains. While this node has no
    /// ledger, returns the nodes of its configuration.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        self.ledger.read(|ledger| {
            let mut nodes = Vec::from_iter(ledger.iterate_nodes().map(|node| node.spec.clone()));
            if nodes.is_empty() {
                return self.config.nodes.clone();
            }
            let members = self.ledger.consensus.list_committed_members().into_iter();
            let removed_members = members.filter(|member| ledger.get_node(NodeId(member.node_id)).is_none());
            nodes.extend(removed_members.map(|member| self.build_removed_spec(ledger, member)));
            nodes
        })
    }

    /// Raft has only the id and the peer address of a node.
    fn build_removed_spec(&self, ledger: &Ledger, member: Member) -> NodeSpec {
        let id = NodeId(member.node_id);
        let added_nodes = self.peer_filter.added_nodes.lock();
        let mut known_specs = ledger.get_removed_nodes().iter().chain(&self.config.nodes).chain(added_nodes.iter());
        known_specs.find(|spec| spec.id == id).cloned().unwrap_or_else(|| NodeSpec {
            id,
            name: member.peer_address.clone(),
            zone: None,
            api_address: String::new(),
            peer_address: member.peer_address,
        })
    }
}

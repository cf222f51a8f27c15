//! The components of a node, which its handlers and background tasks share. No component imports this module.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use moefed_blobs::PeerHealth;
use moefed_consensus::Member;
use moefed_ledger::Ledger;
use moefed_platform::FileSystem;
use moefed_protocol::config::NodeConfig;
use moefed_protocol::{NodeId, NodeSpec, StudyIndex};
use moefed_rpc::Rpc;
use tokio::sync::watch;

use crate::admission::Admission;
use crate::certificates::KnownExpiries;
use crate::cluster_view::ViewTracker;
use crate::data_path::DataPathMonitor;
use crate::expert_advice::RecentRounds;
use crate::hold_requests::HoldRequests;
use crate::idle_sites::RecentSyncs;
use crate::load::{ApiLag, Load};
use crate::peer_filter::PeerFilter;
use crate::replicated_ledger::ReplicatedLedger;
use crate::request_metrics::RequestMetrics;
use crate::response_cache::ResponseCache;
use crate::shard::Shard;
use crate::shutdown::Shutdown;
use crate::upload_activity::UploadActivity;

/// What a handler or a task has: one study's components and, through [`Deref`], the node's.
pub(crate) type NodeContext = Arc<Components>;

/// What all studies on a node share.
pub(crate) struct NodeComponents {
    pub config: NodeConfig,
    pub file_system: Arc<dyn FileSystem>,
    pub peer_filter: Arc<PeerFilter>,
    pub known_expiries: KnownExpiries,
    pub shutdown: Shutdown,
    pub data_path: DataPathMonitor,
    pub api_lag: ApiLag,
    /// The start of [`crate::probes::NodeReport::write_blocked_duration`].
    pub write_blocked_since: parking_lot::Mutex<Option<tokio::time::Instant>>,
    /// The studies that run on this node.
    pub study_contexts: parking_lot::RwLock<BTreeMap<StudyIndex, Weak<Components>>>,
}

pub(crate) struct Components {
    pub node: Arc<NodeComponents>,
    /// Sends through `peer_filter`.
    pub rpc: Arc<Rpc>,
    pub ledger: Arc<ReplicatedLedger>,
    pub shard: Shard,
    pub view: ViewTracker,
    pub admission: Admission,
    pub metrics: RequestMetrics,
    pub responses: ResponseCache,
    pub recent_rounds: RecentRounds,
    pub load: Load,
    pub upload_activity: UploadActivity,
    pub recent_syncs: RecentSyncs,
    pub site_contacts: crate::site_states::SiteContacts,
    pub hold_requests: HoldRequests,
}

impl Deref for Components {
    type Target = NodeComponents;

    fn deref(&self) -> &NodeComponents {
        &self.node
    }
}

impl NodeComponents {
    /// Returns the default study's first.
    pub fn list_study_contexts(&self) -> Vec<NodeContext> {
        self.study_contexts.read().values().filter_map(Weak::upgrade).collect()
    }

    /// Returns the bytes of weights that this node has served in the studies that it runs.
    pub fn count_served_bytes(&self) -> u64 {
        self.list_study_contexts().iter().map(|study| study.shard.get_report().served_weights_bytes).sum()
    }

    pub fn find_study_context(&self, study: StudyIndex) -> Option<NodeContext> {
        self.study_contexts.read().get(&study)?.upgrade()
    }
}

impl Components {
    pub fn create_context(
        node: Arc<NodeComponents>,
        ledger: Arc<ReplicatedLedger>,
        rpc: Arc<Rpc>,
        admission: Admission,
        start_shard: impl FnOnce(watch::Receiver<PeerHealth>) -> Shard,
    ) -> NodeContext {
        let view = ViewTracker::default();
        let context = Arc::new(Self {
            shard: start_shard(view.subscribe_health()),
            metrics: Default::default(),
            responses: Default::default(),
            recent_rounds: Default::default(),
            load: Default::default(),
            upload_activity: Default::default(),
            recent_syncs: Default::default(),
            site_contacts: Default::default(),
            hold_requests: Default::default(),
            node,
            rpc,
            ledger,
            view,
            admission,
        });
        context.study_contexts.write().insert(context.ledger.study, Arc::downgrade(&context));
        context
    }

    pub fn is_default_study(&self) -> bool {
        self.ledger.study == StudyIndex::DEFAULT
    }

    /// Returns the ledger's nodes, and the removed nodes that Raft's membership still contains. While this node has no
    /// ledger, returns the nodes of its configuration.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        self.ledger.read_cluster(|ledger| {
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

//! Opens a node's data directory and starts its components.

use std::sync::Arc;

use axum::Router;
use moefed_consensus::{Consensus, ConsensusConfig, Tuning};
use moefed_platform::process::{run_blocking, spawn, spawn_essential};
use moefed_platform::{FileSystem, Transport};
use moefed_protocol::StudyIndex;
use moefed_protocol::config::NodeConfig;
use moefed_store::{Store, StoreOptions};

use crate::admission::{Admission, validate_budgets};
use crate::api::bootstrap_token::BootstrapTokens;
use crate::api::restored_version::track_restored_version;
use crate::controller::Controller;
use crate::error::NodeError;
use crate::fencing::{
    load_restore_record, move_superseded_data, read_rejected_incarnations, read_superseding_version, send_notices,
};
use crate::node::{Components, NodeComponents, NodeContext};
use crate::peer_filter::PeerFilter;
use crate::replicated_ledger::ReplicatedLedger;
use crate::shard::{LedgerView, LocalChunkLists, Shard, ShardStorage};
use crate::studies::{StudyRouters, Supervisor, get_chunk_lists_path};
use crate::{api, certificates, divergence, peer};

/// Internal sizes and intervals. Tests shrink them, so that a short run takes snapshots and fills segments.
#[derive(Clone, Debug, Default)]
pub struct NodeTuning {
    pub consensus: Tuning,
    pub store: StoreOptions,
    /// The node panics if its ledger breaks an invariant. The check reads every manifest after each entry.
    pub checks_invariants: bool,
}

/// A running node. Its background tasks run until the process ends.
#[derive(Clone)]
pub struct Node {
    /// That of the default study.
    pub(crate) context: NodeContext,
    routers: StudyRouters,
}

impl Node {
    /// Returns without waiting for any other node, unless the ledger is unreadable.
    pub async fn start(
        config: NodeConfig,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self, NodeError> {
        Self::start_with_tuning(config, NodeTuning::default(), file_system, transport).await
    }

    pub async fn start_with_tuning(
        mut config: NodeConfig,
        tuning: NodeTuning,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Self, NodeError> {
        let bootstrap_tokens = BootstrapTokens::load(&config, file_system.clone()).await?;
        config.bootstrap_token_hash = bootstrap_tokens.current_hash;
        let own_spec = config.nodes.iter().find(|spec| spec.id == config.node_id);
        let own_spec = own_spec
            .ok_or_else(|| NodeError::InvalidConfig(format!("nodes has no entry for node_id {}", config.node_id)))?;
        validate_budgets(&config.resources).map_err(NodeError::InvalidConfig)?;
        let (disk, data_directory) = (file_system.clone(), config.data_directory.clone());
        let moved = run_blocking(move || {
            move_superseded_data(&*disk, &data_directory)
                .and_then(|()| read_superseding_version(&*disk, &data_directory))
                .map(|version| (version, read_rejected_incarnations(&*disk, &data_directory)))
        })
        .await;
        let (superseding_version, rejected_incarnations) =
            moved.map_err(|source| NodeError::Io { action: format!("open {:?}", config.data_directory), source })?;
        divergence::check_marker(&config, file_system.clone()).await?;
        let peer_filter = PeerFilter::new(transport, rejected_incarnations);
        superseding_version.into_iter().for_each(|version| _ = peer_filter.superseding_version.set(version));
        let consensus_config = ConsensusConfig {
            node_id: config.node_id.0,
            cluster_id: config.cluster_id.clone(),
            peer_address: own_spec.peer_address.clone(),
            seed_addresses: config.nodes.iter().map(|spec| spec.peer_address.clone()).collect(),
            directory: config.data_directory.join("ledger"),
            assume_no_disk_rollback: config.assume_no_disk_rollback,
            tuning: tuning.consensus,
        };
        // The store's lock keeps a second process out of the data directory. Its segments change only once the ledger
        // has shown that the directory is this node's.
        let store_directory = Store::lock_directory(file_system.clone(), config.data_directory.join("store")).await?;
        let rpc = consensus_config.create_rpc(peer_filter.clone());
        let startup_rpc = consensus_config.create_rpc(peer_filter.create_startup_filter());
        let consensus = Consensus::start(consensus_config, file_system.clone(), rpc.clone(), &startup_rpc).await?;
        let ledger = ReplicatedLedger::start(consensus);
        peer_filter.read_incarnation.get_or_init(|| ledger.consensus.create_incarnation_reader());
        let store = Store::open_locked(store_directory, tuning.store).await?;
        let lists_path = get_chunk_lists_path(&config.data_directory, StudyIndex::DEFAULT);
        let chunk_lists = LocalChunkLists::open(file_system.clone(), lists_path).await;
        let (resources, storage) = (config.resources.clone(), ShardStorage::start(&config.resources, store));
        let node = Arc::new(NodeComponents {
            known_expiries: Default::default(),
            shutdown: Default::default(),
            data_path: Default::default(),
            api_lag: Default::default(),
            write_blocked_since: Default::default(),
            study_contexts: Default::default(),
            config,
            file_system,
            peer_filter,
        });
        let admission = Admission::new(&resources, &storage.cache);
        let start_shard = |health| Shard::start(&resources, storage, chunk_lists, ledger.clone(), rpc.clone(), health);
        let context = Components::create_context(node, ledger.clone(), rpc.clone(), admission, start_shard);
        load_restore_record(&context).await;
        peer::register_handlers(&context);
        let controller = Controller::start(&context, None);
        spawn_essential(divergence::monitor_digests(context.clone()));
        context.shard.spawn_ledger_tasks(&context.ledger, tuning.checks_invariants);
        spawn_essential(crate::round_trips::measure_round_trips(context.clone()));
        spawn_essential(crate::data_path::run_tests(context.clone()));
        spawn(send_notices(context.clone()));
        spawn(bootstrap_tokens.track_changes(context.clone()));
        spawn(track_restored_version(context.clone()));
        spawn(peer::track_removed_nodes(context.clone()));
        spawn(certificates::log_expiry_warnings(context.clone()));
        let (routers, checks_invariants) = (StudyRouters::default(), tuning.checks_invariants);
        Supervisor { context: context.clone(), controller, routers: routers.clone(), checks_invariants }.start().await;
        Ok(Self { context, routers })
    }

    /// Returns, within about three seconds, once the process can end without delaying a client or another node.
    pub async fn drain_requests(&self) {
        crate::shutdown::drain_node(&self.context).await;
    }

    /// Returns read access to this node's copy of the ledger, for checks from within the process.
    pub fn get_ledger_view(&self) -> Arc<dyn LedgerView> {
        self.context.ledger.clone()
    }

    /// Returns the router for sites, operators and auditors.
    pub fn get_api_router(&self) -> Router {
        api::build_router(self.context.clone(), self.routers.clone())
    }

    /// Returns the router for other nodes. It authenticates nobody: its listener must require a node's certificate.
    pub fn get_peer_router(&self) -> Router {
        peer::build_router(self.context.clone())
    }
}

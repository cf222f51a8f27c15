//! This node's instance of Raft, with its storage and its calls to peers. It knows none of the components above it.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use moefed_platform::{FileSystem, process};
use moefed_protocol::{ApiError, NodeId};
use moefed_rpc::{Method, Recipient, Rpc};
use openraft::async_runtime::WatchReceiver;
use openraft::{Raft, ServerState, SnapshotPolicy, StorageHelper};
use tokio::time::sleep;

use crate::leader_tracker::LeaderTracker;
use crate::network::Network;
use crate::raft_types::Types;
use crate::report::LogSummary;
use crate::storage::{StateStore, Storage};
use crate::unreadable_ledger::open_storage;
use crate::{ConsensusConfig, ConsensusError, StateMachine};

/// The period of the tasks that compare observed with desired state.
pub(crate) const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type RaftHandle<M> = Raft<Types, StateStore<M>>;

pub(crate) struct LocalRaft<M: StateMachine> {
    pub config: ConsensusConfig,
    pub storage: Storage<M>,
    pub network: Network,
    pub leader: LeaderTracker,
    /// Set when recovery ends. Until then the node neither votes nor acknowledges.
    pub raft: OnceLock<RaftHandle<M>>,
    /// The process is about to end, so it does not campaign.
    pub is_stopping: AtomicBool,
    raft_config: Arc<openraft::Config>,
}

impl<M: StateMachine> LocalRaft<M> {
    /// Also returns what the directory holds.
    pub async fn open(
        config: ConsensusConfig,
        file_system: Arc<dyn FileSystem>,
        rpc: Arc<Rpc>,
        startup_rpc: &Rpc,
    ) -> Result<(Arc<Self>, LogSummary), ConsensusError> {
        let raft_config = Arc::new(build_raft_config(&config)?);
        let storage = open_storage::<M>(&config, file_system, startup_rpc).await?;
        // This also applies the entries that are known to be committed, so that status works without a quorum.
        let stored_state = StorageHelper::new(&mut storage.log.clone(), &mut storage.state.clone())
            .with_id(config.node_id)
            .get_initial_state()
            .boxed()
            .await
            .map_err(|error| ConsensusError::Io {
                path: config.directory.clone(),
                source: std::io::Error::other(error),
            })?;
        let stored_log = LogSummary::from_raft_state(config.node_id, &stored_state);
        let network = Network { rpc, election_timeout: config.tuning.election_timeout, control: Arc::default() };
        let (leader, raft, is_stopping) = Default::default();
        Ok((Arc::new(Self { config, storage, network, leader, raft, is_stopping, raft_config }), stored_log))
    }

    pub async fn start_raft(&self) -> &RaftHandle<M> {
        let (log, state) = (self.storage.log.clone(), self.storage.state.clone());
        // Boxed, because the nesting of openraft's futures would exceed the compiler's default recursion limit.
        match Raft::new(self.config.node_id, self.raft_config.clone(), self.network.clone(), log, state).boxed().await {
            Ok(raft) => self.raft.get_or_init(|| raft),
            Err(error) => process::abort_process(&format!("cannot start Raft: {error}")),
        }
    }

    /// A restarted peer needs this summary, so it must not wait for this node's disk.
    pub async fn summarize_log(&self, raft: &RaftHandle<M>) -> Result<LogSummary, ConsensusError> {
        let (node_id, log, is_blocked) = (self.config.node_id, self.storage.log.clone(), self.is_write_blocked());
        let summary = raft.with_raft_state(move |state| {
            let mut summary = LogSummary::from_raft_state(node_id, state);
            if is_blocked && state.server_state != ServerState::Leader {
                summary.omit_unflushed_entries(&state.membership_state, log.get_acknowledgement_bound());
            }
            summary
        });
        tokio::select! {
            biased;
            summary = summary => summary.map_err(ConsensusError::from_cause),
            summary = self.summarize_blocked_log() => summary,
        }
    }

    fn is_write_blocked(&self) -> bool {
        self.storage.is_disk_full() || self.storage.has_stalled_write()
    }

    /// Returns only while Raft's core task cannot write a new ballot. This node then does not lead, and has sent nothing
    /// that its storage does not reflect.
    async fn summarize_blocked_log(&self) -> Result<LogSummary, ConsensusError> {
        let (mut log, mut state) = (self.storage.log.clone(), self.storage.state.clone());
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let Some(ballot) = log.get_unflushed_ballot().filter(|_| self.is_write_blocked()) else { continue };
            let membership = StorageHelper::new(&mut log, &mut state).get_membership().boxed().await;
            let membership = membership.map_err(ConsensusError::from_cause)?;
            let mut summary = LogSummary::new(self.config.node_id, ballot, log.get_last_log_id(), &membership);
            summary.omit_unflushed_entries(&membership, log.get_acknowledgement_bound());
            if log.get_unflushed_ballot() == Some(ballot) {
                return Ok(summary);
            }
        }
    }

    pub async fn compact_log(&self, raft: &RaftHandle<M>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if self.storage.state.is_snapshot_due(&self.config.tuning) {
                // `monitor_leadership` handles a stopped Raft.
                let _ = raft.trigger().snapshot().await;
            }
        }
    }

    pub async fn wait_for_applied(&self, index: u64) {
        let mut applied = self.storage.state.subscribe_applied();
        applied.wait_for(|applied_index| *applied_index >= index).await.expect("the node owns the sender");
    }

    pub fn get_raft(&self) -> Result<&RaftHandle<M>, ConsensusError> {
        self.raft
            .get()
            .ok_or_else(|| ConsensusError::Unavailable(format!("node {} is recovering", self.config.node_id)))
    }

    /// Returns the ids and addresses of the other members, voters first.
    pub fn list_peers(&self) -> Vec<(u32, String)> {
        let Some(raft) = self.raft.get() else { return Vec::new() };
        let stored = raft.server_metrics().borrow_watched().membership_config.clone();
        let voter_ids: BTreeSet<u32> = stored.membership().voter_ids().collect();
        let mut peers: Vec<_> = stored.membership().nodes().filter(|(id, _)| **id != self.config.node_id).collect();
        peers.sort_by_key(|(node_id, _)| !voter_ids.contains(node_id));
        peers.into_iter().map(|(node_id, peer)| (*node_id, peer.address.clone())).collect()
    }

    pub async fn call_peer<Request, Response>(
        &self,
        address: &str,
        node_id: Option<u32>,
        method: &Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, ConsensusError> {
        let recipient = Recipient { address, node_id: node_id.map(NodeId) };
        let result = self.network.rpc.call_node(recipient, method, request, timeout).await;
        result.map_err(|error| ConsensusError::Unavailable(format!("{address}: {error}")))
    }

    pub fn register_handler<C: Send + Sync + 'static, Request: 'static, Response: 'static, F>(
        &self,
        method: Method<Request, Response>,
        component: &Arc<C>,
        handle: impl Fn(Arc<C>, Request, String) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Response, ConsensusError>> + Send + 'static,
    {
        self.network.rpc.register_handler(method, component, move |component, request, sender_address| {
            handle(component, request, sender_address).map_err(|error| ApiError::unavailable(error.into_cause()))
        });
    }
}

fn build_raft_config(config: &ConsensusConfig) -> Result<openraft::Config, ConsensusError> {
    // openraft uses `election_timeout_max` as the time for which a follower refuses other candidates. It must end
    // before the first campaign.
    let lease_millis = config.tuning.election_timeout.as_millis() as u64 * 15 / 16;
    openraft::Config {
        cluster_name: config.cluster_id.clone(),
        heartbeat_interval: config.tuning.heartbeat_interval.as_millis() as u64,
        election_timeout_min: lease_millis.saturating_sub(1),
        election_timeout_max: lease_millis,
        // `election` starts a follower's campaigns, because a node below its floor must not vote for itself.
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Safe only together with `recovery`.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: config.tuning.retained_entry_count,
        max_payload_entries: 1024,
        api_channel_size: Some(4096),
        backoff: Some("25ms 50ms ...250ms".into()),
        ..openraft::Config::default()
    }
    .validate()
    .map_err(|error| ConsensusError::InvalidConfig(error.to_string()))
}

//! The state that the tasks of one node share, and the order in which those tasks start.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use moefed_platform::{FileSystem, Transport, process};
use openraft::async_runtime::WatchReceiver;
use openraft::{Raft, SnapshotPolicy, StorageHelper};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::forwarding::ReadIndexBatcher;
use crate::leadership::LeaderTracker;
use crate::network::Network;
use crate::peer::PeerClient;
use crate::raft_types::{Types, Vote};
use crate::recovery::{LogSummary, Recovery};
use crate::storage::{StateStore, Storage};
use crate::{ConsensusConfig, ConsensusError, StateMachine};

/// The period of the tasks that compare observed with desired state.
pub(crate) const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type RaftHandle<M> = Raft<Types, StateStore<M>>;

pub(crate) struct Node<M: StateMachine> {
    pub config: Arc<ConsensusConfig>,
    pub storage: Storage<M>,
    pub network: Network,
    pub recovery: Recovery,
    pub leader: LeaderTracker,
    /// Set when recovery ends. Until then the node neither votes nor acknowledges.
    pub raft: OnceLock<RaftHandle<M>>,
    /// Whether this process has reached its floor durably and has passed a read barrier.
    pub has_caught_up: AtomicBool,
    pub excluded_parent_ids: Mutex<BTreeSet<u32>>,
    pub barrier_batcher: ReadIndexBatcher,
    pub quorum_check_batcher: ReadIndexBatcher,
    /// The pages received so far of the snapshot that the leader with this vote is sending.
    pub partial_snapshot: Mutex<Option<(Vote, Vec<u8>)>>,
}

impl<M: StateMachine> Node<M> {
    pub async fn start(
        config: ConsensusConfig,
        file_system: Arc<dyn FileSystem>,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>, ConsensusError> {
        let raft_config = build_raft_config(&config)?;
        let storage = Storage::<M>::open(&config, file_system).await?;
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
        let config = Arc::new(config);
        let node = Arc::new(Self {
            network: Network { client: PeerClient { config: config.clone(), transport }, control: Arc::default() },
            config,
            storage,
            recovery: Recovery::new(stored_log),
            leader: LeaderTracker::default(),
            raft: OnceLock::new(),
            has_caught_up: AtomicBool::new(false),
            excluded_parent_ids: Mutex::default(),
            barrier_batcher: ReadIndexBatcher::default(),
            quorum_check_batcher: ReadIndexBatcher::default(),
            partial_snapshot: Mutex::default(),
        });
        process::spawn_essential(node.clone().run_tasks(raft_config));
        Ok(node)
    }

    async fn run_tasks(self: Arc<Self>, raft_config: openraft::Config) {
        self.recover_promises().await;
        let (log, state) = (self.storage.log.clone(), self.storage.state.clone());
        // Boxed, because the nesting of openraft's futures would exceed the compiler's default recursion limit.
        let start = Raft::new(self.config.node_id, Arc::new(raft_config), self.network.clone(), log, state).boxed();
        let raft = match start.await {
            Ok(raft) => self.raft.get_or_init(|| raft),
            Err(error) => process::abort_process(&format!("cannot start Raft: {error}")),
        };
        futures::future::join_all([
            self.monitor_leadership(raft).boxed(),
            self.catch_up().boxed(),
            self.converge_membership(raft).boxed(),
            self.compact_log(raft).boxed(),
            self.repair_archive().boxed(),
            self.scrub_archive().boxed(),
        ])
        .await;
    }

    async fn catch_up(&self) {
        self.wait_for_floor().await;
        while self.wait_for_read_barrier().await.is_err() {}
        self.storage.log.flush_changes().await;
        self.has_caught_up.store(true, Ordering::Relaxed);
        self.storage.archive.enable_compaction();
        tracing::info!(applied_index = self.storage.state.get_applied_index(), "the ledger has caught up");
    }

    async fn compact_log(&self, raft: &RaftHandle<M>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if self.storage.state.is_snapshot_due(&self.config.tuning) {
                // `monitor_leadership` handles a stopped Raft.
                let _ = raft.trigger().snapshot().await;
            }
        }
    }

    pub fn get_raft(&self) -> Result<&RaftHandle<M>, ConsensusError> {
        self.raft
            .get()
            .ok_or_else(|| ConsensusError::Unavailable(format!("node {} is recovering", self.config.node_id)))
    }

    /// Returns the addresses of the other members, voters first.
    pub fn list_member_addresses(&self) -> Vec<String> {
        let Some(raft) = self.raft.get() else { return Vec::new() };
        let stored = raft.server_metrics().borrow_watched().membership_config.clone();
        let voter_ids: BTreeSet<u32> = stored.membership().voter_ids().collect();
        let mut peers: Vec<_> = stored.membership().nodes().filter(|(id, _)| **id != self.config.node_id).collect();
        peers.sort_by_key(|(node_id, _)| !voter_ids.contains(node_id));
        peers.into_iter().map(|(_, peer)| peer.address.clone()).collect()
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
        // `leadership` starts every campaign, because a node below its floor must not vote for itself.
        enable_elect: false,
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

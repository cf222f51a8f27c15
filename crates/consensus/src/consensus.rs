//! The public handle of one node.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use moefed_platform::FileSystem;
use moefed_platform::process::spawn_essential;
use moefed_rpc::Rpc;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::archive_repair::ArchiveRepairer;
use crate::creation::ClusterCreator;
use crate::election::ElectionTimer;
use crate::forwarding::{Forwarder, encode_command};
use crate::leader_probe::probe_silent_leaders;
use crate::local_raft::LocalRaft;
use crate::membership::{MAX_LAG_ENTRY_COUNT, MembershipDriver};
use crate::read_barrier::BarrierReader;
use crate::receiver::RaftReceiver;
use crate::recovery::Recovery;
use crate::storage::RecordHash;
use crate::{ArchiveStatus, ConsensusConfig, ConsensusError, Member, StateMachine};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsensusStatus {
    /// `None` while this node hears no leader, or leads without a quorum.
    pub leader: Option<u32>,
    pub is_leader: bool,
    /// This node hears the leader, but its proposals or read barriers get no response.
    #[serde(default)]
    pub is_forwarding_stalled: bool,
    /// The node has caught up, has verified its whole archive, is in its desired role, and sees no membership change in
    /// progress. It is then safe to restart the next node.
    pub has_settled_role: bool,
    /// The nodes without which this restarted node cannot resume, unless [`Consensus::resume_on_majority`] is called.
    pub waiting_for: Vec<u32>,
    /// A quorum of the voters has answered this node. It has a meaning only with `waiting_for`.
    #[serde(default)]
    pub has_polled_quorum: bool,
    /// Empty while the node is recovering.
    pub voters: Vec<u32>,
    pub term: u64,
    pub applied_index: u64,
    /// The size of the log's files.
    pub log_bytes: u64,
    pub snapshot_bytes: u64,
    /// The missing and the lost records of `archive`. Nodes of release 0.1.0 require this field.
    pub missing_archive_record_count: u64,
    #[serde(default)]
    pub archive: ArchiveStatus,
    /// A write of the log, the snapshot or the archive waits for free blocks or inodes.
    #[serde(default)]
    pub is_disk_full: bool,
    /// Such a write hangs in the file system.
    #[serde(default)]
    pub has_stalled_write: bool,
    /// This process has yet to write the log up to an entry that was committed after its start.
    #[serde(default)]
    pub is_catching_up: bool,
}

/// One node of a replicated state machine. Its tasks run until the process ends.
#[derive(Clone)]
pub struct Consensus<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    recovery: Arc<Recovery<M>>,
    forwarder: Arc<Forwarder<M>>,
    barrier_reader: Arc<BarrierReader<M>>,
    membership: Arc<MembershipDriver<M>>,
    archive_repairer: Arc<ArchiveRepairer<M>>,
    creator: Arc<ClusterCreator<M>>,
    _receiver: Arc<RaftReceiver<M>>,
    /// Whether this process has reached its floor durably and has passed a read barrier.
    has_caught_up: Arc<AtomicBool>,
}

impl<M: StateMachine> Consensus<M> {
    /// Loads the directory, and registers the handlers with `rpc`. It waits for peers only if the log or the snapshot is
    /// unreadable, and then calls them through `startup_rpc`, which must not depend on the result.
    pub async fn start(
        config: ConsensusConfig,
        file_system: Arc<dyn FileSystem>,
        rpc: Arc<Rpc>,
        startup_rpc: &Rpc,
    ) -> Result<Self, ConsensusError> {
        let (local, stored_log) = LocalRaft::open(config, file_system, rpc, startup_rpc).await?;
        let recovery = Recovery::new(&local, stored_log);
        let forwarder = Forwarder::new(&local, recovery.clone());
        let barrier_reader = BarrierReader::new(&local, forwarder.clone());
        let membership = MembershipDriver { local: local.clone(), recovery: recovery.clone() };
        let consensus = Self {
            membership: Arc::new(membership),
            archive_repairer: ArchiveRepairer::new(&local, barrier_reader.clone()),
            creator: ClusterCreator::new(&local, recovery.clone(), forwarder.clone(), barrier_reader.clone()),
            _receiver: RaftReceiver::new(&local, recovery.clone()),
            has_caught_up: Arc::default(),
            local,
            recovery,
            forwarder,
            barrier_reader,
        };
        spawn_essential(consensus.clone().run_tasks());
        Ok(consensus)
    }

    async fn run_tasks(self) {
        self.recovery.recover_promises().await;
        let raft = self.local.start_raft().await;
        futures::future::join_all([
            ElectionTimer::new(&self.local, &self.recovery).monitor_leadership(raft).boxed(),
            probe_silent_leaders(&self.local, raft).boxed(),
            self.catch_up().boxed(),
            self.membership.converge_membership(raft).boxed(),
            self.local.compact_log(raft).boxed(),
            self.archive_repairer.repair_archive().boxed(),
            self.archive_repairer.scrub_archive().boxed(),
        ])
        .await;
    }

    async fn catch_up(&self) {
        self.recovery.wait_for_floor().await;
        while self.wait_for_read_barrier().await.is_err() {}
        self.local.storage.log.flush_changes().await;
        self.has_caught_up.store(true, Ordering::Relaxed);
        self.local.storage.archive.enable_compaction();
        tracing::info!(applied_index = self.local.storage.state.get_applied_index(), "the ledger has caught up");
    }

    /// Creates the cluster with the members that `first_command` produces, and commits that command.
    ///
    /// Every seed and voter must answer that it has no cluster. If the command produces no voter when applied to an
    /// empty state, nothing is created, and its response is returned with index 0. A failed call can be repeated.
    pub async fn create_cluster(&self, first_command: M::Command) -> Result<(M::Response, u64), ConsensusError> {
        self.creator.create_cluster(first_command).await
    }

    /// Commits `command` through the leader and returns its response and log index, within the request timeout.
    /// This node may not have applied it yet. After an error the command may still commit.
    pub async fn propose(&self, command: M::Command) -> Result<(M::Response, u64), ConsensusError> {
        self.forwarder.propose_command(encode_command(&command)?).await
    }

    /// Like [`Self::propose`], but appends `command` only if this node is the leader of `term`. It is never forwarded.
    pub async fn propose_in_term(&self, command: M::Command, term: u64) -> Result<(M::Response, u64), ConsensusError> {
        self.forwarder.propose_in_term(encode_command(&command)?, term).await
    }

    /// Returns the term in which this node leads, as far as it knows.
    pub fn get_leader_term(&self) -> Option<u64> {
        let term = self.local.raft.get()?.as_leader().ok()?.leader_id().term;
        (self.local.leader.get_leader() == Some(self.get_node_id())).then_some(term)
    }

    /// Returns, within the request timeout, once this node has applied every entry committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<u64, ConsensusError> {
        self.barrier_reader.wait_for_read_barrier().await
    }

    /// Calls `reader` with the local state and its log index. Without a read barrier the state can be of any age:
    /// after a restart it can be older than one that an earlier process read. No entry is applied meanwhile.
    pub fn read<T>(&self, reader: impl FnOnce(&M, u64) -> T) -> T {
        self.local.storage.state.read_machine(reader)
    }

    /// Returns the latest committed membership that this node has applied. During a change of the voters, both the old
    /// and the new ones vote. It can differ from [`StateMachine::list_members`] for as long as a node is down.
    pub fn list_committed_members(&self) -> Vec<Member> {
        self.local.storage.state.list_applied_members()
    }

    pub fn get_node_id(&self) -> u32 {
        self.local.config.node_id
    }

    pub fn subscribe_applied(&self) -> watch::Receiver<u64> {
        self.local.storage.state.subscribe_applied()
    }

    /// Waits without a timeout.
    pub async fn wait_for_applied(&self, index: u64) {
        self.local.wait_for_applied(index).await
    }

    /// Returns the latest value that an applied entry archived under `key`. A corrupt copy is fetched from a peer.
    pub async fn read_archive(&self, key: &str) -> Result<Option<Vec<u8>>, ConsensusError> {
        Ok(self.archive_repairer.read_archive_record(key).await?.map(Vec::from))
    }

    /// Returns a function for the random id of the log, which a node with an empty directory lacks. The caller must
    /// discard every message between two nodes whose ids differ.
    pub fn create_incarnation_reader(&self) -> Box<dyn Fn() -> Option<u64> + Send + Sync> {
        let log = self.local.storage.log.clone();
        Box::new(move || log.get_incarnation_id())
    }

    /// Returns the BLAKE3 hash of the value that [`Self::read_archive`] returns, without reading it.
    pub fn get_archive_hash(&self, key: &str) -> Option<[u8; 32]> {
        self.local.storage.state.get_archive_hash(key).map(|hash| hash.0)
    }

    pub fn list_lost_archive_keys(&self) -> Vec<Arc<str>> {
        self.local.storage.archive.list_lost_keys()
    }

    /// Stores `value` if it is that of a record which this node lacks. The other nodes then fetch it from here.
    pub async fn repair_archive_record(&self, value: Bytes) {
        self.local.storage.archive.supply_values(vec![(RecordHash::compute(&value), value)]);
        self.local.storage.archive.flush_values().await;
    }

    pub fn subscribe_leader(&self) -> watch::Receiver<Option<u32>> {
        self.local.leader.leader_id.subscribe()
    }

    /// Returns whether this node's log has an entry that it has not applied.
    pub fn has_unapplied_entries(&self) -> bool {
        let last_log_index = self.local.raft.get().and_then(|raft| raft.metrics().borrow_watched().last_log_index);
        last_log_index.is_some_and(|index| index > self.local.storage.state.get_applied_index())
    }

    /// Returns the voters that can take over the leadership. It is empty unless this node leads.
    pub fn list_successors(&self) -> BTreeSet<u32> {
        self.membership.list_successors()
    }

    /// Does nothing unless this node leads. If `node_id` does not take over, an election follows.
    pub async fn transfer_leadership(&self, node_id: u32) {
        if let Some(raft) = self.local.raft.get() {
            // `monitor_leadership` handles a stopped Raft.
            let _ = raft.trigger().transfer_leader(node_id).await;
        }
    }

    /// Prepares the end of the process: this node campaigns no more and, if it leads, makes the nearest voter that has
    /// caught up its successor. Returns once that has committed an entry, or within two election timeouts.
    pub async fn hand_over_leadership(&self) {
        self.local.is_stopping.store(true, Ordering::Relaxed);
        if !self.local.raft.get().is_some_and(|raft| raft.is_leader()) {
            return;
        }
        let hand_over = async {
            let (successor_ids, mut peers) = (self.list_successors(), self.local.list_peers());
            peers.retain(|(node_id, _)| successor_ids.contains(node_id));
            let requests = peers.iter().map(|(node_id, address)| self.recovery.fetch_report(address, Some(*node_id)));
            let reports = FuturesUnordered::from_iter(requests).filter_map(|result| ready(result.ok()));
            let successor = reports.filter(|report| ready(!report.is_stopping && !report.is_disk_full)).next().await?;
            self.transfer_leadership(successor.node_id).await;
            self.subscribe_leader().wait_for(|id| id.is_some_and(|id| id != self.get_node_id())).await.ok()?;
            self.wait_for_read_barrier().await.ok()
        };
        _ = timeout(2 * self.local.config.tuning.election_timeout, hand_over).await;
    }

    pub fn get_status(&self) -> ConsensusStatus {
        let (local, storage) = (&self.local, &self.local.storage);
        let (leader, archive) = (local.leader.get_leader(), storage.archive.get_status());
        let mut status = ConsensusStatus {
            leader,
            is_leader: leader == Some(local.config.node_id),
            is_forwarding_stalled: self.forwarder.is_forwarding_stalled(),
            waiting_for: if leader.is_none() { self.recovery.list_awaited_nodes() } else { Vec::new() },
            has_polled_quorum: self.recovery.has_polled_quorum.load(Ordering::Relaxed),
            term: storage.log.get_ballot().map_or(0, |ballot| ballot.term),
            applied_index: storage.state.get_applied_index(),
            log_bytes: storage.log.get_file_bytes(),
            snapshot_bytes: storage.state.get_snapshot_bytes(),
            missing_archive_record_count: archive.missing_count + archive.lost_count,
            archive,
            is_disk_full: storage.is_disk_full(),
            has_stalled_write: storage.has_stalled_write(),
            is_catching_up: !self.has_caught_up.load(Ordering::Relaxed),
            ..ConsensusStatus::default()
        };
        let Some(raft) = local.raft.get() else { return status };
        let metrics = raft.server_metrics().borrow_watched().clone();
        let membership = metrics.membership_config.membership();
        status.voters = membership.voter_ids().collect();
        let is_membership_settled = membership.get_joint_config().len() == 1
            && metrics.membership_config == metrics.committed_membership_config;
        let members = self.read(|machine, _| machine.list_members());
        let is_in_desired_role = (members.iter()).any(|member| {
            member.node_id == local.config.node_id && member.is_voter == status.voters.contains(&member.node_id)
        });
        let committed_index = local.leader.get_contact().and_then(|contact| contact.committed).map_or(0, |id| id.index);
        status.has_settled_role = leader.is_some()
            && self.has_caught_up.load(Ordering::Relaxed)
            && status.applied_index + MAX_LAG_ENTRY_COUNT >= committed_index
            && status.archive.is_complete()
            && is_membership_settled
            && is_in_desired_role;
        status
    }

    /// Resumes without the voters in [`ConsensusStatus::waiting_for`]. The caller confirms that no disk was restored
    /// from an older image. Nodes whose directory was empty or corrupt do not count toward the majority. Does nothing
    /// if there is a leader.
    pub async fn resume_on_majority(&self) -> Result<(), ConsensusError> {
        self.recovery.resume_on_majority().await
    }
}

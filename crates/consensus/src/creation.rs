//! The explicit creation of a cluster. A node with an empty directory never creates one by itself.
//!
//! Only the first voter begins the log, so concurrent requests to several nodes give it one incarnation id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use moefed_platform::process::restart_process;
use openraft::errors::{InitializeError, RaftError};
use tokio::time::{Instant, sleep};

use crate::forwarding::{Forwarder, encode_command};
use crate::local_raft::LocalRaft;
use crate::methods::{EmptyRequest, INITIALIZE, LEAVE_INCARNATION};
use crate::raft_types::{Membership, Peer};
use crate::read_barrier::BarrierReader;
use crate::recovery::Recovery;
use crate::report::Report;
use crate::{ConsensusError, Member, StateMachine};

const START_POLL_INTERVAL: Duration = Duration::from_millis(5);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ClusterCreator<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    recovery: Arc<Recovery<M>>,
    forwarder: Arc<Forwarder<M>>,
    barrier_reader: Arc<BarrierReader<M>>,
}

impl<M: StateMachine> ClusterCreator<M> {
    pub fn new(
        local: &Arc<LocalRaft<M>>,
        recovery: Arc<Recovery<M>>,
        forwarder: Arc<Forwarder<M>>,
        barrier_reader: Arc<BarrierReader<M>>,
    ) -> Arc<Self> {
        let creator = Arc::new(Self { local: local.clone(), recovery, forwarder, barrier_reader });
        local.register_handler(INITIALIZE, &creator, async |creator, members, _| {
            creator.initialize_raft(&members).await
        });
        local.register_handler(LEAVE_INCARNATION, &creator, async |creator, _, _| {
            if creator.local.storage.log.get_last_log_id().is_none() {
                tracing::warn!("restarting, because no node has the log of the incarnation that this node has joined");
                restart_process::<()>().await;
            }
            Ok(())
        });
        creator
    }

    pub async fn create_cluster(&self, first_command: M::Command) -> Result<(M::Response, u64), ConsensusError> {
        let encoded = encode_command(&first_command)?;
        let mut trial_machine = M::default();
        let response = trial_machine.apply(0, first_command, &mut Vec::new());
        let members = trial_machine.list_members();
        let Some(first_voter) = members.iter().filter(|member| member.is_voter).min_by_key(|member| member.node_id)
        else {
            return Ok((response, 0));
        };
        let empty_reports = self.collect_empty_reports(&members).await?;
        let outdated_reports = empty_reports.iter().flatten().filter(|it| it.format_version < M::LATEST_FORMAT_VERSION);
        let outdated_addresses = Vec::from_iter(outdated_reports.map(|report| report.address.clone()));
        if !outdated_addresses.is_empty() {
            return Err(ConsensusError::OutdatedNodes(outdated_addresses));
        }
        if !(empty_reports.is_some() && self.request_initialization(first_voter, &members).await?) {
            // An earlier attempt may have ended between the initialization and the first command.
            self.barrier_reader.wait_for_read_barrier().await?;
            if self.local.storage.state.read_machine(|machine, _| !machine.list_members().is_empty()) {
                return Err(ConsensusError::AlreadyCreated);
            }
        }
        self.wait_for_complete_voters(&members).await?;
        self.forwarder.propose_command(encoded).await
    }

    async fn request_initialization(&self, voter: &Member, members: &[Member]) -> Result<bool, ConsensusError> {
        let (request, timeout) = (members.to_vec(), self.local.config.tuning.request_timeout);
        self.local.call_peer(&voter.peer_address, Some(voter.node_id), &INITIALIZE, &request, timeout).await
    }

    /// Precedes the first command, so that a cluster survives the loss of a voter as soon as it exists.
    async fn wait_for_complete_voters(&self, members: &[Member]) -> Result<(), ConsensusError> {
        let deadline = Instant::now() + self.local.config.tuning.request_timeout;
        for Member { node_id, peer_address: address, .. } in members.iter().filter(|member| member.is_voter) {
            while !self.recovery.is_peer_complete(address, *node_id).await {
                if Instant::now() >= deadline {
                    self.recovery.fetch_report(address, Some(*node_id)).await?;
                    return Err(ConsensusError::Unavailable(format!("voter {address} has not stored the new ledger")));
                }
                sleep(REPORT_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns `None` if a node has a log, and fails if a seed or a future voter that could have one does not answer.
    async fn collect_empty_reports(&self, members: &[Member]) -> Result<Option<Vec<Report>>, ConsensusError> {
        let voter_addresses = members.iter().filter(|member| member.is_voter).map(|member| &member.peer_address);
        let addresses: BTreeSet<String> =
            self.local.config.seed_addresses.iter().chain(voter_addresses).cloned().collect();
        let results =
            futures::future::join_all(addresses.iter().map(|address| self.recovery.fetch_report(address, None))).await;
        let has_log = results.iter().flatten().any(|report| report.log.last_log_id.is_some());
        if has_log || self.local.storage.log.get_last_log_id().is_some() {
            return Ok(None);
        }
        match results.into_iter().collect::<Result<_, _>>() {
            Ok(reports) => Ok(Some(reports)),
            Err(error) => Err(ConsensusError::Unavailable(format!(
                "every seed and voter must confirm that it has no cluster: {}",
                error.into_cause()
            ))),
        }
    }

    /// Fails if a peer has joined an incarnation whose only log is lost, because it would discard the messages of a new
    /// one. Such a peer restarts, so a later attempt succeeds.
    async fn check_peer_incarnations(&self, mut reports: Vec<Report>) -> Result<(), ConsensusError> {
        let own_id = self.local.storage.log.get_resumable_incarnation_id();
        reports.retain(|report| {
            report.node_id != self.local.config.node_id
                && !report.is_complete
                && report.incarnation_id != 0
                && Some(report.incarnation_id) != own_id
        });
        let Some(first_report) = reports.first() else { return Ok(()) };
        let requests = reports.iter().map(|report| {
            self.local.call_peer(
                &report.address,
                Some(report.node_id),
                &LEAVE_INCARNATION,
                &EmptyRequest,
                LEAVE_TIMEOUT,
            )
        });
        futures::future::join_all(requests).await;
        Err(ConsensusError::Unavailable(format!(
            "node {} must restart after an interrupted creation",
            first_report.address
        )))
    }

    /// Starts with all the desired voters, so that the first command is as durable as any other. Returns false
    /// if a node has a log already.
    async fn initialize_raft(&self, members: &[Member]) -> Result<bool, ConsensusError> {
        let Some(reports) = self.collect_empty_reports(members).await? else { return Ok(false) };
        self.check_peer_incarnations(reports).await?;
        let nodes: BTreeMap<u32, Peer> = (members.iter())
            .map(|member| {
                (member.node_id, Peer { address: member.peer_address.clone(), is_electable: member.is_voter })
            })
            .collect();
        let voter_ids = nodes.iter().filter(|(_, peer)| peer.is_electable).map(|(node_id, _)| *node_id).collect();
        let membership = Membership::new(vec![voter_ids], nodes).expect("every voter is one of the nodes");
        let initialize = async {
            self.local.storage.log.begin_incarnation().await;
            self.recovery.waive_promises();
            while self.local.raft.get().is_none() {
                sleep(START_POLL_INTERVAL).await;
            }
            match self.local.get_raft()?.initialize(membership).await {
                // A concurrent creation got here first, and the state machine decides between the two commands.
                Ok(()) | Err(RaftError::APIError(InitializeError::NotAllowed(_))) => Ok(true),
                Err(error) => Err(ConsensusError::from_cause(error)),
            }
        };
        let result = tokio::time::timeout(self.local.config.tuning.request_timeout, initialize).await;
        result.unwrap_or_else(|_| Err(ConsensusError::from_cause("the disk is full or stalled")))
    }
}

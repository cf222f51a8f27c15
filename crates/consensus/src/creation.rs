//! The explicit creation of a cluster. A node with an empty directory never creates one by itself.
//!
//! Only the first voter begins the log, so concurrent requests to several nodes give it one incarnation id.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::errors::{InitializeError, RaftError};
use tokio::time::{Instant, sleep};

use crate::forwarding::encode_command;
use crate::node::Node;
use crate::peer::Initialize;
use crate::raft_types::{Membership, Peer};
use crate::{ConsensusError, Member, StateMachine};

const START_POLL_INTERVAL: Duration = Duration::from_millis(5);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl<M: StateMachine> Node<M> {
    pub async fn create_cluster(&self, first_command: M::Command) -> Result<(M::Response, u64), ConsensusError> {
        let encoded = encode_command(&first_command)?;
        let mut trial_machine = M::default();
        let response = trial_machine.apply(0, first_command, &mut Vec::new());
        let members = trial_machine.list_members();
        let Some(first_voter) = members.iter().filter(|member| member.is_voter).min_by_key(|member| member.node_id)
        else {
            return Ok((response, 0));
        };
        if !(self.are_all_peers_empty(&members).await? && self.request_initialization(first_voter, &members).await?) {
            // An earlier attempt may have ended between the initialization and the first command.
            self.wait_for_read_barrier().await?;
            if self.storage.state.read_machine(|machine, _| !machine.list_members().is_empty()) {
                return Err(ConsensusError::AlreadyCreated);
            }
        }
        self.wait_for_complete_voters(&members).await?;
        self.propose_command(encoded).await
    }

    async fn request_initialization(&self, voter: &Member, members: &[Member]) -> Result<bool, ConsensusError> {
        if voter.node_id == self.config.node_id {
            return self.initialize_raft(members).await;
        }
        let (request, timeout) = (Initialize(members.to_vec()), self.config.tuning.request_timeout);
        self.network.client.send_request(&voter.peer_address, Some(voter.node_id), &request, timeout).await
    }

    /// Precedes the first command, so that a cluster survives the loss of a voter as soon as it exists.
    async fn wait_for_complete_voters(&self, members: &[Member]) -> Result<(), ConsensusError> {
        let deadline = Instant::now() + self.config.tuning.request_timeout;
        for address in members.iter().filter(|member| member.is_voter).map(|member| &member.peer_address) {
            while !self.is_peer_complete(address).await {
                if Instant::now() >= deadline {
                    self.fetch_report(address).await?;
                    return Err(ConsensusError::Unavailable(format!("voter {address} has not stored the new ledger")));
                }
                sleep(REPORT_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns false if a node has a log, and fails if a seed or a future voter that could have one does not answer.
    async fn are_all_peers_empty(&self, members: &[Member]) -> Result<bool, ConsensusError> {
        let voter_addresses = members.iter().filter(|member| member.is_voter).map(|member| &member.peer_address);
        let addresses: BTreeSet<String> = self.config.seed_addresses.iter().chain(voter_addresses).cloned().collect();
        let results = futures::future::join_all(addresses.iter().map(|address| self.fetch_report(address))).await;
        let has_log = results.iter().flatten().any(|report| report.log.last_log_id.is_some());
        if has_log || self.storage.log.get_last_log_id().is_some() {
            return Ok(false);
        }
        match results.into_iter().find_map(Result::err) {
            None => Ok(true),
            Some(error) => Err(ConsensusError::Unavailable(format!(
                "every seed and voter must confirm that it has no cluster: {}",
                error.into_cause()
            ))),
        }
    }

    /// Starts with all the desired voters, so that the first command is as durable as any other. Returns false
    /// if a node has a log already.
    pub async fn initialize_raft(&self, members: &[Member]) -> Result<bool, ConsensusError> {
        if !self.are_all_peers_empty(members).await? {
            return Ok(false);
        }
        let nodes: BTreeMap<u32, Peer> = (members.iter())
            .map(|member| {
                (member.node_id, Peer { address: member.peer_address.clone(), is_electable: member.is_voter })
            })
            .collect();
        let voter_ids = nodes.iter().filter(|(_, peer)| peer.is_electable).map(|(node_id, _)| *node_id).collect();
        let membership = Membership::new(vec![voter_ids], nodes).expect("every voter is one of the nodes");
        let initialize = async {
            self.storage.log.begin_incarnation().await;
            self.recovery.waive_promises();
            while self.raft.get().is_none() {
                sleep(START_POLL_INTERVAL).await;
            }
            match self.get_raft()?.initialize(membership).await {
                // A concurrent creation got here first, and the state machine decides between the two commands.
                Ok(()) | Err(RaftError::APIError(InitializeError::NotAllowed(_))) => Ok(true),
                Err(error) => Err(ConsensusError::from_cause(error)),
            }
        };
        let result = tokio::time::timeout(self.config.tuning.request_timeout, initialize).await;
        result.unwrap_or_else(|_| Err(ConsensusError::from_cause("the disk is full or stalled")))
    }
}

//! Proposals: executed here on the leader, and sent to the leader from any other node.
//!
//! A request in flight is abandoned as soon as another leader is known, so a paused leader costs one election.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moefed_record::{decode_exact, decode_message, encode_message};
use moefed_rpc::Method;
use openraft::impls::ProgressResponder;
use tokio::time::timeout;

use crate::local_raft::LocalRaft;
use crate::methods::{PROPOSE, PROPOSE_LARGE};
use crate::proposal_queue::{ByteBudget, ProposalQueue};
use crate::raft_types::{Ballot, EncodedCommand};
use crate::recovery::Recovery;
use crate::{ConsensusError, MAX_COMMAND_BYTES, StateMachine};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// A leader whose disk is this far behind refuses proposals and hands over the leadership.
pub(crate) const MAX_UNFLUSHED_BYTES: u64 = 64 << 20;
const MIN_LARGE_COMMAND_BYTES: usize = 16 << 10;
/// The commands of one connection share its rate, so more of them would all complete later.
const MAX_FORWARDED_BYTES: usize = 4 << 20;

pub(crate) fn encode_command(command: &impl serde::Serialize) -> Result<EncodedCommand, ConsensusError> {
    let encoded = encode_message(command);
    if encoded.len() > MAX_COMMAND_BYTES {
        return Err(ConsensusError::CommandTooLarge { actual_bytes: encoded.len(), limit_bytes: MAX_COMMAND_BYTES });
    }
    Ok(EncodedCommand(encoded.into()))
}

pub(crate) struct Forwarder<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    recovery: Arc<Recovery<M>>,
    forwarding_budget: ByteBudget,
    queue: Arc<ProposalQueue>,
}

impl<M: StateMachine> Forwarder<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, recovery: Arc<Recovery<M>>) -> Arc<Self> {
        let (forwarding_budget, queue) = (ByteBudget::new(MAX_FORWARDED_BYTES), ProposalQueue::new());
        let forwarder = Arc::new(Self { local: local.clone(), recovery, forwarding_budget, queue });
        local.register_handler(PROPOSE, &forwarder, async |forwarder, command, _| {
            forwarder.write_command(command).await
        });
        forwarder
    }

    pub async fn propose_command(&self, command: EncodedCommand) -> Result<(M::Response, u64), ConsensusError> {
        let (byte_count, request_timeout) = (command.0.len(), self.local.config.tuning.request_timeout);
        let _permit =
            timeout(request_timeout, self.forwarding_budget.reserve_bytes(byte_count)).await.map_err(|_| {
                ConsensusError::Unavailable(format!("earlier proposals have not completed within {request_timeout:?}"))
            })?;
        let method = if byte_count < MIN_LARGE_COMMAND_BYTES { &PROPOSE } else { &PROPOSE_LARGE };
        let (response, index) = self.call_leader(method, &command, || self.write_command(command.clone())).await?;
        Ok((decode_message(&response).map_err(ConsensusError::from_cause)?, index))
    }

    pub async fn propose_in_term(
        &self,
        command: EncodedCommand,
        term: u64,
    ) -> Result<(M::Response, u64), ConsensusError> {
        self.check_command(&command)?;
        let (node_id, request_timeout) = (self.local.config.node_id, self.local.config.tuning.request_timeout);
        let write = async {
            let (responder, receiver) = ProgressResponder::complete_only();
            let request = self.local.get_raft()?.write(command).with_leader(Ballot { term, node_id });
            request.responder(responder).await.map_err(ConsensusError::from_cause)?;
            let response = receiver.await.map_err(ConsensusError::from_cause)?.map_err(ConsensusError::from_cause)?;
            Ok((decode_message(&response.data).map_err(ConsensusError::from_cause)?, response.log_id.index))
        };
        let mut leader = self.local.leader.leader_id.subscribe();
        tokio::select! {
            biased;
            result = write => result,
            _ = timeout(request_timeout, leader.wait_for(|id| id.is_some_and(|id| id != node_id))) => {
                Err(ConsensusError::Unavailable(format!("no quorum has confirmed an entry of node {node_id} in term {term}")))
            }
        }
    }

    /// Returns the decoded command.
    fn check_command(&self, command: &EncodedCommand) -> Result<M::Command, ConsensusError> {
        // A committed command that cannot be decoded would stop every node.
        let decoded = decode_exact(&command.0).map_err(ConsensusError::from_cause)?;
        self.local.storage.state.read_machine(|machine, _| machine.check_command(&decoded))?;
        if self.local.storage.log.get_unflushed_bytes() > MAX_UNFLUSHED_BYTES {
            return Err(ConsensusError::from_cause("the leader's disk is full or stalled"));
        }
        Ok(decoded)
    }

    /// Commits `command` if this node is the leader.
    async fn write_command(&self, command: EncodedCommand) -> Result<(Bytes, u64), ConsensusError> {
        let key = M::compute_proposal_key(&self.check_command(&command)?);
        let (raft, byte_count) = (self.local.get_raft()?.clone(), command.0.len());
        let write = async move {
            let response = raft.client_write(command).await.map_err(|error| error.to_string())?;
            Ok((response.data, response.log_id.index))
        };
        self.queue.submit_proposal(key, byte_count, write).await
    }

    /// Sends `request` to the leader, or runs `execute_locally` on the leader, with retries until the timeout.
    pub async fn call_leader<Request, Response, F: Future<Output = Result<Response, ConsensusError>>>(
        &self,
        method: &Method<Request, Response>,
        request: &Request,
        execute_locally: impl Fn() -> F,
    ) -> Result<Response, ConsensusError> {
        let request_timeout = self.local.config.tuning.request_timeout;
        let call_once = async |leader_id| {
            if leader_id == self.local.config.node_id {
                return execute_locally().await;
            }
            let contact = self.local.leader.get_contact().expect("another leader is known only from its messages");
            let response = self.local.call_peer(&contact.address, Some(leader_id), method, request, request_timeout);
            self.local.leader.track_request(method.lane, response).await
        };
        let mut leader = self.local.leader.leader_id.subscribe();
        let mut last_cause = None;
        let attempts = async {
            loop {
                let leader_id = self.local.leader.wait_for_leader(&self.local.config.tuning).await?;
                let result = tokio::select! {
                    biased;
                    result = call_once(leader_id) => result,
                    _ = leader.wait_for(|id| id.is_some_and(|id| id != leader_id)) => continue,
                };
                match result {
                    Ok(response) => return Some(response),
                    Err(error) => last_cause = Some(error.into_cause()),
                }
                drop(timeout(RETRY_INTERVAL, leader.wait_for(|id| *id != Some(leader_id))).await);
            }
        };
        let outcome = timeout(request_timeout, attempts).await;
        outcome.ok().flatten().ok_or_else(|| {
            ConsensusError::Unavailable(match self.local.leader.get_leader() {
                Some(id) => last_cause.unwrap_or(format!("no response from leader {id} within {request_timeout:?}")),
                None => self.describe_missing_leader(),
            })
        })
    }

    /// A node that is recovering while a leader contacts it has a stalled request too: that for its fence.
    pub fn is_forwarding_stalled(&self) -> bool {
        self.local.raft.get().is_none()
            || self.local.leader.get_unanswered_duration() >= self.local.config.tuning.election_timeout / 2
    }

    pub fn describe_missing_leader(&self) -> String {
        match self.recovery.list_awaited_nodes().as_slice() {
            [] => format!("node {} knows no leader", self.local.config.node_id),
            node_ids => format!("node {} has restarted and waits for nodes {node_ids:?}", self.local.config.node_id),
        }
    }
}

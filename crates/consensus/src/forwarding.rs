//! Proposals and read barriers: executed here on the leader, and sent to the leader from any other node.
//!
//! A request in flight is abandoned as soon as another leader is known, so a paused leader costs one election.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use moefed_record::{decode_exact, decode_message, encode_message};
use moefed_rpc::Method;
use openraft::ReadPolicy;
use openraft::impls::ProgressResponder;
use tokio::time::{Instant, sleep, timeout};

use crate::local_raft::LocalRaft;
use crate::methods::{EmptyRequest, GET_READ_INDEX, PROPOSE};
use crate::raft_types::{Ballot, EncodedCommand};
use crate::recovery::Recovery;
use crate::{ConsensusError, MAX_COMMAND_BYTES, StateMachine};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// A leader whose disk is this far behind refuses proposals and hands over the leadership.
pub(crate) const MAX_UNFLUSHED_BYTES: u64 = 64 << 20;

/// Shares one read-index query among all callers that arrived before it started.
#[derive(Default)]
struct ReadIndexBatcher {
    started_count: AtomicU64,
    /// The sequence number and result of the latest successful query.
    latest: tokio::sync::Mutex<(u64, u64)>,
}

impl ReadIndexBatcher {
    async fn run_query(&self, query: impl Future<Output = Result<u64, ConsensusError>>) -> Result<u64, ConsensusError> {
        let started_before_arrival = self.started_count.load(Ordering::SeqCst);
        let mut latest = self.latest.lock().await;
        if latest.0 <= started_before_arrival {
            let sequence_number = self.started_count.fetch_add(1, Ordering::SeqCst) + 1;
            *latest = (sequence_number, query.await?);
        }
        Ok(latest.1)
    }
}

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
    barrier_batcher: ReadIndexBatcher,
    quorum_check_batcher: ReadIndexBatcher,
}

impl<M: StateMachine> Forwarder<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, recovery: Arc<Recovery<M>>) -> Arc<Self> {
        let (barrier_batcher, quorum_check_batcher) = Default::default();
        let forwarder = Arc::new(Self { local: local.clone(), recovery, barrier_batcher, quorum_check_batcher });
        local.register_handler(GET_READ_INDEX, &forwarder, async |forwarder, _, _| forwarder.get_read_index().await);
        local.register_handler(PROPOSE, &forwarder, async |forwarder, command, _| {
            forwarder.write_command(command).await
        });
        forwarder
    }

    pub async fn propose_command(&self, command: EncodedCommand) -> Result<(M::Response, u64), ConsensusError> {
        let (response, index) = self.call_leader(&PROPOSE, &command, || self.write_command(command.clone())).await?;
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

    pub async fn wait_for_read_barrier(&self) -> Result<u64, ConsensusError> {
        let request_timeout = self.local.config.tuning.request_timeout;
        let barrier = async {
            let query = self.call_leader(&GET_READ_INDEX, &EmptyRequest, || self.get_read_index());
            let index = self.barrier_batcher.run_query(query).await?;
            self.wait_for_applied(index).await;
            Ok(index)
        };
        timeout(request_timeout, barrier).await.unwrap_or_else(|_| {
            Err(ConsensusError::Unavailable(match self.local.leader.get_leader() {
                Some(leader_id) => format!("no read barrier from leader {leader_id} within {request_timeout:?}"),
                None => self.describe_missing_leader(),
            }))
        })
    }

    pub async fn wait_for_applied(&self, index: u64) {
        let mut applied = self.local.storage.state.subscribe_applied();
        applied.wait_for(|applied_index| *applied_index >= index).await.expect("the node owns the sender");
    }

    fn check_command(&self, command: &EncodedCommand) -> Result<(), ConsensusError> {
        // A committed command that cannot be decoded would stop every node.
        let decoded = decode_exact(&command.0).map_err(ConsensusError::from_cause)?;
        self.local.storage.state.read_machine(move |machine, _| machine.check_command(&decoded))?;
        if self.local.storage.log.get_unflushed_bytes() > MAX_UNFLUSHED_BYTES {
            return Err(ConsensusError::from_cause("the leader's disk is full or stalled"));
        }
        Ok(())
    }

    /// Commits `command` if this node is the leader.
    async fn write_command(&self, command: EncodedCommand) -> Result<(Bytes, u64), ConsensusError> {
        self.check_command(&command)?;
        let response = self.local.get_raft()?.client_write(command).await.map_err(ConsensusError::from_cause)?;
        Ok((response.data, response.log_id.index))
    }

    /// Returns an index that covers every entry committed before the call, if a quorum confirms this node as leader.
    async fn get_read_index(&self) -> Result<u64, ConsensusError> {
        let raft = self.local.get_raft()?;
        let query = async {
            let linearizer = raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
            Ok(linearizer.map_err(ConsensusError::from_cause)?.read_log_id().index())
        };
        self.quorum_check_batcher.run_query(query).await
    }

    /// Sends `request` to the leader, or runs `execute_locally` on the leader, with retries until the timeout.
    async fn call_leader<Request, Response, F: Future<Output = Result<Response, ConsensusError>>>(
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
            let (unanswered_since, lane) = (&self.local.leader.unanswered_since, method.lane);
            unanswered_since.lock().entry(lane).or_insert_with(Instant::now);
            let response = self.local.call_peer(&contact.address, Some(leader_id), method, request, request_timeout);
            let response = response.await?;
            unanswered_since.lock().remove(&lane);
            Ok(response)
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
                sleep(RETRY_INTERVAL).await;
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
        let is_overdue = |sent_at: &Instant| sent_at.elapsed() >= self.local.config.tuning.election_timeout / 2;
        self.local.raft.get().is_none() || self.local.leader.unanswered_since.lock().values().any(is_overdue)
    }

    fn describe_missing_leader(&self) -> String {
        match self.recovery.list_awaited_nodes().as_slice() {
            [] => format!("node {} knows no leader", self.local.config.node_id),
            node_ids => format!("node {} has restarted and waits for nodes {node_ids:?}", self.local.config.node_id),
        }
    }
}

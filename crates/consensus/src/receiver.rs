//! Raft's incoming requests. This is where a node that is recovering, or is below its floor, is kept out of quorums.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use moefed_platform::process;
use moefed_record::RecordError;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::local_raft::{LocalRaft, RaftHandle};
use crate::methods::{
    APPEND, APPEND_NEXT, AppendResponse, PRE_VOTE, SEND_SNAPSHOT, SEND_SNAPSHOT_NEXT, SnapshotPage, TRANSFER_LEADER,
    VOTE,
};
use crate::raft_types::{Snapshot, Types, Vote};
use crate::recovery::Recovery;
use crate::storage::decode_snapshot_meta;
use crate::{ConsensusError, StateMachine};

/// How long a pipelined request waits for the one that it has overtaken.
const REORDER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct RaftReceiver<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    recovery: Arc<Recovery<M>>,
    /// The pages received so far of the snapshot that the leader with this vote is sending.
    partial_snapshot: watch::Sender<Option<(Vote, Vec<u8>)>>,
}

fn is_next_page(partial_snapshot: &Option<(Vote, Vec<u8>)>, page: &SnapshotPage) -> bool {
    partial_snapshot.as_ref().is_some_and(|(vote, received)| (*vote, received.len() as u64) == (page.vote, page.offset))
}

impl<M: StateMachine> RaftReceiver<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, recovery: Arc<Recovery<M>>) -> Arc<Self> {
        let receiver = Arc::new(Self { local: local.clone(), recovery, partial_snapshot: Default::default() });
        local.register_handler(APPEND, &receiver, Self::handle_append);
        local.register_handler(APPEND_NEXT, &receiver, async |receiver, request, address| {
            receiver.admit_sender(&address)?;
            _ = timeout(REORDER_TIMEOUT, receiver.local.storage.log.wait_for_entry(request.prev_log_id)).await;
            receiver.handle_append(request, address).await
        });
        local.register_handler(SEND_SNAPSHOT_NEXT, &receiver, async |receiver, page, _| {
            let mut partial = receiver.partial_snapshot.subscribe();
            _ = timeout(REORDER_TIMEOUT, partial.wait_for(|partial| is_next_page(partial, &page))).await;
            receiver.handle_snapshot_page(page).await
        });
        local.register_handler(SEND_SNAPSHOT, &receiver, async |receiver, page, _| {
            receiver.handle_snapshot_page(page).await
        });
        local.register_handler(VOTE, &receiver, async |receiver, request, address| {
            receiver.admit_candidate(&request, address)?.vote(request).await.map_err(ConsensusError::from_cause)
        });
        local.register_handler(PRE_VOTE, &receiver, Self::handle_pre_vote);
        local.register_handler(TRANSFER_LEADER, &receiver, async |receiver, request, _| {
            let raft = receiver.local.get_raft()?;
            if receiver.local.is_stopping.load(Ordering::Relaxed) {
                return Err(ConsensusError::from_cause("the node is stopping"));
            }
            // The transfer can start a campaign, in which this node votes for itself.
            receiver.recovery.check_floor(receiver.local.storage.log.get_last_log_id())?;
            raft.handle_transfer_leader(request).await.map_err(ConsensusError::from_cause)
        });
        receiver
    }

    /// Returns Raft if recovery has ended. Otherwise the sender is a peer from which recovery can learn.
    fn admit_sender(&self, sender_address: &str) -> Result<&RaftHandle<M>, ConsensusError> {
        self.local.get_raft().inspect_err(|_| self.recovery.record_sender(sender_address))
    }

    fn admit_candidate(&self, request: &VoteRequest<Types>, address: String) -> Result<&RaftHandle<M>, ConsensusError> {
        let raft = self.admit_sender(&address)?;
        self.recovery.check_floor(request.last_log_id)?;
        Ok(raft)
    }

    async fn handle_pre_vote(
        self: Arc<Self>,
        request: VoteRequest<Types>,
        address: String,
    ) -> Result<VoteResponse<Types>, ConsensusError> {
        let raft = self.admit_candidate(&request, address)?;
        if self.local.leader.confirm_leader_contact(self.local.config.node_id).await {
            return Err(ConsensusError::from_cause("this node hears a leader"));
        }
        let response = raft.pre_vote(request).await.map_err(ConsensusError::from_cause)?;
        if response.vote_granted {
            self.local.leader.record_pre_vote_grant();
        }
        Ok(response)
    }

    async fn handle_append(
        self: Arc<Self>,
        request: AppendEntriesRequest<Types>,
        address: String,
    ) -> Result<AppendResponse, ConsensusError> {
        let raft = self.admit_sender(&address)?;
        let ballot = request.vote.leader_id;
        if Some(ballot) >= self.local.storage.log.get_ballot() {
            self.local.leader.record_contact(ballot, address, request.leader_commit);
        }
        Ok(raft.append_entries(request).await.map_err(ConsensusError::from_cause)?.map_err(Into::into))
    }

    async fn handle_snapshot_page(&self, page: SnapshotPage) -> Result<Option<Vote>, ConsensusError> {
        let raft = self.local.get_raft()?;
        let mut result = Err(ConsensusError::Unavailable(format!("unexpected snapshot offset {}", page.offset)));
        self.partial_snapshot.send_modify(|partial| {
            if page.offset == 0 {
                *partial = Some((page.vote, Vec::new()));
            }
            if is_next_page(partial, &page) {
                partial.iter_mut().for_each(|(_, received)| received.extend_from_slice(&page.data));
                result = Ok(partial.take_if(|_| page.is_last));
            }
        });
        let Some(encoded) = result?.map(|(_, received)| Bytes::from(received)) else { return Ok(None) };
        let record_bytes = encoded.clone();
        let meta = process::run_blocking(move || decode_snapshot_meta::<M>(&record_bytes)).await;
        if let Err(error @ RecordError::UnsupportedFormat { .. }) = &meta {
            process::abort_process(&format!("cannot install the leader's snapshot: {error}"));
        }
        let snapshot = Snapshot { meta: meta.map_err(ConsensusError::from_cause)?, snapshot: encoded };
        let response = raft.install_full_snapshot(page.vote, snapshot).await;
        Ok(Some(response.map_err(ConsensusError::from_cause)?.vote))
    }
}

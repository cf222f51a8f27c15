//! Raft's incoming requests. This is where a node that is recovering, or is below its floor, is kept out of quorums.

use std::sync::Arc;

use bytes::Bytes;
use moefed_platform::process;
use moefed_record::RecordError;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::leader_tracker::LeaderContact;
use crate::local_raft::{LocalRaft, RaftHandle};
use crate::methods::{APPEND, AppendResponse, PRE_VOTE, SEND_SNAPSHOT, SnapshotPage, TRANSFER_LEADER, VOTE};
use crate::raft_types::{Snapshot, Types, Vote};
use crate::recovery::Recovery;
use crate::storage::decode_snapshot_meta;
use crate::{ConsensusError, StateMachine};

pub(crate) struct RaftReceiver<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    recovery: Arc<Recovery<M>>,
    /// The pages received so far of the snapshot that the leader with this vote is sending.
    partial_snapshot: Mutex<Option<(Vote, Vec<u8>)>>,
}

impl<M: StateMachine> RaftReceiver<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, recovery: Arc<Recovery<M>>) -> Arc<Self> {
        let receiver = Arc::new(Self { local: local.clone(), recovery, partial_snapshot: Mutex::default() });
        local.register_handler(APPEND, &receiver, Self::handle_append);
        local.register_handler(SEND_SNAPSHOT, &receiver, async |receiver, page, _| {
            receiver.handle_snapshot_page(page).await
        });
        local.register_handler(VOTE, &receiver, async |receiver, request, address| {
            receiver.admit_candidate(&request, address)?.vote(request).await.map_err(ConsensusError::from_cause)
        });
        local.register_handler(PRE_VOTE, &receiver, async |receiver, request, address| {
            receiver.admit_candidate(&request, address)?.pre_vote(request).await.map_err(ConsensusError::from_cause)
        });
        local.register_handler(TRANSFER_LEADER, &receiver, async |receiver, request, _| {
            let raft = receiver.local.get_raft()?;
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

    async fn handle_append(
        self: Arc<Self>,
        request: AppendEntriesRequest<Types>,
        address: String,
    ) -> Result<AppendResponse, ConsensusError> {
        let raft = self.admit_sender(&address)?;
        let ballot = request.vote.leader_id;
        if Some(ballot) >= self.local.storage.log.get_ballot() {
            let committed = request.leader_commit;
            self.local.leader.record_contact(LeaderContact { ballot, address, committed, received_at: Instant::now() });
        }
        Ok(raft.append_entries(request).await.map_err(ConsensusError::from_cause)?.map_err(Into::into))
    }

    async fn handle_snapshot_page(&self, page: SnapshotPage) -> Result<Option<Vote>, ConsensusError> {
        let raft = self.local.get_raft()?;
        let encoded = {
            let mut partial = self.partial_snapshot.lock();
            if page.offset == 0 {
                *partial = Some((page.vote, Vec::new()));
            }
            let Some((_, received)) =
                partial.as_mut().filter(|(vote, received)| *vote == page.vote && received.len() as u64 == page.offset)
            else {
                return Err(ConsensusError::Unavailable(format!("unexpected snapshot offset {}", page.offset)));
            };
            received.extend_from_slice(&page.data);
            match partial.take_if(|_| page.is_last) {
                Some((_, received)) => Bytes::from(received),
                None => return Ok(None),
            }
        };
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

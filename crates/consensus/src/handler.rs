//! Incoming peer requests. This is where a node that is recovering, or is below its floor, is kept out of quorums.

use bytes::Bytes;
use moefed_platform::process;
use moefed_record::{RecordError, decode_exact, decode_message, encode_message};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use tokio::time::Instant;

use crate::leadership::LeaderContact;
use crate::node::{Node, RaftHandle};
use crate::peer::{
    AppendRejection, CommitFence, Envelope, GetReadIndex, GetReport, Initialize, PreVote, Propose, ReadArchive,
    ReadEntries, RelayedAppend, Reply, Request, SnapshotPage, TrustDisk,
};
use crate::raft_types::{LogId, Snapshot, Types, Vote};
use crate::storage::decode_snapshot_meta;
use crate::{ConsensusError, StateMachine};

impl<M: StateMachine> Node<M> {
    pub async fn handle_request(&self, operation: &str, body: &[u8]) -> Result<Bytes, ConsensusError> {
        match operation {
            AppendEntriesRequest::<Types>::OPERATION => {
                self.serve_request(body, |request, sender_address| self.handle_append(request, sender_address)).await
            }
            RelayedAppend::OPERATION => {
                let handle_relayed_append = |relayed, sender_address| async {
                    self.handle_append(self.complete_append(relayed).await?, sender_address).await
                };
                self.serve_request(body, handle_relayed_append).await
            }
            ReadEntries::OPERATION => self.serve_request(body, |query, _| self.read_entries(query)).await,
            VoteRequest::<Types>::OPERATION => {
                let handle_vote = |request: VoteRequest<Types>, sender_address| async move {
                    let raft = self.admit_candidate(&request, sender_address)?;
                    raft.vote(request).await.map_err(ConsensusError::from_cause)
                };
                self.serve_request(body, handle_vote).await
            }
            PreVote::OPERATION => {
                let handle_pre_vote = |PreVote(request), sender_address| async move {
                    let raft = self.admit_candidate(&request, sender_address)?;
                    raft.pre_vote(request).await.map_err(ConsensusError::from_cause)
                };
                self.serve_request(body, handle_pre_vote).await
            }
            TransferLeaderRequest::<Types>::OPERATION => {
                let handle_transfer = |request: TransferLeaderRequest<Types>, _| async move {
                    let raft = self.get_raft()?;
                    // The transfer can start a campaign, in which this node votes for itself.
                    self.recovery.check_floor(self.storage.log.get_last_log_id())?;
                    raft.handle_transfer_leader(request).await.map_err(ConsensusError::from_cause)
                };
                self.serve_request(body, handle_transfer).await
            }
            SnapshotPage::OPERATION => self.serve_request(body, |page, _| self.handle_snapshot_page(page)).await,
            Propose::OPERATION => {
                let handle_proposal = |Propose(command), _| async move {
                    // A committed command that cannot be decoded would stop every node.
                    decode_exact::<M::Command>(&command.0).map_err(ConsensusError::from_cause)?;
                    self.write_command(command).await
                };
                self.serve_request(body, handle_proposal).await
            }
            GetReadIndex::OPERATION => self.serve_request(body, |GetReadIndex, _| self.get_read_index()).await,
            GetReport::OPERATION => self.serve_request(body, |GetReport, _| self.build_report()).await,
            Initialize::OPERATION => {
                self.serve_request(body, |Initialize(members), _| async move { self.initialize_raft(&members).await })
                    .await
            }
            CommitFence::OPERATION => self.serve_request(body, |CommitFence, _| self.commit_fence()).await,
            TrustDisk::OPERATION => {
                self.serve_request(body, |TrustDisk { process_id }, _| async move { self.trust_disk(process_id) }).await
            }
            ReadArchive::OPERATION => {
                self.serve_request(body, |ReadArchive(hashes), _| async { Ok(self.read_archive_page(hashes).await) })
                    .await
            }
            _ => Err(ConsensusError::InvalidRequest(format!("unknown operation {operation:?}"))),
        }
    }

    async fn serve_request<R: Request, F: Future<Output = Result<R::Response, ConsensusError>>>(
        &self,
        body: &[u8],
        handle: impl FnOnce(R, String) -> F,
    ) -> Result<Bytes, ConsensusError> {
        let Envelope { cluster_id, sender_address, recipient_id, request } =
            decode_message(body).map_err(|error| ConsensusError::InvalidRequest(error.to_string()))?;
        let recipient_id = recipient_id.unwrap_or(self.config.node_id);
        if (&cluster_id, recipient_id) != (&self.config.cluster_id, self.config.node_id) {
            return Err(ConsensusError::InvalidRequest(format!(
                "it is for node {recipient_id} of cluster {cluster_id}, but this is node {} of cluster {}",
                self.config.node_id, self.config.cluster_id
            )));
        }
        let reply: Reply<R> = handle(request, sender_address).await.map_err(ConsensusError::into_cause);
        Ok(encode_message(&reply).into())
    }

    /// Returns Raft if recovery has ended. Otherwise the sender is a peer from which recovery can learn.
    fn admit_sender(&self, sender_address: &str) -> Result<&RaftHandle<M>, ConsensusError> {
        self.get_raft().inspect_err(|_| self.recovery.record_sender(sender_address))
    }

    fn admit_candidate(&self, request: &VoteRequest<Types>, address: String) -> Result<&RaftHandle<M>, ConsensusError> {
        let raft = self.admit_sender(&address)?;
        self.recovery.check_floor(request.last_log_id)?;
        Ok(raft)
    }

    async fn handle_append(
        &self,
        request: AppendEntriesRequest<Types>,
        address: String,
    ) -> Result<Result<Option<LogId>, AppendRejection>, ConsensusError> {
        let raft = self.admit_sender(&address)?;
        let ballot = request.vote.leader_id;
        if Some(ballot) >= self.storage.log.get_ballot() {
            let committed = request.leader_commit;
            self.leader.record_contact(LeaderContact { ballot, address, committed, received_at: Instant::now() });
        }
        Ok(raft.append_entries(request).await.map_err(ConsensusError::from_cause)?.map_err(Into::into))
    }

    async fn handle_snapshot_page(&self, page: SnapshotPage) -> Result<Option<Vote>, ConsensusError> {
        let raft = self.get_raft()?;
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

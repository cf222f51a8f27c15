//! openraft's outgoing requests, with their timeouts and the pacing of learners.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use moefed_protocol::NodeId;
use moefed_rpc::{Method, Recipient, Rpc};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::time::{Instant, sleep_until};

use crate::ConsensusError;
use crate::config::PAGE_BYTES;
use crate::methods::{APPEND, AppendResponse, PRE_VOTE, SEND_SNAPSHOT, SnapshotPage, TRANSFER_LEADER, VOTE};
use crate::raft_types::{Peer, Snapshot, Types, Vote, get_entry_bytes};

/// Covers an fsync on a saturated disk. A request that times out is sent again and loses no progress.
const APPEND_TIMEOUT: Duration = Duration::from_secs(2);
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The slowest transfer that is not taken for a failure.
const MIN_BYTES_PER_SECOND: f64 = 1e6;
/// Limits replication to all learners together to 2,000 requests a second; the entries in between form batches.
const LEARNER_REQUEST_SPACING: Duration = Duration::from_micros(500);
/// Lets an idle learner receive an entry and its commit without a pause.
const BURST_REQUEST_COUNT: u32 = 2;

/// What the rest of the node tells the connections.
#[derive(Default)]
pub(crate) struct NetworkControl {
    /// Stops the leader's messages, so that followers that hear it but cannot answer it elect another.
    pub is_muted: AtomicBool,
    pub learner_count: AtomicU32,
}

#[derive(Clone)]
pub(crate) struct Network {
    pub rpc: Arc<Rpc>,
    pub election_timeout: Duration,
    pub control: Arc<NetworkControl>,
}

pub(crate) struct RaftClient {
    network: Network,
    target_id: u32,
    target: Peer,
    is_for_heartbeats: bool,
    next_append_at: Instant,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = RaftClient;

    async fn new_client(&mut self, target_id: u32, target: &Peer) -> RaftClient {
        RaftClient {
            network: self.clone(),
            target_id,
            target: target.clone(),
            is_for_heartbeats: false,
            next_append_at: Instant::now(),
        }
    }

    async fn new_heartbeat_client(&mut self, target_id: u32, target: &Peer) -> RaftClient {
        RaftClient { is_for_heartbeats: true, ..self.new_client(target_id, target).await }
    }
}

fn add_transfer_time(timeout: Duration, byte_count: usize) -> Duration {
    timeout + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

impl RaftClient {
    async fn send_request<Request, Response>(
        &self,
        method: &Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, Unreachable<Types>> {
        let recipient = Recipient { address: &self.target.address, node_id: Some(NodeId(self.target_id)) };
        self.network.rpc.call_node(recipient, method, request, timeout).await.map_err(|error| Unreachable::new(&error))
    }

    async fn send_append(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<AppendResponse, Unreachable<Types>> {
        if self.is_for_heartbeats {
            // One lost heartbeat must leave time for another before the follower campaigns.
            return self.send_request(&APPEND, &request, self.network.election_timeout * 5 / 8).await;
        }
        let batch_bytes = request.entries.iter().map(get_entry_bytes).sum();
        let timeout = add_transfer_time(APPEND_TIMEOUT, batch_bytes);
        self.send_request(&APPEND, &request, timeout).await
    }

    async fn send_snapshot(&self, vote: Vote, encoded: Bytes) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        for offset in (0..encoded.len()).step_by(PAGE_BYTES) {
            let end = encoded.len().min(offset + PAGE_BYTES);
            let is_last = end == encoded.len();
            let page = SnapshotPage { vote, offset: offset as u64, data: encoded.slice(offset..end), is_last };
            let timeout = add_transfer_time(SNAPSHOT_PAGE_TIMEOUT, if is_last { encoded.len() } else { PAGE_BYTES });
            if let Some(vote) = self.send_request(&SEND_SNAPSHOT, &page, timeout).await? {
                return Ok(SnapshotResponse::new(vote));
            }
        }
        Err(Unreachable::new(&ConsensusError::from_cause("the peer did not install the snapshot")))
    }

    /// Returns the shortest time between two appends. A read barrier makes openraft send a heartbeat to every node,
    /// although only the voters' responses count.
    fn get_append_spacing(&self) -> Duration {
        match (self.target.is_electable, self.is_for_heartbeats) {
            (true, _) => Duration::ZERO,
            (false, true) => self.network.election_timeout / 4,
            (false, false) => LEARNER_REQUEST_SPACING * self.network.control.learner_count.load(Ordering::Relaxed),
        }
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.network.control.is_muted.load(Ordering::Relaxed) {
            return Err(Unreachable::new(&ConsensusError::from_cause("the leader has lost its quorum")).into());
        }
        let (started_at, spacing) = (Instant::now(), self.get_append_spacing());
        let response = self.send_append(request).await?;
        // Waiting after the response, not before the request, keeps the next batch up to date.
        let earliest_start = started_at.checked_sub(spacing * BURST_REQUEST_COUNT).unwrap_or(started_at);
        self.next_append_at = self.next_append_at.max(earliest_start) + spacing;
        if Instant::now() < self.next_append_at {
            sleep_until(self.next_append_at).await;
        }
        Ok(response.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send_request(&VOTE, &request, VOTE_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send_request(&PRE_VOTE, &request, APPEND_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send_request(&TRANSFER_LEADER, &request, APPEND_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = self.send_snapshot(vote, snapshot.snapshot) => Ok(response?),
        }
    }
}

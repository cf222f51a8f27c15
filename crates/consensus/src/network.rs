//! openraft's outgoing requests, with their timeouts and the pacing of learners.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use moefed_platform::TransportError;
use moefed_protocol::{ApiError, ErrorCode, NodeId};
use moefed_rpc::{CallError, Method, Recipient, Rpc};
use openraft::base::{BoxFuture, BoxStream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::ConsensusError;
use crate::config::PAGE_BYTES;
use crate::methods::{
    APPEND, APPEND_NEXT, PRE_VOTE, SEND_SNAPSHOT, SEND_SNAPSHOT_NEXT, SnapshotPage, TRANSFER_LEADER, VOTE,
};
use crate::pipeline::{PipelinedSender, ResponseFuture, SendWindow, send_pipelined};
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
    /// The peers whose current process has refused a pipelined request as unknown.
    sequential_peer_ids: Mutex<BTreeSet<u32>>,
}

#[derive(Clone)]
pub(crate) struct Network {
    pub rpc: Arc<Rpc>,
    pub election_timeout: Duration,
    pub control: Arc<NetworkControl>,
}

struct PeerLink {
    network: Network,
    target_id: u32,
    target: Peer,
    is_for_heartbeats: bool,
    next_append_at: Mutex<Instant>,
}

pub(crate) struct RaftClient {
    link: PeerLink,
    window: SendWindow,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = RaftClient;

    async fn new_client(&mut self, target_id: u32, target: &Peer) -> RaftClient {
        let (network, target, next_append_at) = (self.clone(), target.clone(), Mutex::new(Instant::now()));
        let link = PeerLink { network, target_id, target, is_for_heartbeats: false, next_append_at };
        RaftClient { link, window: SendWindow::default() }
    }

    async fn new_heartbeat_client(&mut self, target_id: u32, target: &Peer) -> RaftClient {
        let mut client = self.new_client(target_id, target).await;
        client.link.is_for_heartbeats = true;
        client
    }
}

/// A pipelined request may wait for the bytes and the fsync of the requests before it.
fn compute_timeout(base_timeout: Duration, byte_count: usize, preceding_bytes: Option<usize>) -> Duration {
    let add_transfer_time = |bytes| base_timeout + Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND);
    add_transfer_time(byte_count) + preceding_bytes.map_or(Duration::ZERO, add_transfer_time)
}

impl PeerLink {
    async fn call_target<Request, Response>(
        &self,
        method: &Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, Unreachable<Types>> {
        let recipient = Recipient { address: &self.target.address, node_id: Some(NodeId(self.target_id)) };
        let result = self.network.rpc.call_node(recipient, method, request, timeout).await;
        result.map_err(|error| {
            let mut sequential_peer_ids = self.network.control.sequential_peer_ids.lock();
            match error {
                CallError::Refused(ApiError { code: ErrorCode::NotFound, .. }) => {
                    sequential_peer_ids.insert(self.target_id)
                }
                CallError::Transport(TransportError::Connect(_)) => sequential_peer_ids.remove(&self.target_id),
                _ => false,
            };
            Unreachable::new(&error)
        })
    }

    fn is_target_ordering(&self) -> bool {
        !self.network.control.sequential_peer_ids.lock().contains(&self.target_id)
    }

    /// Returns the shortest time between two appends. A confirmation of the leadership makes openraft send a heartbeat
    /// to every node, although only the voters' responses count.
    fn get_append_spacing(&self) -> Duration {
        match (self.target.is_electable, self.is_for_heartbeats) {
            (true, _) => Duration::ZERO,
            (false, true) => self.network.election_timeout / 4,
            (false, false) => LEARNER_REQUEST_SPACING * self.network.control.learner_count.load(Ordering::Relaxed),
        }
    }
}

#[derive(Clone, Copy)]
struct AppendSender<'a>(&'a PeerLink);

impl<'a> PipelinedSender<'a> for AppendSender<'a> {
    type Request = AppendEntriesRequest<Types>;
    type Response = AppendResult<Types>;

    fn count_bytes(request: &Self::Request) -> usize {
        request.entries.iter().map(get_entry_bytes).sum()
    }

    fn is_peer_ordering(&self) -> bool {
        self.0.is_target_ordering()
    }

    fn get_next_send_time(&self) -> Instant {
        *self.0.next_append_at.lock()
    }

    fn send_request(
        &self,
        request: Self::Request,
        preceding_bytes: Option<usize>,
    ) -> ResponseFuture<'a, Self::Response> {
        let (link, now, spacing) = (self.0, Instant::now(), self.0.get_append_spacing());
        let earliest_start = now.checked_sub(spacing * BURST_REQUEST_COUNT).unwrap_or(now);
        *link.next_append_at.lock() = self.get_next_send_time().max(earliest_start) + spacing;
        let timeout = match link.is_for_heartbeats {
            // One lost heartbeat must leave time for another before the follower campaigns.
            true => link.network.election_timeout * 5 / 8,
            false => compute_timeout(APPEND_TIMEOUT, Self::count_bytes(&request), preceding_bytes),
        };
        let method = if preceding_bytes.is_some() { &APPEND_NEXT } else { &APPEND };
        Box::pin(async move {
            if link.network.control.is_muted.load(Ordering::Relaxed) {
                return Err(Unreachable::new(&ConsensusError::from_cause("the leader has lost its quorum")));
            }
            Ok(link.call_target(method, &request, timeout).await?.map_err(Into::into))
        })
    }
}

#[derive(Clone, Copy)]
struct SnapshotSender<'a>(&'a PeerLink);

impl<'a> PipelinedSender<'a> for SnapshotSender<'a> {
    type Request = SnapshotPage;
    type Response = Option<Vote>;

    fn count_bytes(page: &SnapshotPage) -> usize {
        page.data.len()
    }

    fn is_peer_ordering(&self) -> bool {
        self.0.is_target_ordering()
    }

    fn send_request(&self, page: SnapshotPage, preceding_bytes: Option<usize>) -> ResponseFuture<'a, Option<Vote>> {
        // The last page waits for the installation.
        let byte_count = page.data.len() + if page.is_last { page.offset as usize } else { 0 };
        let timeout = compute_timeout(SNAPSHOT_PAGE_TIMEOUT, byte_count, preceding_bytes);
        let method = if preceding_bytes.is_some() { &SEND_SNAPSHOT_NEXT } else { &SEND_SNAPSHOT };
        let link = self.0;
        Box::pin(async move { link.call_target(method, &page, timeout).await })
    }
}

impl RaftClient {
    async fn send_snapshot(
        &mut self,
        vote: Vote,
        encoded: Bytes,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let pages = (0..encoded.len()).step_by(PAGE_BYTES).map(move |offset| {
            let end = encoded.len().min(offset + PAGE_BYTES);
            SnapshotPage {
                vote,
                offset: offset as u64,
                data: encoded.slice(offset..end),
                is_last: end == encoded.len(),
            }
        });
        let mut responses = send_pipelined(SnapshotSender(&self.link), &mut self.window, futures::stream::iter(pages));
        while let Some(response) = responses.try_next().await? {
            if let Some(vote) = response {
                return Ok(SnapshotResponse::new(vote));
            }
        }
        Err(Unreachable::new(&ConsensusError::from_cause("the peer did not install the snapshot")))
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = Bytes;

    /// Sends a heartbeat.
    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let sender = AppendSender(&self.link);
        let response = sender.send_request(request, None).await?;
        // Waiting after the response, not before the request, keeps the next heartbeat up to date.
        if Instant::now() < sender.get_next_send_time() {
            sleep_until(sender.get_next_send_time()).await;
        }
        Ok(response)
    }

    fn stream_append<'s, S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>> {
        if self.link.is_for_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        let responses = send_pipelined(AppendSender(&self.link), &mut self.window, requests);
        std::future::ready(Ok(responses.err_into().boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.link.call_target(&VOTE, &request, VOTE_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.link.call_target(&PRE_VOTE, &request, APPEND_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.link.call_target(&TRANSFER_LEADER, &request, APPEND_TIMEOUT).await?)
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

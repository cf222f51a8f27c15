//! Read barriers in one round trip, without a clock.
//!
//! The reader asks all electable nodes at once. The leader answers with its commit index, and the others with their
//! ballots. If a quorum has promised no higher ballot than the leader's, no later leader had been elected when the
//! read began, so the index covers every entry committed before. `tests/recovery_model` checks this rule.
//!
//! A node that reaches no quorum itself, or whose peers run release 0.3.1, asks the leader to confirm its leadership.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use moefed_platform::process;
use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, ServerState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::forwarding::Forwarder;
use crate::local_raft::LocalRaft;
use crate::methods::{EmptyRequest, GET_BALLOT, GET_READ_INDEX};
use crate::raft_types::{Ballot, has_quorum, list_electable_nodes};
use crate::{ConsensusError, StateMachine};

/// Barriers form a batch for this long behind a query in flight.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_QUERY_COUNT: u32 = 8;
const BALLOT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct BallotReport {
    ballot: Option<Ballot>,
    /// Set by a leader that has committed an entry of its own.
    commit: Option<LeaderCommit>,
}

#[derive(Serialize, Deserialize)]
struct LeaderCommit {
    index: u64,
    voter_sets: Vec<BTreeSet<u32>>,
}

/// Returns the commit index of a leader whose ballot no member of a quorum exceeds.
fn find_confirmed_index(reports: &BTreeMap<u32, BallotReport>) -> Option<u64> {
    reports.values().find_map(|leader| {
        let commit = leader.commit.as_ref()?;
        let has_confirmed = |node_id| reports.get(&node_id).is_some_and(|report| report.ballot <= leader.ballot);
        has_quorum(&commit.voter_sets, has_confirmed).then_some(commit.index)
    })
}

type SharedQuery = Shared<BoxFuture<'static, Result<u64, String>>>;

pub(crate) struct BarrierReader<M: StateMachine> {
    local: Arc<LocalRaft<M>>,
    forwarder: Arc<Forwarder<M>>,
    /// The query that has not begun. Only that may serve a barrier that arrives now.
    next_query: Mutex<Option<SharedQuery>>,
    query_started_at: Mutex<Instant>,
    query_permits: Semaphore,
}

impl<M: StateMachine> BarrierReader<M> {
    pub fn new(local: &Arc<LocalRaft<M>>, forwarder: Arc<Forwarder<M>>) -> Arc<Self> {
        let reader = Arc::new(Self {
            local: local.clone(),
            forwarder,
            next_query: Mutex::default(),
            query_started_at: Mutex::new(Instant::now()),
            query_permits: Semaphore::new(MAX_QUERY_COUNT as usize),
        });
        local.register_handler(GET_READ_INDEX, &reader, async |reader, _, _| reader.confirm_leadership().await);
        local.register_handler(GET_BALLOT, &reader, async |reader, _, _| reader.report_ballot().await);
        reader
    }

    pub async fn wait_for_read_barrier(self: &Arc<Self>) -> Result<u64, ConsensusError> {
        let start_query = || {
            let task = process::spawn(self.clone().run_next_query());
            task.map(|result| result.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared()
        };
        let query = self.next_query.lock().get_or_insert_with(start_query).clone();
        let barrier = async {
            let index = query.await.map_err(ConsensusError::Unavailable)?;
            self.local.wait_for_applied(index).await;
            Ok(index)
        };
        let request_timeout = self.local.config.tuning.request_timeout;
        timeout(request_timeout, barrier).await.unwrap_or_else(|_| {
            Err(ConsensusError::Unavailable(match self.local.leader.get_leader() {
                Some(leader_id) => format!("no read barrier from leader {leader_id} within {request_timeout:?}"),
                None => self.forwarder.describe_missing_leader(),
            }))
        })
    }

    async fn run_next_query(self: Arc<Self>) -> Result<u64, String> {
        let batch_end = *self.query_started_at.lock() + BATCH_INTERVAL;
        drop(timeout_at(batch_end, self.query_permits.acquire_many(MAX_QUERY_COUNT)).await);
        let _permit = self.query_permits.acquire().await;
        *self.query_started_at.lock() = Instant::now();
        *self.next_query.lock() = None;
        let mut direct_query = std::pin::pin!(self.query_electable_nodes().fuse());
        if let Ok(Some(index)) = timeout(self.local.config.tuning.election_timeout / 4, &mut direct_query).await {
            return Ok(index);
        }
        let leader_query = self.forwarder.call_leader(&GET_READ_INDEX, &EmptyRequest, || self.confirm_leadership());
        tokio::select! {
            biased;
            Some(index) = direct_query => Ok(index),
            result = leader_query => result.map_err(ConsensusError::into_cause),
        }
    }

    /// Returns `None` as soon as the answers cannot confirm the known leader, or another one is known.
    async fn query_electable_nodes(&self) -> Option<u64> {
        let mut leader = self.local.leader.leader_id.subscribe();
        let leader_id = (*leader.borrow_and_update())?;
        let stored = self.local.raft.get()?.server_metrics().borrow_watched().membership_config.clone();
        // Each request is a task, because a server closes a connection on which many are cancelled.
        let requests = list_electable_nodes(stored.membership()).into_iter().map(|(node_id, address)| {
            let local = self.local.clone();
            process::spawn(async move {
                let request = local.call_peer(&address, Some(node_id), &GET_BALLOT, &EmptyRequest, BALLOT_TIMEOUT);
                let result = match node_id == leader_id && node_id != local.config.node_id {
                    true => local.leader.track_request(GET_BALLOT.lane, request).await,
                    false => request.await,
                };
                (node_id, result.ok())
            })
        });
        let (mut requests, mut reports) = (FuturesUnordered::from_iter(requests), BTreeMap::new());
        loop {
            let (node_id, report) = tokio::select! {
                biased;
                result = requests.next() => result?.ok()?,
                _ = leader.changed() => return None,
            };
            if node_id == leader_id {
                report.as_ref()?.commit.as_ref()?;
            }
            reports.extend(report.map(|report| (node_id, report)));
            if let Some(index) = find_confirmed_index(&reports) {
                return Some(index);
            }
        }
    }

    /// Fails on a node that is recovering, whose stored ballot may be lower than one that it has promised.
    async fn report_ballot(&self) -> Result<BallotReport, ConsensusError> {
        let raft = self.local.get_raft()?;
        if !raft.is_leader() {
            return Ok(BallotReport { ballot: self.local.storage.log.get_ballot(), commit: None });
        }
        let report = raft.with_raft_state(|state| {
            let ballot = state.vote_ref().leader_id;
            let is_leader = state.server_state == ServerState::Leader;
            let commit =
                state.local_committed().filter(|id| is_leader && id.leader_id == ballot).map(|log_id| LeaderCommit {
                    index: log_id.index,
                    voter_sets: state.membership_state.effective().membership().get_joint_config().clone(),
                });
            BallotReport { ballot: Some(ballot), commit }
        });
        report.await.map_err(ConsensusError::from_cause)
    }

    /// Returns an index that covers every entry committed before the call, if a quorum confirms this node as leader.
    async fn confirm_leadership(&self) -> Result<u64, ConsensusError> {
        let linearizer = self.local.get_raft()?.get_read_linearizer(ReadPolicy::ReadIndex).await;
        Ok(linearizer.map_err(ConsensusError::from_cause)?.read_log_id().index())
    }
}

//! Who leads, as far as this node knows, and when this node campaigns. Everything here affects timing only, except
//! that a node below its floor never campaigns.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_platform::{Lane, process};
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::node::{Node, RaftHandle};
use crate::raft_types::{Ballot, LogId};
use crate::{StateMachine, Tuning};

/// Limits the growth of the wait after consecutive failed elections to 16 times.
const MAX_BACKOFF_EXPONENT: u64 = 4;
/// How long requests wait for a successor after the leader is lost. It covers one split vote.
const ELECTION_WAIT: Duration = Duration::from_millis(800);

/// The latest message from a leader.
#[derive(Clone)]
pub(crate) struct LeaderContact {
    pub ballot: Ballot,
    pub address: String,
    pub committed: Option<LogId>,
    pub received_at: Instant,
}

#[derive(Default)]
pub(crate) struct LeaderTracker {
    /// `None` while the leader is silent, or is this node and lacks a quorum.
    pub leader_id: watch::Sender<Option<u32>>,
    contact: Mutex<Option<LeaderContact>>,
    /// Until when requests wait for a leader. The first request of a process sets it, and each change of leader.
    wait_deadline: Mutex<Option<Instant>>,
    /// When the first request was sent to the leader on each lane, since its last success there.
    pub unanswered_since: Mutex<BTreeMap<Lane, Instant>>,
}

impl LeaderTracker {
    pub fn record_contact(&self, contact: LeaderContact) {
        let leader_id = contact.ballot.node_id;
        *self.contact.lock() = Some(contact);
        self.set_leader(Some(leader_id));
    }

    pub fn get_contact(&self) -> Option<LeaderContact> {
        self.contact.lock().clone()
    }

    pub fn get_leader(&self) -> Option<u32> {
        *self.leader_id.borrow()
    }

    /// Returns `None` once the leader has been lost for longer than an election takes. This node is then probably cut
    /// off, and its callers should try another.
    pub async fn wait_for_leader(&self, tuning: &Tuning) -> Option<u32> {
        let deadline = *self.wait_deadline.lock().get_or_insert(Instant::now() + tuning.request_timeout);
        let max_wait = deadline.duration_since(Instant::now()) + tuning.heartbeat_interval;
        let mut leader_id = self.leader_id.subscribe();
        *timeout(max_wait, leader_id.wait_for(Option::is_some)).await.ok()?.ok()?
    }

    fn set_leader(&self, leader_id: Option<u32>) {
        if self.leader_id.send_if_modified(|current| std::mem::replace(current, leader_id) != leader_id) {
            self.unanswered_since.lock().clear();
            *self.wait_deadline.lock() = Some(Instant::now() + ELECTION_WAIT);
            tracing::info!(?leader_id, "the ledger's leader changed");
        }
    }
}

/// Returns a random duration from zero to `limit`.
fn generate_jitter(limit: Duration) -> Duration {
    limit * (process::generate_random_u64() % 1024) as u32 / 1024
}

/// What `monitor_leadership` remembers between its iterations.
struct ElectionTimer {
    /// The latest term in which this node has seen a leader, or its term at the start.
    settled_term: u64,
    next_campaign_at: Instant,
    /// While this node leads: when it was elected or last heard from a quorum.
    quorum_seen_at: Option<Instant>,
}

impl<M: StateMachine> Node<M> {
    pub async fn monitor_leadership(&self, raft: &RaftHandle<M>) {
        let tick_interval = self.config.tuning.heartbeat_interval / 2;
        let mut server_metrics = raft.server_metrics();
        let mut timer = ElectionTimer {
            settled_term: self.get_term(),
            next_campaign_at: Instant::now() + generate_jitter(self.config.tuning.heartbeat_interval),
            quorum_seen_at: None,
        };
        loop {
            let (state, quorum_ack_age, learner_count) = {
                let receiver = raft.metrics();
                let metrics = receiver.borrow_watched();
                if let Err(error) = &metrics.running_state {
                    process::abort_process(&format!("Raft has stopped: {error}"));
                }
                let membership = metrics.membership_config.membership();
                let quorum_ack_age = match membership.voter_ids().eq([self.config.node_id]) {
                    true => Some(Duration::ZERO),
                    false => metrics.last_quorum_acked.map(|time| openraft::Instant::elapsed(&*time)),
                };
                (metrics.state, quorum_ack_age, membership.non_write_voter_ids().count())
            };
            self.network.control.learner_count.store(learner_count as u32, Ordering::Relaxed);
            if state == ServerState::Leader {
                self.check_quorum(&mut timer, quorum_ack_age);
                // Only a leader waits for a change: a follower's metrics change with every append.
                if let Ok(Err(_)) = timeout(tick_interval, server_metrics.changed()).await {
                    tokio::time::sleep(tick_interval).await;
                }
            } else {
                if self.check_election_timer(&mut timer) {
                    // A stopped Raft is handled in the next iteration.
                    let _ = raft.trigger().elect(true).await;
                }
                tokio::time::sleep(tick_interval / 2 + generate_jitter(tick_interval)).await;
            }
        }
    }

    fn get_term(&self) -> u64 {
        self.storage.log.get_ballot().map_or(0, |ballot| ballot.term)
    }

    /// A leader without a quorum is silent for two of every five election timeouts. Its followers may be hearing it
    /// through a one-way partition, and would otherwise never campaign.
    fn check_quorum(&self, timer: &mut ElectionTimer, quorum_ack_age: Option<Duration>) {
        let election_timeout = self.config.tuning.election_timeout;
        let time_without_quorum = timer.quorum_seen_at.map_or(Duration::ZERO, |seen_at| seen_at.elapsed());
        let time_without_quorum = time_without_quorum.min(quorum_ack_age.unwrap_or(Duration::MAX));
        timer.quorum_seen_at = Some(Instant::now() - time_without_quorum);
        let timeout_count = time_without_quorum.as_millis() / election_timeout.as_millis();
        self.network.control.is_muted.store(timeout_count % 5 >= 3, Ordering::Relaxed);
        self.leader.set_leader((time_without_quorum < election_timeout * 3 / 2).then_some(self.config.node_id));
        timer.settled_term = self.get_term();
        timer.next_campaign_at = Instant::now() + election_timeout;
    }

    /// Returns whether to start a pre-vote now.
    fn check_election_timer(&self, timer: &mut ElectionTimer) -> bool {
        let election_timeout = self.config.tuning.election_timeout;
        timer.quorum_seen_at = None;
        self.network.control.is_muted.store(false, Ordering::Relaxed);
        if let Some(contact) = self.leader.get_contact()
            && contact.received_at.elapsed() < election_timeout
        {
            timer.settled_term = contact.ballot.term;
            timer.next_campaign_at = contact.received_at + election_timeout + generate_jitter(election_timeout / 8);
            self.leader.set_leader(Some(contact.ballot.node_id));
            return false;
        }
        self.leader.set_leader(None);
        // An election needs an fsync on each voter. The wait doubles with each term that produced no leader, so an
        // election completes on a disk that is slower than the timeout.
        let election_wait = match self.get_term().saturating_sub(timer.settled_term) {
            0 => Duration::ZERO,
            term_count => election_timeout / 2 * (1 << (term_count - 1).min(MAX_BACKOFF_EXPONENT)),
        };
        let is_due = Instant::now() >= timer.next_campaign_at
            && self.storage.log.get_ballot_age() >= election_wait
            && self.has_reached_floor();
        if is_due {
            timer.next_campaign_at = Instant::now() + election_timeout / 8 + generate_jitter(election_timeout / 4);
        }
        is_due
    }
}

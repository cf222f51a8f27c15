//! When this node campaigns, and when it regards a leader as lost. A node below its floor never campaigns.

use std::sync::atomic::Ordering;
use std::time::Duration;

use moefed_platform::process;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, timeout, timeout_at};

use crate::StateMachine;
use crate::leader_tracker::LeaderContact;
use crate::local_raft::{LocalRaft, RaftHandle};
use crate::recovery::Recovery;

/// Limits the growth of the wait after consecutive failed elections to 16 times.
const MAX_BACKOFF_EXPONENT: u64 = 4;

/// Returns a random duration from zero to `limit`.
fn generate_jitter(limit: Duration) -> Duration {
    limit * (process::generate_random_u64() % 1024) as u32 / 1024
}

pub(crate) struct ElectionTimer<'a, M: StateMachine> {
    local: &'a LocalRaft<M>,
    recovery: &'a Recovery<M>,
    /// The latest term in which this node has seen a leader, or its term at the start.
    settled_term: u64,
    next_campaign_at: Instant,
    /// The loss of a leader for which `next_campaign_at` was last set.
    lost_at: Option<Instant>,
    /// While this node leads: when it was elected or last heard from a quorum.
    quorum_seen_at: Option<Instant>,
}

impl<'a, M: StateMachine> ElectionTimer<'a, M> {
    pub fn new(local: &'a LocalRaft<M>, recovery: &'a Recovery<M>) -> Self {
        let next_campaign_at = Instant::now() + generate_jitter(local.config.tuning.heartbeat_interval);
        let settled_term = local.storage.log.get_term();
        Self { local, recovery, settled_term, next_campaign_at, lost_at: None, quorum_seen_at: None }
    }

    pub async fn monitor_leadership(mut self, raft: &RaftHandle<M>) {
        let tick_interval = self.local.config.tuning.heartbeat_interval / 2;
        let (mut server_metrics, mut leader_id) = (raft.server_metrics(), self.local.leader.leader_id.subscribe());
        loop {
            let (state, quorum_ack_age, learner_count) = {
                let receiver = raft.metrics();
                let metrics = receiver.borrow_watched();
                if let Err(error) = &metrics.running_state {
                    process::abort_process(&format!("Raft has stopped: {error}"));
                }
                let membership = metrics.membership_config.membership();
                let quorum_ack_age = match membership.voter_ids().eq([self.local.config.node_id]) {
                    true => Some(Duration::ZERO),
                    false => metrics.last_quorum_acked.map(|time| openraft::Instant::elapsed(&*time)),
                };
                (metrics.state, quorum_ack_age, membership.non_write_voter_ids().count())
            };
            self.local.network.control.learner_count.store(learner_count as u32, Ordering::Relaxed);
            // openraft ends a failed transfer only by an election of its own. A leader has reached its floor for good.
            if raft.runtime_config().is_elect_enabled() != (state == ServerState::Leader) {
                raft.runtime_config().elect(state == ServerState::Leader);
            }
            if state == ServerState::Leader {
                self.check_quorum(quorum_ack_age);
                if let Ok(Err(_)) = timeout(tick_interval, server_metrics.changed()).await {
                    tokio::time::sleep(tick_interval).await;
                }
            } else {
                if self.check_election_timer(raft) {
                    // A stopped Raft is handled in the next iteration.
                    let _ = raft.trigger().elect(true).await;
                }
                let tick_at = Instant::now() + tick_interval / 2 + generate_jitter(tick_interval);
                let wake_at = Some(self.next_campaign_at).filter(|time| *time > Instant::now()).unwrap_or(tick_at);
                tokio::select! {
                    biased;
                    _ = timeout_at(wake_at.min(tick_at), leader_id.changed()) => {}
                    Ok(_) = server_metrics.wait_until(|metrics| metrics.state == ServerState::Leader) => {}
                }
            }
        }
    }

    /// A leader without a quorum is silent for two of every five election timeouts. Its followers may be hearing it
    /// through a one-way partition, and would otherwise never campaign.
    fn check_quorum(&mut self, quorum_ack_age: Option<Duration>) {
        let election_timeout = self.local.config.tuning.election_timeout;
        let time_without_quorum = self.quorum_seen_at.map_or(Duration::ZERO, |seen_at| seen_at.elapsed());
        let time_without_quorum = time_without_quorum.min(quorum_ack_age.unwrap_or(Duration::MAX));
        self.quorum_seen_at = Some(Instant::now() - time_without_quorum);
        let timeout_count = time_without_quorum.as_millis() / election_timeout.as_millis();
        self.local.network.control.is_muted.store(timeout_count % 5 >= 3, Ordering::Relaxed);
        self.local
            .leader
            .set_leader((time_without_quorum < election_timeout * 3 / 2).then_some(self.local.config.node_id));
        self.settled_term = self.local.storage.log.get_term();
        self.next_campaign_at = Instant::now() + election_timeout;
    }

    /// Voters campaign in descending order of id, and yield to the first candidate that they support. Of two candidates
    /// of one term, the one with the higher id deposes the other, so it must not be the later one.
    fn schedule_first_campaign(&mut self, raft: &RaftHandle<M>, contact: &LeaderContact) {
        let (node_id, tuning) = (self.local.config.node_id, &self.local.config.tuning);
        if let Some(lost_at) = contact.lost_at
            && self.lost_at.replace(lost_at) != Some(lost_at)
        {
            let stored = raft.server_metrics().borrow_watched().membership_config.clone();
            let rank = stored.voter_ids().filter(|id| *id > node_id && *id != contact.ballot.node_id).count();
            (self.settled_term, self.next_campaign_at) =
                (contact.ballot.term, lost_at + tuning.heartbeat_interval / 2 * rank as u32);
        }
        if let Some(granted_at) = contact.granted_at {
            self.next_campaign_at = self.next_campaign_at.max(granted_at + tuning.election_timeout / 4);
        }
    }

    /// Returns whether to start a pre-vote now.
    fn check_election_timer(&mut self, raft: &RaftHandle<M>) -> bool {
        let election_timeout = self.local.config.tuning.election_timeout;
        self.quorum_seen_at = None;
        self.local.network.control.is_muted.store(false, Ordering::Relaxed);
        let contact = self.local.leader.get_contact();
        if let Some(contact) = &contact
            && contact.received_at.elapsed() < election_timeout
            && contact.lost_at.is_none()
        {
            self.settled_term = contact.ballot.term;
            self.next_campaign_at = contact.received_at + election_timeout + generate_jitter(election_timeout / 8);
            self.local.leader.set_leader(Some(contact.ballot.node_id));
            return false;
        }
        self.local.leader.set_leader(None);
        if let Some(contact) = contact {
            self.schedule_first_campaign(raft, &contact);
        }
        // An election needs an fsync on each voter. The wait doubles with each term that produced no leader, so an
        // election completes on a disk that is slower than the timeout.
        let election_wait = match self.local.storage.log.get_term().saturating_sub(self.settled_term) {
            0 => Duration::ZERO,
            term_count => election_timeout / 2 * (1 << (term_count - 1).min(MAX_BACKOFF_EXPONENT)),
        };
        let is_due = Instant::now() >= self.next_campaign_at
            && self.local.storage.log.get_ballot_age() >= election_wait
            && self.recovery.has_reached_floor()
            && !self.local.is_stopping.load(Ordering::Relaxed);
        if is_due {
            self.next_campaign_at = Instant::now() + election_timeout / 8 + generate_jitter(election_timeout / 4);
        }
        is_due
    }
}

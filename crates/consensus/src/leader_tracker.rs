//! Who leads, as far as this node knows. It affects timing only.

use std::collections::BTreeMap;
use std::time::Duration;

use moefed_platform::Lane;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Tuning;
use crate::raft_types::{Ballot, LogId};

/// How long requests wait for a successor after the leader is lost. It covers one split vote.
const ELECTION_WAIT: Duration = Duration::from_millis(800);

/// The time in which [`LeaderContact::peak_gap`] decays to about a third.
const GAP_DECAY_DURATION: Duration = Duration::from_secs(30);
/// A longer gap is an outage, which says nothing about the usual delays.
const MAX_GAP: Duration = Duration::from_secs(1);

/// The latest message from a leader.
#[derive(Clone)]
pub(crate) struct LeaderContact {
    pub ballot: Ballot,
    pub address: String,
    pub committed: Option<LogId>,
    pub received_at: Instant,
    /// The longest recent time between two messages of one leader.
    pub peak_gap: Duration,
    /// When a probe found that this leader has ended.
    pub lost_at: Option<Instant>,
    /// When this node first granted a pre-vote since the message.
    pub granted_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct LeaderTracker {
    /// `None` while the leader is silent, or is this node and lacks a quorum.
    pub leader_id: watch::Sender<Option<u32>>,
    contact: watch::Sender<Option<LeaderContact>>,
    /// Until when requests wait for a leader. The first request of a process sets it, and each change of leader.
    wait_deadline: Mutex<Option<Instant>>,
    /// When the first request was sent to the leader on each lane, since its last success there.
    unanswered_since: Mutex<BTreeMap<Lane, Instant>>,
}

impl LeaderTracker {
    pub fn record_contact(&self, ballot: Ballot, address: String, committed: Option<LogId>) {
        self.contact.send_modify(|contact| {
            let peak_gap = contact.as_ref().map_or(Duration::ZERO, |previous| {
                let gap = previous.received_at.elapsed().min(MAX_GAP);
                let decayed_peak = previous.peak_gap.mul_f64(1.0 - gap.div_duration_f64(GAP_DECAY_DURATION));
                if previous.ballot == ballot { decayed_peak.max(gap) } else { decayed_peak }
            });
            let (received_at, lost_at, granted_at) = (Instant::now(), None, None);
            *contact = Some(LeaderContact { ballot, address, committed, received_at, peak_gap, lost_at, granted_at });
        });
        self.set_leader(Some(ballot.node_id));
    }

    /// Does nothing if a message has followed `contact`.
    pub fn record_loss(&self, contact: &LeaderContact) {
        let is_current = self.contact.send_if_modified(|current| {
            let current = current.as_mut().filter(|current| current.received_at == contact.received_at);
            current.map(|current| current.lost_at = Some(Instant::now())).is_some()
        });
        if is_current && self.get_leader() == Some(contact.ballot.node_id) {
            self.set_leader(None);
        }
    }

    pub fn record_pre_vote_grant(&self) {
        self.contact.send_if_modified(|contact| {
            contact.iter_mut().for_each(|contact| _ = contact.granted_at.get_or_insert_with(Instant::now));
            false
        });
    }

    /// Returns whether this node follows a leader, once it has heard the next message or has given up on that leader.
    /// A candidate may have noticed the loss a little earlier.
    pub async fn confirm_leader_contact(&self, own_id: u32) -> bool {
        let is_following = |leader_id: &Option<u32>| leader_id.is_some_and(|id| id != own_id);
        let (mut contact, mut leader_id) = (self.contact.subscribe(), self.leader_id.subscribe());
        tokio::select! {
            biased;
            _ = leader_id.wait_for(|id| !is_following(id)) => return false,
            _ = contact.changed() => {}
        }
        self.get_contact().is_some_and(|contact| contact.lost_at.is_none())
    }

    pub fn get_contact(&self) -> Option<LeaderContact> {
        self.contact.borrow().clone()
    }

    /// Runs a request to the leader. Large commands may wait in a queue, so their delay says nothing about the link.
    pub async fn track_request<T, E>(&self, lane: Lane, request: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        if lane != Lane::Proposal {
            self.unanswered_since.lock().entry(lane).or_insert_with(Instant::now);
        }
        request.await.inspect(|_| _ = self.unanswered_since.lock().remove(&lane))
    }

    pub fn get_unanswered_duration(&self) -> Duration {
        self.unanswered_since.lock().values().map(Instant::elapsed).max().unwrap_or_default()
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

    pub fn set_leader(&self, leader_id: Option<u32>) {
        if self.leader_id.send_if_modified(|current| std::mem::replace(current, leader_id) != leader_id) {
            self.unanswered_since.lock().clear();
            *self.wait_deadline.lock() = Some(Instant::now() + ELECTION_WAIT);
            tracing::info!(?leader_id, "the ledger's leader changed");
        }
    }
}

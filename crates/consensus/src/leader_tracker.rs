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

    pub fn set_leader(&self, leader_id: Option<u32>) {
        if self.leader_id.send_if_modified(|current| std::mem::replace(current, leader_id) != leader_id) {
            self.unanswered_since.lock().clear();
            *self.wait_deadline.lock() = Some(Instant::now() + ELECTION_WAIT);
            tracing::info!(?leader_id, "the ledger's leader changed");
        }
    }
}

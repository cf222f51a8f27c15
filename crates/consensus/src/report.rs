//! What a node reports of its log to a peer that recovers, creates the cluster or promotes a voter.

use std::collections::{BTreeMap, BTreeSet};

use openraft::type_config::alias::MembershipStateOf;
use openraft::{RaftState, ServerState};
use serde::{Deserialize, Serialize};

use crate::raft_types::{Ballot, LogId, Types, list_electable_nodes};

const MAX_BALLOT_END_COUNT: usize = 16;

/// A node's Raft state, including what it has not flushed yet: a leader replicates an entry before flushing it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub ballot: Ballot,
    pub last_log_id: Option<LogId>,
    /// Whether the node leads, or is a voter in its latest or its latest committed membership.
    pub can_lead: bool,
    pub committed_membership_log_id: Option<LogId>,
    /// The addresses of the electable nodes in the log's latest membership and in its latest committed one.
    pub electable_nodes: BTreeMap<u32, String>,
    /// The voters of the latest membership: two sets during a change.
    pub voter_sets: Vec<BTreeSet<u32>>,
    /// The log's last entry of each recent ballot, latest first. Releases up to 0.3.0 report none.
    #[serde(default)]
    pub ballot_ends: Vec<LogId>,
}

/// Returns the last entry whose ballot is lower than that of `log_id`, unless it has been purged.
fn find_previous_ballot_end(state: &RaftState<Types>, log_id: &LogId) -> Option<LogId> {
    let (mut low_index, mut high_index) = (0, log_id.index);
    while low_index < high_index {
        let index = low_index.midpoint(high_index);
        match state.log_ids.get(index).is_some_and(|id| id.leader_id == log_id.leader_id) {
            true => high_index = index,
            false => low_index = index + 1,
        }
    }
    state.log_ids.get(low_index.checked_sub(1)?)
}

impl LogSummary {
    /// Summarizes the log of a node that does not lead.
    pub fn new(
        node_id: u32,
        ballot: Ballot,
        last_log_id: Option<LogId>,
        membership: &MembershipStateOf<Types>,
    ) -> Self {
        let (effective, committed) = (membership.effective().membership(), membership.committed().membership());
        let mut electable_nodes = list_electable_nodes(committed);
        electable_nodes.extend(list_electable_nodes(effective));
        Self {
            ballot,
            last_log_id,
            can_lead: effective.voter_ids().chain(committed.voter_ids()).any(|voter_id| voter_id == node_id),
            committed_membership_log_id: *membership.committed().log_id(),
            electable_nodes,
            voter_sets: effective.get_joint_config().clone(),
            ballot_ends: Vec::new(),
        }
    }

    pub fn from_raft_state(node_id: u32, state: &RaftState<Types>) -> Self {
        let summary =
            Self::new(node_id, state.vote_ref().leader_id, state.log_ids.last().copied(), &state.membership_state);
        let ballot_ends = std::iter::successors(summary.last_log_id, |log_id| find_previous_ballot_end(state, log_id));
        Self {
            can_lead: summary.can_lead || state.server_state == ServerState::Leader,
            ballot_ends: ballot_ends.take(MAX_BALLOT_END_COUNT).collect(),
            ..summary
        }
    }

    /// For a node that does not lead and cannot write. It cannot be elected, so no log could reach a floor that only its
    /// memory holds. The entries up to the latest membership stay, because the other fields describe that.
    pub fn omit_unflushed_entries(&mut self, membership: &MembershipStateOf<Types>, flushed_log_id: Option<LogId>) {
        self.last_log_id = self.last_log_id.min(flushed_log_id.max(*membership.effective().log_id()));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub node_id: u32,
    pub address: String,
    /// A random number that identifies the reporting process.
    #[serde(rename = "incarnation")]
    pub process_id: u64,
    /// The id of the log. It has no meaning while the log is empty.
    #[serde(default)]
    pub incarnation_id: u64,
    /// Whether the node leads and has recently heard from a quorum.
    pub is_leader: bool,
    /// False while the node knows that its directory was empty or corrupt and has not caught up since.
    pub is_complete: bool,
    /// The node has yet to verify or to fetch archive records.
    #[serde(default)]
    pub is_archive_partial: bool,
    /// A write waits for disk space.
    #[serde(default)]
    pub is_disk_full: bool,
    /// The process is about to end, so it takes over no leadership.
    #[serde(default)]
    pub is_stopping: bool,
    /// The node's [`crate::StateMachine::LATEST_FORMAT_VERSION`]. Releases before 0.3.1 report none.
    #[serde(default)]
    pub format_version: u32,
    pub log: LogSummary,
}

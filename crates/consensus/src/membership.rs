//! The leader's convergence to the membership that the state machine desires.
//!
//! Replacing a voter takes four committed steps: add the new node as a learner, mark it electable once it has caught
//! up, change the voters, and unmark or remove the old node. Only a leader that is a voter takes a step, so the leader
//! and every possible candidate are always marked electable. Recovery depends on that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, Instant, LogIdOptionExt, Precondition, RaftMetrics};
use tokio::time::{sleep, timeout};

use crate::forwarding::MAX_UNFLUSHED_BYTES;
use crate::local_raft::{LocalRaft, MAINTENANCE_INTERVAL, RaftHandle};
use crate::raft_types::{Membership, Peer, Types};
use crate::recovery::Recovery;
use crate::{Member, StateMachine};

/// A node that is at most this many entries behind has caught up.
pub(crate) const MAX_LAG_ENTRY_COUNT: u64 = 512;

#[derive(Debug, PartialEq)]
enum Step {
    SetNodes(BTreeMap<u32, Peer>),
    SetVoters(BTreeSet<u32>),
    TransferLeadership(u32),
}

/// Returns as many voters as `desired` has, or `None` if most of them would not be in `current_ids`. A current voter
/// substitutes for each desired voter that does not respond, so one such node neither blocks the other changes nor
/// lowers the number of failures that the group survives.
fn choose_target_voters(
    voter_ids: &BTreeSet<u32>,
    desired: &[Member],
    current_ids: &BTreeSet<u32>,
) -> Option<BTreeSet<u32>> {
    let desired_ids = BTreeSet::from_iter(desired.iter().filter(|member| member.is_voter).map(|member| member.node_id));
    let mut candidate_ids = Vec::from_iter(voter_ids | &(&desired_ids & current_ids));
    candidate_ids.sort_by_key(|node_id| {
        let is_removed = desired.iter().all(|member| member.node_id != *node_id);
        (!current_ids.contains(node_id), !desired_ids.contains(node_id), is_removed)
    });
    let target_ids = BTreeSet::from_iter(candidate_ids.get(..desired_ids.len())?.iter().copied());
    (2 * target_ids.intersection(current_ids).count() > target_ids.len()).then_some(target_ids)
}

/// Returns the next step from `current` toward `desired`. `current_ids` are the nodes that respond and have caught up.
fn plan_step(current: &Membership, desired: &[Member], leader_id: u32, current_ids: &BTreeSet<u32>) -> Option<Step> {
    if let [_, new_voter_ids] = current.get_joint_config().as_slice() {
        return Some(Step::SetVoters(new_voter_ids.clone()));
    }
    let voter_ids: BTreeSet<u32> = current.voter_ids().collect();
    if !voter_ids.contains(&leader_id) {
        return voter_ids.intersection(current_ids).next().copied().map(Step::TransferLeadership);
    }
    if desired.iter().all(|member| !member.is_voter) {
        return None;
    }
    let target_ids = choose_target_voters(&voter_ids, desired, current_ids).unwrap_or_else(|| voter_ids.clone());
    let current_nodes: BTreeMap<u32, Peer> = current.nodes().map(|(node_id, peer)| (*node_id, peer.clone())).collect();
    let mut nodes = current_nodes.clone();
    nodes.retain(|node_id, _| voter_ids.contains(node_id));
    for member in desired {
        let is_electable = voter_ids.contains(&member.node_id) || target_ids.contains(&member.node_id);
        nodes.insert(member.node_id, Peer { address: member.peer_address.clone(), is_electable });
    }
    if nodes != current_nodes {
        return Some(Step::SetNodes(nodes));
    }
    (target_ids != voter_ids).then_some(Step::SetVoters(target_ids))
}

pub(crate) struct MembershipDriver<M: StateMachine> {
    pub local: Arc<LocalRaft<M>>,
    pub recovery: Arc<Recovery<M>>,
}

impl<M: StateMachine> MembershipDriver<M> {
    pub async fn converge_membership(&self, raft: &RaftHandle<M>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if !raft.is_leader() {
                continue;
            }
            let metrics = raft.metrics().borrow_watched().clone();
            let current_ids = self.list_current_nodes(&metrics);
            let Some(step) = self.choose_step(&metrics, &current_ids) else { continue };
            let membership = metrics.membership_config.membership();
            let is_joint = membership.get_joint_config().len() > 1;
            if let Step::SetVoters(voter_ids) = &step
                && !(self.are_new_voters_complete(membership, voter_ids).await
                    && (is_joint || self.confirm_majority(raft, voter_ids).await))
            {
                continue;
            }
            tracing::info!(?step, "changing the ledger's membership");
            let change = match step {
                Step::SetNodes(nodes) => ChangeMembers::ReplaceAllNodes(nodes),
                Step::SetVoters(voter_ids) => ChangeMembers::ReplaceAllVoters(voter_ids),
                Step::TransferLeadership(node_id) => {
                    // `monitor_leadership` handles a stopped Raft.
                    let _ = raft.trigger().transfer_leader(node_id).await;
                    sleep(self.local.config.tuning.election_timeout).await;
                    continue;
                }
            };
            let last_membership_log_id = *metrics.membership_config.log_id();
            let preconditions = [
                Precondition::LastMembershipLogId { last_membership_log_id },
                Precondition::CommittedLeaderId { committed_leader_id: metrics.vote.leader_id },
            ];
            let result = raft.change_membership_if(change, true, preconditions);
            if let Ok(Err(error)) = timeout(self.local.config.tuning.request_timeout, result).await {
                tracing::info!(%error, "the membership change will be retried");
            }
        }
    }

    async fn are_new_voters_complete(&self, current: &Membership, voter_ids: &BTreeSet<u32>) -> bool {
        let current_voter_ids: BTreeSet<u32> = current.voter_ids().collect();
        for node_id in voter_ids.difference(&current_voter_ids) {
            let Some(peer) = current.get_node(node_id) else { return false };
            if !self.recovery.is_peer_complete(&peer.address, *node_id).await {
                return false;
            }
        }
        true
    }

    /// Returns whether a majority of `voter_ids` acknowledges a message that is sent after this call. A node counts as
    /// current for an election timeout after its crash, and a joint configuration without a quorum cannot be undone.
    async fn confirm_majority(&self, raft: &RaftHandle<M>, voter_ids: &BTreeSet<u32>) -> bool {
        let started_at = tokio::time::Instant::now();
        while started_at.elapsed() < 2 * self.local.config.tuning.election_timeout {
            sleep(MAINTENANCE_INTERVAL).await;
            let times = raft.metrics().borrow_watched().heartbeat.clone().unwrap_or_default();
            let has_acknowledged = |node_id: &&u32| {
                **node_id == self.local.config.node_id
                    || times.get(*node_id).copied().flatten().is_some_and(|time| time.elapsed() < started_at.elapsed())
            };
            if 2 * voter_ids.iter().filter(has_acknowledged).count() > voter_ids.len() {
                return true;
            }
        }
        false
    }

    /// Returns this node, which leads, and the nodes that respond and have caught up.
    fn list_current_nodes(&self, metrics: &RaftMetrics<Types>) -> BTreeSet<u32> {
        let required_index = metrics.local_committed.next_index().saturating_sub(MAX_LAG_ENTRY_COUNT).max(1);
        let is_responding = |node_id| {
            let acknowledged_at = metrics.heartbeat.as_ref().and_then(|times| *times.get(node_id)?);
            acknowledged_at.is_some_and(|time| time.elapsed() < self.local.config.tuning.election_timeout)
        };
        (metrics.replication.iter().flatten())
            .filter(|(node_id, matching)| matching.next_index() >= required_index && is_responding(node_id))
            .map(|(node_id, _)| *node_id)
            .chain([self.local.config.node_id])
            .collect()
    }

    fn choose_step(&self, metrics: &RaftMetrics<Types>, current_ids: &BTreeSet<u32>) -> Option<Step> {
        let membership = metrics.membership_config.membership();
        if self.local.storage.log.get_unflushed_bytes() > MAX_UNFLUSHED_BYTES {
            let (last_log_id, matching) = (self.local.storage.log.get_last_log_id(), metrics.replication.as_ref()?);
            let has_whole_log = |node_id: &u32| matching.get(node_id) == Some(&last_log_id);
            return membership.voter_ids().find(has_whole_log).map(Step::TransferLeadership);
        }
        let has_applied_earlier_terms = metrics.last_applied?.leader_id == metrics.vote.leader_id;
        if !has_applied_earlier_terms || metrics.membership_config != metrics.committed_membership_config {
            return None;
        }
        let desired = self.local.storage.state.read_machine(|machine, _| machine.list_members());
        plan_step(membership, &desired, self.local.config.node_id, current_ids)
    }

    /// Returns the other voters that respond to this leader and have caught up.
    pub fn list_successors(&self) -> BTreeSet<u32> {
        let Some(raft) = self.local.raft.get() else { return BTreeSet::new() };
        let metrics = raft.metrics().borrow_watched().clone();
        let other_voter_ids =
            metrics.membership_config.voter_ids().filter(|node_id| *node_id != self.local.config.node_id);
        &self.list_current_nodes(&metrics) & &other_voter_ids.collect()
    }
}

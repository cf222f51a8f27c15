//! Takes the entries for most learners off the leader's link.
//!
//! The learners form a tree. The leader still sends every append itself, but to a learner below the first level it
//! sends only the id of the last entry and a parent, from which the learner fetches the entries. Equal log ids imply
//! equal logs, so this changes nothing in Raft. After a failure the leader sends the entries directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;

use crate::node::Node;
use crate::peer::{ReadEntries, RelayedAppend};
use crate::raft_types::{Entry, Membership, Types};
use crate::{ConsensusError, StateMachine};

/// The number of learners that the leader, and each parent, sends entries to.
const FAN_OUT: usize = 10;
const RELAY_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the parent's address for each learner that has one. Only `current_ids`, which have caught up, take part.
pub(crate) fn assign_parents(membership: &Membership, current_ids: &BTreeSet<u32>) -> BTreeMap<u32, String> {
    let learners: Vec<_> =
        membership.nodes().filter(|(node_id, peer)| !peer.is_electable && current_ids.contains(node_id)).collect();
    let children = learners.iter().enumerate().skip(FAN_OUT);
    children.map(|(index, (node_id, _))| (**node_id, learners[index / FAN_OUT - 1].1.address.clone())).collect()
}

impl<M: StateMachine> Node<M> {
    /// Fetches the entries that the leader left out.
    pub async fn complete_append(&self, relayed: RelayedAppend) -> Result<AppendEntriesRequest<Types>, ConsensusError> {
        let RelayedAppend { request, last_log_id, parent_address } = relayed;
        let query = ReadEntries { first_index: request.prev_log_id.next_index(), last_log_id };
        let entries = self.network.client.send_request(&parent_address, None, &query, RELAY_TIMEOUT).await?;
        Ok(AppendEntriesRequest { entries, ..request })
    }

    /// Waits for the entries, because the leader's append to a child can overtake the one to its parent.
    pub async fn read_entries(&self, query: ReadEntries) -> Result<Vec<Entry>, ConsensusError> {
        let wait = self.get_raft()?.wait(Some(RELAY_TIMEOUT));
        wait.log_index_at_least(Some(query.last_log_id.index), "relay").await.map_err(ConsensusError::from_cause)?;
        let entries = self.storage.log.read_entries(query.first_index, query.last_log_id);
        entries.ok_or_else(|| ConsensusError::Unavailable(format!("the log lacks entries up to {}", query.last_log_id)))
    }
}

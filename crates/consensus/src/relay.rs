//! Takes the entries for the learners of a large cluster off the leader's link.
//!
//! The learners form trees whose roots are the other voters. The leader still sends every append itself, but to a learner
//! it sends only the id of the last entry and a parent, from which the learner fetches the entries. Equal log ids imply
//! equal logs, so this changes nothing in Raft. After a failure the leader sends the entries directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;

use crate::local_raft::LocalRaft;
use crate::methods::{READ_ENTRIES, ReadEntries, RelayedAppend};
use crate::raft_types::{Entry, Membership, Types};
use crate::{ConsensusError, StateMachine};

/// With at most this many learners the leader sends every entry itself, so that a paused node delays no other.
const MAX_DIRECT_LEARNER_COUNT: usize = 10;
/// The number of children of each parent.
const FAN_OUT: usize = 4;
/// Covers a parent that is behind on a saturated link. A relay that fails puts its bytes back on the leader's link.
const RELAY_TIMEOUT: Duration = Duration::from_millis(1500);

/// Returns the parent's address for each learner that has one: its nearest ancestor in `candidate_ids`, which respond,
/// have caught up and are not excluded. A learner that is no candidate has a parent too, because the cause may be the leader's link.
pub(crate) fn assign_parents(
    membership: &Membership,
    leader_id: u32,
    candidate_ids: &BTreeSet<u32>,
) -> BTreeMap<u32, String> {
    let (mut nodes, learners): (Vec<_>, Vec<_>) =
        membership.nodes().filter(|(node_id, _)| **node_id != leader_id).partition(|(_, peer)| peer.is_electable);
    if learners.len() <= MAX_DIRECT_LEARNER_COUNT || std::env::var_os("MOEFED_WITHOUT_RELAY").is_some() {
        return BTreeMap::new();
    }
    let root_count = nodes.len().max(1);
    nodes.extend(learners);
    let get_parent = |index: &usize| Some(index.checked_sub(root_count)? / FAN_OUT);
    let find_parent = |index| {
        let mut ancestors = std::iter::successors(get_parent(&index), get_parent).map(|ancestor| nodes[ancestor]);
        let (_, parent) = ancestors.find(|(node_id, _)| candidate_ids.contains(node_id))?;
        Some((*nodes[index].0, parent.address.clone()))
    };
    (0..nodes.len()).filter_map(find_parent).collect()
}

/// Fetches the entries that the leader left out.
pub(crate) async fn complete_append<M: StateMachine>(
    local: &LocalRaft<M>,
    relayed: RelayedAppend,
) -> Result<AppendEntriesRequest<Types>, ConsensusError> {
    let RelayedAppend { request, last_log_id, parent_address } = relayed;
    let query = ReadEntries { first_index: request.prev_log_id.next_index(), last_log_id };
    let entries = local.call_peer(&parent_address, None, &READ_ENTRIES, &query, RELAY_TIMEOUT).await?;
    Ok(AppendEntriesRequest { entries, ..request })
}

/// Waits for the entries, because the leader's append to a child can overtake the one to its parent.
pub(crate) async fn read_entries<M: StateMachine>(
    local: &LocalRaft<M>,
    query: ReadEntries,
) -> Result<Vec<Entry>, ConsensusError> {
    let wait = local.get_raft()?.wait(Some(RELAY_TIMEOUT));
    wait.log_index_at_least(Some(query.last_log_id.index), "relay").await.map_err(ConsensusError::from_cause)?;
    let entries = local.storage.log.read_entries(query.first_index, query.last_log_id);
    entries.ok_or_else(|| ConsensusError::Unavailable(format!("the log lacks entries up to {}", query.last_log_id)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_types::Peer;

    /// Returns each child's parent in a cluster whose voters are nodes 0 to 2 and whose leader is node 1.
    fn list_parents(node_count: u32, lagging_ids: &[u32]) -> BTreeMap<u32, u32> {
        let create_peer = |id: u32| (id, Peer { address: id.to_string(), is_electable: id < 3 });
        let nodes: BTreeMap<_, _> = (0..node_count).map(create_peer).collect();
        let membership = Membership::new(vec![(0..3).collect()], nodes).unwrap();
        let candidate_ids = (0..node_count).filter(|id| !lagging_ids.contains(id)).collect();
        let parents = assign_parents(&membership, 1, &candidate_ids);
        parents.into_iter().map(|(child, address)| (child, address.parse().unwrap())).collect()
    }

    #[test]
    fn every_learner_has_a_parent_only_in_a_large_cluster() {
        assert!(list_parents(13, &[]).is_empty());
        let parents = list_parents(14, &[]);
        assert!(parents.keys().copied().eq(3..14));
        assert!(parents.values().eq(&[0, 0, 0, 0, 2, 2, 2, 2, 3, 3, 3]));
    }

    #[test]
    fn lagging_node_keeps_its_parent_and_its_children_use_the_nearest_current_ancestor() {
        let parents = list_parents(14, &[3]);
        assert_eq!((parents[&3], parents[&11]), (0, 0));
        assert!(list_parents(14, &[0, 3]).keys().copied().eq(7..11));
    }
}

//! The digest of a node's ledger, and the leader's comparison of all nodes' digests.

use std::collections::{BTreeMap, BTreeSet};

use moefed_ledger::archive::ArchiveRecords;
use moefed_ledger::{Ledger, Operation};
use moefed_protocol::{Hash, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateDigest {
    pub log_index: u64,
    pub hash: Hash,
}

impl StateDigest {
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.log_index == other.log_index && self.hash != other.hash
    }
}

/// A log index, with the state of the entry's study after it and the records that it archived.
pub(crate) type DigestInput = (u64, Ledger, ArchiveRecords);

/// Depends on the entry alone, so that a diverged node hashes at the same indexes as the others.
pub(crate) fn is_digest_due(operation: &Operation) -> bool {
    use Operation::{CheckDeadline, ExecuteAction, PublishRound, RaiseFeatureLevel};
    matches!(operation, CheckDeadline { .. } | PublishRound { .. } | ExecuteAction { .. } | RaiseFeatureLevel { .. })
}

/// The leader's comparison of the nodes' digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DigestComparison {
    pub majority_digest: Option<StateDigest>,
    /// The nodes whose digest differed from another's and was not the majority's, until they report the majority's.
    pub diverged_nodes: BTreeSet<NodeId>,
}

impl DigestComparison {
    /// `digests` has an entry for every node of the cluster.
    pub fn compute_next(&self, digests: &BTreeMap<NodeId, Option<StateDigest>>, voters: &[u32]) -> Self {
        let voter_digests = voters.iter().filter_map(|voter| *digests.get(&NodeId(*voter))?);
        let has_majority =
            |digest: &_| 2 * voter_digests.clone().filter(|other| other == digest).count() > voters.len();
        let majority_digest = voter_digests.clone().find(has_majority);
        // Every correct digest conflicts with that of a diverged node.
        let undiverged = digests.iter().filter(|(node, _)| !self.diverged_nodes.contains(node));
        // The other nodes may have reported a later digest meanwhile.
        let known_digests =
            undiverged.map(|(_, digest)| digest).chain([&self.majority_digest, &majority_digest]).flatten();
        let is_diverged = |node: &NodeId| match digests[node] {
            Some(digest) if Some(digest) == majority_digest => false,
            Some(digest) if known_digests.clone().any(|other| other.conflicts_with(&digest)) => true,
            _ => self.diverged_nodes.contains(node),
        };
        Self { majority_digest, diverged_nodes: digests.keys().copied().filter(is_diverged).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 to 2 are the voters. Each digest is a log index and a state.
    fn compare_digests(previous: &DigestComparison, digests: &[Option<(u64, u8)>]) -> DigestComparison {
        let create_digest = |(log_index, state)| StateDigest { log_index, hash: Hash::compute(&[state]) };
        let digests = (0..).map(NodeId).zip(digests.iter().map(|digest| digest.map(create_digest)));
        previous.compute_next(&digests.collect(), &[0, 1, 2])
    }

    #[test]
    fn digest_that_is_reported_one_tick_after_the_majority_is_compared_with_it() {
        let agreed = compare_digests(&Default::default(), &[Some((7, 1)), None, Some((7, 1))]);
        let next = compare_digests(&agreed, &[Some((9, 3)), Some((7, 2)), Some((9, 3))]);
        assert_eq!(next.diverged_nodes, [NodeId(1)].into());
    }

    #[test]
    fn conflict_with_a_diverged_node_marks_no_other_node() {
        let diverged = compare_digests(&Default::default(), &[Some((7, 1)), Some((7, 2)), Some((7, 1))]);
        let next = compare_digests(&diverged, &[Some((9, 3)), Some((9, 4)), Some((7, 1))]);
        assert_eq!(next.diverged_nodes, [NodeId(1)].into());
    }

    #[test]
    fn disagreement_without_a_majority_of_voters_is_reported_and_stops_no_node() {
        let tie = compare_digests(&Default::default(), &[Some((7, 1)), Some((7, 2)), Some((5, 3)), Some((7, 1))]);
        assert_eq!((tie.majority_digest, &tie.diverged_nodes), (None, &[0, 1, 3].map(NodeId).into()));
        let decided = compare_digests(&tie, &[Some((7, 1)), None, Some((7, 1)), Some((7, 1))]);
        assert_eq!(decided.diverged_nodes, [NodeId(1)].into());
    }
}

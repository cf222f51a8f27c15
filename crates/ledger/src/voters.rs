//! The choice of the desired voters, to which the consensus group converges. See journal/voter-replacement.md.

use std::collections::BTreeSet;

use moefed_protocol::{FeatureLevel, NodeId, NodeSpec};

use crate::placement::count_zone_peers;
use crate::{Ledger, NodeRecord, NodeState, Outcome, Response};

const MAX_VOTER_COUNT: usize = 5;
/// Two voters would not survive the permanent loss of either, even after the third node's return.
const MIN_VOTER_COUNT: usize = 3;

/// Returns whether the loss of one zone leaves no majority of `voters`.
fn has_indispensable_zone(voters: &[&NodeSpec]) -> bool {
    voters.iter().any(|spec| 2 * count_zone_peers(spec, voters.iter().copied()) >= voters.len())
}

impl Ledger {
    /// Returns the nodes that vote only if too few others can, because they have been down for seconds.
    pub fn get_silent_nodes(&self) -> &BTreeSet<NodeId> {
        &self.silent_nodes
    }

    pub(crate) fn set_silent_nodes(&mut self, nodes: BTreeSet<NodeId>) -> Response {
        self.silent_nodes = nodes;
        self.choose_voters();
        Ok(Outcome::Applied)
    }

    /// Prefers nodes that are up, then zones with the fewest voters, then the current voters.
    ///
    /// More than three voters need five nodes that have not failed, and include no silent node: a voter that is down
    /// tolerates no failure, and a poll would wait for it. From feature level 4 on, three voters in distinct zones take
    /// precedence over more that depend on one zone.
    pub(crate) fn choose_voters(&mut self) {
        let is_silent = |record: &NodeRecord| self.silent_nodes.contains(&record.spec.id);
        let mut candidates: Vec<_> = self.nodes.values().filter(|record| record.state == NodeState::Active).collect();
        let eligible_records = candidates.iter().filter(|record| record.is_eligible());
        let voter_count = match eligible_records.clone().count() >= MAX_VOTER_COUNT {
            true => eligible_records.filter(|it| !is_silent(it)).count().clamp(MIN_VOTER_COUNT, MAX_VOTER_COUNT),
            false => candidates.len().min(MIN_VOTER_COUNT),
        };
        let mut voters = Vec::<&NodeSpec>::new();
        while voters.len() < voter_count {
            let ranks = candidates.iter().enumerate().map(|(index, record)| {
                // The group cannot promote a node that is down.
                let availability = (record.is_failed, is_silent(record), is_silent(record) && !record.is_voter);
                (availability, count_zone_peers(&record.spec, voters.iter().copied()), !record.is_voter, index)
            });
            let (.., best_index) = ranks.min().expect("voter_count does not exceed the candidates");
            voters.push(&candidates.remove(best_index).spec);
        }
        if self.feature_level >= FeatureLevel::V4
            && voter_count > MIN_VOTER_COUNT
            && has_indispensable_zone(&voters)
            && !has_indispensable_zone(&voters[..MIN_VOTER_COUNT])
        {
            voters.truncate(MIN_VOTER_COUNT);
        }
        let voter_ids: BTreeSet<_> = voters.iter().map(|spec| spec.id).collect();
        for (id, record) in self.nodes.iter_mut() {
            record.is_voter = voter_ids.contains(id);
        }
    }
}

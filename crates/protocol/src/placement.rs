//! Which nodes hold each stripe, and what counts as a majority of them.
//!
//! Invariant: every committed chunk and retained version is durable on as many of its stripe's replicas, substitutes and
//! former substitutes as make a majority of the replicas. journal/substitutes.md has the argument.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{NodeId, StripeIndex, StripeTable};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeSpec {
    pub id: NodeId,
    pub name: String,
    pub zone: Option<String>,
    /// `host:port` of the API listener, as sites that connect directly reach it.
    pub api_address: String,
    /// `host:port` of the listener for other nodes.
    pub peer_address: String,
}

/// A node's speed, in percent of a typical node's. Nodes hold stripes in proportion to it.
///
/// It is part of the node's configuration and never of the ledger, so a release that does not know it applies the log
/// like one that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "u32")]
pub struct Capacity(u32);

impl Capacity {
    const RANGE: RangeInclusive<u32> = 10..=1000;

    pub fn get_percent(self) -> u32 {
        self.0
    }
}

impl Default for Capacity {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<u32> for Capacity {
    type Error = String;

    fn try_from(percent: u32) -> Result<Self, String> {
        let (min, max) = Self::RANGE.into_inner();
        (Self::RANGE.contains(&percent).then_some(Self(percent)))
            .ok_or_else(|| format!("capacity is {percent}, expected {min} to {max} percent of a typical node"))
    }
}

/// The replacement of one replica, from the entry that begins it until the entry that completes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ReplicaMove {
    pub outgoing: NodeId,
    pub incoming: NodeId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct StripePlacement {
    /// The first replica that is up leads the stripe.
    pub replicas: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_move: Option<ReplicaMove>,
    /// From feature level 5 on: further nodes that count toward a majority, although they may lack older blobs. Sorted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub substitutes: Vec<NodeId>,
    /// These no longer count, and hold the stripe until the other holders have all of its blobs. Sorted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_substitutes: Vec<NodeId>,
    /// The placement epoch in which this stripe last changed.
    pub epoch: u64,
}

impl StripePlacement {
    pub fn new(replicas: Vec<NodeId>) -> Self {
        Self { replicas, ..Self::default() }
    }

    /// Yields the holders that an abort of the move leaves: the replicas, the substitutes and the former substitutes.
    pub fn iterate_lasting_holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().chain(&self.substitutes).chain(&self.former_substitutes).copied()
    }

    /// Yields each node that stores the stripe once, beginning with the replicas.
    pub fn iterate_holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        let incoming = self.replica_move.map(|replica_move| replica_move.incoming);
        let is_listed = |node: &NodeId| self.substitutes.contains(node) || self.former_substitutes.contains(node);
        self.iterate_lasting_holders().chain(incoming.filter(|node| !is_listed(node)))
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.iterate_holders().any(|holder| holder == node)
    }

    pub fn has_any_substitutes(&self) -> bool {
        !(self.substitutes.is_empty() && self.former_substitutes.is_empty())
    }

    fn is_majority(&self, nodes: impl Iterator<Item = NodeId>, predicate: impl Fn(NodeId) -> bool) -> bool {
        2 * nodes.filter(|node| predicate(*node)).count() > self.replicas.len()
    }

    /// Yields the nodes that hold the stripe after [`Self::complete_transition`] and after an abort of its move.
    fn iterate_staying_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_outgoing = |node: &NodeId| self.replica_move.is_some_and(|it| it.outgoing == *node);
        self.replicas.iter().copied().filter(move |node| !is_outgoing(node)).chain(self.substitutes.iter().copied())
    }

    /// Returns whether `predicate` holds for a majority of the replicas and, during a move, of the new set too, or for
    /// as many of the substitutes and the replicas that stay.
    pub fn has_majority(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        let has_majority_after = |replica_move: Option<ReplicaMove>| {
            let members = self.replicas.iter().map(|node| match replica_move {
                Some(ReplicaMove { outgoing, incoming }) if outgoing == *node => incoming,
                _ => *node,
            });
            self.is_majority(members, &predicate)
        };
        (has_majority_after(None) && has_majority_after(self.replica_move))
            || (!self.substitutes.is_empty() && self.is_majority(self.iterate_staying_nodes(), &predicate))
    }

    /// The current substitutes that `substitutes` omits become former substitutes.
    pub fn set_substitutes(&mut self, substitutes: Vec<NodeId>) {
        self.former_substitutes.extend(std::mem::replace(&mut self.substitutes, substitutes));
        self.former_substitutes.retain(|node| !self.substitutes.contains(node));
        self.former_substitutes.sort_unstable();
    }

    /// Returns whether [`Self::can_complete_transition`] depends on `node`, which holds the stripe.
    pub fn awaits_report_of(&self, node: NodeId) -> bool {
        self.has_any_substitutes() || self.replica_move.is_some_and(|replica_move| replica_move.incoming == node)
    }

    /// `is_complete` holds for the nodes that have found all of the stripe's blobs in their stores in this epoch.
    pub fn can_complete_transition(&self, is_complete: impl Fn(NodeId) -> bool) -> bool {
        let incoming = self.replica_move.map(|replica_move| replica_move.incoming);
        let remaining_nodes = self.iterate_staying_nodes().filter(|node| Some(*node) != incoming).chain(incoming);
        let has_complete_majority = self.is_majority(remaining_nodes, &is_complete);
        match incoming {
            Some(incoming) => is_complete(incoming) && (has_complete_majority || !self.has_any_substitutes()),
            None if !self.former_substitutes.is_empty() => has_complete_majority,
            None => !self.substitutes.is_empty() && self.replicas.iter().all(|node| is_complete(*node)),
        }
    }

    /// Completes the move and removes the former substitutes. Without either, the substitutes become former ones.
    pub fn complete_transition(&mut self) {
        if self.replica_move.is_none() && self.former_substitutes.is_empty() {
            return self.set_substitutes(Vec::new());
        }
        self.former_substitutes.clear();
        if let Some(ReplicaMove { outgoing, incoming }) = self.replica_move.take() {
            self.substitutes.retain(|node| *node != incoming);
            match self.replicas.iter_mut().find(|node| **node == outgoing) {
                Some(node) => *node = incoming,
                None => self.replicas.push(incoming),
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Increases with every change to any stripe or to the list of nodes.
    pub epoch: u64,
    /// Shared, because each plan, scan and digest copies the placement.
    pub stripes: Arc<StripeTable>,
}

impl Placement {
    /// Panics if the model has no such stripe.
    pub fn get_stripe(&self, stripe: StripeIndex) -> &StripePlacement {
        &self.stripes[stripe.to_usize()]
    }

    /// The stripe gets the current epoch. Panics like [`Self::get_stripe`].
    pub fn update_stripe(&mut self, stripe: StripeIndex, update: impl FnOnce(&mut StripePlacement)) {
        Arc::make_mut(&mut self.stripes).update_stripe(stripe.to_usize(), |placement| {
            update(placement);
            placement.epoch = self.epoch;
        });
    }

    /// Yields the stripes whose placements satisfy `predicate`, which is called only for the distinct ones.
    pub fn select_stripes(&self, predicate: impl Fn(&StripePlacement) -> bool) -> impl Iterator<Item = StripeIndex> {
        let max_count = self.stripes.count_stripes(&predicate);
        let stripes = (0..).map(StripeIndex).zip(self.stripes.map_stripes(predicate));
        stripes.filter_map(|(stripe, is_selected)| is_selected.then_some(stripe)).take(max_count)
    }

    pub fn iterate_stripes(&self) -> impl Iterator<Item = (StripeIndex, &StripePlacement)> {
        (0..).map(StripeIndex).zip(self.stripes.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_requires_a_majority_of_the_old_and_of_the_new_set() {
        let mut placement = StripePlacement::new([0, 1, 2].map(NodeId).to_vec());
        let has_majority =
            |placement: &StripePlacement, nodes: &[u32]| placement.has_majority(|node| nodes.contains(&node.0));
        assert!(has_majority(&placement, &[0, 2]));
        assert!(!has_majority(&placement, &[0, 3]));
        placement.replica_move = Some(ReplicaMove { outgoing: NodeId(2), incoming: NodeId(3) });
        assert!(has_majority(&placement, &[0, 1]));
        assert!(has_majority(&placement, &[0, 2, 3]));
        assert!(!has_majority(&placement, &[0, 2]));
        assert!(!has_majority(&placement, &[0, 3]));
    }
}

//! Which nodes hold each stripe, and what counts as a majority of them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{NodeId, StripeIndex};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaMove {
    pub outgoing: NodeId,
    pub incoming: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StripePlacement {
    /// The first replica that is up leads the stripe.
    pub replicas: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_move: Option<ReplicaMove>,
    /// The placement epoch in which this stripe last changed.
    pub epoch: u64,
}

impl StripePlacement {
    /// Yields the replicas, then the incoming node of a move.
    pub fn iterate_holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().copied().chain(self.replica_move.map(|replica_move| replica_move.incoming))
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.iterate_holders().any(|holder| holder == node)
    }

    /// Returns whether `predicate` holds for a majority of the replicas and, during a move, of the new set too.
    pub fn has_majority(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        let has_majority_after = |replica_move: Option<ReplicaMove>| {
            let members = self.replicas.iter().map(|node| match replica_move {
                Some(ReplicaMove { outgoing, incoming }) if outgoing == *node => incoming,
                _ => *node,
            });
            2 * members.filter(|node| predicate(*node)).count() > self.replicas.len()
        };
        has_majority_after(None) && has_majority_after(self.replica_move)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Placement {
    /// Increases with every change to any stripe or to the list of nodes.
    pub epoch: u64,
    pub stripes: Vec<StripePlacement>,
}

impl Placement {
    /// Panics if the model has no such stripe.
    pub fn get_stripe(&self, stripe: StripeIndex) -> &StripePlacement {
        &self.stripes[stripe.to_usize()]
    }

    pub fn iterate_stripes(&self) -> impl Iterator<Item = (StripeIndex, &StripePlacement)> {
        (0..).map(StripeIndex).zip(&self.stripes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_requires_a_majority_of_the_old_and_of_the_new_set() {
        let mut placement = StripePlacement { replicas: [0, 1, 2].map(NodeId).to_vec(), replica_move: None, epoch: 0 };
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

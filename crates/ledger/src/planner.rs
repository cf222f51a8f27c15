//! Plans the replica moves that follow from added, drained, failed and returned nodes; see journal/placement.md.
//!
//! A plan changes at most one replica of a stripe. Every optional move lowers the number of replicas that share a
//! zone or, failing that, the variance of the nodes' loads, so repeated planning ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{ModelLayout, NodeId, Placement, StripeIndex, StripePlacement};
use serde::{Deserialize, Serialize};

use crate::placement::count_zone_peers;
use crate::{Ledger, NodeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovePlan {
    /// The plan applies to this epoch only.
    pub placement_epoch: u64,
    /// The move that each stripe begins, or `None` to abort its move. A move whose outgoing node is its incoming node
    /// adds a replica to a stripe that has too few.
    pub changes: Vec<(StripeIndex, Option<ReplicaMove>)>,
}

/// A copy of what planning reads, so that it does not run under the ledger's lock.
#[derive(Clone, Debug)]
pub struct Planner {
    layout: Arc<ModelLayout>,
    placement: Placement,
    nodes: BTreeMap<NodeId, NodeRecord>,
    down_nodes: BTreeSet<NodeId>,
}

/// The number of stripes that each node holds once all moves complete.
#[derive(Default)]
struct Loads(BTreeMap<NodeId, isize>);

impl Loads {
    fn count_stripes(stripes: &[StripePlacement]) -> Self {
        let mut loads = Self::default();
        for stripe in stripes {
            stripe.replicas.iter().for_each(|node| loads.add_load(*node, 1));
            stripe.replica_move.into_iter().for_each(|replica_move| loads.apply_move(replica_move));
        }
        loads
    }

    fn get_load(&self, node: NodeId) -> isize {
        self.0.get(&node).copied().unwrap_or(0)
    }

    fn add_load(&mut self, node: NodeId, stripe_count: isize) {
        *self.0.entry(node).or_default() += stripe_count;
    }

    fn apply_move(&mut self, ReplicaMove { outgoing, incoming }: ReplicaMove) {
        self.add_load(incoming, 1);
        self.add_load(outgoing, -isize::from(outgoing != incoming));
    }

    /// Returns how much more the outgoing node holds than the incoming one.
    fn get_difference(&self, replica_move: ReplicaMove) -> isize {
        self.get_load(replica_move.outgoing) - self.get_load(replica_move.incoming)
    }
}

impl Planner {
    /// Returns `None` until the cluster is open. No stripe moves to one of `down_nodes`.
    pub fn new(ledger: &Ledger, down_nodes: BTreeSet<NodeId>) -> Option<Self> {
        let layout = ledger.layout.clone().filter(|_| ledger.is_open())?;
        Some(Self { layout, placement: ledger.placement.clone(), nodes: ledger.nodes.clone(), down_nodes })
    }

    pub fn plan_moves(&self) -> MovePlan {
        let mut changes = Vec::new();
        let mut total_loads = Loads::count_stripes(&self.placement.stripes);
        let stripes: Vec<_> = self.layout.iterate_stripes().collect();
        let get_group = |stripe: &StripeIndex| self.layout.get_stripe(*stripe).group;
        for group_stripes in stripes.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let placements = &self.placement.stripes[group_stripes[0].to_usize()..][..group_stripes.len()];
            let mut group_loads = Loads::count_stripes(placements);
            for (index, stripe) in group_stripes.iter().zip(placements) {
                if stripe.replica_move.is_some() {
                    changes.extend(self.is_move_obsolete(stripe).then_some((*index, None)));
                } else if let Some(replica_move) = self.choose_move(stripe, &group_loads, &total_loads) {
                    group_loads.apply_move(replica_move);
                    total_loads.apply_move(replica_move);
                    changes.push((*index, Some(replica_move)));
                }
            }
        }
        MovePlan { placement_epoch: self.placement.epoch, changes }
    }

    fn is_up(&self, node: NodeId) -> bool {
        !self.down_nodes.contains(&node) && !self.nodes[&node].is_failed
    }

    /// A move is aborted when its incoming node leaves service, or is down while the stripe needs it for a majority.
    fn is_move_obsolete(&self, stripe: &StripePlacement) -> bool {
        stripe.replica_move.is_some_and(|ReplicaMove { incoming, .. }| {
            !self.nodes[&incoming].is_eligible()
                || (!self.is_up(incoming) && !stripe.has_majority(|node| self.is_up(node)))
        })
    }

    /// Returns the change in the number of pairs of replicas that share a zone.
    fn count_added_zone_conflicts(&self, stripe: &StripePlacement, replica_move: ReplicaMove) -> isize {
        let others = stripe.replicas.iter().filter(|node| **node != replica_move.outgoing);
        let count_conflicts = |node: NodeId| {
            count_zone_peers(&self.nodes[&node].spec, others.clone().map(|other| &self.nodes[other].spec)) as isize
        };
        count_conflicts(replica_move.incoming) - count_conflicts(replica_move.outgoing)
    }

    /// Taking from the fullest node alone keeps the others level, so that no stripe moves merely to refill a donor.
    fn is_fullest_in_zone(&self, node: NodeId, loads: &Loads) -> bool {
        let zone = &self.nodes[&node].spec.zone;
        let mut zone_nodes = self.nodes.values().filter(|other| other.is_eligible() && other.spec.zone == *zone);
        zone_nodes.all(|other| loads.get_load(other.spec.id) <= loads.get_load(node))
    }

    fn choose_move(&self, stripe: &StripePlacement, group_loads: &Loads, total_loads: &Loads) -> Option<ReplicaMove> {
        let is_target =
            |node: &NodeId| self.nodes[node].is_eligible() && self.is_up(*node) && !stripe.is_held_by(*node);
        let targets = self.nodes.keys().copied().filter(is_target);
        let create_moves = |outgoing: NodeId| targets.clone().map(move |incoming| ReplicaMove { outgoing, incoming });
        let get_rank = |replica_move: &ReplicaMove| {
            let differences = (group_loads.get_difference(*replica_move), total_loads.get_difference(*replica_move));
            (self.count_added_zone_conflicts(stripe, *replica_move), Reverse(differences))
        };
        if stripe.replicas.len() < REPLICA_COUNT
            && let Some(incoming) = targets.clone().min_by_key(|node| total_loads.get_load(*node))
        {
            return Some(ReplicaMove { outgoing: incoming, incoming });
        }
        let ineligible_replicas = stripe.replicas.iter().copied().filter(|node| !self.nodes[node].is_eligible());
        if let Some(outgoing) = ineligible_replicas.min_by_key(|node| self.is_up(*node)) {
            return create_moves(outgoing).min_by_key(get_rank);
        }
        if !stripe.replicas.iter().all(|node| self.is_up(*node)) {
            return None;
        }
        // Balancing never concentrates one expert's stripes further, because any expert may become hot.
        let is_improvement = |replica_move: &ReplicaMove| {
            let (added_conflicts, Reverse((group_difference, total_difference))) = get_rank(replica_move);
            let is_balancing = added_conflicts == 0 && group_difference >= 1 && total_difference >= 2;
            added_conflicts < 0 || (is_balancing && self.is_fullest_in_zone(replica_move.outgoing, total_loads))
        };
        stripe.replicas.iter().copied().flat_map(create_moves).filter(is_improvement).min_by_key(get_rank)
    }
}

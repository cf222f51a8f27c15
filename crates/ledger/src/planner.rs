//! Plans the replica moves that follow from the nodes' capacities and from added, drained, failed and returned nodes;
//! see journal/placement.md and journal/ingest-scaling.md.
//!
//! A plan changes at most one replica of a stripe. Every optional move lowers the number of replicas that share a
//! zone, or comes from [`Balancer`], so repeated planning ends. No move exceeds the incoming node's declared storage,
//! and a node without space for its stripes gives some away.

mod balancer;
mod budget;
mod substitutes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{
    Capacity, FeatureLevel, ModelLayout, NodeId, Placement, StripeIndex, StripePlacement, StripeTable,
};
use serde::{Deserialize, Serialize};

use self::balancer::Balancer;
use self::budget::{MoveNeed, StorageBudget};
pub use self::substitutes::{Substitution, SubstitutionPlan};
use crate::placement::{count_zone_peers, get_stripe_load};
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
    feature_level: FeatureLevel,
    layout: Arc<ModelLayout>,
    placement: Placement,
    nodes: BTreeMap<NodeId, NodeRecord>,
    /// Of the nodes that are up.
    capacities: BTreeMap<NodeId, Capacity>,
    replaceable_nodes: BTreeSet<NodeId>,
    unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>,
    recently_unlinked_nodes: BTreeSet<NodeId>,
    budget: StorageBudget,
}

/// The number of stripes that each node holds once all moves complete.
struct Loads<'a> {
    stripe_counts: BTreeMap<NodeId, i64>,
    capacities: &'a BTreeMap<NodeId, Capacity>,
}

impl<'a> Loads<'a> {
    fn count_stripes(stripes: &StripeTable, capacities: &'a BTreeMap<NodeId, Capacity>) -> Self {
        let mut loads = Self { stripe_counts: BTreeMap::new(), capacities };
        for stripe in stripes.iter() {
            stripe.replicas.iter().for_each(|node| *loads.stripe_counts.entry(*node).or_default() += 1);
            stripe.replica_move.into_iter().for_each(|replica_move| loads.apply_move(replica_move));
        }
        loads
    }

    fn apply_move(&mut self, ReplicaMove { outgoing, incoming }: ReplicaMove) {
        *self.stripe_counts.entry(incoming).or_default() += 1;
        *self.stripe_counts.entry(outgoing).or_default() -= i64::from(outgoing != incoming);
    }

    /// Returns the node's stripe count plus `added_half_count / 2`, divided by its capacity, in fixed point.
    fn get_relative_load(&self, node: NodeId, added_half_count: i64) -> i64 {
        let half_count = 2 * self.stripe_counts.get(&node).copied().unwrap_or(0) + added_half_count;
        let capacity = self.capacities.get(&node).copied().unwrap_or_default();
        half_count * get_stripe_load(capacity)
    }

    /// Returns by how much the outgoing node's relative load exceeds the incoming one's.
    fn get_difference(&self, ReplicaMove { outgoing, incoming }: ReplicaMove) -> i64 {
        self.get_relative_load(outgoing, 0) - self.get_relative_load(incoming, 0)
    }
}

impl Planner {
    /// Returns `None` until the cluster is open. A node without an entry in `capacities` is down, and gets no stripe.
    pub fn new(ledger: &Ledger, capacities: BTreeMap<NodeId, Capacity>) -> Option<Self> {
        let layout = ledger.layout.clone().filter(|_| ledger.is_open())?;
        let (placement, nodes) = (ledger.placement.clone(), BTreeMap::clone(&ledger.nodes));
        let (replaceable_nodes, unreachable_sources, recently_unlinked_nodes) = Default::default();
        let budget = StorageBudget::new(ledger);
        Some(Self {
            feature_level: ledger.feature_level,
            layout,
            placement,
            nodes,
            capacities,
            replaceable_nodes,
            unreachable_sources,
            recently_unlinked_nodes,
            budget,
        })
    }

    /// `replaceable_nodes` are down. A stripe that has no majority without them replaces one before it has failed.
    pub fn set_replaceable_nodes(&mut self, replaceable_nodes: BTreeSet<NodeId>) {
        self.replaceable_nodes = replaceable_nodes;
    }

    /// `unreachable_sources` has, for some nodes, the peers from which they cannot fetch.
    pub fn set_unreachable_sources(&mut self, unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>) {
        self.unreachable_sources = unreachable_sources;
    }

    /// `recently_unlinked_nodes` have broken links, but none for as long as `replace_node_after`.
    pub fn set_recently_unlinked_nodes(&mut self, recently_unlinked_nodes: BTreeSet<NodeId>) {
        self.recently_unlinked_nodes = recently_unlinked_nodes;
    }

    pub fn plan_moves(&self) -> MovePlan {
        let (mut changes, mut budget) = (Vec::new(), self.budget.clone());
        let mut loads = Loads::count_stripes(&self.placement.stripes, &self.capacities);
        let is_healthy = |node: &NodeId| {
            self.nodes[node].is_eligible() && self.is_up(*node) && !budget.is_filling(*node) && !budget.is_full(*node)
        };
        let healthy_nodes = BTreeSet::from_iter(self.nodes.keys().copied().filter(is_healthy));
        let mut settled_sets = BTreeMap::new();
        for ((index, stripe), suggestion) in self.placement.iterate_stripes().zip(Balancer::suggest_moves(self)) {
            let is_settled = *settled_sets.entry(&stripe.replicas).or_insert_with(|| {
                stripe.replicas.iter().all(|node| healthy_nodes.contains(node)) && self.has_distinct_zones(stripe)
            });
            if let Some(ReplicaMove { incoming, .. }) = stripe.replica_move {
                let is_aborted = budget.abort_move_without_space(index, incoming) || self.is_move_obsolete(stripe);
                changes.extend(is_aborted.then_some((index, None)));
            } else if (suggestion.is_some() || !is_settled)
                && let Some(replica_move) = self.choose_move(index, suggestion, &loads, &budget)
                && self.keeps_majority(stripe, replica_move)
            {
                budget.record_move(index, replica_move);
                loads.apply_move(replica_move);
                changes.push((index, Some(replica_move)));
            }
        }
        MovePlan { placement_epoch: self.placement.epoch, changes }
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.capacities.contains_key(&node) && !self.nodes[&node].is_failed
    }

    /// Returns false if the stripe's substitutes are a majority only together with the outgoing node.
    fn keeps_majority(&self, stripe: &StripePlacement, replica_move: ReplicaMove) -> bool {
        let has_majority = |stripe: &StripePlacement| stripe.has_majority(|node| self.is_up(node));
        !has_majority(stripe) || has_majority(&StripePlacement { replica_move: Some(replica_move), ..stripe.clone() })
    }

    /// Returns whether some replicas are up, and `node` can fetch from none of them.
    fn is_unreachable_from(&self, stripe: &StripePlacement, node: NodeId) -> bool {
        self.unreachable_sources.get(&node).is_some_and(|sources| {
            let mut up_replicas = stripe.replicas.iter().filter(|replica| self.is_up(**replica)).peekable();
            up_replicas.peek().is_some() && up_replicas.all(|replica| sources.contains(replica))
        })
    }

    /// A move is aborted when its incoming node leaves service, cannot fetch the stripe, or is down while the stripe needs
    /// it for a majority.
    fn is_move_obsolete(&self, stripe: &StripePlacement) -> bool {
        stripe.replica_move.is_some_and(|ReplicaMove { incoming, .. }| {
            !self.nodes[&incoming].is_eligible()
                || self.is_unreachable_from(stripe, incoming)
                || (!self.is_up(incoming) && !stripe.has_majority(|node| self.is_up(node)))
        })
    }

    /// Returns the replaceable replicas, if the stripe has no majority without them and a replica to copy from.
    fn list_blocking_replicas(&self, stripe: &StripePlacement) -> Vec<NodeId> {
        let is_blocked = !stripe.has_majority(|node| !self.replaceable_nodes.contains(&node))
            && stripe.replicas.iter().any(|node| self.is_up(*node));
        stripe.replicas.iter().copied().filter(|node| is_blocked && self.replaceable_nodes.contains(node)).collect()
    }

    /// Returns whether the stripe takes no submission, because its majority is full or has been down for long.
    fn is_blocked(&self, stripe: &StripePlacement, budget: &StorageBudget) -> bool {
        !stripe.has_majority(|node| {
            !self.nodes[&node].is_failed && !self.replaceable_nodes.contains(&node) && !budget.is_full(node)
        })
    }

    /// Returns whether a node that could take the stripe without a release of history may return: it is down but has
    /// not failed, or has recently lost its links. A blocked stripe waits neither for a replaceable node nor for links.
    fn is_awaiting_target(&self, index: StripeIndex, budget: &StorageBudget) -> bool {
        let stripe = self.placement.get_stripe(index);
        self.nodes.iter().any(|(node, record)| {
            let may_return = if self.is_up(*node) {
                self.recently_unlinked_nodes.contains(node)
                    && self.is_unreachable_from(stripe, *node)
                    && !self.is_blocked(stripe, budget)
            } else {
                !(self.replaceable_nodes.contains(node) && self.is_blocked(stripe, budget))
            };
            record.is_eligible()
                && may_return
                && !stripe.replicas.contains(node)
                && budget.can_hold_stripe(*node, index, MoveNeed::Required)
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

    /// Returns how many zone conflicts the drain of `outgoing` may add. It waits for a node in a suitable zone that lacks
    /// disk space, or is down but has not failed. There is no limit if `outgoing` has failed, or is a blocking replica.
    fn get_max_zone_conflicts(&self, stripe: &StripePlacement, outgoing: NodeId) -> Option<isize> {
        let is_urgent = self.nodes[&outgoing].is_failed || self.list_blocking_replicas(stripe).contains(&outgoing);
        let is_candidate = |node: &NodeId| {
            self.nodes[node].is_eligible()
                && !stripe.replicas.contains(node)
                && !(self.is_up(*node) && self.is_unreachable_from(stripe, *node))
        };
        let count_conflicts =
            |incoming| self.count_added_zone_conflicts(stripe, ReplicaMove { outgoing, incoming }).max(0);
        self.nodes.keys().copied().filter(is_candidate).map(count_conflicts).min().filter(|_| !is_urgent)
    }

    /// Returns whether the stripe has all its replicas, each in another zone.
    fn has_distinct_zones(&self, stripe: &StripePlacement) -> bool {
        let specs = stripe.replicas.iter().map(|node| &self.nodes[node].spec);
        stripe.replicas.len() == REPLICA_COUNT && specs.clone().all(|spec| count_zone_peers(spec, specs.clone()) <= 1)
    }

    /// A required move follows the balancer's `suggestion` if it can, and otherwise evens the `loads`.
    fn choose_move(
        &self,
        index: StripeIndex,
        suggestion: Option<ReplicaMove>,
        loads: &Loads,
        budget: &StorageBudget,
    ) -> Option<ReplicaMove> {
        let stripe = self.placement.get_stripe(index);
        let has_space = |node: NodeId, need| budget.can_hold_stripe(node, index, need);
        let is_target = |node: &NodeId| {
            self.nodes[node].is_eligible()
                && self.is_up(*node)
                && !stripe.replicas.contains(node)
                && !self.is_unreachable_from(stripe, *node)
        };
        let targets = self.nodes.keys().copied().filter(is_target);
        let create_moves = |outgoing: NodeId| targets.clone().map(move |incoming| ReplicaMove { outgoing, incoming });
        let get_rank = |replica_move: &ReplicaMove| {
            let (is_substitute, is_suggested) =
                (stripe.is_held_by(replica_move.incoming), suggestion == Some(*replica_move));
            let preference = (is_substitute, is_suggested, loads.get_difference(*replica_move));
            (self.count_added_zone_conflicts(stripe, *replica_move), Reverse(preference))
        };
        if stripe.replicas.len() < REPLICA_COUNT
            && let Some(incoming) = targets
                .clone()
                .filter(|node| has_space(*node, MoveNeed::Required))
                .min_by_key(|node| loads.get_relative_load(*node, 1))
        {
            return Some(ReplicaMove { outgoing: incoming, incoming });
        }
        let choose_best = |moves: &[ReplicaMove], need| {
            moves.iter().copied().filter(|replica_move| has_space(replica_move.incoming, need)).min_by_key(get_rank)
        };
        // The entry that applies the plan releases the history that such a move needs.
        let choose_with_release = |moves: &[ReplicaMove]| {
            choose_best(moves, MoveNeed::Required).or_else(|| {
                let is_urgent = |replica_move: &ReplicaMove| {
                    self.is_blocked(stripe, budget) && has_space(replica_move.incoming, MoveNeed::Urgent)
                };
                let urgent_moves = moves.iter().copied().filter(is_urgent);
                (choose_best(moves, MoveNeed::Replacement))
                    .or_else(|| urgent_moves.max_by_key(|replica_move| budget.count_chunk_space(replica_move.incoming)))
                    .filter(|_| !self.is_awaiting_target(index, budget))
            })
        };
        let list_moves = |outgoing_nodes: &[NodeId], max_conflicts: Option<isize>| {
            let moves = outgoing_nodes.iter().copied().flat_map(create_moves);
            Vec::from_iter(moves.filter(|replica_move| {
                max_conflicts.is_none_or(|max| self.count_added_zone_conflicts(stripe, *replica_move) <= max)
            }))
        };
        let list_replicas = |predicate: &dyn Fn(NodeId) -> bool| {
            Vec::from_iter(stripe.replicas.iter().copied().filter(|node| predicate(*node)))
        };
        let mut ineligible_replicas = list_replicas(&|node| !self.nodes[&node].is_eligible());
        ineligible_replicas.sort_by_key(|node| (self.is_up(*node), !self.nodes[node].is_failed));
        for &outgoing in &ineligible_replicas {
            let moves = list_moves(&[outgoing], self.get_max_zone_conflicts(stripe, outgoing));
            if self.nodes[&outgoing].is_failed {
                return choose_with_release(&moves);
            }
            if let Some(replica_move) = choose_best(&moves, MoveNeed::Required) {
                return Some(replica_move);
            }
        }
        if !stripe.replicas.iter().all(|node| self.is_up(*node)) {
            return choose_with_release(&list_moves(&self.list_blocking_replicas(stripe), Some(0)));
        }
        if self.is_blocked(stripe, budget) {
            let mut moves = list_moves(&list_replicas(&|node| budget.is_full(node)), Some(0));
            moves.retain(|replica_move| budget.is_more_even_after(index, *replica_move));
            return choose_with_release(&moves);
        }
        let unloading_moves = list_moves(&list_replicas(&|node| budget.is_filling(node)), Some(0));
        let unloading_move = choose_best(&unloading_moves, MoveNeed::Optional);
        if unloading_move.is_some() || !ineligible_replicas.is_empty() {
            return unloading_move;
        }
        let separating_moves = match self.has_distinct_zones(stripe) {
            true => Vec::new(),
            false => list_moves(&stripe.replicas, Some(-1)),
        };
        choose_best(&separating_moves, MoveNeed::Required).or(suggestion.filter(|replica_move| {
            is_target(&replica_move.incoming)
                && self.count_added_zone_conflicts(stripe, *replica_move) <= 0
                && has_space(replica_move.incoming, MoveNeed::Optional)
        }))
    }
}

//! Chooses the substitutes of the stripes that have no majority; see journal/substitutes.md.
//!
//! The suspicion behind a substitute may be a second old, so a plan deletes nothing and releases no history.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::{NodeId, StripeIndex, StripePlacement};
use serde::{Deserialize, Serialize};

use super::budget::{MoveNeed, StorageBudget};
use super::{Loads, Planner};
use crate::placement::count_zone_peers;

/// The change to one stripe.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Substitution {
    /// Replaces the stripe's substitutes. Those that it omits become former substitutes.
    pub substitutes: Vec<NodeId>,
    pub aborts_move: bool,
}

impl Substitution {
    pub(crate) fn apply_to(&self, stripe: &mut StripePlacement) {
        stripe.set_substitutes(self.substitutes.clone());
        stripe.replica_move.take_if(|_| self.aborts_move);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubstitutionPlan {
    /// The plan applies to this epoch only.
    pub placement_epoch: u64,
    /// Each change with the stripes that it applies to.
    pub changes: Vec<(Substitution, Vec<StripeIndex>)>,
}

impl Planner {
    /// Gives a majority to each stripe that has none without `unavailable_nodes`, and retires the substitutes that are
    /// out of service. A stripe stays unchanged unless it then has a majority.
    pub fn plan_substitutions(&self, unavailable_nodes: &BTreeSet<NodeId>) -> SubstitutionPlan {
        let (mut changes, mut budget) = (BTreeMap::<_, Vec<_>>::new(), self.budget.clone());
        let mut loads = Loads::count_stripes(&self.placement.stripes, &self.capacities);
        for node in self.placement.stripes.iter().flat_map(|stripe| &stripe.substitutes) {
            *loads.stripe_counts.entry(*node).or_default() += 1;
        }
        for (index, stripe) in self.placement.iterate_stripes() {
            let substitution = self.choose_substitution(index, unavailable_nodes, &loads, &budget);
            let Some(substitution) = substitution else { continue };
            for node in substitution.substitutes.iter().filter(|node| !stripe.is_held_by(**node)) {
                budget.record_substitute(index, *node);
                *loads.stripe_counts.entry(*node).or_default() += 1;
            }
            changes.entry(substitution).or_default().push(index);
        }
        SubstitutionPlan { placement_epoch: self.placement.epoch, changes: changes.into_iter().collect() }
    }

    fn choose_substitution(
        &self,
        index: StripeIndex,
        unavailable_nodes: &BTreeSet<NodeId>,
        loads: &Loads,
        budget: &StorageBudget,
    ) -> Option<Substitution> {
        let current = self.placement.get_stripe(index);
        // A substitute's disk can fill while its ledger still has space, so that the node reports no error.
        let is_full_substitute = |node: NodeId| {
            (current.substitutes.contains(&node) || current.former_substitutes.contains(&node))
                && !budget.can_hold_stripe(node, index, MoveNeed::Urgent)
        };
        let is_available = |node: NodeId| {
            !unavailable_nodes.contains(&node)
                && !is_full_substitute(node)
                && !self.nodes[&node].is_failed
                && (current.replicas.contains(&node) || !self.is_unreachable_from(current, node))
        };
        let mut stripe = current.clone();
        stripe.substitutes.retain(|node| self.nodes[node].is_eligible());
        if !stripe.has_majority(is_available) {
            // A substitute needs a source for the base weights.
            current.iterate_holders().find(|node| is_available(*node))?;
            // The outgoing node of a move does not count beside substitutes.
            stripe.replica_move.take_if(|replica_move| is_available(replica_move.outgoing));
        }
        while !stripe.has_majority(is_available) {
            let is_candidate = |node: &NodeId| {
                let is_new_holder_possible =
                    || self.nodes[node].is_eligible() && budget.can_hold_stripe(*node, index, MoveNeed::Required);
                self.is_up(*node)
                    && is_available(*node)
                    && !stripe.replicas.contains(node)
                    && !stripe.substitutes.contains(node)
                    && (current.is_held_by(*node) || is_new_holder_possible())
            };
            let get_rank = |node: &NodeId| {
                let counted_nodes = stripe.replicas.iter().chain(&stripe.substitutes);
                let peers = counted_nodes.filter(|other| is_available(**other)).map(|other| &self.nodes[other].spec);
                (
                    Reverse((self.nodes[node].is_eligible(), current.is_held_by(*node))),
                    count_zone_peers(&self.nodes[node].spec, peers),
                    loads.get_relative_load(*node, 1),
                )
            };
            let substitute = self.nodes.keys().copied().filter(is_candidate).min_by_key(get_rank)?;
            stripe.substitutes.push(substitute);
        }
        stripe.substitutes.sort_unstable();
        let aborts_move = stripe.replica_move != current.replica_move;
        (stripe != *current).then_some(Substitution { substitutes: stripe.substitutes, aborts_move })
    }
}

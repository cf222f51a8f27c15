//! The disk space that limits a plan. It is measured by the nodes and is not part of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{NodeId, Placement, StripeIndex};

/// An optional move leaves one byte free for this many that the node holds, so the node need not return it soon.
const HEADROOM_DIVISOR: i64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct NodeSpace {
    /// The space for new submissions once the node holds everything that is placed on it.
    pub spare_bytes: i64,
    /// The placement that `spare_bytes` refers to.
    pub placement_epoch: u64,
    /// Set if `spare_bytes` has long been below this need of the open round. The node then gives stripes away.
    pub unmet_demand_bytes: Option<i64>,
    /// A move to the node was recently aborted for lack of space.
    pub is_excluded: bool,
    /// Some links of the node are broken, and none has been for `replace_node_after`.
    pub has_recent_link_failure: bool,
}

#[derive(Clone, Copy, Debug)]
struct NodeBudget {
    space: NodeSpace,
    is_current: bool,
    stripe_count: i64,
    held_bytes: i64,
    /// What the node frees once its outgoing moves complete.
    outgoing_bytes: i64,
    /// What the node would take from failed or full nodes if it had the space.
    blocked_bytes: i64,
}

/// The default has unlimited space.
#[derive(Debug, Default)]
pub struct DiskSpace {
    budgets: BTreeMap<NodeId, NodeBudget>,
    /// The estimated size of one replica of each stripe.
    stripe_bytes: Vec<u64>,
    /// What a round adds to a stripe before the oldest round is released.
    growth_bytes: i64,
    /// The plan would differ with more space.
    pub has_limited_plan: bool,
    /// Some stripe refuses submissions because of full replicas that have no target in a suitable zone.
    pub(super) has_immovable_shortage: bool,
    /// No target has space for some stripe of a failed node.
    pub(super) has_blocked_repair: bool,
    /// No target has space for some stripe whose majority is down but has not failed.
    pub has_blocked_majority: bool,
    /// Submissions wait for one of the blocked replacements.
    pub has_urgent_replacement: bool,
    /// The incoming nodes of the moves that the plan aborts for lack of space.
    pub overcommitted_nodes: BTreeSet<NodeId>,
}

impl DiskSpace {
    pub fn new(
        placement: &Placement,
        nodes: &BTreeMap<NodeId, NodeSpace>,
        stripe_bytes: Vec<u64>,
        growth_bytes: u64,
    ) -> Self {
        let mut budgets = BTreeMap::new();
        for (node, space) in nodes {
            let is_current = space.placement_epoch >= placement.epoch;
            let mut budget = NodeBudget {
                space: *space,
                is_current,
                stripe_count: 0,
                held_bytes: 0,
                outgoing_bytes: 0,
                blocked_bytes: 0,
            };
            for (stripe, byte_count) in
                placement.stripes.iter().zip(&stripe_bytes).filter(|(it, _)| it.is_held_by(*node))
            {
                budget.stripe_count += 1;
                budget.held_bytes += *byte_count as i64;
                match stripe.replica_move {
                    Some(ReplicaMove { incoming, .. }) if incoming == *node => {
                        budget.space.spare_bytes -=
                            i64::from(stripe.epoch > space.placement_epoch) * *byte_count as i64;
                    }
                    Some(ReplicaMove { outgoing, .. }) if outgoing == *node => {
                        budget.outgoing_bytes += *byte_count as i64
                    }
                    _ => {}
                }
            }
            budgets.insert(*node, budget);
        }
        Self { budgets, stripe_bytes, growth_bytes: growth_bytes as i64, ..Self::default() }
    }

    fn get_stripe_bytes(&self, stripe: StripeIndex) -> i64 {
        self.stripe_bytes.get(stripe.to_usize()).copied().unwrap_or(0) as i64
    }

    pub(super) fn can_hold_stripe(&self, node: NodeId, stripe: StripeIndex, is_optional: bool) -> bool {
        let stripe_bytes = self.get_stripe_bytes(stripe);
        self.budgets.get(&node).is_none_or(|NodeBudget { space, stripe_count, held_bytes, .. }| {
            let headroom_bytes = if is_optional { (held_bytes + stripe_bytes) / HEADROOM_DIVISOR } else { 0 };
            !space.is_excluded
                && space.spare_bytes >= stripe_bytes + (stripe_count + 1) * self.growth_bytes + headroom_bytes
        })
    }

    pub(super) fn has_recent_link_failure(&self, node: NodeId) -> bool {
        self.budgets.get(&node).is_some_and(|budget| budget.space.has_recent_link_failure)
    }

    /// Returns whether the node has long lacked space, or has none for even one stripe's chunks of a round.
    pub(super) fn is_node_full(&self, node: NodeId) -> bool {
        self.should_unload_node(node)
            || self.budgets.get(&node).is_some_and(|it| it.space.spare_bytes < self.growth_bytes)
    }

    pub(super) fn should_unload_node(&self, node: NodeId) -> bool {
        let budget = self.budgets.get(&node).filter(|budget| budget.is_current);
        budget.is_some_and(|it| Some(it.space.spare_bytes + it.outgoing_bytes) < it.space.unmet_demand_bytes)
    }

    /// Returns whether the node lacks space for a refused submission even after its outgoing moves.
    pub(super) fn has_refused_demand(&self, node: NodeId) -> bool {
        self.should_unload_node(node) && self.budgets[&node].space.unmet_demand_bytes > Some(0)
    }

    /// Assigns a failed or full node's stripe, for which none of `targets` has space, to the one that lacks least.
    pub(super) fn record_blocked_replacement(
        &mut self,
        stripe: StripeIndex,
        targets: impl Iterator<Item = NodeId>,
        is_urgent: bool,
    ) {
        self.has_urgent_replacement |= is_urgent;
        let required_bytes = self.get_stripe_bytes(stripe) + self.growth_bytes;
        let get_spare_bytes = |node: &NodeId| self.budgets.get(node).map(|it| it.space.spare_bytes - it.blocked_bytes);
        if let Some(node) = targets.max_by_key(get_spare_bytes) {
            self.budgets.entry(node).and_modify(|budget| budget.blocked_bytes += required_bytes);
        }
    }

    /// Returns the space that each node lacks for all blocked replacements, unless they would neither replace a failed
    /// node nor end the refusal of submissions.
    pub fn list_replacement_deficits(&self) -> BTreeMap<NodeId, u64> {
        if self.has_immovable_shortage && !self.has_blocked_repair {
            return BTreeMap::new();
        }
        let deficits = self.budgets.iter().filter(|(_, budget)| budget.blocked_bytes > 0).map(|(node, budget)| {
            (*node, budget.blocked_bytes + budget.stripe_count * self.growth_bytes - budget.space.spare_bytes)
        });
        deficits.filter(|(_, bytes)| *bytes > 0).map(|(node, bytes)| (node, bytes as u64)).collect()
    }

    pub(super) fn record_move(&mut self, stripe: StripeIndex, ReplicaMove { outgoing, incoming }: ReplicaMove) {
        let stripe_bytes = self.get_stripe_bytes(stripe);
        self.budgets.entry(incoming).and_modify(|budget| {
            budget.space.spare_bytes -= stripe_bytes;
            budget.held_bytes += stripe_bytes;
            budget.stripe_count += 1;
        });
        if outgoing != incoming {
            self.budgets.entry(outgoing).and_modify(|budget| budget.outgoing_bytes += stripe_bytes);
        }
    }

    /// Returns whether `incoming` lacks space for its moves, in which case the caller aborts that of `stripe`.
    pub(super) fn abort_move_without_space(&mut self, stripe: StripeIndex, incoming: NodeId) -> bool {
        let stripe_bytes = self.get_stripe_bytes(stripe);
        let budget = self.budgets.get_mut(&incoming).filter(|budget| budget.is_current && budget.space.spare_bytes < 0);
        let Some(NodeBudget { space, .. }) = budget else { return false };
        space.spare_bytes += stripe_bytes;
        space.is_excluded = true;
        self.overcommitted_nodes.insert(incoming);
        true
    }
}

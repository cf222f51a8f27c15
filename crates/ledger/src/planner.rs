//! Plans the replica moves that follow from the nodes' capacities and from added, drained, failed and returned nodes;
//! see journal/placement.md and journal/ingest-scaling.md.
//!
//! A plan changes at most one replica of a stripe. Every optional move lowers the number of replicas that share a
//! zone or, failing that, the sum of each node's stripe_count^2 / capacity, so repeated planning ends. No move
//! exceeds the incoming node's disk space, and a node without space for its stripes gives some away.

mod disk_space;

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{Capacity, ModelLayout, NodeId, Placement, StripeIndex, StripePlacement};
use serde::{Deserialize, Serialize};

pub use self::disk_space::{DiskSpace, NodeSpace};
use crate::placement::count_zone_peers;
use crate::{Ledger, NodeRecord};

/// The fixed-point unit of relative loads.
const LOAD_SCALE: i64 = 1 << 32;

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
    /// Of the nodes that are up.
    capacities: BTreeMap<NodeId, Capacity>,
    replaceable_nodes: BTreeSet<NodeId>,
    unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

/// The number of stripes that each node holds among some stripes, once all their moves complete.
struct Loads<'a> {
    stripe_counts: BTreeMap<NodeId, i64>,
    capacities: &'a BTreeMap<NodeId, Capacity>,
}

impl<'a> Loads<'a> {
    fn count_stripes(stripes: &[StripePlacement], capacities: &'a BTreeMap<NodeId, Capacity>) -> Self {
        let mut loads = Self { stripe_counts: BTreeMap::new(), capacities };
        loads.add_stripes(stripes);
        loads
    }

    fn add_stripes(&mut self, stripes: &[StripePlacement]) {
        for stripe in stripes {
            stripe.replicas.iter().for_each(|node| *self.stripe_counts.entry(*node).or_default() += 1);
            stripe.replica_move.into_iter().for_each(|replica_move| self.apply_move(replica_move));
        }
    }

    fn apply_move(&mut self, ReplicaMove { outgoing, incoming }: ReplicaMove) {
        *self.stripe_counts.entry(incoming).or_default() += 1;
        *self.stripe_counts.entry(outgoing).or_default() -= i64::from(outgoing != incoming);
    }

    /// Returns the node's stripe count plus `added_half_count / 2`, divided by its capacity, in fixed point.
    fn get_relative_load(&self, node: NodeId, added_half_count: i64) -> i64 {
        let half_count = 2 * self.stripe_counts.get(&node).copied().unwrap_or(0) + added_half_count;
        let capacity = self.capacities.get(&node).copied().unwrap_or_default();
        half_count * (LOAD_SCALE / i64::from(capacity.get_percent()))
    }

    /// Returns by how much the outgoing node's relative load exceeds the incoming one's.
    fn get_difference(&self, ReplicaMove { outgoing, incoming }: ReplicaMove) -> i64 {
        self.get_relative_load(outgoing, 0) - self.get_relative_load(incoming, 0)
    }

    /// Returns whether the move lowers the sum of stripe_count^2 / capacity, which is least for proportional loads.
    fn is_more_even_after(&self, ReplicaMove { outgoing, incoming }: ReplicaMove) -> bool {
        self.get_relative_load(outgoing, -1) > self.get_relative_load(incoming, 1)
    }
}

/// The loads that decide the moves of one shard group's stripes.
struct GroupContext<'a> {
    group_loads: Loads<'a>,
    /// Of this group and those before it.
    prefix_loads: Loads<'a>,
    total_loads: Loads<'a>,
}

impl Planner {
    /// Returns `None` until the cluster is open. A node without an entry in `capacities` is down, and gets no stripe.
    pub fn new(ledger: &Ledger, capacities: BTreeMap<NodeId, Capacity>) -> Option<Self> {
        let layout = ledger.layout.clone().filter(|_| ledger.is_open())?;
        let (placement, nodes) = (ledger.placement.clone(), ledger.nodes.clone());
        let (replaceable_nodes, unreachable_sources) = Default::default();
        Some(Self { layout, placement, nodes, capacities, replaceable_nodes, unreachable_sources })
    }

    /// `replaceable_nodes` are down. A stripe that has no majority without them replaces one before it has failed.
    pub fn set_replaceable_nodes(&mut self, replaceable_nodes: BTreeSet<NodeId>) {
        self.replaceable_nodes = replaceable_nodes;
    }

    /// `unreachable_sources` has, for some nodes, the peers from which they cannot fetch.
    pub fn set_unreachable_sources(&mut self, unreachable_sources: BTreeMap<NodeId, BTreeSet<NodeId>>) {
        self.unreachable_sources = unreachable_sources;
    }

    pub fn plan_moves(&self) -> MovePlan {
        self.plan_moves_within(&mut DiskSpace::default())
    }

    pub fn plan_moves_within(&self, space: &mut DiskSpace) -> MovePlan {
        let mut changes = Vec::new();
        let count_stripes = |stripes| Loads::count_stripes(stripes, &self.capacities);
        let mut context = GroupContext {
            group_loads: count_stripes(&[]),
            prefix_loads: count_stripes(&[]),
            total_loads: count_stripes(&self.placement.stripes),
        };
        let stripes: Vec<_> = self.layout.iterate_stripes().collect();
        let get_group = |stripe: &StripeIndex| self.layout.get_stripe(*stripe).group;
        for group_stripes in stripes.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let placements = &self.placement.stripes[group_stripes[0].to_usize()..][..group_stripes.len()];
            context.group_loads = count_stripes(placements);
            context.prefix_loads.add_stripes(placements);
            for (index, stripe) in group_stripes.iter().zip(placements) {
                if let Some(ReplicaMove { incoming, .. }) = stripe.replica_move {
                    let is_aborted = space.abort_move_without_space(*index, incoming) || self.is_move_obsolete(stripe);
                    changes.extend(is_aborted.then_some((*index, None)));
                } else if let Some(replica_move) = self.choose_move(*index, &context, space) {
                    space.record_move(*index, replica_move);
                    for loads in [&mut context.group_loads, &mut context.prefix_loads, &mut context.total_loads] {
                        loads.apply_move(replica_move);
                    }
                    changes.push((*index, Some(replica_move)));
                }
            }
        }
        MovePlan { placement_epoch: self.placement.epoch, changes }
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.capacities.contains_key(&node) && !self.nodes[&node].is_failed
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

    /// Returns whether a node that may have disk space for the stripe is unavailable, but has not failed. A stripe that
    /// blocks submissions does not wait for a replaceable node, or for a link.
    fn is_awaiting_target(&self, index: StripeIndex, node: NodeId, space: &DiskSpace, is_urgent: bool) -> bool {
        let stripe = self.placement.get_stripe(index);
        let may_return = match self.is_up(node) {
            true => !is_urgent && self.is_unreachable_from(stripe, node) && space.has_recent_link_failure(node),
            false => !(is_urgent && self.replaceable_nodes.contains(&node)),
        };
        may_return
            && self.nodes[&node].is_eligible()
            && !stripe.is_held_by(node)
            && space.can_hold_stripe(node, index, false)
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
                && !stripe.is_held_by(*node)
                && !(self.is_up(*node) && self.is_unreachable_from(stripe, *node))
        };
        let count_conflicts =
            |incoming| self.count_added_zone_conflicts(stripe, ReplicaMove { outgoing, incoming }).max(0);
        self.nodes.keys().copied().filter(is_candidate).map(count_conflicts).min().filter(|_| !is_urgent)
    }

    /// Compares the node's relative load with the mean of its zone, weighted by capacity. A node that holds every stripe
    /// can take no more, so it does not lower that mean.
    fn compare_with_zone(&self, node: NodeId, loads: &Loads) -> Ordering {
        let zone = &self.nodes[&node].spec.zone;
        let is_zone_peer = |other: &(&NodeId, &Capacity)| {
            self.nodes.get(other.0).is_some_and(|record| record.is_eligible() && record.spec.zone == *zone)
        };
        let get_excess = |(other, capacity): (&NodeId, &Capacity)| {
            let difference = loads.get_difference(ReplicaMove { outgoing: node, incoming: *other });
            let is_full = loads.stripe_counts.get(other) == Some(&(self.placement.stripes.len() as i64));
            i128::from(if is_full { difference.min(0) } else { difference }) * i128::from(capacity.get_percent())
        };
        self.capacities.iter().filter(is_zone_peer).map(get_excess).sum::<i128>().cmp(&0)
    }

    fn choose_move(&self, index: StripeIndex, context: &GroupContext, space: &mut DiskSpace) -> Option<ReplicaMove> {
        let stripe = self.placement.get_stripe(index);
        let full_replicas =
            Vec::from_iter(stripe.replicas.iter().copied().filter(|node| space.should_unload_node(*node)));
        let is_refusing_submissions = !stripe.has_majority(|node| !space.has_refused_demand(node));
        let mut has_space = |node: NodeId, is_optional| {
            let can_hold = space.can_hold_stripe(node, index, is_optional);
            space.has_limited_plan |= !can_hold;
            can_hold
        };
        let GroupContext { group_loads, prefix_loads, total_loads } = context;
        let is_target = |node: &NodeId| {
            self.nodes[node].is_eligible()
                && self.is_up(*node)
                && !stripe.is_held_by(*node)
                && !self.is_unreachable_from(stripe, *node)
        };
        let targets = self.nodes.keys().copied().filter(is_target);
        let create_moves = |outgoing: NodeId| targets.clone().map(move |incoming| ReplicaMove { outgoing, incoming });
        let get_rank = |replica_move: &ReplicaMove| {
            let differences = (group_loads.get_difference(*replica_move), total_loads.get_difference(*replica_move));
            (self.count_added_zone_conflicts(stripe, *replica_move), Reverse(differences))
        };
        if stripe.replicas.len() < REPLICA_COUNT
            && let Some(incoming) = targets
                .clone()
                .filter(|node| has_space(*node, false))
                .min_by_key(|node| total_loads.get_relative_load(*node, 1))
        {
            return Some(ReplicaMove { outgoing: incoming, incoming });
        }
        let mut ineligible_replicas =
            Vec::from_iter(stripe.replicas.iter().copied().filter(|node| !self.nodes[node].is_eligible()));
        ineligible_replicas.sort_by_key(|node| (self.is_up(*node), !self.nodes[node].is_failed));
        for &outgoing in &ineligible_replicas {
            let max_conflicts = self.get_max_zone_conflicts(stripe, outgoing);
            let moves = create_moves(outgoing)
                .filter(|it| max_conflicts.is_none_or(|max| self.count_added_zone_conflicts(stripe, *it) <= max));
            if let Some(replica_move) = moves.filter(|it| has_space(it.incoming, false)).min_by_key(get_rank) {
                return Some(replica_move);
            }
            if self.nodes[&outgoing].is_failed {
                let is_absent = |node| self.nodes[&node].is_failed || self.replaceable_nodes.contains(&node);
                let is_urgent = !stripe.has_majority(|node| !is_absent(node) && !space.is_node_full(node));
                let is_awaiting_replica =
                    !is_urgent && stripe.replicas.iter().any(|node| !self.is_up(*node) && !is_absent(*node));
                if !is_awaiting_replica
                    && !self.nodes.keys().any(|node| self.is_awaiting_target(index, *node, space, is_urgent))
                {
                    space.record_blocked_replacement(index, targets, is_urgent);
                    space.has_blocked_repair = true;
                }
                return None;
            }
        }
        let keeps_zones = |it: &ReplicaMove| self.count_added_zone_conflicts(stripe, *it) <= 0;
        let mut choose_replacement = |outgoing_nodes: Vec<NodeId>, is_optional| {
            let moves = outgoing_nodes.into_iter().flat_map(create_moves).filter(keeps_zones);
            moves.filter(|it| has_space(it.incoming, is_optional)).min_by_key(get_rank)
        };
        let has_target = |node: NodeId| create_moves(node).any(|it| keeps_zones(&it));
        if !stripe.replicas.iter().all(|node| self.is_up(*node)) {
            let blocking_replicas = self.list_blocking_replicas(stripe);
            let is_required = blocking_replicas.iter().copied().any(has_target);
            let replica_move = choose_replacement(blocking_replicas, true);
            space.has_blocked_majority |= is_required && replica_move.is_none();
            return replica_move;
        }
        if let Some(outgoing) = full_replicas.into_iter().min_by_key(|node| !has_target(*node)) {
            let replica_move = choose_replacement(vec![outgoing], !is_refusing_submissions);
            space.has_immovable_shortage |=
                !stripe.has_majority(|node| !space.has_refused_demand(node) || has_target(node));
            let is_awaited = |&incoming: &NodeId| {
                keeps_zones(&ReplicaMove { outgoing, incoming })
                    && self.is_awaiting_target(index, incoming, space, true)
            };
            if replica_move.is_none() && is_refusing_submissions && !self.nodes.keys().any(is_awaited) {
                space.record_blocked_replacement(
                    index,
                    create_moves(outgoing).filter(keeps_zones).map(|it| it.incoming),
                    true,
                );
            }
            return replica_move;
        }
        if !ineligible_replicas.is_empty() {
            return None;
        }
        // Any expert may become hot. So balancing moves a stripe only to a node with relatively fewer of that expert's,
        // and evens every prefix of the groups, which spreads the moves over all experts.
        let is_improvement = |replica_move: &ReplicaMove| {
            let (added_conflicts, Reverse((group_difference, _))) = get_rank(replica_move);
            let is_balancing = added_conflicts == 0
                && group_difference > 0
                && [prefix_loads, total_loads].iter().all(|loads| loads.is_more_even_after(*replica_move))
                && self.compare_with_zone(replica_move.outgoing, total_loads).is_ge()
                && self.compare_with_zone(replica_move.incoming, total_loads).is_le();
            added_conflicts < 0 || is_balancing
        };
        let moves = stripe.replicas.iter().copied().flat_map(create_moves).filter(is_improvement);
        moves
            .filter(|it| has_space(it.incoming, self.count_added_zone_conflicts(stripe, *it) == 0))
            .min_by_key(get_rank)
    }
}

//! Chooses moves by replica set, so that the nodes reach their quotas and the sets stay few; see journal/placement.md.
//!
//! It works on the placement as it will be after all moves, and may move a stripe several times. Only the first step
//! begins, and a later plan finds the next. Each step lowers the sum of the squared differences between the nodes'
//! stripe counts and their quotas, or keeps those counts and removes a set. So repeated planning ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{FeatureLevel, NodeId, StripeIndex};

use super::Planner;
use super::budget::{MoveNeed, StorageBudget};
use crate::placement::{QuotaInput, compute_quotas, get_golden_fraction, get_stripe_load, list_zone_indexes};

/// Stripes move for no other purpose than to merge sets only while there are more sets than this for each node.
const MAX_SETS_PER_NODE: usize = 2;

/// Sorted indexes into [`Balancer::nodes`].
type ReplicaSet = [usize; REPLICA_COUNT];

/// Replaces `outgoing` by `incoming` in some stripes of `set`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Transfer {
    set: ReplicaSet,
    outgoing: usize,
    incoming: usize,
}

impl Transfer {
    fn get_target_set(self) -> ReplicaSet {
        let mut set = self.set.map(|node| if node == self.outgoing { self.incoming } else { node });
        set.sort_unstable();
        set
    }
}

struct Node {
    id: NodeId,
    zone_index: usize,
    stripe_load: i64,
    is_eligible: bool,
    is_up: bool,
    quota: usize,
    /// Its stripe count minus its quota.
    surplus: i64,
}

pub(super) struct Balancer<'a> {
    planner: &'a Planner,
    budget: StorageBudget,
    nodes: Vec<Node>,
    /// The stripes of each set, of which there is at least one. Omits the stripes that have too few replicas.
    sets: BTreeMap<ReplicaSet, Vec<StripeIndex>>,
    /// For each stripe, the index of its shard group times the node count.
    group_offsets: Vec<usize>,
    group_sizes: Vec<usize>,
    /// The stripes of each shard group on each node.
    group_counts: Vec<i32>,
    /// No optional move may give a node more than its share of a group, rounded up.
    limits_groups: bool,
    first_moves: Vec<Option<ReplicaMove>>,
}

impl<'a> Balancer<'a> {
    /// Returns the move that each stripe should begin next, if its state permits one.
    pub fn suggest_moves(planner: &'a Planner) -> Vec<Option<ReplicaMove>> {
        let mut balancer = Self::new(planner);
        balancer.transfer_surpluses();
        let is_stable = planner.placement.stripes.iterate_distinct().all(|stripe| stripe.replica_move.is_none())
            && balancer.nodes.iter().all(|node| if node.is_eligible { node.is_up } else { node.surplus == 0 });
        // Each of these costs more moves, or spreads a group less evenly, than those before it.
        let steps = [
            (Self::transfer_surpluses_indirectly as fn(&mut Self), true),
            (Self::transfer_surpluses, false),
            (Self::transfer_surpluses_indirectly, false),
            (Self::merge_sets, false),
        ];
        for (step, limits_groups) in steps {
            if is_stable && balancer.first_moves.iter().all(Option::is_none) {
                balancer.limits_groups = limits_groups;
                step(&mut balancer);
            }
        }
        balancer.first_moves
    }

    fn new(planner: &'a Planner) -> Self {
        let zone_indexes = list_zone_indexes(&Vec::from_iter(planner.nodes.values().map(|record| &record.spec)));
        let mut nodes = Vec::from_iter(planner.nodes.iter().zip(zone_indexes).map(|((&id, record), zone_index)| {
            let stripe_load = get_stripe_load(planner.capacities.get(&id).copied().unwrap_or_default());
            let (is_eligible, is_up) = (record.is_eligible(), planner.is_up(id));
            Node { id, zone_index, stripe_load, is_eligible, is_up, quota: 0, surplus: 0 }
        }));
        let (mut sets, mut group_offsets, mut group_counts) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        let (mut previous_group, mut members) = (None, Vec::new());
        for (index, stripe) in planner.placement.iterate_stripes() {
            let group = planner.layout.get_stripe(index).group;
            if previous_group.replace(group) != Some(group) {
                group_counts.resize(group_counts.len() + nodes.len(), 0);
            }
            let group_offset = group_counts.len() - nodes.len();
            group_offsets.push(group_offset);
            let stays = |id: &NodeId| stripe.replica_move.is_none_or(|replica_move| replica_move.outgoing != *id);
            let ids = stripe.replicas.iter().copied().filter(stays).chain(stripe.replica_move.map(|it| it.incoming));
            members.clear();
            members.extend(ids.map(|id| nodes.partition_point(|node| node.id < id)));
            members.sort_unstable();
            for &node in &members {
                nodes[node].surplus += 1;
                group_counts[group_offset + node] += 1;
            }
            if let Ok(set) = ReplicaSet::try_from(members.as_slice()) {
                sets.entry(set).or_default().push(index);
            }
        }
        let inputs = Vec::from_iter(nodes.iter().filter(|node| node.is_eligible).map(|node| QuotaInput {
            zone_index: node.zone_index,
            capacity: planner.capacities.get(&node.id).copied(),
            stripe_count: node.surplus as usize,
        }));
        let quotas = compute_quotas(&inputs, group_offsets.len());
        for (node, quota) in nodes.iter_mut().filter(|node| node.is_eligible).zip(quotas) {
            (node.quota, node.surplus) = (quota, node.surplus - quota as i64);
        }
        let group_sizes = group_offsets.chunk_by(usize::eq).map(<[_]>::len).collect();
        let (budget, first_moves) = (planner.budget.clone(), vec![None; group_offsets.len()]);
        Self {
            planner,
            budget,
            nodes,
            sets,
            group_offsets,
            group_sizes,
            group_counts,
            limits_groups: true,
            first_moves,
        }
    }

    fn count_stripes(&self, set: &ReplicaSet) -> usize {
        self.sets.get(set).map_or(0, Vec::len)
    }

    fn count_added_zone_conflicts(&self, Transfer { set, outgoing, incoming }: Transfer) -> isize {
        let count_conflicts = |node: usize| {
            let is_peer = |other: &&usize| self.nodes[**other].zone_index == self.nodes[node].zone_index;
            set.iter().filter(|other| **other != outgoing).filter(is_peer).count() as isize
        };
        count_conflicts(incoming) - count_conflicts(outgoing)
    }

    /// Returns the transfers from `set` that add no zone conflict.
    fn list_transfers(&self, set: ReplicaSet) -> Vec<Transfer> {
        let nodes = &self.nodes;
        // A node that is out of service leaves first, and nothing else moves while a replica is down.
        let is_leaving = set.iter().any(|node| !nodes[*node].is_eligible);
        let is_up = set.iter().all(|node| nodes[*node].is_up);
        let outgoing_nodes = set.into_iter().filter(|node| if is_leaving { !nodes[*node].is_eligible } else { is_up });
        let is_target = |node: &usize| nodes[*node].is_eligible && nodes[*node].is_up && !set.contains(node);
        let create_transfers =
            |outgoing| (0..nodes.len()).filter(is_target).map(move |incoming| Transfer { set, outgoing, incoming });
        outgoing_nodes.flat_map(create_transfers).filter(|it| self.count_added_zone_conflicts(*it) <= 0).collect()
    }

    /// Returns how many stripes of `set` can move without taking `outgoing` or `incoming` past its quota.
    fn count_transferable_stripes(&self, Transfer { set, outgoing, incoming }: Transfer) -> usize {
        let count = self.nodes[outgoing].surplus.min(-self.nodes[incoming].surplus);
        usize::try_from(count).map_or(0, |count| count.min(self.count_stripes(&set)))
    }

    /// The smallest sets go first. That empties the sets that earlier changes have split off, and passes the same
    /// stripes on to further new nodes, which then form one set.
    fn transfer_surpluses(&mut self) {
        let mut queue = BTreeSet::from_iter(self.sets.iter().map(|(set, stripes)| (stripes.len(), *set)));
        while let Some((stripe_count, set)) = queue.pop_first() {
            if stripe_count != self.count_stripes(&set) || set.iter().all(|node| self.nodes[*node].surplus <= 0) {
                continue;
            }
            let mut transfers = self.list_transfers(set);
            transfers.retain(|transfer| self.count_transferable_stripes(*transfer) > 0);
            // If the node with the fewest sets leaves, those that stay already share many.
            let set_counts =
                BTreeMap::from(set.map(|node| (node, self.sets.keys().filter(|it| it.contains(&node)).count())));
            transfers.sort_by_cached_key(|&transfer| {
                (
                    self.count_added_zone_conflicts(transfer),
                    Reverse(self.count_stripes(&transfer.get_target_set())),
                    self.nodes[transfer.outgoing].zone_index != self.nodes[transfer.incoming].zone_index,
                    set_counts[&transfer.outgoing],
                    Reverse(self.count_transferable_stripes(transfer)),
                )
            });
            let try_transfer =
                |it: &Transfer| self.move_stripes(&[*it], 1..=self.count_transferable_stripes(*it)).is_ok();
            if let Some(transfer) = transfers.into_iter().find(try_transfer) {
                let changed_sets = [set, transfer.get_target_set()].map(|set| (self.count_stripes(&set), set));
                queue.extend(changed_sets.into_iter().filter(|(stripe_count, _)| *stripe_count > 0));
            }
        }
    }

    /// Passes surpluses through a third node, where zones or shared sets prevent a direct transfer.
    fn transfer_surpluses_indirectly(&mut self) {
        let mut refused_transfers = BTreeSet::new();
        while let Some([first, second]) = self.find_chain(&refused_transfers) {
            let count = self.count_transferable_stripes(Transfer { incoming: second.incoming, ..first });
            refused_transfers.extend(self.move_stripes(&[first, second], 1..=count).err());
        }
    }

    /// Returns a transfer from a node above its quota, and one from its incoming node to a node below its quota.
    fn find_chain(&self, refused_transfers: &BTreeSet<Transfer>) -> Option<[Transfer; 2]> {
        self.nodes.iter().find(|node| node.surplus > 0)?;
        let get_rank = |transfer: &Transfer| {
            (self.sets.contains_key(&transfer.get_target_set()), self.count_stripes(&transfer.set))
        };
        let mut best_transfers = vec![[None; 2]; self.nodes.len()];
        let transfers = self.sets.keys().flat_map(|set| self.list_transfers(*set));
        for transfer in transfers.filter(|transfer| !refused_transfers.contains(transfer)) {
            let Transfer { outgoing, incoming, .. } = transfer;
            let slot = match (self.nodes[outgoing].surplus > 0, self.nodes[incoming].surplus < 0) {
                (true, false) => &mut best_transfers[incoming][0],
                (false, true) => &mut best_transfers[outgoing][1],
                _ => continue,
            };
            *slot = slot.take().into_iter().chain([transfer]).max_by_key(get_rank);
        }
        let chains = best_transfers.into_iter().filter_map(|[first, second]| Some([first?, second?]));
        chains.max_by_key(|chain| chain.iter().map(get_rank).min())
    }

    fn get_move(&self, transfer: Transfer) -> ReplicaMove {
        ReplicaMove { outgoing: self.nodes[transfer.outgoing].id, incoming: self.nodes[transfer.incoming].id }
    }

    /// Returns the stripes of the transfer's set in the order in which they should move. Any expert may become hot, so
    /// the first are those that even their own group's load most. Equal ones are spread over all groups.
    fn rank_stripes(&self, Transfer { set, outgoing, incoming }: Transfer) -> Vec<StripeIndex> {
        let (mut previous_offset, mut moved_count) = (None, 0);
        let mut ranks = Vec::from_iter(self.sets[&set].iter().enumerate().map(|(position, stripe)| {
            let offset = self.group_offsets[stripe.to_usize()];
            moved_count = if previous_offset.replace(offset) == Some(offset) { moved_count + 1 } else { 0 };
            let get_load = |node: usize, added_count: i32| {
                i64::from(self.group_counts[offset + node] + added_count) * self.nodes[node].stripe_load
            };
            (get_load(incoming, moved_count) - get_load(outgoing, -moved_count), get_golden_fraction(position), *stripe)
        }));
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, _, stripe)| stripe).collect()
    }

    /// Returns up to `max_count` stripes that the incoming node can fetch and store, and records them in `budget`. The
    /// planner itself finds the space for a required move.
    fn select_stripes(&self, transfer: Transfer, max_count: usize, budget: &mut StorageBudget) -> Vec<StripeIndex> {
        let (replica_move, quota) = (self.get_move(transfer), self.nodes[transfer.incoming].quota);
        let is_required = !self.nodes[transfer.outgoing].is_eligible || self.count_added_zone_conflicts(transfer) < 0;
        let mut group_counts = BTreeMap::new();
        let is_selected = |stripe: &StripeIndex| {
            let offset = self.group_offsets[stripe.to_usize()];
            let group_count =
                group_counts.entry(offset).or_insert(self.group_counts[offset + transfer.incoming] as usize);
            let has_share =
                *group_count * self.first_moves.len() >= quota * self.group_sizes[offset / self.nodes.len()];
            let is_permitted = !(self.limits_groups && has_share)
                && budget.can_hold_stripe(replica_move.incoming, *stripe, MoveNeed::Optional);
            let is_selected = (is_required || is_permitted)
                && !self.planner.is_unreachable_from(self.planner.placement.get_stripe(*stripe), replica_move.incoming);
            if is_selected {
                budget.record_move(*stripe, replica_move);
                *group_count += 1;
            }
            is_selected
        };
        self.rank_stripes(transfer).into_iter().filter(is_selected).take(max_count).collect()
    }

    /// Moves equally many stripes in each of `transfers`, which have different sets and incoming nodes: as many of
    /// `counts` as possible. Otherwise moves none, and returns the transfer that has too few.
    fn move_stripes(&mut self, transfers: &[Transfer], counts: RangeInclusive<usize>) -> Result<(), Transfer> {
        let (mut selections, mut count, mut budget) = (Vec::new(), *counts.end(), self.budget.clone());
        for &transfer in transfers {
            let stripes = self.select_stripes(transfer, count, &mut budget);
            count = stripes.len();
            if !counts.contains(&count) {
                return Err(transfer);
            }
            selections.push((transfer, stripes));
        }
        for (transfer, mut stripes) in selections {
            stripes.truncate(count);
            self.record_transfer(transfer, stripes);
        }
        Ok(())
    }

    fn record_transfer(&mut self, transfer: Transfer, mut stripes: Vec<StripeIndex>) {
        let replica_move = self.get_move(transfer);
        for stripe in &stripes {
            self.budget.record_move(*stripe, replica_move);
            let offset = self.group_offsets[stripe.to_usize()];
            self.group_counts[offset + transfer.outgoing] -= 1;
            self.group_counts[offset + transfer.incoming] += 1;
            let slot = &mut self.first_moves[stripe.to_usize()];
            *slot = match *slot {
                None => Some(replica_move),
                Some(ReplicaMove { outgoing, incoming }) if incoming == replica_move.outgoing => {
                    (outgoing != replica_move.incoming).then_some(ReplicaMove { outgoing, ..replica_move })
                }
                first_move => first_move,
            };
        }
        self.nodes[transfer.outgoing].surplus -= stripes.len() as i64;
        self.nodes[transfer.incoming].surplus += stripes.len() as i64;
        stripes.sort_unstable();
        let mut remaining_stripes = self.sets.remove(&transfer.set).unwrap_or_default();
        remaining_stripes.retain(|stripe| stripes.binary_search(stripe).is_err());
        self.sets.extend((!remaining_stripes.is_empty()).then_some((transfer.set, remaining_stripes)));
        let target_stripes = self.sets.entry(transfer.get_target_set()).or_default();
        target_stripes.append(&mut stripes);
        target_stripes.sort();
    }

    /// Empties the smallest sets by exchanges: two nodes swap equally many stripes, each into a set that exists.
    fn merge_sets(&mut self) {
        if self.planner.feature_level < FeatureLevel::V5 {
            return;
        }
        let max_set_count = MAX_SETS_PER_NODE * self.nodes.iter().filter(|node| node.is_eligible).count();
        let mut sets = Vec::from_iter(self.sets.keys().copied());
        sets.sort_by_key(|set| self.count_stripes(set));
        for set in sets {
            let stripe_count = self.count_stripes(&set);
            if self.sets.len() > max_set_count && stripe_count > 0 {
                self.list_exchanges(set).into_iter().any(|transfers| {
                    transfers.iter().all(|transfer| self.is_single_step(*transfer))
                        && self.move_stripes(&transfers, stripe_count..=stripe_count).is_ok()
                });
            }
        }
    }

    /// Returns whether this plan can make the transfer for any stripe of its set, together with its earlier moves.
    fn is_single_step(&self, transfer: Transfer) -> bool {
        let mut first_moves = self.sets[&transfer.set].iter().filter_map(|stripe| self.first_moves[stripe.to_usize()]);
        first_moves.all(|first_move| first_move.incoming == self.nodes[transfer.outgoing].id)
    }

    /// Returns the pairs of opposite transfers between existing sets whose first one can empty `set`, the best first.
    fn list_exchanges(&self, set: ReplicaSet) -> Vec<[Transfer; 2]> {
        let is_valid = |transfer: &Transfer| {
            !transfer.set.contains(&transfer.incoming)
                && self.sets.contains_key(&transfer.get_target_set())
                && self.count_added_zone_conflicts(*transfer) == 0
        };
        let (mut exchanges, stripe_count) = (Vec::new(), self.count_stripes(&set));
        for (other_set, _) in self.sets.iter().filter(|(_, stripes)| stripes.len() >= stripe_count) {
            for (outgoing, incoming) in set.into_iter().flat_map(|node| other_set.map(|other| (node, other))) {
                let first = Transfer { set, outgoing, incoming };
                let second = Transfer { set: *other_set, outgoing: incoming, incoming: outgoing };
                if first.get_target_set() != *other_set && is_valid(&first) && is_valid(&second) {
                    exchanges.push([first, second]);
                }
            }
        }
        let count_target_stripes = |transfer: &Transfer| self.count_stripes(&transfer.get_target_set());
        exchanges.sort_by_cached_key(|[first, second]| {
            (self.count_stripes(&second.set), Reverse(count_target_stripes(first) + count_target_stripes(second)))
        });
        exchanges
    }
}

//! The placement of a new cluster's stripes; see journal/placement.md. Logs replay it, so a change to any result here
//! requires a feature level.
//!
//! Without zones, or with zones of equal size, consecutive stripes walk around a ring of the nodes. Unequal zones can
//! drift against each other there, so from feature level 5 on they are divided into intervals if fewer pairs of nodes
//! then share a stripe. Either way, there are at most two such pairs for each node.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{Capacity, FeatureLevel, NodeSpec, Placement, StripePlacement, StripeTable};

/// The fixed-point unit of relative loads.
const LOAD_SCALE: i64 = 1 << 32;
/// Four times the limit of nodes, which suffices to show whether the ring repeats.
const MAX_COMPARED_STRIPE_COUNT: usize = 4096;

/// Counts the `others` in the zone of `node`. A node without a zone shares it with nobody.
pub(crate) fn count_zone_peers<'a>(node: &NodeSpec, others: impl Iterator<Item = &'a NodeSpec>) -> usize {
    others.filter(|other| node.zone.is_some() && other.zone == node.zone).count()
}

/// Returns the index of the first node in the zone of each of `nodes`.
pub(crate) fn list_zone_indexes(nodes: &[&NodeSpec]) -> Vec<usize> {
    let find_first_peer = |node: &NodeSpec| nodes.iter().position(|it| node.zone.is_some() && it.zone == node.zone);
    nodes.iter().enumerate().map(|(index, node)| find_first_peer(node).unwrap_or(index)).collect()
}

/// Returns the relative load of one stripe on a node of `capacity`, in fixed point.
pub(crate) fn get_stripe_load(capacity: Capacity) -> i64 {
    LOAD_SCALE / i64::from(capacity.get_percent())
}

/// Returns the fractional part of `index` times the golden ratio. The indexes below any threshold are evenly spread.
pub(crate) fn get_golden_fraction(index: usize) -> u32 {
    (index as u32).wrapping_mul(0x9e37_79b9)
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct QuotaInput {
    pub zone_index: usize,
    /// A node without a capacity keeps `stripe_count`.
    pub capacity: Option<Capacity>,
    /// What the node holds now. Between equal nodes, the one that holds more gets the remainder.
    pub stripe_count: usize,
}

/// Returns how many stripes each node should hold: in proportion to its capacity, but at most every stripe once, and in
/// each zone no more replicas of a stripe than the number of zones forces.
pub(crate) fn compute_quotas(nodes: &[QuotaInput], stripe_count: usize) -> Vec<usize> {
    let zone_count = BTreeSet::from_iter(nodes.iter().map(|node| node.zone_index)).len();
    let max_zone_quota = stripe_count * REPLICA_COUNT.div_ceil(zone_count.max(1));
    let (mut quotas, mut queue) = (vec![0; nodes.len()], BinaryHeap::new());
    let mut zone_quotas = vec![0; nodes.iter().map(|node| node.zone_index + 1).max().unwrap_or(0)];
    for (index, node) in nodes.iter().enumerate() {
        match node.capacity.map(get_stripe_load) {
            Some(stripe_load) => queue.push((Reverse(stripe_load), node.stripe_count, Reverse(index), stripe_load)),
            None => quotas[index] = node.stripe_count,
        }
        zone_quotas[node.zone_index] += quotas[index];
    }
    let mut remaining_count = (REPLICA_COUNT * stripe_count).saturating_sub(quotas.iter().sum());
    while remaining_count > 0
        && let Some(mut entry) = queue.peek_mut()
    {
        let (Reverse(load), _, Reverse(index), stripe_load) = *entry;
        let zone_quota = &mut zone_quotas[nodes[index].zone_index];
        if quotas[index] >= stripe_count || *zone_quota >= max_zone_quota {
            PeekMut::pop(entry);
            continue;
        }
        (quotas[index], *zone_quota, remaining_count) = (quotas[index] + 1, *zone_quota + 1, remaining_count - 1);
        entry.0 = Reverse(load + 2 * stripe_load);
    }
    quotas
}

/// `nodes` must not be empty. With fewer nodes than [`REPLICA_COUNT`], every node holds every stripe.
pub fn compute_initial_placement<'a>(
    nodes: impl Iterator<Item = &'a NodeSpec>,
    stripe_count: usize,
    feature_level: FeatureLevel,
) -> Placement {
    let nodes: Vec<_> = nodes.collect();
    let zone_sizes = BTreeSet::from_iter(nodes.iter().map(|node| count_zone_peers(node, nodes.iter().copied()).max(1)));
    let count_pairs = |place: fn(&[&NodeSpec], usize) -> Vec<StripePlacement>| {
        count_node_pairs(&place(&nodes, stripe_count.min(MAX_COMPARED_STRIPE_COUNT)))
    };
    let uses_intervals = feature_level >= FeatureLevel::V5
        && zone_sizes.len() > 1
        && count_pairs(place_on_intervals) < count_pairs(place_on_ring);
    let place = if uses_intervals { place_on_intervals } else { place_on_ring };
    Placement { epoch: 0, stripes: StripeTable::from_iter(place(&nodes, stripe_count)).into() }
}

/// Counts the ordered pairs of nodes that share one of `stripes`.
fn count_node_pairs(stripes: &[StripePlacement]) -> usize {
    let sets = stripes.iter().map(|stripe| &stripe.replicas);
    let pairs = sets.flat_map(|set| set.iter().flat_map(move |node| set.iter().map(move |other| (node, other))));
    BTreeSet::from_iter(pairs.filter(|(node, other)| node != other)).len()
}

/// Lays the nodes' quotas end to end, zone by zone, and cuts that line into [`REPLICA_COUNT`] rows. Each column is a
/// stripe. A zone is no longer than a row, and a new replica set begins only where a node ends.
fn place_on_intervals(nodes: &[&NodeSpec], stripe_count: usize) -> Vec<StripePlacement> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| (&node.zone, node.id));
    let create_input = |zone_index| QuotaInput { zone_index, capacity: Some(Capacity::default()), stripe_count: 0 };
    let quotas = compute_quotas(&Vec::from_iter(list_zone_indexes(&nodes).into_iter().map(create_input)), stripe_count);
    let line: Vec<_> = quotas.iter().enumerate().flat_map(|(index, quota)| vec![index; *quota]).collect();
    let mut weights = BTreeMap::<[usize; REPLICA_COUNT], u64>::new();
    for column in 0..stripe_count {
        *weights.entry(std::array::from_fn(|row| line[row * stripe_count + column])).or_default() += 1;
    }
    // Each set recurs at equal distances, so that every range of experts loads all nodes.
    let mut sequence = Vec::with_capacity(stripe_count);
    for (set_index, (set, weight)) in weights.iter().enumerate() {
        let phase = u64::from(get_golden_fraction(set_index));
        sequence.extend((0..*weight).map(|occurrence| (((occurrence << 32) + phase) / weight, set)));
    }
    sequence.sort();
    let mut leader_counts = vec![0; nodes.len()];
    let create_stripe = |(_, set): (u64, &[usize; REPLICA_COUNT])| {
        let leader_row = (0..REPLICA_COUNT).min_by_key(|row| leader_counts[set[*row]]).expect("a set has a node");
        leader_counts[set[leader_row]] += 1;
        let mut replicas = Vec::from(set.map(|index| nodes[index].id));
        replicas.rotate_left(leader_row);
        StripePlacement::new(replicas)
    };
    sequence.into_iter().map(create_stripe).collect()
}

struct RingEntry<'a> {
    spec: &'a NodeSpec,
    leader_count: usize,
}

/// Gives each replica to the least recently used node of the least used zone. An expert's stripes therefore share no
/// node until they have covered all of them.
fn place_on_ring(nodes: &[&NodeSpec], stripe_count: usize) -> Vec<StripePlacement> {
    // Least recently used first. The initial order interleaves the zones.
    let mut ranked_nodes: Vec<_> = (0..nodes.len())
        .map(|index| (count_zone_peers(nodes[index], nodes[..index].iter().copied()), nodes[index]))
        .collect();
    ranked_nodes.sort_by_key(|(rank_in_zone, spec)| (*rank_in_zone, &spec.zone, spec.id));
    let mut ring: Vec<_> = ranked_nodes.into_iter().map(|(_, spec)| RingEntry { spec, leader_count: 0 }).collect();
    (0..stripe_count).map(|_| assign_replicas(&mut ring)).collect()
}

fn assign_replicas(ring: &mut Vec<RingEntry>) -> StripePlacement {
    let mut chosen = Vec::<RingEntry>::new();
    while chosen.len() < REPLICA_COUNT
        && let Some(index) = (0..ring.len())
            .min_by_key(|index| count_zone_peers(ring[*index].spec, chosen.iter().map(|entry| entry.spec)))
    {
        chosen.push(ring.remove(index));
    }
    let leader_index = (0..chosen.len()).min_by_key(|index| chosen[*index].leader_count).expect("the ring has a node");
    chosen[leader_index].leader_count += 1;
    let mut replicas: Vec<_> = chosen.iter().map(|entry| entry.spec.id).collect();
    replicas.rotate_left(leader_index);
    ring.append(&mut chosen);
    StripePlacement::new(replicas)
}

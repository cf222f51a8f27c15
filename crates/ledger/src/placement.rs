//! The placement of a new cluster's stripes; see journal/placement.md.
//!
//! Each replica goes to the least recently used node of the least used zone. Without zones, or with zones of equal
//! size, consecutive stripes therefore walk around a ring of the nodes: an expert's stripes share no node until they
//! have covered all of them, and there are at most as many distinct replica sets as nodes.

use moefed_protocol::limits::REPLICA_COUNT;
use moefed_protocol::{NodeSpec, Placement, StripePlacement};

/// Counts the `others` in the zone of `node`. A node without a zone shares it with nobody.
pub(crate) fn count_zone_peers<'a>(node: &NodeSpec, others: impl Iterator<Item = &'a NodeSpec>) -> usize {
    others.filter(|other| node.zone.is_some() && other.zone == node.zone).count()
}

struct RingEntry<'a> {
    spec: &'a NodeSpec,
    leader_count: usize,
}

/// `nodes` must not be empty. With fewer nodes than [`REPLICA_COUNT`], every node holds every stripe.
pub fn compute_initial_placement<'a>(nodes: impl Iterator<Item = &'a NodeSpec>, stripe_count: usize) -> Placement {
    let nodes: Vec<_> = nodes.collect();
    // Least recently used first. The initial order interleaves the zones.
    let mut ranked_nodes: Vec<_> = (0..nodes.len())
        .map(|index| (count_zone_peers(nodes[index], nodes[..index].iter().copied()), nodes[index]))
        .collect();
    ranked_nodes.sort_by_key(|(rank_in_zone, spec)| (*rank_in_zone, &spec.zone, spec.id));
    let mut ring: Vec<_> = ranked_nodes.into_iter().map(|(_, spec)| RingEntry { spec, leader_count: 0 }).collect();
    Placement { epoch: 0, stripes: Vec::from_iter((0..stripe_count).map(|_| assign_replicas(&mut ring))).into() }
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

//! Finds the zones that must hold much more than their nodes' share of the stripes.
//!
//! A stripe has at most one replica in each zone, or two if there are only two zones. A zone with more than that part of
//! the capacity cannot use it, and the other zones carry the difference.

use std::collections::BTreeMap;

use moefed_protocol::Capacity;
use moefed_protocol::limits::REPLICA_COUNT;

use crate::description::NodeDescription;

/// Zones of 3, 3 and 2 equal nodes exceed it; zones of 5, 5 and 4 do not.
const MAX_LOAD_RATIO: f64 = 1.25;

/// Returns the highest ratio of a zone's replicas to its share by capacity. `capacities` is sorted in descending order.
fn compute_max_load_ratio(capacities: &[u32]) -> f64 {
    let max_zone_replicas = REPLICA_COUNT.div_ceil(capacities.len()) as u32;
    let total_capacity: u32 = capacities.iter().sum();
    let (mut replica_count, mut remaining_capacity) = (REPLICA_COUNT as u32, total_capacity);
    for capacity in capacities {
        if replica_count * capacity > max_zone_replicas * remaining_capacity {
            (replica_count, remaining_capacity) = (replica_count - max_zone_replicas, remaining_capacity - capacity);
        }
    }
    f64::from(replica_count * total_capacity) / f64::from(REPLICA_COUNT as u32 * remaining_capacity)
}

fn list_sorted_capacities(capacities: &BTreeMap<&str, u32>) -> Vec<u32> {
    let mut capacities = Vec::from_iter(capacities.values().copied());
    capacities.sort_unstable_by(|left, right| right.cmp(left));
    capacities
}

/// Returns a warning that names the smallest zone, and the nodes whose addition gives every node its share.
pub fn describe_zone_imbalance(nodes: &[NodeDescription]) -> Option<String> {
    let mut capacities = BTreeMap::<&str, u32>::new();
    for node in nodes {
        *capacities.entry(node.zone.as_deref()?).or_default() += node.capacity.unwrap_or_default().get_percent();
    }
    let find_smallest_zone = |capacities: &BTreeMap<&str, u32>| {
        capacities.iter().min_by_key(|entry| entry.1).map(|entry| entry.0.to_string())
    };
    let smallest_zone = find_smallest_zone(&capacities)?;
    let load_ratio = compute_max_load_ratio(&list_sorted_capacities(&capacities));
    if load_ratio <= MAX_LOAD_RATIO {
        return None;
    }
    let (mut added_counts, node_capacity) = (BTreeMap::<String, usize>::new(), Capacity::default().get_percent());
    // Another node is no remedy for a difference that is smaller than it.
    while let sorted_capacities = list_sorted_capacities(&capacities)
        && compute_max_load_ratio(&sorted_capacities) > 1.0
        && sorted_capacities[0] - sorted_capacities.last()? >= node_capacity
    {
        let zone = find_smallest_zone(&capacities)?;
        *capacities.get_mut(zone.as_str())? += node_capacity;
        *added_counts.entry(zone).or_default() += 1;
    }
    let describe_addition =
        |(zone, count): (String, usize)| format!("{count} node{} to zone {zone}", if count == 1 { "" } else { "s" });
    let additions = Vec::from_iter(added_counts.into_iter().map(describe_addition)).join(" and ");
    let remedy = match additions.is_empty() {
        true => "Give the zones equal total capacities".into(),
        false => format!("Add {additions}, of capacity {node_capacity}"),
    };
    Some(format!(
        "the zones are unequal, so each node in zone {smallest_zone} gets {load_ratio:.2} times its share of the stripes. \
         {remedy}, or buy that many times the disk, memory and bandwidth for the nodes of the small zones"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `zones` has the capacities of each zone's nodes.
    fn describe_zones(zones: &[&[u32]]) -> Option<String> {
        let create_node = |zone: char, capacity: &u32| {
            let text = format!("name='n'\nzone='{zone}'\ncapacity={capacity}\napi_address='n:1'\npeer_address='n:2'");
            toml::from_str(&text).unwrap()
        };
        let nodes = ('a'..).zip(zones).flat_map(|(zone, nodes)| nodes.iter().map(move |it| create_node(zone, it)));
        describe_zone_imbalance(&Vec::from_iter(nodes))
    }

    #[test]
    fn warning_names_the_overloaded_zone_and_the_missing_nodes() {
        let cases: [(&[&[u32]], &str, &str); 5] = [
            (&[&[100; 2], &[100; 2], &[100]], "zone c gets 1.67 times", "Add 1 node to zone c,"),
            (&[&[100; 4], &[100; 2], &[100]], "zone c gets 2.33 times", "Add 2 nodes to zone b and 3 nodes to zone c,"),
            (&[&[100; 5], &[100]], "zone b gets 2.00 times", "Add 2 nodes to zone b,"),
            (&[&[100; 3], &[100], &[100], &[100]], "zone b gets 1.33 times", "Add 1 node to zone b and 1 node to"),
            (&[&[100], &[100], &[50]], "zone c gets 1.67 times", "Give the zones equal total capacities"),
        ];
        for (zones, expected_load, expected_remedy) in cases {
            let warning = describe_zones(zones).unwrap();
            assert!(warning.contains(expected_load) && warning.contains(expected_remedy), "{warning}");
        }
    }

    #[test]
    fn zones_that_permit_proportional_loads_cause_no_warning() {
        let cases: [&[&[u32]]; 5] = [
            &[&[100; 3]],
            &[&[100; 2], &[100; 2], &[100; 2]],
            &[&[100; 2], &[100; 2], &[200]],
            &[&[100; 34], &[100; 33], &[100; 33]],
            &[&[100; 2], &[100; 2], &[100], &[100]],
        ];
        assert_eq!(cases.map(describe_zones), [const { None }; 5]);
    }
}

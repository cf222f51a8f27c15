//! The number of replica sets and of node pairs that share a stripe, at a cluster's creation and through its changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use moefed_ledger::Operation;
use moefed_protocol::admin::AdminAction;
use moefed_protocol::layout::Striping;
use moefed_protocol::{FeatureLevel, ModelLayout, NodeId};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::{Harness, create_genesis, create_node};

const EXPERT_COUNT: u32 = 1279;

#[derive(Debug, PartialEq)]
struct Summary {
    set_count: usize,
    pair_count: usize,
    loads: BTreeMap<u32, usize>,
}

fn summarize_placement(harness: &Harness) -> Summary {
    let (mut sets, mut loads) = (BTreeSet::new(), BTreeMap::new());
    for stripe in harness.ledger.get_placement().stripes.iter() {
        sets.insert(BTreeSet::from_iter(stripe.replicas.iter().copied()));
        stripe.replicas.iter().for_each(|node| *loads.entry(node.0).or_default() += 1);
    }
    let pairs = sets.iter().flat_map(|set| set.iter().flat_map(|node| set.range(..node).map(move |it| (it, node))));
    Summary { set_count: sets.len(), pair_count: BTreeSet::from_iter(pairs).len(), loads }
}

fn create_harness(zone_sizes: &[u32], feature_level: FeatureLevel) -> Harness {
    let mut genesis = create_genesis(0, 0, EXPERT_COUNT);
    let zones = (0..).zip(zone_sizes).flat_map(|(zone, size)| (0..*size).map(move |_| zone));
    genesis.nodes = (0..).zip(zones).map(|(index, zone)| create_node(index, Some(zone))).collect();
    Harness::from_genesis_at_level(genesis, feature_level)
}

fn set_failed(harness: &mut Harness, node: u32, is_failed: bool) {
    harness.apply(Operation::SetNodeFailed { node: NodeId(node), is_failed }).unwrap();
}

fn add_node(harness: &mut Harness, index: u32, zone_count: u32) {
    harness.execute(AdminAction::AddNode { node: create_node(index, index.checked_rem(zone_count)) }).unwrap();
}

/// Requires that no stripe has more replicas in one zone than it must, and that the nodes of a zone hold equally many.
fn assert_zones_are_balanced(harness: &Harness) {
    let get_zone = |node: NodeId| &harness.ledger.get_node(node).unwrap().zone;
    let mut loads_by_zone = BTreeMap::<_, BTreeSet<_>>::new();
    for (node, load) in summarize_placement(harness).loads {
        loads_by_zone.entry(get_zone(NodeId(node))).or_default().insert(load);
    }
    for stripe in harness.ledger.get_placement().stripes.iter() {
        let zones = BTreeSet::from_iter(stripe.replicas.iter().map(|node| get_zone(*node)));
        assert_eq!(zones.len(), loads_by_zone.len().min(3), "{stripe:?}");
    }
    assert!(
        loads_by_zone.values().all(|loads| loads.last().unwrap() - loads.first().unwrap() <= 1),
        "{loads_by_zone:?}"
    );
}

#[test]
fn unequal_zones_start_balanced_with_at_most_one_set_for_each_node() {
    let shapes: [&[u32]; 9] = [
        &[2, 1],
        &[7, 2],
        &[2, 2, 1],
        &[3, 2, 2],
        &[9, 8, 8],
        &[34, 33, 33],
        &[20, 11, 3],
        &[9, 2, 2, 1],
        &[5, 4, 4, 3, 1],
    ];
    for zone_sizes in shapes {
        let harness = create_harness(zone_sizes, FeatureLevel::LATEST);
        let (summary, node_count) = (summarize_placement(&harness), zone_sizes.iter().sum::<u32>() as usize);
        assert!(summary.set_count <= node_count && summary.pair_count <= 2 * node_count, "{zone_sizes:?}: {summary:?}");
        assert_eq!(summary.loads.len(), node_count);
        assert_zones_are_balanced(&harness);
        assert_eq!(harness.plan_moves(&[]).changes, [], "zone_sizes is {zone_sizes:?}");
        let stripes = &harness.list_placements();
        for (range, (node, load)) in stripes.chunks(256).flat_map(|it| summary.loads.iter().map(move |load| (it, load)))
        {
            let count = range.iter().filter(|stripe| stripe.is_held_by(NodeId(*node))).count();
            assert!(
                count.abs_diff(load * range.len() / stripes.len()) <= 4,
                "node {node} of {zone_sizes:?} has {count}"
            );
        }
    }
}

#[test]
fn failed_node_moves_only_its_stripes_and_its_return_restores_the_sets() {
    let mut harness = Harness::from_genesis(create_genesis(24, 3, EXPERT_COUNT));
    let expected = summarize_placement(&harness);
    set_failed(&mut harness, 7, true);
    assert_eq!(harness.settle_placement(&[7]), expected.loads[&7]);
    set_failed(&mut harness, 7, false);
    assert_eq!(harness.settle_placement(&[]), expected.loads[&7]);
    assert_eq!(summarize_placement(&harness), expected);
}

#[test]
fn nodes_that_are_added_one_by_one_take_only_their_share_and_keep_the_sets_few() {
    let mut harness = Harness::from_genesis(create_genesis(6, 3, EXPERT_COUNT));
    for index in 6..30 {
        add_node(&mut harness, index, 3);
        let move_count = harness.settle_placement(&[]);
        let summary = summarize_placement(&harness);
        assert!(move_count <= summary.loads[&index] * 11 / 10, "{move_count} moves for {summary:?}");
        assert!(summary.pair_count <= 3 * index as usize, "{summary:?}");
        assert_zones_are_balanced(&harness);
    }
}

#[test]
fn sets_of_an_earlier_release_are_merged_without_a_change_of_load() {
    let mut harness = create_harness(&[9, 8, 8], FeatureLevel::V4);
    let previous = summarize_placement(&harness);
    assert_eq!((previous.set_count, previous.pair_count), (72, 152));
    assert_eq!(harness.plan_moves(&[]).changes, [], "nothing moves during the upgrade");
    harness.upgrade_ledger();
    harness.settle_placement(&[]);
    let summary = summarize_placement(&harness);
    assert!(summary.set_count <= 50, "{summary:?}");
    assert_eq!(summary.loads, previous.loads);
    assert_zones_are_balanced(&harness);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// `settle_placement` requires that planning ends.
    #[test]
    fn planning_ends_after_any_changes_of_nodes_and_capacities(
        node_count in 6..28u32,
        zone_count in 0..6u32,
        changes in vec((0..3u8, 0..28u32, 10..400u32), 1..8),
    ) {
        let mut harness = Harness::from_genesis(create_genesis(node_count, zone_count, 63));
        harness.capacity_percents = vec![100; node_count as usize];
        for (kind, node, percent) in changes {
            let node_count = harness.capacity_percents.len() as u32;
            match kind {
                0 => harness.capacity_percents[(node % node_count) as usize] = percent,
                1 => set_failed(&mut harness, 3 + node % (node_count - 3), percent > 100),
                _ => {
                    add_node(&mut harness, node_count, zone_count);
                    harness.capacity_percents.push(percent);
                }
            }
            harness.settle_placement(&[]);
            let loads = summarize_placement(&harness).loads;
            prop_assert!(harness.ledger.iterate_nodes().all(|it| !(it.is_failed && loads.contains_key(&it.spec.id.0))));
        }
    }
}

/// Prints the tables of journal/placement.md.
#[test]
#[ignore = "a measurement"]
fn measure_replica_sets() {
    for (node_count, zone_count) in
        [0, 3, 4].into_iter().flat_map(|it| [5, 6, 25, 50, 99, 100].map(|count| (count, it)))
    {
        let create_harness = || Harness::from_genesis(create_genesis(node_count, zone_count, EXPERT_COUNT));
        let settle = |label: &str, harness: &mut Harness| {
            let move_count = harness.settle_placement(&[]);
            let Summary { pair_count, loads, .. } = summarize_placement(harness);
            let (min_load, max_load) = (loads.values().min().unwrap(), loads.values().max().unwrap());
            print!(" | {label}: {pair_count} pairs, {move_count} moves, {min_load}-{max_load}");
        };
        print!("{node_count} nodes, {zone_count} zones");
        let mut harness = create_harness();
        settle("new", &mut harness);
        for (label, is_failed) in [("failure", true), ("return", false)] {
            set_failed(&mut harness, 0, is_failed);
            settle(label, &mut harness);
        }
        harness = create_harness();
        add_node(&mut harness, node_count, zone_count);
        settle("addition", &mut harness);
        harness = create_harness();
        harness.capacity_percents = (0..node_count).map(|index| 50 + index * 37 % 101).collect();
        settle("capacities", &mut harness);
        harness = create_harness();
        let mut move_count = 0;
        for index in 0..node_count / 5 {
            set_failed(&mut harness, index * 37 % node_count, true);
            move_count += harness.settle_placement(&[]);
        }
        settle(&format!("a fifth fails in {move_count} moves"), &mut harness);
        println!();
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_planning_time() {
    for (expert_count, node_count) in [(244, 100), (14_848, 6), (14_848, 100)] {
        let mut genesis = create_genesis(node_count, 3, expert_count);
        let mut tensors = genesis.layout.get_spec().tensors.clone();
        tensors[0].shape[1] = 84;
        let striping = Striping { max_stripe_bytes: 4, stripe_count_multiple: 1, min_stripe_bytes: 4 };
        genesis.layout = ModelLayout::new(expert_count, tensors, striping).unwrap();
        genesis.stripe_hashes = vec![Default::default(); genesis.layout.get_stripe_count()];
        print!("{} stripes, {node_count} nodes", genesis.stripe_hashes.len());
        let mut harness = Harness::from_genesis(genesis);
        for is_failed in [false, true, false] {
            set_failed(&mut harness, 0, is_failed);
            let started_at = Instant::now();
            let move_count = harness.plan_moves(&[]).changes.len();
            print!(" | {move_count} moves in {:.2?}", started_at.elapsed());
            harness.settle_placement(&[]);
        }
        println!();
    }
}

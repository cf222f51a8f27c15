//! The initial placement, the planner and the choice of voters.

use std::collections::{BTreeMap, BTreeSet};

use moefed_ledger::planner::{Planner, SubstitutionPlan};
use moefed_ledger::{Ledger, Operation, Outcome};
use moefed_protocol::admin::AdminAction;
use moefed_protocol::{ErrorCode, FeatureLevel, NodeId, StripePlacement};

use crate::harness::{Harness, STRIPES_PER_EXPERT, assert_error, create_genesis, create_node};

const EXPERT_COUNT: u32 = 255;

fn create_harness(node_count: u32, zone_count: u32) -> Harness {
    Harness::from_genesis(create_genesis(node_count, zone_count, EXPERT_COUNT))
}

fn count_by_node(nodes: impl Iterator<Item = NodeId>) -> BTreeMap<u32, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node.0).or_default() += 1);
    counts
}

fn count_loads(stripes: &[StripePlacement]) -> BTreeMap<u32, usize> {
    count_by_node(stripes.iter().flat_map(StripePlacement::iterate_holders))
}

fn compute_spread(counts: &BTreeMap<u32, usize>) -> usize {
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

fn list_replica_sets(ledger: &Ledger) -> BTreeSet<BTreeSet<NodeId>> {
    ledger.get_placement().stripes.iter().map(|stripe| stripe.replicas.iter().copied().collect()).collect()
}

fn list_voters(ledger: &Ledger) -> Vec<u32> {
    ledger.iterate_nodes().filter(|node| node.is_voter).map(|node| node.spec.id.0).collect()
}

fn assert_zones_are_distinct(ledger: &Ledger) {
    for nodes in list_replica_sets(ledger) {
        let zones: BTreeSet<_> = nodes.iter().map(|node| &ledger.get_node(*node).unwrap().zone).collect();
        assert_eq!(zones.len(), 3, "{nodes:?} share a zone");
    }
}

fn set_failed(harness: &mut Harness, nodes: &[u32], is_failed: bool) {
    for node in nodes {
        harness.apply(Operation::SetNodeFailed { node: NodeId(*node), is_failed }).unwrap();
    }
}

#[test]
fn any_four_consecutive_stripes_cover_twelve_nodes_and_leaders_rotate() {
    for zone_count in [0, 3, 4] {
        let harness = create_harness(12, zone_count);
        let stripes = &harness.list_placements();
        assert!(stripes.windows(4).all(|window| count_loads(window).len() == 12));
        assert_eq!(count_by_node(stripes[..12].iter().map(|stripe| stripe.replicas[0])).len(), 12);
        assert_eq!(list_replica_sets(&harness.ledger).len(), 4);
    }
}

#[test]
fn clusters_of_1_to_100_nodes_start_balanced_with_few_replica_sets() {
    for node_count in 1..=100 {
        let harness = create_harness(node_count, 0);
        let stripes = &harness.list_placements();
        let (loads, leader_counts) =
            (count_loads(stripes), count_by_node(stripes.iter().map(|stripe| stripe.replicas[0])));
        assert_eq!((loads.len(), leader_counts.len()), (node_count as usize, node_count as usize));
        assert!(compute_spread(&loads) <= 1 && compute_spread(&leader_counts) <= 2, "{node_count} nodes");
        let replica_sets = list_replica_sets(&harness.ledger);
        assert!(replica_sets.len() <= node_count as usize);
        assert!(replica_sets.iter().all(|nodes| nodes.len() == node_count.min(3) as usize));
        assert_eq!(harness.plan_moves(&[]).changes, []);
    }
}

#[test]
fn loss_of_any_zone_leaves_a_majority_of_every_stripe_and_of_the_voters() {
    for (node_count, zone_count) in [(3, 3), (4, 3), (5, 3), (7, 4), (11, 3), (14, 5), (100, 3)] {
        let harness = create_harness(node_count, zone_count);
        assert_zones_are_distinct(&harness.ledger);
        let voters = list_voters(&harness.ledger);
        assert_eq!(voters.len(), if node_count >= 5 { 5 } else { 3 });
        for zone in 0..zone_count {
            assert!(2 * voters.iter().filter(|voter| *voter % zone_count != zone).count() > voters.len());
        }
        assert_eq!(harness.plan_moves(&[]).changes, [], "{node_count} nodes in {zone_count} zones");
    }
}

#[test]
fn added_node_takes_its_share_and_at_most_one_stripe_of_an_expert() {
    let mut harness = create_harness(12, 0);
    harness.execute(AdminAction::AddNode { node: create_node(12, None) }).unwrap();
    assert_eq!(harness.begin_moves(&[12]), 0, "nothing moves to a node that is down");
    let move_count = harness.settle_placement(&[]);
    let stripes = &harness.list_placements();
    let loads = count_loads(stripes);
    assert!(compute_spread(&loads) <= 1 && loads.len() == 13);
    assert_eq!(move_count, loads[&12]);
    assert!(stripes.chunks(STRIPES_PER_EXPERT as usize).all(|expert| count_loads(expert).len() == 12));
}

#[test]
fn removed_node_leaves_only_after_its_stripes_and_its_id_is_not_reused() {
    let mut harness = create_harness(6, 3);
    harness.execute(AdminAction::RemoveNode { name: "node-0".into() }).unwrap();
    assert_eq!(list_voters(&harness.ledger), [1, 2, 3, 4, 5]);
    assert_eq!(harness.begin_moves(&[]), 512);
    assert!(harness.ledger.get_node(NodeId(0)).is_some());
    harness.complete_moves();
    assert!(harness.ledger.get_node(NodeId(0)).is_none());
    assert_zones_are_distinct(&harness.ledger);
    let result = harness.execute(AdminAction::AddNode { node: create_node(0, Some(0)) });
    assert_error(result, ErrorCode::Conflict, "removed node");
}

#[test]
fn drain_is_refused_without_a_spare_and_undone_by_adding_the_node_again() {
    let mut harness = create_harness(4, 0);
    harness.execute(AdminAction::DrainNode { name: "node-3".into() }).unwrap();
    assert_error(harness.execute(AdminAction::DrainNode { name: "node-0".into() }), ErrorCode::Conflict, "add a node");
    harness.settle_placement(&[]);
    assert_eq!(count_loads(&harness.list_placements()).len(), 3);
    harness.execute(AdminAction::AddNode { node: create_node(3, None) }).unwrap();
    harness.settle_placement(&[]);
    assert_eq!(count_loads(&harness.list_placements())[&3], 768);
}

#[test]
fn failed_voter_is_replaced_in_its_zone_and_gets_stripes_back_when_it_returns() {
    let mut harness = create_harness(12, 3);
    assert_eq!(harness.begin_moves(&[0]), 0, "a node that is merely down keeps its stripes");
    set_failed(&mut harness, &[0], true);
    assert_eq!(list_voters(&harness.ledger), [1, 2, 3, 4, 5]);
    assert_eq!(harness.settle_placement(&[0]), 256);
    assert_zones_are_distinct(&harness.ledger);
    assert!(!count_loads(&harness.list_placements()).contains_key(&0));
    set_failed(&mut harness, &[0], false);
    harness.settle_placement(&[]);
    assert!(compute_spread(&count_loads(&harness.list_placements())) <= 1);
}

#[test]
fn failed_node_is_not_chosen_as_one_of_five_voters() {
    let mut harness = create_harness(4, 0);
    set_failed(&mut harness, &[2], true);
    harness.execute(AdminAction::AddNode { node: create_node(4, None) }).unwrap();
    assert_eq!(list_voters(&harness.ledger), [0, 1, 3]);
    set_failed(&mut harness, &[2], false);
    assert_eq!(list_voters(&harness.ledger), [0, 1, 2, 3, 4]);
}

fn create_zoned_harness(zones: &[u32], feature_level: FeatureLevel) -> Harness {
    let mut genesis = create_genesis(0, 0, 2);
    genesis.nodes = (0..).zip(zones).map(|(index, zone)| create_node(index, Some(*zone))).collect();
    Harness::from_genesis_at_level(genesis, feature_level)
}

#[test]
fn three_voters_are_chosen_if_five_would_give_one_of_three_zones_a_majority() {
    let mut harness = create_zoned_harness(&[0, 1, 2], FeatureLevel::LATEST);
    for (index, zone, voter_count) in [(3, 0, 3), (4, 0, 3), (5, 1, 5)] {
        harness.execute(AdminAction::AddNode { node: create_node(index, Some(zone)) }).unwrap();
        assert_eq!(list_voters(&harness.ledger), [0, 1, 2, 3, 5][..voter_count]);
    }
    set_failed(&mut harness, &[1], true);
    assert_eq!(list_voters(&harness.ledger), [0, 2, 5]);
    let harness = create_zoned_harness(&[0, 0, 0, 1, 1], FeatureLevel::LATEST);
    assert_eq!(list_voters(&harness.ledger).len(), 5, "one of two zones has a majority of any voters");
}

#[test]
fn silent_nodes_are_left_out_of_more_than_three_voters_until_they_return() {
    let mut harness = create_zoned_harness(&[0, 1, 2, 0, 1, 2], FeatureLevel::LATEST);
    let steps: [(&[u32], &[u32]); 6] = [
        (&[2], &[0, 1, 3, 4, 5]),
        (&[2, 5], &[0, 1, 3, 4]),
        (&[0, 2, 5], &[1, 3, 4]),
        (&[0, 2, 4, 5], &[1, 3, 4]),
        (&[0, 4], &[1, 2, 3]),
        (&[], &[0, 1, 2, 3, 4]),
    ];
    for (silent_nodes, expected_voters) in steps {
        harness.apply(Operation::SetSilentNodes(silent_nodes.iter().copied().map(NodeId).collect())).unwrap();
        assert_eq!(list_voters(&harness.ledger), expected_voters, "silent_nodes = {silent_nodes:?}");
    }
}

#[test]
fn upgrade_ends_the_voter_majority_of_one_zone() {
    let mut harness = create_zoned_harness(&[0, 0, 0, 1, 2], FeatureLevel::V3);
    assert_eq!(list_voters(&harness.ledger).len(), 5);
    harness.upgrade_ledger();
    assert_eq!(list_voters(&harness.ledger), [0, 3, 4]);
}

#[test]
fn lost_zone_is_replaced_from_the_others_and_restored_when_it_returns() {
    let mut harness = create_harness(6, 3);
    set_failed(&mut harness, &[0, 3], true);
    harness.settle_placement(&[0, 3]);
    assert_eq!(Vec::from_iter(count_loads(&harness.list_placements()).into_keys()), [1, 2, 4, 5]);
    set_failed(&mut harness, &[0, 3], false);
    harness.settle_placement(&[]);
    assert_zones_are_distinct(&harness.ledger);
}

#[test]
fn move_is_aborted_when_its_incoming_node_fails_and_a_late_completion_is_ignored() {
    let mut harness = create_harness(3, 0);
    let original_sets = list_replica_sets(&harness.ledger);
    harness.execute(AdminAction::AddNode { node: create_node(3, None) }).unwrap();
    let outdated_plan = harness.plan_moves(&[]);
    let move_count = harness.begin_moves(&[]);
    assert_eq!(harness.apply(Operation::ApplyMovePlan(outdated_plan)), Ok(Outcome::PlacementChanged));
    let completions =
        harness.ledger.get_placement().iterate_stripes().map(|(index, stripe)| (index, stripe.epoch)).collect();
    assert_eq!(harness.plan_moves(&[3]).changes, []);
    assert!(!harness.plan_moves(&[3, 0]).changes.is_empty(), "a move must not cost a stripe its majority");
    set_failed(&mut harness, &[3], true);
    assert_eq!(harness.begin_moves(&[3]), move_count);
    set_failed(&mut harness, &[3], false);
    harness.begin_moves(&[]);
    harness.apply(Operation::CompleteMoves(completions)).unwrap();
    assert_eq!(list_replica_sets(&harness.ledger), original_sets);
}

#[test]
fn single_node_cluster_grows_to_three_replicas() {
    let mut harness = create_harness(1, 0);
    for index in 1..3 {
        harness.execute(AdminAction::AddNode { node: create_node(index, None) }).unwrap();
    }
    harness.settle_placement(&[]);
    assert_eq!(list_replica_sets(&harness.ledger), [[0, 1, 2].map(NodeId).into()].into());
    assert_eq!(list_voters(&harness.ledger), [0, 1, 2]);
}

const UNEVEN_PERCENTS: [u32; 12] = [50, 100, 150, 120, 60, 100, 130, 140, 50, 100, 100, 100];

/// Returns the highest ratio of a node's replicas among `stripes` to its share by capacity.
fn compute_max_overload(stripes: &[StripePlacement], capacity_percents: &[u32]) -> f64 {
    let mean_load = (3 * stripes.len()) as f64 / f64::from(capacity_percents.iter().sum::<u32>());
    let get_ratio = |(node, load)| load as f64 / f64::from(capacity_percents[node as usize]) / mean_load;
    count_loads(stripes).into_iter().map(get_ratio).fold(0.0, f64::max)
}

#[test]
fn nodes_hold_stripes_in_proportion_to_their_capacities_in_every_range_of_experts() {
    // Each of the three zones has 400 percent.
    for zone_count in [0, 3] {
        let mut harness = create_harness(12, zone_count);
        harness.capacity_percents = UNEVEN_PERCENTS.into();
        let move_count = harness.settle_placement(&[]);
        let stripes = &harness.list_placements();
        assert!(compute_max_overload(stripes, &UNEVEN_PERCENTS) < 1.01);
        assert!(stripes.chunks(128).all(|range| compute_max_overload(range, &UNEVEN_PERCENTS) < 1.2));
        assert!(
            stripes.chunks(STRIPES_PER_EXPERT as usize).all(|expert| count_loads(expert).values().max() <= Some(&2))
        );
        let required_count: usize = count_loads(stripes).values().map(|load| load.saturating_sub(256)).sum();
        assert!(move_count < required_count * 5 / 4, "{move_count} moves where {required_count} are required");
        if zone_count > 0 {
            assert_zones_are_distinct(&harness.ledger);
        }
    }
}

#[test]
fn node_that_holds_every_stripe_does_not_stop_the_balancing_of_the_others() {
    let mut harness = create_harness(5, 0);
    // Node 0's share exceeds one replica of each stripe, so the others divide the remaining two.
    for percents in [[400, 100, 100, 100, 100], [400, 50, 100, 100, 100], [200, 50, 100, 100, 50]] {
        harness.capacity_percents = percents.into();
        harness.settle_placement(&[]);
        let stripes = &harness.list_placements();
        let (loads, other_percent) = (count_loads(stripes), percents[1..].iter().sum::<u32>() as usize);
        for node in 1..5 {
            let expected_load = 2 * stripes.len() * percents[node as usize] as usize / other_percent;
            assert!(loads[&node].abs_diff(expected_load) <= expected_load / 20, "{loads:?} for {percents:?}");
        }
    }
}

#[test]
fn loads_are_equal_again_once_the_capacities_are() {
    let mut harness = create_harness(12, 3);
    harness.capacity_percents = UNEVEN_PERCENTS.into();
    harness.settle_placement(&[]);
    harness.capacity_percents = vec![70; 12];
    harness.settle_placement(&[]);
    let stripes = &harness.list_placements();
    assert!(stripes.chunks(STRIPES_PER_EXPERT as usize).all(|expert| count_loads(expert).len() == 12));
}

#[test]
fn capacity_never_puts_two_replicas_into_one_zone() {
    let mut harness = create_harness(6, 3);
    harness.capacity_percents = vec![1000, 10, 10, 1000, 10, 10];
    assert_eq!(harness.settle_placement(&[]), 0);
}

#[test]
fn node_that_is_down_changes_no_share_although_its_capacity_is_unknown() {
    let mut harness = create_harness(12, 0);
    harness.capacity_percents = UNEVEN_PERCENTS.into();
    harness.settle_placement(&[]);
    assert!((0..12).all(|node| harness.plan_moves(&[node]).changes.is_empty()));
}

#[test]
fn move_that_separates_zones_needs_no_headroom() {
    let mut harness = create_harness(4, 3);
    set_failed(&mut harness, &[2], true);
    harness.settle_placement(&[2]);
    set_failed(&mut harness, &[2], false);
    let stripe_count = harness.ledger.get_placement().stripes.len();
    // One version, and the space for the next.
    harness.declare_storage([2], 2 * stripe_count as u64);
    assert_eq!(harness.plan_moves(&[]).changes.len(), stripe_count);
}

#[test]
fn replaceable_nodes_lose_only_the_stripes_with_one_live_replica_and_zones_stay_distinct() {
    let harness = create_harness(6, 3);
    for down_mask in 0..64 {
        let (down_nodes, up_nodes): (BTreeSet<_>, _) =
            (0..6).map(NodeId).partition(|node| down_mask >> node.0 & 1 == 1);
        let capacities = up_nodes.iter().map(|node| (*node, Default::default())).collect();
        let mut planner = Planner::new(&harness.ledger, capacities).unwrap();
        planner.set_replaceable_nodes(down_nodes.clone());
        let changes = BTreeMap::from_iter(planner.plan_moves().changes);
        let get_zone = |node| &harness.ledger.get_node(node).unwrap().zone;
        for (index, stripe) in harness.ledger.get_placement().iterate_stripes() {
            let down_replicas = Vec::from_iter(stripe.iterate_holders().filter(|node| down_nodes.contains(node)));
            let has_target = |node: &NodeId| up_nodes.iter().any(|other| get_zone(*other) == get_zone(*node));
            let is_move_expected = down_replicas.len() == 2 && down_replicas.iter().any(has_target);
            assert_eq!(changes.contains_key(&index), is_move_expected, "{stripe:?} without {down_nodes:?}");
            if let Some(Some(replica_move)) = changes.get(&index) {
                assert!(down_replicas.contains(&replica_move.outgoing) && up_nodes.contains(&replica_move.incoming));
                assert_eq!(get_zone(replica_move.outgoing), get_zone(replica_move.incoming));
            }
        }
    }
}

#[test]
fn waiting_drain_keeps_its_zone_during_restarts_and_blocks_no_other_drain() {
    let mut harness = create_harness(6, 3);
    for name in ["node-0", "node-1"] {
        harness.execute(AdminAction::RemoveNode { name: name.into() }).unwrap();
    }
    // Node 3, the other node in the zone of node 0, has space only for its own stripes.
    let loads = count_loads(&harness.list_placements());
    harness.declare_storage([3], 2 * loads[&3] as u64);
    let expected_counts = BTreeMap::from([(1, loads[&1])]);
    for down_node in [None, Some(0), Some(3)] {
        let plan = harness.plan_moves(down_node.as_slice());
        let outgoing_nodes = plan.changes.iter().map(|(_, replica_move)| replica_move.unwrap().outgoing);
        assert_eq!(count_by_node(outgoing_nodes), expected_counts, "down_node is {down_node:?}");
    }
}

fn plan_substitutions(harness: &Harness, down_nodes: &[u32]) -> SubstitutionPlan {
    let nodes = harness.ledger.iterate_nodes().map(|record| record.spec.id);
    let (down_nodes, up_nodes): (BTreeSet<_>, _) = nodes.partition(|node| down_nodes.contains(&node.0));
    let capacities = up_nodes.iter().map(|node| (*node, Default::default())).collect();
    Planner::new(&harness.ledger, capacities).unwrap().plan_substitutions(&down_nodes)
}

fn substitute_nodes(harness: &mut Harness, down_nodes: &[u32]) {
    let plan = plan_substitutions(harness, down_nodes);
    assert_eq!(harness.apply(Operation::ApplySubstitutionPlan(plan)), Ok(Outcome::Applied));
}

#[test]
fn only_a_stripe_with_one_live_replica_gets_a_substitute_and_that_is_in_another_zone_if_possible() {
    for down_mask in 0..64 {
        let mut harness = create_harness(6, 3);
        let (down_nodes, up_nodes): (Vec<_>, Vec<_>) = (0..6).partition(|node| down_mask >> node & 1 == 1);
        substitute_nodes(&mut harness, &down_nodes);
        let get_zone = |node: u32| &harness.ledger.get_node(NodeId(node)).unwrap().zone;
        for stripe in harness.ledger.get_placement().stripes.iter() {
            let survivors = Vec::from_iter(stripe.replicas.iter().filter(|node| up_nodes.contains(&node.0)));
            let expected_count = usize::from(survivors.len() == 1 && up_nodes.len() > 1);
            assert_eq!(stripe.substitutes.len(), expected_count, "{stripe:?} without {down_nodes:?}");
            for substitute in &stripe.substitutes {
                let is_in_other_zone = |node: &u32| get_zone(*node) != get_zone(survivors[0].0);
                assert!(up_nodes.contains(&substitute.0));
                assert_eq!(is_in_other_zone(&substitute.0), up_nodes.iter().any(is_in_other_zone));
            }
        }
        assert_eq!(plan_substitutions(&harness, &down_nodes).changes, []);
    }
}

#[test]
fn node_without_disk_space_is_no_substitute() {
    let mut harness = create_harness(6, 3);
    // One version of its own stripes, and the space for the next.
    let loads = count_loads(&harness.list_placements());
    for node in [3, 4] {
        harness.declare_storage([node], 2 * loads[&node] as u64);
    }
    let list_substitutes = |harness: &Harness| {
        Vec::from_iter(plan_substitutions(harness, &[0, 1]).changes.into_iter().flat_map(|(it, _)| it.substitutes))
    };
    assert_eq!(list_substitutes(&harness), [NodeId(5)]);
    harness.declare_storage([5], 2 * loads[&5] as u64);
    assert_eq!(list_substitutes(&harness), []);
}

#[test]
fn substitution_invalidates_earlier_reports_and_plans() {
    let mut harness = create_harness(6, 3);
    set_failed(&mut harness, &[0], true);
    harness.apply(Operation::ApplyMovePlan(harness.plan_moves(&[0]))).unwrap();
    let stripes = harness.ledger.get_placement().iterate_stripes();
    let reports = Vec::from_iter(stripes.map(|(index, stripe)| (index, stripe.epoch)));
    let outdated_plan = plan_substitutions(&harness, &[0, 2]);
    substitute_nodes(&mut harness, &[0, 1]);
    let placement = harness.ledger.get_placement().clone();
    assert!(placement.stripes.iter().any(|stripe| stripe.replica_move.is_some() && !stripe.substitutes.is_empty()));
    harness.apply(Operation::CompleteMoves(reports)).unwrap();
    assert_eq!(harness.apply(Operation::ApplySubstitutionPlan(outdated_plan)), Ok(Outcome::PlacementChanged));
    assert_eq!(*harness.ledger.get_placement(), placement);
}

#[test]
fn drain_of_the_last_live_replica_yields_to_its_substitute() {
    let mut harness = create_harness(6, 3);
    harness.execute(AdminAction::DrainNode { name: "node-2".into() }).unwrap();
    harness.apply(Operation::ApplyMovePlan(harness.plan_moves(&[]))).unwrap();
    substitute_nodes(&mut harness, &[0, 1]);
    for stripe in harness.ledger.get_placement().stripes.iter().filter(|stripe| stripe.is_held_by(NodeId(2))) {
        assert_eq!((&stripe.substitutes[..], stripe.replica_move), (&[NodeId(5)][..], None));
    }
    assert_eq!(harness.plan_moves(&[0, 1]).changes, []);
}

//! Checks the induction step of journal/substitutes.md for every placement of a stripe on six nodes.

use moefed_protocol::placement::ReplicaMove;
use moefed_protocol::{NodeId, StripePlacement};

const NODE_COUNT: u32 = 6;

/// One bit for each node.
type NodeMask = u32;

fn contains(mask: NodeMask) -> impl Fn(NodeId) -> bool {
    move |node| mask >> node.0 & 1 == 1
}

fn is_durable(placement: &StripePlacement, stored: NodeMask) -> bool {
    let holders = placement.replicas.iter().chain(&placement.substitutes).chain(&placement.former_substitutes);
    holders.filter(|node| contains(stored)(**node)).count() >= 2
}

/// The replicas are nodes 0 to 2, and each other node is a substitute, a former one or neither.
fn list_placements() -> Vec<StripePlacement> {
    let moves = (0..3).flat_map(|outgoing| {
        (3..NODE_COUNT).map(move |incoming| ReplicaMove { outgoing: NodeId(outgoing), incoming: NodeId(incoming) })
    });
    let mut placements = Vec::new();
    for replica_move in moves.map(Some).chain([None]) {
        for roles in 0..27 {
            let list_nodes =
                |role| (3..NODE_COUNT).filter(|node| roles / 3_u32.pow(node - 3) % 3 == role).map(NodeId).collect();
            let replicas = [0, 1, 2].map(NodeId).to_vec();
            let (substitutes, former_substitutes) = (list_nodes(1), list_nodes(2));
            placements.push(StripePlacement { replicas, replica_move, substitutes, former_substitutes, epoch: 0 });
        }
    }
    placements
}

fn complete_transition(placement: &StripePlacement) -> StripePlacement {
    let mut next = placement.clone();
    next.complete_transition();
    next
}

#[test]
fn blob_on_a_majority_stays_durable_through_the_transition_of_its_epoch() {
    for placement in list_placements() {
        for stored in (0..1 << NODE_COUNT).filter(|stored| placement.has_majority(contains(*stored))) {
            assert!(is_durable(&placement, stored), "{stored:06b} in {placement:?}");
            assert!(is_durable(&complete_transition(&placement), stored), "{stored:06b} after {placement:?}");
        }
    }
}

#[test]
fn blob_of_an_earlier_epoch_stays_durable_through_a_transition_that_the_reports_allow() {
    for placement in list_placements() {
        let next = complete_transition(&placement);
        for complete in (0..1 << NODE_COUNT).filter(|mask| placement.can_complete_transition(contains(*mask))) {
            for stored in (0..1 << NODE_COUNT).filter(|stored| is_durable(&placement, *stored)) {
                assert!(is_durable(&next, stored | complete), "{stored:06b} and {complete:06b} after {placement:?}");
            }
        }
    }
}

#[test]
fn change_of_the_substitutes_removes_no_holder_and_lists_each_once() {
    for placement in list_placements() {
        for mask in (0..1 << NODE_COUNT).step_by(8) {
            let mut next = placement.clone();
            next.set_substitutes((3..NODE_COUNT).map(NodeId).filter(|node| contains(mask)(*node)).collect());
            assert!(
                placement.iterate_lasting_holders().all(|node| next.iterate_lasting_holders().any(|it| it == node))
            );
            let holders = std::collections::BTreeSet::from_iter(next.iterate_holders());
            assert_eq!(holders.len(), next.iterate_holders().count(), "{next:?}");
        }
    }
}

#[test]
fn substitutes_leave_within_three_transitions_once_every_holder_is_complete() {
    for mut placement in list_placements() {
        for _ in 0..3 {
            if placement.can_complete_transition(|node| placement.awaits_report_of(node)) {
                placement.complete_transition();
            }
        }
        assert_eq!(placement, StripePlacement::new(placement.replicas.clone()));
    }
}

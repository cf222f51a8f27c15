//! Model checks of the returning-voter protocol, and of the variants that each leave out one of its rules.
//!
//! The ignored tests use larger bounds and take minutes:
//! `cargo test --release -p moefed-consensus --test recovery_model -- --ignored --nocapture`.

mod protocol;
mod state;

use protocol::{Action, CURRENT_READ, Protocol, REACHABLE_FLOOR, SAFETY, Weakening};
use state::{Membership, State};
use stateright::{Checker, HasDiscoveries, Model};

const THREAD_COUNT: usize = 4;

const THREE_VOTERS: Protocol = Protocol {
    node_count: 3,
    memberships: &[Membership { voter_sets: [0b111; 2], electable: 0b111, successors: &[] }],
    initial_membership: 0,
    ballot_limit: 2,
    append_limit: 1,
    restart_limit: 2,
    damaged_limit: 1,
    is_poll_atomic: false,
    has_boot_records: false,
    weakening: None,
};

const THREE_VOTERS_WITH_RECORDS: Protocol = Protocol { has_boot_records: true, is_poll_atomic: true, ..THREE_VOTERS };

const FIVE_VOTERS: Protocol = Protocol {
    node_count: 5,
    memberships: &[Membership { voter_sets: [0b11111; 2], electable: 0b11111, successors: &[] }],
    damaged_limit: 2,
    is_poll_atomic: true,
    ..THREE_VOTERS
};

const FOUR_VOTERS: Protocol = Protocol {
    node_count: 4,
    memberships: &[Membership { voter_sets: [0b1111; 2], electable: 0b1111, successors: &[] }],
    damaged_limit: 2,
    ..THREE_VOTERS_WITH_RECORDS
};

/// Node 3 loses its vote and its mark, and nobody replaces it.
const VOTER_REMOVAL: Protocol = Protocol {
    node_count: 4,
    memberships: &[
        Membership { voter_sets: [0b1111; 2], electable: 0b1111, successors: &[1] },
        Membership { voter_sets: [0b0111; 2], electable: 0b1111, successors: &[2] },
        Membership { voter_sets: [0b0111; 2], electable: 0b0111, successors: &[] },
    ],
    append_limit: 2,
    ..THREE_VOTERS_WITH_RECORDS
};

/// Node 3 replaces node 0, the first leader. Node 3 is marked electable at the start, and the mark can be withdrawn.
const VOTER_REPLACEMENT: Protocol = Protocol {
    node_count: 4,
    memberships: &[
        Membership { voter_sets: [0b0111; 2], electable: 0b0111, successors: &[1] },
        Membership { voter_sets: [0b0111; 2], electable: 0b1111, successors: &[0, 2] },
        Membership { voter_sets: [0b0111, 0b1110], electable: 0b1111, successors: &[3] },
        Membership { voter_sets: [0b1110; 2], electable: 0b1111, successors: &[4] },
        Membership { voter_sets: [0b1110; 2], electable: 0b1110, successors: &[] },
    ],
    initial_membership: 1,
    append_limit: 2,
    restart_limit: 1,
    is_poll_atomic: true,
    ..THREE_VOTERS
};

/// The same replacement as one addition and one removal, for which openraft needs no joint membership.
const SINGLE_VOTER_CHANGES: Protocol = Protocol {
    memberships: &[
        Membership { voter_sets: [0b0111; 2], electable: 0b0111, successors: &[1] },
        Membership { voter_sets: [0b0111; 2], electable: 0b1111, successors: &[0, 2] },
        Membership { voter_sets: [0b1111; 2], electable: 0b1111, successors: &[1, 3] },
        Membership { voter_sets: [0b1110; 2], electable: 0b1111, successors: &[2, 4] },
        Membership { voter_sets: [0b1110; 2], electable: 0b1110, successors: &[] },
    ],
    ..VOTER_REPLACEMENT
};

/// Node 3 replaces nodes 1 and 2, so the joint membership has no quorum without it.
const INDISPENSABLE_LEARNER: Protocol = Protocol {
    memberships: &[
        Membership { voter_sets: [0b0111; 2], electable: 0b1111, successors: &[1] },
        Membership { voter_sets: [0b0111, 0b1001], electable: 0b1111, successors: &[2] },
        Membership { voter_sets: [0b1001; 2], electable: 0b1111, successors: &[] },
    ],
    initial_membership: 0,
    ..VOTER_REPLACEMENT
};

/// Explores every state within the bounds.
fn assert_safe(protocol: Protocol) {
    let checker = protocol.checker().threads(THREAD_COUNT).spawn_dfs().join();
    println!("{} states: {protocol:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_search_finds_violation(protocol: Protocol, weakening: Weakening, property: &'static str) {
    let builder = Protocol { weakening: Some(weakening), ..protocol }.checker();
    let checker = builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{weakening:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

/// Returns the state after `actions`, or `None` if `protocol` forbids one of them.
fn replay_actions(protocol: Protocol, actions: &[Action]) -> Option<State> {
    actions.iter().try_fold(protocol.init_states().remove(0), |state, action| {
        let mut enabled_actions = Vec::new();
        protocol.actions(&state, &mut enabled_actions);
        protocol.next_state(&state, *enabled_actions.iter().find(|enabled| *enabled == action)?)
    })
}

/// For counterexamples that are too deep for a quick search.
fn assert_trace_loses_entry(protocol: Protocol, weakening: Weakening, actions: &[Action]) {
    let state = replay_actions(Protocol { weakening: Some(weakening), ..protocol }, actions).unwrap();
    assert!(!state.is_safe());
    assert_eq!(replay_actions(protocol, actions), None);
}

#[test]
fn three_voters_are_safe_with_one_damaged_disk() {
    assert_safe(THREE_VOTERS);
}

#[test]
fn five_voters_are_safe_with_two_damaged_disks() {
    assert_safe(FIVE_VOTERS);
}

#[test]
fn voter_replacement_is_safe_with_one_damaged_disk() {
    assert_safe(VOTER_REPLACEMENT);
    assert_safe(SINGLE_VOTER_CHANGES);
}

#[test]
fn boot_records_are_safe_with_one_damaged_disk() {
    assert_safe(THREE_VOTERS_WITH_RECORDS);
    assert_safe(Protocol { has_boot_records: true, ..VOTER_REPLACEMENT });
}

#[test]
fn each_rule_of_the_boot_record_prevents_the_loss_of_an_entry() {
    use Weakening::*;
    for weakening in [IgnoreRecordedLog, IgnoreRecordedBallot, RecordBelowFloor, KeepOldRecord] {
        assert_search_finds_violation(THREE_VOTERS_WITH_RECORDS, weakening, SAFETY);
    }
}

#[test]
fn four_voters_are_safe_with_two_damaged_disks() {
    assert_safe(FOUR_VOTERS);
}

#[test]
fn confirmation_by_a_recovering_node_gives_a_stale_read() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::ConfirmWhileRecovering, CURRENT_READ);
}

#[test]
#[ignore = "takes minutes"]
fn boot_records_and_the_removal_of_voters_are_safe_within_larger_bounds() {
    assert_safe(Protocol { is_poll_atomic: false, ..THREE_VOTERS_WITH_RECORDS });
    assert_safe(Protocol { restart_limit: 3, append_limit: 2, ..THREE_VOTERS_WITH_RECORDS });
    assert_safe(Protocol { has_boot_records: true, ..FIVE_VOTERS });
    assert_safe(Protocol { has_boot_records: true, restart_limit: 2, ..VOTER_REPLACEMENT });
    assert_safe(VOTER_REMOVAL);
}

#[test]
#[ignore = "takes minutes"]
fn fixed_memberships_are_safe_within_larger_bounds() {
    assert_safe(Protocol { append_limit: 2, ..THREE_VOTERS });
    assert_safe(Protocol { restart_limit: 3, ..THREE_VOTERS });
    assert_safe(Protocol { ballot_limit: 3, append_limit: 2, is_poll_atomic: true, ..THREE_VOTERS });
    assert_safe(Protocol { append_limit: 2, ..FIVE_VOTERS });
    assert_safe(Protocol { restart_limit: 3, ..FIVE_VOTERS });
}

#[test]
#[ignore = "takes minutes"]
fn voter_replacement_is_safe_within_larger_bounds() {
    assert_safe(Protocol { restart_limit: 2, ..INDISPENSABLE_LEARNER });
    assert_safe(Protocol { restart_limit: 2, ..VOTER_REPLACEMENT });
    assert_safe(Protocol { initial_membership: 2, restart_limit: 2, ..VOTER_REPLACEMENT });
    assert_safe(Protocol { initial_membership: 0, append_limit: 4, ..VOTER_REPLACEMENT });
    assert_safe(Protocol { is_poll_atomic: false, ..VOTER_REPLACEMENT });
}

#[test]
fn trusting_the_disk_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::TrustDisk, SAFETY);
}

#[test]
fn reusing_an_old_entry_as_the_fence_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::ReuseOldEntryAsFence, SAFETY);
}

#[test]
fn reporting_only_the_flushed_log_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::ReportFlushedLogOnly, SAFETY);
}

#[test]
fn keeping_the_old_ballot_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::KeepOldBallot, SAFETY);
}

#[test]
fn voting_below_the_floor_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::VoteBelowFloor, SAFETY);
}

#[test]
fn campaigning_below_the_floor_loses_an_entry() {
    assert_search_finds_violation(THREE_VOTERS, Weakening::CampaignBelowFloor, SAFETY);
}

#[test]
fn resuming_with_four_of_five_voters_loses_an_entry_after_a_single_rollback() {
    assert_search_finds_violation(Protocol { restart_limit: 1, ..FIVE_VOTERS }, Weakening::PollAllButOne, SAFETY);
}

/// The missing voter may have been elected with a vote that the restarted one has forgotten.
#[test]
fn resuming_beside_a_running_leader_without_the_third_voter_loses_an_entry_after_a_single_rollback() {
    assert_search_finds_violation(Protocol { restart_limit: 1, ..THREE_VOTERS }, Weakening::TrustRunningLeader, SAFETY);
}

#[test]
fn comparing_the_logs_of_learners_blocks_elections() {
    assert_search_finds_violation(VOTER_REPLACEMENT, Weakening::CompareLearnerLogs, REACHABLE_FLOOR);
}

#[test]
fn floor_is_reachable_only_without_the_entries_that_a_later_leader_lacked() {
    assert_safe(INDISPENSABLE_LEARNER);
    assert_search_finds_violation(INDISPENSABLE_LEARNER, Weakening::IgnoreLearnerLogs, REACHABLE_FLOOR);
}

#[test]
fn polling_once_loses_an_entry() {
    let actions = [
        Action::Campaign { node: 2, ballot: 2 },
        Action::Grant { node: 1, ballot: 2 },
        Action::RollBack { node: 1, log_length: 1 },
        Action::StartPoll { node: 1 },
        // Node 3 reports before it votes, and the candidate after it has won and forgotten that.
        Action::Report { node: 1, reporter: 3 },
        Action::Grant { node: 3, ballot: 2 },
        Action::RollBack { node: 2, log_length: 1 },
        Action::Report { node: 1, reporter: 2 },
        Action::Report { node: 1, reporter: 0 },
        Action::Report { node: 1, reporter: 4 },
        Action::Resume { node: 1 },
        Action::Append { ballot: 1, membership: 0 },
        Action::Replicate { node: 0, ballot: 1 },
        Action::Replicate { node: 1, ballot: 1 },
        Action::Replicate { node: 4, ballot: 1 },
    ];
    assert_trace_loses_entry(Protocol { is_poll_atomic: false, ..FIVE_VOTERS }, Weakening::PollOnce, &actions);
}

#[test]
fn polling_only_the_voters_loses_an_entry() {
    let actions = [
        // The joint membership survives only on the new node, which campaigns with it.
        Action::Append { ballot: 1, membership: 2 },
        Action::Replicate { node: 3, ballot: 1 },
        Action::Restart { node: 0 },
        Action::PollAndResume { node: 0, reporters: 0b0111 },
        Action::Campaign { node: 3, ballot: 3 },
        Action::Grant { node: 1, ballot: 3 },
        Action::RollBack { node: 1, log_length: 1 },
        Action::PollAndResume { node: 1, reporters: 0b0111 },
        Action::Campaign { node: 0, ballot: 2 },
        Action::Grant { node: 1, ballot: 2 },
        Action::Grant { node: 2, ballot: 3 },
        Action::Append { ballot: 2, membership: 1 },
        Action::Replicate { node: 0, ballot: 2 },
        Action::Replicate { node: 1, ballot: 2 },
    ];
    let protocol = Protocol { ballot_limit: 3, restart_limit: 2, ..VOTER_REPLACEMENT };
    assert_trace_loses_entry(protocol, Weakening::PollVotersOnly, &actions);
}

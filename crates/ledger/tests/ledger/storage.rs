//! Admission, releases and placement on finite disks. A version has 12 records, and a submission has 8.

use std::collections::BTreeMap;
use std::time::Instant;

use moefed_ledger::planner::Planner;
use moefed_ledger::{Command, Ledger, NodeStorage, Operation, Outcome, SubmissionLookup, count_stripe_bytes};
use moefed_protocol::admin::{ActionRequest, AdminAction, Role};
use moefed_protocol::*;

use crate::harness::{Harness, RECORD_BYTES, assert_error, create_account, create_genesis};

/// Each of the three nodes holds every stripe.
fn create_harness(round_count: usize) -> Harness {
    let mut harness = Harness::from_genesis(create_genesis(3, 0, 2));
    harness.declare_storage(0..3, 1 << 40);
    harness.run_rounds(round_count);
    harness
}

fn count_records(harness: &Harness, node: u32) -> u64 {
    harness.ledger.count_accounted_bytes().unwrap().get(&NodeId(node)).unwrap_or(&0) / RECORD_BYTES
}

/// Leaves each of `nodes` `free_count` records beside what it holds and the next publication.
fn limit_free_records(harness: &mut Harness, nodes: impl IntoIterator<Item = u32>, free_count: i64) {
    for node in nodes {
        let stripes = harness.ledger.get_placement().stripes.iter();
        let used_count =
            count_records(harness, node) + stripes.filter(|stripe| stripe.is_held_by(NodeId(node))).count() as u64;
        harness.declare_storage([node], used_count.saturating_add_signed(free_count));
    }
}

fn get_history(harness: &Harness) -> (u64, Vec<u64>) {
    (harness.ledger.get_oldest_round().unwrap().0, harness.list_versions())
}

#[test]
fn begin_releases_only_what_it_needs_in_a_fixed_order() {
    let cases: [(i64, u64, &[u64]); 8] = [
        (8, 5, &[0, 2, 3, 4, 5, 6]),
        (0, 6, &[0, 2, 3, 4, 5, 6]),
        (-1, 6, &[0, 3, 5, 6]),
        (-24, 6, &[0, 3, 5, 6]),
        (-36, 6, &[0, 5, 6]),
        (-48, 6, &[5, 6]),
        (-49, 7, &[5, 6]),
        (-56, 7, &[5, 6]),
    ];
    for (free_count, expected_round, expected_versions) in cases {
        let mut harness = create_harness(6);
        limit_free_records(&mut harness, 0..3, free_count);
        assert_eq!(get_history(&harness), (5, vec![0, 2, 3, 4, 5, 6]), "an idle cluster releases nothing");
        harness.begin_pending(0, 6);
        assert_eq!(get_history(&harness), (expected_round, expected_versions.to_vec()), "free_count {free_count}");
    }
}

#[test]
fn latest_round_yields_without_the_old_versions_if_it_suffices_alone() {
    let mut harness = create_harness(1);
    (0..4).for_each(|site| drop(harness.submit(site, 1)));
    harness.close_round().unwrap();
    harness.publish_round();
    limit_free_records(&mut harness, 0..3, -20);
    harness.begin_pending(0, 2);
    assert_eq!(get_history(&harness), (3, vec![0, 1, 2]));
}

#[test]
fn refused_begin_changes_neither_history_nor_the_plan() {
    let mut harness = create_harness(4);
    harness.execute(AdminAction::PinVersion { version: Version(0) }).unwrap();
    // Three versions, the next publication and a submission need 56.
    harness.declare_storage(0..3, 55);
    let (manifest, expected_ledger) = (harness.create_manifest(0, 4), harness.ledger.clone());
    assert_error(harness.begin(&manifest), ErrorCode::DiskFull, "node-0, node-1, node-2, which keep 1 pinned or best");
    assert!(harness.ledger == expected_ledger && harness.plan_moves(&[]).changes.is_empty());
    harness.declare_storage(0..2, 56);
    assert_eq!(harness.begin(&manifest), Ok(None));
    assert_eq!(get_history(&harness), (5, vec![0, 3, 4]));
}

#[test]
fn submission_is_refused_permanently_only_if_it_exceeds_the_file_systems() {
    for (record_count, expected_code) in [(31, ErrorCode::TooLarge), (32, ErrorCode::DiskFull)] {
        let mut harness = create_harness(2);
        let (manifest, disk_bytes) = (harness.create_manifest(0, 2), record_count * RECORD_BYTES);
        let storage =
            NodeStorage { disk_bytes, storage_bytes: 31 * RECORD_BYTES, reserved_bytes: 0, is_available: true };
        harness.apply(Operation::DeclareStorage([0, 1].map(|node| (NodeId(node), storage)).into())).unwrap();
        assert_error(harness.begin(&manifest), expected_code, "no disk space for 32 bytes");
        assert_eq!(get_history(&harness), (1, vec![0, 1, 2]));
    }
}

#[test]
fn one_full_replica_costs_history_only_while_another_is_unavailable() {
    let mut harness = create_harness(2);
    limit_free_records(&mut harness, [0], 0);
    harness.begin_pending(0, 2);
    assert_eq!(get_history(&harness).0, 1);
    let storage = NodeStorage { disk_bytes: u64::MAX, storage_bytes: 1 << 50, reserved_bytes: 0, is_available: false };
    harness.apply(Operation::DeclareStorage([(NodeId(1), storage)].into())).unwrap();
    assert_eq!(get_history(&harness).0, 2);
}

#[test]
fn begin_keeps_its_own_base_and_releases_other_fresh_bases_only_if_nothing_else_will_free_space() {
    let mut harness = create_harness(0);
    harness.update_settings(|settings| settings.max_staleness = 6);
    harness.run_rounds(4);
    let first = harness.begin_pending(1, 4);
    limit_free_records(&mut harness, 0..3, -16);
    let manifest = harness.create_manifest(0, 0);
    assert_error(harness.begin(&manifest), ErrorCode::DiskFull, "no disk space");
    harness.apply(Operation::SetLeases(vec![(first.compute_id(), false)])).unwrap();
    limit_free_records(&mut harness, 0..3, -12);
    assert_eq!(harness.begin(&manifest), Ok(None));
    assert_eq!(harness.list_versions(), [0, 2, 3, 4]);
}

#[test]
fn submission_without_a_lease_stays_until_its_space_is_needed_and_can_begin_again() {
    let mut harness = create_harness(2);
    let stalled = harness.begin_pending(0, 2);
    let first_commit = harness.create_commit(&stalled);
    harness.apply(harness.ledger.plan_lease_changes(|_| false).unwrap()).unwrap();
    limit_free_records(&mut harness, 0..3, 0);
    assert_eq!(harness.ledger.get_pending_count(), 1);
    harness.begin_pending(1, 2);
    assert_eq!(get_history(&harness), (1, vec![0, 1, 2]));
    assert_eq!(harness.apply(first_commit.clone()), Ok(Outcome::Submission(SubmissionLookup::Unknown)));
    assert_eq!(harness.begin(&stalled), Ok(None));
    assert_eq!(harness.apply(first_commit), Ok(Outcome::PlacementChanged));
    assert_eq!(harness.commit(&stalled).unwrap().status, Verdict::Accepted);
}

#[test]
fn first_stalled_upload_on_a_shrunken_disk_ends_every_lease_that_cannot_complete() {
    for (free_count, expected_count) in [(0, 3), (-8, 3), (-9, 2), (-24, 1), (-25, 3)] {
        let mut harness = create_harness(0);
        let [stalled, ..] = [0, 1, 2, 3].map(|site| harness.begin_pending(site, 0));
        limit_free_records(&mut harness, 0..3, free_count);
        assert_eq!(harness.ledger.get_pending_count(), 4);
        harness.apply(Operation::SetLeases(vec![(stalled.compute_id(), false)])).unwrap();
        let leased_count = harness.ledger.iterate_submissions().filter(|(_, record)| !record.lacks_lease).count();
        assert_eq!(leased_count, expected_count, "free_count {free_count}");
    }
}

#[test]
fn site_has_one_lease_and_its_further_submissions_cost_no_history() {
    let mut harness = create_harness(2);
    limit_free_records(&mut harness, 0..3, 16);
    let [first, second] = [2, 1].map(|base_version| harness.begin_pending(0, base_version).compute_id());
    let third = harness.create_manifest(0, 2);
    assert_error(harness.begin(&third), ErrorCode::DiskFull, "no disk space");
    assert!(harness.ledger.plan_lease_changes(|_| true).is_none());
    for _ in 0..2 {
        harness.apply(harness.ledger.plan_lease_changes(|id| *id == second).unwrap()).unwrap();
    }
    harness.begin_pending(1, 2);
    assert_eq!([first, second].map(|id| harness.ledger.get_submission(&id).is_some()), [false, true]);
    assert_eq!(get_history(&harness), (1, vec![0, 1, 2]));
}

#[test]
fn shrinking_disks_release_history_for_admitted_work_only_if_that_suffices() {
    for (is_closed, free_count, expected_round) in
        [(false, 0, 1), (false, -1, 2), (false, -40, 1), (true, -12, 1), (true, -13, 2), (true, -60, 1)]
    {
        let mut harness = create_harness(2);
        let manifest = harness.begin_pending(0, 2);
        if is_closed {
            harness.commit(&manifest).unwrap();
            harness.close_round().unwrap();
        }
        limit_free_records(&mut harness, 0..2, free_count);
        assert_eq!(get_history(&harness), (expected_round, vec![0, 1, 2]), "{is_closed}, {free_count}");
    }
}

/// Six nodes in three zones, after four rounds. Nodes 0 and 3 share a zone.
fn create_six_nodes() -> Harness {
    let mut harness = Harness::from_genesis(create_genesis(6, 3, 2));
    harness.declare_storage(0..6, 1 << 40);
    harness.run_rounds(4);
    harness
}

#[test]
fn history_yields_to_a_replacement_unless_a_node_with_space_may_return_and_never_to_a_drain() {
    let mut harness = create_six_nodes();
    let expected_history = get_history(&harness);
    limit_free_records(&mut harness, [1, 2, 3, 4, 5], 12);
    harness.execute(AdminAction::DrainNode { name: "node-0".into() }).unwrap();
    assert_eq!(harness.settle_placement(&[]), 1);
    harness.apply(Operation::SetNodeFailed { node: NodeId(0), is_failed: true }).unwrap();
    harness.declare_storage([3], 1 << 40);
    harness.settle_placement(&[0, 3]);
    assert_eq!(get_history(&harness), expected_history);
    assert!(count_records(&harness, 0) > 0);
    limit_free_records(&mut harness, [3], 12);
    harness.settle_placement(&[0]);
    assert_eq!((count_records(&harness, 0), get_history(&harness).0), (0, 4));
}

#[test]
fn replacement_releases_no_history_while_a_target_with_space_has_recently_lost_its_links() {
    for is_link_failure_recent in [true, false] {
        let mut harness = create_six_nodes();
        let previous_history = get_history(&harness);
        limit_free_records(&mut harness, [1, 2, 4, 5], 12);
        harness.apply(Operation::SetNodeFailed { node: NodeId(0), is_failed: true }).unwrap();
        let capacities = (1..6).map(|node| (NodeId(node), Default::default())).collect();
        let mut planner = Planner::new(&harness.ledger, capacities).unwrap();
        planner.set_unreachable_sources([(NodeId(3), (0..6).map(NodeId).collect())].into());
        planner.set_recently_unlinked_nodes(is_link_failure_recent.then_some(NodeId(3)).into_iter().collect());
        harness.apply(Operation::ApplyMovePlan(planner.plan_moves())).unwrap();
        assert_eq!(get_history(&harness) == previous_history, is_link_failure_recent);
    }
}

#[test]
fn full_majority_gives_stripes_away_and_full_nodes_exchange_none() {
    let mut harness = create_six_nodes();
    harness.declare_storage(0..6, 20);
    assert_eq!(harness.settle_placement(&[]), 0);
    harness.declare_storage(3..6, 50);
    assert!(harness.settle_placement(&[]) > 0);
    for _ in 0..6 {
        harness.run_rounds(1);
        let mut moves = harness.plan_moves(&[]).changes.into_iter().filter_map(|(_, replica_move)| replica_move);
        assert!(moves.all(|replica_move| replica_move.outgoing.0 < 3 && replica_move.incoming.0 >= 3));
        harness.settle_placement(&[]);
    }
}

#[test]
fn move_is_aborted_when_its_incoming_node_loses_its_space() {
    let mut harness = create_six_nodes();
    harness.execute(AdminAction::DrainNode { name: "node-0".into() }).unwrap();
    let (move_count, expected_history) = (harness.begin_moves(&[]), get_history(&harness));
    limit_free_records(&mut harness, [3], -1);
    assert!(move_count > 1 && matches!(harness.plan_moves(&[]).changes[..], [(_, None)]));
    assert_eq!(get_history(&harness), expected_history);
}

#[test]
fn upgraded_ledger_gets_the_account_of_one_that_began_at_level_5() {
    let count_bytes = |feature_level| -> BTreeMap<NodeId, u64> {
        let mut harness = Harness::with_feature_level(feature_level);
        let (archived, _) = harness.submit(0, 0);
        harness.close_round().unwrap();
        harness.publish_round();
        harness.apply(harness.ledger.plan_manifest_archival().unwrap()).unwrap();
        harness.submit(1, 1);
        harness.begin_pending(2, 1);
        harness.upgrade_ledger();
        if let Some(round) = harness.ledger.find_uncounted_round() {
            assert_eq!(harness.ledger.count_accounted_bytes(), None);
            let mut stripe_bytes = vec![0; 12];
            count_stripe_bytes(&archived.summarize(FeatureLevel::V4), &mut stripe_bytes);
            harness.apply(Operation::RecordRoundBytes { round, stripe_bytes }).unwrap();
        }
        harness.ledger.count_accounted_bytes().unwrap()
    };
    let expected_bytes = count_bytes(FeatureLevel::V5);
    assert_eq!(expected_bytes.values().sum::<u64>(), 3 * (2 * 12 + 3 * 8) * RECORD_BYTES);
    assert_eq!(count_bytes(FeatureLevel::V4), expected_bytes);
}

/// Prints the figures of journal/storage-account.md.
#[test]
#[ignore = "a measurement"]
fn measure_the_entries_of_a_large_cluster() {
    for site_count in [600, 6000] {
        let mut genesis = create_genesis(12, 3, 14_848);
        genesis.accounts.extend((4..=site_count).map(|index| create_account(&format!("site-{index}"), Role::Site)));
        let mut harness = Harness::from_genesis(genesis);
        harness.run_rounds(20);
        let layout = harness.ledger.get_layout().unwrap().clone();
        let mut begins = Vec::from_iter((0..=site_count).map(|site| {
            let experts = (0..250).map(|index| ExpertIndex((site as u32 * 31 + index * 59) % 14_848));
            let tokens = TokenCounts(experts.map(|expert| (expert, 10)).collect());
            let stripes = layout.list_submission_stripes(tokens.iterate_experts()).into_iter();
            let chunks = stripes.map(|stripe| ChunkInfo { stripe, hash: Hash::default(), length: 4 }).collect();
            let manifest = Manifest { tokens, chunks, ..Manifest::clone(&harness.create_manifest(site, 20)) };
            Operation::RegisterSubmission {
                id: manifest.compute_id(),
                manifest: manifest.summarize(FeatureLevel::LATEST).into(),
            }
        }));
        let last_begin = begins.pop().unwrap();
        let measure = |name: &str, ledger: &mut Ledger, operations: Vec<Operation>| {
            let (count, started_at) = (operations.len() as u32, Instant::now());
            let responses = operations
                .into_iter()
                .map(|operation| ledger.apply(Command { time_ms: 0, operation }, &mut Vec::new()));
            let error_count = responses.filter(Result::is_err).count();
            println!("{site_count} sites, {name}: {:?} each, {error_count} errors", started_at.elapsed() / count);
        };
        let declare = |storage_bytes| {
            let storage = NodeStorage { disk_bytes: u64::MAX, storage_bytes, reserved_bytes: 0, is_available: true };
            vec![Operation::DeclareStorage((0..12).map(|node| (NodeId(node), storage)).collect())]
        };
        let ledger = &mut harness.ledger;
        measure("declaration", ledger, declare(1 << 50));
        measure("begin", ledger, begins);
        measure("declaration that no release satisfies", ledger, declare(0));
        measure("refused begin", ledger, vec![last_begin]);
        let used_bytes = ledger.count_accounted_bytes().unwrap().into_values().max().unwrap();
        measure("declaration that releases versions", ledger, declare(used_bytes));
        measure(
            "revert that expires every begin",
            ledger,
            vec![Operation::ExecuteAction {
                operator: "operator".into(),
                request: ActionRequest {
                    request_id: 0,
                    expected_settings: None,
                    action: AdminAction::RevertModel { version: Version(20) },
                },
            }],
        );
    }
}
